package frontier

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A reference is the obvious frontier.
type reference struct {
	seen    map[string]bool
	pending map[string][]crawl.Entry // by host, the taken included
	used    map[string]Usage         // by domain
}

func (r reference) clone() reference {
	c := reference{maps.Clone(r.seen), map[string][]crawl.Entry{}, maps.Clone(r.used)}
	for host, entries := range r.pending {
		c.pending[host] = slices.Clone(entries)
	}
	return c
}

func (r reference) add(e crawl.Entry) {
	if host := weburl.Host(e.URL); !r.seen[e.URL] {
		r.seen[e.URL], r.pending[host] = true, append(r.pending[host], e)
	}
}

func (r reference) count() (n int64) {
	for _, entries := range r.pending {
		n += int64(len(entries))
	}
	return n
}

// A machine applies random calls and faults to a frontier and its reference.
type machine struct {
	*holder
	t       *rapid.T
	random  *rand.Rand
	dir     string
	objects *storetest.Store
	faulty  *storetest.Store
	sites   int
	pages   int
	rescues int                  // the room for them
	ways    map[crawl.Entry]bool // all that were found, if URLs may come out in any order
	files   bool                 // every third URL is named like a file

	now, committed reference
	taken          []Item
	unsettled      bool            // links were unsieved just before the latest Take
	isTaken        map[string]bool // by URL

	inFlight *PendingCommit
	atCommit reference
	floor    string // a commit may not newly name an object up to this one
	swept    bool   // the collector may have taken objects that were never committed
}

func TestBehavesLikeTheObviousFrontier(t *testing.T) { checkAgainstReference(t, false, false) }

// A filed link is admitted after later ones, so here a URL may come out at any place in its host's queue, and by any of its ways.
func TestBehavesLikeTheObviousFrontierWhileLinksAreFiled(t *testing.T) {
	checkAgainstReference(t, true, false)
}

// Embeds take the places of links here, and links to files become tickets, so the order is not checked either.
func TestBehavesLikeTheObviousFrontierWhileLinkedFilesAreEmbedded(t *testing.T) {
	checkAgainstReference(t, false, true)
}

func checkAgainstReference(t *testing.T, large, files bool) {
	dir, mostSteps := t.TempDir(), 400
	if (large || files) && !long.Wanted() {
		mostSteps = 60
	}
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			pool := newPool(t, dir, rapid.SampledFrom([]int64{8 << 10, 32 << 10, 256 << 10, 64 << 20}).Draw(t, "memory"))
			defer pool.Close()
			pool.setDiskLimit(rapid.SampledFrom([]int64{16 << 10, 1 << 30}).Draw(t, "disk"))
			m := &machine{
				t: t, dir: dir, objects: storetest.New(), isTaken: map[string]bool{},
				random:    rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
				sites:     rapid.SampledFrom([]int{1, 3, 40, 1000}).Draw(t, "sites"),
				rescues:   rapid.SampledFrom([]int{0, 200}).Draw(t, "rescues"),
				committed: reference{map[string]bool{}, map[string][]crawl.Entry{}, map[string]Usage{}},
			}
			if large {
				pool.makeAllLarge()
				pool.reachPieces, pool.lapPieces = m.random.IntN(2)*8, 1+m.random.IntN(20)
			}
			if m.files = files; large || files {
				m.ways = map[crawl.Entry]bool{}
			}
			m.now, m.faulty = m.committed.clone(), m.objects.View(nil)
			m.holder = newHolder(t, pool, m.faulty)
			m.collector = m.objects
			defer func() { m.Close() }()
			for range rapid.IntRange(1, mostSteps).Draw(t, "steps") {
				m.step()
			}
			m.finish()
		})
	})
}

