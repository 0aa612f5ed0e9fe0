package novelty

// This file notices the pages with which a bot filter answers in place of a site. The usual ones are known by
// what they say. Any other shows itself when many URLs get the same short answer.

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// A filter's page has at most so much text, so many links within the site, and its signs among its first bytes.
	shortAnswerBytes, fewLinks, signBytes = 1500, 2, 64 << 10
	// A page with less text than this says nothing at all, like a frame set.
	minAnswerBytes = 24
	// So many URLs must get one answer before the crawl warns.
	manyAnswers = 10
)

var (
	// productSigns are only in the pages of filters, and not in those that they let through.
	productSigns = []string{
		"_cf_chl_opt", "cf-browser-verification", "anubis_challenge", "captcha-delivery.com", "px-captcha", "incapsula incident id",
		"sucuri_cloudproxy_js", "/.well-known/ddos-guard/", "/.well-known/sgcaptcha/", "gokuprops", "bm-verify",
	}
	// refusals are in the pages of filters that offer no test.
	refusals = []string{"<title>request rejected<", "<title>request blocked<", "<title>pardon our interruption", "your support id is"}
	tests    = []string{
		`"g-recaptcha"`, `"h-captcha"`, `"cf-turnstile"`, "the captcha", "checking your browser", "verifying your browser", "unusual traffic", "人机验证",
	}
	// humanity is what a test asks about, and what a book or an exhibition may be named after.
	humanity = []string{
		"you are human", "you are a human", "you're human", "are you human", "not a robot", "not a bot", "are you a robot",
		"ein mensch sind", "kein roboter", "pas un robot", "êtes humain", "êtes un humain", "eres humano", "soy un robot", "eres un robot",
		"sei un robot", "é humano", "um robô", "geen robot", "jesteś robotem", "не робот", "人間であること",
	}
	demandsProof = regexp.MustCompile(`(verif|vérif|confirm|conferm|prove |make sure|making sure|bestätig|bevestig|potwierd|подтверд)[^<]{0,60}(` + strings.Join(humanity, "|") + `)`).Match
	refreshes    = regexp.MustCompile(`http-equiv=.?refresh`).Match
	// Without one of these a page can only speak of a test, unless it is a bare notice that leads nowhere.
	meansOfTesting = []string{"<script", "<form", "<iframe", "refresh"}
	// A form for a message or for signing in may have a captcha too.
	otherPurposes = []string{"<textarea", "password", "e-mail", "email"}
)

// A Sign says how surely a page with little text is a filter's.
type Sign int

// The signs, from the weakest.
const (
	NoSign   Sign = iota
	Doubtful      // it speaks of people and robots, as a title may, and has links to go on by
	Likely        // it speaks of them, and has a form or leads nowhere
	Plain
)

// MayBeChallenge reports whether a page may be a filter's, provided that it has little text.
func (page Outline) MayBeChallenge() bool { return page.SignOfFilter() != NoSign }

// SignOfFilter judges a page that has little text.
func (page Outline) SignOfFilter() Sign {
	if !hasFewLinks(page.Links) {
		return NoSign
	}
	if page.Header != nil && (page.Header("Cf-Mitigated") == "challenge" || page.Header("X-Amzn-Waf-Action") != "") {
		return Plain
	}
	body := bytes.ToLower(page.Body[:min(len(page.Body), signBytes)])
	hasAny := func(signs ...string) bool {
		return slices.ContainsFunc(signs, func(sign string) bool { return bytes.Contains(body, []byte(sign)) })
	}
	leadsNowhere := hasAtMost(0, page.Links)
	switch mayTest := hasAny(meansOfTesting...) || leadsNowhere && len(body) <= shortAnswerBytes; {
	case hasAny(refusals...), mayTest && hasAny(productSigns...):
		return Plain
	case !mayTest, !hasAny(tests...) && !hasAny(humanity...), hasAny(otherPurposes...):
		return NoSign
	case hasAny(tests...), refreshes(body), demandsProof(body):
		return Plain
	case leadsNowhere, hasAny("<form"):
		return Likely
	}
	return Doubtful
}

func hasFewLinks(links crawl.Links) bool { return hasAtMost(fewLinks, links) }

func hasAtMost(most int, links crawl.Links) bool {
	n := 0
	for link := range links.Each() {
		if link.Hop != crawl.HopEmbed {
			if n++; n > most {
				return false
			}
		}
	}
	return true
}

