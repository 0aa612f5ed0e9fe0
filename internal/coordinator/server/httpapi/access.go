package httpapi

import (
	"fmt"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
)

// Access is who may do something. Each includes those that follow it in the list below. The zero value is
// none of them, so that no route is open to a role because its author forgot to choose.
type Access int

const (
	Anyone Access = iota + 1
	Reader
	Curator
	Admin
	Operator
)

func (a Access) String() string {
	return [...]string{"nobody", "anyone", string(api.Reader), string(api.Curator), string(api.Admin), "operator"}[a]
}

// document says in OpenAPI who may call an operation. It panics if its route has not said.
func (a Access) document(op *huma.Operation) {
	if a == 0 {
		panic("the route " + op.OperationID + " does not say who may call it")
	}
	op.Extensions = map[string]any{"x-role": a.String()}
	if a > Reader {
		op.Description = strings.TrimSpace("Only " + a.holders() + " may call this. " + op.Description)
	}
}

func (a Access) holders() string {
	return map[Access]string{Reader: "a token's holder", Curator: "a curator or an admin", Admin: "an admin", Operator: "the operator"}[a]
}

// An Action is something that a caller wants to do.
type Action struct {
	Least Access // who may do it
	Deed  string // for the refusal, which reads "only an admin may " and then this, such as "publish a collection"
}

// errNotOwner is never shown. A handler answers as it does for a name that does not exist.
var errNotOwner = fmt.Errorf("%w: it is another tenant's", ledger.ErrNotFound)

// Authorize decides whether a caller may do an action to what belongs to a tenant.
// The operator may do anything. Anyone else needs the action's role, and must be of that tenant.
//
// The Router calls it for every call, with the route's Access and the caller's own tenant. A handler calls it, or one
// of the shorthands below, once it knows whose thing is meant, or if some requests need a higher role than the route.
// A handler that searches the ledger or the catalog confines the search to the tenant that ListsFor returns.
func Authorize(caller Caller, action Action, tenant string) error {
	switch {
	case caller.Operator:
		return nil
	case accessOf(caller.Role) < action.Least:
		return fmt.Errorf("%w: only %s may %s", errForbidden, action.Least.holders(), action.Deed)
	case caller.Tenant != tenant:
		return errNotOwner
	}
	return nil
}

func accessOf(role api.Role) Access {
	switch role {
	case api.Reader:
		return Reader
	case api.Curator:
		return Curator
	case api.Admin:
		return Admin
	}
	return Anyone
}

// MustBe returns the 403 for a caller who lacks the role for a deed within its own tenant.
func (c Caller) MustBe(least Access, deed string) error {
	return Authorize(c, Action{least, deed}, c.Tenant)
}

// Is reports whether the caller has a role, or a higher one.
func (c Caller) Is(least Access) bool { return c.MustBe(least, "do this") == nil }

// Sees reports whether the caller may see what belongs to a tenant. Its route has checked the role.
func (c Caller) Sees(tenant string) bool {
	return Authorize(c, Action{Anyone, "see this"}, tenant) == nil
}

// ListsFor returns the tenant to which a list is confined. The operator may ask for any, or for all with "".
func (c Caller) ListsFor(asked string) string {
	if c.Sees(asked) {
		return asked
	}
	return c.Tenant
}
