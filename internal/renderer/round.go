package renderer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxAwaited bounds the URLs that a page remembers between rounds. It keeps the last, which are fetched last.
	maxAwaited, maxAwaitedBytes = 32, 32 * crawl.MaxURLBytes
	// maxFoundBytes bounds the URLs in a reply, which a holder may get for many pages at once.
	maxFoundBytes = 1 << 20
	// matchingTime bounds what a tenant's patterns may take in one round.
	matchingTime = 5 * time.Second
)

// A round is one job in progress. It edits the job's page, and returns that.
type round struct {
	wire.RenderReply
	archive *crawlArchive
	from    crawl.Entry // the page's document
	scope   *crawl.Scope
	matched time.Duration
	bytes   int                   // of the URLs in the reply
	known   map[browser.Link]bool // to the crawl, or in this reply
	files   map[string]bool       // see browser.Result.CalledFiles
	framed  browser.FramedLinks
	written leftout.Tally           // the links by ftp and the like that the worker has counted in the page's text
	savedIn map[browser.Link]string // their crawl.SavedIn

	behindWall []crawl.Link // see passWall
	wallAwaits string
}

// round renders a page, unless it should wait for more of the archive, or nothing has come of its waiting.
func (r *Renderer) round(ctx context.Context, job *wire.RenderJob) (*wire.RenderReply, error) {
	terms, err := partition.DecodeTerms(job.Terms)
	if err != nil {
		return nil, err
	}
	saved, err := r.openArchive(ctx, job)
	if err != nil {
		return nil, err
	}
	defer saved.reader.Close()
	j := &round{archive: saved, from: rendering.Document(job.Page), known: map[browser.Link]bool{}, savedIn: map[browser.Link]string{}}
	j.Page, j.scope = job.Page, terms.Scope.MatchingWith(crawl.Matcher{Cache: r.patterns}).At(j.from)
	if terms.Spec.OnlyNew != nil {
		if err := saved.openCollection(ctx, &terms.Spec, j.from); err != nil {
			return nil, err
		}
		defer saved.collection.reportTo(&j.RenderReply)
	}
	if missing, _, err := saved.check(ctx, job.Awaited); err != nil || len(missing) > 0 {
		j.Missing = int32(len(missing))
		return &j.RenderReply, err
	}
	missing, _, err := saved.check(ctx, j.Page.Missed)
	if err != nil || j.Page.Rounds > 0 && len(missing) == len(j.Page.Missed) && len(missing) < maxAwaited {
		j.Incomplete = len(missing) > 0
		return &j.RenderReply, err
	}
	if j.Page.Scripts == 0 {
		err = j.findSpoiled(ctx, terms.Spec.Retry.Of)
	} else {
		err = j.render(ctx, terms)
	}
	if errors.Is(err, browser.ErrRefused) || errors.Is(err, pack.ErrDamaged) {
		j.Incomplete, j.Missing, err = true, 0, nil // Trying again would end the same way.
	}
	return &j.RenderReply, err
}

