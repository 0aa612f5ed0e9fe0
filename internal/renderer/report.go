package renderer

// This file turns what a browser has found into a reply for the holder.

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxFoundBytes bounds the URLs in a reply, which a holder may get for many pages at once. A page's links may fill maxParts replies.
	maxFoundBytes, maxParts = 1 << 20, 16
	// matchingTime bounds what a tenant's patterns may take between two of a task's replies.
	matchingTime = 5 * time.Second
)

// A judge applies the crawl's scope to what one page refers to. It is safe for concurrent use.
type judge struct {
	from  crawl.Entry // the page's document
	scope *crawl.Scope
	isAd  func(crawl.Link) bool // nil if the page gets its advertising

	mu      sync.Mutex
	matched time.Duration
	gaveUp  bool
}

// admit is the scope's Admit. Once matchingTime is used up, it excludes everything.
func (j *judge) admit(link crawl.Link) (crawl.Link, crawl.Skip) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.gaveUp = j.gaveUp || j.matched > matchingTime; j.gaveUp {
		return crawl.Link{}, crawl.SkipExcluded
	}
	began := time.Now()
	defer func() { j.matched += time.Since(began) }()
	link, skip := j.scope.Admit(j.from, link)
	if skip == "" && j.isAd != nil && j.isAd(link) {
		skip = crawl.SkipAds
	}
	return link, skip
}

func (j *judge) inScope(url string, hop crawl.Hop) bool {
	_, skip := j.admit(crawl.Link{URL: []byte(url), Hop: hop})
	return skip == ""
}

// renew gives the judge its time again, and reports whether it has ever run out.
func (j *judge) renew() (gaveUp bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.matched = 0
	return j.gaveUp
}

// A report is a reply in the making. It takes what is in scope, and not known from the page's text.
type report struct {
	wire.RenderReply
	task   *task
	result browser.Result
	shown  []browser.Link

	added          map[browser.Link]bool
	fresh, tooDeep crawl.LinksBuilder
	parts          []crawl.Links // that were full, and go ahead of the reply
	bytes          int           // of the URLs in the reply
	left           leftout.Tally
}

func (j *task) newReport(result browser.Result, shown []browser.Link) *report {
	r := &report{task: j, result: result, shown: shown, added: map[browser.Link]bool{}, left: result.Unsupported.Without(j.written)}
	r.Skips, r.Sketch, r.Incomplete = map[string]int64{}, result.Sketch, j.renew()
	return r
}

// judge is admit, with what the browser knows of a link. Once the report is full, it excludes everything.
func (r *report) judge(url string, hop crawl.Hop) (crawl.Link, crawl.Skip) {
	if r.bytes > maxFoundBytes {
		r.Incomplete = true
		return crawl.Link{}, crawl.SkipExcluded
	}
	link := crawl.Link{URL: []byte(url), Hop: hop}
	if r.result.CalledFiles[url] {
		link.Details = link.Details.With(crawl.CalledFile, "1")
	}
	link, skip := r.task.admit(link)
	if skip == "" && link.IsLinkedFile() && !r.result.Framed.IsOwn(url, r.task.isOwnFrame) {
		skip = crawl.SkipScope
	}
	return link, skip
}

// isOwnFrame reports whether the files that a frame of the page links to are fetched, as a worker would judge it.
func (j *judge) isOwnFrame(url string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.scope.IsOwnPage(crawl.Entry{URL: url, Via: j.from.URL, Path: j.from.Path + string(crawl.HopEmbed)})
}

