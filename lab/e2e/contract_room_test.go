package e2e

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/harborlight/fairshare/lab/meter"
)

// TestContractOfBootstrapping restarts all coordinators while their store is full, or is not theirs.
func TestContractOfBootstrapping(t *testing.T) {
	long(t)
	t.Parallel()
	binary := program(t)
	clauses := map[string]func(*installation){
		"room is added": roomIsAdded, "a ledger store is added": ledgerStoreIsAdded, "the folder is mounted late": mountedLate,
	}
	for _, disks := range []string{"own", "old", "empty"} {
		clauses["an upgrade from a full store, on "+disks+" disks"] = func(in *installation) { upgradeFromAFullStore(in, disks) }
	}
	together(t, func(t *testing.T) *installation { return planWithRepeats(t, binary) }, clauses)
}

func planWithRepeats(t *testing.T, binary string) *installation {
	in := plan(t, binary)
	in.repeats = true
	return in
}

// openWithQuota opens the installation on a stand-in for S3.
func (in *installation) openWithQuota() *quota {
	bucket, err := meter.Start("file://"+in.path("bucket"), 0)
	noError(in.T, err)
	in.Cleanup(func() { bucket.Close() })
	store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: bucket.Link.Addr().String()})
	store.ErrorLog = log.New(io.Discard, "", 0)
	q := &quota{sizes: map[string]int64{}, limit: 1 << 40}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { q.serve(w, r, store) }))
	in.Cleanup(gateway.Close)
	in.store, in.env = "s3://folder?endpoint="+gateway.URL, []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"}
	in.coordinatorFlags = strings.Fields("--gc-grace 2s --gc-period 200ms")
	in.open()
	return q
}

func (in *installation) bootstrap(flags ...string) {
	in.signal(coordinators, syscall.SIGKILL)
	in.start(coordinators, flags...)
}

// allWait requires that every coordinator logs some words, and lives on without serving.
func (in *installation) allWait(words string) {
	in.Helper()
	for i, name := range strings.Fields(coordinators) {
		eventually(in.T, name+" says "+words, func() bool { return strings.Contains(in.log(name), words) })
		same(in.T, name+"'s health", ask(in.API[i], "", "GET", "/healthz", "").status, 503)
	}
}

func roomIsAdded(in *installation) {
	q := in.openWithQuota()
	_, finish := in.lasting("cramped.test")
	q.leave(-1 << 30)
	in.bootstrap()
	in.allWait("waiting for room")
	q.leave(1 << 40)
	in.awaitService()
	finish()
}

func ledgerStoreIsAdded(in *installation) {
	q := in.openWithQuota()
	hog := in.submit(in.web.site("hog.test", routes{"/": linksTo(numbered("/%d", 20)), "*": noise(1 << 20)}), hasty)
	hog.until("finished")
	eventually(in.T, "the store holds it once", func() bool { return len(hog.sealed()) == 21 && q.usedBesideReserve() < 22<<20 })
	_, finish := in.lasting("cramped.test")
	in.copyDisks()
	used := q.leave(-1 << 30) // so that the deletion must be confirmed before it has made room
	apart := "--ledger-store=file://" + in.path("apart")
	in.bootstrap(apart)
	in.awaitService()
	in.call(204, "DELETE", "/v1/crawls/"+hog.id, "")
	q.mu.Lock()
	q.limit = used - 4<<20
	q.mu.Unlock()
	finish()

	in.returnOn(coordinators)
	in.allWait("needs --ledger-store")
	in.bootstrap(apart)
	in.awaitService()
	in.poll("/v1/crawls").has(in.T, "crawls.#", 1, "crawls.0.progress.saved", 1001)
}

func mountedLate(in *installation) {
	in.open()
	_, finish := in.lasting("mounted.test")
	noError(in.T, os.Rename(in.path("store"), in.path("aside")))
	noError(in.T, os.MkdirAll(in.path("store"), 0o700))
	in.bootstrap()
	in.allWait("check --store")
	in.wipe("store")
	noError(in.T, os.Rename(in.path("aside"), in.path("store")))
	in.awaitService()
	finish()
}

// upgradeFromAFullStore has format 6 bootstrap twice without storing anything, under numbers that it had set aside.
func upgradeFromAFullStore(in *installation, disks string) {
	current := in.binary
	in.binary = format6Or(in.T, "")
	need(in.T, in.binary != "", "an earlier release, at FAIRSHARE_TEST_OLD")
	q := in.openWithQuota()
	j, finish := in.lasting("veteran.test")
	in.copyDisks()
	j.saves(5)
	q.leave(-1 << 30)
	for range 2 {
		in.bootstrap()
		in.awaitService()
	}
	late := in.submit("http://late.test/", hasty)
	saved, token := j.get("").number("progress.saved"), j.get("/partitions").number("partitions.0.token")
	in.signal(everything, syscall.SIGKILL)
	in.binary = current
	q.leave(1 << 40)
	switch disks {
	case "own":
		in.start(coordinators)
	case "old":
		in.returnOn(coordinators)
	case "empty":
		in.returnOn("")
		eventually(in.T, "the restore succeeds", func() bool {
			_, code := in.cli("ledger", "restore", in.address["c1"])
			return code == 0
		})
	}
	in.start(workers)
	in.awaitService()
	same(in.T, "no count has fallen", j.get("").number("progress.saved") >= saved, true)
	j.saves(saved + 3)
	same(in.T, "the token has risen", j.get("/partitions").number("partitions.0.token") > token, true)
	finish()
	if disks == "own" {
		late.finishes("late.test", "/", 0)
	}
	eventually(in.T, "the numbers that were set aside are gone", func() bool {
		left, _ := filepath.Glob(in.path("bucket/objects/*.offer"))
		return len(left) == 0
	})
}