func (j *round) render(ctx context.Context, terms *partition.Terms) error {
	spec := &terms.Spec
	old := &oldCrawls{archive: j.archive, retry: &spec.Retry, sources: j.archive.coordinators.Archive}
	if err := j.notePassing(ctx, old); err != nil {
		return err
	}
	name, err := j.documentName(ctx)
	if err != nil {
		return err
	}
	document, err := j.archive.record(ctx, name)
	if errors.Is(err, browser.ErrMissing) { // It was committed before the job was sent, so it lies in a gap.
		j.Incomplete = true
		return nil
	} else if err != nil {
		return err
	}
	embeds, err := j.search(document, terms.Session)
	if err != nil {
		return err
	}
	scripts := slices.DeleteFunc(slices.Clone(embeds), func(url string) bool { return !namesScript(url) })
	if j.Page.Rounds == 0 && len(j.Page.Missed) == 0 && !j.from.IsPassed() {
		embeds = slices.DeleteFunc(embeds, func(url string) bool { return browser.IsPicture(url) || !j.inScope(url, crawl.HopEmbed) })
		if missing, _, err := j.archive.check(ctx, embeds); err != nil || len(missing) > 0 {
			j.await(missing)
			return err
		}
	}
	result, err := j.load(ctx, pagesArchive{j.archive, j.from.URL, name}, browser.Page{
		Crawl: j.archive.job.Crawl, URL: rendering.Address(j.Page), Captured: document.captured, UserAgent: spec.UserAgent, ObeyNofollow: j.scope.ObeysNofollow(), Earlier: j.Page.Earlier,
		Clicks: spec.Clicks, Blank: j.Page.Blank, Takes: j.inScope, From: rendering.TurnedAway(j.Page), IsSeed: j.from.IsSeed(), BehindNotice: name != j.from.URL, Passive: spec.IsPassive(),
		Posts: spec.Posts, AtSeeds: terms.Trust.HasSeedAt, Session: terms.Session, Texts: j.texts(ctx, terms.Session, scripts),
		IsSwitch:  func(url string) bool { return j.scope.IsOwnSwitch(j.from, []byte(url)) },
		SignedOut: func(name string) bool { return terms.Session.SignsIn() && j.archive.isSignedOut(ctx, name) },
	})
	if errors.Is(err, browser.ErrPage) { // It may do better once it has what it missed.
		result.Cut, err = err.Error(), nil
	}
	if result.Cut != "" && err == nil {
		j.Incomplete = true
		j.archive.cfg.Log.Info("a round was cut short", "crawl", j.archive.job.Crawl, "url", j.Page.Url, "why", result.Cut)
	}
	result.Walled = result.Walled || j.staysAtNotice(spec, result)
	if j.from.IsPassed() { // The old crawl has made its requests, and has warned of what it lacks.
		result, j.Incomplete = browser.Result{Links: result.Links, CalledFiles: result.CalledFiles, Routes: result.Routes, Forward: result.Forward}, false
	}
	if err := j.dropRetried(ctx, &result, old); err != nil {
		return err
	}
	known, unread := j.dropKnown(ctx, &result)
	if unread != nil {
		return unread
	}
	if j.behindWall, j.wallAwaits, unread = j.passWall(ctx, result.Consent); unread != nil {
		return unread
	}
	if j.report(result); known > 0 {
		j.Skips[string(crawl.SkipInCollection)] = known
	}
	_, spoiled, unread := j.archive.check(ctx, result.Needed)
	j.Incomplete = j.Incomplete || spoiled
	return cmp.Or(unread, err)
}

// search finds again what the worker found in the page's text, and returns the embeds among that.
func (j *round) search(document record, session *signin.Session) (embeds []string, _ error) {
	response, err := document.response()
	if err != nil {
		return nil, err
	}
	saved, err := io.ReadAll(io.LimitReader(response, links.MaxBytes))
	_, header, body := fetch.ParseSaved(saved, links.MaxBytes)
	doc := links.Document{URL: j.from.URL, ContentType: strings.Join(header.Values("Content-Type"), ","), Body: body, Proceed: func() bool { return len(j.known) < browser.MaxLinks }}
	doc.Unsupported = func(host []byte) { j.written.Count(host, string(crawl.SkipScheme), 1) }
	new(links.Finder).Find(doc, func(url []byte, hop crawl.Hop) {
		if link := (browser.Link{URL: session.Hide(string(url)), Hop: hop}); len(url) <= crawl.MaxURLBytes && !j.known[link] {
			j.known[link] = true
			if hop == crawl.HopEmbed {
				embeds = append(embeds, link.URL)
			}
		}
	})
	return embeds, err
}

func (j *round) inScope(url string, hop crawl.Hop) bool {
	_, skip := j.judge(url, hop)
	return skip == ""
}

// judge is the scope's Admit. Once the round is beyond its bounds, it excludes everything.
func (j *round) judge(url string, hop crawl.Hop) (crawl.Link, crawl.Skip) {
	if j.matched > matchingTime || j.bytes > maxFoundBytes {
		j.Incomplete = true
		return crawl.Link{}, crawl.SkipExcluded
	}
	began := time.Now()
	link := crawl.Link{URL: []byte(url), Hop: hop}
	if j.files[url] {
		link.Details = link.Details.With(crawl.CalledFile, "1")
	}
	link, skip := j.scope.Admit(j.from, link)
	if skip == "" && link.IsLinkedFile() && !j.framed.IsOwn(url, j.isOwnFrame) {
		skip = crawl.SkipScope
	}
	j.matched += time.Since(began)
	return link, skip
}

// isOwnFrame reports whether the files that a frame of the page links to are fetched, as a worker would judge it.
func (j *round) isOwnFrame(url string) bool {
	return j.scope.IsOwnPage(crawl.Entry{URL: url, Via: j.from.URL, Path: j.from.Path + string(crawl.HopEmbed)})
}

