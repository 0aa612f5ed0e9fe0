// Package api holds the types of the public HTTP API: what clients send, and what they
// get back. Package client calls the API, and package coordinator/server serves it.
//
// The server validates requests and writes the OpenAPI document from the tags on these
// types, so the two cannot drift apart. Fields may be added, but never renamed or removed.
package api

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
)

// Crawl is a crawl's request and what has become of it.
type Crawl struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	crawl.Spec
	State         crawl.State          `json:"state" enum:"queued,running,suspended,paused,finished,cancelled" doc:"A user suspends a crawl, and the system pauses one."`
	Reason        *string              `json:"reason" doc:"Why it finished early (max_pages, max_bytes, max_seconds) or is paused (max_frontier, quota, damaged_state, secret_changed, internal_error, crashed_worker; an import also uploading or source_failed)."`
	QueuePosition *int                 `json:"queue_position" doc:"Its place among all tenants' queued crawls, from 1."`
	CreatedAt     time.Time            `json:"created_at"`
	CreatedBy     string               `json:"created_by" doc:"The name of the token that made it, or that made its schedule."`
	StartedAt     *time.Time           `json:"started_at"`
	FinishedAt    *time.Time           `json:"finished_at"`
	Progress      crawl.Progress       `json:"progress"`
	Skips         map[crawl.Skip]int64 `json:"skips" doc:"Links not followed and URLs given up, by reason."`
	OutsideHosts  []OutsideHost        `json:"outside_hosts,omitzero" doc:"Up to 16 of the hosts out of scope that most pages link to, commonest first. Not in brief lists."`
	LeftOut       []leftout.HostLinks  `json:"left_out,omitzero" doc:"The links that were not followed, by host and reason: up to 32 rows, the largest first. Not in brief lists."`
	SeedSaved     bool                 `json:"seed_saved" doc:"Some seed, or the target of its redirects, is saved with a 2xx status."`
	Warnings      []Warning            `json:"warnings" nullable:"false" doc:"What the archive lacks. There is at most one for each code."`
	Standing      Standing             `json:"standing"`
	Fixity        Fixity               `json:"fixity" doc:"When its sealed files were last checked."`
	SeedCount     int                  `json:"seed_count" doc:"How many seeds it has been given, repeats included."`
	SeedNotes     []string             `json:"seed_notes,omitzero" doc:"In the answer to added seeds: which column of their text was taken, and what was passed over."`
	Pending       int64                `json:"pending" doc:"URLs discovered but neither saved nor failed."`
	LimitedBy     string               `json:"limited_by" doc:"What holds the crawl back now, in words; empty once it has ended."`

	Schedule     string     `json:"schedule,omitzero" doc:"The schedule that made it, if any."`
	ScheduledFor *time.Time `json:"scheduled_for,omitzero" doc:"When that run was due."`
	Pruned       bool       `json:"pruned,omitzero" doc:"keep_days has taken it off the lists. It is shown if you list pruned runs or move it, and once it is damaged or has been verified."`
	Withheld     bool       `json:"withheld,omitzero" doc:"It has a session or headers, or imports the records of such a crawl, so its captures are not public until an admin releases them."`
	Retries      []string   `json:"retries,omitzero" doc:"The crawls that retry it, oldest first."`

	Files *ImportProgress `json:"files,omitzero" doc:"Only in an import."`
}

// OutsideHost is a host that a crawl's pages link to, but its scope leaves out.
type OutsideHost struct {
	URL   string `json:"url" doc:"Its front page, which as a seed would bring it in."`
	Pages int64  `json:"pages" doc:"At least so many saved pages link to it."`
}

// SeedList is an uploaded list of seeds, which crawls can name.
type SeedList struct {
	ID        string    `json:"id"`
	Seeds     int64     `json:"seeds" doc:"How many it has, repeats included."`
	Bytes     int64     `json:"bytes" doc:"What it takes in the store, which counts against the tenant's max_bytes."`
	ExpiresAt time.Time `json:"expires_at" doc:"No further crawl can name it after that."`
	Notes     []string  `json:"notes,omitzero" doc:"In the answer to the upload: which column was taken, and what was passed over."`
}

// SeedPreview says how a text of seeds is read.
type SeedPreview struct {
	Count int64    `json:"count"`
	Seeds []string `json:"seeds" nullable:"false" doc:"The first ones: at most 1,000, and as many as a crawl's request has room for."`
	Notes []string `json:"notes" nullable:"false" doc:"Which column was taken, and what was passed over."`
	bytes int
}

// Add counts a seed, and keeps it if there is room.
func (p *SeedPreview) Add(seed string) {
	const room = 512 << 10 // half of a request
	p.Count++
	if p.bytes += len(seed); p.Count <= crawl.MaxInlineSeeds && p.bytes <= room {
		p.Seeds = append(p.Seeds, seed)
	}
}

