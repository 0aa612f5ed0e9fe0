package faulttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/crawls"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
)

const never = time.Duration(math.MaxInt64 / 2)

// A user has one crawl, changes it now and then, and keeps what they are told.
// They call any coordinator, and repeat a call until it has an answer.
type user struct {
	c    *cluster
	name string
	site *site
	spec crawl.Spec
	plan []wish
	// judgeMore, unless nil, checks what a scenario of its own promises of the crawl that has ended.
	judgeMore func(final api.Crawl, saved, failed map[string]bool)

	arrival time.Duration
	id      string

	mu        sync.Mutex
	seen      crawl.Progress // the latest of all answers
	ended     time.Duration  // when they heard that it had
	cancelled bool           // or tried to
	excluded  bool           // likewise
	emptied   bool           // they have excluded every URL
	quiet     []interval     // when the crawl was certainly suspended or cancelled
	archive   []byte         // the longest download
	downloads []download
}

type interval struct{ from, to time.Duration }

// A download is a prefix of the archive, and the counts that were known before it.
type download struct {
	size  int
	after crawl.Progress
}

// A wish is something that a user does to their crawl.
type wish struct {
	after time.Duration
	do    func()
}

func newUser(c *cluster, d *dice, index int) *user {
	u := &user{c: c, name: fmt.Sprint("user", index), site: c.web.sites[0], spec: crawl.DefaultSpec(), ended: never}
	u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = pick(d, 2, 8), pick[int64](d, 0, 100)
	if index > 0 {
		u.site = pick(d, c.web.sites[1:]...)
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = pick(d, 1, 1, 2, 8), pick[int64](d, 0, 100, 400)
	}
	u.spec.Seeds, u.spec.Scope.Kind, u.spec.Weight = []string{u.site.url(0)}, crawl.ScopeAny, pick(d, 1, 1, 5)
	u.spec.Scope.MaxDepth = new(u.site.pages)
	if d.chance(0.3) {
		u.spec.Limits.MaxPages = new(int64(1 + d.below(u.site.pages)))
	}
	if d.chance(0.15) {
		u.spec.Limits.MaxSlots = new(pick(d, 1, 3))
	}
	for range d.below(4) {
		u.plan = append(u.plan, wish{d.between(0, 12*second), u.drawWish(d)})
	}
	u.arrival = d.between(0, stormTime*time.Duration(min(index, 1)))
	return u
}

func (u *user) drawWish(d *dice) func() {
	rest, pages, weight := pick(d, 0, 300*ms, 4*second), int64(1+d.below(u.site.pages)), 1+d.below(20)
	suspend := func() { u.suspend(rest) }
	reweigh := func() { u.patch(func(s *crawl.Spec) { s.Weight = weight }) }
	return pick(d, suspend, suspend, suspend, suspend, reweigh, reweigh, u.cancel, u.exclude, func() { u.limit(pages) })
}

func (u *user) caller() httpapi.Caller { return httpapi.Caller{Tenant: u.name} }

// try makes one call to any coordinator.
func try[T any](c *cluster, call func(context.Context, *server.Server) (T, error)) (T, error) {
	p := c.process(pick(c.dice, c.coordinators...))
	ctx, cancel := context.WithTimeout(p.ctx, 45*second)
	defer cancel()
	answer, err := call(ctx, p.api)
	if p.dead() {
		err = ledger.ErrUnavailable
	}
	if !isAnswer(err) {
		c.history.mu.Lock()
		c.history.refusals = append(c.history.refusals, fmt.Sprint(c.now(), ": ", err))
		c.history.mu.Unlock()
	}
	return answer, err
}

// insist repeats a call for as long as the cluster cannot answer it, or until the run ends.
func insist[T any](c *cluster, call func(context.Context, *server.Server) (T, error)) (T, error) {
	for {
		answer, err := try(c, call)
		if isAnswer(err) || !c.sleep(200*ms) {
			return answer, err
		}
	}
}

// isAnswer reports whether the API would send err, or nil, as anything but a 503.
func isAnswer(err error) bool {
	return err == nil || httpapi.Status(err) != http.StatusServiceUnavailable
}

// run returns when the user has done all that they meant to, and the crawl has ended.
func (u *user) run() {
	created, err := insist(u.c, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
		defer b.Confirm(ctx)
		return b.Crawls.CreateCrawl(ctx, u.caller(), u.spec, "key")
	})
	u.locked(func() { u.id = created.ID })
	if err != nil {
		u.c.breach("%s cannot submit a crawl: %v", u.name, err)
		return
	}
	u.c.log.Info("submitted", "user", u.name, "crawl", u.id, "site", *u.site, "politeness", u.spec.Politeness)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for _, watch := range []struct {
		most time.Duration
		look func()
	}{{second, u.poll}, {second, u.poll}, {2 * second, u.pollPartition}, {15 * second, func() { _ = u.download() }}} {
		watchers.Go(func() {
			for !u.hasEnded() && u.c.sleep(u.c.dice.between(0, watch.most)) {
				watch.look()
			}
		})
	}
	for _, w := range u.plan {
		if u.c.sleep(w.after) {
			w.do()
		}
	}
}

