package lab

import (
	"os/exec"
	"path"
	"strings"
	"testing"
)

func TestEveryWorkloadCanBePlanned(t *testing.T) {
	seen := map[string]bool{}
	for _, name := range Workloads() {
		if seen[path.Base(name)] {
			t.Errorf("two workloads are called %s", path.Base(name))
		}
		seen[path.Base(name)] = true
		w, err := Workload(path.Base(name))
		if err != nil {
			t.Fatal(err)
		}
		if plan, err := w.Plan(); err != nil || len(plan) == 0 || w.About == "" {
			t.Errorf("%s (%q): %d crawls, %v", name, w.About, len(plan), err)
		}
	}
}

func TestLabSharesNoCodeWithTheSystem(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "-test", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(output)) {
		if strings.Contains(line, "fairshare/internal/") {
			t.Errorf("the lab depends on %s", line)
		}
	}
}
