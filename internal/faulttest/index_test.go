package faulttest

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/store"
)

// One reader keeps its cache throughout, while the records move from borrowers' packs to copies, files and volumes.
func TestTheIndexAgreesWithTheArchiveThroughAStormOfFaults(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		r.upkeep.SealBytes = 2 << 10
		r.during("the coordinators restart with that policy", func() { r.crash(d, r.coordinators...) })
		x := archive.NewIndex(r.objects.Store, 1<<20)
		var readers sync.WaitGroup
		for _, u := range r.users {
			readers.Go(func() {
				for !u.hasEnded() && r.now() < finishWithin && r.sleep(5*second) {
					_ = u.compareIndex(x) // it may fail, but whatever it says must be right
				}
			})
		}
		r.storm(d, stormFaults())
		readers.Wait()
	})
}

// compareIndex reports a breach unless the index has exactly the records of a download.
func (u *user) compareIndex(x *archive.Index) error {
	_, err := try(u.c, func(ctx context.Context, b *server.Server) (none struct{}, _ error) {
		source := b.Reading.Manifests(u.caller(), u.crawlID())
		reader, err := archive.Open(ctx, u.c.bucket(), source)
		if err != nil {
			return none, err
		}
		defer reader.Close()
		data, err := io.ReadAll(reader)
		if err != nil {
			return none, err
		}
		records, _ := readRecords(data) // judgeCrawl sees to that
		return none, u.compareRecords(ctx, x, source, records)
	})
	return err
}

func (u *user) compareRecords(ctx context.Context, x *archive.Index, source archive.Source, records []record) error {
	var want []string
	built := map[string]string{} // by page and route. These records are no captures, and only the last of each counts
	for i, r := range records {
		if on := r.header.Get(warc.FieldBuiltOn); on != "" {
			page, _, _ := strings.Cut(on, " ")
			built[on] = fmt.Sprint(page, " ", records[i-1].end, r.end)
		} else if kind := r.header.Get("WARC-Type"); kind != "request" && kind != "warcinfo" {
			want = append(want, fmt.Sprint(r.url(), " ", records[i-1].end, r.end))
		}
	}
	slices.Sort(want)
	last := records[len(records)-1]
	view, err := x.View(ctx, source, int64(last.end), nil, nil)
	if err != nil {
		return err
	}
	for _, kind := range []string{index.ByOffset, index.ByURL} {
		var got []string
		for row, err := range index.Each(view.Rows(ctx, kind)) {
			if err != nil {
				return err
			}
			e := index.Decode(row.Value)
			got = append(got, fmt.Sprint(e.URL, " ", e.Offset, e.End()))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			u.c.breach("the rows %q of the index of %s are not its %d records", kind, u.crawlID(), len(want))
		}
	}
	byPage, err := view.Built(ctx, 0, int64(last.end))
	if err != nil {
		return err
	}
	var got []string
	for page, places := range byPage {
		for _, place := range places {
			got = append(got, fmt.Sprint(page, place.Offset, place.Offset+place.Length))
		}
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(maps.Values(built))) {
		u.c.breach("the index of %s has %q of what scripts built, and the archive %q", u.crawlID(), got, built)
	}
	_, found, err := x.Find(ctx, source, last.url())
	if err == nil && !found && len(want) > 0 {
		u.c.breach("%s is not found in %s", last.url(), u.crawlID())
	}
	return err
}

// judgeIndexes comes once all is sealed. No entry may have been lost on its way there.
func (r *run) judgeIndexes() {
	for _, u := range r.users {
		if err := u.compareIndex(archive.NewIndex(r.bucket(), 1<<20)); err != nil {
			r.breach("the index of %s cannot be read: %v", u.id, err)
		}
	}
	if slices.ContainsFunc(r.objects.Objects(), func(o store.Object) bool { return strings.HasSuffix(o.Name, ".root") }) {
		r.breach("a file was sealed without its entries")
	}
}
