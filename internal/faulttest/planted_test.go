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
			plant.Replace("internal/ledger/commit.go", " || c.head.Holder != lease.Lease.Id || c.head.Token != commit.Token {", " {"),
		},
		"a worker calls the gate without a pause": {
			plant.Replace("internal/worker/leader.go", "			t.gateHeard.raise()\n", "t.gateHeard.raise()\n wait.Sleep(t.ctx, 2*time.Millisecond)\n t.gateNews.raise()\n"),
		},
		"a late commit takes the head back": {
			plant.Replace("internal/ledger/commit.go", `t.objection(c, commit); why != "" {`, `t.objection(c, commit); why != "" && commit.Position.Sequence > head.Position.GetSequence() {`),
		},
		"the commit does not wait for the upload": {
			plant.Replace("internal/worker/shipper.go", "sh.err = persist(sh.ctx, nil, func() error { return sh.pack.Upload(sh.ctx, t.store) })",
				"go persist(t.ctx, nil, func() error { return sh.pack.Upload(t.ctx, t.store) })"),
		},
		"an upload that can be read counts as acknowledged": {
			plant.Replace("internal/worker/shipper.go", "return sh.pack.Upload(sh.ctx, t.store) })", `err := sh.pack.Upload(sh.ctx, t.store)
				if err != nil { _, err = t.store.Get(sh.ctx, sh.pack.Section().Object, 0, 0) }
				return err })`),
		},
		"links are committed after their page": {
			plant.Replace("internal/partition/partition.go", "	changes  changes\n", "	changes changes\n later []func()\n"),
			plant.Replace("internal/partition/partition.go", "case stats.Exhausted:", "case stats.Exhausted && len(p.later) == 0:"),
			plant.Replace("internal/partition/result.go", "p.frontier.Add(t.item.Entry, links)", "p.later = append(p.later, func() { p.frontier.Add(t.item.Entry, links) })"),
			plant.Replace("internal/partition/cut.go", "c.frontier = p.frontier.Cut(c.keep == 0)", `flush := func() { for _, add := range p.later { add() }; p.later = nil }
				if p.closed { flush() }
				c.frontier = p.frontier.Cut(c.keep == 0)
				flush()`),
		},
		"a borrower reports before it has stored": {
			plant.Replace("internal/worker/borrowing.go", "	_, err := b.tenure.shipper.ship(ctx, b.flow.crawl, size,", "	var err error\n _, _ = b.tenure.shipper.add(b.flow.crawl, size,"),
		},
		"records are taken from a loan that has expired": {
			plant.Replace("internal/partition/loan.go", "	l := p.loans[request.Loan]\n", `l := p.loans[request.Loan]
				if l == nil && !p.closed { p.changes.spans = append(p.changes.spans, request.Spans...) }
				`),
		},
		"a borrower outlasts its loan": {
			plant.Replace("internal/worker/borrowing.go", "time.Duration(reply.ValidNs)", "time.Hour"),
		},
		"a successor forgets the borrowers": {
			plant.Replace("internal/worker/succession.go", "time.Now().Before(until)", "false"),
		},
		"a change is answered before the holder obeys it": {
			plant.Replace("internal/coordinator/backend_orders.go", "if err != nil {", "if true {"),
		},
		"a repeated cancel is answered at once": {
			plant.Replace("internal/coordinator/backend.go", "		awaitStop(ctx, c)\n", ""),
		},
		"a renewal covers outdated assignments": {
			plant.Replace("internal/worker/lease.go", "stopOutdated(holdings, r.reply)", "_ = holdings"),
		},
		"a Retry-After goes only the holder's way": {
			plant.Replace("internal/worker/embargoes.go", "len(e.until) < maxEmbargoes", "false"),
		},
		"a Retry-After is sent only once": {
			plant.Replace("internal/worker/embargoes.go", "Hold(ctx, request); err == nil {", "Hold(ctx, request); err == nil || true {"),
		},
		"a borrower begins requests on old news": {
			plant.Replace("internal/worker/borrowing.go", "< newsLife", "< time.Hour"),
		},
		"a holder does not wait for its borrowers to obey": {
			plant.Replace("internal/partition/loan.go", "if len(l.visits) > 0 && (p.closed", "if false && (p.closed"),
			plant.Replace("internal/worker/borrowing.go", "< newsLife", "< time.Hour"),
		},
		"a holder that has missed a change goes on": {
			plant.Replace("internal/partition/lend.go", " || p.version < p.expected", ""),
			plant.Replace("internal/worker/holding.go", " && h.expected.Load() <= h.obeyed.Load()", ""),
		},
		"a worker outlasts its lease": {
			plant.Replace("internal/worker/lease.go", "- leaseMargin)", "+ time.Hour)"),
		},
		"max_pages is not reserved for loans": {
			plant.Replace("internal/partition/lend.go", "p.counts.Saved - p.reserved", "p.counts.Saved"),
			plant.Replace("internal/ledger/commit.go", "case maxPages != nil &&", "case maxPages != nil && false &&"),
		},
		"commits may name objects below the collector's floor": {
			plant.Replace("internal/ledger/commit.go", "case commit.Generation < t.generations.GetFloor():", "case false:"),
		},
		"the collector forgets the frontier's objects": {
			plant.Replace("internal/pack/read.go", "names = append(names, entry.Objects...)", "_ = entry"),
		},
		"records are moved to a pack that was never stored": {
			plant.Replace("internal/worker/repack.go", "return w.Upload(ctx, t.background)", "return ctx.Err()"),
		},
		"a checkpoint forgets that records were moved": {
			plant.Replace("internal/partition/cut.go", "	pack.Move(c.spans, c.changes.moved)\n", ""),
		},
		"a new holder forgets that records were moved": {
			plant.Replace("internal/partition/log.go", "	l := &log{", "for _, e := range stored.Entries { e.Moved = nil }\n l := &log{"),
		},
		"the collector forgets that records were moved": {
			plant.Replace("internal/upkeep/collect.go", "	var needed []mark\n", "for _, e := range log.Entries { e.Moved = nil }\n var needed []mark\n"),
		},
		"a repeated seal deletes its own file": {
			plant.Replace("internal/ledger/output.go", "reply.Useless = !slices.ContainsFunc(", "reply.Useless = true || !slices.ContainsFunc("),
		},
		"checksums are not checked": {
			plant.Replace("internal/pack/read.go", "crc == ref.Crc {", "true {"),
		},
		"coordinators answer from a stale mirror": {
			plant.Replace("internal/ledger/ledger.go", "if err = l.Sync(ctx); err == nil {", "if err == nil {"),
		},
		"leases expire early": {
			plant.Replace("internal/ledger/reaper.go", "silentFor(lease) >= LeaseTTL", "silentFor(lease) >= LeaseTTL/2"),
		},
		"the reaper counts an outage as silence": {
			plant.Replace("internal/ledger/reaper.go", "if now.Sub(lastPulse) > blindness {", "if false {"),
		},
		"retries do not back off": {
			plant.Replace("internal/worker/wait.go", "pause = min(2*pause, time.Second)", "pause = time.Millisecond"),
		},
		"a new gate does not wait to relearn": {
			plant.Replace("internal/gate/gate.go", "		s.unheard = true\n		g.unheard++\n", "_ = s\n"),
		},
		"a worker that is out of touch keeps its lease": {
			plant.Replace("internal/ledger/leases.go", "known != nil && known.Dismissed", "false"),
		},
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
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
