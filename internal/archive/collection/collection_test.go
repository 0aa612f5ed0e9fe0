package collection

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A shelf is a collection without a ledger, and all that it should hold.
type shelf struct {
	*rand.Rand
	ctx         context.Context
	store       *storetest.Store
	manifests   map[string]archive.Manifest
	tables      []*wire.CollectionTable
	memberships map[string]*wire.Membership
	captures    []Capture
	clock       time.Time // unless it is zero, the time of the last capture
	stopped     bool      // the clock
}

func newShelf(t testing.TB, seed uint64) *shelf {
	return &shelf{Rand: rand.New(rand.NewPCG(seed, 0)), ctx: t.Context(), store: storetest.New(), manifests: map[string]archive.Manifest{}, memberships: map[string]*wire.Membership{}}
}

func (s *shelf) someTime() time.Time {
	if !s.clock.IsZero() {
		if !s.stopped {
			s.clock = s.clock.Add(time.Millisecond)
		}
		return s.clock
	}
	return time.Date(2026, 12, 31, 23, 59, 0, 0, time.UTC).Add(time.Duration(s.IntN(120_000)) * time.Millisecond)
}

func (s *shelf) someURL() string {
	return fmt.Sprintf("http://%s.test/%d", pick(s, "news", "www.news", "sport.news", "other"), s.IntN(1+s.IntN(1+s.IntN(200))))
}

func pick[T any](s *shelf, among ...T) T { return among[s.IntN(len(among))] }

// add makes a crawl of some sealed files, each of so many entries.
func (s *shelf) add(files, entries int, url func() string, changes ...func(*index.Entry)) {
	id := fmt.Sprintf("%021d", len(s.manifests))
	m := archive.Manifest{Crawl: id, Head: &wire.Head{Position: &wire.Position{}}}
	base := m.Size()
	for file := range files {
		start := int64(file * entries)
		var encoded []byte
		for i := range entries {
			e := index.Entry{URL: url(), Time: s.someTime(), Status: pick[int64](s, 200, 200, 404), MIME: "text/html", Title: pick(s, "Flood WARNING", "Flood", "Élection"), Length: 1}
			if s.IntN(20) == 0 {
				e.Failure = "timeout"
			}
			for _, change := range changes {
				change(&e)
			}
			encoded = e.Append(encoded)
			if e.Offset = base + start + int64(i); e.Failure == "" {
				s.captures = append(s.captures, Capture{Entry: e, Key: e.URLKey(), Crawl: id, Secret: len(s.manifests)%2 == 0})
			}
		}
		batch := index.NewBatch(base + start)
		must(0, batch.Add(base+start, base+start+int64(entries), encoded))
		root := must(index.NewWriter(s.ctx, s.store, fmt.Sprint(id, "-", file), func(work func()) { work() }).Write(batch.AllRows()...))
		m.Files = append(m.Files, &wire.SealedFile{Start: start, Length: int64(entries), Index: root})
	}
	size := int64(files * entries)
	m.Head.SealedBytes, m.Head.Position.ArchiveBytes = size, size
	s.memberships[id] = &wire.Membership{Now: &wire.Member{Crawl: id, Urls: size, Bytes: size, Ended: s.someTime().UnixNano(), Secret: len(s.manifests)%2 == 0}}
	s.manifests[id] = m
}

func (s *shelf) archives(id string) archive.Source {
	return func(context.Context) (archive.Manifest, error) { return s.manifests[id], nil }
}

func (s *shelf) merger() Merger {
	return Merger{s.store, archive.NewIndex(s.store, 1<<20), s.archives, func(work func()) { work() }}
}

func (s *shelf) merge() {
	for _, m := range Due(time.Now(), s.tables, s.memberships, func(string) bool { return false }) {
		table := must(s.merger().Merge(s.ctx, fmt.Sprint("table-", s.Uint64()), m))
		s.tables = append(slices.DeleteFunc(slices.Clone(s.tables), func(t *wire.CollectionTable) bool { return slices.Contains(m.Tables, t) }), table)
		maps.DeleteFunc(s.memberships, func(id string, _ *wire.Membership) bool { return m.Crawls[id] != nil })
	}
}

