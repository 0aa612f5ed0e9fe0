package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// An Authenticator finds out who has made a request. It does not decide what that caller may do: Authorize does.
// Another way to sign in is another Authenticator, which can leave the requests that it does not know to Tokens.
type Authenticator interface {
	// Authenticate returns an error that wraps ErrUnauthorized if the request has no valid proof.
	// A proof that expires counts as it did when the request arrived. During a download or an upload,
	// Authenticate is called again every few seconds, so that a proof which is recalled ends the call.
	Authenticate(r *http.Request, consistency ledger.Consistency, accepts Proofs, arrived time.Time) (Caller, error)
}

// Proofs is a set of the ways in which a request may prove its caller. Every route also accepts a bearer token.
type Proofs int

const (
	// SignedLink is the parameter "signature" of a download link.
	SignedLink Proofs = 1 << iota
	// Password is a token that is sent as the password of Basic authentication, as WASAPI's clients and pywb do. Only a read may accept it.
	Password
	// ReadToken is a token that opens only the records of the crawl in the path.
	ReadToken
	// ProviderAnswer is what a tenant's OpenID Connect provider has answered, in the body. A route that accepts it accepts no token.
	ProviderAnswer
)

func (p Proofs) has(proof Proofs) bool { return p&proof != 0 }

// recheckEvery is how long a download or an upload can outlast its token.
const recheckEvery = 2 * time.Second

// checkCaller returns who made a request, if they may use its route.
func (router *Router) checkCaller(r *http.Request, rt Route) (Caller, error) {
	consistency := consistencyFor(r, rt)
	caller, err := router.cfg.Authenticator.Authenticate(r, consistency, rt.Accepts, time.Now())
	if err != nil {
		return Caller{}, err
	}
	caller.Consistency, caller.Call = consistency, ledger.ReadOnly()
	connOf(r).belongsTo(caller)
	return caller, Authorize(caller, Action{rt.Access, "do this"}, caller.Tenant)
}

// cutOnRecall ends a long call if its token or link is recalled, until stop is called. A link may expire meanwhile.
// A download also ends if this coordinator cannot tell. An upload goes on, since its transaction will find out.
func (router *Router) cutOnRecall(r *http.Request, rt Route, arrived time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	r = r.Clone(ctx) // handlers change their headers
	var watcher contain.Tasks
	watcher.Go(func() {
		for wait.Sleep(ctx, recheckEvery) {
			// Each check counts as a new request, or the barrier of the last check would serve this one too.
			_, err := contain.Value(func() (Caller, error) {
				return router.cfg.Authenticator.Authenticate(r, consistencyFor(r, rt), rt.Accepts, arrived)
			})
			if err = cmp.Or(err, router.checkContact()); errors.Is(err, ErrUnauthorized) || err != nil && ctx.Err() == nil && !rt.changes() {
				connOf(r).cut()
				return
			}
		}
	})
	return func() { cancel(); watcher.Wait() }
}

// HandleForOperator serves a path that lies outside the OpenAPI document, to the operator alone.
func (router *Router) HandleForOperator(pattern string, next http.Handler) {
	router.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if _, err := router.checkCaller(r, Route{Access: Operator}); err != nil {
			WriteProblem(w, router.cfg.Problems.For(r.Pattern, err))
			return
		}
		next.ServeHTTP(w, r)
	})
}
