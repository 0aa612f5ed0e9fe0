package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/sys/ports"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// startLogged starts a process in a group that ends with the test, however that goes.
func startLogged(t *testing.T, cmd *exec.Cmd, log string) {
	t.Helper()
	file, err := os.Create(log)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = file, file, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
		if text, _ := os.ReadFile(log); t.Failed() {
			t.Logf("%v:\n%s", cmd.Args[1:], text)
		}
	})
}

type upRun struct {
	shell
	cmd *exec.Cmd
	local.Info
}

// up starts a cluster in the shell's directory "c", and waits until it says it is ready.
func (s shell) up(args ...string) *upRun {
	s.t.Helper()
	u := &upRun{shell: s, cmd: s.command(append([]string{"up", "--data", "c", "--listen", "127.0.0.1:0"}, args...)...)}
	log := filepath.Join(s.t.TempDir(), "log")
	startLogged(s.t, u.cmd, log)
	localtest.Eventually(s.t, "the cluster is up", func() bool {
		text, _ := os.ReadFile(log)
		if bytes.Contains(text, []byte("fairshare: ")) {
			s.t.Fatal("up has failed")
		}
		return bytes.Contains(text, []byte("is up"))
	})
	u.reread()
	return u
}

func (u *upRun) reread() {
	u.t.Helper()
	var err error
	if u.Info, err = local.ReadInfo(filepath.Join(u.dir, "c")); err != nil {
		u.t.Fatal(err)
	}
}

func (u *upRun) node(name string) local.Node {
	u.reread()
	return u.Nodes[slices.IndexFunc(u.Nodes, func(n local.Node) bool { return n.Name == name })]
}

func (u *upRun) liveWorkers() []string {
	u.t.Helper()
	c, _ := client.New(client.Config{URLs: u.API, Token: u.Token})
	cluster, err := c.Cluster(u.t.Context())
	if err != nil {
		u.t.Fatal(err)
	}
	var names []string
	for _, w := range cluster.Workers {
		names = append(names, w.Name+"@"+w.Rack)
	}
	slices.Sort(names)
	return names
}

func (u *upRun) signal(pid int, sig syscall.Signal) {
	u.t.Helper()
	if pid <= 1 {
		u.t.Fatalf("pid %d", pid)
	}
	if err := syscall.Kill(pid, sig); err != nil {
		u.t.Fatal(err)
	}
}

// alive does not count a zombie, which a container without an init never reaps.
func alive(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return syscall.Kill(pid, 0) == nil && !bytes.Contains(stat, []byte(") Z "))
}

func TestUpSupervisesStopsAndCarriesOn(t *testing.T) {
	t.Parallel()
	sh, site := newShell(t), localtest.Site(t)
	u := sh.up("--workers", "3", "--racks", "2", "--connect-to", site)
	if got, want := u.liveWorkers(), []string{"w0@rack0", "w1@rack1", "w2@rack0"}; !slices.Equal(got, want) {
		t.Errorf("live at once: %v, want %v", got, want)
	}
	if info, err := os.Stat(filepath.Join(sh.dir, "c", "cluster.json")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json: %v, %v", info, err)
	}
	if _, stderr := sh.run(1, "up", "--data", "c", "--listen", "127.0.0.1:0"); !strings.Contains(stderr, "already runs") {
		t.Errorf("a second up: %s", stderr)
	}
	id := sh.crawl("crawl", "--cluster", "c", localtest.Seed("a.test", 12), "--delay", "0s").ID

	victim := u.node("w1").PID
	u.signal(victim, syscall.SIGKILL)
	localtest.Eventually(t, "cluster.json names its successor", func() bool {
		n := u.node("w1")
		return n.PID != victim && n.Running && alive(n.PID)
	})

	u.signal(u.node("w2").PID, syscall.SIGSTOP)
	u.signal(u.cmd.Process.Pid, syscall.SIGTERM)
	if err := u.cmd.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, n := range u.Nodes {
		log, _ := os.ReadFile(n.Log)
		if alive(n.PID) {
			t.Errorf("%s outlived up", n.Name)
		}
		if strings.Contains(string(log)+strings.Join(n.Argv, " "), u.Token) {
			t.Errorf("%s has the token in its log or its arguments", n.Name)
		}
	}

	if again := sh.up("--workers", "1", "--connect-to", site); again.Token != u.Token {
		t.Error("the token has changed")
	}
	sh.run(0, "download", "--cluster", "c", id, "-o", "kept.warc.gz")
	if pages := localtest.Pages(t, sh.read("kept.warc.gz")); pages != 12 {
		t.Errorf("%d pages after the restart, want 12", pages)
	}
}

