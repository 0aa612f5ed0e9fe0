package catalog

// This file lists crawls. It looks in the order in which a crawl moves, so it may find one twice, but never misses it.

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A search ends its page after so many of the ledger's crawls, so many rows of the index, or so long, whatever it has found.
	maxLiveSearched, maxRowsSearched, maxSearchTime = 20_000, 500_000, 400 * time.Millisecond
	// rowsPerCrawl is how many rows cost as much as looking at a crawl.
	rowsPerCrawl = 100
	liveStep     = 1000

	// maxPageBytes bounds the records of a page, each of which may have a megabyte of seeds.
	maxPageBytes = 4 << 20
	// oldAtOnce is how many records of unknown size are read side by side.
	oldAtOnce = 32
)

// A Filter selects crawls by more than a Query does. An empty field matches all.
type Filter struct {
	Name       string // a part of it, in either case
	Schedule   string
	Collection string // its id
	Warning    crawl.WarningCode
	Imports    bool // only those
	Pruned     bool // the pruned runs of the Collection, in place of the crawls that are listed
}

// A Page is a part of a list, newest first. Of a crawl whose record is damaged it has only the ID, so that one cannot hide all others.
type Page struct {
	Crawls   []ledger.Crawl
	Next     string // for Query.Before, if there may be more
	Searched int    // what the filter has cost, in crawls
}

// A search is one page in the making.
type search struct {
	Catalog
	ledger.Query
	Filter
	tags  tree.Judge
	began time.Time

	found    map[string]ledger.Crawl // with only an ID until it has been read
	cached   map[string][]byte
	damaged  map[string]bool        // those with that warning, if it is wanted. It is in no record
	labels   map[string]*wire.Label // from before any record was read
	horizon  string                 // some source has not looked below this id
	searched int
}

// Search returns the newest crawls that match.
func (c Catalog) Search(ctx context.Context, query ledger.Query, filter Filter) (Page, error) {
	var tags []string
	if query.State != "" {
		tags = append(tags, string(query.State))
	}
	if filter.Warning != "" {
		tags = append(tags, warningTag(filter.Warning))
	}
	if filter.Imports {
		tags = append(tags, importTag)
	}
	filter.Name = strings.ToLower(filter.Name)
	s := &search{Catalog: c, Query: query, Filter: filter, tags: tree.Tagged(tags...), began: time.Now(), found: map[string]ledger.Crawl{}}
	if filter.Pruned {
		return s.searchPruned(ctx)
	}
	if err := s.searchDamaged(ctx); err != nil {
		return Page{}, err
	}
	if err := s.searchLedger(ctx); err != nil {
		return Page{}, err
	}
	s.labels = ledger.Ask(c.Ledger, (*rules.Collections).Labels, query.Tenant)
	for id := range s.labels { // The cache and the index have them under their old labels.
		if (filter.Name != "" || filter.Collection != "") && (query.Before == "" || id < query.Before) && s.mayWant(s.labels[id]) && !ledger.Ask(c.Ledger, (*rules.Crawls).Has, id) {
			s.add(id)
		}
	}
	var floor string
	s.cached, floor = c.Cache.page(query, s.matches)
	for id := range s.cached {
		s.add(id)
	}
	if ids, next := s.page(); floor != "" && (next == "" || len(ids) == 0 || next <= floor) && (query.Before == "" || IsID(query.Before)) {
		if err := s.searchStore(ctx); err != nil {
			return Page{}, err
		}
	}
	return s.read(ctx)
}

// A label is what filters look at.
type label struct {
	name, schedule, collection string
	tags                       []string
}

func labelOf(c ledger.Crawl) label {
	return label{strings.ToLower(c.Spec.Name), c.Record.Schedule, c.Record.Collection, tagsOf(c)}
}

func (s *search) matches(l *label) bool {
	return s.Filter == Filter{} || (s.Schedule == "" || s.Schedule == l.schedule) && (s.Collection == "" || s.Collection == l.collection) &&
		strings.Contains(l.name, s.Name) && s.tags.Wants(&tree.Row{Tags: l.tags})
}

