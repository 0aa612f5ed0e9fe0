package local

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/sys/ports"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	portsPerCoordinator = 4
	// Ports that another process holds for this long are taken for good.
	portsPatience = 5 * time.Second
)

// plan decides every node's name, address and command line.
func (c *Cluster) plan(host, publicHost string) {
	if c.cfg.StoreURL == "" {
		c.cfg.StoreURL = folderStore(c.cfg.Dir)
	}
	reachable := reachableAt(host)
	var listen, join, peers []string
	for i := range c.cfg.Coordinators {
		port := strconv.Itoa(c.ports.First + i*portsPerCoordinator)
		listen = append(listen, net.JoinHostPort(host, port))
		join = append(join, net.JoinHostPort(reachable, port))
		peers = append(peers, numbered("c", i)+"="+join[i])
		c.api = append(c.api, "http://"+join[i])
	}

	env := append(os.Environ(), "FAIRSHARE_TOKEN="+c.cfg.Token, "FAIRSHARE_OLD_TOKEN="+strings.Trim(os.Getenv("FAIRSHARE_OLD_TOKEN")+"\n"+c.cfg.oldSecret, "\n"))
	ownGroup := inForeground()
	for i := range c.cfg.Coordinators {
		port := strconv.Itoa(c.publicPorts.First + i)
		c.public = append(c.public, "http://"+net.JoinHostPort(reachableAt(publicHost), port))
		flags := []string{"--listen", listen[i], "--advertise", join[i], "--peers", strings.Join(peers, ","), "--public-listen", net.JoinHostPort(publicHost, port)}
		n := c.newNode("coordinator", numbered("c", i), "", append(flags, c.cfg.CoordinatorFlags...))
		n.env, n.ownGroup = env, ownGroup
		if c.cfg.RendererFlags == nil { // An earlier run may have had one.
			n.firstFlags = []string{"--forget-renderers"}
		}
		c.coordinators = append(c.coordinators, n)
	}
	env = append(os.Environ(), "FAIRSHARE_TOKEN="+rpc.WorkerToken(cmp.Or(c.cfg.secret, c.cfg.Token)), "FAIRSHARE_OLD_TOKEN=")
	if c.cfg.RendererFlags != nil {
		flags := []string{"--listen", net.JoinHostPort(reachable, "0"), "--join", strings.Join(join, ",")}
		n := c.newNode("renderer", "r0", "", append(flags, c.cfg.RendererFlags...))
		n.env, n.ownGroup, n.niceness = slices.Clone(env), ownGroup, leastNiceness // fetching goes first
		c.renderers = append(c.renderers, n)
	}
	// A worker stands for one core. With more, hundreds of them would spend the
	// machine on idle garbage collectors and spinning schedulers.
	if os.Getenv("GOMAXPROCS") == "" {
		env = append(env, "GOMAXPROCS=1")
	}
	for i := range c.cfg.Workers {
		rack := numbered("rack", i%c.cfg.Racks)
		flags := []string{"--listen", net.JoinHostPort(reachable, "0"), "--join", strings.Join(join, ","), "--rack", rack}
		n := c.newNode("worker", numbered("w", i), rack, append(flags, c.cfg.WorkerFlags...))
		n.env, n.ownGroup = env, ownGroup
		n.niceness = workersNiceness(c.cfg.Workers, runtime.NumCPU())
		c.workers = append(c.workers, n)
	}
}

func reachableAt(host string) string {
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "127.0.0.1"
	}
	return host
}

// leastNiceness is for any node that should give way to the others.
const leastNiceness = 10

// workersNiceness lets all the workers on a core weigh no more than one of a coordinator's threads. The kernel divides
// a busy machine among threads, and would otherwise starve the coordinators for which the workers wait.
func workersNiceness(workers, cores int) int {
	if workers <= cores {
		return 0
	}
	steps := math.Log(float64(workers)/float64(cores)) / math.Log(1.25) // each divides a thread's weight by that
	return min(max(leastNiceness, int(math.Ceil(steps))), 19)
}

func (c *Cluster) newNode(role, name, rack string, flags []string) *node {
	data := nodeDir(c.cfg.Dir, name)
	argv := append([]string{c.cfg.Program, role, "--name", name, "--data", data, "--store", c.cfg.StoreURL}, flags...)
	if c.cfg.secret != "" {
		argv = append(argv, "--secret-file", secretPath(c.cfg.Dir, role))
	}
	return &node{
		Node: Node{
			Name: name, Role: role, Rack: rack, Data: data, Argv: argv,
			Log: filepath.Join(c.cfg.Dir, "logs", name+".log"),
		},
		cluster: c,
	}
}

// claimPorts reserves consecutive ports for the cluster. The nodes of an earlier run may still use
// them. Those are killed only once the ports are reserved, so that no other cluster takes them meanwhile.
func (c *Cluster) claimPorts(ctx context.Context) (host string, err error) {
	host, first, err := splitAddress(c.cfg.Listen)
	if err != nil {
		return "", err
	}
	count := c.cfg.Coordinators * portsPerCoordinator
	taken := func(err error) error {
		return fmt.Errorf("ports %d to %d are needed; free them, or choose others with --listen: %w", first, first+count-1, err)
	}
	if first == 0 {
		c.ports, err = ports.Reserve(host, count)
		if err != nil {
			return "", err
		}
	} else {
		patience, cancel := context.WithTimeout(ctx, portsPatience)
		defer cancel()
		c.ports, err = ports.Hold(patience, first, count)
		if err != nil {
			return "", taken(err)
		}
	}
	if err := killLeftovers(ctx, filepath.Join(c.cfg.Dir, "run"), c.cfg.Log); err != nil {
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

// claimPublicPorts takes one for each coordinator. Links contain them, so those that it has chosen once are chosen again.
func (c *Cluster) claimPublicPorts(ctx context.Context, host string) (_ string, err error) {
	chosen := 0
	if c.cfg.PublicListen != "" {
		if host, chosen, err = splitAddress(c.cfg.PublicListen); err != nil {
			return "", err
		}
	}
	path, first, count := filepath.Join(c.cfg.Dir, "public-port"), chosen, c.cfg.Coordinators
	if chosen != 0 || readJSON(path, &first) == nil {
		patience, cancel := context.WithTimeout(ctx, portsPatience)
		defer cancel()
		if c.publicPorts, err = ports.Hold(patience, first, count); err == nil {
			err = ports.Check(host, first, count)
		}
		if err == nil {
			return host, nil
		} else if chosen != 0 {
			return "", fmt.Errorf("ports %d to %d are needed; free them, or choose others with --public-listen: %w", first, first+count-1, err)
		}
		c.cfg.Log.Warn("the port for public links is taken, so links from earlier runs do not work in this one", "port", first)
		c.publicPorts.Release()
	}
	if c.publicPorts, err = ports.Reserve(host, count); err != nil || first != 0 {
		return host, err
	}
	return host, writeJSON(path, c.publicPorts.First)
}

func splitAddress(address string) (host string, port int, err error) {
	host, number, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.Atoi(number)
	}
	if err != nil {
		return "", 0, fmt.Errorf("%q is not an address like 127.0.0.1:7700", address)
	}
	return host, port, nil
}
