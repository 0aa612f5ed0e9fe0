package backlogs

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// A URL that has gone wrong is tried by each of the next eagerTries runs. After that the 16th, 32nd, 64th and 128th run try it.
	eagerTries, rareTries = 8, 4
	// maxLacking bounds the crawls that an embed's entry names. They are the first, and the latest.
	maxLacking = 8
	// maxLists bounds the feeds and sitemaps of one crawl whose links are the first to go from a full backlog.
	maxLists = 10_000
	// A link that one watch has saved may lead another further. It stays listed for up to maxWaiting such watches,
	// and for as long as a monthly one needs.
	maxWaiting, longestWait = 4, 40 * 24 * time.Hour
)

// Remains are what one ended crawl has done and left undone.
type Remains struct {
	Watch
	Crawl   string
	Created time.Time
	Retry   *crawl.Retry // nil unless the crawl is a retry
	Lead    uint32       // by how much a retry's depths are less than the first crawl's
	TookUp  bool         // it had only_new and saved a seed, so it has read the backlog
	HasLeft bool         // a user has deleted or moved it, so the collection lacks what it has saved

	Secrets uint64 // as in Entry.Refused

	Index   *archive.View
	Queued  []crawl.Entry // pending in its frontier
	Aside   []crawl.Entry // links that it kept out of its frontier
	Skipped []crawl.Entry // links whose pages it has left to a crawl that is no run of its watch
	Unread  int64         // further pending URLs, for which no backlog has room
	Settled []Key         // entries that it has looked up, and found in the collection

	// These are of URLs to which it has found a better way than the one in their records. See depths.go.
	BetterWays []crawl.Entry     // for which it has not read their pages
	Shallower  map[uint64]uint32 // as in wire.Position
	Depths     Depths
	// LacksReadings says that its saved pages may lead to URLs of which no list here knows.
	LacksReadings bool
}

// Join adds the unsaved URLs of another part of the same crawl, as far as a backlog could have room for them. The receiver may be nil.
func (r *Remains) Join(part *Remains) *Remains {
	if r == nil {
		return part
	}
	join := func(own, more []crawl.Entry) []crawl.Entry {
		bytes := 0
		for _, e := range own {
			bytes += len(e.URL)
		}
		for ; len(more) > 0 && len(own) < MaxURLs && bytes < MaxBytes; more = more[1:] {
			own, bytes = append(own, more[0]), bytes+len(more[0].URL)
		}
		r.Unread += int64(len(more))
		return own
	}
	r.Queued, r.Aside, r.Settled = join(r.Queued, part.Queued), join(r.Aside, part.Aside), append(r.Settled, part.Settled...)
	r.Unread += part.Unread
	room := max(0, MaxURLs/2-len(r.BetterWays))
	r.LacksReadings = r.LacksReadings || part.LacksReadings || len(part.BetterWays) > room
	r.BetterWays = append(r.BetterWays, part.BetterWays[:min(room, len(part.BetterWays))]...)
	r.Shallower = maps.Collect(maps.All(r.Shallower)) // It is a head's, and may be nil.
	maps.Copy(r.Shallower, part.Shallower)
	return r
}

// Merged is a backlog after a crawl.
type Merged struct {
	List     List
	Claims   List // those that the crawl adds
	Overflow Overflow
	// IsPartial says that the list may lack URLs that the crawl has found, so that the next run must search its pages.
	IsPartial bool
}

// An Overflow is the URLs that a backlog had no room for.
type Overflow struct {
	Count   int64
	Example string
}

// An outcome is what a crawl's last record of a URL means for the backlog.
type outcome struct {
	way           crawl.Entry
	failed        bool
	missing, html bool // missing is an error such as 404, which gets only one more try
	diverted      bool // it is a redirect that may change
	refused       bool // another session or header may get the page
	doubted       bool // the crawl has saved a response that may be another URL's
}

