package public

// Other programs record what our own crawls do not: each step on the way to a page, and revisits of what is in no file here.

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
)

const (
	// maxOrphans is how many revisits one link may find to lack their originals. After that it passes over all revisits.
	maxOrphans = 100
	// sameTry is how long a program may take to pass a site's check of cookies or of a password.
	sameTry = time.Minute
)

// improveImported returns a capture that shows the page, if the nearest does not and another can take its place.
// A link to a revisit's very second means that version, so it gets no other.
func (r *request) improveImported(ctx context.Context, wanted *index.Entry, at time.Time, c *collection.Capture, filter collection.Filter) (*collection.Capture, error) {
	replayable := r.replayable(ctx, filter)
	if plays, err := r.originals.CanReplay(ctx, c); err != nil {
		return nil, err
	} else if !plays && r.cited != stampOf(c.Time) && !r.captures.HasPassedOver() { // After that, its original may only be out of reach.
		other, err := r.nearest(ctx, wanted, at, replayable)
		if err == errNotArchived {
			return c, nil
		} else if c = other; err != nil || r.blocks.coversEntry(&c.Entry) {
			return c, err
		}
	}
	if c.Status/100 == 2 || !c.IsImported() {
		return c, nil
	}
	return r.behindCheck(ctx, c, replayable)
}

// replayable keeps the revisits that lack their originals out of a filter.
func (r *request) replayable(ctx context.Context, filter collection.Filter) collection.Filter {
	orphans := 0
	return func(c *collection.Capture) (bool, error) {
		keep, err := filter(c)
		if !keep || err != nil || c.Kind == index.KindRevisit && orphans == maxOrphans {
			return false, err
		}
		if keep, err = r.originals.CanReplay(ctx, c); !keep {
			orphans++
		}
		return keep, err
	}
}

// behindCheck returns the nearest success that was imported for the same request and the same try as a redirect or an error, or else that.
func (r *request) behindCheck(ctx context.Context, step *collection.Capture, filter collection.Filter) (*collection.Capture, error) {
	best, prefix, seen := step, index.URLPrefix(step.ReplayURL()), 0
	for c, err := range r.captures.Scan(ctx, prefix+stampOf(step.Time.Add(-sameTry)), prefix+stampOf(step.Time.Add(sameTry)), false) {
		if seen++; err != nil || seen > maxSimilar {
			return best, err
		} else if !c.IsImported() || c.Status/100 != 2 || c.Name() != step.Name() {
			continue
		} else if best != step && secondsApart(c.Time, step.Time) >= secondsApart(best.Time, step.Time) {
			continue
		}
		if keep, err := filter(&c); err != nil {
			return nil, err
		} else if keep {
			best = &c
		}
	}
	return best, nil
}
