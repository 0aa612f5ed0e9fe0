package crawl

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxRetried bounds the crawls in which a retry looks up each link.
const maxRetried = 8

// A Retry is what a crawl of another's failures knows of that. Its seeds are the failed URLs, but its
// scope is the old one: a picture that failed on another site must not make it crawl that site.
type Retry struct {
	Of     []string `json:"of" doc:"The crawl that it retries, after the first of those that that retried. It fetches no link that they have saved."`
	Seeds  []string `json:"seeds,omitempty" doc:"The first crawl's. They decide its scope, and where its headers go."`
	Guests int64    `json:"guests" doc:"So many of its own seeds, the first, add nothing to its scope, as they were embeds or may have been let in by a pattern."`
	Links  int64    `json:"links" doc:"So many more were links, so a site that they redirect to is not added to its scope."`
	Files  int64    `json:"files,omitempty" doc:"So many of those links, the first, were linked files. The retry does not go on from them."`

	Scope  []string    `json:"scope,omitempty" doc:"Further URLs that decide its scope: the old crawl's listed and added seeds, and where its seeds had moved. Of more than 256 KiB, it does not show all."`
	Scoped int64       `json:"scoped,omitempty" doc:"The number of its own seeds. A retry that an earlier release made may lack it, and then each page also stands for its host or folder."`
	Depths []SeedDepth `json:"depths,omitempty" doc:"The depths of its own seeds, if it has a max_depth. That and they may both be less than in the old crawl, by the same amount."`

	Listed int64 `json:"listed,omitempty" hidden:"true"` // so many URLs follow its own seeds in its list. They are no seeds, but what Scope had no room for

	Ways     map[string]Way    `json:"ways,omitempty" hidden:"true"`     // by origin, how the old crawl had asked for the links and embeds that failed
	Referers map[string]string `json:"referers,omitempty" hidden:"true"` // by URL, where its origin's would give it more or less of a session than it had

	Served []Served `json:"served,omitempty" hidden:"true"` // by the sites at which URLs went wrong

	// Lead is what to add to a depth here, to compare it with the links on a way in one of Of. Each crawl counts from its
	// own seeds, and a way is taken to begin at the deepest.
	// Before format 10 it had only crawls that max_depth had cut short.
	Lead map[string]int `json:"lead,omitempty" hidden:"true"`

	Uncut    bool     `json:"uncut,omitempty" hidden:"true"`    // max_depth has cut none of them short
	Surveyed []string `json:"surveyed,omitempty" hidden:"true"` // those of them that may have had shorter ways to its seeds than Depths says
}

// A Served is a URL that an earlier crawl has saved. A HEAD for it can show that its site is well, although the retry gets only errors there.
type Served struct {
	URL    string `json:"url"`
	IsPage bool   `json:"is_page,omitempty"`
}

// A Way is what requests had from the pages that led to them.
type Way struct {
	Referer string            `json:"referer,omitempty"`
	Cookie  string            `json:"cookie,omitempty"`  // those that the site had set. Absent in a crawl that is signed in
	Folders map[string]string `json:"folders,omitempty"` // the cookies of those that had others
}

// CookieAt returns the cookies of the nearest folder above a URL.
func (w Way) CookieAt(url string) string {
	for folder := FolderOf(url); folder != "" && len(w.Folders) > 0; folder = folder[:strings.LastIndexByte(folder[:len(folder)-1], '/')+1] {
		if cookie, known := w.Folders[folder]; known {
			return cookie
		}
	}
	return w.Cookie
}

// FolderOf returns a URL's path up to its last slash.
func FolderOf(url string) string {
	path, _, _ := strings.Cut(weburl.RequestURI(url), "?")
	return path[:strings.LastIndexByte(path, '/')+1]
}

// WayTo returns the old crawl's way to an entry, unless that comes from a seed that is visited anew.
func (r *Retry) WayTo(e Entry) Way {
	if int64(e.Seed) >= r.Guests+r.Links {
		return Way{}
	}
	way := r.Ways[weburl.Origin(e.URL)]
	if own, known := r.Referers[e.URL]; known {
		way.Referer = own
	}
	return Way{Referer: way.Referer, Cookie: way.CookieAt(e.URL)}
}

// A SeedDepth is that of a run of a retry's seeds.
type SeedDepth struct {
	Seeds int64  `json:"seeds"`
	Depth uint32 `json:"depth"`
}

