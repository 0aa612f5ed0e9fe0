package fault

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

// An Observer is the clients' view of the cluster, by which faults are aimed.
type Observer interface {
	Epoch() time.Time
	Leader(ctx context.Context) string
	// Holders returns the holder of each running crawl of a group, or of all for "". It is "" if none is shown.
	// A divided crawl has one for its root, and unless onlyRoots is set, one for each part.
	Holders(ctx context.Context, group string, onlyRoots bool) []string
	// Hurry is told which nodes have just been hit.
	Hurry(nodes []string)
}

// Inject carries out a schedule, telling announce of each step, and returns what it did.
// A fault that finds no target is an error: the run would prove less than it claims.
func (c *Cluster) Inject(ctx context.Context, schedule []workload.Fault, seed uint64, o Observer, announce func(string)) ([]record.Fault, error) {
	var (
		random = rand.New(rand.NewPCG(seed, 0))
		done   = make([]record.Fault, len(schedule))
		mu     sync.Mutex // serialises announce
	)
	say := func(verb string, f record.Fault) {
		mu.Lock()
		defer mu.Unlock()
		if len(f.Nodes) > 4 {
			f.Nodes = []string{fmt.Sprint(len(f.Nodes), " nodes")}
		}
		announce(verb + " " + strings.Join(f.Nodes, ", "))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for i, f := range schedule {
			if !wait.Sleep(ctx, f.At-time.Since(o.Epoch())) {
				return ctx.Err()
			}
			nodes, err := c.aim(ctx, f, o, random)
			if err != nil {
				return fmt.Errorf("%s %s at %v: %w", f.Do, f.Target, f.At, err)
			}
			if !f.Outlast {
				group.Go(func() error { return c.strike(ctx, f, nodes, o, &done[i], say) })
			} else if err := c.strike(ctx, f, nodes, o, &done[i], say); err != nil {
				return err
			}
		}
		return nil
	})
	err := group.Wait()
	return slices.DeleteFunc(done, func(f record.Fault) bool { return !isExcused(f) }), err
}

// aim picks the fault's victims among the nodes that are in good health, and marks them as taken.
func (c *Cluster) aim(ctx context.Context, f workload.Fault, o Observer, random *rand.Rand) ([]*Node, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	if f.Target == workload.TheStore || f.Target == workload.TheResolver || f.Target == workload.TheSites {
		return []*Node{{Name: f.Target}}, nil
	}
	for {
		holders, leader := o.Holders(ctx, f.Group, f.Target == "root"), ""
		if f.Target == "leader" {
			leader = o.Leader(ctx)
		}
		slices.Sort(holders)
		if nodes := c.choose(f, holders, leader, random); len(nodes) > 0 {
			return nodes, nil
		}
		if !wait.Sleep(ctx, 200*time.Millisecond) {
			return nil, errors.New("no healthy node fits")
		}
	}
}

func (c *Cluster) choose(f workload.Fault, holders []string, leader string, random *rand.Rand) []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	healthy := func(fits func(*Node) bool) []*Node {
		return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool {
			return !fits(n) || !f.OnLink() && (n.busy || n.PID == 0) // a link can be cut while its worker is down
		})
	}
	some := func(nodes []*Node) []*Node {
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		return nodes[:min(len(nodes), max(1, f.Count))]
	}
	holding := func(n *Node) bool { return slices.Contains(holders, n.Name) }
	var nodes []*Node
	switch f.Target {
	case "all":
		nodes = healthy(func(*Node) bool { return true })
	case record.Worker, record.Coordinator, record.Renderer:
		nodes = some(healthy(func(n *Node) bool { return n.Role == f.Target }))
	case "leader":
		nodes = healthy(func(n *Node) bool { return n.Name == leader })
	case "holder", "root":
		nodes = some(healthy(holding))
	case "rack":
		picked := some(healthy(holding))
		nodes = healthy(func(n *Node) bool { return len(picked) > 0 && n.Role == record.Worker && n.Rack == picked[0].Rack })
	default:
		nodes = healthy(func(n *Node) bool { return n.Name == f.Target })
	}
	for _, n := range nodes {
		n.busy = n.busy || !f.OnLink() && f.Do != workload.Restore && f.Do != workload.Starve // those leave the process to other faults
	}
	return nodes
}

// strike does one fault, and undoes it when its time is up.
func (c *Cluster) strike(ctx context.Context, f workload.Fault, nodes []*Node, o Observer, done *record.Fault, say func(string, record.Fault)) error {
	*done = record.Fault{Do: f.Do}
	for _, n := range nodes {
		done.Nodes = append(done.Nodes, n.Name)
	}
	switch {
	case f.OnLink():
		return c.cut(ctx, f, o, done, say)
	case f.Do == workload.Starve:
		return c.starve(ctx, f, nodes, func(verb string) { say(verb, *done) })
	case f.Do == workload.Stutter:
		return c.stutter(ctx, f, nodes, o, done, say)
	case f.Do == workload.Restore:
		done.At = time.Since(o.Epoch())
		say("restore the ledger at", *done)
		return c.restore(ctx, nodes[0])
	}
	return c.stop(ctx, f, nodes, o, done, say)
}

