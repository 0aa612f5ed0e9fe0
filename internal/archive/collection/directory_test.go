package collection

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
)

func (s *shelf) pinnedReader() *Reader {
	r := s.reader()
	must(r.Pin(s.ctx))
	return r
}

func TestFindingAllOriginalsOfAURLReadsEachRowAFewTimes(t *testing.T) {
	const days = 1000
	for name, version := range map[string]func(day int) (digest int, isRevisit bool){
		"it never changes":      func(day int) (int, bool) { return 0, day > 0 },
		"no original is there":  func(day int) (int, bool) { return day, true },
		"each original is old":  func(day int) (int, bool) { return day % (days / 2), day >= days/2 },
		"originals are refused": func(day int) (int, bool) { return -1, day%2 == 0 },
	} {
		for _, method := range []string{"", "POST"} {
			s, day, read := newShelf(t, 1), 0, 0
			s.add(1, days, func() string { return "http://a.test/" }, func(e *index.Entry) {
				digest, isRevisit := version(day)
				e.Time, e.Failure, e.Method, e.Digest = time.Date(2005, 1, day, 0, 0, 0, 0, time.UTC), "", method, fmt.Sprint("test:", digest)
				if day++; isRevisit {
					e.Kind = index.KindRevisit
				}
			})
			originals := s.pinnedReader().Originals(func(c *Capture) (bool, error) { read++; return c.Digest != "test:-1", nil })
			for _, c := range s.captures {
				if _, _, err := originals.Of(s.ctx, &c); err != nil {
					t.Fatal(err)
				}
			}
			if read > 20*days {
				t.Errorf("%s %s: %d rows were read for %d captures", name, method, read, days)
			}
		}
	}
}

func TestDirectoriesChangeNoRevisitsOriginal(t *testing.T) {
	for seed := range uint64(3) {
		s := newShelf(t, seed)
		url := func() string { return pick(s, "http://a.test/", "https://a.test/", "http://a.test/?1") }
		for range 5 {
			s.add(1, 60, url, func(e *index.Entry) {
				e.Method, e.Digest = pick(s, "", "", "POST"), fmt.Sprint("test:", s.IntN(40))
				if s.IntN(3) > 0 {
					e.Kind, e.RefersTo = index.KindRevisit, pick(s, "", s.someTime().Format(index.TimeLayout))+"/"+pick(s, "", url())
				}
			})
			s.merge()
		}
		r, isOpen := s.pinnedReader(), func(c *Capture) (bool, error) { return !c.Secret, nil }
		directed, plain, found := r.Originals(isOpen), r.Originals(isOpen), 0
		plain.filter = func(c *Capture) (bool, error) { // It forgets that a search was long.
			plain.directories.SetLimit(0)
			plain.directories.Put("other", true, 1)
			return isOpen(c)
		}
		for _, c := range s.captures {
			want, _, err := plain.Of(s.ctx, &c)
			got, ok, failure := directed.Of(s.ctx, &c)
			if err != nil || failure != nil || got.Crawl != want.Crawl || got.Offset != want.Offset {
				t.Fatalf("seed %d: the original of %+v is %+v (%v), not %+v (%v)", seed, c, want, err, got, failure)
			} else if ok && c.Kind == index.KindRevisit {
				found++
			}
		}
		if found == 0 || directed.directories.Size() == 0 {
			t.Errorf("seed %d: %d originals were found, with %d bytes of directories", seed, found, directed.directories.Size())
		}
	}
}
