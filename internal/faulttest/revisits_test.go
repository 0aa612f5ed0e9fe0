package faulttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A curator crawls one site again and again, each time against an earlier crawl, while a colleague deletes that.
type curator struct {
	*run
	caller httpapi.Caller
	site   *site
	made   []string
	kept   []string // the crawls that have not been deleted, oldest first
}

// One site's pages are built by scripts, so its crawls are complete only if the renderer follows revisits.
func TestNoRevisitLosesItsOriginalAmidDeletionsAndFaults(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/4, func(r *run) { r.users = nil }, (*run).curateAmidFaults)
}

func (r *run) curateAmidFaults(d *dice) {
	r.mu.Lock()
	r.renderers = []string{"r0"}
	r.mu.Unlock()
	r.start("r0")
	r.upkeep.KeepEnded = pick(d, second, second, 20*second, time.Hour)
	r.during("the coordinators restart with that policy", func() { r.crash(d, r.coordinators...) })
	r.sleep(recovery)
	r.web.sites[0].pages, r.web.sites[1].scripted = 200, true
	var work sync.WaitGroup
	var curators []*curator
	for i, s := range r.web.sites[:3] {
		l, own := &curator{run: r, caller: httpapi.Caller{Tenant: fmt.Sprint("library", i)}, site: s}, d.split()
		curators = append(curators, l)
		work.Go(func() { l.work(own) })
	}
	// A change that is accepted while the store is away rests on the coordinators' disks, so those fail only in a calm.
	for range 2 {
		if r.seed%2 == 0 {
			r.storm(d, stormFaults())
		} else {
			r.during("the coordinators return on other disks", func() { r.swapDisks(d, r.coordinators) })
			r.sleep(d.between(0, stormTime))
		}
	}
	work.Wait()
	r.sleep(time.Minute) // for what is deleted to be purged
	for _, l := range curators {
		l.judge()
	}
	r.sleep(time.Minute)
	for _, l := range curators {
		for _, id := range l.made {
			for object := range r.objects.Store.List(context.Background(), archive.Folder(id), "") {
				l.breach("%s is left", object.Name)
			}
		}
	}
	r.judgeGarbage()
	r.finished = nil // The usual judges know only users' crawls.
}

func (l *curator) work(d *dice) {
	spec := crawl.DefaultSpec()
	spec.Seeds, spec.Scope.Kind, spec.Scope.MaxDepth = []string{l.site.url(0)}, crawl.ScopeAny, new(l.site.pages)
	spec.Politeness.Connections, spec.Politeness.DelayMS = 8, 0
	for week := 0; week < 6 || len(l.kept) < 3; week++ {
		var colleague sync.WaitGroup
		var deleted bool
		spec.DedupAgainst = ""
		if n := len(l.kept); n > 0 {
			spec.DedupAgainst = l.kept[pick(d, n-1, n-1, d.below(n))]
			after := d.between(0, pick(d, 5*ms, 100*ms))
			if d.chance(0.5) {
				after = d.between(0, 10*second) // while the crawl runs, or after it
			}
			if week <= 5 && d.chance(0.7) { // Otherwise the chain grows.
				colleague.Go(func() { deleted = l.sleep(after) && l.delete(spec.DedupAgainst) })
			}
		}
		l.sleep(d.between(0, 5*ms))
		made, err := insist(l.cluster, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
			defer b.Confirm(ctx)
			return b.Crawls.CreateCrawl(ctx, l.caller, spec, fmt.Sprint(week))
		})
		if colleague.Wait(); err != nil && (!deleted || httpapi.Status(err) != http.StatusUnprocessableEntity) {
			l.breach("%s is deleted: %v, and a crawl against it was answered with %v", spec.DedupAgainst, deleted, err)
			return
		}
		if deleted {
			l.kept = slices.DeleteFunc(l.kept, func(id string) bool { return id == spec.DedupAgainst })
		}
		if err != nil {
			continue
		}
		l.made, l.kept = append(l.made, made.ID), append(l.kept, made.ID)
		l.await(made.ID)
		l.sleep(d.between(0, 10*second))
	}
}

