package fault

import (
	"context"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

type observer struct{ epoch time.Time }

func (o observer) Epoch() time.Time                             { return o.epoch }
func (observer) Leader(context.Context) string                  { return "c0" }
func (observer) Holders(context.Context, string, bool) []string { return []string{"w1"} }
func (observer) Hurry([]string)                                 {}

// sleepers starts a cluster of processes that do nothing.
func sleepers(t *testing.T) *Cluster {
	c := &Cluster{Nodes: []*Node{
		{Name: "c0", Role: record.Coordinator}, {Name: "w0", Role: record.Worker, Rack: "a"},
		{Name: "w1", Role: record.Worker, Rack: "b"}, {Name: "w2", Role: record.Worker, Rack: "b"},
	}}
	for _, n := range c.Nodes {
		n.Data, n.Argv = filepath.Join(t.TempDir(), n.Name), []string{"sleep", "600"}
		os.Mkdir(n.Data, 0o777)
		if err := c.restart(n); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { c.Stop() })
	return c
}

func inject(t *testing.T, c *Cluster, f workload.Fault) []string {
	t.Helper()
	done, err := c.Inject(t.Context(), []workload.Fault{f}, 1, observer{time.Now()}, func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	return done[0].Nodes
}

func TestLostRackTakesItsWorkersAndTheirDisks(t *testing.T) {
	c := sleepers(t)
	pid := c.Nodes[2].PID
	hit := inject(t, c, workload.Fault{Do: workload.Kill, Target: "rack", Disk: workload.Wipe})
	if _, err := os.Stat(c.Nodes[2].Data); !slices.Equal(hit, []string{"w1", "w2"}) || alive(pid) || err == nil || !alive(c.Nodes[1].PID) {
		t.Errorf("hit %v; w1 alive: %v; its disk: %v", hit, alive(pid), err)
	}
	if deaths := c.Usage().Deaths; deaths != nil {
		t.Errorf("%v are said to have died by themselves", deaths)
	}
}

func TestOnlyTheSitesStutterIsToldToTheAudit(t *testing.T) {
	c, pauses := sleepers(t), 0
	c.PauseSites = func(time.Duration) { pauses++ }
	stutter := func(target string) workload.Fault {
		return workload.Fault{Do: workload.Stutter, Target: target, Pause: time.Millisecond, Every: 2 * time.Millisecond, For: 10 * time.Millisecond}
	}
	done, err := c.Inject(t.Context(), []workload.Fault{stutter("w1"), stutter(workload.TheSites)}, 1, observer{time.Now()}, func(string) {})
	if err != nil || len(done) != 1 || done[0].Nodes[0] != workload.TheSites || pauses == 0 || c.Nodes[2].busy {
		t.Errorf("%+v after %d pauses: %v", done, pauses, err)
	}
}

type countedLink struct{ cuts int }

func (l *countedLink) Cut(bool) error { l.cuts++; return nil }
func (l *countedLink) Mend() error    { return nil }

func TestLinkIsCutEvenWhileItsWorkerIsDown(t *testing.T) {
	c, link := sleepers(t), new(countedLink)
	c.Links = map[string]Link{"w0": link, "w1": link, "w2": link}
	inject(t, c, workload.Fault{Do: workload.Kill, Target: "w1"})
	inject(t, c, workload.Fault{Do: workload.Cut, Target: record.Worker, Count: 3})
	if link.cuts != 3 {
		t.Errorf("%d links were cut, want 3", link.cuts)
	}
}

func TestLeaderComesBackOnAnOldDisk(t *testing.T) {
	c := sleepers(t)
	leader, pid := c.Nodes[0], c.Nodes[0].PID
	file := filepath.Join(leader.Data, "log")
	os.WriteFile(file, []byte("old"), 0o666)
	inject(t, c, workload.Fault{Do: workload.Snapshot, Target: "c0"})
	os.WriteFile(file, []byte("new"), 0o666)
	inject(t, c, workload.Fault{Do: workload.Term, Target: "leader", Disk: workload.Rollback, For: time.Millisecond})
	if content, _ := os.ReadFile(file); string(content) != "old" || leader.PID == pid || !alive(leader.PID) {
		t.Errorf("the disk says %q, and the pid went from %d to %d", content, pid, leader.PID)
	}
}

func TestDeathWithoutAFaultIsNoticed(t *testing.T) {
	c := sleepers(t)
	syscall.Kill(c.Nodes[1].PID, syscall.SIGKILL)
	for c.Usage().Deaths == nil {
		time.Sleep(time.Millisecond)
	}
	if deaths := c.Usage().Deaths; !slices.Equal(deaths, []string{"w0"}) {
		t.Errorf("deaths: %v", deaths)
	}
}

func TestReadFaultsMadeByOtherMeans(t *testing.T) {
	got, err := Read(strings.NewReader("# by hand\n102.5 power w1,w2\n\n110 freeze c0 120 # the leader\n"), time.Unix(100, 0))
	want := []record.Fault{
		{At: 2500 * time.Millisecond, Do: "power", Nodes: []string{"w1", "w2"}},
		{At: 10 * time.Second, Until: 20 * time.Second, Do: workload.Freeze, Nodes: []string{"c0"}},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := Read(strings.NewReader("soon kill w1"), time.Now()); err == nil {
		t.Error("a fault without a time is accepted")
	}
}

func TestStarvedNodesShareOneCoreAndAreExcusedNothing(t *testing.T) {
	if _, err := exec.LookPath("taskset"); err != nil {
		t.Skip(err)
	}
	c := sleepers(t)
	starve := workload.Fault{Do: workload.Starve, Target: record.Worker, Count: 3}
	if done, err := c.Inject(t.Context(), []workload.Fault{starve}, 1, observer{time.Now()}, func(string) {}); err != nil || len(done) > 0 {
		t.Fatalf("recorded %v: %v", done, err)
	}
	all, _ := coresOf(os.Getpid())
	for _, n := range c.Nodes {
		want := all
		if n.Role == record.Worker {
			want = new(big.Int).Lsh(big.NewInt(1), all.TrailingZeroBits())
		}
		if got, err := coresOf(n.PID); err != nil || got.Cmp(want) != 0 {
			t.Errorf("%s has cores %b, want %b: %v", n.Name, got, want, err)
		}
	}
}
