package crawl

// A linked file is a document, a picture, a sound or a film that lies out of scope, and to which a page in scope links.
// It is fetched like any link, under the same limits and politeness, but it is a leaf: the crawl does not go on from it.
//
// On its way to the frontier it is a link with the detail LinkedFile. From there on its path has HopFile in place of
// HopLink. Records keep paths, so whoever reads the file again, or retries it, still knows that it is a leaf.

import (
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/expiry"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// The values of ScopeRules.LinkedFiles. Crawls from before that field lack it, and keep to their scope.
const (
	FilesAnyHost = "any_host"
	FilesInScope = "in_scope"
)

// These details are set in links, and never in entries.
const (
	CalledFile Detail = 120 // its page says that it leads to a file
	LinkedFile Detail = 121 // it is followed only because it leads to a file
)

// targetOfFile is the CalledFile of a link that is really a linked file's redirect. It is a link only if the crawl's lists cover it.
const targetOfFile = "target"

// LeftOutFile is the reason under which a report lists the files among the links that are out of scope. Skips count them as SkipScope.
const LeftOutFile = "file_out_of_scope"

// The default of Limits.MaxLinkedFiles is the larger of these.
const usualLinkedFiles, linkedFilesPerSeed = 10_000, 100

// LinkedFiles returns how many linked files a crawl with so many seeds may ask for.
func (l Limits) LinkedFiles(seeds int64) int64 {
	if l.MaxLinkedFiles != nil {
		return *l.MaxLinkedFiles
	}
	return max(usualLinkedFiles, linkedFilesPerSeed*seeds)
}

// IsLinkedFile reports whether the link is followed only because it leads to a file.
func (l Link) IsLinkedFile() bool { return l.Details.Get(LinkedFile) != "" }

// IsLinkedFile reports whether e is a linked file, or was reached from one by redirects alone.
func (e Entry) IsLinkedFile() bool { return strings.HasSuffix(strings.TrimRight(e.Path, "R"), "F") }

// WantsSitemaps reports whether the sitemaps in the robots.txt of e's site count as links of e.
func (e Entry) WantsSitemaps() bool { return !e.IsEmbed() && !e.IsLinkedFile() }

// DepthOf returns the depth to which a path leads.
func DepthOf(path string) uint32 {
	return uint32(strings.Count(path, string(HopLink)) + strings.Count(path, string(HopFile)))
}

// TakesLinkedFiles reports whether the crawl fetches any.
func (r ScopeRules) TakesLinkedFiles() bool {
	return r.LinkedFiles == FilesAnyHost && r.Kind != ScopePage
}

// FollowsLinksOf reports whether the kind and max_depth let any link of a page be followed.
func (r ScopeRules) FollowsLinksOf(page Entry) bool {
	return r.Kind != ScopePage && (r.MaxDepth == nil || int64(page.Depth) < int64(*r.MaxDepth))
}

// IsLeaf reports whether the crawl does not go on from a URL. A linked file is no leaf once the scope has widened to take it in.
func (s *Scope) IsLeaf(e Entry) bool {
	return (e.IsLinkedFile() || s.retry != nil && s.retry.WasLinkedFile(e)) && !s.covers([]byte(e.URL))
}

// isFileLink reports whether a link that is out of scope leads from one of the crawl's own pages to a file.
// So does the redirect of such a page that seemed to be the file itself.
func (s *Scope) isFileLink(from Entry, link Link) bool {
	if s.rules.Kind == ScopePage || from.embeds(link.Hop) || !s.IsOwnPage(from) {
		return false
	}
	_, expires := expiry.Of(link.URL) // Stores sign the links to their files, each with parameters of its own.
	return expires || link.Details.Get(CalledFile) != "" || link.Details.Get(Media) != "" ||
		urlwords.LooksLikeFile(link.URL) || link.Hop == HopRedirect && urlwords.LooksLikeFile([]byte(from.URL))
}

// Around returns a beginning such that the URLs which share it lie in the scope if the page does.
func (s *Scope) Around(page string) string {
	if s.rules.Kind != ScopePrefix {
		return weburl.Origin(page)
	}
	path, _, _ := strings.Cut(page, "?")
	return path[:strings.LastIndexByte(path, '/')+1]
}

// IsOwnPage reports whether a URL is one of the crawl's pages, or an embed that lies in the scope or at its page's host.
func (s *Scope) IsOwnPage(e Entry) bool {
	if isGuest := e.IsEmbed() || s.retry != nil && s.retry.IsGuest(e); !isGuest {
		return !s.IsLeaf(e)
	}
	if s.covers([]byte(e.URL)) || e.Details.Get(Listed) != "" {
		return true
	}
	return strings.Count(e.Path, string(HopEmbed)) == 1 && e.Via != "" && weburl.Host(e.Via) == weburl.Host(e.URL) && !e.Details.Has(Stranger)
}

// markStranger marks a redirect whose target would pass for an embed at its page's host, since its Via is the URL that has redirected.
func (s *Scope) markStranger(from Entry, link Link) Link {
	if link.Hop == HopRedirect && string(weburl.HostBytes(link.URL)) == weburl.Host(from.URL) && from.IsEmbed() && !s.IsOwnPage(from) {
		link.Details = link.Details.WithFlag(Stranger)
	}
	return link
}

// FromOutside returns the form in which a link that no seed covers is followed all the same, and whether there is one.
// It takes no account of patterns, depth or traps.
func (s *Scope) FromOutside(from Entry, link Link) (_ Link, isFollowed bool) {
	switch {
	case link.Details.Get(CalledFile) == targetOfFile:
		link.Hop = HopRedirect
	case link.Hop == HopRedirect && s.rules.Embeds: // Sites often keep their downloads on another host.
		link.Hop = HopEmbed
	case s.rules.LinkedFiles == FilesAnyHost && s.isFileLink(from, link):
		link.Hop, link.Details = HopLink, link.Details.With(LinkedFile, "1")
	default:
		return link, false
	}
	return link, true
}

// admitTargetOfFile follows the redirect of a linked file to any host. A target in scope is followed as a link,
// since a URL is fetched only once, and would otherwise lose its own links.
func (s *Scope) admitTargetOfFile(from Entry, link Link) (Link, Skip) {
	if skip := s.checkWay(from, link); skip != "" {
		return link, skip
	}
	switch {
	case s.covers(link.URL) || s.matcher.Match(s.include, link.URL):
		link.Hop = HopLink
	case s.mayBeListed(from, link.URL, link.Hop):
		link.Hop, link.Unchecked, link.Details = HopLink, true, link.Details.With(CalledFile, targetOfFile)
	}
	return link, ""
}

// ReasonToList returns the reason under which a report lists a link that was refused.
func (s *Scope) ReasonToList(from Entry, link Link, why Skip) string {
	if why == SkipScope && s.rules.LinkedFiles != FilesAnyHost && s.rules.FollowsLinksOf(from) && s.isFileLink(from, link) {
		return LeftOutFile
	}
	return string(why)
}
