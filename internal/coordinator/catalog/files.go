package catalog

// This file lists sealed files for WASAPI, whose every page must count them all. The index
// counts its own by the sums in its nodes. Those of other crawls are gathered for each page.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxChecked is how many of a page's crawls have their records read. The files of a further one that is damaged are listed, and fail when they are fetched.
	maxChecked = 128
	// maxUnshown is half of the minute that clients are told to allow.
	maxUnshown   = 30 * time.Second
	bytesPerFile = 300
)

// A FileQuery selects sealed files. Its zero fields match all, apart from Limit.
type FileQuery struct {
	Tenant, Crawl   string
	Names           []string // of crawls
	Pattern         string   // a part of a file's name, or as for path.Match
	Sealed, Started Period
	After           *wire.CatalogFile // only its time and name
	Skip, Limit     int
	// Unread is told of each error in reading a crawl's list of files. It may be nil.
	Unread func(crawl string, err error)
}

// A Period includes its start, but not its end.
type Period struct{ From, Before time.Time }

// seconds returns the whole seconds that lie in it.
func (p Period) seconds() (from, before int64) {
	up := func(t time.Time) int64 { return t.Add(time.Second - 1).Unix() }
	if p.Before.IsZero() {
		return up(p.From), maxUnix
	}
	return up(p.From), up(p.Before)
}

// A File is a sealed file and its crawl.
type File struct {
	*wire.CatalogFile
	Crawl, Tenant, CrawlName string
	StartedUnix              int64

	key string
}

// A FilePage is a part of a list, in which new files come last.
type FilePage struct {
	Files    []File
	Count    int      // of all that follow the query's After
	Damaged  []string // crawls whose files may be missing from the list, or cannot be had
	Unshown  string   // a crawl with a file that will appear with a time so early that a client who asks for new files would pass over it
	Unsealed []string // crawls that have ended, and whose last files are still to come
}

// A listing is one page in the making.
type listing struct {
	Catalog
	FileQuery
	keys  tree.Range // without a group's prefix
	judge tree.Judge
	FilePage

	loose []File          // that were not found in the index
	seen  map[string]bool // their crawls, and whether those had ended

	labels map[string]*wire.Label // that the index lacks, from before any record was read
}

// Files returns a page of the files that match.
func (c Catalog) Files(ctx context.Context, query FileQuery) (FilePage, error) {
	l := &listing{Catalog: c, FileQuery: query, judge: query.judge(), seen: map[string]bool{}, labels: ledger.Ask(c.Ledger, (*rules.Collections).Labels, query.Tenant)}
	from, before := query.Sealed.seconds()
	l.keys = tree.Range{From: fileKey(from, ""), Before: fileKey(before, "")}
	if after := query.After; after != nil {
		l.keys.From = max(l.keys.From, fileKey(after.SealedUnix, after.Name)+"\x00")
	}
	if id := cmp.Or(query.Crawl, idIn(query.Pattern)); id != "" {
		found, err := c.Filed(ctx, query.Tenant, id)
		if err != nil && (query.Crawl == "" || errors.Is(err, ledger.ErrNoCrawl)) {
			err = l.noteUnread(id, err)
		} else if err == nil {
			err = l.gather(ctx, found)
		}
		err = errors.Join(err, l.fill(ctx, index{}, nil))
		return l.FilePage, err
	}
	if err := l.gatherLoose(ctx); err != nil {
		return FilePage{}, err
	}
	orphans, err := c.orphansOf(ctx, query.Tenant) // first, since runs move from there
	if err != nil {
		return FilePage{}, err
	}
	err = c.withIndex(ctx, func(index, *wire.Catalog) error {
		root, hidden := ledger.Ask2(c.Ledger, (*rules.Catalog).Discards, query.Tenant)
		return l.fill(ctx, c.indexOf(root), slices.Concat(hidden, orphans, l.relabelled()))
	})
	return l.FilePage, err
}

// idIn returns the crawl's id that a pattern spells out, if any. No other part of a file's name is as long.
func idIn(pattern string) string {
	words := strings.FieldsFunc(pattern, func(r rune) bool { return !strings.ContainsRune(idAlphabet, r) })
	if i := slices.IndexFunc(words, IsID); i >= 0 && !strings.Contains(pattern, "[") {
		return words[i]
	}
	return ""
}

