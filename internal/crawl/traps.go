package crawl

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// The trap rules.
const (
	MaxURLBytes        = 2048
	maxSegments        = 20
	maxSegmentRepeats  = 3
	maxNumberRepeats   = 5 // A first series has a first volume, and that a first issue and a first page.
	maxHopsWithoutLink = 20
)

// pagesOwnEmbeds lead from a page to the furthest of its usual embeds: a frame, its style sheet, one that this imports, and a picture.
const pagesOwnEmbeds = 4

// endsItsWay reports whether a URL is no step on an endless path, whatever it looks like: it is one of a page's own embeds, or a document of an ordinary page.
func endsItsWay(from Entry, url []byte, hop Hop) bool {
	if from.embeds(hop) {
		return strings.Count(from.Path[len(strings.TrimRight(from.Path, "RE")):], "E") < pagesOwnEmbeds
	}
	return IsNamedLikeAFile(string(url)) && checkPath([]byte(from.URL)) == ""
}

// checkPath applies the trap rules for path segments. A trailing slash begins no segment.
func checkPath(url []byte) Skip {
	slash := []byte("/")
	if bytes.Count(url, slash) <= len("//")+maxSegmentRepeats {
		return ""
	}
	_, _, path := weburl.Split(url)
	path = bytes.TrimSuffix(path, slash)
	count := bytes.Count(path, slash)
	if count > maxSegments {
		return SkipSegments
	}
	var segments [maxSegments][]byte
	_, path, _ = bytes.Cut(path, slash)
	for i := range count {
		segments[i], path, _ = bytes.Cut(path, slash)
		times := 1
		for _, earlier := range segments[:i] {
			if bytes.Equal(earlier, segments[i]) {
				times++
			}
		}
		if isNumber := len(segments[i]) > 0 && len(bytes.Trim(segments[i], "0123456789")) == 0; times > maxNumberRepeats || times > maxSegmentRepeats && !isNumber {
			return SkipRepeats
		}
	}
	return ""
}

// knownTraps are the queries that scope.skip_traps leaves out.
// A query is one of them if it has all of its parameters. One that ends in "=" may have any value.
var knownTraps = [][]string{
	// Most wikis
	{"action=edit"}, {"action=diff"},
	// MediaWiki
	{"title=", "action=history"}, {"title=", "action=info"}, {"title=", "diff="}, {"title=", "oldid="}, {"title=", "returnto="},
	{"title=Special:WhatLinksHere"}, {"title=Special:RecentChanges"}, {"title=Special:RecentChangesLinked"}, {"title=Special:Log"},
	{"veaction=edit"},
	// DokuWiki
	{"do=edit"}, {"do=diff"}, {"do=revisions"}, {"do=login"}, {"do=media", "ns="},
	// WordPress and phpBB
	{"replytocom="}, {"mode=reply", "t="}, {"mode=quote", "p="},
}

// category matches the title of one of MediaWiki's. If that has no text, its only link is the one to edit it, which lists its members too.
var category = regexp.MustCompile(`(^|&)title=([CK]at(e|%C3%A9)g[^:&_]*|Luokka|Flokkur|Rang|%D0%9A%D0%B0%D1%82%D0%B5%D0%B3[^:&_]*)(:|%3A)`)

func isKnownTrap(url []byte) bool {
	if bytes.IndexByte(url, '?') < 0 && bytes.IndexByte(url, 'S') < 0 { // Most links have neither a query nor "Special:".
		return false
	}
	path, query, ok := bytes.Cut(url, []byte("?"))
	if i := bytes.Index(path, []byte("Special:")); i > 0 && path[i-1] == '/' { // MediaWiki also takes the title from the path.
		query, ok = slices.Concat([]byte("title="), path[i:], []byte("&"), query), true
	}
	if hasParameter(query, "redlink=1") && category.Match(query) {
		return false
	}
	return ok && slices.ContainsFunc(knownTraps, func(trap []string) bool {
		return !slices.ContainsFunc(trap, func(parameter string) bool { return !hasParameter(query, parameter) })
	})
}

func hasParameter(query []byte, want string) bool {
	for parameter := range bytes.SplitSeq(query, []byte("&")) {
		if len(parameter) >= len(want) && string(parameter[:len(want)]) == want &&
			(len(parameter) == len(want) || strings.HasSuffix(want, "=") || parameter[len(want)] == '/') {
			return true
		}
	}
	return false
}

var digits = regexp.MustCompile(`[0-9]+`)

// TrapPattern returns a pattern for scope.exclude that covers url and the URLs like it, or "" if url
// is unlikely to be part of a trap. Sites name their pages by one word or number. The URLs of
// calendars, filters and sorted views vary in several places, and so their combinations never end.
func TrapPattern(url string) string {
	origin := weburl.Origin(url)
	path, query, hasQuery := strings.Cut(weburl.RequestURI(url), "?")
	var end string
	switch {
	case strings.Contains(query, "&"):
		end = `\?.*&`
	case countNumbers(path)+countNumbers(query) < 2:
		return ""
	case hasQuery && countNumbers(path) > 0: // The path names the page, so any query makes only another view of it.
		end = `\?`
	case hasQuery:
		name, _, _ := strings.Cut(query, "=")
		end = `\?` + withAnyNumbers(name)
	default:
		end = "$"
	}
	return "^" + regexp.QuoteMeta(origin) + withAnyNumbers(path) + end
}

func withAnyNumbers(text string) string {
	return digits.ReplaceAllLiteralString(regexp.QuoteMeta(text), `\d+`)
}

func countNumbers(text string) (n int) {
	isDigit := func(i int) bool { return i >= 0 && '0' <= text[i] && text[i] <= '9' }
	for i := 0; i < len(text); i++ {
		if text[i] == '%' {
			i += len("20") // An escape's digits are no number.
		} else if isDigit(i) && !isDigit(i-1) {
			n++
		}
	}
	return n
}
