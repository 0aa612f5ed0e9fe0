package faulttest

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// useExtents restarts the workers, so that they put all records into extents, or those of any two or three pages.
func (r *run) useExtents(d *dice) {
	r.mu.Lock()
	r.extentBytes = pick[int64](d, 1, 1500, 3000)
	r.mu.Unlock()
	r.during("the workers restart, and write extents", func() { r.crash(d, r.workers...) })
}

func TestRecordsThatAreSealedWhereTheyLieOutlastAStormOfFaults(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		r.useExtents(d)
		r.storm(d, stormFaults())
		r.judgeExtents()
	})
}

func TestRecordsThatAreSealedWhereTheyLieOutlastRestores(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/8, onlyWatch, func(r *run, d *dice) {
		r.useExtents(d)
		r.failDisksInAStorm(d)
		r.judgeExtents()
	})
}

func TestRecordsThatAreSealedWhereTheyLieOutlastDeletionsAndThinning(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/12, func(r *run) { r.users = nil }, func(r *run, d *dice) {
		r.useExtents(d)
		r.curateAmidFaults(d)
	})
}

func TestAnExtentThatWasNeverCommittedGoesWhileItsCrawlRests(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	const rest = 12 * time.Minute // A new leader looks for strays after ten.
	onlyRest := func(r *run) {
		u := r.users[0]
		r.users, u.arrival, u.spec.Limits.MaxPages, u.site.latency = r.users[:1], time.Minute, nil, second
		u.plan = []wish{{10 * second, func() { u.suspend(rest) }}}
	}
	forSeeds(t, 1, onlyRest, func(r *run, d *dice) {
		r.useExtents(d)
		r.sleep(2*time.Minute - r.now())
		stray := pack.ExtentName(r.users[0].crawlID(), 1, "stray")
		check(store.Write(r.ctx, r.objects.Store, stray, []byte("records")))
		r.sleep(rest - r.now())
		got, _ := try(r.cluster, r.users[0].status)
		if _, err := store.Read(r.ctx, r.objects.Store, stray); err == nil || got.State != crawl.Suspended {
			r.breach("the crawl is %s, and reading its stray extent gives %v", got.State, err)
		}
		r.awaitCrawls()
		r.judgeExtents()
	})
}

// judgeExtents wants each crawl's sealed files to make its archive, and no extent beside theirs once the crawl has retired.
func (r *run) judgeExtents() {
	if !r.hasFinished() {
		return
	}
	r.judgeGarbage()
	r.upkeep.KeepEnded = second
	r.during("the coordinators restart with that policy", func() { r.crash(r.dice, r.coordinators...) })
	r.sleep(12 * time.Minute) // A new leader then looks for strays.
	var needed []string
	for _, u := range r.users {
		objects, err := try(r.cluster, u.compareFiles)
		if needed = append(needed, objects...); err != nil {
			r.breach("the files of %s cannot be read: %v", u.id, err)
			r.finished = nil // The other judges would ask for ever.
			return
		}
	}
	if !slices.ContainsFunc(needed, pack.IsExtent) {
		r.breach("no file has an extent")
	}
	for _, object := range r.objects.Objects() {
		if pack.IsExtent(object.Name) && !slices.Contains(needed, object.Name) {
			r.breach("%s is in no file, and stays", object.Name)
		}
	}
}

func (u *user) compareFiles(ctx context.Context, b *server.Server) (objects []string, _ error) {
	s, source := u.c.objects.Store, b.Reading.Manifests(u.caller(), u.id)
	m, err := source(ctx)
	if err == nil {
		err = u.download()
	}
	if err != nil {
		return nil, err
	}
	files, err := archive.Files(ctx, s, m.Files, func(*wire.SealedFile) bool { return true })
	var records []byte
	for _, file := range files {
		reader, err := archive.OpenFile(ctx, s, file, nil)
		if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(reader)
		if reader.Close(); err != nil {
			return nil, err
		}
		records, objects = append(records, data[file.HeaderBytes:]...), append(objects, must(archive.Objects(ctx, s, file))...)
	}
	if int64(len(records)) != m.Head.Position.GetArchiveBytes() || !bytes.HasSuffix(u.archive, records) {
		u.c.breach("the files of %s do not make its archive", u.id)
	}
	return objects, err
}
