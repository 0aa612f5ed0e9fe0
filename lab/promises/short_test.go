//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const asProgramVariable = "CHECK_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgramVariable) != "" {
		main()
	}
	m.Run()
}

// A slow machine may cost time, but never a right answer. So this judges only the promises that name no time:
// pages, links, fencing, counts, records, submissions and tenants.
func TestAShortRunAmongKillsGivesNoWrongAnswer(t *testing.T) {
	if os.Getenv("FAIRSHARE_TEST_LONG") == "" || testing.Short() {
		t.Skip("set FAIRSHARE_TEST_LONG=1")
	}
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin:/sbin")
	const probe = "ip link add type veth; nft add table ip probe; echo 1 >/proc/sys/net/ipv4/ip_forward; nsenter --version"
	if said, err := exec.Command("unshare", "-rnpf", "--mount-proc", "sh", "-ec", probe).CombinedOutput(); err != nil {
		t.Skipf("needs namespaces, ip and nft: %v: %s", err, said)
	}
	program, out := filepath.Join(t.TempDir(), "fairshare"), filepath.Join(t.TempDir(), "run")
	if said, err := exec.Command("go", "build", "-o", program, "../../cmd/fairshare").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	check := exec.Command("/proc/self/exe", "--bin", program, "--out", out,
		"--workers", "3", "--slots", "8", "--rate", "0.5", "--calm", "5", "--storm", "25", "--only", "^kill-(worker|coordinator)$")
	check.Env = append(os.Environ(), asProgramVariable+"=1")
	said, _ := check.CombinedOutput() // Its status counts the promises of time too.
	t.Logf("%s", said)
	history, err := readHistory(filepath.Join(out, "history.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	verdict := evaluate(history, false)
	if verdict.phases["end"] == 0 {
		t.Fatal("the run did not reach its end")
	}
	for _, n := range []int{1, 2, 5, 10, 11, 17, 21, 22, 24, 32} {
		if found := verdict.breaches[n]; len(found) > 0 {
			t.Errorf("promise %d (%s) was broken %d times: %s", n, promises[n], len(found), found[0])
		}
	}
	if verdict.checked[1] == 0 {
		t.Error("no page was saved")
	}
}
