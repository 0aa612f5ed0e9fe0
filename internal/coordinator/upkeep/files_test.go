package upkeep_test

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// filesByID is the model of WASAPI's list: each crawl's files, read by its id. Those of deleted crawls are for the operator alone.
func (w *world) filesByID(holders []*holder) (files []catalog.File) {
	var crawls []ledger.Crawl
	for _, h := range holders {
		crawls = append(crawls, must(w.catalog.Crawl(w.ctx, h.id)))
	}
	for _, held := range slices.Concat(ledger.View(w.ledger, func(s *rules.State) []rules.Hold { return s.Catalog.Holds("library", time.Now(), 1000) }), ledger.View(w.ledger, func(s *rules.State) []rules.Hold { return s.Catalog.Holds("museum", time.Now(), 1000) })) {
		crawls = append(crawls, must(w.catalog.Needed(w.ctx, "", held.Crawl)))
	}
	for _, c := range crawls {
		for _, f := range must(archive.Files(w.ctx, w.store, c.Files, func(*wire.SealedFile) bool { return true })) {
			file := &wire.CatalogFile{Name: path.Base(f.Object), SealedUnix: f.SealedUnix, Size: f.HeaderBytes + f.Length, Md5: f.Md5, Sha1: f.Sha1}
			files = append(files, catalog.File{CatalogFile: file, Crawl: c.ID, Tenant: c.Record.Tenant, CrawlName: c.Spec.Name, StartedUnix: c.Record.Started / 1e9})
		}
	}
	slices.SortFunc(files, func(a, b catalog.File) int {
		return cmp.Or(cmp.Compare(a.SealedUnix, b.SealedUnix), strings.Compare(a.Name, b.Name))
	})
	return files
}

func describe(files []catalog.File) (lines []string) {
	for _, f := range files {
		lines = append(lines, fmt.Sprint(f.Name, f.SealedUnix, f.Size, f.Md5, f.Sha1, f.Crawl, f.Tenant, f.CrawlName, f.StartedUnix))
	}
	return lines
}

// checkFiles asks for a page with random filters, whose bounds lie on and beside the files' own times.
func (w *world) checkFiles(c catalog.Catalog, all []catalog.File) {
	w.checkChangingFiles(c, func() []catalog.File { return all })
}

// checkChangingFiles takes the model from before the call or from after it, since the leader may erase a deleted crawl's name meanwhile.
func (w *world) checkChangingFiles(c catalog.Catalog, model func() []catalog.File) {
	all := model()
	some := all[w.intN(len(all))]
	bound := func() time.Time {
		f := all[w.intN(len(all))]
		times := []time.Time{time.Unix(f.SealedUnix, 0), time.Unix(f.SealedUnix, 1), time.Unix(f.StartedUnix, 0), time.Unix(f.StartedUnix+1, 0), time.Unix(-1, 0), time.Now().AddDate(7999, 0, 0)}
		return append(times, make([]time.Time, 20)...)[w.intN(26)]
	}
	q := catalog.FileQuery{
		Tenant: []string{"", "library", "museum"}[w.intN(3)], Names: [][]string{nil, nil, nil, {""}, {"a", "b", "a"}}[w.intN(5)],
		Pattern: []string{"", "", "", "", "*.warc.gz", "*warc", "*.warc*", "w?rc", some.Name, some.Crawl + "*", some.Name[5:20], "*-000000000000000-*"}[w.intN(12)],
		Sealed:  catalog.Period{From: bound(), Before: bound()}, Started: catalog.Period{From: bound(), Before: bound()},
		After: []*wire.CatalogFile{nil, nil, some.CatalogFile}[w.intN(3)], Skip: w.intN(2) * w.intN(10), Limit: 1 + w.intN(10),
	}
	within := func(unix int64, p catalog.Period) bool {
		return !time.Unix(unix, 0).Before(p.From) && (p.Before.IsZero() || time.Unix(unix, 0).Before(p.Before))
	}
	isUnwanted := func(f catalog.File) bool {
		named := must(path.Match(q.Pattern, f.Name)) || strings.Contains(f.Name, q.Pattern)
		passed := q.After != nil && cmp.Or(cmp.Compare(f.SealedUnix, some.SealedUnix), strings.Compare(f.Name, some.Name)) <= 0
		return !named || passed || q.Tenant != "" && w.ledger.IsGone(f.Crawl) || !strings.HasPrefix(f.Tenant, q.Tenant) || q.Names != nil && !slices.Contains(q.Names, f.CrawlName) ||
			!within(f.SealedUnix, q.Sealed) || !within(f.StartedUnix, q.Started)
	}
	pageOf := func(want []catalog.File) []string {
		return describe(want[min(q.Skip, len(want)):min(q.Skip+q.Limit, len(want))])
	}
	want := slices.DeleteFunc(slices.Clone(all), isUnwanted)
	page := must(c.Files(w.ctx, q))
	matches := func(want []catalog.File) bool {
		return page.Count == len(want) && slices.Equal(describe(page.Files), pageOf(want))
	}
	if len(page.Damaged) > 0 || !matches(want) && !matches(slices.DeleteFunc(slices.Clone(model()), isUnwanted)) {
		w.Fatalf("%+v has %d files, %v, and %v damaged; want %d, %v", q, page.Count, describe(page.Files), page.Damaged, len(want), pageOf(want))
	}
}

