package api

import (
	"cmp"
	"encoding/json"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/crawl"
)

// Every field of a request is a pointer, a slice or a Nullable, so that a zero
// that was sent (no delay, no depth, no embeds) differs from a field left out.
// Creating and changing are then one operation: laying the fields that were sent
// over the defaults, or over what is there.

// CrawlRequest asks for a new crawl.
type CrawlRequest struct {
	Name       *string           `json:"name,omitzero" maxLength:"1000" doc:"A name for people."`
	Seeds      []string          `json:"seeds,omitzero" minItems:"1" nullable:"false" example:"[\"http://news.test/\"]" doc:"The URLs to start from. Give either these or seed_list."`
	SeedList   string            `json:"seed_list,omitzero" maxLength:"256" doc:"The id of a list from POST /v1/seed-lists."`
	Weight     *int              `json:"weight,omitzero" minimum:"1" maximum:"1000" doc:"Its claim on a busy cluster, from 1 to 1,000. Default 1."`
	Scope      ScopeRequest      `json:"scope,omitzero"`
	Limits     LimitsRequest     `json:"limits,omitzero"`
	Politeness PolitenessRequest `json:"politeness,omitzero"`
	Render     *string           `json:"render,omitzero" enum:"auto,all,off" nullable:"false" doc:"Which pages a browser runs, to find what their scripts load: those where it may find something, all that have scripts, or none. Default auto."`
	Posts      *string           `json:"posts,omitzero" enum:"reads,all,none" nullable:"false" doc:"Which of scripts' POSTs are sent: those that plainly only read, also all others at the seeds' hosts, or none. With all, the forms of pagers and of notices about cookies are sent too. Default reads."`
	Clicks     *string           `json:"clicks,omitzero" enum:"safe,all,none" nullable:"false" doc:"Whose requests are fetched: those of controls that show content, also those of all others at the seeds' hosts, or none. Default safe."`
	Ads        *string           `json:"ads,omitzero" enum:"sample,all,none" nullable:"false" doc:"Which pages may call advertising servers: every seed and the first three pages of each site, all pages, or none. Default sample."`
	Cookies    *string           `json:"cookies,omitzero" enum:"seed,all" nullable:"false" doc:"Which cookies a URL gets: those that its seed and its own redirects set, or all that any response has set. Default seed."`
	UserAgent  *string           `json:"user_agent,omitzero" maxLength:"512" pattern:"^[ -~]*$" patternDescription:"printable ASCII" doc:"Replaces the start of the User-Agent header, which still ends in crawl/ID."`
	Headers    crawl.Headers     `json:"headers,omitzero" doc:"Secret headers for the seeds' hosts."`
	Session    json.RawMessage   `json:"session,omitzero" doc:"Cookies and localStorage, as Playwright's storage state or as the text of such a file, or as an object with that text in file. In an object, the lists secret and public name the values that pages' scripts must not get, and those that they may. It is never shown, and its secrets are not archived."`
	VerifyTLS  *bool             `json:"verify_tls,omitzero" doc:"Send headers and the session over https only to a site whose certificate is valid. Default true."`
	KeepAlive  *bool             `json:"keep_alive,omitzero" doc:"Send several requests on one connection. With false, a site that answers a request twice cannot give one page the content of another. Default true."`

	OnlyNew    Nullable[OnlyNewRequest] `json:"only_new,omitzero" doc:"Apart from seeds, sitemaps and feeds, fetch only what its collection lacks."`
	Collection string                   `json:"collection,omitzero" maxLength:"100" doc:"The name of one of your collections."`
	Metadata   crawl.Metadata           `json:"metadata,omitzero" doc:"Dublin Core's elements, each a text or a list of texts."`

	DedupAgainst string `json:"dedup_against,omitzero" maxLength:"256" doc:"The id of one of your crawls, or the word collection. Responses that it has already are stored as revisit records."`
}

// OnlyNewRequest sets crawl.OnlyNew.
type OnlyNewRequest struct {
	PagesS  Nullable[int64] `json:"pages_s,omitzero" minimum:"0" maximum:"4000000000" doc:"How old a capture of a page may be. Null, the default: any."`
	EmbedsS Nullable[int64] `json:"embeds_s,omitzero" minimum:"0" maximum:"4000000000" doc:"Likewise for an embed. Default 86,400."`
}

// SeedsRequest adds seeds to a crawl. It has one of its fields.
type SeedsRequest struct {
	Seeds    []string `json:"seeds,omitzero" nullable:"false" doc:"Absolute http or https URLs."`
	SeedList string   `json:"seed_list,omitzero" doc:"The id of a list from POST /v1/seed-lists."`
}

