package collection

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// idleNamesake is Namesake, but finds none unless the page has shown that it ignores the tracking parameters in which the URL differs.
func (r *Reader) idleNamesake(ctx context.Context, url string, at time.Time, filter Filter) (Capture, error) {
	var namesakes []Capture
	_, _, err := r.Namesake(ctx, url, at, func(c *Capture) (bool, error) {
		keeps, err := filter.keeps(c)
		if keeps {
			namesakes = append(namesakes, *c)
		}
		return keeps, err
	})
	if err != nil || len(namesakes) == 0 || differWithinOneCrawl(namesakes) {
		return Capture{}, err
	}
	slices.SortStableFunc(namesakes, func(a, b Capture) int { return b.Time.Compare(a.Time) })

	// A different answer in an earlier crawl may be an edit or a choice. So the evidence is what has been answered since.
	latest, idle := namesakes[0], map[string]bool{}
	for _, c := range namesakes[1:] {
		if c.Digest != latest.Digest {
			break
		}
		for _, name := range urlwords.TrackingDifference(latest.URL, c.URL) {
			idle[name] = true
		}
	}
	if slices.ContainsFunc(urlwords.TrackingDifference(latest.URL, url), func(name string) bool { return !idle[name] }) {
		return Capture{}, nil
	}
	return latest, nil
}

// differWithinOneCrawl reports whether a crawl has got different answers for two URLs that differ only in tracking parameters.
func differWithinOneCrawl(namesakes []Capture) bool {
	type group struct{ crawl, untracked string }
	firsts := map[group]Capture{}
	for _, c := range namesakes {
		key := group{c.Crawl, urlwords.Untracked(c.URL)}
		if first, seen := firsts[key]; !seen {
			firsts[key] = c
		} else if first.URL != c.URL && first.Digest != c.Digest {
			return true
		}
	}
	return false
}
