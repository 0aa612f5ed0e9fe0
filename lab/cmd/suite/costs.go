package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

// A cost is what a test took, in seconds. Its CPU includes the children that it waited for.
type cost struct{ wall, cpu float64 }

// quick is what a test is taken to cost if the table lacks it. Quicker ones are not recorded.
var quick = cost{wall: 3, cpu: 1.5}

// A costTable only orders and packs the queue. A stale one costs time, and never leaves a test out.
type costTable map[string]cost

func (table costTable) of(t test) cost { return cmp.Or(table[t.id()], quick) }

const costsHeading = "# Seconds of waiting and of CPU for each slow test. `.ci/run -record` writes this file.\n"

func readCosts(path string) (costTable, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	table := costTable{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), costsHeading)) {
		var mode, in, name string
		var c cost
		if _, err := fmt.Sscan(line, &mode, &in, &name, &c.wall, &c.cpu); err != nil || c.wall <= 0 {
			return nil, fmt.Errorf("%s: %q is not MODE PACKAGE TEST SECONDS CPU-SECONDS", path, line)
		}
		table[mode+" "+in+" "+name] = c
	}
	return table, nil
}

// recordCosts reads the file anew, since the other lane may have written its own part meanwhile.
func recordCosts(path string, results []result) error {
	table, err := readCosts(path)
	if err != nil {
		return err
	}
	for _, r := range results {
		if r.in.isSimulated() {
			r.wall = r.cpu // which does not depend on what else ran
		}
		delete(table, r.id())
		if r.wall > quick.wall {
			table[r.id()] = r.cost
		}
	}
	text := []byte(costsHeading)
	for _, id := range slices.Sorted(maps.Keys(table)) {
		text = fmt.Appendf(text, "%s %.0f %.0f\n", id, table[id].wall, table[id].cpu)
	}
	return os.WriteFile(path, text, 0o644)
}

// summarize prints the slowest tests, the failures and the totals.
func summarize(w io.Writer, lane string, results []result) (failed int) {
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(b.wall, a.wall) })
	fmt.Fprintf(w, "The slowest tests of the %s lane, in seconds and seconds of CPU:\n", lane)
	for _, r := range results[:min(10, len(results))] {
		fmt.Fprintf(w, "%6.0f %6.0f  %s\n", r.wall, r.cpu, r.id())
	}
	skipped, cpu := 0, 0.0
	for _, r := range results {
		cpu += r.cpu
		if r.err != nil {
			failed++
			fmt.Fprintln(w, "FAILED:", r.id())
			fmt.Fprint(w, gist(r.output))
		} else if r.skipped {
			skipped++
		}
	}
	fmt.Fprintf(w, "All took %.0f s of CPU.\n%s: %d passed, %d failed, %d skipped\n", cpu, lane, len(results)-failed-skipped, failed, skipped)
	return failed
}

// firstSign matches the line with which a crash, a race or a breach begins.
var firstSign = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIG[A-Z]+: |ThreadSanitizer|WARNING: DATA RACE|.* breaches:$)`)

// gist returns the few lines of a failure that tell most. Whoever sees only the end of a log has nothing else.
func gist(output []byte) (text string) {
	if at := firstSign.FindIndex(output); at != nil {
		output = output[at[0]:]
	}
	lines := slices.Collect(strings.Lines(string(output)))
	for _, line := range lines[:min(len(lines), 12)] {
		text += fmt.Sprintf("    | %.160s\n", strings.TrimSpace(line))
	}
	return text
}