func (s *shelf) remove(id string, strike bool) {
	s.captures = slices.DeleteFunc(s.captures, func(c Capture) bool { return c.Crawl == id })
	s.memberships[id] = &wire.Membership{Indexed: &wire.Member{Crawl: id}}
	if strike {
		for i, table := range s.tables {
			s.tables[i] = must(s.merger().Strike(s.ctx, table, map[string]*wire.Membership{id: s.memberships[id]}))
		}
		s.tables = slices.DeleteFunc(s.tables, func(t *wire.CollectionTable) bool { return t == nil })
		delete(s.memberships, id)
	}
}

func (s *shelf) reader() *Reader {
	return NewReader(archive.NewIndex(s.store, 1<<26), func(context.Context, string) (*wire.CollectionManifest, error) {
		return &wire.CollectionManifest{Tables: s.tables, Memberships: slices.Collect(maps.Values(s.memberships))}, nil
	}, s.archives, 0)
}

func someShelves(t *testing.T, test func(*testing.T, *shelf, *Reader)) {
	seeds := uint64(1)
	if long.Wanted() {
		seeds = 3
	}
	for seed := range seeds {
		s := newShelf(t, seed)
		for i := range 40 {
			s.add(1+s.IntN(3), 1+s.IntN(1+s.IntN(1+s.IntN(1500))), s.someURL)
			if s.merge(); i%5 == 4 {
				s.remove(fmt.Sprintf("%021d", s.IntN(i)), s.IntN(2) == 0)
			}
		}
		s.add(2, 3000, s.someURL) // which has many blocks, and stays by itself
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, s, s.reader()) })
	}
}

func line(c *Capture) string {
	return fmt.Sprintf("%s {\"url\": %q, \"status\": \"%d\", \"offset\": \"%d\", \"filename\": %q}\n", c.Key[1:], c.URL, c.Status, c.Offset, c.Crawl)
}

func open(c *Capture) (bool, error) { return !c.Secret, nil }

// lookUp returns all the parts of an answer.
func (s *shelf) lookUp(r *Reader, q cdx.Query, filter Filter) (all []byte) {
	for rest := &q; rest != nil; {
		text, next, err := r.Lookup(s.ctx, *rest, filter, line)
		all, rest = append(all, must(text, err)...), next
	}
	return all
}

func TestALookupWithoutALimitGivesEveryCaptureOnce(t *testing.T) {
	s := newShelf(t, 1)
	for range 3 {
		s.add(1, 4000, func() string { return "http://news.test/" })
	}
	var want []string
	for _, c := range s.captures {
		want = append(want, line(&c))
	}
	slices.Sort(want)
	for _, order := range []string{"", "reverse"} {
		text := s.lookUp(s.reader(), must(cdx.Params{URL: "news.test", Sort: order}.Query()), nil)
		if got := slices.Sorted(strings.Lines(string(text))); !slices.Equal(got, want) {
			t.Errorf("sort=%s gives %d lines for %d captures", order, len(got), len(want))
		}
	}
}

func TestALookupGivesWhatReadingEveryCaptureWould(t *testing.T) {
	someShelves(t, func(t *testing.T, s *shelf, r *Reader) {
		stamp := func() string {
			digits := strings.Replace(s.someTime().Format("20060102150405.000"), ".", "", 1)
			return pick(s, "", "", digits, digits[:14], digits[:13], digits[:4], "1999", "99999999")
		}
		for range 150 {
			params := cdx.Params{
				URL: s.someURL(), Match: pick(s, "", "", "", "", "", "prefix", "host", "domain"), From: pick(s, "", stamp()), To: pick(s, "", stamp()), Closest: stamp(),
				Sort: pick(s, "", "reverse"), Limit: pick(s, 1, 2, 7, 100, 1000, 2500), Filters: pick(s, nil, nil, nil, []string{"=status:404"}),
			}
			want := cdx.Selection{Query: must(params.Query())}
			from, until := want.Query.Keys()
			for _, c := range s.captures {
				if from <= c.Key && c.Key < until && !c.Secret {
					want.Keep(cdx.Capture{Line: line(&c), Time: c.Time, Offset: c.Offset})
				}
			}
			if got := s.lookUp(r, want.Query, open); string(got) != string(want.Text()) {
				t.Fatalf("%+v gives\n%.1000s\nand not\n%.1000s", params, got, want.Text())
			}
		}
	})
}

