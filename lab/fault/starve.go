package fault

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/workload"
)

// starve confines nodes to the first few of the cores that the lab may use.
func (c *Cluster) starve(ctx context.Context, f workload.Fault, nodes []*Node, say func(verb string)) error {
	all, err := coresOf(os.Getpid())
	if err != nil {
		return err
	}
	few := new(big.Int)
	for core, left := 0, max(1, f.Cores); core < all.BitLen() && left > 0; core++ {
		few.SetBit(few, core, all.Bit(core))
		left -= int(all.Bit(core))
	}
	say("starve")
	if err := c.confine(nodes, few); err != nil || f.For == 0 {
		return err
	}
	if !wait.Sleep(ctx, f.For) {
		return ctx.Err()
	}
	say("feed")
	return c.confine(nodes, all)
}

// coresOf returns a bit for each core that a process may use.
func coresOf(pid int) (*big.Int, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "Cpus_allowed:\t")
	mask, _, _ := strings.Cut(rest, "\n")
	cores, ok := new(big.Int).SetString(strings.ReplaceAll(mask, ",", ""), 16)
	if !ok {
		return nil, fmt.Errorf("the cores of process %d are unknown: %v", pid, err)
	}
	return cores, nil
}

func (c *Cluster) confine(nodes []*Node, cores *big.Int) error {
	for _, n := range nodes {
		c.mu.Lock()
		pid := n.PID
		c.mu.Unlock()
		if pid == 0 {
			continue
		}
		if output, err := exec.Command("taskset", "-a", "-p", cores.Text(16), strconv.Itoa(pid)).CombinedOutput(); err != nil && alive(pid) {
			return fmt.Errorf("taskset for %s: %w: %s", n.Name, err, output)
		}
	}
	return nil
}