func (m *machine) step() {
	switch n := m.random.IntN(100); {
	case n < 25:
		m.addPage()
	case n < 27:
		m.addSeed()
	case n < 45:
		m.takeSome()
	case n < 50:
		m.postponeSome()
	case n < 60:
		m.doSome()
	case n < 76:
		m.advanceCommit()
	case n < 84:
		synctest.Wait()
	case n < 92:
		time.Sleep([]time.Duration{time.Millisecond, 20 * time.Millisecond, 2 * time.Second, 40 * time.Second}[m.random.IntN(4)])
	case n < 94:
		m.crash()
	case n < 97:
		m.changeFaults()
	case n < 99:
		m.spoilCache()
	default:
		m.collectWithoutGrace()
	}
	stats := m.Stats()
	if m.swept && errors.Is(stats.Err, ErrLost) {
		m.crash()
		return
	}
	want := m.now.count()
	// A ticket stays pending beside the embed of its URL.
	if stats.Err != nil || stats.Pending > want && !m.files || stats.Unsieved == 0 && stats.Pending < want || stats.Exhausted && want > 0 {
		m.t.Fatalf("%+v, with %d pending in the reference", stats, want)
	}
}

func (m *machine) someURL() string {
	page := m.pages
	if m.random.IntN(2) == 0 {
		m.pages++
	} else {
		page = m.random.IntN(m.pages + 1)
	}
	site := page * 7919 % m.sites
	url := pageURL(site*(page%2), page) // Half are on one host.
	if m.files && page%3 == 0 {
		url += ".jpg"
	}
	return url
}

func (m *machine) addPage() {
	from := crawl.Entry{URL: m.someURL(), Path: "LE"[m.random.IntN(3):], Depth: m.random.Uint32N(9), Seed: m.random.Uint32N(3)}
	var links crawl.LinksBuilder
	for range m.random.IntN(1 + m.random.IntN(150)) {
		url, hop := m.someURL(), crawl.Hop("LER"[m.random.IntN(3)])
		if m.ways == nil && m.now.seen[url] && from.Child(url, hop).IsEmbed() {
			hop = crawl.HopLink // An embed could change the order.
		}
		links.Add([]byte(url), hop)
		m.found(from.Child(url, hop))
	}
	m.Add(from, links.Links())
}

func (m *machine) found(e crawl.Entry) {
	if m.now.add(e); m.ways != nil {
		m.ways[e] = true
	}
}

func (m *machine) addSeed() {
	e := crawl.Entry{URL: m.someURL(), Seed: m.random.Uint32N(3)}
	m.found(e)
	m.Seed([]crawl.Entry{e})
}

// takeRescued has the sieve rescue some URLs, or none.
func (m *machine) takeRescued(room int) {
	for _, item := range m.Rescued(room) {
		if m.isTaken[item.URL] || !goesEarly(item.Entry) && !item.Details.Has(crawl.Due) {
			m.t.Fatalf("%+v was rescued", item.Entry)
		}
		m.taken, m.isTaken[item.URL] = append(m.taken, item), true
	}
}

func (m *machine) takeSome() {
	for _, host := range m.hosts() {
		if m.random.IntN(2) == 0 {
			continue
		}
		m.unsettled = m.Stats().Unsieved > 0
		items := m.take(host, 1+m.random.IntN(20))
		m.takeRescued(m.rescues)
		m.noteTaken(items)
	}
}

func (m *machine) noteTaken(items []Item) {
	for _, item := range items {
		m.checkNext(item)
		m.taken, m.isTaken[item.URL] = append(m.taken, item), true
	}
}

func goesEarly(e crawl.Entry) bool { return e.Path != "" && !strings.HasSuffix(e.Path, "L") }

