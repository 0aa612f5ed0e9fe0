package crawl

import (
	"bytes"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A Hop is the way from one URL to the next, in the letters of a crawl log.
type Hop byte

// The kinds of hop. Only a link adds depth, and a file is one.
const (
	HopLink     Hop = 'L'
	HopEmbed    Hop = 'E'
	HopRedirect Hop = 'R'
	HopFile     Hop = 'F' // is only in paths, where it stands for a link to a linked file
)

// maxPathHops bounds Entry.Path. It exceeds the longest run of redirects and
// embeds that the trap rules allow, so that a run can always be counted.
const maxPathHops = 24

// An Entry is a request, and the way by which the crawl came to it.
type Entry struct {
	URL     string // normalised
	Details Details
	Via     string // the page that it was found on; empty for a seed
	Path    string // the latest hops from the seed, oldest first
	Depth   uint32
	Seed    uint32 // the number of the seed that led here, in the order in which the crawl got them
}

// Key is the Request.Key of the entry.
func (e Entry) Key() string { return Request{e.URL, e.Details}.Key() }

// Child returns the entry for a GET of a URL that was found on e.
func (e Entry) Child(url string, hop Hop) Entry {
	child := Entry{URL: url, Details: e.handDown("", hop), Via: e.URL, Path: e.Path + string(rune(hop)), Depth: e.Depth, Seed: e.Seed}
	if len(child.Path) > maxPathHops {
		child.Path = child.Path[1:]
	}
	if hop == HopLink || hop == HopFile {
		child.Depth++
	}
	return child
}

// Follow returns the entry for one of e's links.
func (e Entry) Follow(link Link) Entry {
	hop := link.Hop
	if link.IsLinkedFile() {
		hop = HopFile
	}
	child := e.Child(string(link.URL), hop)
	if link.Details != "" {
		child.Details = e.handDown(link.Details.With(LinkedFile, "").With(CalledFile, ""), hop)
	}
	return child
}

// handDown adds to a link's own details those that it has from its page: the charset, the trail, and through a redirect the routes.
func (e Entry) handDown(own Details, hop Hop) Details {
	if e.Details == "" {
		return own
	}
	before, charset, after := e.Details.split(Charset)
	between, trail, after := after.split(Trail)
	if own+before+between+after == "" {
		return e.Details // All the links of the page share this copy.
	}
	if hop == HopRedirect {
		own = own.With(Routes, e.Details.Get(Routes))
	}
	return own.With(Charset, charset).With(Trail, trail)
}

// InCharset returns e with the character encoding that its children are to remember.
func (e Entry) InCharset(charset string) Entry {
	e.Details = e.Details.With(Charset, charset)
	return e
}

// IsScout reports whether e is a link that goes ahead of the others.
func (e Entry) IsScout() bool { return e.Details.Has(Scout) }

// IsSeed reports whether e is a seed, or was reached from one by redirects alone.
func (e Entry) IsSeed() bool { return strings.TrimRight(e.Path, "R") == "" }

// IsEmbed reports whether e is an embed, or was reached from one by redirects alone.
func (e Entry) IsEmbed() bool { return strings.HasSuffix(strings.TrimRight(e.Path, "R"), "E") }

// IsLink reports whether a link has led straight to e.
func (e Entry) IsLink() bool {
	return strings.HasSuffix(e.Path, string(HopLink)) || strings.HasSuffix(e.Path, string(HopFile))
}

// IsTarget reports whether a redirect has led to e.
func (e Entry) IsTarget() bool { return strings.HasSuffix(e.Path, string(HopRedirect)) }

// embeds reports whether a hop from e leads to an embed.
func (e Entry) embeds(hop Hop) bool { return hop == HopEmbed || hop == HopRedirect && e.IsEmbed() }

// SplitRoute separates a URL from its fragment, and returns that too if it is a route: one
// such as #/a or #!a, by which a script tells the pages that it shows in one document apart.
func SplitRoute(url string) (document, route string) {
	document, fragment, _ := strings.Cut(url, "#")
	if strings.IndexAny(fragment, "/!") == 0 {
		route = url[len(document):]
	}
	return document, route
}

// Media is a detail of a link that a sitemap or a feed gives as a picture, a sound or a film.
const Media Detail = 66

// MayBeEmbedded reports whether a link is of the kind that pages often embed too. That decides only when it is fetched.
func MayBeEmbedded[URL string | []byte](url URL, details Details) bool {
	return details.Get(Media) != "" || IsNamedLikeAFile(url)
}

// IsNamedLikeAFile reports whether a normalised URL's path ends in an extension that pages do not have.
func IsNamedLikeAFile[URL string | []byte](url URL) bool {
	path := []byte(weburl.RequestURI(url))
	if query := bytes.IndexByte(path, '?'); query >= 0 {
		path = path[:query]
	}
	end := path[max(0, len(path)-len(".woff2")):]
	dot := len(end) - 1
	for dot >= 0 && end[dot] != '.' && end[dot] != '/' {
		dot--
	}
	if dot < 0 || end[dot] == '/' {
		return false
	}
	switch extension := strings.ToLower(string(end[dot:])); extension {
	case ".htm", ".html", ".shtml", ".xhtml", ".php", ".asp", ".aspx", ".jsp", ".cfm", ".cgi", ".pl", ".do":
		return false
	default:
		return strings.Trim(extension, ".0123456789") != ""
	}
}
