package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// TestContractOfUpgrading has each earlier release store one thing of every kind, and this program open it.
func TestContractOfUpgrading(t *testing.T) { upgradeEachRelease(t, allThatIsStoredOpens) }

func TestContractOfUpgradingAfterAStop(t *testing.T) {
	upgradeEachRelease(t, func(in *installation, old string) { everyStateCarriesOn(in, old, syscall.SIGTERM) })
}

func TestContractOfUpgradingAfterAKill(t *testing.T) {
	upgradeEachRelease(t, func(in *installation, old string) { everyStateCarriesOn(in, old, syscall.SIGKILL) })
}

// upgradeEachRelease checks a clause for each earlier release, on both kinds of store.
// Without FAIRSHARE_TEST_OLD it starts from this program.
func upgradeEachRelease(t *testing.T, clause func(in *installation, old string)) {
	t.Parallel()
	binary, releases := program(t), earlierReleases()
	if len(releases) == 0 {
		releases = []string{binary}
	}
	for _, old := range releases { // One at a time, since all tests share one Ceph.
		from := "from " + filepath.Base(old)
		together(t, func(t *testing.T) *installation { return planWithRepeats(t, binary) }, map[string]func(*installation){
			from + ", with a folder": func(in *installation) { clause(in, old) },
			from + ", with a bucket": func(in *installation) {
				store, err := url.Parse(os.Getenv("FAIRSHARE_TEST_S3"))
				need(in.T, err == nil && store.Host != "", "Ceph, at FAIRSHARE_TEST_S3")
				store.Host += "-" + strings.ToLower(rand.Text()) // a bucket holds one cluster
				in.store = store.String()
				clause(in, old)
			},
		})
	}
}

func allThatIsStoredOpens(in *installation, old string) {
	current := in.binary
	in.binary = old
	in.coordinatorFlags, in.workerFlags = strings.Fields("--keep-ended 1s --gc-period 1s"), strings.Fields("--memory 128MiB --slots 8")
	in.open()
	owner := in.tenant("veteran", "")
	var checks []func()
	if format := formatOf(in.T, old); format > 2 { // That release had none of these.
		checks = append(checks, leaveRevisits(owner), leaveSeedList(owner), leaveSchedule(owner, format))
	}
	if formatOf(in.T, old) >= 8 {
		checks = append(checks, leaveImports(in, owner, formatOf(in.T, old)))
	}
	checks = slices.Insert(checks, 0, leaveLargeFrontier(owner))
	in.signal(everything, syscall.SIGKILL)
	in.binary = current
	in.open()
	for _, check := range checks {
		check()
	}
}

// A veteran is a crawl from before an upgrade, with what its owner had seen of it then.
type veteran struct {
	job
	host    string
	pages   int // beside its first
	status  reply
	archive []byte
	asked   int // requests to its host, until the old program had ended
}

// isKept requires that the crawl's state, counts and archive are as they were, or further on if it was running.
func (v *veteran) isKept() {
	v.Helper()
	now, archive := v.get(""), v.get("/warc").body
	for _, field := range []string{"state", "reason", "tenant", "seeds", "weight", "created_at", "politeness.delay_ms", "limits.max_frontier"} {
		same(v.T, v.host+": "+field, now.at(field), v.status.at(field))
	}
	running := v.status.text("state") == "running"
	for _, count := range []string{"progress.saved", "progress.failed", "progress.discovered", "progress.bytes"} {
		if got, had := now.number(count), v.status.number(count); got < had || got > had && !running {
			v.Errorf("%s: %s was %d, and is %d", v.host, count, had, got)
		}
	}
	same(v.T, v.host+": the archive is kept", bytes.HasPrefix(archive, v.archive) && (running || len(archive) == len(v.archive)), true)
}

// isWhole requires every page once, in the archive, the sealed files and the index, and that none which was saved has been asked for again.
func (v *veteran) isWhole() {
	v.Helper()
	v.finishes(v.host, "/ "+numbered("/%d", v.pages), 0)
	urls, _ := v.job.archive()
	eventually(v.T, v.host+" is sealed", func() bool { return len(v.sealed()) >= len(urls) })
	same(v.T, v.host+": the sealed files", v.sealed(), urls)
	same(v.T, v.host+": the archive begins as it did", bytes.HasPrefix(v.get("/warc").body, v.archive), true)
	index := string(v.get("/cdxj").body)
	same(v.T, v.host+": pages in the index", strings.Count(index, "\n")-strings.Count(index, `/robots.txt"`), len(urls))
	had, _ := readWARC(v.T, v.archive)
	for _, h := range v.web.requests(v.host, "")[v.asked:] {
		if slices.Contains(had, "http://"+v.host+h.path) {
			v.Errorf("%s%s was saved, and has been asked for again", v.host, h.path)
		}
	}
}

