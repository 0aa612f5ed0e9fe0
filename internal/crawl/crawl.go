// Package crawl is the vocabulary that every other package shares: what a
// user asks for (Spec), which URLs that covers (Scope), and a URL on its way
// through the system (Entry, Links). It does no I/O.
package crawl

// State is where a crawl is in its life.
type State string

// The states of a crawl. Users suspend; the system pauses, and gives a reason.
const (
	Queued    State = "queued"
	Running   State = "running"
	Suspended State = "suspended"
	Paused    State = "paused"
	Finished  State = "finished"
	Cancelled State = "cancelled"
)

// States returns all of them.
func States() []State { return []State{Queued, Running, Suspended, Paused, Finished, Cancelled} }

// Ended reports whether the crawl can never run again.
func (s State) Ended() bool { return s == Finished || s == Cancelled }

// The reasons for which a crawl finishes early or is paused.
const (
	ReasonMaxPages    = "max_pages"
	ReasonMaxFrontier = "max_frontier"
	ReasonQuota       = "quota"
	ReasonDamaged     = "damaged_state"
	ReasonPanic       = "internal_error"
	ReasonCrashed     = "crashed_worker"
	ReasonSecret      = "secret_changed"
	ReasonUpload      = "uploading"
	ReasonSource      = "source_failed"
)

// Progress counts committed work only, so no field ever decreases.
type Progress struct {
	Saved      int64 `json:"saved" doc:"URLs with a final response, of any status."`
	Failed     int64 `json:"failed" doc:"URLs that were given up without one. Subtract skips.other_scheme to leave out the tries by https of seeds that http has served, as reports do."`
	Discovered int64 `json:"discovered" doc:"Distinct URLs in scope. Once a crawl has run to its end, it is saved plus failed."`
	Bytes      int64 `json:"bytes" doc:"The size of its records, compressed."`
}

// A Skip is a reason for which a link was not followed or a URL was given up.
type Skip string

// Links that never enter the frontier. They are counted each time they are seen.
const (
	SkipScope     Skip = "out_of_scope"
	SkipExcluded  Skip = "excluded"
	SkipDepth     Skip = "too_deep"
	SkipNofollow  Skip = "nofollow"
	SkipKnownTrap Skip = "known_trap"
	SkipAction    Skip = "action"
	SkipSwitch    Skip = "language_switch"
	SkipBarren    Skip = "trap_nothing_new"
	SkipLength    Skip = "trap_url_length"
	SkipSegments  Skip = "trap_path_segments"
	SkipRepeats   Skip = "trap_repeated_segment"
	SkipHops      Skip = "trap_redirects_and_embeds"
	SkipPageLinks Skip = "too_many_links_on_page"
	SkipRetried   Skip = "in_retried_crawl"
	SkipScheme    Skip = "unsupported_scheme"
)

// SkipCookieCheck counts the URLs through which a page has redirected back to itself. They are in no other count.
const SkipCookieCheck Skip = "cookie_check"

// SkipLookAlike counts the saved pages that RenderAuto has passed over. WarnSampled has them too.
const SkipLookAlike Skip = "look_alike_not_rendered"

// SkipAlias counts URLs that were saved as other names of a page, without a request.
const SkipAlias Skip = "alias"

// URLs that were in the frontier and count as failed.
const (
	FailRobots    Skip = "robots"
	FailExcluded  Skip = "excluded_while_queued"
	FailRefused   Skip = "address_refused"
	FailFetch     Skip = "fetch_failed"
	FailScheme    Skip = "other_scheme" // A bare name was saved by the other one.
	FailHost      Skip = "host_given_up"
	FailEmbedWait Skip = "embeds_given_up"
	FailHostPages Skip = "max_pages_per_host"
	FailHostBytes Skip = "max_bytes_per_host"

	FailDomainPages Skip = "max_pages_per_domain"
	FailDomainBytes Skip = "max_bytes_per_domain"
	FailLinkedFiles Skip = "max_linked_files"
	// SkipTiles is for the tiles that any limit has stopped.
	SkipTiles Skip = "tiles_limit"
)

// Links that were in the frontier when the whole crawl reached a limit, which is also its reason for
// finishing. Like the URLs that max_pages leaves, they count as neither saved nor failed.
const (
	StopBytes   Skip = "max_bytes"
	StopSeconds Skip = "max_seconds"
)
