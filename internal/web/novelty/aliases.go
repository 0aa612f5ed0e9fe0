package novelty

// This file finds the URLs that are only other names of a saved page: they differ from it in idle parameters, such
// as a session's id or the source of a click. A few names are idle everywhere. Any other must show that it is, by
// leaving several different pages of the site as they were, and it is kept for good once it has changed one.
// The first URL of each page is fetched as it was written, so no URL is made up, and a site that needs its ids gets them.

import (
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// A parameter whose values look random is idle once it has left so many different pages alone. Any other needs more,
	// and as many different values: a language or a tab may well leave some pages alone, but has few values.
	pagesForToken, pagesForOther, valuesForOther = 2, 12, 5
	// minSessionBytes is the least that a session's id has.
	minSessionBytes = 12
)

// sourceNames may be idle although their values are numbers.
var sourceNames = strings.Fields("ref referer referrer from src source via origin")

// What is known of a parameter at one place of a site.
const (
	unknown = iota
	leftAlone
	changed
)

func looksRandom(p urlwords.Parameter) bool {
	value := []byte(p.Value)
	end, has := pieceAt(value, 0)
	return len(value) >= minSessionBytes && isToken(value[:end], has)
}

// keysOf returns the keys of what is known of a parameter: at its host, and at the script or the first folder that the URL
// names. One name may be a session's in the forum and a document's in the library, and one with a number is yet another.
func keysOf(p urlwords.Parameter, url string) (atHost, atPlace uint64) {
	atHost = mix(xxh3.HashString(weburl.Host(url))+parameterKey, xxh3.HashString(p.Name))
	if looksRandom(p) {
		atHost++
	}
	path := weburl.RequestURI(url)[1:]
	place := path[:strings.IndexAny(path+"?", "/;?")]
	if !strings.HasPrefix(path[len(place):], "/") && (strings.HasSuffix(place, ".html") || strings.ContainsAny(place, "-0123456789")) {
		place = "" // It is one of many pages at the top.
	}
	return atHost, mix(atHost, xxh3.HashString(place))
}

func (t *Tracker) isIdle(url string, p urlwords.Parameter) bool {
	if p.IsIdleEverywhere() {
		return true
	}
	atHost, atPlace := keysOf(p, url)
	if t.scores.get(atPlace) != leftAlone {
		return false
	}
	pages := t.scores.get(atHost)
	return looksRandom(p) && pages >= pagesForToken || pages >= pagesForOther && t.scores.get(^atHost) >= valuesForOther
}

// Name returns a URL without its idle parameters. URLs with the same name are the same page.
func (t *Tracker) Name(url string) string {
	return urlwords.Without(url, func(p urlwords.Parameter) bool { return t.isIdle(url, p) })
}

// Original returns the URL under which the page of that Name was saved, if the Tracker remembers one.
func (t *Tracker) Original(name string) (url string, ok bool) {
	url, ok = t.originals.get(xxh3.HashString(name))
	if ok && url == "" {
		return name, true
	}
	return url, ok && t.Name(url) == name
}

func (t *Tracker) noteOriginal(name, url string) {
	if _, ok := t.Original(name); ok {
		return
	}
	if url == name {
		url = ""
	}
	t.originals.put(xxh3.HashString(name), url)
}

// noteAliases remembers a saved page under its name, and learns from it what its parameters do.
func (t *Tracker) noteAliases(p *page) {
	url := p.Entry.URL
	if !p.isServed() || p.Truncated || p.flags&isChallenge != 0 || p.Entry.Key() != url {
		return
	}
	// A shell's parameters are for its scripts, which have not run.
	if name := t.Name(url); p.flags == 0 {
		t.marks.keep(witness(name, p))
		for candidate := range urlwords.Parameters(name) {
			t.learn(p, name, candidate)
		}
		t.learnFromBare(p, name)
	}
	t.noteOriginal(t.Name(url), url)
}

// witness is the mark which says that a page with this content had this name, perhaps with one more parameter.
func witness(name string, p *page) uint64 {
	return mix(xxh3.HashString(name)+witnessKey, uint64(p.identity))
}

// learn compares a page with those whose URLs differ from its own in one parameter.
func (t *Tracker) learn(p *page, name string, candidate urlwords.Parameter) {
	atHost, atPlace := keysOf(candidate, name)
	if t.scores.get(atPlace) == changed || mayChoose(candidate) {
		return
	}
	rest := urlwords.Without(name, func(other urlwords.Parameter) bool { return other.Start == candidate.Start })
	firstValue := t.marks.keep(mix(atHost, xxh3.HashString(rest)))
	if firstValue { // It will be the original if the parameter turns out to be idle.
		t.noteOriginal(rest, p.Entry.URL)
	}
	if t.marks.keep(mix(atHost, witness(rest, p))) && !t.marks.has(witness(rest, p)) {
		if original, _ := t.Original(rest); !firstValue || original == rest && !looksRandom(candidate) {
			t.scores.put(atPlace, changed)
		}
		return
	}
	t.noteLeftAlone(p, name, candidate)
}

// learnFromBare compares a page with an earlier one whose URL had one parameter more.
func (t *Tracker) learnFromBare(p *page, name string) {
	earlier, _ := t.originals.get(xxh3.HashString(name))
	for candidate := range urlwords.Parameters(earlier) {
		if atHost, atPlace := keysOf(candidate, earlier); t.marks.has(mix(atHost, witness(name, p))) && t.scores.get(atPlace) != changed {
			t.noteLeftAlone(p, earlier, candidate)
		}
	}
}

func (t *Tracker) noteLeftAlone(p *page, url string, candidate urlwords.Parameter) {
	atHost, atPlace := keysOf(candidate, url)
	t.scores.put(atPlace, leftAlone)
	if t.marks.keep(mix(atHost, uint64(p.identity))) {
		t.addScore(atHost, 1, pagesForOther)
	}
	if t.marks.keep(mix(^atHost, xxh3.HashString(candidate.Value))) {
		t.addScore(^atHost, 1, valuesForOther)
	}
}

// mayChoose reports whether a value is a number, a date, or a language such as en or pt-BR. No run of equal pages
// shows that those are idle: a site may have an event on only one day, or have translated only its last page.
func mayChoose(p urlwords.Parameter) bool {
	value := p.Value
	if !strings.ContainsFunc(value, unicode.IsLetter) {
		return !looksRandom(p) && !slices.Contains(sourceNames, p.Name)
	}
	code, rest := nextRun([]byte(value), lower)
	return len(code) == len("en") && (len(value) == len(code) || len(rest) == len("-BR") && classes[rest[0]] == joiner)
}