func everyStateCarriesOn(in *installation, old string, signal syscall.Signal) {
	current := in.binary
	in.binary = old
	reopen := func(signal syscall.Signal, flags string) {
		in.signal(workers, signal)
		in.signal(coordinators, signal)
		in.coordinatorFlags = strings.Fields("--seal-size 8KB --gc-period 1s " + flags)
		in.open()
	}
	reopen(signal, "--keep-ended 1s")
	owner, waiter := in.tenant("veteran", `, "max_weight": 7`), in.tenant("waiter", `, "max_running": 0`)
	var all []*veteran
	enlist := func(u user, name string, pages int, fields ...string) *veteran {
		host := name + ".test"
		all = append(all, &veteran{job: u.submit(in.web.site(host, broad(pages, 0)), fields...), host: host, pages: pages})
		return all[len(all)-1]
	}
	const steady = `"politeness": {"delay_ms": 200}`
	retired := enlist(owner, "retired", 100, hasty)
	retired.until("finished")
	if in.store == "" {
		eventually(in.T, "its record is in the store", func() bool { return len(objects(in.dir, "store/ended")) > 0 })
	}
	running, suspended, cancelled := enlist(owner, "running", 2000, steady, `"weight": 7`), enlist(owner, "suspended", 2000, steady), enlist(owner, "cancelled", 2000, steady)
	paused := enlist(owner, "paused", 50, hasty, `"limits": {"max_frontier": 10}`)
	enlist(waiter, "queued", 20, hasty)
	eventually(in.T, "a running crawl has a sealed file", func() bool { return len(running.sealed()) > 0 })
	reopen(signal, "") // Crawls that end from now on stay in the ledger.
	enlist(owner, "finished", 100, hasty).until("finished")
	suspended.saves(3)
	suspended.do("suspend")
	cancelled.do("cancel")
	paused.until("paused")
	for _, v := range []*veteran{suspended, cancelled, paused} {
		v.awaitRelease()
	}
	owner.poll("/v1/crawls/" + cancelled.id + "/warc") // The earlier release refuses it until the store has its last pages.
	const keyed = `{"seeds": ["http://keyed.test/"]}`
	first := owner.call(201, "POST", "/v1/crawls", keyed, "Idempotency-Key", "k").text("id")
	for _, v := range all {
		v.status, v.archive = v.get(""), v.get("/warc").body
	}
	in.signal(workers, signal)
	for _, v := range all {
		v.asked = len(in.web.requests(v.host, ""))
	}

	in.binary = current
	reopen(signal, "--keep-ended 1s --gc-grace 5s")
	for _, v := range all {
		v.isKept()
	}
	owner.call(201, "POST", "/v1/crawls", keyed, "Idempotency-Key", "k").has(in.T, "id", first)
	owner.call(422, "POST", "/v1/crawls", `{"seeds": ["http://heavy.test/"], "weight": 8}`)
	in.call(200, "PATCH", "/v1/tenants/waiter", `{"max_running": 1}`)
	paused.patch(`{"limits": {"max_frontier": null}}`)
	for _, v := range []*veteran{running, suspended, paused} {
		v.patch(`{"politeness": {"delay_ms": 0, "connections": 4}}`)
		v.do("resume")
	}
	isAllThere := func() {
		for _, v := range all {
			if v == cancelled {
				v.isKept()
			} else {
				v.isWhole()
			}
		}
		in.call(200, "GET", "/v1/crawls", "").has(in.T, "crawls.#", len(all)+1)
		eventually(in.T, "the usage has each crawl's pages and bytes once", func() bool {
			sum := func(path, list, field string) (n int) {
				for r, i := in.call(200, "GET", path, ""), 0; i < r.number(list+".#"); i++ {
					n += r.number(fmt.Sprint(list, ".", i, ".", field))
				}
				return n
			}
			return sum("/v1/usage", "usage", "pages") == sum("/v1/crawls", "crawls", "progress.saved") && sum("/v1/usage", "usage", "new_bytes") == sum("/v1/crawls", "crawls", "progress.bytes")
		})
	}
	isAllThere()

	// The store alone is now a backup of it all.
	in.signal(everything, syscall.SIGKILL)
	in.wipe(everything)
	in.start(everything)
	eventually(in.T, "the restore succeeds", func() bool {
		_, code := in.cli("ledger", "restore", in.address["c1"])
		return code == 0
	})
	in.awaitService()
	isAllThere()
}