func (j *round) await(missing []string) {
	first := len(missing)
	for room := maxAwaitedBytes; first > max(0, len(missing)-maxAwaited) && len(missing[first-1]) <= room; first-- {
		room -= len(missing[first-1])
	}
	j.Page.Missed, j.Missing = missing[first:], int32(len(missing))
}

// series is the same for the pages of a list. Each may link only to the next, while a script runs ahead.
func series(url string) string {
	return weburl.Origin(url) + strings.Join(strings.FieldsFunc(weburl.RequestURI(url)+" ", unicode.IsDigit), "0")
}

// report puts into the reply what the browser has found, as far as that is in scope and not known.
func (j *round) report(result browser.Result) {
	var fresh, tooDeep crawl.LinksBuilder
	j.Skips, j.files, j.framed = map[string]int64{}, result.CalledFiles, result.Framed
	left := result.Unsupported.Without(j.written)
	add := func(link browser.Link, details crawl.Details) (inScope bool) {
		admitted, skip := j.judge(link.URL, link.Hop)
		admitted.Details = details.WithJudgement(admitted.Details)
		link.URL = crawl.Request{URL: link.URL, Details: details}.Key()
		if skip == "" && !j.known[link] {
			j.known[link], j.bytes = true, j.bytes+len(link.URL)+len(details)
			fresh.AddLink(admitted)
		} else if !j.known[link] {
			j.Skips[string(skip)]++
			if len(admitted.URL) > 0 { // It has none if the round is beyond its bounds.
				left.Count(weburl.HostBytes(admitted.URL), j.scope.ReasonToList(j.from, admitted, skip), 1)
			}
			if skip == crawl.SkipDepth && len(tooDeep.Links()) < crawl.MaxTooDeepBytes {
				tooDeep.AddLink(admitted)
			}
		}
		return skip == ""
	}
	linked := map[string]bool{}
	for _, link := range slices.AppendSeq(slices.Clip(result.Links), maps.Keys(j.known)) {
		if link.Hop == crawl.HopLink {
			linked[series(link.URL)] = true
		}
	}
	var missing []string
	maxRounds := int32(browser.MaxRounds)
	for _, miss := range result.Missed {
		hop := crawl.HopEmbed
		if !miss.Used {
			hop = links.PrefetchHop([]byte(miss.URL))
		}
		// A site may answer a script with a part of a page, and replay tools go by the URL alone. So the page is tried first.
		if miss.Details.Get(crawl.Method) == "" && !miss.Second && linked[series(miss.URL)] {
			miss.Details = ""
		}
		if add(browser.Link{URL: miss.URL, Hop: hop}, miss.Details) && miss.Again {
			missing = append(missing, miss.Name())
			if miss.Chained {
				maxRounds = browser.MaxRoundsOfClicks
			}
		}
	}
	for _, link := range j.behindWall {
		add(browser.Link{URL: string(link.URL), Hop: link.Hop}, link.Details)
	}
	if j.Walled = result.Walled && result.Consent == nil; j.wallAwaits != "" {
		missing = append(missing, j.wallAwaits)
	}
	linksInScope := 0
	for _, link := range result.Links {
		details := crawl.Details("").With(crawl.SavedIn, j.savedIn[link])
		if link.URL == result.Forward && link.Hop == crawl.HopLink {
			link.Hop = j.hopOfForward(result)
		}
		if add(link, details) {
			linksInScope++
		}
	}
	j.Links, j.TooDeep, j.LeftOut = fresh.Links(), tooDeep.Links(), left
	j.Sought, j.Sketch = result.Sought, result.Sketch
	for _, url := range result.Routes {
		// To a reader a route is a link, so depth, exclusions and a scope of one page apply to it.
		document, route := crawl.SplitRoute(url)
		if document != j.from.URL {
			continue
		}
		if _, skip := j.judge(url, crawl.HopLink); skip != "" {
			j.Skips[string(skip)]++
		} else {
			j.Routes, j.bytes = append(j.Routes, route), j.bytes+len(route)
		}
	}
	counted := countRound(j.Page, result, linksInScope)
	j.Page.Uncaptured, j.Page.Earlier = len(result.Uncaptured) > 0, result.Earlier
	j.Withheld = result.Unclicked || slices.ContainsFunc(result.Withheld, func(url string) bool { return j.inScope(url, crawl.HopEmbed) })
	if len(missing) > 0 && counted >= maxRounds {
		j.Incomplete, missing = true, nil
	}
	j.await(missing)
}
