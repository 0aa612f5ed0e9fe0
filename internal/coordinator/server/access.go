package server

import (
	"fmt"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
)

// access is who may do something. Each includes those that follow it. The zero value is
// none of them, so that no route is open to a role because its author forgot to choose.
type access int

const (
	anyone access = iota + 1
	reader
	curator
	admin
	operator
)

func (a access) String() string {
	return [...]string{"nobody", "anyone", string(api.Reader), string(api.Curator), string(api.Admin), "operator"}[a]
}

// document says in OpenAPI who may call an operation. It panics if its route has not said.
func (a access) document(op *huma.Operation) {
	if a == 0 {
		panic("the route " + op.OperationID + " does not say who may call it")
	}
	op.Extensions = map[string]any{"x-role": a.String()}
	if a > reader {
		op.Description = strings.TrimSpace("Only " + a.holders() + " may call this. " + op.Description)
	}
}

func (a access) holders() string {
	return map[access]string{reader: "a token's holder", curator: "a curator or an admin", admin: "an admin", operator: "the operator"}[a]
}

// is reports whether the caller has a role, or a higher one.
func (c Caller) is(least access) bool {
	has := map[api.Role]access{api.Reader: reader, api.Curator: curator, api.Admin: admin}[c.Role]
	return c.Operator || has >= least
}

// mustBe returns the 403 for a caller who lacks the role for a deed, such as "publish a collection". A route's
// access is checked before its handler runs. The handler calls this if some requests need more.
func (c Caller) mustBe(least access, deed string) error {
	if c.is(least) {
		return nil
	}
	return fmt.Errorf("%w: only %s may %s", errForbidden, least.holders(), deed)
}
