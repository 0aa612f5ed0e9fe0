package faulttest

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/lab/plant"
)

// plantedBugs are mistakes that are easy to make, and that a run without faults
// would mostly not show.
func plantedBugs() map[string][]plant.Edit {
	return map[string][]plant.Edit{
		"commits are not fenced": {
			plant.Replace("internal/ledger/rules/commit.go", " || c.head.Holder != lease.Lease.Id || c.head.Token != commit.Token {", " {"),
		},
		"a worker calls the gate without a pause": {
			plant.Replace("internal/worker/session/gate.go", "			g.answered.Raise()\n", "g.answered.Raise()\n wait.Sleep(ctx, 2*time.Millisecond)\n g.news.Raise()\n"),
		},
		"a late commit takes the head back": {
			plant.Replace("internal/ledger/rules/commit.go", `t.whyRejected(c, commit); why != "" {`, `t.whyRejected(c, commit); why != "" && commit.Position.Sequence > head.Position.GetSequence() {`),
		},
		"the commit does not wait for the upload": {
			plant.Replace("internal/worker/ship/shipper.go", "return wait.Retry(sh.ctx, nil, func() error { return sh.pack.Upload(sh.ctx, s.store) })",
				"go wait.Retry(s.ctx, nil, func() error { return sh.pack.Upload(s.ctx, s.store) }); return nil"),
		},
		"an upload that can be read counts as acknowledged": {
			plant.Replace("internal/worker/ship/shipper.go", "return sh.pack.Upload(sh.ctx, s.store) })", `err := sh.pack.Upload(sh.ctx, s.store)
				if err != nil { _, err = s.store.Get(sh.ctx, sh.pack.Section().Object, 0, 0) }
				return err })`),
		},
		"links are committed after their page": {
			plant.Replace("internal/partition/partition.go", "type Partition struct {", "type Partition struct {\n later []func()"),
			plant.Replace("internal/partition/ending.go", "case stats.Exhausted &&", "case stats.Exhausted && len(p.later) == 0 &&"),
			plant.Replace("internal/partition/save.go", "p.chargeLimits(t, result, p.follow(t.item.Entry, result))",
				"p.later = append(p.later, func() { p.chargeLimits(t, result, p.follow(t.item.Entry, result)) })"),
			plant.Replace("internal/partition/commit.go", "c.frontier = p.frontier.BeginCommit(c.keep == 0)", `flush := func() { for _, add := range p.later { add() }; p.later = nil }
				if p.closed { flush() }
				c.frontier = p.frontier.BeginCommit(c.keep == 0)
				flush()`),
		},
		"a new holder forgets the pages that were open": {
			plant.Replace("internal/partition/rendering/stored.go", "if q.pages[digest(page.Url)] == page {",
				"if q.pages[digest(page.Url)] == page && page.Rounds > 0 { delete(q.pages, digest(page.Url)) } else if q.pages[digest(page.Url)] == page {"),
		},
		"a borrower reports before it has stored": {
			{File: "internal/worker/ship/planted.go", New: "package ship\n func (s *Shipper) Add(crawl string, size int64, write WriteFunc) { s.add(crawl, size, nil, write) }"},
			plant.Replace("internal/worker/hold/borrower.go", "_, err = s.Ship(b.ctx, b.crawl, 0,", "s.Add(b.crawl, 0,"),
		},
		"records are taken from a loan that has expired": {
			plant.Replace("internal/partition/loan.go", "	l := p.loans[request.Loan]\n", `l := p.loans[request.Loan]
				if l == nil && !p.closed { p.changes.spans = append(p.changes.spans, request.Spans...) }
				`),
		},
		"memory is given back after its account has closed": {
			plant.Replace("internal/share/memory/account.go", "if a.closed {", "if false {"),
		},
		"a URL is tried again before its host has answered another": {
			plant.Replace("internal/partition/trouble/events.go", "blamed && !v.Probe && p.Failed() && p.vouched", "p.Failed()"),
			plant.Replace("internal/partition/trouble/page.go", "p.awaits, p.vouched = 1, false", "p.awaits, p.vouched = 0, true"),
			plant.Replace("internal/partition/trouble/host.go", "max(h.passed-1, 0)", "0"),
		},
		"a borrower outlasts its loan": {
			plant.Replace("internal/worker/hold/borrower.go", "lastSent.Add(time.Duration(reply.ValidNs))", "lastSent.Add(time.Hour)"),
		},
		"a successor forgets the borrowers": {
			plant.Replace("internal/worker/session/ledger.go", "time.Now().Before(loansOver)", "false"),
		},
		"a change is answered before the holder obeys it": {
			plant.Replace("internal/coordinator/server/changes.go", "c, err := do(ctx, id, key)\n\t\tif err != nil {", "c, err := do(ctx, id, key)\nif true {"),
		},
		"a repeated cancel is answered at once": {
			plant.Replace("internal/coordinator/server/changes.go", "	awaitStop(ctx, c)\n", ""),
		},
		"a renewal covers outdated assignments": {
			plant.Replace("internal/worker/session/renew.go", "held.StopOutdated(request.Held, r.reply)", ""),
		},
		"a Retry-After goes only the holder's way": {
			plant.Replace("internal/worker/session/retryafter.go", "len(r.until) < maxRetryAfters", "false"),
		},
		"a Retry-After is sent only once": {
			plant.Replace("internal/worker/session/retryafter.go", "Hold(ctx, request); err == nil {", "Hold(ctx, request); err == nil || true {"),
		},
		"a borrower begins requests on old news": {
			plant.Replace("internal/worker/hold/borrower.go", "< timing.BorrowerStopsAfter", "< time.Hour"),
		},
		"a holder does not wait for its borrowers to obey": {
			plant.Replace("internal/partition/loan.go", "if len(l.visits) > 0 && (p.closed", "if false && (p.closed"),
			plant.Replace("internal/worker/hold/borrower.go", "< timing.BorrowerStopsAfter", "< time.Hour"),
		},
		"a holder that has missed a change goes on": {
			plant.Replace("internal/partition/lend.go", " && p.version >= p.expected", ""),
			plant.Replace("internal/worker/hold/holder.go", " && h.knownVersion.Load() <= h.followedVersion.Load()", ""),
		},
		"a worker outlasts its lease": {
			plant.Replace("internal/worker/session/renew.go", "- timing.ClockMargin)", "+ time.Hour)"),
		},
		"max_pages is not reserved for loans": {
			plant.Replace("internal/partition/lend.go", "p.counts.Saved - p.reserved", "p.counts.Saved"),
			plant.Replace("internal/ledger/rules/commit.go", "case maxPages != nil &&", "case maxPages != nil && false &&"),
		},
		"commits may name objects below the collector's floor": {
			plant.Replace("internal/ledger/rules/commit.go", "case commit.Generation < t.generations.GetFloor():", "case false:"),
		},
		"the collector forgets the frontier's objects": {
			plant.Replace("internal/store/pack/read.go", "names = append(names, entry.Objects...)", "_ = entry"),
		},
		"records are moved to a pack that was never stored": {
			plant.Replace("internal/worker/ship/repack.go", "return w.Upload(ctx, objects)", "return ctx.Err()"),
		},
		"a checkpoint forgets that records were moved": {
			plant.Replace("internal/partition/commit.go", "	pack.Move(spans, c.moved.all())\n", ""),
		},
		"a new holder forgets that records were moved": {
			plant.Replace("internal/partition/log.go", "	l := &log{", "for _, e := range stored.Entries { e.Moved = nil }\n l := &log{"),
		},
		"the collector forgets that records were moved": {
			plant.Replace("internal/coordinator/upkeep/collect.go", "	needed = append(needed, log.Objects(", "for _, e := range log.Entries { e.Moved = nil }\n needed = append(needed, log.Objects("),
		},
		"a deleted crawl keeps no original": {
			plant.Replace("internal/coordinator/catalog/needs.go", "; examined {", "; examined && false {"),
		},
		"a base is erased while a crawl in the ledger rests on it": {
			plant.Replace("internal/ledger/rules/bases.go", "len(t.dependents[doomed.ID]) > 0 ||", "false ||"),
		},
		"a repeated seal deletes its own file": {
			plant.Replace("internal/ledger/rules/output.go", "return !slices.ContainsFunc(t.files", "return true || !slices.ContainsFunc(t.files"),
		},
		"the collector takes extents for packs": {
			plant.Replace("internal/coordinator/upkeep/holdings.go", "if !strings.HasPrefix(name, pack.Prefix) {", `if !strings.HasPrefix(name, "") {`),
		},
		"the commit does not wait for its extent": {
			plant.Replace("internal/worker/ship/shipper.go", "extent == nil || wait", "true || wait"),
		},
		"a file's first extents are taken for orphans": {
			plant.Replace("internal/archive/orphans.go", "			use(spans)", "use(spans[1:])"),
		},
		"a commit drops its spans' entries": {
			plant.Replace("internal/partition/commit.go", "Entries: span.Entries, ", ""),
		},
		"a repacked span keeps the old place of its entries": {
			plant.Replace("internal/store/pack/read.go", "Entries: c.Entries", "Entries: spans[i].Entries"),
		},
		"a volume leaves out one part's rows": {
			plant.Replace("internal/archive/volume.go", "index.Merge(sources...)", "index.Merge(sources[1:]...)"),
		},
		"checksums are not checked": {
			plant.Replace("internal/store/pack/read.go", "crc == ref.Crc {", "true {"),
		},
		"coordinators answer from a stale mirror": {
			plant.Replace("internal/ledger/ledger.go", "error { return l.mirror.Sync(ctx) }", "error { return l.mirror.CheckQuorum() }"),
		},
		"the ledger is not compared with the store": {
			plant.Replace("internal/ledger/witness/open.go", "case len(stored) == 0:", "case true:"),
		},
		"progress is shown before the store has witnessed it": {
			plant.Replace("internal/ledger/rules/witnessed.go", "if witnessed.Head == c.head {", "if true {"),
		},
		"a new holder is shown before the last one's pages": {
			plant.Replace("internal/ledger/rules/crawls.go", "witnessed.last.Token", "c.head.Token"),
		},
		"garbage is collected before the store has witnessed why": {
			plant.Replace("internal/ledger/upkeep.go", "return deposed || s.HasWitnessedMark(change)", "return true || s.HasWitnessedMark(change)"),
		},
		"tokens stay as they were when the coordinators convene": {
			plant.Replace("internal/ledger/rules/convened.go", "(epoch - 1) * tokensPerEpoch", "0"),
		},
		"a partition is loaded under a token of an earlier epoch": {
			plant.Replace("internal/worker/hold/holder.go", "if a.Inherited {", "if false {"),
		},
		"a holder goes on from a head that lacks a seal": {
			plant.Replace("internal/partition/catchup.go", "head.SealedBytes < l.sealedBytes, ", ""),
		},
		"a lease that a restore brings back keeps its hosts": {
			plant.Replace("internal/worker/session/renew.go", "r.reply.Epoch != earlier.reply.Epoch &&", "false &&"),
		},
		"revisions fall when the coordinators return on old disks": {
			plant.Replace("internal/ledger/rules/witnessed.go", "revisionsPerEpoch = 1 << 40", "revisionsPerEpoch = 0"),
		},
		"leases expire early": {
			plant.Replace("internal/ledger/rules/leader.go", "silent >= max(timing.LeaseTTL,", "silent >= max(timing.LeaseTTL/2,"),
		},
		"a beat that one coordinator has answered counts": {
			plant.Replace("internal/worker/session/beat.go", "len(last.reply.Coordinators)/2+1", "1"),
		},
		"one coordinator's word ends a short lease": {
			plant.Replace("internal/ledger/beats.go", "2*votes[i] > len(l.coordinators)", "true"),
		},
		"the reaper counts an outage as silence": {
			plant.Replace("internal/ledger/term.go", "if now.Sub(lastPulse) > maxPulseGap {", "if false {"),
		},
		"retries do not back off": {
			plant.Replace("internal/sys/wait/retry.go", "Backoff(failures, 20*time.Millisecond, mean)", "time.Millisecond"),
		},
		"a new gate does not wait to relearn": {
			plant.Replace("internal/gate/inventory.go", "if g.unheard[anybody] == 0 {", "if true {"),
		},
		"a worker that reaches no site keeps its crawls": {
			plant.Replace("internal/coordinator/health/health.go", "case w.web >= timing.BarAfter:", "case false:"),
		},
		"an outage of the web is held against the sites": {
			plant.Replace("internal/worker/health/web.go", "return w.down.Load()", "return false"),
		},
		"dead hosts are taken for a cut": {
			plant.Replace("internal/worker/health/web.go", "reached.Store(true)", ""),
		},
		"a worker that is out of touch keeps its lease": {
			plant.Replace("internal/ledger/rules/leases.go", "case known.Dismissed:", "case false:"),
		},
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// Without FAIRSHARE_PLANT=1 this checks only that each bug can still be planted.
func TestPlantedBugIsCaught(t *testing.T) {
	for name, edits := range plantedBugs() {
		t.Run(name, func(t *testing.T) {
			overlay := plant.Lay(t, edits...)
			if os.Getenv("FAIRSHARE_PLANT") != "1" {
				t.Skip("set FAIRSHARE_PLANT=1 to run the seeds with it")
			}
			runs, breach := firstBreach(t, overlay.Tests(t))
			if breach == "" {
				t.Fatalf("%d runs did not show it", runs)
			}
			t.Logf("caught after %d runs: %.200s", runs, breach)
		})
	}
}

// firstBreach runs a build of these tests until one reports a breach.
func firstBreach(t *testing.T, binary string) (runs int, breach string) {
	cmd := exec.Command(binary, "-test.v", "-test.skip", "Planted")
	cmd.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "FAIRSHARE_SEEDS="+cmp.Or(os.Getenv("FAIRSHARE_SEEDS"), "400"))
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait() // its status says no more than its output
	defer cmd.Process.Kill()
	for lines.Scan() {
		if strings.HasSuffix(lines.Text(), "on borrowed slots") {
			runs++
		}
		if strings.HasSuffix(lines.Text(), " breaches:") && lines.Scan() {
			return runs, strings.TrimSpace(lines.Text())
		}
	}
	return runs, ""
}
