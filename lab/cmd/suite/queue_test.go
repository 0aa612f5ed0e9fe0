package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func testOf(in, name string) test {
	p := &testPackage{ImportPath: "m/" + in}
	p.Module.Path = "m"
	return test{mode: long, in: p, name: name}
}

func TestTheQueueRunsEveryTestOnceLongestFirstAndWithinItsCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tests []test
		costs := costTable{}
		for seconds := 10; seconds <= 80; seconds += 10 {
			tests = append(tests, testOf("internal/gate", fmt.Sprint(seconds)))
			costs[tests[len(tests)-1].id()] = cost{wall: float64(seconds), cpu: float64(seconds)}
		}
		var mu sync.Mutex
		running, most, began := 0, 0, time.Now()
		count := func(change int) {
			mu.Lock()
			defer mu.Unlock()
			running += change
			most = max(most, running)
		}
		results := runQueue(tests, costs, func() int { return 4 }, func(t test) result {
			count(1)
			defer count(-1)
			time.Sleep(time.Duration(costs.of(t).wall) * time.Second)
			return result{test: t}
		})
		// In the order given, the last test would end after 120 s.
		if took := time.Since(began); len(results) != 8 || most != 4 || took != 90*time.Second {
			t.Errorf("%d tests ran in %v, %d at once", len(results), took, most)
		}
	})
}

func TestATestThatNeedsMoreCoresThanThereAreRunsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wide, other := testOf("lab/e2e", "Wide"), testOf("lab/e2e", "Other")
		began := time.Now()
		runQueue([]test{other, wide}, costTable{wide.id(): {wall: 10, cpu: 80}}, func() int { return 2 }, func(t test) result {
			time.Sleep(time.Second)
			return result{test: t}
		})
		if took := time.Since(began); took != 2*time.Second {
			t.Errorf("two tests of a second took %v", took)
		}
	})
}

func TestRecordingKeepsTheOtherLanesCostsAndDropsQuickTests(t *testing.T) {
	path := filepath.Join(t.TempDir(), "costs")
	if err := os.WriteFile(path, []byte(costsHeading+"long internal/gate Kept 9 9\nlong lab/e2e Quick 9 9\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := recordCosts(path, []result{{test: testOf("lab/e2e", "Quick"), cost: cost{1, 1}}, {test: testOf("lab/e2e", "Slow"), cost: cost{50, 7}}})
	if got, _ := os.ReadFile(path); err != nil || string(got) != costsHeading+"long internal/gate Kept 9 9\nlong lab/e2e Slow 50 7\n" {
		t.Errorf("%v: %s", err, got)
	}
}

func TestTheSummaryCountsAndNamesFailures(t *testing.T) {
	var printed strings.Builder
	failed := summarize(&printed, "real", []result{
		{test: testOf("a", "Good")}, {test: testOf("a", "Bad"), err: errors.New("exit status 1")}, {test: testOf("a", "Idle"), skipped: true},
	})
	lines := strings.Split(printed.String(), "\n")
	if failed != 1 || !slices.Contains(lines, "FAILED: long a Bad") || !slices.Contains(lines, "real: 1 passed, 1 failed, 1 skipped") {
		t.Errorf("%d failed:\n%s", failed, &printed)
	}
}

func TestTheSummaryShowsWhereACrashBegins(t *testing.T) {
	got := gist([]byte(strings.Repeat("all is well\n", 100) + "panic: oh\n" + strings.Repeat("a frame\n", 100)))
	if want := "    | panic: oh\n" + strings.Repeat("    | a frame\n", 11); got != want {
		t.Errorf("it shows %q", got)
	}
}
