package api

import (
	"context"
	"errors"
	"io"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/export"
)

// Backend is the cluster as the API sees it. Its methods are called
// concurrently, and only with input that has passed validation.
type Backend interface {
	// Ready returns nil while this coordinator can serve.
	Ready(ctx context.Context) error
	// Authenticate returns the tenant whose token this is, or ErrUnauthorized.
	// It is called for every request, before any bound applies, so it should be
	// cheap. It never sees the operator's token.
	Authenticate(ctx context.Context, token string) (tenant string, err error)
	// Cluster describes the live workers.
	Cluster(ctx context.Context) (Cluster, error)
	// ProfileWorker returns a live worker's profile, as package pprof encodes it.
	ProfileWorker(ctx context.Context, worker string, query ProfileQuery) ([]byte, error)

	CrawlBackend
	OutputBackend
	WatchBackend
	TenantBackend
	HostBackend
}

// CrawlBackend keeps crawls. A crawl that the caller does not own is
// ErrNotFound, exactly like one that does not exist.
type CrawlBackend interface {
	// CreateCrawl returns once the crawl is durable. The seeds are as the user
	// sent them, and each is known to normalise. A key that is not empty and that
	// this tenant has used before yields the crawl that it made then. It fails with
	// ErrRefused when a queue is full, and with Invalid beyond the tenant's bounds.
	CreateCrawl(ctx context.Context, caller Caller, spec crawl.Spec, idempotencyKey string) (Crawl, error)
	Crawl(ctx context.Context, caller Caller, id string) (Crawl, error)
	// ListCrawls returns the newest first.
	ListCrawls(ctx context.Context, caller Caller, query CrawlQuery) (CrawlPage, error)
	// UpdateCrawl applies edit to the current spec atomically. It may call edit
	// more than once, and returns edit's error as it is.
	UpdateCrawl(ctx context.Context, caller Caller, id string, edit func(*crawl.Spec) error) (Crawl, error)
	// SuspendCrawl, ResumeCrawl and CancelCrawl succeed if the crawl is already as
	// asked, and fail with ErrConflict if it has ended otherwise.
	SuspendCrawl(ctx context.Context, caller Caller, id string) (Crawl, error)
	ResumeCrawl(ctx context.Context, caller Caller, id string) (Crawl, error)
	CancelCrawl(ctx context.Context, caller Caller, id string) (Crawl, error)
	// DeleteCrawl forgets a crawl and its archive. Unless the crawl has ended, it
	// fails with ErrConflict.
	DeleteCrawl(ctx context.Context, caller Caller, id string) error
	Partitions(ctx context.Context, caller Caller, id string) ([]Partition, error)
	// OpenArchive returns all that is saved so far. The reader may keep ctx. A
	// later archive of the same crawl must begin with the bytes of an earlier one.
	OpenArchive(ctx context.Context, caller Caller, id string) (io.ReadSeekCloser, error)
}

// OutputBackend has what outputs are made from. It hides crawls as CrawlBackend does.
type OutputBackend interface {
	Exportable(ctx context.Context, caller Caller, id string) (export.Crawl, error)
	// SealedFiles returns those of one of the caller's crawls, or of all if id is empty.
	SealedFiles(ctx context.Context, caller Caller, id string) ([]SealedFile, error)
	OpenSealedFile(ctx context.Context, caller Caller, id, name string) (SealedFile, io.ReadSeekCloser, error)
}

// TenantBackend keeps tenants. The backend makes their tokens.
type TenantBackend interface {
	// CreateTenant fails with ErrConflict if the name is taken.
	CreateTenant(ctx context.Context, name string, limits TenantLimits) (token string, err error)
	Tenant(ctx context.Context, name string) (Tenant, error)
	// ListTenants returns all of them, by name.
	ListTenants(ctx context.Context) ([]Tenant, error)
	// UpdateTenant applies edit atomically, and may call it more than once.
	UpdateTenant(ctx context.Context, name string, edit func(*TenantLimits)) (Tenant, error)
	// RotateToken replaces the tenant's token, or gives a revoked tenant a new one.
	RotateToken(ctx context.Context, name string) (token string, err error)
	// RevokeToken leaves the tenant without a token. Its crawls carry on.
	RevokeToken(ctx context.Context, name string) error
}

// HostBackend keeps the operator's politeness for single hosts. Host names
// arrive in the form that weburl.Host returns.
type HostBackend interface {
	SetHostPolicy(ctx context.Context, policy HostPolicy) error
	HostPolicy(ctx context.Context, host string) (HostPolicy, error)
	// ListHostPolicies returns all of them, by host.
	ListHostPolicies(ctx context.Context) ([]HostPolicy, error)
	DeleteHostPolicy(ctx context.Context, host string) error
}

// OperatorTenant is the tenant of the operator's own crawls. No other tenant
// can have this name.
const OperatorTenant = "operator"

// A Caller is whoever made a request.
type Caller struct {
	Tenant   string `json:"tenant"`
	Operator bool   `json:"operator" doc:"The operator sees every crawl, and has no tenant limits."`
	// Order, unless empty, names the change to a crawl that is asked for. It is made only once.
	Order string `json:"-"`
}

// Owns reports whether the caller may see and change a tenant's crawls.
func (c Caller) Owns(tenant string) bool { return c.Operator || c.Tenant == tenant }

// CrawlQuery selects a page of the crawls that a caller owns.
type CrawlQuery struct {
	State  crawl.State // empty: any
	Tenant string      // empty: any; set for every caller but the operator
	Limit  int         // 1 to 1,000
	Cursor string      // an earlier page's Next, the id of a crawl on it, or anything a client made up
}

// A Backend's errors wrap one of these, or come from Invalid. Clients are shown
// the whole message. Any other error is logged, and answered like ErrUnavailable
// without its message, since trying again is all that a client can do.
var (
	ErrUnauthorized = errors.New("the token is not valid")       // 401
	ErrNotFound     = errors.New("not found")                    // 404
	ErrConflict     = errors.New("conflict")                     // 409
	ErrRefused      = errors.New("refused for now")              // 429, with Retry-After
	ErrUnavailable  = errors.New("the cluster is not available") // 503, with Retry-After
)
