package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/plant"
)

// TestContractOfFormats runs this program beside itself with a higher format, or beside the last release.
func TestContractOfFormats(t *testing.T) {
	long(t)
	t.Parallel()
	current := program(t)
	next := plant.NextFormat(t)
	older, newer := current, next
	if old := lastReleaseOr(current); formatOf(t, old) != formatOf(t, current) {
		older, newer = old, current
	}
	together(t, func(t *testing.T) *installation { return plan(t, current) }, map[string]func(*installation){
		"older nodes are refused": func(in *installation) { strangersWait(in, newer, older) },
		"newer nodes are refused": func(in *installation) { strangersWait(in, older, newer) },
		"no way back":             func(in *installation) { noWayBack(in, next) },
	})
}

// strangersWait adds a worker and a coordinator of another format, and kills the worker that they might take over from.
func strangersWait(in *installation, ours, theirs string) {
	in.binary = ours
	in.open()
	j, finish := in.lasting("unmixed.test")
	in.signal("w2 c3", syscall.SIGTERM)
	in.wipe("c3")
	in.binary = theirs
	in.start("w2 c3")
	in.binary = ours
	j.saves(10)
	in.signal("w1", syscall.SIGKILL)
	eventually(in.T, "no worker is left", func() bool { return ask(in.API[0], in.token, "GET", "/v1/cluster", "").text("workers") == "[]" })
	time.Sleep(10 * time.Second)
	same(in.T, "requests of the stranger", len(in.soon("unmixed.test")), 0)
	in.call(200, "GET", "/v1/cluster", "").has(in.T, "workers", "[]")
	same(in.T, "the stranger's health", ask(in.API[2], "", "GET", "/healthz", "").status, 503)
	for name := range strings.FieldsSeq("w2 c3") {
		same(in.T, name+" only waits", alive(in.running[name].Process.Pid), true)
		same(in.T, name+" says why", strings.Contains(in.log(name), "format"), true)
	}
	in.signal("w2 c3", syscall.SIGTERM)
	in.wipe("c3")
	in.start("w1 w2 c3")
	in.awaitService()
	finish()
}

func noWayBack(in *installation, next string) {
	current := in.binary
	in.open()
	j, finish := in.lasting("onward.test")
	restart := func(binary, names string) {
		in.signal(everything, syscall.SIGTERM)
		in.binary = binary
		in.start(names)
	}
	restart(next, everything)
	in.awaitService()
	j.saves(3)
	restart(current, coordinators)
	for name := range strings.FieldsSeq(coordinators) {
		eventually(in.T, name+" has refused its directory", func() bool { return !alive(in.running[name].Process.Pid) })
		log := strings.TrimSpace(in.log(name))
		same(in.T, name+" says why", strings.Contains(log[strings.LastIndex(log, "\n")+1:], "format"), true)
	}
	restart(next, everything)
	in.awaitService()
	finish()
}
