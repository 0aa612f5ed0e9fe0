package renderer

// This file has the crawl ask again for the pages behind a wall that the browser has agreed to. See crawl.BehindNotice.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

// One task looks at so many of a host's captures, and reads so many redirects, for pages that were sent to its wall.
const maxSweptCaptures, maxSweptRedirects = 100_000, 5000

func behindNotice(url string) browser.Miss {
	return browser.Miss{URL: url, Details: crawl.Details("").With(crawl.Apart, crawl.BehindNotice)}
}

// pagesArchive is the archive as one page sees it, whose document may be the one behind a notice.
type pagesArchive struct {
	*crawlArchive
	url, name string // of the document
}

func (a pagesArchive) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == a.url {
		name = a.name
	}
	return a.crawlArchive.Open(ctx, name)
}

// documentName returns the name under which the archive has the page. A route belongs to the document behind the notice, if there is one.
func (j *task) documentName(ctx context.Context) (string, error) {
	if !strings.Contains(j.page.GetUrl(), "#") {
		return j.from.URL, nil
	}
	name := behindNotice(j.from.URL).Name()
	_, err := j.archive.find(ctx, name)
	if errors.Is(err, browser.ErrMissing) || errors.Is(err, browser.ErrRefused) {
		return j.from.URL, nil
	}
	return name, err
}

// staysAtNotice reports whether a page that reads like a notice counts as a wall, if the browser brings no consent from it.
// A page whose button the browser has pressed may be a short page with a banner, unless it names the way back or has had a request refused.
func (j *task) staysAtNotice(spec *crawl.Spec, result browser.Result) bool {
	return j.page.AsksConsent && (spec.Clicks == crawl.ClicksNone || len(result.Uncaptured) > 0 || crawl.NamesWayBack(j.from.URL, rendering.TurnedAway(j.page)))
}

// passWall puts the consent into the reply, with a link for each page behind the wall. It returns the name of
// a page that must be saved before the wall's last load, or "".
func (j *task) passWall(ctx context.Context, consent *browser.Consent) (links []crawl.Link, awaited string, _ error) {
	if consent == nil {
		return nil, "", nil
	}
	j.Consent = consent.Cookies
	from := rendering.TurnedAway(j.page)
	// The goal takes the place of the page that was turned away, and so has its depth, and is a seed if that was one.
	goal := crawl.Link{URL: []byte(consent.Goal), Hop: crawl.HopRedirect, Details: behindNotice(consent.Goal).Details}
	if consent.Goal != from && consent.Goal != j.from.URL {
		goal.Details = goal.Details.With(crawl.Agrees, "1")
		if host := weburl.Host(consent.Goal); !consent.IsAlone || host != weburl.Host(j.from.URL) && (from == "" || host != weburl.Host(from)) {
			goal.Hop = crawl.HopLink // or it could widen the scope
		}
	}
	if j.from.IsEmbed() {
		goal.Hop = crawl.HopLink // or it would be an embed too
	}
	links = append(links, goal)
	if from == "" || crawl.NamesWayBack(j.from.URL, from) {
		return links, "", nil
	}
	// Many pages may have been sent to this one URL. All that were are committed by the time that the goal is.
	name := behindNotice(consent.Goal).Name()
	if missing, err := j.archive.lacking(ctx, []string{name}); err != nil || len(missing) > 0 && j.inScope(consent.Goal, goal.Hop) {
		return links, name, err
	}
	others, err := j.sentToWall(ctx, weburl.Origin(from))
	for _, url := range others {
		links = append(links, crawl.Link{URL: []byte(url), Hop: crawl.HopLink, Details: behindNotice(url).Details})
	}
	return links, "", err
}

// sentToWall returns the URLs of an origin that the crawl has saved as redirects to the page.
func (j *task) sentToWall(ctx context.Context, origin string) (urls []string, _ error) {
	view, err := j.archive.index.Latest(ctx, j.archive.locate)
	if err != nil {
		return nil, err
	}
	prefix, captures, redirects := strings.TrimSuffix(index.URLPrefix(origin+"/"), " "), 0, 0
	for row, err := range index.Each(view.Rows(ctx, prefix)) {
		if err != nil || !strings.HasPrefix(row.Key, prefix) {
			return urls, err
		}
		if captures++; captures > maxSweptCaptures || redirects == maxSweptRedirects {
			j.Incomplete = true
			break
		}
		e := index.Decode(strings.Clone(row.Value))
		if e.Status/100 != 3 || e.Name() != e.URL || e.Kind == index.KindAlias || e.IsRobots() {
			continue
		}
		redirects++
		response, err := j.archive.Open(ctx, e.URL)
		if errors.Is(err, browser.ErrMissing) || errors.Is(err, browser.ErrRefused) {
			continue
		} else if err != nil {
			return urls, err
		}
		saved, _ := io.ReadAll(io.LimitReader(response, http.DefaultMaxHeaderBytes))
		_, header, _ := fetch.ParseSaved(saved, 0)
		if target, _ := weburl.Resolve(e.URL, header.Get("Location")); target == j.from.URL {
			urls = append(urls, e.URL)
		}
	}
	return urls, nil
}
