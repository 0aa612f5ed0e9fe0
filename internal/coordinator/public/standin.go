package public

// pywb looks for a similar capture where an embed has none. The viewer does not, when it asks a server, so we do.

import (
	"context"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// maxSimilar is how many captures with the same path are looked at, the last in the index first.
const maxSimilar = 2000

// standIn is for an embed whose URL a script has made up, so that no crawl could have saved it. A URL that was made from the time or
// by chance is answered with the one that the script made in the crawl. A picture's is answered with the nearest size.
func (r *request) standIn(ctx context.Context, wanted *index.Entry, at time.Time) (*collection.Capture, error) {
	c, err := r.similar(ctx, wanted.ReplayURL(), at)
	if err == errNotArchived && wanted.Method == "" {
		c, err = r.otherHash(ctx, wanted.URL, at)
	}
	if err == errNotArchived && wanted.Method == "" {
		return r.otherSize(ctx, wanted.URL, at)
	}
	return c, err
}

// namesake finds a page under another session's id, where that gives it another key.
func (r *request) namesake(ctx context.Context, wanted *index.Entry, at time.Time) (*collection.Capture, error) {
	c, found, err := r.captures.Namesake(ctx, wanted.ReplayURL(), at, ofPage(wanted.ReplayURL(), r.exists))
	if err == nil && !found {
		return nil, errNotArchived
	}
	return &c, err
}

// guess is for a link that an earlier release answered with a page that only looked alike.
func (r *request) guess(ctx context.Context, wanted *index.Entry, at time.Time) (*collection.Capture, error) {
	c, found, err := r.captures.Guess(ctx, wanted.ReplayURL(), at, ofPage(wanted.URL, r.exists))
	if err == nil && !found {
		return nil, errNotArchived
	}
	return &c, err
}

func (r *request) similar(ctx context.Context, url string, at time.Time) (best *collection.Capture, _ error) {
	key := index.URLPrefix(url)
	wanted := withoutChance(key, at)
	if wanted == key {
		return nil, errNotArchived
	}
	from, seen, page := key[:strings.IndexByte(wanted, '#')], 0, withoutChance(index.PageOf(url), at)
	for c, err := range r.captures.Scan(ctx, from, from+"~", true) {
		if err != nil {
			return nil, err
		} else if seen++; seen > maxSimilar {
			break
		}
		exists, _ := r.exists(&c)
		if exists && (best == nil || secondsApart(c.Time, at) < secondsApart(best.Time, at)) && withoutChance(index.PageOf(c.ReplayURL()), c.Time) == page {
			best = &c
		}
	}
	if best == nil {
		return nil, errNotArchived
	}
	return best, nil
}

var chance = regexp.MustCompile(`(?i)[?&=](0\.\d{8,}|jquery\d+_\d{13}|\d{13}|\d{10}|\d{4}-\d\d-\d\dt\d\d(:|%3a)\d\d(:|%3a)\d\d(\.\d+)?z)\b`)

// withoutChance puts a # for each value in a key's query that is a random fraction or name, or the time within a day.
func withoutChance(key string, now time.Time) string {
	return chance.ReplaceAllStringFunc(key, func(value string) string {
		if seconds, err := strconv.ParseInt(value[1:11], 10, 64); err == nil && time.Unix(seconds, 0).Sub(now).Abs() > sameVisit {
			return value // It names something.
		}
		at, err := time.Parse(time.RFC3339, strings.ToUpper(strings.ReplaceAll(value[1:], "%3a", ":")))
		if err == nil && (at.Sub(now).Abs() > sameVisit || at.Equal(at.Truncate(time.Minute))) { // So does the start of a day or an hour.
			return value
		}
		return value[:1] + "#"
	})
}
