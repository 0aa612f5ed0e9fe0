package crawl

import (
	"cmp"
	"time"
)

// Spec is a crawl request with every default filled in.
type Spec struct {
	Name          string     `json:"name"`
	Seeds         []string   `json:"seeds" doc:"Those that it began with. Of a seed list, or of more than 1,000, only the first."`
	SeedList      string     `json:"seed_list,omitzero"`
	Weight        int        `json:"weight"`
	Scope         ScopeRules `json:"scope"`
	Limits        Limits     `json:"limits"`
	Politeness    Politeness `json:"politeness"`
	Render        string     `json:"render,omitzero" doc:"Absent in crawls from before this field, which render nothing."`
	Posts         string     `json:"posts,omitzero"`  // absent in crawls from before this field, which send none
	Clicks        string     `json:"clicks,omitzero"` // likewise
	Ads           string     `json:"ads,omitzero"`
	Cookies       string     `json:"cookies,omitzero" doc:"Absent in crawls from before this field, which send all back."`
	UserAgent     string     `json:"user_agent,omitzero"`
	Headers       Headers    `json:"headers,omitempty" doc:"Their values are never shown."`
	Session       *Session   `json:"session,omitzero" doc:"It is never shown."`
	SessionAlsoAt []string   `json:"session_also_at,omitempty" doc:"The origins of added seeds to which the session goes too."`
	InClear       []string   `json:"session_in_clear,omitempty" doc:"The names of the session's cookies and items whose values the seeds' scripts can read. Name any that is a secret in session.secret."`
	SessionOf     string     `json:"session_of,omitzero" hidden:"true"` // the token that has given it, which alone may send it further
	VerifyTLS     *bool      `json:"verify_tls,omitzero" doc:"Absent means true."`
	KeepAlive     *bool      `json:"keep_alive,omitzero" doc:"Absent means true."`
	// Encrypted has the values of Headers and the Session, which are redacted then. A spec is stored only in that form: see ledger.Cipher.
	Encrypted string `json:"encrypted,omitzero" hidden:"true"`

	OnlyNew    *OnlyNew `json:"only_new,omitzero"`
	Collection string   `json:"collection,omitzero"`
	Metadata   Metadata `json:"metadata,omitempty"`

	DedupAgainst string `json:"dedup_against,omitzero"`
	Retry        Retry  `json:"retry,omitzero" doc:"Only in a crawl that retries another."`
	Import       Import `json:"import,omitzero" doc:"Only in a crawl that imports files."`
}

// The values of Spec.Render.
const (
	RenderAuto = "auto"
	RenderAll  = "all"
	RenderOff  = "off"
)

// The values of Spec.Posts and Spec.Clicks. Either's "all" holds only at the seeds' hosts.
const (
	PostsReads = "reads"
	PostsAll   = "all"
	PostsNone  = "none"

	ClicksSafe = "safe"
	ClicksAll  = "all"
	ClicksNone = "none"
)

// The values of Spec.Cookies.
const (
	CookiesSeed = "seed"
	CookiesAll  = "all"
)

// SharesCookies reports whether every cookie goes to all later requests, and not only those of a URL's seed and its own redirects.
func (s *Spec) SharesCookies() bool { return s.Cookies != CookiesSeed }

// MaxInlineSeeds is the most seeds that a new crawl keeps in its Spec, and so in the ledger and
// on each worker that fetches for it. More than that go into a list in the store.
const MaxInlineSeeds = 1000

// ScopeRules say which URLs belong to a crawl. Exclude wins over the rest.
type ScopeRules struct {
	Kind        string   `json:"kind"`
	Include     []string `json:"include"`
	Exclude     []string `json:"exclude"`
	MaxDepth    *int     `json:"max_depth"`
	Embeds      bool     `json:"embeds"`
	SkipTraps   bool     `json:"skip_traps"`
	TrySitemap  bool     `json:"try_sitemap,omitempty"`
	WWW         string   `json:"www,omitzero"`
	LinkedFiles string   `json:"linked_files,omitzero"`
}

// The values of ScopeRules.Kind.
const (
	ScopePage   = "page"
	ScopePrefix = "prefix"
	ScopeHost   = "host"
	ScopeDomain = "domain"
	ScopeAny    = "any"
)

