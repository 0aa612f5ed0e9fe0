package crawl

import "time"

// OnlyNew says which URLs a crawl leaves to the finished crawls of its collection.
type OnlyNew struct {
	PagesS  *int64 `json:"pages_s"`
	EmbedsS *int64 `json:"embeds_s"`
}

// DefaultOnlyNew fetches a page once, and an embed once a day.
func DefaultOnlyNew() OnlyNew { return OnlyNew{EmbedsS: new(int64(86_400))} }

// Since returns the time of the oldest capture that will do, for a crawl that was made at a time.
func (o OnlyNew) Since(made time.Time, embed bool) time.Time {
	seconds := o.PagesS
	if embed {
		seconds = o.EmbedsS
	}
	if seconds == nil {
		return time.Time{}
	}
	return made.Add(-time.Duration(*seconds) * time.Second)
}

// SkipInCollection counts the links that OnlyNew leaves out.
const SkipInCollection Skip = "in_collection"

// SkipBacklog counts the URLs of its backlog that a run has left to the next.
const SkipBacklog Skip = "left_to_next_run"

// Backlog marks a link that an earlier run has left undone. It waits until what is new has been fetched.
const Backlog Detail = 110

// DedupCollection is the DedupAgainst of a crawl that finds its originals in its collection.
const DedupCollection = "collection"

// Base returns the one crawl that this one is deduplicated against, if any.
func (s *Spec) Base() string {
	if s.DedupAgainst == DedupCollection {
		return ""
	}
	return s.DedupAgainst
}

// ReadsCollection reports whether the crawl may come to need records of other crawls in its collection.
func (s *Spec) ReadsCollection() bool { return s.OnlyNew != nil || s.DedupAgainst == DedupCollection }

// Includes reports whether one of the scope's include patterns takes in a URL.
func (s *Scope) Includes(url string) bool { return s.matcher.Match(s.include, []byte(url)) }