// delete reports whether the crawl is gone. It is if an earlier try has landed, too.
func (l *curator) delete(id string) bool {
	_, err := insist(l.cluster, func(ctx context.Context, b *server.Server) (none struct{}, _ error) {
		defer b.Confirm(ctx)
		return none, b.Crawls.DeleteCrawl(ctx, l.caller, id)
	})
	return err == nil || errors.Is(err, ledger.ErrNotFound)
}

func (l *curator) await(id string) {
	for deadline := l.now() + finishWithin; l.sleep(second); {
		got, err := insist(l.cluster, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
			return b.Crawls.Crawl(ctx, l.caller, id)
		})
		if got.State == crawl.Finished {
			return
		}
		if err != nil || l.now() > deadline {
			l.breach("%s is %s: %v", id, got.State, err)
			return
		}
	}
}

// judge finds each revisit's original by the standard's fields alone, and then deletes the crawls, oldest first.
func (l *curator) judge() {
	log, bodies, revisits := l.web.requests(), map[string][]byte{}, 0
	for _, id := range l.kept {
		data, err := insist(l.cluster, func(ctx context.Context, b *server.Server) ([]byte, error) {
			archive, err := b.Reading.OpenArchive(ctx, l.caller, id)
			if err != nil {
				return nil, err
			}
			defer archive.Close()
			return io.ReadAll(archive)
		})
		records, unreadable := readRecords(data)
		if err := errors.Join(err, unreadable); err != nil {
			l.breach("%s cannot be downloaded: %v", id, err)
		}
		u, outcomes := &user{id: id}, map[string]int{}
		for _, r := range records {
			switch {
			case r.header.Get("WARC-Type") == "revisit":
				if place := (&index.Entry{Original: r.header.Get("Fairshare-Original")}).Payload(id); !slices.Contains(l.kept, place.Crawl) {
					l.readDeleted(place, bodies)
				}
				r.block = slices.Concat(r.block, bodies[r.header.Get("WARC-Refers-To-Target-URI")+r.header.Get("WARC-Refers-To-Date")])
				revisits++
			case r.isPage():
				_, bodies[r.url()+r.header.Get("WARC-Date")], _ = bytes.Cut(r.block, []byte("\r\n\r\n"))
			case r.header.Get("Fairshare-Failure") == "":
				continue
			}
			if outcomes[r.url()]++; r.header.Get("Fairshare-Failure") == "" && !u.wasGiven(r, log) {
				l.breach("the %s of %s in %s does not make what the site sent", r.header.Get("WARC-Type"), r.url(), id)
			}
		}
		for n := range l.site.pages {
			if url := l.site.url(n); outcomes[url] != 1 {
				l.breach("%s has %d records of %s", id, outcomes[url], url)
			}
		}
	}
	l.t.Logf("%d crawls are left, with %d revisits", len(l.kept), revisits)
	if revisits == 0 {
		l.breach("no crawl of %s has a revisit", l.caller.Tenant)
	}
	for _, id := range l.kept {
		if !l.delete(id) {
			l.breach("%s cannot be deleted", id)
		}
	}
}

// readDeleted adds the body of an original whose crawl has been deleted.
func (l *curator) readDeleted(place index.Place, bodies map[string][]byte) {
	data := make([]byte, place.Length)
	_, err := insist(l.cluster, func(ctx context.Context, b *server.Server) (none struct{}, _ error) {
		sources := func(id string) archive.Source { return b.Reading.NeededManifests(l.caller, id) }
		return none, archive.NewRecords(ctx, l.objects.Store, sources).Read(data, place, 0)
	})
	records, unreadable := readRecords(data)
	if err := errors.Join(err, unreadable); err != nil {
		l.breach("the original %s cannot be read: %v", place, err)
	}
	for _, r := range records {
		_, bodies[r.url()+r.header.Get("WARC-Date")], _ = bytes.Cut(r.block, []byte("\r\n\r\n"))
	}
}
