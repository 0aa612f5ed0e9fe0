package collection

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

// parallelLookups is how many URLs of a batch are looked up at once.
const parallelLookups = 8

// maxNamesakes bounds the captures that are looked at in each place where the index may have one.
const maxNamesakes = 100

// spanOf covers the captures of all URLs that a replay tool takes for the same as a normalised one.
func spanOf(url string) span {
	prefix := index.URLPrefix(url)
	return span{from: prefix, until: prefix + "~"}
}

// Scan yields the captures from one key of the kind index.ByURL until just before another, or the same backward.
// A key is an index.URLPrefix and a timestamp. The captures of one second come in no certain order.
func (r *Reader) Scan(ctx context.Context, from, until string, backward bool) iter.Seq2[Capture, error] {
	return func(yield func(Capture, error) bool) {
		// A key's captures are yielded together, so that it can go on with other parts if one fails.
		rest := span{from: from, until: until, backward: backward}
		var held []Capture
		flush := func() bool {
			stopped := slices.ContainsFunc(held, func(c Capture) bool { return !yield(c, nil) })
			held = held[:0]
			return !stopped
		}
		err := r.read(ctx, func(parts []indexPart) error {
			held = held[:0]
			// It takes no turns, since its caller may wait for a client.
			return r.scan(ctx, parts, rest, pace{math.MaxInt, rowsPerTurn}, func(row index.Row) (bool, error) {
				if len(held) > 0 && held[0].Key != row.Key {
					if rest = rest.after(held[0].Key); !flush() {
						return false, nil
					}
				}
				held = append(held, detached(row))
				return true, nil
			})
		})
		if err != nil {
			yield(Capture{}, err)
		} else {
			flush()
		}
	}
}

// Each yields the captures of all URLs that a replay tool takes for the same as a normalised one, oldest first.
func (r *Reader) Each(ctx context.Context, url string) iter.Seq2[Capture, error] {
	s := spanOf(url)
	return r.Scan(ctx, s.from, s.until, false)
}

// Latest returns the newest capture of exactly each of some normalised URLs, or names of entries, that a filter keeps. Where there is none, its Crawl is empty.
// The filter is called from several goroutines.
func (r *Reader) Latest(ctx context.Context, urls []string, filter Filter) ([]Capture, error) {
	found := make([]Capture, len(urls))
	return found, r.read(ctx, func(parts []indexPart) error {
		lookups, ctx := contain.WithContext(ctx)
		lookups.SetLimit(parallelLookups)
		for i, url := range urls {
			s, exact := spanOf(index.Named(url).ReplayURL()), index.Named(url).Name()
			s.backward = true
			lookups.Go(func() (err error) {
				found[i], err = r.first(ctx, parts, s, func(a, b *Capture) bool { return a.Time.After(b.Time) }, func(c *Capture) (bool, error) {
					if c.Name() != exact {
						return false, nil
					}
					return filter.keeps(c)
				})
				return err
			})
		}
		return lookups.Wait()
	})
}

// A seeker is Reader.first, or finds the same sooner.
type seeker func(ctx context.Context, parts []indexPart, s span, better func(a, b *Capture) bool, filter Filter) (Capture, error)

// first returns the best of the captures that a filter keeps under the first key in a span that has any.
func (r *Reader) first(ctx context.Context, parts []indexPart, s span, better func(a, b *Capture) bool, filter Filter) (best Capture, err error) {
	err = r.scan(ctx, parts, s, usualPace(), func(row index.Row) (bool, error) {
		if best.Crawl != "" && row.Key != best.Key {
			return false, nil
		}
		c := decode(row)
		keep, err := filter.keeps(&c)
		if keep && (best.Crawl == "" || better(&c, &best)) {
			best = detached(row)
		}
		return true, err
	})
	return best, err
}

// Nearest returns the capture that a filter keeps whose second is nearest to a time, of any URL that a replay tool takes for the same as a
// normalised one. Among equals it prefers that very URL, and then the earlier. So a link to a capture keeps its meaning when others are added.
func (r *Reader) Nearest(ctx context.Context, url string, at time.Time, filter Filter) (best Capture, found bool, err error) {
	return r.nearest(ctx, r.first, spanOf(url), url, at, filter)
}

