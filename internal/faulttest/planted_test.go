package faulttest

import (
	"bufio"
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// An edit replaces the one occurrence of some text in a file under internal/.
type edit struct{ file, old, new string }

// plantedBugs are mistakes that are easy to make, and that a run without faults
// would mostly not show. They reach the compiler as an overlay, and never the tree.
func plantedBugs() map[string][]edit {
	return map[string][]edit{
		"commits are not fenced": {
			{"ledger/commit.go", " || c.head.Holder != lease.Lease.Id || c.head.Token != commit.Token {", " {"},
		},
		"a worker calls the gate without a pause": {
			{"worker/leader.go", "			t.gateHeard.raise()\n", "t.gateHeard.raise()\n sleep(t.ctx, 2*time.Millisecond)\n t.gateNews.raise()\n"},
		},
		"a late commit takes the head back": {
			{"ledger/commit.go", `t.objection(c, commit); why != "" {`, `t.objection(c, commit); why != "" && commit.Position.Sequence > head.Position.GetSequence() {`},
		},
		"the commit does not wait for the upload": {
			{"worker/shipper.go", "sh.err = persist(sh.ctx, nil, func() error { return sh.pack.Upload(sh.ctx, t.store) })",
				"go persist(t.ctx, nil, func() error { return sh.pack.Upload(t.ctx, t.store) })"},
		},
		"an upload that can be read counts as acknowledged": {
			{"worker/shipper.go", "return sh.pack.Upload(sh.ctx, t.store) })", `err := sh.pack.Upload(sh.ctx, t.store)
				if err != nil { _, err = t.store.Get(sh.ctx, sh.pack.Section().Object, 0, 0) }
				return err })`},
		},
		"links are committed after their page": {
			{"partition/partition.go", "	changes  changes\n", "	changes changes\n later []func()\n"},
			{"partition/partition.go", "case stats.Exhausted:", "case stats.Exhausted && len(p.later) == 0:"},
			{"partition/result.go", "p.frontier.Add(t.item.Entry, links)", "p.later = append(p.later, func() { p.frontier.Add(t.item.Entry, links) })"},
			{"partition/cut.go", "c.frontier = p.frontier.Cut(c.keep == 0)", `flush := func() { for _, add := range p.later { add() }; p.later = nil }
				if p.closed { flush() }
				c.frontier = p.frontier.Cut(c.keep == 0)
				flush()`},
		},
		"a borrower reports before it has stored": {
			{"worker/borrowing.go", "	_, err := b.tenure.shipper.ship(ctx, b.flow.crawl, size,", "	var err error\n _, _ = b.tenure.shipper.add(b.flow.crawl, size,"},
		},
		"records are taken from a loan that has expired": {
			{"partition/loan.go", "	l := p.loans[request.Loan]\n", `l := p.loans[request.Loan]
				if l == nil && !p.closed { p.changes.spans = append(p.changes.spans, request.Spans...) }
				`},
		},
		"a borrower outlasts its loan": {
			{"worker/borrowing.go", "time.Duration(reply.ValidNs)", "time.Hour"},
		},
		"a successor forgets the borrowers": {
			{"worker/succession.go", "time.Now().Before(until)", "false"},
		},
		"a worker outlasts its lease": {
			{"worker/lease.go", "- leaseMargin)", "+ time.Hour)"},
		},
		"max_pages is not reserved for loans": {
			{"partition/lend.go", "p.counts.Saved - p.reserved", "p.counts.Saved"},
			{"ledger/commit.go", "case maxPages != nil &&", "case maxPages != nil && false &&"},
		},
		"commits may name objects below the collector's floor": {
			{"ledger/commit.go", "case commit.Generation < t.generations.GetFloor():", "case false:"},
		},
		"the collector forgets the frontier's objects": {
			{"pack/read.go", "names = append(names, entry.Objects...)", "_ = entry"},
		},
		"a repeated seal deletes its own file": {
			{"ledger/output.go", "reply.Useless = !slices.ContainsFunc(", "reply.Useless = true || !slices.ContainsFunc("},
		},
		"checksums are not checked": {
			{"pack/read.go", "crc == ref.Crc {", "true {"},
		},
		"coordinators answer from a stale mirror": {
			{"ledger/ledger.go", "if err = l.Sync(ctx); err == nil {", "if err == nil {"},
		},
		"leases expire early": {
			{"ledger/reaper.go", "silentFor(lease) >= LeaseTTL", "silentFor(lease) >= LeaseTTL/2"},
		},
		"the reaper counts an outage as silence": {
			{"ledger/reaper.go", "if now.Sub(lastPulse) > blindness {", "if false {"},
		},
		"retries do not back off": {
			{"worker/wait.go", "pause = min(2*pause, time.Second)", "pause = time.Millisecond"},
		},
		"a new gate does not wait to relearn": {
			{"gate/gate.go", "		s.unheard = true\n		g.unheard++\n", "_ = s\n"},
		},
		"a worker that is out of touch keeps its lease": {
			{"ledger/leases.go", "known != nil && known.Dismissed", "false"},
		},
	}
}

// plant writes the edited files to dir, and returns the overlay that names them.
func plant(t *testing.T, dir string, edits []edit) string {
	replaced := map[string]string{}
	for _, e := range edits {
		path := must(filepath.Abs(filepath.Join("..", e.file)))
		source := string(must(os.ReadFile(cmp.Or(replaced[path], path))))
		if n := strings.Count(source, e.old); n != 1 {
			t.Fatalf("%s has %q %d times: bring this planted bug up to date", e.file, e.old, n)
		}
		replaced[path] = write(t, dir, strings.ReplaceAll(e.file, "/", "-"), []byte(strings.Replace(source, e.old, e.new, 1)))
	}
	return write(t, dir, "overlay.json", must(json.Marshal(map[string]any{"Replace": replaced})))
}

func write(t *testing.T, dir, name string, data []byte) string {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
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
			dir := t.TempDir()
			overlay, binary := plant(t, dir, edits), filepath.Join(dir, "test")
			if os.Getenv("FAIRSHARE_PLANT") != "1" {
				t.Skip("set FAIRSHARE_PLANT=1 to run the seeds with it")
			}
			if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary).CombinedOutput(); err != nil {
				t.Fatalf("it does not compile: %v\n%s", err, out)
			}
			runs, breach := firstBreach(t, binary, dir)
			if breach == "" {
				t.Fatalf("%d runs did not show it", runs)
			}
			t.Logf("caught after %d runs: %.200s", runs, breach)
		})
	}
}

// firstBreach runs a build of these tests until one reports a breach.
func firstBreach(t *testing.T, binary, dir string) (runs int, breach string) {
	cmd := exec.Command(binary, "-test.v", "-test.skip", "Planted")
	cmd.Env = append(os.Environ(), "TMPDIR="+dir, "FAIRSHARE_SEEDS="+cmp.Or(os.Getenv("FAIRSHARE_SEEDS"), "400"))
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
