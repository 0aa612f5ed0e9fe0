package search

// This file lists a collection's changes, newest first. The cards tell which captures may be one, and only those are read.

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"math"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/worddiff"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

const (
	// A call reads so many captures that may be changes, or its limit if that is more. It reads some at once.
	mostSuspected, suspectedAtOnce = 20_000, 256
	// patience is how long it goes on reading them. It is half of what a call may take, since many programs follow no cursor.
	patience = 5 * time.Second
)

// ChangeParams are those of api.ChangeQuery.
type ChangeParams struct {
	Since, Site, Kind, Crawl string
	Limit                    int
	Cursor                   string
}

// A ChangeRequest is a list of changes that has been checked.
type ChangeRequest struct {
	WithoutWords bool // do not count them
	// Ready, unless it is nil, is told which crawls are unindexed. Its error ends the call before the main work.
	Ready func([]UnindexedCrawl) error

	site  index.Site
	since int64
	kinds []string
	crawl string
	limit int
	after place
}

// A place is that of a capture in a list.
type place struct {
	millis        int64
	page, version uint64
}

func (a place) compare(b place) int {
	if a.millis != b.millis {
		return cmp.Compare(b.millis, a.millis)
	}
	return cmp.Or(cmp.Compare(b.page, a.page), cmp.Compare(b.version, a.version))
}

func (a place) String() string {
	return base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "%d %x %x", a.millis, a.page, a.version))
}

var ago = regexp.MustCompile(`^(\d{1,4})([smhdw])$`)

// Since reads the parameter since, which is a time or an age, as Unix milliseconds. An empty one is before all times. It fails with a *ParamError.
func Since(text string, now time.Time) (int64, error) {
	if parts := ago.FindStringSubmatch(text); parts != nil {
		n, _ := strconv.ParseInt(parts[1], 10, 64)
		return now.UnixMilli() - n*1000*map[string]int64{"s": 1, "m": 60, "h": 3600, "d": 86400, "w": 7 * 86400}[parts[2]], nil
	} else if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return instant.UnixMilli(), nil
	} else if from, _, err := periodOf(text); err == nil {
		return from, nil
	}
	return 0, &ParamError{"since", "not a time such as 2027-01-31 or 2027-01-31T12:00:00Z, nor an age such as 36h or 7d"}
}

// Request fails with a *ParamError.
func (p ChangeParams) Request(now time.Time) (r ChangeRequest, err error) {
	r = ChangeRequest{kinds: []string{added, changed, gone, back}, crawl: p.Crawl, limit: p.Limit, after: place{millis: math.MaxInt64}}
	if r.site, err = index.ParseSite(p.Site); err != nil {
		return r, &ParamError{"site", notASite}
	}
	if r.since, err = Since(p.Since, now); err != nil {
		return r, err
	}
	if p.Kind != "" {
		kinds := strings.Split(p.Kind, ",")
		if slices.ContainsFunc(kinds, func(kind string) bool { return !slices.Contains(r.kinds, kind) }) {
			return r, &ParamError{"kind", "not some of added, changed, gone and back, with commas between them"}
		}
		r.kinds = kinds
	}
	if p.Cursor != "" {
		text, _ := base64.RawURLEncoding.DecodeString(p.Cursor)
		if _, _ = fmt.Sscanf(string(text), "%d %x %x", &r.after.millis, &r.after.page, &r.after.version); r.after.String() != p.Cursor {
			return r, &ParamError{"cursor", "not the next of an earlier list"}
		}
	}
	return r, nil
}

// Changes are a part of a list.
type Changes struct {
	Changes   []Change
	Next      string           // the cursor of the next part, if there may be one
	Unindexed []UnindexedCrawl // of those that the viewer is shown
}

// Changes goes on without any segment that it finds damaged, as Search does.
func (e Engine) Changes(ctx context.Context, in Collection, r ChangeRequest, pay words.Payer) (Changes, error) {
	return pastDamage(func(damaged string) (Changes, error) {
		c, err := e.comparerOf(ctx, in, r.site, pay, damaged)
		if err != nil {
			return Changes{}, err
		}
		if r.Ready != nil {
			if err := r.Ready(c.unindexed); err != nil {
				return Changes{}, err
			}
		}
		suspects, isAll, err := c.suspects(ctx, r)
		if err != nil {
			return Changes{}, err
		}
		list, read := Changes{Unindexed: c.unindexed}, 0
		patient, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		for read < len(suspects) && len(list.Changes) < r.limit && (read == 0 || patient.Err() == nil) {
			some, err := c.changesAt(patient, r, suspects[read:min(len(suspects), read+min(max(r.limit, read), suspectedAtOnce))])
			if read == 0 && len(some) == 0 && err == nil { // Each call gets further than the last.
				some, err = c.changesAt(ctx, r, suspects[:1])
			}
			err = cmp.Or(err, ctx.Err())
			if err != nil {
				return Changes{}, err
			}
			for i := 0; i < len(some) && len(list.Changes) < r.limit; i++ {
				if read++; some[i].Kind != "" {
					list.Changes = append(list.Changes, some[i])
				}
			}
		}
		if read < len(suspects) || !isAll {
			list.Next = suspects[read-1].String()
		}
		return list, nil
	})
}

// changesAt returns a Change for each of some places, or for the first few if ctx ends. Its Kind is empty unless the request wants it.
func (c *comparer) changesAt(ctx context.Context, r ChangeRequest, places []suspect) ([]Change, error) {
	changes, isDone, histories := make([]Change, len(places)), make([]bool, len(places)+1), map[uint64][]sighting{}
	reads, reading := contain.WithContext(ctx)
	reads.SetLimit(2 * parallelReads)
	for i, at := range places {
		var cost time.Duration
		if histories[at.page] == nil {
			histories[at.page] = c.of(at.page)
			cost = time.Duration(len(histories[at.page])) * historyCost
		}
		history := histories[at.page]
		end := sort.Search(len(history), func(i int) bool { return at.compare(place{history[i].millis, at.page, history[i].id()}) > 0 })
		reads.Go(func() (err error) {
			if err = c.pay(reading, cost); err == nil {
				changes[i], err = c.wanted(reading, r, history, end-1, at.trail)
			}
			isDone[i] = err == nil
			return err
		})
	}
	if err := reads.Wait(); err != nil && ctx.Err() == nil {
		return nil, err
	}
	return changes[:slices.Index(isDone, false)], nil
}

// wanted is changeAt for a request.
func (c *comparer) wanted(ctx context.Context, r ChangeRequest, history []sighting, at int, t trail) (Change, error) {
	change, err := c.changeAt(ctx, history, at)
	if err == nil && change.Kind == "" {
		c.cleared.Put(t, true, trailBytes)
	}
	if err != nil || !slices.Contains(r.kinds, change.Kind) {
		return Change{}, err
	}
	defer func() { // A long list must not hold on to its texts.
		if change.After.counts = nil; change.Before != nil {
			change.Before.counts = nil
		}
	}()
	if r.WithoutWords {
		return change, nil
	}
	before, after, err := c.texts(ctx, change.Before, change.After, false)
	if err == nil {
		err = c.compute(ctx, func() {
			d := worddiff.Compare(before, after)
			change.Added, change.Removed = d.Added, d.Removed
		})
	}
	return change, err
}