// A merger applies one crawl's remains.
type merger struct {
	*Remains
	ctx      context.Context
	old      map[Key]encodedEntry
	outcomes map[Key]*outcome    // by the key as a link. It has all failures, and the other records that may matter
	failures []*outcome          // in the order of their records
	origins  map[string]origin   // by the URL that led to an entry
	seedKeys map[uint32]uint64   // by the seed's number
	lists    map[string]bool     // the feeds and sitemaps that the crawl has saved
	shortest map[Key]crawl.Entry // of the ways in the Remains
	claims   List
	err      error
}

// Merge returns a backlog after a crawl. What the crawl has not touched keeps its place. What it has left pending goes to the
// end, and behind that goes what has failed. So no group of entries can keep the runs from the others.
func Merge(ctx context.Context, list List, r *Remains) (Merged, error) {
	m := &merger{Remains: r, ctx: ctx, old: map[Key]encodedEntry{}, outcomes: map[Key]*outcome{}, origins: map[string]origin{}, seedKeys: map[uint32]uint64{}, lists: map[string]bool{}}
	m.Numbers = SeedNumbers{}
	for raw := range list.encoded() {
		key, _ := raw.glance()
		m.old[key] = raw
	}
	m.findShortest()
	unlisted := r.Unread + m.readOutcomes()
	moved, settled, wanted := map[Key]bool{}, map[Key]bool{}, map[Key]bool{}
	var end List
	moveToEnd := func(e *Entry) {
		if e != nil && !moved[KeyOf(e)] {
			moved[KeyOf(e)], end = true, withUnlessSpent(end, e)
		}
	}
	for _, way := range r.Aside {
		if key := keyOf(way.URL, false); m.old[key] != nil && !m.shortensEntry(way) {
			wanted[key] = true
		} else if m.isOpen(way) {
			moveToEnd(m.entry(way))
		}
	}
	for _, way := range r.Queued {
		if m.isOpen(way) {
			moveToEnd(m.entry(way))
		}
	}
	for _, way := range r.BetterWays {
		if m.outcomes[keyOf(way.URL, false)] != nil && m.isOpen(way) { // Any other is pending, or was excluded.
			moveToEnd(m.entry(way))
		}
	}
	for _, o := range m.failures {
		if m.outcomes[keyOf(o.way.URL, false)] == o {
			moveToEnd(m.failure(o))
		}
	}
	for _, key := range r.Settled {
		// The crawl that has an embed may yet be deleted, so the next runs look that up as often as they would have tried it.
		e := m.old[key].decode()
		if settled[key] = true; len(e.GetCrawls()) > 0 && !m.hasSaved(e) {
			moveToEnd(countTry(e))
		}
	}
	for _, way := range r.Skipped {
		if m.isOpen(way) {
			m.claim(m.entry(way), "")
		}
	}
	next := make(List, 0, len(list)+len(end))
	for raw := range list.encoded() {
		key, ages := raw.glance()
		isMet := m.outcomes[key&^1] != nil
		if moved[key] {
			continue
		} else if !ages && !isMet && !settled[key] && !wanted[key] {
			next = protowire.AppendBytes(next, raw)
			continue
		}
		switch e := raw.decode(); {
		case e == nil:
		case isMet && m.hasSaved(e):
			m.claim(e, m.Crawl)
			next = withUnlessSpent(next, m.doneWith(e))
		case isMet && m.hadSaved(e) && !WayOf(e).IsEmbed():
			if e.SavedIn = gone; !isForgotten(e) {
				next = next.With(m.rested(e))
			}
		case settled[key]:
			m.claim(e, "")
			next = withUnlessSpent(next, m.doneWith(e))
		case wanted[key]:
			next = next.With(m.rested(m.waitingFor(e)))
		case e.SavedAt == 0 || m.Created.Sub(time.Unix(0, e.SavedAt)) < longestWait:
			next = next.With(m.rested(e))
		}
	}
	merged := Merged{Claims: m.claims, IsPartial: r.LacksReadings}
	merged.List, merged.Overflow = trim(append(next, end...), MaxURLs, MaxBytes, func(e *Entry) bool { return e.SavedAt != 0 || isSpent(e) || m.lists[e.Via] })
	merged.Overflow.Count += unlisted
	return merged, m.err
}

