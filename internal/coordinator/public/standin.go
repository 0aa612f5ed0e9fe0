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

// standIn improves on what was chosen for an embed: an error gives way to what a retry has saved, and
// a URL that a script made from the time or by chance is answered with the one that it made in the crawl.
func (r *request) standIn(ctx context.Context, wanted *index.Entry, at time.Time, chosen *collection.Capture, err error) (*collection.Capture, error) {
	if err == errNotArchived {
		return r.similar(ctx, wanted.ReplayURL(), at)
	}
	if err != nil || !chosen.NeedsRetry() {
		return chosen, err
	}
	sound, err := r.choose(ctx, wanted, at, func(c *collection.Capture) (bool, error) {
		exists, err := r.exists(c)
		return exists && !c.NeedsRetry(), err
	})
	if err == errNotArchived {
		return chosen, nil
	}
	return sound, err
}

// orScripts returns what a script got from a URL in the very second that a link names, as a TimeMap's does, or else the chosen capture.
func (r *request) orScripts(ctx context.Context, wanted *index.Entry, stamp string, chosen *collection.Capture) (*collection.Capture, error) {
	key := index.URLPrefix(wanted.ReplayURL()) + stamp
	for c, err := range r.captures.Scan(ctx, key, key+"~", false) {
		if err != nil {
			return nil, err
		} else if exists, _ := r.exists(&c); exists && c.IsApart() && c.URL == wanted.URL {
			return &c, nil
		}
	}
	return chosen, nil
}

// namesake is for a link that only_new has skipped, since the collection has its page under other tracking parameters.
func (r *request) namesake(ctx context.Context, wanted *index.Entry, at time.Time) (*collection.Capture, error) {
	c, found, err := r.captures.Namesake(ctx, wanted.ReplayURL(), at, r.exists)
	if err == nil && !found {
		return nil, errNotArchived
	}
	return &c, err
}

// guess is for a link that an earlier release answered with a page that only looked alike.
func (r *request) guess(ctx context.Context, wanted *index.Entry, at time.Time) (*collection.Capture, error) {
	c, found, err := r.captures.Guess(ctx, wanted.ReplayURL(), at, r.exists)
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
	from, seen, isOwn := key[:strings.IndexByte(wanted, '#')], 0, withIDsOf(url, r.exists)
	for c, err := range r.captures.Scan(ctx, from, from+"~", true) {
		if err != nil {
			return nil, err
		} else if seen++; seen > maxSimilar {
			break
		}
		exists, _ := isOwn(&c)
		if exists && (best == nil || secondsApart(c.Time, at) < secondsApart(best.Time, at)) && withoutChance(c.Key[:len(c.Key)-len(index.TimeLayout)], c.Time) == wanted {
			best = &c
		}
	}
	if best == nil {
		return nil, errNotArchived
	}
	return best, nil
}

var chance = regexp.MustCompile(`[?&=](0\.\d{8,}|jquery\d+_\d{13}|\d{13}|\d{10}|\d{4}-\d\d-\d\dt\d\d(:|%3a)\d\d(:|%3a)\d\d(\.\d+)?z)\b`)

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
