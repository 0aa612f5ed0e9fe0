package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// TestContractOfTheBackup takes the store and the coordinators' disks away at the same time, while users watch.
func TestContractOfTheBackup(t *testing.T) {
	onRequest(t)
	t.Parallel()
	binary := program(t)
	clauses := map[string]func(*installation){
		"after an upgrade":               func(in *installation) { restoreAfterUpgrade(in, lastReleaseOr(in.binary)) },
		"after an upgrade from format 6": func(in *installation) { restoreAfterUpgrade(in, format6Or(in.T, in.binary)) },
	}
	for name, substitute := range map[string]func(string) error{
		"gone":   func(string) error { return nil },
		"empty":  func(path string) error { return os.Mkdir(path, 0o700) },
		"a file": func(path string) error { return os.WriteFile(path, nil, 0o600) },
	} {
		clauses["the folder is "+name] = func(in *installation) { storeAway(in, substitute) }
	}
	together(t, func(t *testing.T) *installation {
		in := plan(t, binary)
		in.coordinatorFlags = strings.Fields("--gc-grace 2s --gc-period 1s --seal-age 3s --keep-ended 4s")
		return in
	}, clauses)
}

// onRequest marks a test that needs minutes and several cores, which is too much for CI.
func onRequest(t *testing.T) {
	t.Helper()
	if os.Getenv("FAIRSHARE_TEST_TROUBLE") == "" {
		t.Skip("set FAIRSHARE_TEST_TROUBLE=1")
	}
}

// An observer asks any coordinator for crawls and their archives, and holds each answer against the earlier ones.
type observer struct {
	user
	mu    sync.Mutex
	shown map[string]*shown
}

type shown struct {
	status  reply
	archive []byte
}

