// Package fault does harm to the processes of a cluster that `fairshare up --no-restart`
// started, undoes it, and keeps count of what those processes cost. All it knows of them
// is cluster.json, and it signals no process that is not named there or started here.
package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/lab/record"
)

// A Cluster is the content of cluster.json, and the means to act on it.
type Cluster struct {
	API   []string
	Token string
	Nodes []*Node

	// For the nodes that are started again: additions to their environment, and where they log.
	Env    []string `json:"-"`
	LogDir string   `json:"-"`
	// Links are what can be cut, by the name of a worker, workload.TheStore or workload.TheResolver.
	Links map[string]Link `json:"-"`
	// PauseSites is nil unless the lab's own process serves them.
	PauseSites func(time.Duration) `json:"-"`

	mu     sync.Mutex // guards the nodes
	extras []*Node    // measured, and never signalled
	deaths []string
}

// A Link can be cut, so that it refuses or silently drops all traffic, and mended.
type Link interface {
	Cut(silent bool) error
	Mend() error
}

// A Node is one member of a cluster, over all its lives.
type Node struct {
	Name, Role, Rack string
	PID              int // zero while it is down
	Data             string
	Argv             []string

	busy      bool          // a fault on it is in force
	spent     time.Duration // CPU of earlier lives, less what was spent before the run
	cpu       time.Duration // of this life
	peakBytes int64
}

// Open reads a cluster.json.
func Open(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := new(Cluster)
	if err := json.Unmarshal(data, c); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return c, nil
}

// StartMeter counts CPU from now on, for the nodes and for the store's processes.
func (c *Cluster) StartMeter(storePIDs []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, pid := range storePIDs {
		c.extras = append(c.extras, &Node{Name: fmt.Sprint("store-", pid), Role: record.Store, PID: pid})
	}
	for _, n := range c.measured() {
		n.measure()
		n.spent = -n.cpu
	}
}

func (c *Cluster) measured() []*Node {
	return append(c.Nodes[:len(c.Nodes):len(c.Nodes)], c.extras...)
}

// Usage measures every process, and notes those that have died by themselves. What such a
// process spent since the last call is lost, so call it every second or so.
func (c *Cluster) Usage() record.Usage {
	c.mu.Lock()
	defer c.mu.Unlock()
	var usage record.Usage
	for _, n := range c.measured() {
		if n.measure(); n.PID != 0 && !n.busy && !alive(n.PID) {
			c.deaths = append(c.deaths, n.Name)
			n.bury()
		}
		usage.Processes = append(usage.Processes, record.Process{Name: n.Name, Role: n.Role, CPU: n.spent + n.cpu, PeakRSS: n.peakBytes})
	}
	usage.Deaths = c.deaths
	return usage
}

func (n *Node) measure() {
	if cpu, peakBytes, ok := cost(n.PID); ok {
		if n.Role == record.Renderer {
			cpu = familyCPU(n.PID)
		}
		n.cpu, n.peakBytes = max(n.cpu, cpu), max(n.peakBytes, peakBytes)
	}
}

func (n *Node) bury() { n.PID, n.spent, n.cpu = 0, n.spent+n.cpu, 0 }

// signal does nothing to a node that is down: pid zero would mean our own process group.
func (c *Cluster) signal(nodes []*Node, signal syscall.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		n.measure()
	}
	for _, n := range nodes {
		if n.PID > 0 {
			syscall.Kill(n.PID, signal) // if it has just died, so much the better
		}
	}
}

// awaitDeath waits until the nodes have let go of their ports and files.
func (c *Cluster) awaitDeath(nodes []*Node) error {
	deadline := time.Now().Add(time.Minute)
	for _, n := range nodes {
		for !c.buryIfDead(n) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s will not stop", n.Name)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return nil
}

func (c *Cluster) buryIfDead(n *Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.measure(); n.PID != 0 && !alive(n.PID) {
		n.bury()
	}
	return n.PID == 0
}

func (c *Cluster) restart(n *Node) error {
	command := exec.Command(n.Argv[0], n.Argv[1:]...)
	command.Env = c.environment()
	if c.LogDir != "" {
		log, err := os.OpenFile(filepath.Join(c.LogDir, n.Name+".restarted.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o666)
		if err != nil {
			return err
		}
		defer log.Close()
		command.Stdout, command.Stderr = log, log
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("restart %s: %w", n.Name, err)
	}
	go command.Wait() // Usage notices if it dies
	c.mu.Lock()
	defer c.mu.Unlock()
	n.PID = command.Process.Pid
	return nil
}

func (c *Cluster) environment() []string {
	return slices.Concat(os.Environ(), c.Env, []string{"FAIRSHARE_TOKEN=" + c.Token})
}

// Add starts one more node.
func (c *Cluster) Add(n *Node) error {
	c.Nodes = append(c.Nodes, n)
	return c.restart(n)
}

// Reroute starts a worker again with one address in its arguments replaced by another.
func (c *Cluster) Reroute(n *Node, from, to string) error {
	c.signal([]*Node{n}, syscall.SIGTERM)
	if err := c.awaitDeath([]*Node{n}); err != nil {
		return err
	}
	for i, argument := range n.Argv {
		n.Argv[i] = strings.Replace(argument, from, to, 1)
	}
	return c.restart(n)
}

// Stop kills every node, frozen or not.
func (c *Cluster) Stop() error {
	c.signal(c.Nodes, syscall.SIGKILL)
	return c.awaitDeath(c.Nodes)
}

func (n *Node) snapshotDir() string { return n.Data + ".snapshot" }

func replaceDir(to, from string) error {
	return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)))
}