// SeedLists is a tenant's lists, oldest first.
type SeedLists struct {
	Lists []SeedList `json:"seed_lists" nullable:"false"`
}

// Warning tells of one kind of hole in a crawl's archive.
type Warning struct {
	Code    crawl.WarningCode `json:"code" doc:"Such as seed_failed, seed_blocked, url_failed, url_blocked, address_refused, truncated, needs_browser, not_rendered, render_incomplete, not_captured, click_not_followed, trap_suspected, bot_filter, same_answer, action_not_followed, seed_moved_to_folder, host_given_up, embeds_given_up, host_limit_reached, domain_limit_reached, crawl_limit_reached, depth_limit_reached or damaged. More may be added."`
	Count   int64             `json:"count" doc:"How many URLs or links it concerns."`
	Example string            `json:"example" doc:"The first of them, cut to 512 bytes."`
	Advice  string            `json:"advice" doc:"What it means and what to do, for people."`
	Exclude string            `json:"exclude,omitzero" doc:"For trap_suspected, in crawls and schedules from before scope.www: a pattern for scope.exclude that would keep the trap out."`
}

// Standing is a running crawl's place in the latest division of slots. Unlike
// progress it is an estimate, and it is zero while the leader has none.
type Standing struct {
	Demand     float64          `json:"demand" doc:"The slots that it would keep busy if it had the cluster to itself."`
	Share      float64          `json:"share" doc:"The slots that it is owed."`
	InUse      float64          `json:"slots_in_use"`
	Limit      crawl.Bottleneck `json:"limit" doc:"What holds it back, in a word, or empty. The crawl's limited_by explains it."`
	WaitingFor string           `json:"waiting_for,omitempty" doc:"While the limit is host: a URL that fails or hangs there, which may be a robots.txt."`
	Position   int              `json:"position,omitempty" doc:"While the limit is address: its place among the crawls that wait for a connection to its site's address, from 1."`
}

// CrawlQuery selects a page of the crawls that a caller owns.
type CrawlQuery struct {
	State      crawl.State       `query:"state" enum:"queued,running,suspended,paused,finished,cancelled"`
	Tenant     string            `query:"tenant" doc:"For the operator: only this tenant's crawls."`
	Name       string            `query:"name" maxLength:"1000" doc:"Only crawls whose name contains this, in upper or lower case."`
	Schedule   string            `query:"schedule" maxLength:"256" doc:"Only the runs of the schedule with this id."`
	Collection string            `query:"collection" maxLength:"100" doc:"Only the crawls in the collection of this name."`
	Pruned     bool              `query:"pruned" doc:"In place of that collection's other crawls, list the runs that keep_days has pruned. Their captures are still in the collection."`
	Warning    crawl.WarningCode `query:"warning" maxLength:"256" doc:"Only crawls that have the warning with this code. Or any."`
	Limit      int               `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor     string            `query:"cursor" maxLength:"256"`
	Brief      bool              `query:"brief" doc:"Return only the first seed of each crawl."`
}

// CrawlPage is one page of a list of crawls.
type CrawlPage struct {
	Crawls  []Crawl  `json:"crawls" nullable:"false"`
	Next    *string  `json:"next" doc:"The cursor of the next page, or null after the last."`
	Damaged []string `json:"damaged,omitzero" doc:"The ids of crawls that belong on this page, but whose records in the store cannot be read."`
}

// Partition says who holds a crawl's frontier.
type Partition struct {
	ID     string  `json:"id" doc:"The crawl's own id, or that with a dot and the number of a part."`
	Worker *string `json:"worker" doc:"Null while nobody holds it."`
	Token  int64   `json:"token" doc:"The fencing token: larger for each new holder."`
}

// PartitionList is a crawl's partitions.
type PartitionList struct {
	Partitions []Partition `json:"partitions" nullable:"false"`
}

// Health is the answer of a coordinator that can serve.
type Health struct {
	Status string `json:"status" enum:"ok"`
}

// Cluster is the capacity that crawls share.
type Cluster struct {
	Slots      int        `json:"slots"`
	MaxRunning int        `json:"max_running"`
	Running    int        `json:"running"`
	Queued     int        `json:"queued"`
	LeaseTTLMS int64      `json:"lease_ttl_ms"`
	Leader     string     `json:"leader" doc:"The coordinator that last took the lead. Empty if none has."`
	Workers    []Worker   `json:"workers" nullable:"false"`
	Renderers  []Renderer `json:"renderers" nullable:"false"`
}

// Renderer is a renderer that the leader has lately heard from.
type Renderer struct {
	Name     string  `json:"name"`
	Browsers int     `json:"browsers"`
	Busy     int     `json:"busy" doc:"Browsers that are at work."`
	Waiting  int     `json:"waiting" doc:"Pages that wait for one."`
	Renders  int64   `json:"renders" doc:"Since it started. A page may take several."`
	CPUS     float64 `json:"cpu_s" doc:"What its browsers have spent on those."`
}

// Worker is a worker with a live lease.
type Worker struct {
	Name       string `json:"name"`
	Rack       string `json:"rack"`
	Slots      int    `json:"slots"`
	Partitions int    `json:"partitions"`
	Draining   bool   `json:"draining" doc:"It is stopping, and takes no new partitions."`

	// These are from its last report to the leader, and zero without one.
	InUse        float64 `json:"slots_in_use"`
	CPU          float64 `json:"cpu_load" doc:"Of the cores that it may use, from 0 to 1."`
	StoreFailing bool    `json:"store_failing" doc:"Its uploads are not getting through, or it has lost its crawls because its own disk is full."`
	WebFailing   bool    `json:"web_failing" doc:"It reaches no site. If other workers do, it is given no crawls until it can."`
}

// Tenant is an institution that uses the cluster.
type Tenant struct {
	Name string `json:"name"`
	TenantLimits
	TenantUse
	Revoked   bool      `json:"revoked" doc:"It has no token."`
	CreatedAt time.Time `json:"created_at"`
}

// TenantUse is how much of its limits a tenant has taken.
type TenantUse struct {
	Running int   `json:"running"`
	Queued  int   `json:"queued"`
	Bytes   int64 `json:"bytes" doc:"The archives of all its crawls, and what stays of deleted ones."`

	Held []HeldCrawl `json:"held,omitzero" nullable:"false" doc:"The newest 100 of the crawls that have been deleted, and still take room."`
}

// HeldCrawl is a deleted crawl whose files stay, in whole or in part.
type HeldCrawl struct {
	Crawl  string `json:"crawl"`
	Bytes  int64  `json:"bytes"`
	Reason string `json:"reason" enum:"damage,retry,schedule,running_crawl,needed,unexamined"`
	Advice string `json:"advice"`
}

// TenantList is every tenant.
type TenantList struct {
	Tenants  []Tenant        `json:"tenants" nullable:"false"`
	Deleting []DeletedTenant `json:"deleting,omitzero" doc:"The deleted tenants of which something is still stored."`
}

// DeletedTenant is one whose files are being deleted.
type DeletedTenant struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes" doc:"What it is still charged for."`
}