// DepthOf returns the depth of the seed of that number.
func (r *Retry) DepthOf(seed uint32) uint32 {
	before := int64(seed)
	for _, run := range r.Depths {
		if before -= run.Seeds; before < 0 {
			return run.Depth
		}
	}
	return 0
}

// IsShorterWay reports whether a depth in the retry may be less than that of the way by which an earlier crawl has saved a URL.
// max_depth may then have kept that crawl from pages which it would have reached, had nothing failed.
func (r *Retry) IsShorterWay(depth uint32, crawl string, way Entry) bool {
	lead, known := r.Lead[crawl]
	return known && (int(depth)+lead < int(way.Depth) || way.HasLongWay())
}

// WasCutShort reports whether max_depth has kept one of the earlier crawls from following a link.
func (r *Retry) WasCutShort() bool { return len(r.Lead) > 0 && !r.Uncut }

// HasLongWay reports whether the entry's Path may lack its first hops. Its record then does not show its depth.
func (e Entry) HasLongWay() bool { return len(e.Path) >= maxPathHops }

// IsPassed reports whether a retry only reads the entry from an earlier crawl.
func (e Entry) IsPassed() bool { return e.Details.Get(SavedIn) != "" }

// HasScopeFor reports whether Seeds and Scope are all that decides about a page's links.
func (r *Retry) HasScopeFor(page Entry) bool { return int64(page.Seed) < r.Scoped }

// InList says what the URL of some number in a crawl's lists is for.
func (r *Retry) InList(number uint32) (isSeed, widensScope bool) {
	past := int64(number) - r.Scoped
	return past < 0 || past >= r.Listed, past >= 0
}

// RetryKey stands for a URL that has gone wrong. It is stored.
func RetryKey(url string) uint64 {
	sum := sha256.Sum256([]byte(url))
	return binary.BigEndian.Uint64(sum[:])
}

// These stand for shorter ways that a crawl has not noted.
const (
	OtherRetryKeys  uint64 = 0 // there was no room for them
	UnreadRetryKeys uint64 = 1 // it has not read where they lead, since no page lay at max_depth
)

// MaxShallower bounds wire.Position.Shallower, which every commit rewrites in the ledger.
const MaxShallower = 256

// NoteShallower keeps the least depth for a key, or for OtherRetryKeys if the key has no room.
func NoteShallower(depths map[uint64]uint32, key uint64, depth uint32) {
	if _, known := depths[key]; !known && len(depths) >= MaxShallower {
		key = OtherRetryKeys
	}
	if least, known := depths[key]; depth < least || !known {
		depths[key] = depth
	}
}

// IsRetry reports whether the crawl retries another.
func (s *Spec) IsRetry() bool { return len(s.Retry.Of) > 0 }

// GivenSeeds are those that a user gave: to this crawl, or to the one that it retries.
func (s *Spec) GivenSeeds() []string {
	if s.IsRetry() {
		return s.Retry.Seeds
	}
	return s.Seeds
}

// NextRetry returns the Retry of a retry of this crawl, without guests or links. It remembers the first crawls, which have the most.
func (s *Spec) NextRetry(id string) Retry {
	n := min(len(s.Retry.Of), maxRetried-1)
	return Retry{Of: append(s.Retry.Of[:n:n], id), Seeds: s.GivenSeeds()}
}

// IsGuest reports whether a URL came into the crawl as an embed: of this crawl, or of one that it retries.
func (r *Retry) IsGuest(e Entry) bool { return e.IsEmbed() || r.WasEmbed(e) }

// WasEmbed reports whether a URL is one of the guests among the seeds, or was reached from one by redirects alone.
func (r *Retry) WasEmbed(e Entry) bool { return e.IsSeed() && int64(e.Seed) < r.Guests }

// WasLinkedFile is the same for the linked files among the seeds.
func (r *Retry) WasLinkedFile(e Entry) bool {
	return e.IsSeed() && r.Guests <= int64(e.Seed) && int64(e.Seed) < r.Guests+r.Files
}

// WasSeed reports whether a URL is a seed that a user gave, or was reached from one by redirects alone.
// In a crawl that is no retry, that is so of all its seeds.
func (r *Retry) WasSeed(e Entry) bool { return e.IsSeed() && int64(e.Seed) >= r.Guests+r.Links }

// Covers reports whether the scope's kind takes in a normalised URL, by the seeds that it has in memory.
func (s *Scope) Covers(url string) bool { return s.covers([]byte(url)) }
