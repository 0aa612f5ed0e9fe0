//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// The checker's own namespace routes between the nodes' namespaces, and has no way out.
const (
	clientIP, siteIP, storeIP1, storeIP2 = "10.90.0.1", "10.90.0.2", "10.90.0.3", "10.90.0.4"
	linkLocalIP                          = "169.254.90.2" // the sites answer here too
	apiPort, sitePort, storePort         = ":20000", ":20080", ":20090"
	replicaAddress                       = storeIP2 + ":20091" // so a cut of that gateway takes it away too
	secret                               = "4f1c9a7be02d58c3a6e1b7d94c0f2a85d3b6e9c1a7f40d28"
)

type node struct {
	name, ip, dir, namespace string
	argv                     []string

	mu      sync.Mutex
	process *os.Process // nil while it is meant to be down
	latest  *os.Process // also while it drains
	exited  chan struct{}
}

type cluster struct {
	options
	history               *recorder
	root                  string
	coordinators, workers []*node

	mu    sync.Mutex
	rules map[int]string
	rule  int
}

func shell(script string) error {
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, out)
	}
	return nil
}

func (c *cluster) nodes() []*node { return slices.Concat(c.coordinators, c.workers) }

// build makes the network. The nodes' disks are in memory, so that another user of the real one cannot disturb a run.
func (c *cluster) build() error {
	c.root, c.rules = filepath.Join(c.out, "disks"), map[int]string{}
	if err := os.MkdirAll(c.root, 0o700); err != nil {
		return err
	}
	for _, m := range [][3]string{{"/proc", "proc", ""}, {c.root, "tmpfs", "size=128g"}} {
		if err := syscall.Mount(m[1], m[0], m[1], 0, m[2]); err != nil {
			return fmt.Errorf("mount %s: %w", m[0], err)
		}
	}
	err := shell(fmt.Sprintf(`ip link set lo up; for a in %s %s %s %s %s; do ip addr add $a/32 dev lo; done
		echo 1 > /proc/sys/net/ipv4/ip_forward; nft add table ip cuts; mkdir %s/store`, clientIP, siteIP, linkLocalIP, storeIP1, storeIP2, c.root))
	for i := 0; i < 3+c.workerCount && err == nil; i++ {
		n := &node{name: fmt.Sprintf("w%d", i-2), ip: fmt.Sprintf("10.90.%d.2", 10+i)}
		if i < 3 {
			n.name, c.coordinators = fmt.Sprintf("c%d", i), append(c.coordinators, n)
		} else {
			c.workers = append(c.workers, n)
		}
		keeper := exec.Command("sleep", "86400")
		keeper.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if err := keeper.Start(); err != nil {
			return err
		}
		n.dir, n.namespace = filepath.Join(c.root, n.name), fmt.Sprintf("--net=/proc/%d/ns/net", keeper.Process.Pid)
		err = shell(fmt.Sprintf(`ip link add %[1]s type veth peer name eth0 netns %[2]d; ip addr add 10.90.%[3]d.1/24 dev %[1]s; ip link set %[1]s up
			nsenter %[4]s sh -ec 'ip link set lo up; ip addr add %[5]s/24 dev eth0; ip link set eth0 up; ip route add default via 10.90.%[3]d.1'`,
			"to-"+n.name, keeper.Process.Pid, 10+i, n.namespace, n.ip))
	}
	return err
}

func (c *cluster) apis() (apis []string) {
	for _, n := range c.coordinators {
		apis = append(apis, n.ip+apiPort)
	}
	return apis
}

func (c *cluster) startAll() error {
	storeURL := "s3://archive?endpoint=http://" + storeIP1 + storePort + "&endpoint=http://" + storeIP2 + storePort
	if c.storeKind == "folder" {
		storeURL = "file://" + filepath.Join(c.root, "store")
	}
	help, err := c.command("coordinator", "--help")
	if err != nil {
		return fmt.Errorf("%s: %w", c.bin, err)
	}
	// These turn minutes and hours into seconds, so that sealing, collection and retirement all happen within a run.
	var peers, haste []string
	for _, flag := range [][]string{
		1: {"--gc-grace=20s", "--gc-period=3s", "--keep-ended=15s", "--seal-age=20s", "--seal-size=4MB"},
		2: {"--gc-grace=3s", "--gc-period=500ms", "--keep-ended=1s", "--seal-age=2s", "--seal-size=200KB", "--recall-ended=32KB"},
	}[c.haste] {
		if name, _, _ := strings.Cut(flag, "="); strings.Contains(help, name+" ") {
			haste = append(haste, flag)
		}
	}
	for _, n := range c.coordinators {
		peers = append(peers, n.name+"="+n.ip+apiPort)
	}
	for _, n := range c.coordinators {
		n.argv = append([]string{"coordinator", "--listen", n.ip + apiPort, "--peers", strings.Join(peers, ","), "--max-running", strconv.Itoa(maxRunning)}, haste...)
		if strings.Contains(help, "--public-listen ") {
			n.argv = append(n.argv, "--public-listen", n.ip+publicPort)
		}
		if c.has("replica") {
			n.argv = append(n.argv, "--replica", "s3://second?endpoint=http://"+replicaAddress)
		}
		if c.has("webhooks") {
			n.argv = append(n.argv, "--connect-to", hookHost+"="+siteIP+sitePort)
		}
	}
	for i, n := range c.workers {
		n.argv = []string{"worker", "--join", strings.Join(c.apis(), ","), "--listen", n.ip + apiPort, "--rack", fmt.Sprintf("rack%d", i%3),
			"--slots", strconv.Itoa(c.slots), "--memory", fmt.Sprintf("%dMiB", memoryM), "--connect-to", "*.test=" + siteIP + sitePort}
	}
	for _, n := range c.nodes() {
		n.argv = append(n.argv, "--name", n.name, "--data", n.dir, "--store", storeURL)
		c.start(n)
	}
	return nil
}

