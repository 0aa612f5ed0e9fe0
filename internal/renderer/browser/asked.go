package browser

// This file decides which of a page's requests a crawl may make, and with which of their headers.

import (
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/fetch"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/post"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/signin"
)

// maxHeaderBytes bounds the headers of a script's request. Most servers take no more.
const maxHeaderBytes = 16 << 10

// A request is what we read of the event Fetch.requestPaused.
type request struct {
	RequestID, RedirectedRequestID fetch.RequestID
	FrameID                        cdp.FrameID
	ResourceType                   string
	Request                        struct {
		URL, URLFragment, Method string
		Headers                  map[string]string
		HasPostData              bool
		PostDataEntries          []struct{ Bytes []byte }
	}
}

func (q request) header() http.Header {
	header := http.Header{}
	for name, value := range q.Request.Headers {
		header.Set(name, value)
	}
	return header
}

// body fails for one that is too large, or that the browser does not show, such as a file.
func (q request) body() (_ string, ok bool) {
	var body []byte
	for _, entry := range q.Request.PostDataEntries {
		if body = append(body, entry.Bytes...); entry.Bytes == nil || len(body) > post.MaxBodyBytes {
			return "", false
		}
	}
	return string(body), !q.Request.HasPostData || len(q.Request.PostDataEntries) > 0
}

// isLeaf reports whether the page will ask for the same things with or without the answer.
func (q request) isLeaf() bool {
	return slices.Contains([]string{"Image", "Media", "Font", "TextTrack", "Manifest"}, q.ResourceType) || q.isPrefetch()
}

func (q request) isPrefetch() bool {
	return q.ResourceType == "Prefetch" || strings.Contains(q.header().Get("Sec-Purpose"), "prefetch")
}

// showsNothing reports whether no script can read the answer's content, even with the site's leave.
func (q request) showsNothing() bool {
	return q.Request.Method == http.MethodOptions || q.ResourceType == "Script" || q.ResourceType == "Font"
}

// isCall reports whether a script has made the request itself, and not by adding an element.
func (q request) isCall() bool { return q.ResourceType == "XHR" || q.ResourceType == "Fetch" }

// details returns what a crawl needs to make a request as the page did, or false if it must not make it.
func (p Page) details(q request, url string) (_ crawl.Details, ok bool) {
	method := q.Request.Method
	isGet := method == http.MethodGet || method == http.MethodHead
	if p.Posts == "" || !q.isCall() {
		return "", isGet
	}
	call := p.call(q, url)
	if isGet {
		changes := call.IsDisguised() || p.isAction(url)
		field, headers := crawl.ScriptHeaders, scriptHeaders(call.Header, false)
		if mayBeLinked(url, headers) {
			field = crawl.HeldHeaders
		}
		return crawl.Details("").With(field, headers), !changes || p.mayChange(call)
	}
	if call.Body, ok = q.body(); !ok || method != http.MethodPost || p.Posts == crawl.PostsNone || call.Judge() == post.MayChange && !p.mayChange(call) {
		return "", false
	}
	contentType, body := post.Repeatable(call.Header.Get("Content-Type"), call.Body)
	if contentType != "" {
		call.Header.Set("Content-Type", contentType)
	}
	return crawl.Details("").With(crawl.Method, method).With(crawl.Body, body).With(crawl.ScriptHeaders, scriptHeaders(call.Header, true)), true
}

var endsSession = regexp.MustCompile(`(?i)/(sessions?|tokens?)/(destroy|delete|end|revoke)/?$`)

// isAction is stricter in a crawl that is signed in, since an application may sign out when a render lacks its user's data.
// A file that is only named so, such as logout.html, is still fetched.
func (p Page) isAction(url string) bool {
	program := path(url)
	signedIn := p.Session.SignsIn() && !strings.Contains(program[strings.LastIndex(program, "/"):], ".")
	return urlwords.ActionRule{SignedIn: signedIn}.Matches([]byte(url)) || signedIn && endsSession.MatchString(program)
}

// framesSwitch reports whether a frame's URL is to be reported as a link. The scope leaves that link out, and the crawl warns of it.
func (p Page) framesSwitch(url string) bool { return p.IsSwitch != nil && p.IsSwitch(url) }

func (p Page) call(q request, url string) post.Call {
	document, _ := crawl.SplitRoute(p.URL)
	return post.Call{URL: url, Page: document, Header: q.header()}
}

