package bugs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const scriptTimeout = 4 * time.Minute

var verdictLine = regexp.MustCompile(`(?m)^(OK|FAULT): .*`)

func scripts(t *testing.T) []string {
	paths, err := filepath.Glob("scripts/*/[0-9]*.py")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scripts: %v", len(paths), err)
	}
	return paths
}

func numberOf(path string) string {
	number, _, _ := strings.Cut(filepath.Base(path), "-")
	return number
}

// The scripts run on a real clock, so any one may fail to tell. If most do, their set-up is broken.
func TestOpenBugs(t *testing.T) {
	if os.Getenv("FAIRSHARE_TEST_BUGS") == "" {
		t.Skip("needs root and FAIRSHARE_TEST_BUGS=1")
	}
	if said, err := exec.Command("unshare", "-nmpf", "--mount-proc", "mount", "--bind", "/etc/hosts", "/etc/hosts").CombinedOutput(); err != nil {
		t.Skipf("needs namespaces, which a container may not allow: %v: %s", err, said)
	}
	program := filepath.Join(t.TempDir(), "fairshare")
	if output, err := exec.Command("go", "build", "-o", program, "../../cmd/fairshare").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	all, undecided := scripts(t), new(atomic.Int64)
	t.Cleanup(func() {
		if n := int(undecided.Load()); n > len(all)/2 {
			t.Errorf("%d of %d scripts gave no verdict", n, len(all))
		}
	})
	for _, script := range all {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
			defer cancel()
			run := exec.CommandContext(ctx, "python3", "-B", script, "--bin", program)
			run.WaitDelay = time.Second
			output, err := run.CombinedOutput()
			switch verdict := string(verdictLine.Find(output)); {
			case verdict == "":
				undecided.Add(1)
				t.Logf("no verdict (%v): %s", err, output[max(0, len(output)-300):])
			case strings.HasPrefix(verdict, "OK"):
				t.Log("it did not show:", verdict)
			case os.Getenv("FAIRSHARE_KNOWN_BUGS") == "fail": // as in package knownbug, which the lab may not import
				t.Error(verdict)
			default:
				t.Log("expected failure:", verdict)
			}
		})
	}
}

func TestTheKnownIssuesAreTheJournalsOpenBugs(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := filepath.Glob("../../journal/bugs/[0-9]*.md")
	status, open := regexp.MustCompile(`(?m)^Status: (mended|refuted|a limit|open|partly mended)`), map[string]bool{}
	for _, entry := range entries {
		text, err := os.ReadFile(entry)
		found := status.FindStringSubmatch(string(text))
		if found == nil {
			t.Fatalf("%s has no status: %v", entry, err)
		}
		isOpen := found[1] == "open" || found[1] == "partly mended"
		if listed := strings.Contains(string(page), "(../journal/bugs/"+filepath.Base(entry)+")"); listed != isOpen {
			t.Errorf("%s is %s; among the known issues: %v", entry, found[1], listed)
		}
		open[numberOf(entry)] = open[numberOf(entry)] || isOpen
	}
	for _, script := range scripts(t) {
		if !open[numberOf(script)] {
			t.Errorf("%s belongs to no open bug", script)
		}
	}
}