func TestNodesOfAKilledUpDoNotWedgeTheNext(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	sh := newShell(t)
	first := sh.up("--workers", "2")
	first.signal(first.cmd.Process.Pid, syscall.SIGKILL)
	_ = first.cmd.Wait()
	if len(first.liveWorkers()) != 2 {
		t.Error("the cluster should outlive its supervisor")
	}

	second := sh.up("--workers", "2", "--listen", strings.TrimPrefix(first.API[0], "http://"))
	for _, n := range first.Nodes {
		if alive(n.PID) {
			t.Errorf("the old %s is still alive", n.Name)
		}
	}
	if got := second.liveWorkers(); len(got) != 2 {
		t.Errorf("live: %v, want the two new workers", got)
	}
}

func TestPortsPassFromAKilledUpToTheNextWithoutAGap(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	first := sh.up("--workers", "0")
	first.signal(first.cmd.Process.Pid, syscall.SIGKILL)
	_ = first.cmd.Wait()

	address := netip.MustParseAddrPort(strings.TrimPrefix(first.API[0], "http://"))
	ctx, stop := context.WithCancel(t.Context())
	var neighbour sync.WaitGroup
	defer neighbour.Wait()
	defer stop()
	neighbour.Go(func() { // does what ports.Reserve would, if it always drew this port
		for port := int(address.Port()); wait.Sleep(ctx, time.Millisecond); {
			if held, err := ports.Hold(ctx, port, 1); err == nil {
				if ports.Check("127.0.0.1", port, 1) == nil {
					t.Error("a neighbour could have had the port")
					stop()
				}
				held.Release()
			}
		}
	})
	sh.up("--workers", "0", "--listen", address.String())
}

func TestArgvStartsANodeAgainFromAnywhere(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	u := newShell(t, "FAIRSHARE_TOKEN=chosen-by-the-operator").up("--coordinators", "3", "--workers", "1", "--no-restart")
	if len(u.API) != 3 || u.Token != "chosen-by-the-operator" {
		t.Fatalf("%d coordinators, token %q", len(u.API), u.Token)
	}
	worker := u.node("w0")
	u.signal(worker.PID, syscall.SIGKILL)
	localtest.Eventually(t, "its lease has expired", func() bool { return len(u.liveWorkers()) == 0 })
	if n := u.node("w0"); n.Running || n.PID != worker.PID {
		t.Errorf("with --no-restart: %+v", n)
	}

	if err := os.RemoveAll(worker.Data); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(worker.Argv[0], worker.Argv[1:]...)
	cmd.Dir, cmd.Env = t.TempDir(), u.env
	startLogged(t, cmd, filepath.Join(t.TempDir(), "log"))
	localtest.Eventually(t, "it is back", func() bool { return len(u.liveWorkers()) == 1 })
}

func TestUpShowsWhyANodeDoesNotStart(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	_, stderr := sh.run(1, "up", "--data", "c", "--listen", "127.0.0.1:0", "--store", "gopher://hole")
	if !strings.Contains(stderr, "c0 does not start") || !strings.Contains(stderr, "gopher") {
		t.Errorf("stderr: %s", stderr)
	}
	if _, err := local.ReadInfo(filepath.Join(sh.dir, "c")); err == nil {
		t.Error("there is a cluster.json")
	}
}

func TestOnlyASecretOfItsOwnBecomesTheClusters(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	first := sh.up("--workers", "0")
	tenants, _ := sh.run(0, "tenant", "create", "--cluster", "c", "library")
	first.signal(first.cmd.Process.Pid, syscall.SIGTERM)
	_ = first.cmd.Wait()
	kept := sh.read("c/identity.json")
	for _, token := range []string{strings.TrimSpace(tenants), rpc.WorkerToken(first.Token)} {
		sh.env = append(sh.env, "FAIRSHARE_TOKEN="+token)
		// The store is of no use, so that a command which takes the token ends too.
		for _, args := range []string{"up --data c", "coordinator --name c --data d"} {
			_, stderr := sh.run(1, strings.Fields(args+" --listen 127.0.0.1:0 --store gopher://hole")...)
			if !strings.Contains(stderr, "needs the cluster's secret") || !bytes.Equal(sh.read("c/identity.json"), kept) {
				t.Fatalf("fairshare %s took %.8s... for the secret: %s", args, token, stderr)
			}
		}
	}
}