// Guess is Nearest for the entries that are no captures, since an earlier release has only guessed what their URLs lead to.
func (r *Reader) Guess(ctx context.Context, url string, at time.Time, filter Filter) (best Capture, found bool, err error) {
	s := spanOf(url)
	s.guesses = true
	return r.nearest(ctx, r.first, s, url, at, filter)
}

func (r *Reader) nearest(ctx context.Context, first seeker, s span, url string, at time.Time, filter Filter) (best Capture, found bool, err error) {
	exact := index.Printable(url, "")
	rank := func(c *Capture) int64 {
		seconds := c.Time.Unix() - at.Unix()
		if c.URL == exact {
			return 2 * max(seconds, -seconds)
		}
		return 2*max(seconds, -seconds) + 1
	}
	better := func(a, b *Capture) bool {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), a.Time.Compare(b.Time), cmp.Compare(a.Crawl, b.Crawl), cmp.Compare(a.Offset, b.Offset)) < 0
	}
	middle := s.from + at.UTC().Format(index.TimeLayout)
	err = r.read(ctx, func(parts []indexPart) error {
		best = Capture{}
		for _, half := range []span{{s.from, middle, true, s.guesses}, {middle, s.until, false, s.guesses}} {
			c, err := first(ctx, parts, half, better, filter)
			if err != nil {
				return err
			} else if c.Crawl != "" && (best.Crawl == "" || better(&c, &best)) {
				best = c
			}
		}
		return nil
	})
	return best, err == nil && best.Crawl != "", err
}

// Namesake returns the good capture nearest to a time of a page whose URL differs from one only in session ids and
// tracking parameters. It finds none for a URL that has no such parameter.
func (r *Reader) Namesake(ctx context.Context, url string, at time.Time, filter Filter) (best Capture, found bool, _ error) {
	bare := urlwords.Bare(url)
	if bare == url {
		return best, false, nil
	}
	key := strings.TrimSuffix(index.URLPrefix(bare), " ")
	for _, mark := range []string{" ", "?", "/?", "&", ";"} {
		seen := 0
		for c, err := range r.Scan(ctx, key+mark, key+mark+"~", true) {
			keep := err == nil && c.Status/100 == 2 && c.Name() == c.URL && urlwords.Bare(c.URL) == index.Printable(bare, "")
			if keep {
				keep, err = filter.keeps(&c)
			}
			if err != nil {
				return Capture{}, false, err
			} else if keep && (!found || c.Time.Sub(at).Abs() < best.Time.Sub(at).Abs()) {
				best, found = c, true
			}
			if seen++; seen == maxNamesakes {
				break
			}
		}
	}
	return best, found, nil
}

// Lookup answers a query with the lines of the captures that a filter keeps. It reads no further than the answer needs, also from the middle of a URL's captures.
// A long answer comes in parts: unless rest is nil, it is the query for the next.
func (r *Reader) Lookup(ctx context.Context, q cdx.Query, filter Filter, line func(*Capture) string) (text []byte, rest *cdx.Query, _ error) {
	p := usualPace()
	if q.HasPatterns() {
		p = pace{0, filteredPerTurn}
	} else if q.IsRest() {
		p.free = 0
	}
	var selection cdx.Selection
	err := r.readAll(ctx, func(parts []indexPart) error {
		selection = cdx.Selection{Query: q}
		for _, walk := range q.Walks() {
			enough := selection.Begin(walk)
			err := r.scan(ctx, parts, span{from: walk.From, until: walk.Until, backward: walk.Backward}, p, func(row index.Row) (bool, error) {
				if enough(row.Key) {
					return false, nil
				}
				c := decode(row)
				keep, err := filter.keeps(&c)
				if keep {
					selection.Keep(cdx.Capture{Line: line(&c), Time: c.Time, Offset: c.Offset})
				}
				return true, err
			})
			if err != nil {
				return err
			}
		}
		text = selection.Text()
		return nil
	})
	if next, more := selection.Rest(); more && err == nil {
		rest = &next
	}
	return text, rest, err
}