// withUnlessSpent leaves out an entry that is nil, or whose tries are used up. One for which secrets were refused stays, and waits for other secrets.
func withUnlessSpent(list List, e *Entry) List {
	if e == nil || isSpent(e) && e.Refused == 0 {
		return list
	}
	return list.With(e)
}

func isSpent(e *Entry) bool { return e.Failures > eagerTries+rareTries }

// doneWith returns what stays of an entry that the crawl has saved, or has found in the collection. It is nil unless another watch waits for it.
func (m *merger) doneWith(e *Entry) *Entry {
	others := slices.DeleteFunc(slices.Clone(e.Waiting), func(rules uint64) bool { return rules == m.Rules })
	if len(others) == 0 {
		return nil
	}
	e.Waiting, e.SavedAt, e.SavedIn, e.Failures, e.Rest, e.Refused = others, cmp.Or(e.SavedAt, m.Created.UnixNano()), "", 0, 0, 0
	return e
}

// waitingFor returns an entry that names the crawl's watch, if it is a link.
func (m *merger) waitingFor(e *Entry) *Entry {
	if m.Rules != 0 && !WayOf(e).IsEmbed() && !slices.Contains(e.Waiting, m.Rules) {
		e.Waiting = append(e.Waiting[max(0, len(e.Waiting)+1-maxWaiting):], m.Rules)
	}
	return e
}

// readOutcomes returns how many failures it had no room for.
func (m *merger) readOutcomes() (unlisted int64) {
	matters := map[Key]bool{}
	for _, ways := range [][]crawl.Entry{m.Queued, m.Aside, m.Skipped, m.BetterWays} {
		for _, way := range ways {
			matters[keyOf(way.URL, false)] = true
		}
	}
	bytes, ledToFile := 0, map[Key]bool{}
	for row, err := range index.Each(m.Index.Rows(m.ctx, index.ByOffset)) {
		if m.err = err; err != nil {
			break
		}
		e := index.Decode(row.Value)
		if e.IsRobots() || e.Name() != e.URL {
			continue
		}
		if m.Retry == nil && (crawl.Entry{Path: e.Hops}).IsSeed() {
			if m.Numbers.Add(e.URL, uint32(e.Seed)); e.Hops == "" && len(m.seedKeys) < maxSeedNumbers {
				m.seedKeys[uint32(e.Seed)] = SeedKey(e.URL)
			}
		}
		if e.Kind == index.KindList && len(m.lists) < maxLists {
			m.lists[strings.Clone(e.URL)] = true
		}
		if e.Worth() == index.Whole && !e.IsHTML() && !strings.HasSuffix(e.Hops, string(crawl.HopLink)) && len(ledToFile) < 4*MaxURLs {
			ledToFile[keyOf(e.Via, false)] = true
		}
		key, failed := keyOf(e.URL, false), archive.IsWorthAnotherTry(&e)
		if !failed && !matters[key] && m.old[key] == nil && m.old[key+1] == nil && m.outcomes[key] == nil {
			continue
		} else if failed && (len(m.failures) == MaxURLs || bytes > MaxBytes) {
			unlisted++
			continue
		}
		o := &outcome{way: crawl.Entry{Path: strings.Clone(e.Hops)}, failed: failed, missing: e.IsError() && !e.NeedsRetry(), html: e.IsHTML(), diverted: e.Worth() == index.Diverted}
		if o.way.Depth = crawl.DepthOf(e.Hops); m.Retry != nil {
			o.way.Depth += m.Retry.DepthOf(uint32(e.Seed))
		}
		if m.outcomes[key] = o; failed {
			o.refused = o.diverted || e.Status == http.StatusUnauthorized || e.Status == http.StatusForbidden
			o.doubted = e.Failure == string(crawl.FailInDoubt)
			o.way = e.Way().InCharset(strings.Clone(e.Charset))
			if o.way.Via = strings.Clone(e.Via); m.Retry != nil {
				o.way.Depth += m.Retry.DepthOf(o.way.Seed)
			}
			m.failures, bytes = append(m.failures, o), bytes+len(e.URL)+len(e.Via)
		}
	}
	m.failures = slices.DeleteFunc(m.failures, func(o *outcome) bool { // A redirect to a download has done its work. One to a page may lead to any notice.
		o.failed = !o.diverted || !ledToFile[keyOf(o.way.URL, false)]
		return !o.failed
	})
	return unlisted
}

