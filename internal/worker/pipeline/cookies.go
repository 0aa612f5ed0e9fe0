package pipeline

import (
	"cmp"
	"maps"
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
func (v *visit) addCookies(request *fetch.Request, task *wire.Task) signin.Signed {
	now := time.Now()
	if s := v.terms.Session; s.SignsIn() {
		entry := partition.EntryOf(task)
		if entry.Via = request.Referer; task.Robots {
			entry = crawl.Entry{URL: task.Url} // It is for all the host's pages, however the crawl came to the first.
		}
		if signin.Switches(entry) {
			maps.DeleteFunc(request.Headers, func(name, _ string) bool { return strings.EqualFold(name, "Cookie") })
		}
		return s.Sign(now, request, entry, v.cookies.Merged(task.Cookies).Merged(v.renewed))
	}
	request.Cookie = cmp.Or(string(task.Cookie), v.cookies.Header(now, task.Url))
	if old := v.terms.Spec.Retry.WayTo(partition.EntryOf(task)).Cookie; old != "" && !task.Robots {
		fresh := cookies.ParsePairs(request.Cookie)
		request.Cookie = append(cookies.ParsePairs(old).Without(fresh), fresh...).String()
	}
	if own := cookies.ParsePairs(request.Script.Header("Cookie")); len(own) > 0 {
		request.Cookie = append(cookies.ParsePairs(request.Cookie).Without(own), own...).String()
	}
	return signin.Signed{}
}

// takeCookies notes those that a response sets, and what it shows of the session.
func (v *visit) takeCookies(r *response, request fetch.Request, signed signin.Signed) {
	r.cookies = cookies.Parse(r.Began, r.URL, r.Headers("Set-Cookie"))
	if s := v.terms.Session; s.SignsIn() {
		target := capture.RedirectTarget(r.Exchange)
		if r.isPrivate = signed.IsPrivate(target != "", r.Header("Content-Type")); r.isPrivate {
			return
		}
		if r.isNoSwitch = !r.task.Robots && signin.IsNoSwitch(partition.EntryOf(r.task), target); r.isNoSwitch {
			return
		}
		r.heldBack = signed.HeldBack && !r.task.Robots && (target == "" || weburl.Host(target) != weburl.Host(r.URL) || isTurnedAway(r.task, target))
		r.cookies = s.Keep(request, signed, r.cookies)
		r.signedOut = !r.task.Robots && !signin.Switches(partition.EntryOf(r.task)) && s.Ended(request, r.Exchange, r.cookies)
		v.renewed = v.renewed.With(r.Began, s.Renewed(r.URL, r.cookies))
	}
	if v.terms.Spec.SharesCookies() {
		v.cookies = v.cookies.With(r.Began, r.cookies)
	}
}

// isTurnedAway reports whether a link that went signed out as a switch redirects elsewhere than back, as to a form for signing in.
func isTurnedAway(task *wire.Task, target string) bool {
	return signin.Switches(partition.EntryOf(task)) && !cookies.SwitchesBack(task.Url, task.Via, target)
}
