package search

// This file decides whether a capture is a change, and which text of it counts.

import (
	"cmp"
	"context"
	"hash/maphash"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/worddiff"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/wire"
)

// The kinds of change, as in api.Change.
const (
	added   = "added"
	changed = "changed"
	gone    = "gone"
	back    = "back"
)

const (
	// mostLookedBack is how many earlier captures of a page are read to find one that is like a later.
	mostLookedBack = 64
	bytesInHand    = 8 << 20
	// What it costs to read a capture's rows, its text, and its record.
	rowsCost, textCost, recordCost = 20 * time.Microsecond, 50 * time.Microsecond, 200 * time.Microsecond
)

// A Side is one of two captures that are compared.
type Side struct {
	collection.Capture
	IsGone bool
	Text   string // as far as it counts. Only a Diff has it

	sighting
	stored *wire.PageVersion
}

// A Change is a capture whose text differs from that of its page's capture before.
type Change struct {
	Kind           string
	Before, After  *Side // Before is nil for a page that was added
	Added, Removed int   // words
}

// A comparer serves one call. It is safe for concurrent use, but computes on one core.
type comparer struct {
	*histories
	watch   *watch
	bodies  segment.Bodies
	cleared *lru.Cache
	seed    maphash.Seed
	core    chan struct{}
	inHand  *semaphore.Weighted // bytes of records
}

func (e Engine) comparerOf(ctx context.Context, c Collection, site []string, pay words.Payer, damaged string) (*comparer, error) {
	w, err := e.watchOf(c.Record.Watch)
	if err != nil {
		return nil, err
	}
	h, err := e.historiesOf(ctx, c, site, pay, damaged)
	return &comparer{h, w, segment.Bodies{Records: c.Captures.Records(ctx), Originals: c.Captures.Originals(nil)}, e.cleared, e.seed, make(chan struct{}, 1), semaphore.NewWeighted(bytesInHand)}, err
}

// compute runs some work in its turn, and pays for it.
func (c *comparer) compute(ctx context.Context, work func()) error {
	c.core <- struct{}{}
	defer func() { <-c.core }()
	began := time.Now()
	if ctx.Err() == nil {
		work()
	}
	return cmp.Or(c.pay(ctx, min(time.Since(began), 5*time.Second)), ctx.Err()) // Beyond that, the process was frozen.
}

// read asks the Viewer about the capture, whatever the sight of its portion.
func (c *comparer) read(ctx context.Context, s sighting) (_ *Side, err error) {
	side := &Side{IsGone: s.isGone(), sighting: s}
	if side.stored, err = s.in.Version(ctx, int(s.version)); err != nil {
		return nil, err
	}
	if err := s.in.eachShown(ctx, int(s.version), s.millis, func(shown *collection.Capture) bool {
		side.Capture = *shown
		return shown.Time.UnixMilli() == s.millis && shown.Crawl != s.member().Crawl
	}); err != nil {
		return nil, err
	} else if side.Crawl != s.member().Crawl || side.Time.UnixMilli() != s.millis {
		return nil, ErrChanged
	}
	side.Entry = index.Decode(string(side.Append(nil))) // A long list must not hold on to a block of the index for each change.
	return side, c.pay(ctx, rowsCost)
}

// last returns the latest of some sightings that is wanted, and answers the same request as a later capture. It may be nil.
func (c *comparer) last(ctx context.Context, earlier []sighting, later *Side, wanted func(sighting) bool) (*Side, error) {
	for i, reads := len(earlier)-1, 0; i >= 0 && reads < mostLookedBack; i-- {
		if !wanted(earlier[i]) {
			continue
		} else if side, err := c.read(ctx, earlier[i]); err != nil || side.Name() == later.Name() {
			return side, err
		}
		reads++
	}
	return nil, nil
}

// changeAt returns the change that the last of some sightings is, without its words. Its Kind is empty if there is none.
//
// A site shows a reader who is signed in other pages than a stranger. So a capture is compared with its like, if the page has any.
func (c *comparer) changeAt(ctx context.Context, history []sighting) (_ Change, err error) {
	earlier := history[:len(history)-1]
	after, err := c.read(ctx, history[len(history)-1])
	if err != nil || after.Method != "" {
		return Change{}, err
	}
	isLike := func(s sighting) bool { return s.isSignedIn() == after.isSignedIn() }
	if !slices.ContainsFunc(earlier, isLike) {
		isLike = anySighting
	}
	before, err := c.last(ctx, earlier, after, isLike)
	switch {
	case err != nil:
	case before == nil:
		if !after.IsGone && !after.IsApart() && after.findsNewPages() {
			return Change{Kind: added, After: after}, nil
		}
	case after.IsGone:
		if !before.IsGone {
			return Change{Kind: gone, Before: before, After: after}, nil
		}
	case before.IsGone:
		if before, err = c.last(ctx, earlier, after, func(s sighting) bool { return isLike(s) && !s.isGone() }); before == nil {
			return Change{Kind: added, After: after}, err
		}
		return Change{Kind: back, Before: before, After: after}, nil
	default:
		if before, err = c.differing(ctx, earlier, isLike, before, after); before != nil {
			return Change{Kind: changed, Before: before, After: after}, err
		}
	}
	return Change{}, err
}

