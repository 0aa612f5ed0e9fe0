package httpapi

import (
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Caller is whoever made a request.
type Caller struct {
	Tenant   string
	Operator bool     // sees every crawl, and has no tenant limits
	Role     api.Role // of its token; without one it may do nothing that a handler checks
	Name     string   // of its token
	// Key, unless it is empty, names the change that is asked for, which is then made only once. See KeptByHandler.
	Key string

	Token     *wire.TokenRecord // its own, or the one that made its link; nil for the operator's
	Due       *wire.TokenRecord // the one that it is to get, at the end of a sign-in
	ByLink    bool              // it has a download link or a read token, and not the token itself
	ReadsOnly bool              // it has a read token
	linked    string            // the id of the collection that its link opens

	// Consistency is for the request's reads of the ledger, and Call for its changes. The Router sets them.
	Consistency ledger.Consistency
	Call        *ledger.Call // ledger.ReadOnly unless the route changes something
}

// ReaderOf returns a caller that reads a tenant's crawls, and can change nothing.
func ReaderOf(tenant string, consistency ledger.Consistency) Caller {
	return Caller{Tenant: tenant, Consistency: consistency, Call: ledger.ReadOnly()}
}

// ReaderOfAll is ReaderOf for the crawls of every tenant.
func ReaderOfAll() Caller { return Caller{Operator: true, Call: ledger.ReadOnly()} }

// SignedIn returns a caller for whom a tenant's provider has vouched, and who is to get a token.
func SignedIn(due *wire.TokenRecord) Caller {
	return Caller{Tenant: due.Tenant, Name: due.Name, Role: api.Role(due.Role), Due: due, Call: ledger.ReadOnly()}
}

// ActingFor returns the caller as a member of a tenant, under that tenant's limits. Its changes are still checked against its own token and key.
func (c Caller) ActingFor(tenant string) Caller {
	return Caller{Tenant: tenant, Role: c.Role, Name: c.Name, Consistency: c.Consistency, Call: c.Call}
}

// Identity tells a caller's token from all others, which its name does not.
func (c Caller) Identity() string {
	if c.Token == nil {
		return "operator"
	}
	return "token " + c.Token.Id
}

// Asking makes a change's content part of its key, so that a key which is used again by mistake loses no change.
func (c Caller) Asking(content string) Caller {
	if c.Key != "" {
		c.Key += "\x00" + content
	}
	return c
}

// ExpiryOf returns nil for a token that does not expire.
func ExpiryOf(token *wire.TokenRecord) *time.Time {
	if token.GetExpiresUnixMs() == 0 {
		return nil
	}
	return new(time.UnixMilli(token.ExpiresUnixMs).UTC())
}
