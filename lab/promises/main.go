//go:build linux

// Command promises runs a fairshare cluster under faults, records all that its
// clients and its sites see, and judges that record. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	passed, broken, noVerdict = 0, 1, 2
	maxRunning, memoryM       = 120, 256
	insideVariable            = "CHECK_INSIDE"
)

type options struct {
	bin, out, storeKind string
	seed                uint64
	workerCount, slots  int
	calm, stormy, rate  float64
	with                []string
	only                *regexp.Regexp
	haste               int
}

func (o options) has(fault string) bool { return slices.Contains(o.with, fault) }

// switches are all that --with can name.
func switches() []string {
	names := append(slices.Clone(knownFaults), "webhooks")
	for _, s := range scripts {
		names = append(names, s.name)
	}
	return names
}

func main() {
	var o options
	flag.StringVar(&o.bin, "bin", "", "the fairshare `program`")
	flag.Uint64Var(&o.seed, "seed", 1, "chooses the crawls, the orders and the faults")
	flag.StringVar(&o.out, "out", "", "a new `folder` for the history and the nodes' logs (default: a temporary one, which a pass removes)")
	flag.Float64Var(&o.calm, "calm", 320, "`seconds` without faults; shares are judged only with 315 or more")
	flag.Float64Var(&o.stormy, "storm", 240, "`seconds` of faults")
	flag.Float64Var(&o.rate, "rate", 1.5, "small crawls a second")
	flag.IntVar(&o.workerCount, "workers", 6, "how many")
	flag.IntVar(&o.slots, "slots", 24, "of each worker")
	flag.StringVar(&o.storeKind, "store", "s3", "s3 (a stand-in that can fail) or folder")
	flag.IntVar(&o.haste, "haste", 1, "how soon records are sealed, collected and retired: 0 by the defaults, 1 in about 20 s, 2 in about 2 s")
	with := flag.String("with", "", "add faults and scripts: all, or some of "+strings.Join(switches(), ","))
	only := flag.String("only", "", "use only the ordinary faults, or the forgeries, whose names match this `pattern`")
	strict := flag.Bool("strict", false, "judge shares and starts during the faults too, against the capacity that the faults left")
	judged := flag.String("judge", "", "run nothing, but judge this history `file`")
	doctor := flag.Bool("doctor", false, "with --judge: falsify the history in many ways, and require that each is caught")
	pool := flag.Bool("pool", false, "run nothing, but judge the p99 of starts among faults over the history files that follow, of ten seeds or more")
	flag.Parse()

	status, err := func() (int, error) {
		var err error
		if o.only, err = regexp.Compile(*only); err != nil {
			return noVerdict, err
		}
		if o.with = strings.FieldsFunc(*with, func(r rune) bool { return r == ',' }); *with == "all" {
			o.with = switches()
		}
		switch {
		case slices.ContainsFunc(o.with, func(f string) bool { return !slices.Contains(switches(), f) }):
			return noVerdict, fmt.Errorf("--with %s: no such fault", *with)
		case *pool:
			return judgePool(flag.Args())
		case *judged != "" && *doctor:
			return doctorAll(*judged, o.only)
		case *judged != "":
			return judgeFile(*judged, *strict)
		case o.bin == "" || o.workerCount < 3 || o.haste < 0 || o.haste > 2:
			return noVerdict, errors.New("name the program with --bin, and give it three workers or more, and a haste of 0, 1 or 2")
		}
		if o.bin, err = filepath.Abs(o.bin); err != nil {
			return noVerdict, err
		}
		if inside := os.Getenv(insideVariable); inside != "" && os.Getpid() == 1 {
			o.out = inside
			return passed, record(o)
		}
		return recordAndJudge(o, *strict)
	}()
	if err != nil {
		fmt.Println("NO VERDICT:", err)
		status = noVerdict
	}
	os.Exit(status)
}

// recordAndJudge runs this program again as the first process of new namespaces.
// No packet can leave them, and when it ends, the kernel ends all that it started.
func recordAndJudge(o options, strict bool) (status int, err error) {
	os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin:/sbin")
	for _, tool := range []string{"ip", "nft", "nsenter", o.bin} {
		if _, err := exec.LookPath(tool); err != nil {
			return noVerdict, err
		}
	}
	out := o.out
	if out == "" {
		out, err = os.MkdirTemp("", "check-")
	} else if out, err = filepath.Abs(out); err == nil {
		err = os.Mkdir(out, 0o755)
	}
	if err != nil {
		return noVerdict, err
	}
	runtime.LockOSThread() // Pdeathsig goes by the thread
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), insideVariable+"="+out), os.Stderr, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL, Setsid: true}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	fmt.Fprintln(os.Stderr, "the history and the logs are in", out)
	if err := cmd.Run(); err != nil {
		return noVerdict, fmt.Errorf("the run did not end well: %w", err)
	}
	if status, err = judgeFile(filepath.Join(out, "history.jsonl"), strict); status == passed && o.out == "" {
		os.RemoveAll(out)
	}
	return status, err
}

func record(o options) error {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGINT, syscall.SIGTERM)
	history, err := newRecorder(filepath.Join(o.out, "history.jsonl"))
	if err != nil {
		return err
	}
	c := &cluster{options: o, history: history}
	if err := c.build(); err != nil {
		return err
	}
	r := newRun(c)
	for _, ip := range []string{siteIP, linkLocalIP} {
		listener, err := net.Listen("tcp4", ip+sitePort)
		if err != nil {
			return err
		}
		go r.web.serve(listener)
	}
	for _, ip := range gateways {
		listener, err := net.Listen("tcp4", ip+storePort)
		if err != nil {
			return err
		}
		g := &gateway{behind: r.store, conns: map[net.Conn]bool{}}
		r.gateways = append(r.gateways, g)
		go g.serve(listener)
	}
	listener, err := net.Listen("tcp4", replicaAddress)
	if err != nil {
		return err
	}
	go http.Serve(listener, r.second)
	done := make(chan error, 1)
	go func() { done <- r.play() }()
	select {
	case err = <-done:
	case <-stop:
		err = errors.New("interrupted")
	case <-time.After(time.Duration(o.calm+o.stormy+900) * time.Second):
		history.note("no-verdict", "the run took too long")
	}
	for _, n := range c.nodes() {
		c.stop(n, syscall.SIGKILL)
	}
	return errors.Join(err, history.close())
}
