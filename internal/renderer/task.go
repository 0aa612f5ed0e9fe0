package renderer

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
)

// A task is one call in progress, which loads one page. It edits the job's page, and returns that.
type task struct {
	wire.RenderReply // the last
	judge
	page    *wire.RenderPage
	archive *crawlArchive
	old     *oldCrawls
	holder  holder
	turn    *turn
	counted bool // among the page's loads

	hasOwnSession bool // The crawl is no single visitor.

	known   map[browser.Link]bool   // to the crawl, from the page's text
	written leftout.Tally           // the links by ftp and the like that the worker has counted in the page's text
	savedIn map[browser.Link]string // their crawl.SavedIn

	givenUp    []string // what an earlier load had waited for, until the holder told it to go on without
	againBytes int      // of the URLs in Again

	// These are of a load that has finished.
	lacked []string // the names of what it has needed, and gone without
	wasCut bool     // it is incomplete for another reason
}

// runTask renders a page, unless it should wait for more of the archive, or nothing has come of its waiting.
func (r *Renderer) runTask(t *turn, job *wire.RenderJob, h holder) (*wire.RenderReply, error) {
	ctx := t.ctx
	terms, err := partition.DecodeTerms(job.Terms)
	if err != nil {
		return nil, err
	}
	saved, err := r.openArchive(ctx, job)
	if err != nil {
		return nil, err
	}
	defer saved.close()
	j := &task{page: job.Page, archive: saved, holder: h, turn: t, known: map[browser.Link]bool{}, savedIn: map[browser.Link]string{}}
	j.from, j.hasOwnSession = rendering.Document(job.Page), terms.KeepsVisitorsApart()
	j.scope = terms.Scope.MatchingWith(crawl.Matcher{Cache: r.patterns}).At(j.from)
	if job.WithoutAds {
		j.isAd = func(link crawl.Link) bool { return terms.IsAdvertising(job.AdServers, j.from, link) }
	}
	if terms.Spec.OnlyNew != nil {
		if err := saved.openCollection(ctx, &terms.Spec, j.from); err != nil {
			return nil, err
		}
	}
	err = j.run(ctx, job.Awaited, terms)
	if errors.Is(err, browser.ErrRefused) || errors.Is(err, pack.ErrDamaged) {
		j.Incomplete, j.Missing, err = true, 0, nil // Trying again would end the same way.
	}
	j.Page, j.Incomplete = j.page, j.Incomplete || j.renew()
	saved.collection.reportTo(&j.RenderReply)
	return &j.RenderReply, err
}

func (j *task) run(ctx context.Context, awaited []string, terms *partition.Terms) error {
	if missing, err := j.archive.lacking(ctx, awaited); err != nil || len(missing) > 0 {
		j.Missing = int32(len(missing))
		return err
	}
	if missing, err := j.archive.lacking(ctx, j.page.Missed); err != nil || j.page.RanToEnd && len(missing) == len(j.page.Missed) {
		j.Incomplete = len(missing) > 0
		return err
	}
	if j.page.Scripts == 0 {
		return j.findSpoiled(ctx, terms.Spec.Retry.Of)
	}
	if j.page.Steps > 0 && !j.page.RanToEnd {
		j.givenUp = slices.DeleteFunc(slices.Clone(j.page.Missed), func(name string) bool { return slices.Contains(awaited, name) })
	}
	return j.render(ctx, terms)
}