func (s *search) wants(c ledger.Crawl) bool {
	if s.damaged[c.ID] {
		l := labelOf(c)
		l.tags = slices.Sorted(slices.Values(append(l.tags, warningTag(s.Warning))))
		return s.matches(&l)
	}
	return s.Filter == Filter{} || s.matches(new(labelOf(c)))
}

func (s *search) shows(c ledger.Crawl) bool {
	return !s.Ledger.IsGone(c.ID) && c.Kept == nil || s.damaged[c.ID] && ledger.Ask(s.Ledger, (*rules.Catalog).IsPrunedRun, c)
}

func (s *search) mayWant(l *wire.Label) bool {
	var labels crawl.Labels
	return (s.Collection == "" || s.Collection == l.Collection) && json.Unmarshal(l.Labels, &labels) == nil && strings.Contains(strings.ToLower(labels.Name), s.Name)
}

func (s *search) add(id string) {
	if s.found[id].ID == "" {
		s.found[id] = ledger.Crawl{ID: id}
	}
}

// page returns the ids of the page as it stands.
func (s *search) page() (ids []string, next string) {
	ids = slices.DeleteFunc(slices.Sorted(maps.Keys(s.found)), func(id string) bool { return id < s.horizon })
	if slices.Reverse(ids); len(ids) > s.Limit {
		return ids[:s.Limit], ids[s.Limit-1]
	}
	return ids, s.horizon
}

func (s *search) searchDamaged(ctx context.Context) error {
	if s.Warning != crawl.WarnDamaged && s.Warning != AnyWarning {
		return nil
	} else if err := s.Ledger.Sync(ctx, s.consistency); err != nil {
		return err
	}
	ids := slices.DeleteFunc(ledger.View(s.Ledger, (*rules.Checks).DamagedCrawls), func(id string) bool { return s.Before != "" && id >= s.Before })
	slices.Sort(ids)
	slices.Reverse(ids)
	s.damaged = map[string]bool{}
	for some := range slices.Chunk(ids, oldAtOnce) {
		crawls, err := s.all(ctx, some)
		for _, c := range crawls {
			if c.Record != nil && (s.Tenant == "" || s.Tenant == c.Record.Tenant) {
				if s.damaged[c.ID] = true; !ledger.Ask(s.Ledger, (*rules.Crawls).Has, c.ID) {
					s.add(c.ID)
				} else {
					s.found[c.ID] = c
				}
			} else if c.Record == nil && s.Tenant == "" && !ledger.Ask(s.Ledger, (*rules.Catalog).IsDiscarded, c.ID) { // The alert sends the operator here.
				s.damaged[c.ID] = true
				s.add(c.ID)
			}
		}
		if err != nil || len(s.found) > s.Limit {
			return err
		}
	}
	return nil
}

func (s *search) searchLedger(ctx context.Context) error {
	step := s.Query
	if s.Filter != (Filter{}) {
		step.Limit = liveStep
	}
	for {
		page, more, err := s.Ledger.Crawls(ctx, s.consistency, step)
		for _, c := range page {
			if s.wants(c) {
				s.found[c.ID] = c
			}
		}
		if s.Filter != (Filter{}) {
			s.searched += len(page)
		}
		if err != nil || !more {
			return err
		}
		if step.Before = page[len(page)-1].ID; len(s.found) >= s.Limit || s.searched >= maxLiveSearched {
			s.horizon = step.Before
			return nil
		}
	}
}

