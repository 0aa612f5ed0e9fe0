// Suite runs the project's tests as CI does: each test as a process of its own, the longest first.
//
//	suite -lane simulated                     # the packages that may run on busy cores
//	suite -lane real -run 'e2e TestContract'  # some of the others
//
// Each test runs twice: with FAIRSHARE_TEST_LONG=1, and with -short under the race detector.
// Each has a network namespace with only loopback, so suite needs root.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
)

type options struct {
	lane, run, costs string
	count            int
	compile, record  bool
}

func main() {
	var o options
	flag.StringVar(&o.lane, "lane", "", "`simulated` or real")
	flag.StringVar(&o.run, "run", "", "run only the tests whose \"MODE PACKAGE TEST\" matches this `pattern`; MODE is long or race")
	flag.IntVar(&o.count, "count", 1, "run each test this many `times`")
	flag.StringVar(&o.costs, "costs", ".ci/costs.txt", "the `file` that says how long each test takes")
	flag.BoolVar(&o.record, "record", false, "write this run's times into that file")
	flag.BoolVar(&o.compile, "compile", false, "only compile the tests")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "suite:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	if o.lane != "simulated" && o.lane != "real" {
		return fmt.Errorf("-lane is %q, and must be simulated or real", o.lane)
	}
	wanted, err := regexp.Compile(o.run)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	costs, err := readCosts(o.costs)
	if err != nil {
		return err
	}
	all, err := compileTests(ctx, o.lane == "simulated")
	if err != nil || o.compile {
		return err
	}
	tests := slices.DeleteFunc(slices.Clone(all), func(t test) bool { return !wanted.MatchString(t.id()) })
	if len(tests) == 0 {
		return fmt.Errorf("no test of the %s lane matches %q", o.lane, o.run)
	}
	results := runQueue(slices.Repeat(tests, o.count), costs, usableCores, func(t test) result {
		r := t.run(ctx)
		if r.err != nil && ctx.Err() == nil {
			fmt.Printf("FAILED: %s: %v\n%s\n", t.id(), r.err, r.output)
		}
		return r
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if o.record {
		if err := recordCosts(o.costs, results); err != nil {
			return err
		}
	}
	if failed := summarize(os.Stdout, o.lane, results); failed > 0 {
		return fmt.Errorf("%d tests failed", failed)
	}
	return nil
}
