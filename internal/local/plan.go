package local

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/ports"
)

const (
	portsPerCoordinator = 4
	// Ports that another process holds for this long are in its use.
	portsPatience = 5 * time.Second
)

// plan decides every node's name, address and command line.
func (c *Cluster) plan(host string, first int) {
	if c.cfg.StoreURL == "" {
		c.cfg.StoreURL = folderStore(c.cfg.Dir)
	}
	reachable := host
	if host == "" || net.ParseIP(host).IsUnspecified() {
		reachable = "127.0.0.1"
	}
	var listen, join, peers []string
	for i := range c.cfg.Coordinators {
		port := strconv.Itoa(first + i*portsPerCoordinator)
		listen = append(listen, net.JoinHostPort(host, port))
		join = append(join, net.JoinHostPort(reachable, port))
		peers = append(peers, numbered("c", i)+"="+join[i])
		c.api = append(c.api, "http://"+join[i])
	}

	env := append(os.Environ(), "FAIRSHARE_TOKEN="+c.cfg.Token)
	ownGroup := inForeground()
	for i := range c.cfg.Coordinators {
		flags := []string{"--listen", listen[i], "--advertise", join[i], "--peers", strings.Join(peers, ",")}
		n := c.newNode("coordinator", numbered("c", i), "", append(flags, c.cfg.CoordinatorFlags...))
		n.env, n.ownGroup = env, ownGroup
		c.coordinators = append(c.coordinators, n)
	}
	// A worker stands for one core. With more, hundreds of them would spend the
	// machine on idle garbage collectors and spinning schedulers.
	if os.Getenv("GOMAXPROCS") == "" {
		env = append(slices.Clip(env), "GOMAXPROCS=1")
	}
	for i := range c.cfg.Workers {
		rack := numbered("rack", i%c.cfg.Racks)
		flags := []string{"--listen", net.JoinHostPort(reachable, "0"), "--join", strings.Join(join, ","), "--rack", rack}
		n := c.newNode("worker", numbered("w", i), rack, append(flags, c.cfg.WorkerFlags...))
		n.env, n.ownGroup = env, ownGroup
		// The kernel divides a busy machine among threads, and would give a coordinator
		// no more than each of the hundreds of workers that wait for it.
		n.yields = c.cfg.Workers > runtime.NumCPU()
		c.workers = append(c.workers, n)
	}
}

func (c *Cluster) newNode(role, name, rack string, flags []string) *node {
	data := nodeDir(c.cfg.Dir, name)
	argv := append([]string{c.cfg.Program, role, "--name", name, "--data", data, "--store", c.cfg.StoreURL}, flags...)
	return &node{
		Node: Node{
			Name: name, Role: role, Rack: rack, Data: data, Argv: argv,
			Log: filepath.Join(c.cfg.Dir, "logs", name+".log"),
		},
		cluster: c,
	}
}

// claimPorts makes a run of free ports the cluster's. The nodes of an earlier run may be
// on them, and are ended only once the ports are held, or a neighbour could slip in between.
func (c *Cluster) claimPorts(ctx context.Context) (host string, err error) {
	host, port, err := net.SplitHostPort(c.cfg.Listen)
	first := 0
	if err == nil {
		first, err = strconv.Atoi(port)
	}
	if err != nil {
		return "", fmt.Errorf("%q is not an address like 127.0.0.1:7700", c.cfg.Listen)
	}
	count := c.cfg.Coordinators * portsPerCoordinator
	taken := func(err error) error {
		return fmt.Errorf("ports %d to %d are needed; free them, or choose others with --listen: %w", first, first+count-1, err)
	}
	if first == 0 {
		if c.ports, err = ports.Reserve(host, count); err != nil {
			return "", err
		}
	} else {
		patience, cancel := context.WithTimeout(ctx, portsPatience)
		defer cancel()
		if c.ports, err = ports.Hold(patience, first, count); err != nil {
			return "", taken(err)
		}
	}
	if err := endLeftovers(ctx, filepath.Join(c.cfg.Dir, "run"), c.cfg.Log); err != nil {
		return "", err
	}
	// Another cluster on ports that the user chose would answer our health checks.
	if first != 0 {
		if err := ports.Check(host, first, count); err != nil {
			return "", taken(err)
		}
	}
	return host, nil
}