func (c *Cluster) cut(ctx context.Context, f workload.Fault, o Observer, done *record.Fault, say func(string, record.Fault)) error {
	for _, name := range done.Nodes {
		if c.Links[name] == nil {
			return fmt.Errorf("%s has no link that can be cut", name)
		}
		if err := c.Links[name].Cut(f.Do == workload.Drop); err != nil {
			return err
		}
	}
	done.At = time.Since(o.Epoch())
	o.Hurry(done.Nodes)
	say(f.Do+" the link of", *done)
	if f.For == 0 || !wait.Sleep(ctx, f.For) {
		return ctx.Err()
	}
	done.Until = time.Since(o.Epoch())
	say("mend the link of", *done)
	var err error
	for _, name := range done.Nodes {
		err = errors.Join(err, c.Links[name].Mend())
	}
	return err
}

// restore gives the operator's word to a coordinator.
func (c *Cluster) restore(ctx context.Context, n *Node) error {
	coordinators := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Role != record.Coordinator })
	address := strings.TrimPrefix(c.API[slices.Index(coordinators, n)], "http://")
	command := exec.CommandContext(ctx, n.Argv[0], "ledger", "restore", address, "--take-over")
	command.Env = c.environment()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("fairshare ledger restore: %w: %s", err, output)
	}
	return nil
}

// stop kills or freezes nodes.
func (c *Cluster) stop(ctx context.Context, f workload.Fault, nodes []*Node, o Observer, done *record.Fault, say func(string, record.Fault)) error {
	signal := map[string]syscall.Signal{workload.Kill: syscall.SIGKILL, workload.Term: syscall.SIGTERM}[f.Do]
	stops := signal != 0
	c.signal(nodes, cmp.Or(signal, syscall.SIGSTOP))
	done.At = time.Since(o.Epoch())
	o.Hurry(done.Nodes)
	say(strings.TrimSuffix(f.Do+" and "+f.Disk, " and "), *done)
	if stops {
		if err := c.awaitDeath(nodes); err != nil {
			return err
		}
	}
	disks := strings.Fields(cmp.Or(f.Disk, workload.Keep))
	for i, n := range nodes {
		if err := n.treatDisk(f.Do, disks[i%len(disks)]); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	if f.For == 0 && f.Do != workload.Snapshot {
		return nil
	}
	if !wait.Sleep(ctx, done.At+f.For-time.Since(o.Epoch())) {
		return ctx.Err()
	}
	for f.Outlast && time.Since(o.Epoch()) < done.At+replacedWithin && !areReplaced(done.Nodes, o.Holders(ctx, f.Group, false)) && wait.Sleep(ctx, 200*time.Millisecond) {
	}
	done.Until = time.Since(o.Epoch())
	defer c.release(nodes)
	if !stops {
		say("thaw", *done)
		c.signal(nodes, syscall.SIGCONT)
		return nil
	}
	say("restart", *done)
	for _, n := range nodes {
		if err := c.restart(n); err != nil {
			return err
		}
	}
	return nil
}

// replacedWithin is the longest lease of docs/architecture.md, and two seconds for a successor to begin.
const replacedWithin = 14 * time.Second

func areReplaced(nodes, holders []string) bool {
	return !slices.ContainsFunc(holders, func(holder string) bool { return holder == "" || slices.Contains(nodes, holder) })
}

func (c *Cluster) release(nodes []*Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		n.busy = false
	}
}

func (n *Node) treatDisk(do, disk string) error {
	switch {
	case do == workload.Snapshot:
		return replaceDir(n.snapshotDir(), n.Data)
	case disk == workload.Rollback:
		return replaceDir(n.Data, n.snapshotDir())
	case disk == workload.Wipe:
		return os.RemoveAll(n.Data)
	}
	return nil
}

// Read reads faults that were made by other means, one a line:
//
//	UNIX-SECONDS WHAT NODE[,NODE...] [UNIX-SECONDS-WHEN-UNDONE]
//
// WHAT is "freeze" if the nodes' requests may go on without them; otherwise any word.
// The node "all" stands for every node. A # begins a comment.
func Read(r io.Reader, epoch time.Time) ([]record.Fault, error) {
	var faults []record.Fault
	lines := bufio.NewScanner(r)
	for lines.Scan() {
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		var err error
		since := func(field string) time.Duration {
			seconds, invalid := strconv.ParseFloat(field, 64)
			err = cmp.Or(err, invalid)
			return time.UnixMicro(int64(seconds * 1e6)).Sub(epoch)
		}
		if len(fields) != 3 && len(fields) != 4 {
			return nil, fmt.Errorf("fault %q: want TIME WHAT NODES [TIME]", line)
		}
		f := record.Fault{At: since(fields[0]), Do: fields[1], Nodes: strings.Split(fields[2], ",")}
		if len(fields) == 4 {
			f.Until = since(fields[3])
		}
		if err != nil {
			return nil, fmt.Errorf("fault %q: %w", line, err)
		}
		faults = append(faults, f)
	}
	return faults, lines.Err()
}
