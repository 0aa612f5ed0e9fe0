package api

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// Crawl is a crawl's request and what has become of it.
type Crawl struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	crawl.Spec
	State         crawl.State          `json:"state" enum:"queued,running,suspended,paused,finished,cancelled"`
	Reason        *string              `json:"reason" doc:"Why it is paused, or finished early."`
	QueuePosition *int                 `json:"queue_position" doc:"From 1, while it is queued."`
	CreatedAt     time.Time            `json:"created_at"`
	StartedAt     *time.Time           `json:"started_at"`
	FinishedAt    *time.Time           `json:"finished_at"`
	Progress      crawl.Progress       `json:"progress"`
	Skips         map[crawl.Skip]int64 `json:"skips" doc:"Links not followed and URLs given up, by reason."`
	Standing      Standing             `json:"standing"`

	// The API derives these from the rest. A Backend leaves them alone.
	SeedCount int    `json:"seed_count"`
	Pending   int64  `json:"pending" doc:"URLs discovered but neither saved nor failed."`
	LimitedBy string `json:"limited_by" doc:"What holds the crawl back now, in words; empty once it has ended."`
}

// Standing is a running crawl's place in the latest division of slots. Unlike
// progress it is an estimate, and it is zero while the leader has none.
type Standing struct {
	Demand float64          `json:"demand" doc:"The slots that it would keep busy if it had the cluster to itself."`
	Share  float64          `json:"share" doc:"The slots that it is owed."`
	InUse  float64          `json:"slots_in_use"`
	Limit  crawl.Bottleneck `json:"limit" doc:"What holds it back, in a word, or empty. The crawl's limited_by explains it."`
}

// CrawlPage is one page of a list of crawls.
type CrawlPage struct {
	Crawls  []Crawl  `json:"crawls" nullable:"false"`
	Next    *string  `json:"next" doc:"The cursor of the next page, or null after the last."`
	Damaged []string `json:"damaged,omitzero" doc:"The ids of crawls that belong on this page, but whose records in the store cannot be read."`
}

// Partition says who holds a crawl's frontier.
type Partition struct {
	ID     string  `json:"id"`
	Worker *string `json:"worker" doc:"Null while nobody holds it."`
	Token  int64   `json:"token" doc:"The fencing token: larger for each new holder."`
}

// PartitionList is a crawl's partitions.
type PartitionList struct {
	Partitions []Partition `json:"partitions" nullable:"false"`
}

// Cluster is the capacity that crawls share.
type Cluster struct {
	Slots      int      `json:"slots"`
	MaxRunning int      `json:"max_running"`
	Running    int      `json:"running"`
	Queued     int      `json:"queued"`
	LeaseTTLMS int64    `json:"lease_ttl_ms"`
	Leader     string   `json:"leader" doc:"The coordinator that last took the lead. Empty if none has."`
	Workers    []Worker `json:"workers" nullable:"false"`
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
}

// Tenant is an institution that uses the cluster.
type Tenant struct {
	Name string `json:"name"`
	TenantLimits
	Revoked   bool      `json:"revoked" doc:"It has no token."`
	Running   int       `json:"running"`
	Queued    int       `json:"queued"`
	CreatedAt time.Time `json:"created_at"`

	TokenDigest []byte `json:"-"` // changes with its token
}

// TenantList is every tenant.
type TenantList struct {
	Tenants []Tenant `json:"tenants" nullable:"false"`
}

// TenantLimits are the operator's bounds on a tenant. Nil means no bound, and
// zero means zero.
type TenantLimits struct {
	MaxRunning      *int   `json:"max_running"`
	MaxQueued       *int   `json:"max_queued"`
	MaxWeight       *int   `json:"max_weight"`
	MinDelayMS      *int64 `json:"min_delay_ms"`
	MaxConnections  *int   `json:"max_connections"`
	MayIgnoreRobots bool   `json:"may_ignore_robots"`
}

// Credentials are a tenant's token, which is shown only when it is made.
type Credentials struct {
	Name  string `json:"name"`
	Token string `json:"token"`
}

// Identity tells a caller who they are.
type Identity struct {
	Caller
	Limits TenantLimits `json:"limits"`
}

// HostPolicy is the most that all crawls together may ask of one host.
type HostPolicy struct {
	Host        string `json:"host"`
	DelayMS     int64  `json:"delay_ms"`
	Connections int    `json:"connections"`
}

// HostList is every HostPolicy.
type HostList struct {
	Hosts []HostPolicy `json:"hosts" nullable:"false"`
}

// DownloadLink fetches one crawl's archive without a token, for a while.
type DownloadLink struct {
	URL       string    `json:"url" doc:"Relative to any coordinator."`
	ExpiresAt time.Time `json:"expires_at"`
}