func (q FileQuery) judge() tree.Judge {
	const suffix = ".warc.gz"
	from, before := q.Started.seconds()
	inner, open := strings.Trim(q.Pattern, "*"), strings.HasSuffix(q.Pattern, "*")
	anyName := strings.Contains(suffix, q.Pattern) || q.Pattern[0] == '*' && (strings.HasSuffix(suffix, inner) || open && strings.Contains(suffix, inner))
	return func(row *tree.Row) (some, all bool) {
		high := max(row.Low, row.High)
		some, all = from <= high && row.Low < before, anyName && from <= row.Low && high < before
		if some && !anyName && row.Child == "" {
			if some = strings.Contains(lastPart(row.Key), q.Pattern); !some {
				some, _ = path.Match(q.Pattern, lastPart(row.Key))
			}
		}
		return some, all
	}
}

// matching returns the wanted files of a crawl.
func (l *listing) matching(id string, e *wire.CatalogEntry) (files []File) {
	if l.Tenant != "" && (l.Tenant != e.Tenant || e.Discarded) || len(l.Names) > 0 && !slices.Contains(l.Names, e.Name) {
		return nil
	}
	for _, file := range e.Files {
		f := File{file, id, e.Tenant, e.Name, e.StartedUnix, fileKey(file.SealedUnix, file.Name)}
		if l.keys.From <= f.key && f.key < l.keys.Before && l.judge.Wants(&tree.Row{Key: f.key, Low: e.StartedUnix}) {
			files = append(files, f)
		}
	}
	return files
}

type volumeKey string

// filesOf returns the WARC files of a crawl. It reads no volume that was complete before a key.
func (c Catalog) filesOf(ctx context.Context, found ledger.Crawl, from string) (files []*wire.CatalogFile, _ error) {
	offered := func(sealed []*wire.SealedFile) (files []*wire.CatalogFile) {
		for _, o := range Manifest(found).Offers(sealed, found.Record.GetFinished()/int64(time.Second)) {
			files = append(files, o.CatalogFile)
		}
		return files
	}
	var unmerged []*wire.SealedFile
	for _, top := range found.Files {
		if top.Parts == nil {
			unmerged = append(unmerged, top)
			continue
		}
		parts, known := c.Cache.nodes.Get(volumeKey(top.Object)).([]*wire.CatalogFile)
		if !known && fileKey(top.SealedUnix+1, "") > from {
			sealed, err := archive.Files(ctx, c.Store, []*wire.SealedFile{top}, func(*wire.SealedFile) bool { return true })
			if err != nil {
				return nil, err
			}
			parts = offered(sealed)
			c.Cache.nodes.Put(volumeKey(top.Object), parts, int64(len(parts))*bytesPerFile)
		}
		files = append(files, parts...)
	}
	unindexed, err := c.unindexedFiles(ctx, found)
	return slices.Concat(files, offered(unmerged), unindexed), err
}

// AwaitsSealing reports whether a crawl has ended, and will have more files than it shows.
func AwaitsSealing(c ledger.Crawl) bool {
	return crawl.State(c.Record.GetState()).Ended() && (c.Head.GetSealedBytes() < c.Head.GetPosition().GetArchiveBytes() || c.Head.GetHolder() != "" || c.Growing)
}

// gather adds the files of a crawl that is at hand.
func (l *listing) gather(ctx context.Context, c ledger.Crawl) (err error) {
	if _, seen := l.seen[c.ID]; seen || ledger.View(l.Ledger, func(s *rules.State) bool { return s.Catalog.HidesFilesOf(l.Tenant, c) }) {
		return nil
	}
	if c.UnshownSince != 0 && time.Since(time.Unix(c.UnshownSince, 0)) > maxUnshown {
		l.Unshown = c.ID
	}
	e := &wire.CatalogEntry{Tenant: c.Record.Tenant, Name: c.Spec.Name, StartedUnix: c.Record.Started / int64(time.Second)}
	if from, before := l.Started.seconds(); e.StartedUnix < from || e.StartedUnix >= before || len(l.Names) > 0 && !slices.Contains(l.Names, e.Name) {
		return nil
	}
	if _, before := l.Sealed.seconds(); AwaitsSealing(c) && before > c.Record.Finished/int64(time.Second) {
		l.Unsealed = append(l.Unsealed, c.ID)
	}
	if e.Files, err = l.filesOf(ctx, c, l.keys.From); err != nil && l.Unread != nil {
		l.Unread(c.ID, err)
	}
	if files := l.matching(c.ID, e); len(files) > 0 {
		l.loose, l.seen[c.ID] = append(l.loose, files...), crawl.State(c.Record.State).Ended()
	}
	if l.FileQuery.Crawl != "" {
		return err
	}
	return l.noteUnread(c.ID, err)
}