func TestTheLatestAndTheNearestCaptureAreFound(t *testing.T) {
	someShelves(t, func(t *testing.T, s *shelf, r *Reader) {
		for range 100 {
			url, at := s.someURL(), s.someTime()
			var latest time.Time
			nearest, prefix := int64(-1), index.URLPrefix(url)
			distance := func(c Capture) int64 { return max(c.Time.Unix()-at.Unix(), at.Unix()-c.Time.Unix()) }
			for _, c := range s.captures {
				if !c.Secret && c.URL == url && c.Time.After(latest) {
					latest = c.Time
				}
				if !c.Secret && strings.HasPrefix(c.Key, prefix) && (nearest < 0 || distance(c) < nearest) {
					nearest = distance(c)
				}
			}
			if got := must(r.Latest(s.ctx, []string{"http://nowhere.test/", url}, open)); got[0].Crawl != "" || !got[1].Time.Equal(latest) {
				t.Errorf("the latest of %s is from %v, and not %+v", url, latest, got)
			}
			if got, found, err := r.Nearest(s.ctx, url, at, open); err != nil || found != (nearest >= 0) || found && distance(got) != nearest {
				t.Errorf("the nearest of %s to %v is %d s away, and not %+v: %v", url, at, nearest, got, err)
			}
		}
	})
}

func TestASearchFindsEveryPageWithItsWordsOnSomePartOfTheAnswer(t *testing.T) {
	someShelves(t, func(t *testing.T, s *shelf, r *Reader) {
		for words, title := range map[string]string{"warning sport flood": "Flood WARNING", "SPORT éLECTION": "Élection", "https://www.sport élection": "Élection"} {
			want, got := map[string]bool{}, map[string]bool{}
			for _, c := range s.captures {
				if !c.Secret && c.Status == 200 && c.Title == title && strings.Contains(c.URL, "sport") {
					want[c.URL] = true
				}
			}
			before := time.Date(3000, 1, 1, 0, 0, 0, 0, time.UTC)
			for q := (PageQuery{Words: words, Limit: 20}); ; {
				found, next, err := r.Pages(s.ctx, q, open)
				if err != nil || len(found) > q.Limit || !slices.IsSortedFunc(found, func(a, b Capture) int { return b.Time.Compare(a.Time) }) {
					t.Fatalf("%+v: %v, %v", q, found, err)
				}
				for _, c := range found {
					if c.Time.After(before) {
						t.Fatalf("a page of %v follows one of %v", c.Time, before)
					}
					got[c.URL], before = c.Title == title, c.Time
				}
				if q.Cursor = next; next == "" {
					break
				}
			}
			if !maps.Equal(got, want) || len(want) == 0 {
				t.Errorf("%q finds %d URLs of %d", words, len(got), len(want))
			}
		}
	})
}

func TestASearchIgnoresCaseInAnyScript(t *testing.T) {
	for _, pair := range [][2]string{{"ΕΚΛΟΓΕΣ", "εκλογες"}, {"εκλογες", "ΕΚΛΟΓΕΣ"}, {"IĞDIR", "Iğdır"}, {"İzmir", "izmir"}} {
		s := newShelf(t, 1)
		s.add(1, 10, s.someURL, func(e *index.Entry) { e.Title = pair[0] })
		if found, _, err := s.reader().Pages(s.ctx, PageQuery{Words: pair[1], Limit: 1}, nil); len(found) == 0 {
			t.Errorf("%s does not find %s: %v", pair[1], pair[0], err)
		}
	}
}

func TestThePagesOfACrawlThatIsTooLargeToSortComeOnceEachAndNewestFirst(t *testing.T) {
	s, n := newShelf(t, 1), 0
	s.clock = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	s.add(2, sortedURLs+100, func() string { n++; return fmt.Sprint("http://news.test/", n) })
	s.add(1, 100, func() string { n++; return fmt.Sprint("http://news.test/", n) })
	var want, got []string
	for _, c := range slices.Backward(s.captures) {
		if c.Status == 200 {
			want = append(want, c.URL)
		}
	}
	for q, r := (PageQuery{Limit: 5000}), s.reader(); ; {
		found, next, err := r.Pages(s.ctx, q, nil)
		for _, c := range must(found, err) {
			got = append(got, c.URL)
		}
		if q.Cursor = next; next == "" {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("it lists %d pages of %d, or in another order", len(got), len(want))
	}
}

func TestALookupGivesAllCapturesOfOneSecondHoweverLongTheirLines(t *testing.T) {
	s := newShelf(t, 1)
	s.clock, s.stopped = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), true
	url := "http://news.test/?sid=" + strings.Repeat("a", 4000)
	s.add(1, 1500, func() string { return url })
	for _, order := range []string{"", "reverse"} {
		lines := slices.Sorted(strings.Lines(string(s.lookUp(s.reader(), must(cdx.Params{URL: url, Sort: order}.Query()), nil))))
		if all := len(lines); all != len(s.captures) || len(slices.Compact(lines)) != all {
			t.Errorf("sort=%s gives %d lines for %d captures", order, all, len(s.captures))
		}
	}
}