// CrawlPatch changes a crawl, also while it runs. What it leaves out stays.
type CrawlPatch struct {
	Name       *string           `json:"name,omitzero" maxLength:"1000"`
	Weight     *int              `json:"weight,omitzero" minimum:"1" maximum:"1000"`
	Scope      ScopePatch        `json:"scope,omitzero"`
	Limits     LimitsRequest     `json:"limits,omitzero"`
	Politeness PolitenessRequest `json:"politeness,omitzero"`
	VerifyTLS  *bool             `json:"verify_tls,omitzero"`
	KeepAlive  *bool             `json:"keep_alive,omitzero"`

	Collection  Nullable[string] `json:"collection,omitzero" maxLength:"100" doc:"Null takes it out of its collection. Like name and metadata, this can be changed after the crawl has ended."`
	Metadata    crawl.Metadata   `json:"metadata,omitzero" doc:"Replaces all of it."`
	MetadataWas crawl.Metadata   `json:"metadata_was,omitzero" doc:"The metadata as you read it. If it has changed since, a PATCH gets 409 and changes nothing."`
}

// ScopeRequest sets crawl.ScopeRules.
type ScopeRequest struct {
	Kind        *string       `json:"kind,omitzero" enum:"page,prefix,host,domain,any" nullable:"false" doc:"Which links are followed. Default host."`
	Include     []string      `json:"include,omitzero" maxItems:"1000" doc:"RE2 patterns, searched in the whole URL, that widen the scope."`
	Exclude     []string      `json:"exclude,omitzero" maxItems:"1000" doc:"RE2 patterns that narrow the scope. They win over the rest."`
	MaxDepth    Nullable[int] `json:"max_depth,omitzero" minimum:"0" maximum:"1000000000" doc:"The most links between a seed and a page. Null: no limit."`
	Embeds      *bool         `json:"embeds,omitzero" doc:"Fetch images, styles and scripts from any host. Default true."`
	SkipTraps   *bool         `json:"skip_traps,omitzero" doc:"Leave out well-known traps, the links of pages that bring nothing new, and URLs that differ only in a session id or in tracking parameters. Default true."`
	TrySitemap  *bool         `json:"try_sitemap,omitzero" doc:"Also ask each seed's site for /sitemap.xml, although nothing names it. Default false."`
	LinkedFiles *string       `json:"linked_files,omitzero" enum:"any_host,in_scope" nullable:"false" doc:"Where the documents, pictures, sounds and films that pages link to may lie. Their own links are not followed. It does not apply to the kind page. Default any_host."`
	WWW         *string       `json:"www,omitzero" enum:"together,apart" nullable:"false" doc:"Whether example.org and www.example.org are one site. Default together."`
}

// ScopePatch is the part of a scope that can change.
type ScopePatch struct {
	Exclude    []string      `json:"exclude,omitzero" maxItems:"1000" doc:"Replaces the list. Queued URLs that it excludes count as failed."`
	ExcludeWas []string      `json:"exclude_was,omitzero" maxItems:"1000" doc:"The list as you read it. If it has changed since, a PATCH gets 409 and changes nothing."`
	MaxDepth   Nullable[int] `json:"max_depth,omitzero" minimum:"0" maximum:"1000000000" doc:"Links away from a seed. Null: no limit. URLs that are queued already are still fetched."`
}

