package lab

import (
	"os/exec"
	"strings"
	"testing"
)

func TestEveryWorkloadCanBePlanned(t *testing.T) {
	for _, name := range Workloads() {
		w, err := Workload(name)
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