func environment() []string {
	return []string{"PATH=" + os.Getenv("PATH"), "FAIRSHARE_TOKEN=" + secret, "FAIRSHARE_BROWSER=off", "AWS_ACCESS_KEY_ID=check", "AWS_SECRET_ACCESS_KEY=check"}
}

func (c *cluster) command(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.bin, args...)
	cmd.Env = environment()
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// start runs a node, and starts it again as an init system would if it dies by itself.
func (c *cluster) start(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		c.spawn(n)
	}
}

func (c *cluster) spawn(n *node) {
	log, err := os.OpenFile(filepath.Join(c.out, n.name+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err == nil {
		defer log.Close()
		fmt.Fprintf(log, "--- started at %.3f\n", now())
		cmd := exec.Command("nsenter", append([]string{n.namespace, c.bin}, n.argv...)...)
		cmd.Env, cmd.Stdout, cmd.Stderr = environment(), log, log
		if err = cmd.Start(); err == nil {
			n.process, n.latest, n.exited = cmd.Process, cmd.Process, make(chan struct{})
			c.history.change(Change{Kind: "start", Node: n.ip})
			go c.watch(n, cmd, n.exited)
			return
		}
	}
	c.history.note("no-verdict", "cannot start %s: %v", n.name, err)
}

func (c *cluster) watch(n *node, cmd *exec.Cmd, exited chan struct{}) {
	err := cmd.Wait()
	close(exited)
	n.mu.Lock()
	meant := n.process != cmd.Process
	n.mu.Unlock()
	if meant {
		return
	}
	log, _ := os.ReadFile(filepath.Join(c.out, n.name+".log"))
	last := regexp.MustCompile(`(?m)^(panic: |fatal error: ).*|.*\n?\z`).FindString(string(log[strings.LastIndex(string(log), "--- started")+1:]))
	c.history.note("died", "%s: %v: %.300s", n.name, err, strings.TrimSpace(last))
	sleep(1)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == cmd.Process {
		c.spawn(n)
	}
}

// stop ends a node with the signal, and waits for it.
func (c *cluster) stop(n *node, signal syscall.Signal) {
	n.mu.Lock()
	process, exited := n.process, n.exited
	n.process = nil
	n.mu.Unlock()
	if process == nil {
		return
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Pid))
	if stopped := (Change{Kind: "stop", Node: n.ip}); signal == syscall.SIGKILL {
		c.history.change(stopped)
	} else {
		defer c.history.change(stopped) // a node that drains is still running, and how long it takes is its own affair
	}
	process.Signal(signal)
	if m := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); m != nil && n.name[0] == 'w' {
		peak, _ := strconv.Atoi(string(m[1]))
		c.history.add(Event{Note: &Note{T: now(), Kind: "memory", Text: n.name, Value: peak >> 10}})
	}
	select {
	case <-exited:
	case <-time.After(90 * time.Second):
		c.history.note("stuck", "%s is still there 90 s after %v", n.name, signal)
		process.Kill()
		<-exited
	}
}

// signal freezes a node with SIGSTOP, or thaws it with SIGCONT.
func (c *cluster) signal(n *node, signal syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if signal == syscall.SIGCONT && n.latest != nil { // it may have been told to drain while it was frozen
		n.latest.Signal(signal)
		c.history.change(Change{Kind: "thaw", Node: n.ip})
	} else if n.process != nil {
		c.history.change(Change{Kind: "freeze", Node: n.ip})
		n.process.Signal(signal)
	}
}

// voters is how many coordinators have their full part in the ledger.
func (c *cluster) voters() int {
	out, _ := c.command(append([]string{"ledger", "status"}, c.apis()...)...)
	return len(regexp.MustCompile(`(?m)^.*\bc\d\b.*\b(voter|leader)\b`).FindAllString(out, -1))
}

// filter puts nftables rules in force until the returned function is called.
func (c *cluster) filter(rules ...string) (heal func()) {
	apply := func() {
		text := strings.Join(slices.Collect(maps.Values(c.rules)), "\n")
		script := "flush ruleset\ntable ip cuts {\n"
		for _, hook := range []string{"input", "forward", "output"} {
			script += fmt.Sprintf("chain on_%s { type filter hook %[1]s priority 0;\n%s\n}\n", hook, text)
		}
		cmd := exec.Command("nft", "-f", "-")
		cmd.Stdin = strings.NewReader(script + "}\n")
		if out, err := cmd.CombinedOutput(); err != nil {
			c.history.note("no-verdict", "nft: %v: %s", err, out)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rule++
	id := c.rule
	c.rules[id] = strings.Join(rules, "\n")
	apply()
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.rules, id)
		apply()
	}
}

func ips(nodes ...*node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.ip)
	}
	return list
}

func packets(from, to []string, verdict string) string {
	return fmt.Sprintf("ip saddr { %s } ip daddr { %s } %s", strings.Join(from, ", "), strings.Join(to, ", "), verdict)
}