// LimitsRequest sets crawl.Limits.
type LimitsRequest struct {
	MaxPages       Nullable[int64] `json:"max_pages,omitzero" minimum:"1" maximum:"1e15" doc:"Finish with exactly this many saved. Null: no limit."`
	MaxFrontier    Nullable[int64] `json:"max_frontier,omitzero" minimum:"1" maximum:"1e15" doc:"Pause when more URLs are pending. Null: no limit."`
	MaxSlots       Nullable[int]   `json:"max_slots,omitzero" minimum:"1" maximum:"1000000000" doc:"Requests open at once. Null: no limit."`
	FetchTimeoutMS Nullable[int64] `json:"fetch_timeout_ms,omitzero" minimum:"1" maximum:"86400000" doc:"Cut a fetch short after this long. Null, the default: after 60 s of silence, or once it is far too slow, or has given a sample of a live stream."`
	MaxBodyBytes   *int64          `json:"max_body_bytes,omitzero" minimum:"1" maximum:"1099511627776" doc:"Cut a response short at this size. Default 1 GiB."`
	HostPatienceS  *int64          `json:"host_patience_s,omitzero" minimum:"1" maximum:"2592000" doc:"How long a host may stay in trouble before its URLs can be given up. Default 3,600."`
	EmbedWaitS     Nullable[int64] `json:"embed_wait_s,omitzero" minimum:"0" maximum:"2592000" doc:"How long it waits for another site's next embed, or for a renderer, once nothing else is left. Default 600. Null: no bound."`

	MaxBytes        Nullable[int64] `json:"max_bytes,omitzero" minimum:"1" maximum:"1e18" doc:"Follow no further link once the archive is this large. Null: no limit."`
	MaxSeconds      Nullable[int64] `json:"max_seconds,omitzero" minimum:"1" maximum:"1000000000" doc:"Follow no further link after running this long. Null: no limit."`
	MaxPagesPerHost Nullable[int64] `json:"max_pages_per_host,omitzero" minimum:"1" maximum:"1e15" doc:"Save at most this many URLs of each host, apart from embeds and the targets of redirects. Null: no limit."`
	MaxBytesPerHost Nullable[int64] `json:"max_bytes_per_host,omitzero" minimum:"1" maximum:"1e18" doc:"Follow no further link to a host that has this much of the archive. Null: no limit."`

	MaxLinkedFiles Nullable[int64] `json:"max_linked_files,omitzero" minimum:"0" maximum:"1e15" doc:"Ask for at most this many linked files outside the scope. Null, the default: 10,000, or 100 for each seed if that is more."`

	MaxPagesPerDomain Nullable[int64] `json:"max_pages_per_domain,omitzero" minimum:"1" maximum:"1e15" doc:"Save at most this many URLs of each registered domain, such as example.co.uk with all its subdomains, apart from embeds and the targets of redirects. Null: no limit."`
	MaxBytesPerDomain Nullable[int64] `json:"max_bytes_per_domain,omitzero" minimum:"1" maximum:"1e18" doc:"Follow no further link to a registered domain that has this much of the archive. Null: no limit."`
}

// PolitenessRequest sets crawl.Politeness.
type PolitenessRequest struct {
	DelayMS        *int64  `json:"delay_ms,omitzero" minimum:"0" maximum:"86400000" doc:"The least time between pages, and the longest rest. Default 1,000. Sent without embed_delay_ms, it sets both."`
	EmbedDelayMS   *int64  `json:"embed_delay_ms,omitzero" minimum:"0" maximum:"86400000" doc:"The shortest rest after a response, at most delay_ms. Default 30."`
	KeepEmbedDelay bool    `json:"keep_embed_delay,omitzero" doc:"Let delay_ms leave embed_delay_ms as it is, unless that would exceed it."`
	Connections    *int    `json:"connections,omitzero" minimum:"1" maximum:"64" doc:"Requests open to one host. Default 1."`
	Robots         *string `json:"robots,omitzero" enum:"obey,links,ignore" nullable:"false" doc:"With links, robots.txt is obeyed for seeds and links, but not for embeds. Default obey."`
	Nofollow       *string `json:"nofollow,omitzero" enum:"obey,ignore" nullable:"false" doc:"Whether a page that says nofollow stops its links while robots.txt is obeyed. Default obey."`
}

// TenantRequest asks for a new tenant.
type TenantRequest struct {
	Name string `json:"name" maxLength:"128" pattern:"^[^./\\x00-\\x20\\x7f][^/\\x00-\\x1f\\x7f]*$" patternDescription:"a name without slashes that starts with neither a dot nor a space" example:"city-library"`
	TenantPatch
}

// TenantPatch sets TenantLimits. Null removes a bound.
type TenantPatch struct {
	MaxRunning      Nullable[int]   `json:"max_running,omitzero" minimum:"0" maximum:"1000000000" doc:"Further crawls are queued. A new tenant has 100."`
	MaxQueued       Nullable[int]   `json:"max_queued,omitzero" minimum:"0" maximum:"1000000000" doc:"Further crawls are refused. A new tenant has 1,000."`
	MaxWeight       Nullable[int]   `json:"max_weight,omitzero" minimum:"1" maximum:"1000" doc:"The highest weight that a crawl may have."`
	TotalWeight     Nullable[int]   `json:"total_weight,omitzero" minimum:"1" maximum:"1000000000" doc:"Its crawls together get no more slots, or turns at a host, than one crawl of this weight. A new tenant has 10."`
	MaxBytes        Nullable[int64] `json:"max_bytes,omitzero" minimum:"0" maximum:"1e18" doc:"Once its archives, seed lists and frontiers take this much, its crawls are paused."`
	MinDelayMS      Nullable[int64] `json:"min_delay_ms,omitzero" minimum:"0" maximum:"86400000" doc:"The shortest rest that a crawl may take at a host."`
	MaxConnections  Nullable[int]   `json:"max_connections,omitzero" minimum:"1" maximum:"64" doc:"The most connections to a host that a crawl may have."`
	MayIgnoreRobots *bool           `json:"may_ignore_robots,omitzero" doc:"Whether its crawls may ignore robots.txt or nofollow. Default true."`
	MaySendChanges  *bool           `json:"may_send_changes,omitzero" doc:"Whether its crawls may have posts or clicks set to all, which could change a site. Default false."`
}

