package renderer

// This file decides what it means for a crawl that a page goes elsewhere by itself.

import (
	"context"
	"errors"
	"regexp"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/renderer/browser"
)

// load runs the page. A seed that leaves after a call has failed is run again without that error, which shows whether it is the cause.
func (j *task) load(ctx context.Context, saved browser.Archive, page browser.Page) (browser.Result, error) {
	result, err := j.archive.load(ctx, page, saved)
	if err != nil || !result.Misled || !j.mayMoveTo(result.Forward) {
		return result, err
	}
	page.Earlier = result.Earlier
	moved, err := j.leavesAnyway(ctx, saved, page, result.Forward)
	if errors.Is(err, browser.ErrPage) {
		return result, nil
	}
	result.Misled = !moved
	return result, err
}

// leavesAnyway reports whether a page goes to a URL also if its calls succeed, and not because of what their answers lack.
func (j *task) leavesAnyway(ctx context.Context, saved browser.Archive, page browser.Page, goal string) (bool, error) {
	page.NoErrors, page.Clicks, page.Wait = true, "", nil
	for _, page.Receipts = range []bool{true, false} { // One that has read its receipts must also leave without any answer.
		got, err := j.archive.load(ctx, page, saved)
		if err != nil || got.Forward != goal {
			return false, err
		} else if !got.Misled {
			return true, nil
		}
	}
	return false, nil
}

// mayMoveTo reports whether the page is a seed whose script may give it a new home at a URL, as a redirect would.
func (j *task) mayMoveTo(url string) bool {
	return j.from.IsSeed() && rendering.Address(j.page) == j.from.URL && url != j.from.URL && !mayAct(url)
}

func (j *task) hasMoved(result browser.Result) bool {
	return j.mayMoveTo(result.Forward) && !result.Misled
}

func mayAct(url string) bool { return urlwords.ActionRule{SignedIn: true}.Matches([]byte(url)) }

// namesDownload knows only endings that no page has, since a page of another host may be its user's account.
var namesDownload = regexp.MustCompile(`(?i)^[^?]*\.(pdf|epub|rtf|docx?|xlsx?|pptx?|od[tsp]|csv|zip|t?gz|bz2|xz|7z|rar|tar|iso|exe|msi|dmg|deb|rpm|apk|mp[34]|m4[av]|mov|webm|ogg|wav|flac|jpe?g|png|gif|tiff?)($|\?)`).MatchString

// hopOfForward returns a link's, unless a seed has moved, or the page hands out a file to which no link would be followed.
func (r *report) hopOfForward() crawl.Hop {
	j, url := r.task, r.result.Forward
	if j.hasMoved(r.result) {
		return crawl.HopRedirect
	}
	switch link, skip := r.judge(url, crawl.HopLink); {
	case skip == "" && !link.Unchecked && !link.IsLinkedFile():
	case namesDownload(url) && !mayAct(url) && j.inScope(url, crawl.HopEmbed):
		return crawl.HopEmbed
	case skip != "" && j.mayMoveTo(url):
		r.Incomplete = true
	}
	return crawl.HopLink
}