// TenantLimits are the operator's bounds on a tenant. Nil means no bound, and
// zero means zero.
type TenantLimits struct {
	MaxRunning      *int   `json:"max_running"`
	MaxQueued       *int   `json:"max_queued"`
	MaxWeight       *int   `json:"max_weight"`
	TotalWeight     *int   `json:"total_weight"`
	MaxBytes        *int64 `json:"max_bytes"`
	MinDelayMS      *int64 `json:"min_delay_ms"`
	MaxConnections  *int   `json:"max_connections"`
	MayIgnoreRobots bool   `json:"may_ignore_robots"`
	MaySendChanges  bool   `json:"may_send_changes"`
}

// Credentials are a tenant's token, which is shown only when it is made.
type Credentials struct {
	Name  string `json:"name"`
	Token string `json:"token"`
}

// OperatorTenant is the tenant of the operator's own crawls. No other tenant
// can have this name.
const OperatorTenant = "operator"

// Identity tells a caller who they are.
type Identity struct {
	Tenant   string       `json:"tenant"`
	Operator bool         `json:"operator" doc:"The operator sees every crawl, and has no tenant limits."`
	Name     string       `json:"name" doc:"Of the token. A tenant's own token has the tenant's name."`
	Role     Role         `json:"role" enum:"reader,curator,admin"`
	SignedIn bool         `json:"signed_in,omitzero" doc:"A sign-in at the tenant's provider has given the token, so POST /v1/sign-out ends it."`
	Limits   TenantLimits `json:"limits"`
	Use      *TenantUse   `json:"use,omitzero" doc:"Absent for the operator."`

	PublicURL string `json:"public_url,omitzero" doc:"Where published collections are served."`
	ReplayURL string `json:"replay_url,omitzero" doc:"The copy of ReplayWeb.page that the operator has chosen. Give it a replay link as ?source=."`
}

// HostPolicy is the most that all crawls together may ask of one host.
type HostPolicy struct {
	Host        string `json:"host"`
	DelayMS     int64  `json:"delay_ms"`
	Connections int    `json:"connections"`
	Widen       bool   `json:"widen,omitzero"`
}

// HostList is every HostPolicy.
type HostList struct {
	Hosts []HostPolicy `json:"hosts" nullable:"false"`
}

// ReadToken can only read one crawl's archive.
type ReadToken struct {
	Token string `json:"token" doc:"For the crawl's /cdx and /warc, as a Basic password or a Bearer token."`
}

// DownloadLink fetches one crawl's archive without a token, for a while.
type DownloadLink struct {
	URL       string    `json:"url" doc:"Relative to any coordinator."`
	ExpiresAt time.Time `json:"expires_at"`
}