// HostRequest sets a HostPolicy.
type HostRequest struct {
	DelayMS     int64 `json:"delay_ms" minimum:"0" maximum:"86400000"`
	Connections int   `json:"connections" minimum:"1" maximum:"4096" doc:"At most 64 without widen."`
	Widen       bool  `json:"widen,omitzero" doc:"Let all crawls together use up to that many connections while the host answers well, even if none asks for as many."`
}

// ParseSession returns the request's session, or nil if it has none.
func (r CrawlRequest) ParseSession() (*crawl.Session, error) {
	if len(r.Session) == 0 || string(r.Session) == "null" {
		return nil, nil
	}
	if text := ""; json.Unmarshal(r.Session, &text) == nil {
		return crawl.ParseSession([]byte(text))
	}
	return crawl.ParseSession(r.Session)
}

// Spec fills in the defaults. It checks nothing, and so leaves out the session.
func (r CrawlRequest) Spec() crawl.Spec {
	spec := crawl.DefaultSpec()
	spec.Politeness.EmbedDelayMS = new(int64(crawl.DefaultEmbedDelayMS))
	r.ApplyTo(&spec)
	return spec
}

// ApplyTo sets the fields that were sent, apart from the session.
func (r CrawlRequest) ApplyTo(spec *crawl.Spec) {
	if r.Seeds != nil || r.SeedList != "" {
		spec.Seeds, spec.SeedList = r.Seeds, r.SeedList
	}
	if ages := r.OnlyNew.Value; ages != nil {
		spec.OnlyNew = new(*cmp.Or(spec.OnlyNew, new(crawl.DefaultOnlyNew())))
		ages.PagesS.applyTo(&spec.OnlyNew.PagesS)
		ages.EmbedsS.applyTo(&spec.OnlyNew.EmbedsS)
	} else if r.OnlyNew.Sent {
		spec.OnlyNew = nil
	}
	if r.Scope.Include != nil {
		spec.Scope.Include = r.Scope.Include
	}
	if r.Headers != nil {
		spec.Headers = r.Headers
	}
	spec.DedupAgainst = cmp.Or(r.DedupAgainst, spec.DedupAgainst)
	spec.Collection = cmp.Or(r.Collection, spec.Collection)
	if r.Metadata != nil {
		spec.Metadata = r.Metadata
	}
	overlay(&spec.Render, r.Render)
	overlay(&spec.Posts, r.Posts)
	overlay(&spec.Clicks, r.Clicks)
	overlay(&spec.Ads, r.Ads)
	overlay(&spec.Cookies, r.Cookies)
	overlay(&spec.UserAgent, r.UserAgent)
	overlay(&spec.Scope.Kind, r.Scope.Kind)
	overlay(&spec.Scope.Embeds, r.Scope.Embeds)
	overlay(&spec.Scope.SkipTraps, r.Scope.SkipTraps)
	overlay(&spec.Scope.TrySitemap, r.Scope.TrySitemap)
	overlay(&spec.Scope.LinkedFiles, r.Scope.LinkedFiles)
	overlay(&spec.Scope.WWW, r.Scope.WWW)
	CrawlPatch{
		Name: r.Name, Weight: r.Weight, Scope: ScopePatch{Exclude: r.Scope.Exclude, MaxDepth: r.Scope.MaxDepth},
		Limits: r.Limits, Politeness: r.Politeness, VerifyTLS: r.VerifyTLS, KeepAlive: r.KeepAlive,
	}.ApplyTo(spec)
}