// checkNext expects the host's oldest embed or target, or else its oldest URL. In a spilled
// frontier, the oldest embed and the oldest target may pass each other, and a link may pass those that are yet to be sieved.
func (m *machine) checkNext(item Item) {
	queue := slices.DeleteFunc(slices.Clone(m.now.pending[weburl.Host(item.URL)]), func(e crawl.Entry) bool { return m.isTaken[e.URL] })
	if m.ways != nil {
		if !m.ways[item.Entry] && item.Details.Get(crawl.PutOff) == "" || !slices.ContainsFunc(queue, item.hasURLOf) {
			m.t.Fatalf("took %+v, which is not pending or was not found so", item.Entry)
		}
		return
	}
	at, want := slices.Index(queue, item.Entry), max(slices.IndexFunc(queue, goesEarly), 0)
	isAlike := func(e crawl.Entry) bool { return strings.HasSuffix(e.Path, item.Path[len(item.Path)-1:]) }
	isFirst := goesEarly(item.Entry) && at == slices.IndexFunc(queue, isAlike) ||
		m.unsettled && at == slices.IndexFunc(queue, func(e crawl.Entry) bool { return !goesEarly(e) })
	if at != want && !(m.Stats().Spilled && at >= 0 && isFirst) {
		m.t.Fatalf("took %+v, at place %d in its queue; want place %d", item.Entry, at, want)
	}
}

// postponeSome also lets those come back that are due.
func (m *machine) postponeSome() {
	m.Recall(Recall{Now: time.Now(), Places: map[Line]int{1: m.random.IntN(3)}})
	for _, host := range m.hosts() {
		elsewhere := func(item Item) bool { return weburl.Host(item.URL) != host }
		items, note := slices.DeleteFunc(slices.Clone(m.taken), elsewhere), fmt.Sprint(host, m.random.Int())
		p := Postponement{Class(m.random.IntN(Classes)), time.Duration(m.random.IntN(3)) * time.Second, Line(m.random.IntN(3))}
		if m.random.IntN(3) > 0 || !m.Postpone(host, items, p, []byte(note)) {
			continue
		}
		m.taken = slices.DeleteFunc(m.taken, func(item Item) bool { return !elsewhere(item) })
		for _, item := range items {
			delete(m.isTaken, item.URL)
		}
		m.unsettled = m.Stats().Unsieved > 0
		taken, _ := m.Take(host, 1)
		m.takeRescued(m.rescues)
		if len(taken) > 0 && p.Wait > 0 {
			m.t.Fatalf("%s is postponed, and gives %s", host, taken[0].URL)
		}
		m.noteTaken(taken) // A host that need not wait may be back already.
	}
}

func (i Item) hasURLOf(e crawl.Entry) bool { return e.URL == i.URL }

func (m *machine) doSome() {
	m.taken = slices.DeleteFunc(m.taken, func(item Item) bool {
		if m.random.IntN(3) == 0 {
			return false
		}
		domain, used := crawl.RegisteredDomain(weburl.Host(item.URL)), Usage{1, m.random.Int64N(1000)}
		m.Charge(item, used)
		m.now.used[domain] = m.now.used[domain].plus(used)
		if m.Done(item); m.random.IntN(20) == 0 {
			m.checkUsage(domain)
		}
		delete(m.isTaken, item.URL)
		m.remove(item)
		return true
	})
}

// checkUsage reports whether the frontier knew it.
func (m *machine) checkUsage(domain string) bool {
	d := m.OpenDomain(domain)
	defer m.ReleaseDomain(d)
	time.Sleep(50 * time.Millisecond)
	used, known := m.UsedBy(d)
	if known && used != m.now.used[domain] {
		m.t.Fatalf("%s has used %v, want %v", domain, used, m.now.used[domain])
	}
	return known
}

func (m *machine) remove(item Item) {
	host := weburl.Host(item.URL)
	i := slices.IndexFunc(m.now.pending[host], item.hasURLOf)
	m.now.pending[host] = slices.Delete(m.now.pending[host], i, i+1)
}