// isOpen reports whether a pending request is a GET that the crawl has no record of.
// A page is still open if the crawl has it only as an embed, or only by a longer way.
func (m *merger) isOpen(way crawl.Entry) bool {
	if index.NameOf(crawl.Request{URL: way.URL, Details: way.Details}) != way.URL || way.IsPassed() {
		return false
	}
	o := m.outcomes[keyOf(way.URL, false)]
	return o == nil || !o.failed && (!o.answers(way) || m.Depths >= DepthsMatter && o.liesDeeperThan(way, 0))
}

func (o *outcome) answers(way crawl.Entry) bool { return way.IsEmbed() || !o.html || !o.way.IsEmbed() }

// hasSaved reports whether an entry may leave. A watch's capture always counts. Two kinds of capture by other crawls do not, so
// that the watch looks the URL up first. One is of an embed, since only a watch's capture stays for the earlier page when its crawl
// is deleted or moved. The other is of a page under other seeds, since that crawl may have followed none of its links.
func (m *merger) hasSaved(e *Entry) bool { return !m.HasLeft && m.hadSaved(e) }

// hadSaved is hasSaved, as it was before the crawl left the collection.
func (m *merger) hadSaved(e *Entry) bool {
	o := m.outcomes[keyOf(e.Url, false)]
	if o != nil && m.Depths == DepthsAreOpen && o.liesDeeperThan(WayOf(e), m.Lead) {
		return false
	}
	return o != nil && !o.failed && o.answers(WayOf(e)) && (m.TookUp || !WayOf(e).IsEmbed() && (!o.html || e.Seeds == m.Seeds))
}

// rested counts the crawl among the runs that an entry sits out.
func (m *merger) rested(e *Entry) *Entry {
	if e.Rest > 0 && m.TookUp && m.Owns(e) {
		e.Rest--
	}
	return e
}

// failure returns the entry of a URL that has gone wrong, with one more try counted.
func (m *merger) failure(o *outcome) *Entry {
	e := m.entry(o.way)
	if e == nil {
		return nil
	} else if o.doubted {
		e.DoubtedIn = max(e.DoubtedIn, m.Crawl)
	}
	if e.Refused = 0; o.refused {
		e.Refused = m.Secrets
	}
	switch {
	case o.missing && e.Failures > 0:
		e.Failures += eagerTries + rareTries
	case e.Rest > 0: // It was not due, so a page still leads to it. Its tries count from the last run in which one does.
		e.Failures, e.Rest = 1, 0
	default:
		countTry(e)
	}
	return e
}

func countTry(e *Entry) *Entry {
	if e.Failures++; e.Failures > eagerTries {
		e.Rest = eagerTries<<min(e.Failures-eagerTries-1, rareTries) - 1
	}
	return e
}