// ApplyTo sets the fields that were sent.
func (p CrawlPatch) ApplyTo(spec *crawl.Spec) {
	overlay(&spec.Name, p.Name)
	if p.Collection.Sent {
		spec.Collection = *cmp.Or(p.Collection.Value, new(""))
	}
	if p.Metadata != nil {
		spec.Metadata = p.Metadata
	}
	overlay(&spec.Weight, p.Weight)
	spec.VerifyTLS = cmp.Or(p.VerifyTLS, spec.VerifyTLS)
	spec.KeepAlive = cmp.Or(p.KeepAlive, spec.KeepAlive)
	if p.Scope.Exclude != nil {
		spec.Scope.Exclude = p.Scope.Exclude
	}
	p.Scope.MaxDepth.applyTo(&spec.Scope.MaxDepth)
	p.Limits.MaxPages.applyTo(&spec.Limits.MaxPages)
	p.Limits.MaxFrontier.applyTo(&spec.Limits.MaxFrontier)
	p.Limits.MaxSlots.applyTo(&spec.Limits.MaxSlots)
	p.Limits.FetchTimeoutMS.applyTo(&spec.Limits.FetchTimeoutMS)
	overlay(&spec.Limits.MaxBodyBytes, p.Limits.MaxBodyBytes)
	overlay(&spec.Limits.HostPatienceS, p.Limits.HostPatienceS)
	p.Limits.EmbedWaitS.applyTo(&spec.Limits.EmbedWaitS)
	p.Limits.MaxBytes.applyTo(&spec.Limits.MaxBytes)
	p.Limits.MaxSeconds.applyTo(&spec.Limits.MaxSeconds)
	p.Limits.MaxPagesPerHost.applyTo(&spec.Limits.MaxPagesPerHost)
	p.Limits.MaxBytesPerHost.applyTo(&spec.Limits.MaxBytesPerHost)
	p.Limits.MaxLinkedFiles.applyTo(&spec.Limits.MaxLinkedFiles)
	p.Limits.MaxPagesPerDomain.applyTo(&spec.Limits.MaxPagesPerDomain)
	p.Limits.MaxBytesPerDomain.applyTo(&spec.Limits.MaxBytesPerDomain)
	rest := p.Politeness.DelayMS
	if rest != nil && p.Politeness.KeepEmbedDelay {
		rest = new(min(*rest, spec.Politeness.EmbedDelay().Milliseconds()))
	}
	overlay(&spec.Politeness.DelayMS, p.Politeness.DelayMS)
	spec.Politeness.EmbedDelayMS = cmp.Or(p.Politeness.EmbedDelayMS, rest, spec.Politeness.EmbedDelayMS)
	overlay(&spec.Politeness.Connections, p.Politeness.Connections)
	overlay(&spec.Politeness.Robots, p.Politeness.Robots)
	overlay(&spec.Politeness.Nofollow, p.Politeness.Nofollow)
}

// HasOnlyLabels reports whether the patch changes some of crawl.Labels, and nothing else.
func (p CrawlPatch) HasOnlyLabels() bool {
	return !reflect.ValueOf(p).IsZero() && reflect.DeepEqual(p, CrawlPatch{Name: p.Name, Collection: p.Collection, Metadata: p.Metadata, MetadataWas: p.MetadataWas})
}

// ApplyTo sets the fields that were sent.
func (p TenantPatch) ApplyTo(limits *TenantLimits) {
	p.MaxRunning.applyTo(&limits.MaxRunning)
	p.MaxQueued.applyTo(&limits.MaxQueued)
	p.MaxWeight.applyTo(&limits.MaxWeight)
	p.TotalWeight.applyTo(&limits.TotalWeight)
	p.MaxBytes.applyTo(&limits.MaxBytes)
	p.MinDelayMS.applyTo(&limits.MinDelayMS)
	p.MaxConnections.applyTo(&limits.MaxConnections)
	overlay(&limits.MayIgnoreRobots, p.MayIgnoreRobots)
	overlay(&limits.MaySendChanges, p.MaySendChanges)
}

func overlay[T any](field, sent *T) {
	if sent != nil {
		*field = *sent
	}
}

// Nullable is a value for which null ("no limit") differs from being left out.
type Nullable[T any] struct {
	Sent  bool
	Value *T
}

// Schema implements huma.SchemaProvider.
func (Nullable[T]) Schema(r huma.Registry) *huma.Schema {
	schema := *r.Schema(reflect.TypeFor[*T](), false, "")
	schema.Nullable = true
	return &schema
}

// MarshalJSON implements json.Marshaler.
func (n Nullable[T]) MarshalJSON() ([]byte, error) { return json.Marshal(n.Value) }

// UnmarshalJSON implements json.Unmarshaler.
func (n *Nullable[T]) UnmarshalJSON(data []byte) error {
	n.Sent = true
	return json.Unmarshal(data, &n.Value)
}

func (n Nullable[T]) applyTo(field **T) {
	if n.Sent {
		*field = n.Value
	}
}