// mayChange is false for another host's frame, which could otherwise act there in the user's name.
func (p Page) mayChange(call post.Call) bool {
	from := call.Header.Get("Origin")
	if from == "" { // A browser leaves that out only of a GET to the page's own origin, or of one whose answer no script can read.
		from = call.Header.Get("Referer")
	}
	return p.Posts == crawl.PostsAll && p.AtSeeds(call.URL) && strings.HasPrefix(from, "http") && p.AtSeeds(from+"/") &&
		crawl.RegisteredDomain(weburl.Host(from+"/")) == crawl.RegisteredDomain(weburl.Host(call.URL))
}

var (
	// notCarried matches the headers that are the browser's own or ours, or that would make the archive hold less than the answer.
	notCarried = regexp.MustCompile(`^(Sec-|Proxy-|If-|Upgrade|(Host|User-Agent|Referer|Connection|Keep-Alive|Te|Trailer|Expect|Content-Length|Transfer-Encoding|` +
		`Accept-Encoding|Range|Cache-Control|Pragma|Priority)$)`)
	// asksForPage matches those by which a router asks for a part of a page. A crawl has one answer for each URL, which must be the whole.
	asksForPage = regexp.MustCompile(`^(X-Inertia|X-Pjax|Hx-Boosted|X-Barba|X-Up-Target|Turbo-Frame)$`)
	// saysOnlyScript matches the headers of a request that differs from a visitor's only in that a script makes it.
	saysOnlyScript = regexp.MustCompile(`^(Accept: text/html.*\n)?((Hx-[\w-]+|X-Requested-With): .*\n)+$`)
	// saysScript and wantsData match the headers by which a site may choose something else than a page.
	saysScript = regexp.MustCompile(`(?m)^(Hx-[\w-]+|X-Requested-With): `)
	wantsData  = regexp.MustCompile(`(?m)^Accept: (application/([\w.-]+\+)?json|application/xml|text/(xml|javascript|csv|vnd\.))`)

	cookieLine = regexp.MustCompile(`(?m)^Cookie: .*\n`)
)

// mayBePage reports whether visitors may get a page at a URL that a script asks for.
func mayBePage(url string) bool {
	return !crawl.IsNamedLikeAFile(url) && !codeWords.senseOf(url).has(forScripts)
}

// mayBeLinked reports whether a script seems to ask for a part of a page to which some other page may link. Later pages of
// a list do not count, since many sites give a script JSON for those, without which it would stop.
func mayBeLinked(url, headers string) bool {
	return saysOnlyScript.MatchString(cookieLine.ReplaceAllString(headers, "")) && mayBePage(url) && !senseOfURL(url).has(paging|onward)
}

// apart returns the details of a GET as the script makes it, if a visitor may get another answer at its URL. Otherwise they are empty.
func apart(url string, details crawl.Details) crawl.Details {
	headers := details.Get(crawl.ScriptHeaders) + details.Get(crawl.HeldHeaders)
	variant := variantOf(headers)
	if details.Get(crawl.Method) != "" || variant == "" && (!saysScript.MatchString(headers) && !wantsData.MatchString(headers) || !mayBePage(url)) {
		return ""
	}
	kind := crawl.ByScript
	if strings.Contains("\n"+headers, "\nHx-") {
		kind += "-hx"
	}
	if wanted := wantsData.FindString(headers); wanted != "" {
		kind += "-" + strings.TrimSuffix(wanted[strings.LastIndexAny(wanted, "/+")+1:], ".")
	}
	return crawl.Details("").With(crawl.ScriptHeaders, headers).With(crawl.Apart, kind+variant)
}

// variantOf tells in which language a script asks, and whether with cookies of its own.
func variantOf(headers string) (variant string) {
	variant = crawl.InLanguage(crawl.LanguageAskedFor(headers))
	if cookieLine.MatchString(headers) && !signin.ProvesCookie(headers) {
		variant += crawl.WithCookies
	}
	return variant
}

// needsOwnAnswer is false of a page for which only the cookies differ, or a router would have each page fetched twice.
func needsOwnAnswer(apart crawl.Details, isPage bool) bool {
	variant := variantOf(apart.Get(crawl.ScriptHeaders))
	return variant != "" && !(isPage && variant == crawl.WithCookies)
}

// scriptHeaders returns crawl.ScriptHeaders.
func scriptHeaders(header http.Header, isPost bool) string {
	names := slices.Sorted(maps.Keys(header))
	if !isPost && slices.ContainsFunc(names, asksForPage.MatchString) {
		return ""
	}
	var lines strings.Builder
	for _, name := range names {
		line := name + ": " + header.Get(name) + "\n"
		if !notCarried.MatchString(name) && line != "Accept: */*\n" {
			lines.WriteString(line)
		}
	}
	return lines.String()
}