func (u *user) locked(f func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	f()
}

// crawlID is empty until the crawl has been submitted.
func (u *user) crawlID() (id string) {
	u.locked(func() { id = u.id })
	return id
}

func (u *user) hasEnded() (ended bool) {
	u.locked(func() { ended = u.ended < never })
	return ended
}

func (u *user) status(ctx context.Context, b *server.Server) (api.Crawl, error) {
	return b.Crawls.Crawl(ctx, u.caller(), u.crawlID())
}

func (u *user) poll() {
	var before crawl.Progress
	u.locked(func() { before = u.seen })
	call := u.c.history.tick()
	got, err := try(u.c, u.status)
	if errors.Is(err, ledger.ErrNotFound) {
		u.c.breach("%s has vanished", u.id)
	}
	if err != nil {
		return
	}
	u.c.history.observe(u.id, call, progressRead{got.Progress})
	now := got.Progress
	if now.Saved < before.Saved || now.Failed < before.Failed || now.Discovered < before.Discovered || now.Bytes < before.Bytes {
		u.c.breach("a count of %s fell, from %+v to %+v", u.id, before, now)
	}
	if now.Saved+now.Failed > now.Discovered {
		u.c.breach("%s has done more than it has discovered: %+v", u.id, now)
	}
	u.locked(func() {
		if now.Bytes >= u.seen.Bytes && now.Discovered >= u.seen.Discovered && now.Failed >= u.seen.Failed {
			u.seen = now
		}
		if got.State.Ended() || got.State == crawl.Paused {
			u.ended = min(u.ended, u.c.now())
		}
	})
	if got.State == crawl.Paused {
		u.c.breach("%s is paused: %s", u.id, *got.Reason)
	}
}

func (u *user) pollPartition() {
	call := u.c.history.tick()
	partitions, err := try(u.c, func(ctx context.Context, b *server.Server) ([]api.Partition, error) {
		return b.Crawls.Partitions(ctx, u.caller(), u.id)
	})
	if err == nil {
		u.c.history.observe(u.id, call, tokenRead{partitions[0].Token})
	}
}

// download may break, but whatever it brings must agree with every other.
func (u *user) download() error {
	var after crawl.Progress
	u.locked(func() { after = u.seen })
	data, err := try(u.c, func(ctx context.Context, b *server.Server) ([]byte, error) {
		archive, err := b.Reading.OpenArchive(ctx, u.caller(), u.id)
		if err != nil {
			return nil, err
		}
		defer archive.Close()
		return io.ReadAll(archive)
	})
	u.locked(func() {
		if common := min(len(data), len(u.archive)); !bytes.Equal(data[:common], u.archive[:common]) {
			u.c.breach("two downloads of %s differ", u.id)
		}
		if err == nil && len(data) < len(u.archive) {
			u.c.breach("the archive of %s shrank from %d to %d bytes", u.id, len(u.archive), len(data))
		}
		if err == nil {
			u.archive, u.downloads = data, append(u.downloads, download{len(data), after})
		}
	})
	return err
}

// change reports whether the crawl was changed. It is not if it has ended.
func (u *user) change(what string, do func(*crawls.Service, context.Context, httpapi.Caller, string) (api.Crawl, error)) bool {
	got, err := insist(u.c, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
		defer b.Confirm(ctx)
		return do(b.Crawls, ctx, u.caller(), u.id)
	})
	u.c.log.Info(what, "crawl", u.id, "state", got.State, "error", err)
	return err == nil
}

func (u *user) suspend(rest time.Duration) {
	if u.change("suspend", (*crawls.Service).SuspendCrawl) {
		from := u.c.now()
		u.c.sleep(rest)
		u.locked(func() { u.quiet = append(u.quiet, interval{from, u.c.now()}) })
		u.change("resume", (*crawls.Service).ResumeCrawl)
	}
}

func (u *user) cancel() {
	u.locked(func() { u.cancelled = true })
	if u.change("cancel", (*crawls.Service).CancelCrawl) {
		u.locked(func() { u.quiet = append(u.quiet, interval{u.c.now(), never}) })
	}
}

func (u *user) patch(edit func(*crawl.Spec)) {
	u.change("patch", func(b *crawls.Service, ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error) {
		return b.UpdateCrawl(ctx, caller, id, func(s *crawl.Spec) error { edit(s); return nil })
	})
}

func (u *user) exclude() {
	u.locked(func() { u.excluded = true })
	u.patch(func(s *crawl.Spec) { s.Scope.Exclude = []string{"/optional"} })
}

func (u *user) limit(pages int64) { u.patch(func(s *crawl.Spec) { s.Limits.MaxPages = &pages }) }
