package crash

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// These tests pin how evidence is weighed. That the runtime does print such
// evidence is for lab/e2e, which crashes real workers.

func header(state, crawl string) string {
	return fmt.Sprintf("goroutine 7 gp=0xc000 m=0 [%s labels:{\"crawl\": %q}]:\nmain.work()\n\n", state, crawl)
}

func TestEvidenceNamesOnlyWhoeverWasAtFault(t *testing.T) {
	for _, c := range []struct {
		name, output, note string
		age                time.Duration
		want               []string
	}{
		{name: "killed from outside"},
		{name: "a panic", output: "panic: boom\n\n" + header("running", "a") + header("runnable", "b"), want: []string{"a"}},
		{name: "the worker's own panic", output: "panic: boom\n\ngoroutine 1 [running]:\n\n" + header("runnable", "b")},
		{name: "an operator's SIGQUIT", output: "SIGQUIT: quit\nPC=0x40816e m=0 sigcode=0\n\n" + header("running", "a")},
		{name: "the OOM killer", note: "b\nc\n", want: []string{"b", "c"}},
		{name: "a bystander's allocation", output: "runtime stack:\nruntime.sysMapOS(0x1)\n\n" + header("running", "a"), note: "b\n", want: []string{"b"}},
		{name: "a restored disk", output: "panic: boom\n\n" + header("running", "a"), age: 2 * freshFor},
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{outputFile: c.output, noteFile: c.note} {
			path := filepath.Join(dir, name)
			if os.WriteFile(path, []byte(text), 0o600) != nil || os.Chtimes(path, time.Time{}, time.Now().Add(-c.age)) != nil {
				t.Fatal("cannot write", path)
			}
		}
		if got := Examine(dir).Suspects; !slices.Equal(got, c.want) {
			t.Errorf("%s: suspects %v, want %v", c.name, got, c.want)
		}
		if again := Examine(dir); again.Cause != "" {
			t.Errorf("%s: counted twice", c.name)
		}
	}
}

func TestWhoeverIsAlwaysAtWorkIsSuspectedOfTheMemory(t *testing.T) {
	a := alarm{seen: map[string]int{}}
	for i := range 8 {
		a.count([]byte(header("GC assist wait", "glutton")+header("select", "idle")+header("runnable", fmt.Sprint("busy", i%2))), "")
	}
	if got := a.suspects(); !slices.Equal(got, []string{"glutton"}) {
		t.Errorf("suspects %v", got)
	}
}

func TestWhoeverIsWhereTheMemoryGoesIsSuspectedAtOnce(t *testing.T) {
	a := alarm{seen: map[string]int{}}
	a.count([]byte(header("runnable", "busy")+header("runnable", "glutton")+"main.(*pile).hoard(0x1)\n"), "main.(*pile).hoard")
	if got := a.suspects(); !slices.Equal(got, []string{"glutton"}) {
		t.Errorf("suspects %v", got)
	}
}
