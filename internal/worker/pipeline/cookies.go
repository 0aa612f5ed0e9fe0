package pipeline

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
)

// addCookies gives a task's request its cookies, and what it may have of the crawl's session.
func (v *visit) addCookies(request *fetch.Request, r *response) signin.Signed {
	now, task := time.Now(), r.task
	if s := v.terms.Session; s.SignsIn() {
		entry := partition.EntryOf(task)
		if entry.Via = request.Referer; task.Robots {
			entry = crawl.Entry{URL: task.Url} // It is for all the host's pages, however the crawl came to the first.
		} else if entry.Via == "" && !request.AsPage { // A retry does not know who had embedded it.
			entry.Details = entry.Details.With(crawl.ScriptHeaders, "Origin: null\n")
		}
		headers := len(request.Headers)
		if signin.Switches(entry) {
			maps.DeleteFunc(request.Headers, func(name, _ string) bool { return strings.EqualFold(name, "Cookie") })
		}
		signed := s.Sign(now, request, entry, v.cookies.Merged(task.Cookies).Merged(v.renewed))
		signed.HeldBack = signed.HeldBack || len(request.Headers) < headers
		return signed
	}
	request.Cookie = cmp.Or(withOwnIDs(now, task), v.cookies.Header(now, task.Url))
	fresh := cookies.ParsePairs(request.Cookie)
	if r.oldSent, r.oldHeld = oldCookies(&v.terms.Spec.Retry, task, fresh); len(r.oldSent) > 0 {
		request.Cookie = slices.Concat(r.oldSent, fresh).String()
	}
	if own := cookies.ParsePairs(request.Script.Header("Cookie")); len(own) > 0 && needsPagesCookies(request.Script) {
		request.Cookie = append(cookies.ParsePairs(request.Cookie).Without(own), own...).String()
	} else if len(own) > 0 {
		crawls := cookies.ParsePairs(request.Cookie)
		request.Cookie = append(crawls, own.Without(crawls)...).String()
	}
	if r.cookie = request.Cookie; len(r.oldHeld) > 0 {
		r.cookie = slices.Concat(r.oldHeld, cookies.ParsePairs(r.cookie)).String()
	}
	return signin.Signed{}
}

// needsPagesCookies reports whether the site may check a script's request against them, so that they replace the crawl's namesakes.
func needsPagesCookies(script crawl.Details) bool {
	return script.Get(crawl.Method) != "" || signin.ProvesCookie(script.Get(crawl.ScriptHeaders))
}

// takeCookies notes those that a response sets, and what it shows of the session.
func (v *visit) takeCookies(r *response, request fetch.Request, signed signin.Signed) {
	r.cookies = cookies.Parse(r.Began, r.URL, r.Headers("Set-Cookie"))
	if own := ownIDs(r.task); len(own) > 0 { // Its redirects are for the same visitor.
		r.cookies = own.Merged(r.cookies)
	}
	r.forgets = r.isStrangers() || !r.task.Robots && v.terms.Spec.Retry.WasSeed(partition.EntryOf(r.task)) && cookies.Overflow(r.Began, r.URL, r.Headers("Set-Cookie"))
	if s := v.terms.Session; s.SignsIn() {
		target := capture.RedirectTarget(r.Exchange)
		if r.isPrivate = s.IsPrivate(signed, target != "", r.Header); r.isPrivate {
			return
		}
		if r.isOpenToAll = request.Script.IsScripted() && !v.mayChange(r.task) && s.IsOpenToAll(partition.EntryOf(r.task), r.Header); r.isOpenToAll {
			return
		}
		if !r.task.Robots && !crawl.IsTrouble(r.Status) {
			if r.isNoSwitch, r.witness = s.IsNoSwitch(partition.EntryOf(r.task), r.Status, target, r.cookies); r.isNoSwitch || r.witness != "" {
				return
			}
		}
		r.heldBack = signed.HeldBack && !r.task.Robots && (target == "" || weburl.Host(target) != weburl.Host(r.URL) || isTurnedAway(r.task, target))
		contested := s.IsContested(request, signed, r.cookies)
		r.cookies = s.Keep(request, signed, r.cookies)
		r.signedOut = !r.task.Robots && !signin.Switches(partition.EntryOf(r.task)) && (contested || s.Ended(request, r.Exchange, r.cookies))
		v.renewed = v.renewed.With(r.Began, s.Renewed(r.URL, r.cookies))
	}
	if v.terms.Spec.SharesCookies() {
		v.cookies = v.cookies.With(r.Began, r.cookies)
	}
}

// isTurnedAway reports whether a link that went signed out as a switch may be a page that has sent a stranger away, as to a form for signing in.
func isTurnedAway(task *wire.Task, target string) bool {
	e := partition.EntryOf(task)
	return signin.Switches(e) && (e.Details.Get(crawl.Compared) != "" || !cookies.SwitchesBack(e.URL, e.Via, target) || cookies.MayTurnAway(e.URL, e.Via, target))
}