// Limits bound a crawl. Nil means no limit.
type Limits struct {
	MaxPages       *int64 `json:"max_pages"`
	MaxFrontier    *int64 `json:"max_frontier"`
	MaxSlots       *int   `json:"max_slots"`
	FetchTimeoutMS *int64 `json:"fetch_timeout_ms"`
	MaxBodyBytes   int64  `json:"max_body_bytes"`
	HostPatienceS  int64  `json:"host_patience_s,omitzero"`
	EmbedWaitS     *int64 `json:"embed_wait_s"`

	// MaxLinkedFiles is nil if the crawl has the default: see LinkedFiles.
	MaxLinkedFiles *int64 `json:"max_linked_files,omitzero"`

	// These stop further links. The embeds of saved pages and the targets of redirects are still fetched.
	MaxBytes        *int64 `json:"max_bytes"`
	MaxSeconds      *int64 `json:"max_seconds"`
	MaxPagesPerHost *int64 `json:"max_pages_per_host"`
	MaxBytesPerHost *int64 `json:"max_bytes_per_host"`
	// These are for a RegisteredDomain.
	MaxPagesPerDomain *int64 `json:"max_pages_per_domain"`
	MaxBytesPerDomain *int64 `json:"max_bytes_per_domain"`
}

// defaultHostPatienceS also applies to crawls from before the limit, whose specs lack it.
const defaultHostPatienceS = 3600

// HostPatience is how long a host that has answered may stay in trouble before it can be given up.
func (l Limits) HostPatience() time.Duration {
	return time.Duration(cmp.Or(l.HostPatienceS, defaultHostPatienceS)) * time.Second
}

// FetchTimeout is how long one fetch may last, body included. Zero means that
// it goes on for as long as the site keeps sending.
func (l Limits) FetchTimeout() time.Duration {
	if l.FetchTimeoutMS == nil {
		return 0
	}
	return time.Duration(*l.FetchTimeoutMS) * time.Millisecond
}

// Politeness is the most that a crawl asks of any one host name.
type Politeness struct {
	DelayMS int64 `json:"delay_ms"`
	// EmbedDelayMS is nil in crawls from before this field. Every rest is then DelayMS.
	EmbedDelayMS *int64 `json:"embed_delay_ms,omitzero"`
	Connections  int    `json:"connections"`
	Robots       string `json:"robots"`
	Nofollow     string `json:"nofollow,omitzero" doc:"If ignore, pages that say nofollow are followed although robots.txt is obeyed."`
}

// The values of Politeness.Robots. Nofollow is obeyed or ignored in the same words.
const (
	RobotsObey   = "obey"
	RobotsLinks  = "links" // It is obeyed for seeds and links, and embeds are fetched regardless.
	RobotsIgnore = "ignore"
)

// ReadsRobots reports whether robots.txt is obeyed, at least for links.
func (p Politeness) ReadsRobots() bool { return p.Robots == RobotsObey || p.Robots == RobotsLinks }

// Delay is the least time from the end of a page to its connection's next page, and the longest rest after any response.
func (p Politeness) Delay() time.Duration { return time.Duration(p.DelayMS) * time.Millisecond }

// EmbedDelay is the shortest rest after any response.
func (p Politeness) EmbedDelay() time.Duration {
	return time.Duration(min(*cmp.Or(p.EmbedDelayMS, &p.DelayMS), p.DelayMS)) * time.Millisecond
}

// AtLeast returns the politeness with both delays raised to a floor.
func (p Politeness) AtLeast(floorMS int64) Politeness {
	p.DelayMS = max(p.DelayMS, floorMS)
	if p.EmbedDelayMS != nil && *p.EmbedDelayMS < floorMS {
		p.EmbedDelayMS = &floorMS
	}
	return p
}

// DefaultEmbedDelayMS is for a request that names neither delay.
const DefaultEmbedDelayMS = 30

// DefaultSpec returns what a request gets for the fields that it leaves out, apart from DefaultEmbedDelayMS.
func DefaultSpec() Spec {
	return Spec{
		Weight:     1,
		Scope:      ScopeRules{Kind: ScopeHost, Include: []string{}, Exclude: []string{}, Embeds: true, SkipTraps: true, WWW: WWWTogether, LinkedFiles: FilesAnyHost},
		Limits:     Limits{MaxBodyBytes: 1 << 30, HostPatienceS: defaultHostPatienceS, EmbedWaitS: new(int64(600))},
		Politeness: Politeness{DelayMS: 1000, Connections: 1, Robots: RobotsObey},
		Render:     RenderAuto,
		Posts:      PostsReads,
		Clicks:     ClicksSafe,
		Ads:        AdsSample,
		Cookies:    CookiesSeed,
	}
}