// differing returns the earlier capture from which a later differs, or nil.
//
// The browser may run a page in one crawl and not in the next. So what scripts have built is compared only with what they last built.
func (c *comparer) differing(ctx context.Context, earlier []sighting, isLike func(sighting) bool, before, after *Side) (*Side, error) {
	if string(before.stored.TextHash) == string(after.stored.TextHash) {
		return nil, nil
	}
	now, err := c.textOf(ctx, after)
	if err != nil {
		return nil, err
	}
	then, err := c.textOf(ctx, before)
	if err != nil {
		return nil, err
	} else if before.Digest != after.Digest || after.Digest == "" { // The text of the same PDF may have been cut for its cost.
		if same, err := c.haveSameWords(ctx, then.source, now.source); !same {
			return before, err
		}
	}
	unbuilt := map[uint64]bool{}
	for now.hasBuilt && !then.hasBuilt {
		unbuilt[before.id()] = true
		if before, err = c.last(ctx, earlier, after, func(s sighting) bool { return isLike(s) && !s.isGone() && !unbuilt[s.id()] }); before == nil || len(unbuilt) == mostLookedBack {
			return nil, err
		} else if then, err = c.textOf(ctx, before); err != nil {
			return nil, err
		}
	}
	if !now.hasBuilt {
		return nil, nil
	} else if same, err := c.haveSameWords(ctx, then.built, now.built); !same {
		return before, err
	}
	return nil, nil
}

// A text is what counts of a capture's source, and of the lines that its scripts have built.
type text struct {
	source, built string
	hasBuilt      bool // also if all of that is ignored
}

func (c *comparer) textOf(ctx context.Context, s *Side) (t text, err error) {
	if s == nil || s.IsGone {
		return t, nil
	}
	whole, err := s.in.Text(ctx, int(s.version))
	if err != nil {
		return t, err
	}
	split := len(whole) - int(s.stored.GetBuiltBytes())
	t.source, t.built = strings.TrimSuffix(whole[:split], "\n"), whole[split:]
	r, cost := c.watch.ruleFor(s.URL), textCost
	var body segment.Body
	var hasBody bool
	if segment.Kind(s.stored.Kind) == segment.HTML && (r.within != nil || s.stored.BuiltBytes == nil) {
		size := min(max(s.Length, s.Payload("").Length), segment.RecordLimit(segment.HTML))
		if err := c.inHand.Acquire(ctx, size); err != nil {
			return t, err
		}
		defer c.inHand.Release(size)
		body, hasBody, err = c.bodies.Of(ctx, &s.Capture)
		if cost += recordCost; pack.IsDamage(err) || store.ColdObject(err) != "" {
			hasBody = false // The index's whole text must do.
		} else if err != nil {
			return t, err
		}
	}
	if stop := c.compute(ctx, func() {
		if hasBody && s.stored.BuiltBytes == nil {
			t.source = body.Text(pagetext.Of)
			t.built = built.Beyond(t.source, whole, built.MaxBytes)
		}
		if hasBody && r.within != nil {
			t.source = body.Text(func(response io.Reader) string {
				page, _ := pagetext.Saved(ctx, response, pagetext.Options{Part: r.within}) // Only PDFs can fail.
				return page.Text
			})
		}
		t.hasBuilt = t.built != ""
		t.source, t.built = r.counted(ctx, t.source), r.counted(ctx, t.built)
	}); stop != nil {
		return t, stop
	}
	return t, c.pay(ctx, cost)
}

// haveSameWords is true however the words are spread over lines.
func (c *comparer) haveSameWords(ctx context.Context, a, b string) (same bool, _ error) {
	words := func(text string) (all []string) {
		for _, word := range worddiff.Words(text) {
			all = append(all, word)
		}
		return all
	}
	err := c.compute(ctx, func() { same = a == b || slices.Equal(words(a), words(b)) })
	return same, err
}

// texts returns what counts of two captures. What scripts have built is left out if only one of two pages has any.
func (c *comparer) texts(ctx context.Context, before, after *Side, withAllBuilt bool) (_, _ string, err error) {
	then, err := c.textOf(ctx, before)
	if err != nil {
		return "", "", err
	}
	now, err := c.textOf(ctx, after)
	if then.hasBuilt != now.hasBuilt && before != nil && !before.IsGone && !after.IsGone && !withAllBuilt {
		then.built, now.built = "", ""
	}
	return built.Join(then.source, then.built), built.Join(now.source, now.built), err
}