// noteUnread returns the error unless it is only the crawl's own, which must not hide all others.
func (l *listing) noteUnread(id string, err error) error {
	if pack.IsDamage(err) && !slices.Contains(l.Damaged, id) {
		l.Damaged = append(l.Damaged, id)
	}
	if pack.IsDamage(err) || errors.Is(err, ledger.ErrNoCrawl) {
		return nil
	}
	return err
}

// gatherLoose goes through the crawls whose files the index may lack, in the order in which they move.
func (l *listing) gatherLoose(ctx context.Context) error {
	for query, more := (ledger.Query{Tenant: l.Tenant, Limit: 5 * liveStep}), true; more; {
		page, further, err := l.Ledger.Crawls(ctx, l.consistency, query)
		for i := 0; err == nil && i < len(page); i++ {
			query.Before, err = page[i].ID, l.gather(ctx, page[i])
		}
		if more = further; err != nil {
			return err
		}
	}
	var ids []string
	if ledger.View(l.Ledger, (*rules.Catalog).HasRetired) && ledger.View(l.Ledger, (*rules.Catalog).Root).GetOld() != wire.OldRecords_OLD_GONE {
		old, err := l.allOldIDs(ctx, l.Tenant)
		if ids, err = old, errors.Join(err, l.Ledger.Sync(ctx, l.consistency)); err != nil {
			return err
		}
	}
	ids = append(ids, ledger.Ask(l.Ledger, (*rules.Catalog).Unfiled, l.Tenant)...)
	err := l.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		unlisted, err := x.idsUnder(ctx, unlistedPrefix(l.Tenant))
		ids = append(ids, unlisted...)
		return err
	})
	ids = append(ids, l.relabelled()...)
	for some := range slices.Chunk(ids, oldAtOnce) {
		found, errs := make([]ledger.Crawl, len(some)), make([]error, len(some))
		_ = tree.Each(len(some), func(i int) error { // see errs
			found[i], errs[i] = l.readRetired(ctx, l.Tenant, some[i])
			return nil
		})
		for i := 0; err == nil && i < len(some); i++ {
			if ledger.View(l.Ledger, func(s *rules.State) bool { return s.Catalog.HidesFiles(l.Tenant, some[i]) }) {
				continue
			} else if err = l.noteUnread(some[i], errs[i]); errs[i] == nil {
				err = l.gather(ctx, ledger.View(l.Ledger, func(s *rules.State) ledger.Crawl { return s.Collections.Labelled(found[i], l.labels[some[i]]) }))
			}
		}
		if err != nil {
			break
		}
	}
	return err
}

// relabelled returns the retired crawls that the index has under an earlier name.
func (l *listing) relabelled() []string { return slices.Collect(maps.Keys(l.labels)) }

// idsUnder returns the ids in which the keys with a prefix end.
func (x index) idsUnder(ctx context.Context, prefix string) (ids []string, _ error) {
	for row, err := range x.Scan(ctx, tree.Prefixed(prefix), nil) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, lastPart(row.Key))
	}
	return ids, nil
}

// fill makes the page from the loose files and an index. That may still have the files of some hidden crawls.
func (l *listing) fill(ctx context.Context, x index, hidden []string) error {
	for id, ended := range l.seen {
		if ended || !ledger.Ask(l.Ledger, (*rules.Crawls).Has, id) {
			hidden = append(hidden, id)
		}
	}
	left, err := x.entries(ctx, hidden...)
	if err != nil {
		return err
	}
	p := pager{listing: l, x: x, prefixes: []string{filesPrefix(l.Tenant)}, left: left}
	for id, e := range left {
		p.leftOut = append(p.leftOut, l.matching(id, e)...)
	}
	if len(l.Names) > 0 {
		p.prefixes = nil
		for _, name := range slices.Compact(slices.Sorted(slices.Values(l.Names))) {
			p.prefixes = append(p.prefixes, filesPrefix(l.Tenant, name))
		}
	}
	if l.Count, err = p.count(ctx, l.keys); err != nil || l.Count <= l.Skip {
		l.FilePage.Files = nil
		return err
	}
	from, passed, err := p.seek(ctx)
	if err != nil {
		return err
	}
	files, err := p.first(ctx, from, l.Skip-passed+l.Limit)
	if err != nil {
		return err
	}
	l.FilePage.Files = files[min(l.Skip-passed, len(files)):]
	return p.complete(ctx)
}