func (s *search) searchStore(ctx context.Context) error {
	if ledger.View(s.Ledger, (*rules.Catalog).Root).GetOld() != wire.OldRecords_OLD_GONE {
		ids, horizon, err := s.oldIDs(ctx, s.Query)
		if err = errors.Join(err, s.Ledger.Sync(ctx, s.consistency)); err != nil {
			return err
		}
		for _, id := range ids {
			s.add(id)
		}
		s.horizon = max(s.horizon, horizon)
	}
	return s.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		r := tree.Prefixed(crawlsPrefix(s.Tenant, s.Schedule))
		if s.Collection != "" && s.Schedule == "" {
			r = tree.Prefixed(membersPrefix(s.Collection))
		}
		if s.Before != "" {
			r.From += invert(s.Before) + "\x00"
		}
		found, rows := 0, 0
		defer func() { s.searched += rows / rowsPerCrawl }()
		for row, err := range x.Scan(ctx, r, s.tags) {
			if err != nil {
				return err
			}
			if len(row.Tags) > 0 && s.tags.Wants(row) && strings.Contains(string(row.Value), s.Name) {
				if id := invert(lastPart(row.Key)); !ledger.Ask(s.Ledger, (*rules.Catalog).IsDeleted, id) {
					s.add(id)
					found++
				}
			}
			if rows++; found > s.Limit || rows == maxRowsSearched || rows%liveStep == 0 && time.Since(s.began) > maxSearchTime {
				s.horizon = max(s.horizon, invert(lastPart(row.Key)))
				break
			}
		}
		return nil
	})
}

// read gets the page's records. It ends the page early if they are large.
func (s *search) read(ctx context.Context) (Page, error) {
	ids, next := s.page()
	page, size := Page{Next: next, Searched: s.searched}, 0
	for len(ids) > 0 {
		some, sizes, err := s.readSome(ctx, ids)
		if err != nil {
			return Page{}, err
		}
		for i, c := range some {
			if c.ID != "" && s.shows(c) && (c.Record == nil || s.wants(c)) {
				page.Crawls, size = append(page.Crawls, c), size+sizes[i]
			}
			if size > maxPageBytes && i+1 < len(ids) {
				page.Next = ids[i]
				return page, nil
			}
		}
		ids = ids[len(some):]
	}
	return page, nil
}

// readSome reads the first of some crawls, and as many more as a page has room for. One that has been deleted has no ID.
func (s *search) readSome(ctx context.Context, ids []string) (crawls []ledger.Crawl, sizes []int, _ error) {
	isStored := func(id string) bool { return s.found[id].Record == nil && s.cached[id] == nil }
	entries, records, err := s.stored(ctx, slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !isStored(id) }), func(entries map[string]*wire.CatalogEntry) {
		sizes = nil
		for sum, i := 0, 0; i < len(ids); i++ {
			size := len(s.cached[ids[i]]) + int(entries[ids[i]].GetRecordBytes())
			if sum > maxPageBytes {
				delete(entries, ids[i])
				continue
			}
			if sizes, sum = append(sizes, size), sum+size; size == 0 && isStored(ids[i]) {
				sum += maxPageBytes / oldAtOnce
			}
		}
	})
	if err != nil {
		return nil, nil, err
	}
	crawls = make([]ledger.Crawl, len(sizes))
	return crawls, sizes, tree.Each(len(crawls), func(i int) (err error) {
		switch id := ids[i]; {
		case s.found[id].Record != nil:
			crawls[i] = s.found[id]
			return nil
		case s.cached[id] != nil:
			crawls[i], err = decode(id, s.cached[id])
		case entries[id] != nil:
			crawls[i], err = decode(id, records[id])
		default:
			crawls[i], err = s.readRetired(ctx, s.Tenant, id)
			sizes[i] = len(crawls[i].Record.GetSpec()) + len(strings.Join(crawls[i].Spec.Seeds, ""))
		}
		if err == nil {
			crawls[i] = ledger.View(s.Ledger, func(state *rules.State) ledger.Crawl { return state.Collections.Labelled(crawls[i], s.labels[ids[i]]) })
		} else if errors.Is(err, pack.ErrDamaged) {
			crawls[i] = ledger.Crawl{ID: ids[i]}
		} else if !errors.Is(err, ledger.ErrNoCrawl) {
			return err
		}
		return nil
	})
}