func TestOneCaptureOfAFrontPageCostsNoMoreThanOneOfAnArticle(t *testing.T) {
	const front = "http://news.test/"
	s := newShelf(t, 1)
	for range 4 {
		s.add(1, 9000, func() string { return front })
	}
	s.merge()
	for name, params := range map[string]cdx.Params{"oldest": {}, "newest": {Sort: "reverse"}, "nearest": {Closest: "2027"}, "first of a year": {From: "2027"}} {
		params.URL, params.Limit = front, 1
		before := s.store.Stats()
		text := s.lookUp(s.reader(), must(params.Query()), nil)
		if read := s.store.Stats().GetBytes - before.GetBytes; read > s.tables[0].Root.Offset/20 || len(text) == 0 {
			t.Errorf("the %s took %d bytes of %d: %s", name, read, s.tables[0].Root.Offset, cmp.Or(string(text), "none"))
		}
	}
}

func TestALookupWaitsForSealingRatherThanHoldTooManyEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShelf(t, 1)
		s.add(1, 100, s.someURL)
		o, id := &opener{index: archive.NewIndex(s.store, 1<<20), archives: s.archives}, s.captures[0].Crawl
		o.unsealed.Store(maxUnsealed)
		head := s.manifests[id].Head
		head.Position.EntryBytes, head.SealedBytes = 1, 0
		if _, err := o.open(s.ctx, s.memberships[id].Now); !errors.Is(err, ErrBehind) {
			t.Errorf("one unsealed crawl too many: %v", err)
		}
		head.SealedBytes = head.Position.ArchiveBytes
		must(o.open(s.ctx, s.memberships[id].Now))

		r, calls := s.reader(), 0
		r.source = func(context.Context, string) (*wire.CollectionManifest, error) {
			calls++
			return &wire.CollectionManifest{Memberships: slices.Repeat([]*wire.Membership{s.memberships[id]}, max(1, (3-calls)*(maxParts+1)))}, nil
		}
		if found := must(r.Latest(s.ctx, []string{s.captures[0].URL}, nil)); found[0].Crawl != id || calls != 3 {
			t.Errorf("after %d manifests it found %+v", calls, found)
		}
	})
}

// Which table fails first depends on where a scan goes on, and on what the cache has by then.
func TestALookupHasTheIndexMadeAgainHoweverManyTablesAreDamaged(t *testing.T) {
	for seed := range uint64(200) {
		s := newShelf(t, seed)
		for i := range 1 + s.IntN(12) {
			s.tables = append(s.tables, &wire.CollectionTable{Name: fmt.Sprint(i)})
		}
		r, overtaken := s.reader(), s.IntN(2) == 0
		r.source = func(_ context.Context, damaged string) (*wire.CollectionManifest, error) {
			if damaged != "" { // A merge may just have taken that one, so that the others stay.
				s.tables = slices.DeleteFunc(s.tables, func(t *wire.CollectionTable) bool { return t.Name == damaged || !overtaken })
				overtaken = false
			}
			return &wire.CollectionManifest{Tables: s.tables}, nil
		}
		err := r.read(s.ctx, func(parts []indexPart) error {
			if len(parts) == 0 {
				return nil
			}
			return unread{&DamagedTable{pick(s, parts...).(tablePart).Name, pack.ErrDamaged}}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func FuzzNoCursorBreaksASearch(f *testing.F) {
	s := newShelf(f, 1)
	for range 5 {
		s.add(2, 20, s.someURL)
		s.merge()
	}
	for _, m := range s.memberships {
		f.Add(index.NumberKey(index.NumberKey("", ^m.Now.Ended)+m.Now.Crawl, -300))
	}
	f.Add("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff")
	r := s.reader()
	f.Fuzz(func(t *testing.T, cursor string) {
		found, _, err := r.Pages(t.Context(), PageQuery{Cursor: base64.RawURLEncoding.EncodeToString([]byte(cursor)), Limit: 10}, nil)
		if err != nil && !errors.Is(err, ErrCursor) || slices.ContainsFunc(found, func(c Capture) bool { return c.Key < pages+cursor }) {
			t.Errorf("%v: %v", found, err)
		}
	})
}