// A pager finds a page in one version of the index.
type pager struct {
	*listing
	x        index
	prefixes []string
	left     map[string]*wire.CatalogEntry // crawls whose rows do not count
	leftOut  []File                        // their files
}

// count returns how many files are wanted in a range of keys.
func (p pager) count(ctx context.Context, r tree.Range) (n int, _ error) {
	r = tree.Range{From: max(r.From, p.keys.From), Before: min(r.Before, p.keys.Before)}
	counts := make([]int64, len(p.prefixes))
	err := tree.Each(len(counts), func(i int) (err error) {
		counts[i], err = p.x.Count(ctx, tree.Range{From: p.prefixes[i] + r.From, Before: p.prefixes[i] + r.Before}, p.judge)
		return err
	})
	for _, count := range counts {
		n += int(count)
	}
	for sign, files := range map[int][]File{+1: p.loose, -1: p.leftOut} {
		for _, f := range files {
			if r.From <= f.key && f.key < r.Before {
				n += sign
			}
		}
	}
	return n, err
}

// seek returns a key that lies a little before the page, and how many files lie before that.
func (p pager) seek(ctx context.Context) (from string, passed int, _ error) {
	low, high := int64(0), int64(maxUnix)
	for p.Skip-passed > p.Limit && low+1 < high {
		middle := (low + high) / 2
		if n, err := p.count(ctx, tree.Range{From: fileKey(low, ""), Before: fileKey(middle, "")}); err != nil {
			return "", 0, err
		} else if passed+n <= p.Skip {
			low, passed = middle, passed+n
		} else {
			high = middle
		}
	}
	return max(p.keys.From, fileKey(low, "")), passed, nil
}

// first returns the first n files from a key on. Those from the index have only their keys and crawls.
func (p pager) first(ctx context.Context, from string, n int) ([]File, error) {
	found := make([][]File, len(p.prefixes))
	err := tree.Each(len(found), func(i int) error {
		prefix := p.prefixes[i]
		for row, err := range p.x.Scan(ctx, tree.Range{From: prefix + from, Before: prefix + p.keys.Before}, p.judge) {
			if err != nil || len(found[i]) == n {
				return err
			}
			name := lastPart(row.Key)
			if id := name[:min(len(name), idLength)]; p.judge.Wants(row) && p.left[id] == nil {
				found[i] = append(found[i], File{Crawl: id, key: row.Key[len(prefix):]})
			}
		}
		return nil
	})
	files := slices.DeleteFunc(slices.Concat(append(found, p.loose)...), func(f File) bool { return f.key < from })
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.key, b.key) })
	return files[:min(len(files), n)], err
}

// complete fills in the page's files from their crawls' entries. A crawl whose record is lost is named, since its files cannot be downloaded.
func (p pager) complete(ctx context.Context) error {
	var ids []string
	for _, f := range p.FilePage.Files {
		if f.CatalogFile == nil {
			ids = append(ids, f.Crawl)
		}
	}
	entries, err := p.x.entries(ctx, ids...)
	if err != nil {
		return err
	}
	for i, f := range p.FilePage.Files {
		if f.CatalogFile != nil {
			continue
		}
		e, name := entries[f.Crawl], lastPart(f.key)
		at := slices.IndexFunc(e.GetFiles(), func(file *wire.CatalogFile) bool { return file.Name == name })
		if at < 0 {
			return fmt.Errorf("the catalog lists a file that no crawl has: %s", name)
		}
		p.FilePage.Files[i] = File{e.Files[at], f.Crawl, e.Tenant, e.Name, e.StartedUnix, f.key}
	}
	ids = slices.Sorted(maps.Keys(entries))
	entries, records, err := p.stored(ctx, ids[:min(len(ids), maxChecked)], nil)
	for _, id := range ids {
		if entries[id] != nil && records[id] == nil && err == nil {
			_ = p.noteUnread(id, errDamaged(id)) // it passes on no damage
		}
	}
	return err
}
