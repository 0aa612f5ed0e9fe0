package httpapi

import (
	"fmt"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
)

// Access is who may do something. Each includes those that follow it. The zero value is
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

// Is reports whether the caller has a role, or a higher one.
func (c Caller) Is(least Access) bool {
	has := map[api.Role]Access{api.Reader: Reader, api.Curator: Curator, api.Admin: Admin}[c.Role]
	return c.Operator || has >= least
}

// MustBe returns the 403 for a caller who lacks the role for a deed, such as "publish a collection". A route's
// access is checked before its handler runs. The handler calls this if some requests need more.
func (c Caller) MustBe(least Access, deed string) error {
	if c.Is(least) {
		return nil
	}
	return fmt.Errorf("%w: only %s may %s", errForbidden, least.holders(), deed)
}
