package member_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
)

// patience only turns a hang into a failure. No test is about speed.
const patience = 90 * time.Second

// cluster is a set of coordinator processes, and a record of every write that
// they acknowledged.
type cluster struct {
	t     testing.TB
	dir   string
	nodes []*node

	keys  atomic.Int64
	mu    sync.Mutex
	acked map[string]int64 // revision by key
}

type node struct {
	childConfig
	client  *http.Client
	process *os.Process
	exited  chan struct{}
}

// newCluster prepares coordinators called a, b, c... and starts none.
func newCluster(t testing.TB, size int) *cluster {
	dir, err := os.MkdirTemp("", "member") // t.TempDir is too long for a socket's name
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{t: t, dir: dir, acked: map[string]int64{}}
	t.Cleanup(c.close)
	for i := range size {
		c.nodes = append(c.nodes, c.newNode(string(rune('a'+i))))
	}
	c.setPeers(c.nodes...)
	return c
}

func startCluster(t testing.TB, size int) *cluster {
	c := newCluster(t, size)
	c.start(c.nodes...)
	c.check(c.nodes...)
	return c
}

func (c *cluster) newNode(name string) *node {
	address := portstest.Coordinator(c.t)
	base := filepath.Join(c.dir, name+"-"+address[len("127.0.0.1:"):])
	n := &node{childConfig: childConfig{
		Member:   member.Config{Name: name, Dir: base, Listen: address, Advertise: address, Secret: secret},
		StoreURL: "file://" + filepath.Join(c.dir, "store"), Socket: base + ".sock",
	}}
	n.client = &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 16,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", base+".sock")
		},
	}}
	return n
}

// setPeers gives these nodes each other as --peers, from their next start.
func (c *cluster) setPeers(nodes ...*node) {
	peers := map[string]string{}
	for _, n := range nodes {
		peers[n.Member.Name], n.Member.Peers = n.Member.Advertise, peers
	}
}

func (c *cluster) close() {
	c.kill(c.nodes...)
	for _, n := range c.nodes {
		if strings.Contains(n.log(), "DATA RACE") {
			c.t.Errorf("%s had a data race:\n%s", n.Member.Name, n.log())
		}
		if c.t.Failed() {
			lines := strings.Split(n.log(), "\n")
			c.t.Logf("the log of %s ends:\n%s", n.Member.Name, strings.Join(lines[max(0, len(lines)-60):], "\n"))
		}
	}
	os.RemoveAll(c.dir)
}

func (n *node) log() string {
	data, _ := os.ReadFile(n.Member.Dir + ".log")
	return string(data)
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		encoded, err := json.Marshal(n.childConfig)
		c.must(err)
		n.CrashAt = ""
		log, err := os.OpenFile(n.Member.Dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		c.must(err)
		command := exec.Command(os.Args[0])
		command.Env, command.Stderr = append(os.Environ(), childVariable+"="+string(encoded), "GOMAXPROCS=2"), log
		_, err = command.StdinPipe()
		c.must(errors.Join(err, command.Start()))
		exited := make(chan struct{})
		n.process, n.exited = command.Process, exited
		go func() {
			fmt.Fprintln(log, time.Now(), "the process ended:", command.Wait())
			log.Close()
			close(exited)
		}()
	}
}

func (c *cluster) signal(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			n.process.Signal(signal)
		}
	}
}

func (c *cluster) kill(nodes ...*node) {
	c.signal(syscall.SIGKILL, nodes...)
	c.awaitExit(nodes...)
}

func (c *cluster) awaitExit(nodes ...*node) {
	c.t.Helper()
	c.eventually("an exit", func() bool { return !slices.ContainsFunc(nodes, (*node).alive) })
}

func (n *node) alive() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.process != nil
	}
}

func (c *cluster) wipe(nodes ...*node) {
	for _, n := range nodes {
		c.must(os.RemoveAll(n.Member.Dir))
	}
}

// backup copies a node's directory, running or not, and returns what puts the copy back.
func (c *cluster) backup(n *node) (restore func()) {
	copied, err := os.MkdirTemp(c.dir, "backup")
	c.must(err)
	if err := os.CopyFS(copied, os.DirFS(n.Member.Dir)); !errors.Is(err, fs.ErrNotExist) {
		c.must(err) // files of a running node come and go, and a torn copy is fair
	}
	return func() {
		c.wipe(n)
		c.must(os.CopyFS(n.Member.Dir, os.DirFS(copied)))
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (n *node) status() member.Status {
	status, _ := member.Inspect(context.Background(), secret, n.Member.Advertise)
	return status
}

// awaitRefusal returns once the nodes all wait for a reason that has these words.
func (c *cluster) awaitRefusal(words string, nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		c.eventually(fmt.Sprintf("%s to say %q", n.Member.Name, words), func() bool {
			status := n.status()
			return status.ID == 0 && strings.Contains(status.Waiting, words)
		})
	}
}

// byRole returns the leader and then the followers.
func (c *cluster) byRole() []*node {
	var i int
	c.eventually("a leader", func() bool {
		i = slices.IndexFunc(c.nodes, func(n *node) bool { return len(n.status().Leads) > 0 })
		return i >= 0
	})
	return slices.Concat(c.nodes[i:], c.nodes[:i])
}

func (n *node) ask(path string, timeout time.Duration) (revisions map[string]int64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://node"+path, nil)
	response, err := n.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, errors.Join(err, errors.New(string(body)))
	}
	return revisions, json.Unmarshal(body, &revisions)
}

// tryWrite writes a new key, and reports whether that was acknowledged.
func (c *cluster) tryWrite(n *node) bool {
	revisions, err := n.ask(fmt.Sprint("/put/k", c.keys.Add(1)), time.Second)
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.Copy(c.acked, revisions)
	return err == nil
}

func (c *cluster) write(n *node, count int) {
	c.t.Helper()
	for range count {
		c.eventually("a write through "+n.Member.Name, func() bool { return c.tryWrite(n) })
	}
}

// lost counts the writes acknowledged so far that a node lacks, or has at another revision.
func (c *cluster) lost(n *node) (count int) {
	c.t.Helper()
	c.mu.Lock()
	acked := maps.Clone(c.acked)
	c.mu.Unlock()
	var revisions map[string]int64
	c.eventually("a read through "+n.Member.Name, func() bool {
		var err error
		revisions, err = n.ask("/all", 10*time.Second)
		return err == nil
	})
	for key, revision := range acked {
		if revisions[key] != revision {
			count++
		}
	}
	return count
}

// check waits until the nodes serve, and fails unless they have every acknowledged write.
func (c *cluster) check(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		if lost := c.lost(n); lost > 0 {
			c.t.Fatalf("%s has lost %d acknowledged writes", n.Member.Name, lost)
		}
		c.write(n, 1)
	}
}

// load writes through every node until the returned function is called.
func (c *cluster) load(pause time.Duration) (stop func()) {
	var stopped atomic.Bool
	var writers sync.WaitGroup
	for _, n := range c.nodes {
		writers.Go(func() {
			for !stopped.Load() {
				if !c.tryWrite(n) {
					time.Sleep(10 * time.Millisecond)
				}
				time.Sleep(pause)
			}
		})
	}
	stop = func() {
		stopped.Store(true)
		writers.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}