func TestEveryPageOfFilesIsTheModelsWhileCrawlsRetireAndAreDeleted(t *testing.T) {
	for seed := range uint64(3) {
		simulate(t, seed, upkeep.Policy{SealBytes: 1, KeepEnded: 20 * time.Second, MaxEnded: 100, Grace: time.Minute, Shape: tiny()}, func(w *world) {
			readers := []*reader{w.startReader(0), w.startReader(1 << 20)}
			var all, open []*holder
			for range 40 {
				h := w.submitNamed([]string{"library", "museum"}[w.intN(2)], []string{"", "a", "b", "c"}[w.intN(4)])
				all, open = append(all, h), append(open, h)
				h.commit(0, wire.Ending_KEEP)
				if i := len(open) - 1 - w.intN(1+w.intN(len(open))); w.intN(5) > 0 {
					open[i].commit(0, wire.Ending_FINISH)
					open = slices.Delete(open, i, i+1)
				}
				time.Sleep(3*time.Second + w.upTo(3*time.Second))
				if i := w.intN(len(all)); w.intN(4) == 0 && i > 0 && !slices.Contains(open, all[i]) {
					check(w.delete(w.catalog, all[i].id))
					all = slices.Delete(all, i, i+1)
				}
				files := w.filesByID(all)
				for range 10 {
					w.checkFiles(readers[w.intN(2)].Catalog, files)
				}
			}
		})
	}
}

func TestAWalkYieldsEveryFileThatWasThereAllAlongOnce(t *testing.T) {
	for seed := range uint64(5) {
		simulate(t, seed, upkeep.Policy{KeepEnded: 30 * time.Second, MaxEnded: 100, Grace: time.Second, Shape: tiny()}, func(w *world) {
			var lasting []string
			for range 30 {
				lasting = append(lasting, w.finish("library", "").id)
				time.Sleep(time.Duration(w.intN(3)) * time.Second)
			}
			time.Sleep(2 * time.Second)
			readers, seen := []*reader{w.startReader(0), w.startReader(1 << 20)}, map[string]int{}
			readers[0].view.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 300 * time.Millisecond} })
			for q, more := (catalog.FileQuery{Limit: 2 + w.intN(4)}), true; more; time.Sleep(w.upTo(5 * time.Second)) {
				page := must(readers[w.intN(2)].Files(w.ctx, q))
				for _, f := range page.Files {
					q.After = f.CatalogFile
					seen[f.Crawl]++
				}
				if more = page.Count > len(page.Files); w.intN(2) == 0 {
					i := w.intN(len(lasting))
					check(w.delete(w.catalog, lasting[i]))
					lasting = slices.Delete(lasting, i, i+1)
					w.finish("library", "")
				}
			}
			for _, id := range lasting {
				if seen[id] != 1 {
					w.Errorf("seed %d: the file of %s came %d times", seed, id, seen[id])
				}
			}
		})
	}
}