func (j *task) render(ctx context.Context, terms *partition.Terms) error {
	spec := &terms.Spec
	j.old = &oldCrawls{archive: j.archive, retry: &spec.Retry, sources: j.archive.coordinators.Archive}
	if err := j.notePassing(ctx, j.old); err != nil {
		return err
	}
	name, err := j.documentName(ctx)
	if err != nil {
		return err
	}
	document, err := j.archive.record(ctx, name)
	if errors.Is(err, browser.ErrMissing) && j.page.GetLinked() {
		j.Unsaved = true
		return nil
	} else if errors.Is(err, browser.ErrRefused) && j.page.GetLinked() { // The document has its own warning.
		return nil
	} else if errors.Is(err, browser.ErrMissing) { // It was committed before the job was sent, so it lies in a gap.
		j.Incomplete = true
		return nil
	} else if err != nil {
		return err
	}
	if j.page.GetLinked() {
		if isPage, err := j.followLinked(document); !isPage {
			return err
		}
	}
	embeds, err := j.search(document, terms.Session)
	if err != nil {
		return err
	}
	scripts := slices.DeleteFunc(slices.Clone(embeds), func(url string) bool { return !namesScript(url) })
	if j.page.Steps == 0 && len(j.page.Missed) == 0 && !j.from.IsPassed() {
		embeds = slices.DeleteFunc(embeds, func(url string) bool { return browser.IsPicture(url) || !j.inScope(url, crawl.HopEmbed) })
		if missing, err := j.archive.lacking(ctx, embeds); err != nil || len(missing) > 0 {
			j.await(&j.RenderReply, missing)
			return err
		}
	}
	var wait func(browser.Wait) error
	isLast := isLastLoad(j.page)
	if !isLast && !j.from.IsPassed() {
		wait = func(w browser.Wait) error { return j.wait(ctx, w) }
	}
	watched := &watchedArchive{Archive: pagesArchive{j.archive, j.from.URL, name}, got: map[string]bool{}}
	result, err := j.load(ctx, watched, browser.Page{
		Wait: wait, Lessons: j.archive.job.Lessons,
		Crawl: j.archive.job.Crawl, URL: rendering.Address(j.page), Captured: document.captured, UserAgent: spec.UserAgent, ObeyNofollow: j.scope.ObeysNofollow(), Earlier: j.page.Earlier,
		Clicks: spec.Clicks, Blank: j.page.Blank, Takes: j.inScope, From: rendering.TurnedAway(j.page), IsSeed: j.from.IsSeed(), BehindNotice: name != j.from.URL, Passive: spec.IsPassive(),
		Posts: spec.Posts, AtSeeds: terms.Trust.HasSeedAt, Session: terms.Session, Texts: j.texts(ctx, terms.Session, scripts),
		IsSwitch:  func(url string) bool { return j.scope.IsOwnSwitch(j.from, []byte(url)) },
		SignedOut: func(name string) bool { return terms.Session.SignsIn() && j.archive.isSignedOut(ctx, name) },
	})
	if errors.Is(err, browser.ErrPage) { // It may do better once it has what it missed.
		result.Cut, err = err.Error(), nil
	}
	if err != nil {
		return err
	}
	if result.Cut != "" {
		j.Incomplete = true
		j.archive.cfg.Log.Info("a render was cut short", "crawl", j.archive.job.Crawl, "url", j.page.Url, "why", result.Cut)
	}
	result.Walled = result.Walled || j.staysAtNotice(spec, result)
	if j.from.IsPassed() { // The old crawl has made its requests, and has warned of what it lacks.
		result, j.Incomplete = browser.Result{Links: result.Links, CalledFiles: result.CalledFiles, Routes: result.Routes, Forward: result.Forward}, false
	}
	if err := j.finish(ctx, result, isLast); err != nil {
		return err
	}
	return j.noteBuilt(ctx, name, document, result, watched, terms.Session)
}

// sift takes out the links that a retry or a collection has no need of, and counts the latter's.
func (j *task) sift(ctx context.Context, result *browser.Result) (inCollection int64, _ error) {
	if err := j.dropRetried(ctx, result, j.old); err != nil {
		return 0, err
	}
	return j.dropKnown(ctx, result)
}

// finish makes the last reply of a load that has run to its end. If the page has gone without a file, it is to be loaded again.
func (j *task) finish(ctx context.Context, result browser.Result, isLast bool) error {
	inCollection, err := j.sift(ctx, &result)
	if err != nil {
		return err
	}
	behindWall, wallAwaits, err := j.passWall(ctx, result.Consent)
	if err != nil {
		return err
	}
	spoiled, err := j.archive.wrong(ctx, result.Needed)
	if err != nil {
		return err
	}
	j.noteProgress(result)
	r := j.newReport(result, nil)
	missing := r.addMisses(ctx, result.Missed)
	for _, link := range behindWall {
		r.add(browser.Link{URL: string(link.URL), Hop: link.Hop}, link.Details)
	}
	if wallAwaits != "" {
		missing = append(missing, wallAwaits)
	}
	r.addLinks(inCollection)
	r.addRoutes()
	if err := j.sendParts(ctx, r); err != nil {
		return err
	}
	proto.Merge(&j.RenderReply, &r.RenderReply)
	if !j.Incomplete { // Otherwise the crawl may not have been told all that the lessons stand for.
		j.Lessons, j.Prefetches = result.Lessons, result.Prefetches
	}
	j.Loaded, j.SeedCookies = j.digestOfLoads(result.Needed), result.SeedCookies
	j.Sought, j.Walled = result.Sought, result.Walled && result.Consent == nil
	j.Withheld = result.Unclicked || slices.ContainsFunc(result.Withheld, func(url string) bool { return j.inScope(url, crawl.HopEmbed) })
	j.wasCut, j.lacked = j.Incomplete, slices.Concat(spoiled, missing)
	if j.Incomplete = j.Incomplete || len(spoiled) > 0; isLast && len(missing) > 0 {
		j.Incomplete, missing = true, nil
	}
	j.await(&j.RenderReply, missing)
	j.page.RanToEnd = len(j.page.Missed) == len(missing)
	return nil
}

// search finds again what the worker found in the page's text, and returns the embeds among that.
func (j *task) search(document record, session *signin.Session) (embeds []string, _ error) {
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