// advanceCommit makes a commit, or tries to commit the one that is in flight.
func (m *machine) advanceCommit() {
	if m.inFlight == nil {
		if !m.Stats().Dirty && (len(m.now.seen) != len(m.committed.seen) || m.now.count() != m.committed.count()) {
			m.t.Fatalf("not dirty, though it differs from the last commit")
		}
		m.inFlight, m.atCommit = m.BeginCommit(m.random.IntN(8) == 0), m.now.clone()
		if seen := int64(len(m.now.seen)); m.inFlight.Discovered > seen || m.inFlight.Discovered < seen-m.now.count() {
			m.t.Fatalf("discovered %d, with %d seen and %d pending", m.inFlight.Discovered, seen, m.now.count())
		}
		return
	}
	data, err := m.inFlight.Finish(context.Background())
	switch {
	case errors.Is(err, storetest.ErrInjected):
	case m.swept && errors.Is(err, ErrLost), slices.ContainsFunc(m.inFlight.Fresh, func(name string) bool { return name <= m.floor }):
		m.crash()
	case err != nil:
		m.t.Fatalf("Finish: %v", err)
	default:
		m.record(m.inFlight, data)
		m.inFlight, m.committed = nil, m.atCommit
	}
}

func (m *machine) crash() {
	m.reopen()
	m.now, m.inFlight, m.taken, m.swept = m.committed.clone(), nil, nil, false
	clear(m.isTaken)
}

func (m *machine) changeFaults() {
	var mu sync.Mutex
	random, failPercent := rand.New(rand.NewPCG(m.random.Uint64(), 0)), []int{0, 0, 20, 100}[m.random.IntN(4)]
	m.faulty.SetHook(func(storetest.Call) (fault storetest.Fault) {
		mu.Lock()
		defer mu.Unlock()
		fault.Delay = time.Duration(random.IntN(10)) * time.Millisecond
		if random.IntN(100) < failPercent {
			fault.Err, fault.Lands = storetest.ErrInjected, random.IntN(2) == 0
		}
		return fault
	})
}

// spoilCache removes, shortens and overwrites files. They may be evicted meanwhile.
func (m *machine) spoilCache() {
	paths, _ := filepath.Glob(filepath.Join(m.dir, "*"))
	for _, path := range paths {
		switch m.random.IntN(4) {
		case 0:
			os.Remove(path)
		case 1:
			os.Truncate(path, m.random.Int64N(200))
		case 2:
			if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				file.WriteAt([]byte("spoilt"), m.random.Int64N(500))
				file.Close()
			}
		}
	}
}

func (m *machine) collectWithoutGrace() {
	m.floor, m.swept = objectName(m.names.Load()), true
	for _, o := range m.objects.Objects() {
		if o.Name <= m.floor && !m.named[o.Name] {
			m.objects.Delete(context.Background(), o.Name)
		}
	}
}

// finish checks that exactly the pending URLs come out, and that all are remembered.
func (m *machine) finish() {
	m.faulty.SetHook(nil)
	if m.inFlight != nil {
		m.advanceCommit()
	}
	if m.swept || m.random.IntN(2) == 0 {
		m.crash()
	}
	for m.takeRescued(0); len(m.taken) > 0; {
		m.doSome()
	}
	m.unsettled = m.Stats().Unsieved > 0
	m.drain(func(item Item) {
		m.checkNext(item)
		m.remove(item)
	})
	m.commit()
	m.reopen()
	for domain := range m.now.used {
		for tries := 0; !m.checkUsage(domain); tries++ {
			if tries == 100 {
				m.t.Fatalf("the usage of %s stays unknown", domain)
			}
		}
	}
	m.Add(crawl.Entry{}, linksOf(slices.Collect(maps.Keys(m.now.seen))...))
	m.drain(func(item Item) { m.t.Fatalf("%s was admitted again", item.URL) })
	m.drainAgain()
	if stats := m.Stats(); stats.Err != nil || m.PendingEmbeds() != 0 || stats.Postponed != [Classes]int64{} || m.now.count() > 0 || m.discovered != int64(len(m.now.seen)) {
		m.t.Fatalf("%+v: %d URLs were lost, and %d of %d discovered", stats, m.now.count(), m.discovered, len(m.now.seen))
	}
}