// entry returns a new entry for a way, with what the backlog knows of its URL. It returns nil for a seed that is not listed,
// since every run fetches its seeds.
func (m *merger) entry(way crawl.Entry) *Entry {
	way = m.shortestTo(way)
	isSeed := way.IsSeed()
	if m.Retry != nil && !m.Retry.WasSeed(crawl.Entry{Seed: way.Seed}) { // A retry's seeds were links or embeds.
		first := string(crawl.HopLink)
		if m.Retry.WasEmbed(crawl.Entry{Seed: way.Seed}) {
			first += string(crawl.HopEmbed)
		} else if m.Retry.WasLinkedFile(crawl.Entry{Seed: way.Seed}) {
			first = string(crawl.HopFile)
		}
		way.Path, isSeed = first+way.Path, way.Path == ""
		way.Depth = max(way.Depth+m.Lead, crawl.DepthOf(way.Path))
	}
	old := m.old[keyOf(way.URL, way.IsEmbed())].decode()
	if isSeed {
		return old
	}
	e := &Entry{Url: way.URL, Via: way.Via, Path: way.Path, Depth: way.Depth, Charset: way.Details.Get(crawl.Charset), Seeds: m.Seeds, Since: m.Created.UnixNano()}
	if m.Retry == nil {
		e.Seed, e.SeedKey = way.Seed, m.seedKeys[way.Seed]
	}
	if e.FoundIn = m.Crawl; m.HasLeft {
		e.FoundIn = gone
	}
	from := m.originOf(way)
	if e.Crawls = from.crawls; from.page != e.Via {
		e.Page = from.page
	}
	if old == nil {
		return m.waitingFor(e)
	}
	crawls := slices.Compact(slices.Sorted(slices.Values(slices.Concat(old.Crawls, e.Crawls))))
	if old.Depth <= e.Depth {
		if e = old; m.TookUp {
			e.Seeds, e.Seed, e.SeedKey = m.Seeds, way.Seed, cmp.Or(old.SeedKey, m.seedKeys[way.Seed])
		}
	}
	if len(crawls) > maxLacking {
		crawls = slices.Delete(crawls, 1, 1+len(crawls)-maxLacking)
	}
	e.Refused, e.FoundIn, e.SavedIn = old.Refused, old.FoundIn, "" // A further crawl knows of it now.
	e.Failures, e.Rest, e.Crawls, e.Waiting, e.SavedAt, e.DoubtedIn = old.Failures, old.Rest, crawls, old.Waiting, 0, old.DoubtedIn
	return m.waitingFor(e)
}

// An origin is the page from which a way comes, through any redirects and embeds. For an embed, it also names the crawls that have the page.
type origin struct {
	page   string
	crawls []string
}

func (m *merger) originOf(way crawl.Entry) origin {
	last, _ := LastStep(way)
	if !way.IsEmbed() && !last.IsEmbed() {
		return origin{page: way.Via}
	}
	from, known := m.origins[way.Via]
	if !known {
		for step := range m.stepsBack(way) {
			if from.page = step.URL; step.Path != notFetched {
				from.crawls = []string{m.Crawl}
			}
			if listed := m.old[keyOf(step.URL, true)].decode(); listed != nil {
				from = origin{pageOf(listed), append(slices.Clone(listed.Crawls), from.crawls...)}
				break
			}
		}
		m.origins[way.Via] = from
	}
	if !way.IsEmbed() {
		from.crawls = nil
	}
	return from
}

// notFetched is the Path of a step of which the crawl has no record.
const notFetched = "?"

// stepsBack yields the URLs that led to a way, up to the first that is no embed, or that the crawl has not fetched.
func (m *merger) stepsBack(way crawl.Entry) iter.Seq[crawl.Entry] {
	return func(yield func(crawl.Entry) bool) {
		url := way.Via
		for range len(way.Path) {
			e, has, err := m.Index.FindLogged(m.ctx, url)
			if err != nil {
				m.err = err
			}
			if !has {
				yield(crawl.Entry{URL: url, Path: notFetched})
				return
			} else if !yield(crawl.Entry{URL: url, Path: e.Hops}) || !e.IsEmbed() {
				return
			}
			url = strings.Clone(e.Via)
		}
	}
}