// countSameAnswer returns how many more URLs are now known to share their short answer with many others.
func (t *Tracker) countSameAnswer(p *page) int64 {
	if p.MeetsSessions { // A site that misses something in its session may say so in any words, to as few as two pages.
		key := p.key(answersKey, uint64(p.identity))
		if p.flags == 0 && p.namesWayBack() { // Such notices differ by their own addresses.
			key = p.key(answersKey, uint64(p.template))
		}
		if p.flags&^isFile != 0 || !p.isServed() || p.parent.grade == barren || isOwnSwitch(p.Entry) || !t.marks.add(mix(key, xxh3.HashString(pageName(p.Entry)))) {
			return 0
		}
		return t.countAnswer(key, 2)
	}
	isShort := minAnswerBytes <= p.textBytes && p.textBytes <= shortAnswerBytes && hasFewLinks(p.Links)
	// A site that misses a cookie says so on a page of its own, with all its menus.
	mayBeNotice := p.flags == 0 && (isShort || p.parent.withheld != 0)
	if !mayBeNotice || !p.isServed() || p.Entry.IsEmbed() || p.parent.grade == barren {
		return 0
	}
	if isShort && p.parent.withheld != 0 {
		return t.countAnswer(p.key(answersKey, uint64(p.identity)), 2)
	}
	return t.countAnswer(p.key(answersKey, uint64(p.identity)), manyAnswers)
}

// namesWayBack reports whether a page has a link with its own address in the query, such as /search?next=/a.
func (p *page) namesWayBack() bool {
	for link := range p.Links.Each() {
		if link.Hop == crawl.HopLink && leadsBackTo(link.URL, p.Entry.URL) {
			return true
		}
	}
	return false
}

// leadsBackTo reports whether one of a link's parameters is the address of a page, with or without its host.
func leadsBackTo(link []byte, page string) bool {
	_, query, _ := bytes.Cut(link, []byte("?"))
	for parameter := range bytes.SplitSeq(query, []byte("&")) {
		if _, value, ok := bytes.Cut(parameter, []byte("=")); ok {
			if plain := string(unescape(value)); plain == page || plain == weburl.RequestURI(page) {
				return true
			}
		}
	}
	return false
}

// pageName is the same for /a and /a/, and for /login?next=/a on /a and /login?next=/b on /b. That those are equal says nothing.
func pageName(e crawl.Entry) string {
	name := urlwords.Bare(e.URL)
	if e.Via != "" && leadsBackTo([]byte(e.URL), e.Via) {
		name, _, _ = strings.Cut(name, "?")
	}
	return strings.TrimSuffix(name, "/")
}

// isOwnSwitch is true of /a?lang=en on the page /a. That the two are equal says nothing.
func isOwnSwitch(e crawl.Entry) bool {
	path, _, _ := strings.Cut(e.URL, "?")
	viasPath, _, _ := strings.Cut(e.Via, "?")
	return path == viasPath && urlwords.IsSwitch(e.URL, e.Via)
}

// countSameTarget is countSameAnswer for pages that all turn a visitor away to one place, such as a form
// for signing in or for consent. Those that have moved for good are not missing.
func (t *Tracker) countSameTarget(p *page) int64 {
	if movedForGood := p.Status == 301 || p.Status == 308; movedForGood || p.Entry.IsEmbed() {
		return 0
	}
	from, _, _ := strings.Cut(p.Entry.URL, "?")
	asked, enough := from, int64(manyAnswers)
	if p.MeetsSessions && p.Entry.Details.Get(crawl.OwnIDs) != "" { // Not even a walk has helped.
		asked, enough = p.Entry.URL, 2
	}
	for link := range p.Links.Each() {
		to, query, _ := bytes.Cut(link.URL, []byte("?"))
		if !bytes.Contains(unescape(query), unescape([]byte(weburl.RequestURI(from)))) { // It is more than the way back.
			to = link.URL
		}
		if key := p.key(answersKey, xxh3.Hash(to)); link.Hop == crawl.HopRedirect && t.marks.add(mix(key, xxh3.HashString(asked))) {
			return t.countAnswer(key, enough)
		}
	}
	return 0
}

func (t *Tracker) countAnswer(key uint64, enough int64) int64 {
	if t.scores.get(key) == manyAnswers {
		return 1
	}
	if t.marks.add(key) { // Most answers come once, and need no count.
		return 0
	}
	count := max(t.scores.get(key), 1) + 1
	if t.scores.put(key, count); int64(count) >= enough {
		t.scores.put(key, manyAnswers)
		return int64(count)
	}
	return 0
}
