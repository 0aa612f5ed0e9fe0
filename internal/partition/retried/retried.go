// Package retried decides what a retry does with links to URLs that the crawls before it have.
//
// It asks for none that they have saved. But under max_depth a link may be a shorter way than the one in the page's record, and
// then more lies within reach. So the retry passes through that page: it reads it from the old archive, as a crawl reads its own again,
// and judges its links in the same way. Such a link has the detail crawl.SavedIn, and is in no count.
//
// A record has only the first way to its URL. If a crawl has not noted all later ones to its failures, the retry finds them by
// a survey, which passes through every page. Its place is an entry with the detail crawl.SurveyFrom, so the frontier commits it.
package retried

import (
	"context"
	"math"
	"strconv"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/links"
)

// A Find returns a crawl's latest entry of some index.Entry.Name, which is empty if there is none.
type Find func(crawl, name string) index.Entry

// Judge reports whether a retry follows a link, and returns it as it is to be passed on.
// The embeds of a page that it fetches stay as they are, so that the page can be replayed.
func Judge(retry *crawl.Retry, from crawl.Entry, link crawl.Link, find Find) (_ crawl.Link, follow bool) {
	if link.Hop != crawl.HopLink && !from.IsPassed() {
		return link, true
	}
	depth := from.Depth
	if link.Hop == crawl.HopLink {
		depth++
	}
	name, savedIn, wentWrong := index.NameOf(crawl.Request{URL: string(link.URL), Details: link.Details}), "", false
	for _, id := range retry.Of {
		switch e := find(id, name); {
		case e.URL == "":
		case e.NeedsRetry():
			wentWrong = true
		case !retry.IsShorterWay(depth, id, e.Way()) || !MayHaveLinks(&e) && !e.IsRobots():
			return link, false
		default:
			savedIn = id
		}
	}
	link.Details = link.Details.With(crawl.SavedIn, savedIn)
	return link, savedIn != "" || wentWrong || !from.Details.Has(crawl.Followed)
}

// Passing returns the entry from which to judge the links of a page that a crawl has saved. Unless max_depth
// may have kept that from following them, it has left the others out for reasons that still hold, such as a trap.
func Passing(retry *crawl.Retry, page crawl.Entry, savedIn string, saved *index.Entry) crawl.Entry {
	page.Details = page.Details.With(crawl.SavedIn, savedIn)
	if !retry.WasCutShort() || !retry.IsShorterWay(page.Depth, savedIn, saved.Way()) {
		page.Details = page.Details.WithFlag(crawl.Followed)
	}
	return page
}

// MayHaveLinks reports whether a record is worth reading again.
func MayHaveLinks(e *index.Entry) bool {
	return e.Failure == "" && (e.Status/100 == 3 || links.Searchable(e.URL, e.MIME) || links.MayBeMistyped(e.MIME))
}

// Surveys returns the places at which a retry's surveys begin.
func Surveys(retry *crawl.Retry) (places []crawl.Entry) {
	for _, id := range retry.Surveyed {
		places = append(places, place(id, 0))
	}
	return places
}

func place(id string, offset int64) crawl.Entry {
	details := crawl.Details("").With(crawl.SavedIn, id).With(crawl.SurveyFrom, strconv.FormatInt(offset, 10))
	return crawl.Entry{URL: "http://survey.invalid/", Details: details, Path: string(crawl.HopLink)}
}

// Survey returns the pages among the next n records, followed by the next place unless they are the last.
func Survey(ctx context.Context, retry *crawl.Retry, at crawl.Entry, old *archive.Own, n int) (next []crawl.Entry, _ error) {
	id := at.Details.Get(crawl.SavedIn)
	from, _ := strconv.ParseInt(at.Details.Get(crawl.SurveyFrom), 10, 64) // Only place writes it.
	entries, end, err := old.List(ctx, from, math.MaxInt64/2, n)
	for _, e := range entries {
		page := e.Way()
		if !MayHaveLinks(&e) || e.NeedsRetry() || e.IsRobots() || page.HasLongWay() { // Links lead to the last kind.
			continue
		}
		if page.IsSeed() { // It is none of the retry's.
			page.Path = string(crawl.HopLink) + page.Path
		}
		page.Depth, page.Seed = uint32(max(0, int(page.Depth)-retry.Lead[id])), 0
		page.Details = page.Details.With(crawl.Routes, "").With(crawl.SavedIn, id)
		next = append(next, page)
	}
	if len(entries) == n {
		next = append(next, place(id, end))
	}
	return next, err
}