func (r *report) add(link browser.Link, details crawl.Details) (inScope bool) {
	j := r.task
	if r.bytes > maxFoundBytes && len(r.parts) < maxParts-1 {
		r.parts, r.fresh, r.bytes = append(r.parts, r.fresh.Links()), crawl.LinksBuilder{}, 0
	}
	admitted, skip := r.judge(link.URL, link.Hop)
	admitted.Details = details.WithJudgement(admitted.Details)
	link.URL = crawl.Request{URL: link.URL, Details: details}.Key()
	switch {
	case j.known[link] || r.added[link]:
	case skip == "":
		r.added[link], r.bytes = true, r.bytes+len(link.URL)+len(details)
		r.fresh.AddLink(admitted)
	default:
		r.Skips[string(skip)]++
		if len(admitted.URL) > 0 { // It has none if the report is beyond its bounds.
			r.left.Count(weburl.HostBytes(admitted.URL), j.scope.ReasonToList(j.from, admitted, skip), 1)
		}
		if skip == crawl.SkipDepth && len(r.tooDeep.Links()) < crawl.MaxTooDeepBytes {
			r.tooDeep.AddLink(admitted)
		}
	}
	return skip == ""
}

// series is the same for the pages of a list. Each may link only to the next, while a script runs ahead.
func series(url string) string {
	return weburl.Origin(url) + strings.Join(strings.FieldsFunc(weburl.RequestURI(url)+" ", unicode.IsDigit), "0")
}

// addMisses returns the names of those that the page needs, and that the crawl is to fetch.
func (r *report) addMisses(ctx context.Context, misses []browser.Miss) (missing []string) {
	linked := sync.OnceValue(func() map[string]bool {
		linked := map[string]bool{}
		for _, link := range slices.AppendSeq(slices.Concat(r.result.Links, r.shown), maps.Keys(r.task.known)) {
			if link.Hop == crawl.HopLink {
				linked[series(link.URL)] = true
			}
		}
		return linked
	})
	for _, miss := range misses {
		hop := crawl.HopEmbed
		if !miss.Used {
			hop = links.PrefetchHop([]byte(miss.URL))
		}
		// A site may answer a script with a part of a page, and replay tools go by the URL alone. So the page is tried first.
		if miss.Details != "" && miss.Details.Get(crawl.Method) == "" && !miss.Second && linked()[series(miss.URL)] {
			miss.Details = ""
		}
		details := miss.Details.With(crawl.TokensIDs, r.task.tokensIDs(ctx, miss))
		if r.add(browser.Link{URL: miss.URL, Hop: hop}, details) && miss.Again {
			missing = append(missing, miss.Name())
		}
	}
	return missing
}

// addLinks completes the reply's links. So many have been left to the collection.
func (r *report) addLinks(inCollection int64) {
	for _, link := range r.result.Links {
		details := crawl.Details("").With(crawl.SavedIn, r.task.savedIn[link])
		if link.URL == r.result.Forward && link.Hop == crawl.HopLink {
			link.Hop = r.hopOfForward()
		}
		r.add(link, details)
	}
	if inCollection > 0 {
		r.Skips[string(crawl.SkipInCollection)] = inCollection
	}
	r.Links, r.TooDeep, r.LeftOut = r.fresh.Links(), r.tooDeep.Links(), r.left
}

// addRoutes takes those of the page's own document, and those of others to which it links.
func (r *report) addRoutes() {
	r.bytes = 0
	for _, url := range r.result.Routes {
		// To a reader a route is a link, so depth, exclusions and a scope of one page apply to it.
		document, route := crawl.SplitRoute(url)
		isOwn := document == r.task.from.URL
		switch link, skip := r.judge(url, crawl.HopLink); {
		case isOwn && skip != "":
			r.Skips[string(skip)]++
		case isOwn:
			r.Routes, r.bytes = append(r.Routes, route), r.bytes+len(route)
		case skip == "" && !link.IsLinkedFile() && strings.Trim(route, "#!/") != "" && r.task.scope.IsOwnPage(r.task.from):
			r.LinkedRoutes, r.bytes = append(r.LinkedRoutes, url), r.bytes+len(url)
		}
	}
}

// digestOfLoads is wire.RenderReply.Loaded.
func (j *task) digestOfLoads(needed []string) (digest uint64) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(needed))) {
		url, _, _ := strings.Cut(name, " ")
		if !j.known[browser.Link{URL: name, Hop: crawl.HopEmbed}] && j.inScope(url, crawl.HopEmbed) {
			digest += xxh3.HashString(name)
		}
	}
	return digest
}
