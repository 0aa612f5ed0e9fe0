package search

// This file decides whether a capture is a change.

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/sys/lru"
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
	counts *text // nil until it is needed
}

// request is the same for a page and for the page behind its notice. Which pages of a site meet the notice differs from crawl to crawl.
func (s *Side) request() string {
	if s.IsBehindNotice() {
		return s.URL
	}
	return s.Name()
}

// isCut is true if the end of the capture, or of its text, is missing.
func (s *Side) isCut() bool { return s.Truncated != "" || s.stored.Unread }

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

func (e Engine) comparerOf(ctx context.Context, c Collection, site urlSet, pay words.Payer, damaged string) (*comparer, error) {
	w, err := e.watchOf(c.Record.Watch)
	if err != nil {
		return nil, err
	}
	h, err := e.historiesOf(ctx, c, site, pay, damaged)
	// It takes seconds to be sure of damage, so a call waits for that only once. Sound records are still read.
	return &comparer{h, w, segment.Bodies{Records: c.Captures.Records(ctx).NeedingAll(), Originals: c.Captures.Originals(nil)}, e.cleared, e.seed, make(chan struct{}, 1), semaphore.NewWeighted(bytesInHand)}, err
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
		} else if side, err := c.read(ctx, earlier[i]); err != nil || side.request() == later.request() {
			return side, err
		}
		reads++
	}
	return nil, nil
}

// isNotice reports whether a capture's crawl has later got another page behind it.
func (c *comparer) isNotice(ctx context.Context, s *Side, later []sighting) (bool, error) {
	for _, next := range later[:min(len(later), mostLookedBack)] {
		if next.member().Crawl != s.Crawl || next.id() == s.id() || s.IsImported() {
			continue
		} else if side, err := c.read(ctx, next); err != nil || side.IsBehindNotice() {
			return err == nil, err
		}
	}
	return false, nil
}

// changeAt returns the change that one of a page's sightings is, without its words. Its Kind is empty if there is none.
//
// A site shows a reader who is signed in other pages than a stranger. So a capture is compared with its like, if the page has any.
func (c *comparer) changeAt(ctx context.Context, history []sighting, at int) (_ Change, err error) {
	earlier := history[:at]
	after, err := c.read(ctx, history[at])
	if err != nil || after.Method != "" {
		return Change{}, err
	} else if isNotice, err := c.isNotice(ctx, after, history[at+1:]); isNotice || err != nil {
		return Change{}, err
	}
	if after.IsBehindNotice() {
		earlier = slices.DeleteFunc(slices.Clone(earlier), func(s sighting) bool { return s.member().Crawl == after.Crawl })
	}
	isLike := func(s sighting) bool { return s.isSignedIn() == after.isSignedIn() }
	if !slices.ContainsFunc(earlier, isLike) {
		isLike = anySighting
	}
	before, err := c.last(ctx, earlier, after, isLike)
	switch {
	case err != nil:
	case before == nil:
		if !after.IsGone && after.request() == after.URL && after.findsNewPages() {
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

// A reading is the same for captures that tell the same about their page.
type reading struct {
	version      uint64
	builtNothing bool
}

func (s sighting) reading() reading { return reading{s.id(), s.builtNothing()} }

// differing returns the earlier capture from which a later differs, or nil.
//
// A capture may lack some of its page: it was cut short, or the browser did not run it.
// Two captures are compared in what both have, and the rest of the later with the last capture that has it.
func (c *comparer) differing(ctx context.Context, earlier []sighting, isLike func(sighting) bool, before, after *Side) (*Side, error) {
	tellsMore := before.isCut() || after.builtNothing() && !before.builtNothing()
	if string(before.stored.TextHash) == string(after.stored.TextHash) && !tellsMore {
		return nil, nil
	}
	_, now, err := c.pairedTexts(ctx, before, after)
	if err != nil {
		return nil, err
	}
	var unknown []*Side                     // those passed over, of which it is not known what their scripts add
	passed, agreed := map[reading]bool{}, 0 // so many of its first words are known to be no change
	for sourceIsOpen, builtIsOpen := true, now.hasBuilt; before != nil && len(passed) < mostLookedBack; {
		then, _, err := c.pairedTexts(ctx, before, after)
		if err != nil {
			return nil, err
		}
		if builtIsOpen && then.built != "" { // A capture since then may have been the change that took its lines away.
			quiet, err := c.firstQuiet(ctx, unknown, before)
			if err != nil || quiet != nil && now.built != "" {
				return quiet, err
			}
			builtIsOpen = quiet == nil
		}
		var isSame bool
		if err := c.compute(ctx, func() {
			switch {
			case !sourceIsOpen || before.Digest == after.Digest && after.Digest != "":
				isSame = true
			case agreed > 0:
				isSame = then.isCut || hasRest(then, now, agreed)
			default:
				a, b := sources(then, now)
				if isSame = haveSameWords(a, b); then.isCut {
					agreed = len(wordsOf(b))
				}
			}
			isSame = isSame && (!builtIsOpen || !then.hasBuilt || haveSameWords(then.built, now.built))
		}); err != nil {
			return nil, err
		} else if !isSame {
			return before, nil
		}
		sourceIsOpen = sourceIsOpen && then.isCut && (!now.isCut || len(then.source) < len(now.source))
		if builtIsOpen = builtIsOpen && !then.hasBuilt; !sourceIsOpen && !builtIsOpen {
			break
		}
		passed[before.reading()], unknown = true, append(unknown, before)
		if before, err = c.last(ctx, earlier, after, func(s sighting) bool { return isLike(s) && !s.isGone() && !passed[s.reading()] }); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
