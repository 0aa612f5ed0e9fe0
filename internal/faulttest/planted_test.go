package faulttest

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/lab/plant"
)

// plantedBugs are mistakes that are easy to make, and that a run without faults
// would mostly not show. Each has the failpoints that make it.
func plantedBugs() map[string][]string {
	return map[string][]string{
		"commits are not fenced":                                    {"no-token-check"},
		"a worker calls the gate without a pause":                   {"busy-gate-calls"},
		"a late commit takes the head back":                         {"late-commit"},
		"the commit does not wait for the upload":                   {"unawaited-upload"},
		"an upload that can be read counts as acknowledged":         {"readable-upload"},
		"links are committed after their page":                      {"links-in-next-commit"},
		"a new holder forgets the pages that were open":             {"forget-open-pages"},
		"a borrower reports before it has stored":                   {"early-report"},
		"records are taken from a loan that has expired":            {"expired-loan-records"},
		"records are taken again from a repeated exchange":          {"repeated-records"},
		"memory is given back after its account has closed":         {"charge-closed-account"},
		"a URL is tried again before its host has answered another": {"no-control"},
		"a borrower outlasts its loan":                              {"endless-loan"},
		"a renewal covers outdated assignments":                     {"renew-outdated"},
		"a Retry-After goes only the holder's way":                  {"unsent-retry-after"},
		"a Retry-After is sent only once":                           {"unrepeated-retry-after"},
		"a holder that has missed a change goes on":                 {"stale-holder"},
		"a worker outlasts its lease":                               {"endless-lease"},
		"commits may name objects below the collector's floor":      {"no-floor"},
		"the collector forgets the frontier's objects":              {"collect-frontier"},
		"records are moved to a pack that was never stored":         {"unstored-repack"},
		"a checkpoint forgets that records were moved":              {"checkpoint-forgets-moves"},
		"a new holder forgets that records were moved":              {"holder-forgets-moves"},
		"the collector forgets that records were moved":             {"collector-forgets-moves"},
		"a deleted crawl keeps no original":                         {"keep-no-original"},
		"a base is erased while a crawl in the ledger rests on it":  {"erase-base"},
		"a repeated seal deletes its own file":                      {"delete-own-seal"},
		"the collector takes extents for packs":                     {"collect-extents"},
		"the commit does not wait for its extent":                   {"unawaited-extent"},
		"a file's first extents are taken for orphans":              {"orphan-first-span"},
		"a commit drops its spans' entries":                         {"drop-entries"},
		"a repacked span keeps the old place of its entries":        {"unmoved-entries"},
		"a volume leaves out one part's rows":                       {"short-volume"},
		"checksums are not checked":                                 {"no-checksums"},
		"coordinators answer from a stale mirror":                   {"stale-mirror"},
		"the ledger is not compared with the store":                 {"never-behind"},
		"progress is shown before the backup has it":                {"show-before-backup"},
		"a new holder is shown before the last one's pages":         {"show-new-holder"},
		"garbage is collected before the backup has the reason":     {"collect-before-backup"},
		"tokens stay as they were when the coordinators bootstrap":  {"reuse-tokens"},
		"a partition is loaded under a token of an earlier epoch":   {"load-inherited"},
		"a holder goes on from a head that lacks a seal":            {"ignore-lost-seal"},
		"revisions fall when the coordinators return on old disks":  {"falling-revisions"},
		"a root finishes while mail is on its way":                  {"finish-before-mail"},
		"a root confirms and grants what it has not committed":      {"uncommitted-answer"},
		"leases expire early":                                       {"early-expiry"},
		"a beat that one coordinator has answered counts":           {"beat-without-quorum"},
		"one coordinator's word ends a short lease":                 {"expiry-without-quorum"},
		"the reaper counts an outage as silence":                    {"outage-as-silence"},
		"retries do not back off":                                   {"no-backoff"},
		"a new gate does not wait to relearn":                       {"no-relearning"},
		"a worker that reaches no site keeps its crawls":            {"unbarred-worker"},
		"an outage of the web is held against the sites":            {"web-never-down"},
		"dead hosts are taken for a cut":                            {"probes-reach-nothing"},
		"a worker that is out of touch keeps its lease":             {"renew-dismissed"},
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestPlantedBugIsCaught(t *testing.T) {
	for name, failpoints := range plantedBugs() {
		t.Run(name, func(t *testing.T) {
			planting(t, failpoints...)
			runs, breach := firstBreach(t, plant.Tests(t, ".", failpoints...))
			if breach == "" {
				t.Fatalf("%d runs did not show it", runs)
			}
			t.Logf("caught after %d runs: %.200s", runs, breach)
		})
	}
}

// Another guard hides each of these bugs from nearly all seeds, so a test of its own package must show it.
func TestPlantedBugBehindASecondGuardIsCaught(t *testing.T) {
	for failpoint, by := range map[string]struct{ pkg, test string }{
		"unawaited-change":         {"coordinator/server", "TestAChangeWaitsOutAHolderThatCannotBeAsked"},
		"unawaited-stop":           {"coordinator/server", "TestARepeatedCancelWaitsOutTheHolder"},
		"stale-borrower":           {"worker/hold", "TestBorrowerBeginsNoRequestOnOldNews"},
		"unawaited-borrowers":      {"partition", "TestAnOrderIsNotObeyedUntilTheBorrowersHaveIt"},
		"unreserved-pages":         {"partition", "TestNoMorePagesAreLentThanMaxPagesLeaves"},
		"forget-borrowers":         {"worker/session", "TestADeadLendersLeaseOutlastsItsLoans"},
		"unasked-jury":             {"faulttest", "TestNoRequestOutlastsALeaseThatLivesOnAJury"},
		"unawaited-limit":          {"faulttest", "TestNoLimitIsConfirmedWhileAWorkerRidesWithoutIt"},
		"forget-seizures":          {"faulttest", "TestNoStopIsConfirmedWhileAFormerHolderRides"},
		"inventory-outlasts-rides": {"faulttest", "TestOldDisksGiveAwayNoHostThatARiderIsAsking"},
		"no-surrender":             {"worker/session", "TestALeaseThatARestoreBringsBackGivesUpItsHosts"},
	} {
		t.Run(failpoint, func(t *testing.T) {
			planting(t, failpoint)
			said, err := exec.Command(plant.Tests(t, "../"+by.pkg, failpoint), "-test.run", by.test).CombinedOutput()
			if !strings.Contains(string(said), "--- FAIL: "+by.test) {
				t.Errorf("%s did not show it (%v): %s", by.test, err, said)
			}
		})
	}
}

// planting ends a test unless FAIRSHARE_PLANT=1, once it has checked that the bug can still be planted.
func planting(t *testing.T, failpoints ...string) {
	plant.Check(t, failpoints...)
	if os.Getenv("FAIRSHARE_PLANT") != "1" {
		t.Skip("set FAIRSHARE_PLANT=1 to run the tests with it")
	}
}

// firstBreach runs a build of these tests until one reports a breach.
func firstBreach(t *testing.T, binary string) (runs int, breach string) {
	cmd := exec.Command(binary, "-test.v", "-test.skip", "Planted")
	cmd.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "FAIRSHARE_SEEDS="+cmp.Or(os.Getenv("FAIRSHARE_SEEDS"), "400"))
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait() // its status says no more than its output
	defer cmd.Process.Kill()
	for lines.Scan() {
		if strings.HasSuffix(lines.Text(), "on borrowed slots") {
			runs++
		}
		if strings.HasSuffix(lines.Text(), " breaches:") && lines.Scan() {
			return runs, strings.TrimSpace(lines.Text())
		}
	}
	return runs, ""
}