func (u user) observe(jobs ...job) *observer {
	o := &observer{user: u, shown: map[string]*shown{}}
	o.add(jobs...)
	var looking sync.WaitGroup
	u.Cleanup(looking.Wait)
	looking.Go(func() {
		for u.Context().Err() == nil {
			for id, before := range o.all() {
				o.look(id, before)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	return o
}

func (o *observer) add(jobs ...job) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, j := range jobs {
		o.shown[j.id] = &shown{}
	}
}

func (o *observer) all() map[string]shown {
	o.mu.Lock()
	defer o.mu.Unlock()
	all := map[string]shown{}
	for id, s := range o.shown {
		all[id] = *s
	}
	return all
}

// get reports false if the cluster is unavailable, which is the only other answer allowed.
func (o *observer) get(path string) (reply, bool) {
	r := ask(o.API[rand.N(len(o.API))], o.token, "GET", "/v1/crawls/"+path, "")
	if r.status != 200 && r.status != 503 && r.status != 0 {
		o.Errorf("%s: %d %s", path, r.status, r.body)
	}
	return r, r.status == 200
}

func (o *observer) look(id string, s shown) {
	status, ok := o.get(id)
	if !ok {
		return
	}
	for _, count := range []string{"saved", "failed", "discovered", "bytes"} {
		if status.number("progress."+count) < s.status.number("progress."+count) {
			o.Errorf("%s fell from %s to %s", count, s.status.body, status.body)
		}
	}
	if state := status.text("state"); state == "paused" || s.status.text("state") == "finished" && state != "finished" {
		o.Errorf("after %s came %s", s.status.body, status.body)
	}
	s.status = status
	if rand.N(8) == 0 {
		s.archive = o.download(id, s)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	*o.shown[id] = s
}

// download returns the latest whole archive.
func (o *observer) download(id string, s shown) []byte {
	archive, ok := o.get(id + "/warc")
	if !ok {
		return s.archive
	}
	urls, _ := readWARC(o.T, archive.body)
	if !bytes.HasPrefix(archive.body, s.archive) || len(urls) < s.status.number("progress.saved") {
		o.Errorf("an archive of %d bytes is followed by one of %d with %d pages, after %s", len(s.archive), len(archive.body), len(urls), s.status.body)
	}
	return archive.body
}

func (o *observer) awaitEnds(limit time.Duration) {
	o.Helper()
	for deadline := time.Now().Add(limit); ; time.Sleep(time.Second) {
		running := ""
		for id, s := range o.all() {
			if state := s.status.text("state"); state != "finished" && state != "cancelled" {
				running = fmt.Sprintf("%s %s", id, s.status.body)
			}
		}
		if running == "" {
			return
		}
		if time.Now().After(deadline) {
			o.Errorf("a crawl has not ended: %s", running)
			return
		}
	}
}

// A crowd is crawls of different lengths, which are observed.
type crowd struct {
	*observer
	jobs  []job
	pages []int
}

// grow adds crawls that end within a second, in ten seconds, and in a minute.
func (c *crowd) grow() { c.growBy(c.submit) }

func (c *crowd) growBy(submit func(seeds string, fields ...string) job) {
	for _, pages := range []int{0, 3, 40, 40, 200, 200} {
		j := submit(c.web.site(fmt.Sprintf("crowd%d.test", len(c.jobs)), broad(pages, 0)), `"politeness": {"delay_ms": 250}`)
		c.jobs, c.pages = append(c.jobs, j), append(c.pages, pages)
		c.add(j)
	}
}

func (c *crowd) finishes() {
	c.awaitEnds(3 * time.Minute)
	for i, j := range c.jobs {
		j.finishes(fmt.Sprintf("crowd%d.test", i), "/ "+numbered("/%d", c.pages[i]), 0)
		j.warns(nil)
		c.download(j.id, c.all()[j.id])
	}
}

// copyDisks copies each coordinator's directory as a snapshot of its machine would.
func (in *installation) copyDisks() {
	for name := range strings.FieldsSeq(coordinators) {
		in.running[name].Process.Signal(syscall.SIGSTOP)
		time.Sleep(50 * time.Millisecond)
		noError(in.T, os.CopyFS(in.path(name+".old"), os.DirFS(in.path(name))))
		in.running[name].Process.Signal(syscall.SIGCONT)
	}
}

// returnOn kills all coordinators, and starts those named on their copies and the rest on empty disks.
func (in *installation) returnOn(copies string) {
	in.signal(coordinators, syscall.SIGKILL)
	in.wipe(coordinators)
	for name := range strings.FieldsSeq(copies) {
		noError(in.T, os.CopyFS(in.path(name), os.DirFS(in.path(name+".old"))))
	}
	in.start(coordinators)
}

// noneHasDied requires that every node runs, also those that started without their cluster's folder.
func (in *installation) noneHasDied() {
	for name := range strings.FieldsSeq(everything) {
		if !alive(in.running[name].Process.Pid) {
			log := strings.TrimSpace(in.log(name))
			in.Errorf("%s has died, and its last words were %q", name, log[strings.LastIndexByte(log, '\n')+1:])
		}
	}
}

// promptly requires an answer within the second for which it may wait for the store, and some slack.
func promptly(t *testing.T, what string, call func()) {
	t.Helper()
	began := time.Now()
	call()
	same(t, fmt.Sprint(what, " was prompt, at ", time.Since(began)), time.Since(began) < 2*time.Second, true)
}

// postUnconfirmed requires the answer that a change is in force, but not yet safe.
func (u user) postUnconfirmed(path, body string) reply {
	u.Helper()
	r := u.call(503, "POST", path, body)
	r.has(u.T, "type", "urn:fairshare:problem:unconfirmed")
	return r
}

func (u user) submitUnconfirmed(seed string, fields ...string) job {
	u.Helper()
	body := "{" + strings.Join(append(fields, fmt.Sprintf(`"seeds": [%q]`, seed)), ", ") + "}"
	return job{u, u.postUnconfirmed("/v1/crawls", body).text("result.id")}
}

func (j job) doUnconfirmed(verb, state string) {
	j.Helper()
	j.postUnconfirmed("/v1/crawls/"+j.id+"/"+verb, "").has(j.T, "result.state", state)
}

// storeAway moves the store's folder aside, as if its volume were unmounted, and puts a substitute in its place.
func storeAway(in *installation, substitute func(path string) error) {
	without := func(meanwhile func()) {
		noError(in.T, os.Rename(in.path("store"), in.path("aside")))
		noError(in.T, substitute(in.path("store")))
		meanwhile()
		in.wipe("store")
		noError(in.T, os.Rename(in.path("aside"), in.path("store")))
		in.noneHasDied()
	}
	in.open()
	c := &crowd{observer: in.observe()}
	c.grow()
	time.Sleep(3 * time.Second)
	in.copyDisks()
	doomed, _ := in.lasting("doomed.test")
	c.grow()
	time.Sleep(8 * time.Second)
	without(func() {
		c.growBy(in.submitUnconfirmed)
		var j job
		promptly(in.T, "a submission", func() { j = in.submitUnconfirmed(in.web.site("meanwhile.test", broad(1000, 0))) })
		eventually(in.T, "it starts", func() bool { return len(in.web.requests("meanwhile.test", "/")) > 0 })
		promptly(in.T, "a status", func() {
			j.call(503, "GET", "/v1/crawls/"+j.id, "").has(in.T, "type", "urn:fairshare:problem:unconfirmed", "result.state", "running", "result.progress.saved", 0)
		})
		promptly(in.T, "the status of another crawl", func() { doomed.get("").has(in.T, "state", "running") })
		promptly(in.T, "a cancellation", func() { doomed.doUnconfirmed("cancel", "cancelled") })
		j.doUnconfirmed("suspend", "suspended")
		j.doUnconfirmed("resume", "running")
		j.doUnconfirmed("cancel", "cancelled")
		in.signal("w1 c2", syscall.SIGKILL)
		in.start("w1 c2")
		time.Sleep(15 * time.Second)
	})
	in.awaitService()
	c.grow()
	time.Sleep(5 * time.Second)
	without(func() {
		in.returnOn("c1 c3")
		time.Sleep(12 * time.Second)
	})
	in.awaitService()
	doomed.get("").has(in.T, "state", "cancelled")
	c.finishes()
}

// restoreAfterUpgrade requires that an old release's crawls outlast the loss of all disks just after the upgrade.
func restoreAfterUpgrade(in *installation, old string) {
	current := in.binary
	in.binary = old
	in.open()
	c := &crowd{observer: in.tenant("veteran", "").observe()}
	for range 3 {
		c.grow()
		time.Sleep(6 * time.Second)
	}
	c.jobs[4].do("suspend")
	in.copyDisks()
	time.Sleep(5 * time.Second)
	in.signal(everything, syscall.SIGKILL)
	in.binary = current
	in.open()
	c.jobs[5].saves(1)
	c.grow() // What was accepted a moment ago must outlast the disks too.
	in.returnOn("")
	eventually(in.T, "the restore succeeds", func() bool {
		_, code := in.cli("ledger", "restore", in.address["c2"])
		return code == 0
	})
	in.awaitService()
	c.jobs[4].do("resume")
	c.jobs[4].saves(20)
	in.returnOn(coordinators) // from before the upgrade
	in.awaitService()
	c.finishes()
}
