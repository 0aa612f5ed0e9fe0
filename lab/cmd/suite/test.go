package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"time"
)

// A mode is one of the two ways in which every test is run.
type mode string

const (
	long mode = "long" // with the costly tests, and all seeds
	race mode = "race" // short, under the race detector
)

// A progressLine says nothing about a failure. Tests run with -v only so that a skip can be told from a pass.
var progressLine = regexp.MustCompile(`(?m)^(=== (RUN|PAUSE|CONT) | *--- PASS: ).*\n`)

// A test is one top-level function of a compiled package.
type test struct {
	mode    mode
	in      *testPackage
	program string
	name    string
}

type result struct {
	test
	cost
	err     error
	skipped bool
	output  []byte // only of a failure
}

func (t test) id() string { return fmt.Sprint(t.mode, " ", t.in.name(), " ", t.name) }

func (t test) environment() []string {
	env := append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	if t.mode == long {
		env = append(env, "FAIRSHARE_TEST_LONG=1", "FAIRSHARE_TEST_BUGS=1")
	}
	if t.in.isSimulated() {
		env = append(env, "GOMAXPROCS=1", "GOGC=400") // Processes keep the cores busy, and more threads would only add overhead.
	}
	return env
}

func (t test) arguments() []string {
	args := []string{"-test.run", "^" + t.name + "$", "-test.v", "-test.paniconexit0", "-test.timeout", "30m"}
	if !t.in.isSimulated() {
		// Each subtest may start a cluster.
		args = append(args, "-test.parallel", fmt.Sprint(min(4, usableCores())))
	}
	if t.mode == race {
		args = append(args, "-test.short")
	}
	if t.mode == race && t.in.usesSimulatedClock() {
		// Go 1.26's detector keeps one context for all timers of a simulated clock, and crashes if two
		// threads use it at once. On one thread it still sees every access that nothing orders.
		args = append(args, "-test.cpu", "1")
	}
	return args
}

func (t test) run(ctx context.Context) result {
	var said bytes.Buffer
	cmd := exec.CommandContext(ctx, t.program, t.arguments()...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = t.in.Dir, t.environment(), &said, &said
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Minute // for a child that outlives its test, and keeps the output open

	began := time.Now()
	r := result{test: t, err: inOwnNetwork(cmd.Run)}
	r.wall = time.Since(began).Seconds()
	if cmd.ProcessState != nil {
		r.cpu = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
	}
	r.skipped = bytes.Contains(said.Bytes(), []byte("\n--- SKIP: "+t.name+" "))
	if r.err != nil {
		r.output = progressLine.ReplaceAll(said.Bytes(), nil)
	}
	return r
}
