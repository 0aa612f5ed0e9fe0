package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/ledger"
)

// WASAPIPath is the root of the routes whose clients may wait to be asked for a password.
const WASAPIPath = "/wasapi/v1/webdata"

// A Route is one operation, and the terms on which it runs. It is a change unless it is a GET, or says that it changes nothing.
// The zero value of each property but Access is the usual one, and is safe.
type Route struct {
	ID, Method, Path, Summary string
	Details                   string // for OpenAPI: what is too long for a field's tag
	Status                    int    // of success; zero: 200, or 204 without a body

	Access Access // required

	ChangesNothing bool      // although it is no GET
	Narrow         Narrowing // for a read that must not wait for all of its tenant's changes

	Accepts  Proofs
	Work     Work
	Key      KeyKeeper // for a change
	InOutage OutageRule
	Submits  bool // a crawl, so that its Caller.Consistency is ledger.Submitting

	Upload  *huma.RequestBody         // if set, the handler reads such a body itself, and has its own time limits
	Replies map[string]*huma.Response // for those that OpenAPI cannot derive
}

// Work is how much a call may cost. It decides the call's limiter and its time limit.
type Work int

const (
	// Brief is for a call that ends within CallTimeout, or that only reads its Upload.
	Brief Work = iota
	// Download is for a call that may send a file for hours. Pages of other origins may read its answer.
	Download
	// Preview is for a call that takes a worker's time, and many reads from the store.
	Preview
	// IndexScan is for a call that may read a whole index, and has a time limit of its own.
	IndexScan
	// FileUpload is for a call whose Upload may have gigabytes.
	FileUpload
	// Search is for a call that looks for words in whole collections. Its handler charges for the work.
	Search
)

// A KeyKeeper says who remembers the Idempotency-Key of a change, so that a repeat of the call changes nothing.
type KeyKeeper int

const (
	// KeptByGuard leaves the key to the mutation guard. The handler of a repeat runs only if the answer has a body, and its transactions do nothing.
	KeptByGuard KeyKeeper = iota
	// KeptByHandler gives the handler the key as Caller.Key. Its transaction must store the key with what it makes or changes.
	// A handler that makes something or reads an Upload must look the key up before any step that could fail, as with Ledger.CrawlOfKey.
	// For the other routes the guard keeps the key as well.
	KeptByHandler
	// NotKept is for a change that a repeat cannot undo, and whose steps a repeat must finish, such as a cancel.
	NotKept
)

// An OutageRule says what a route does once its coordinator has been without the store for two minutes.
type OutageRule int

const (
	// Refused routes answer 503.
	Refused OutageRule = iota
	// GoesOn is for a change that anyone must still be able to make, or for a read that the operator needs then.
	// The operator's read never waits for the store. The same read by a tenant is refused.
	GoesOn
)

// changes reports whether the route may change something.
func (rt Route) changes() bool { return rt.Method != http.MethodGet && !rt.ChangesNothing }

// isTimed reports whether its calls have CallTimeout.
func (rt Route) isTimed() bool {
	return rt.Work != Download && rt.Work != IndexScan && rt.Upload == nil
}

// Add serves a route with a handler, whose errors Problems turns into answers.
// It panics if the route does not say who may call it.
func Add[I, O any](router *Router, rt Route, handler func(context.Context, Caller, *I) (*O, error)) {
	op := huma.Operation{
		OperationID:     rt.ID,
		Method:          rt.Method,
		Path:            rt.Path,
		Summary:         rt.Summary,
		Description:     rt.Details,
		DefaultStatus:   rt.Status,
		Responses:       rt.Replies,
		MaxBodyBytes:    MaxBodyBytes,
		BodyReadTimeout: ClientTimeout + MaxBodyBytes*time.Second/leastBodyRate,
		Middlewares:     huma.Middlewares{router.measure, router.admit(rt), router.checkParameters},
	}
	if rt.Access != Anyone {
		op.Security = []map[string][]string{{"token": {}}}
	}
	if rt.Accepts.has(Password) {
		op.Security = append(op.Security, map[string][]string{"password": {}})
	}
	if rt.Work == Download {
		router.mux.HandleFunc("OPTIONS "+rt.Path, answerPreflight)
	}
	if rt.changes() {
		op.Parameters, handler = []*huma.Param{keyParameter()}, guardMutation(router, rt, handler)
	} else if rt.Access != Anyone {
		handler = confirmedRead(router, rt, handler)
	}
	rt.Access.document(&op)
	huma.Register(router.routes, op, func(ctx context.Context, in *I) (*O, error) {
		if rt.isTimed() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, CallTimeout)
			defer cancel()
		}
		admitted, _ := ctx.Value(admissionKey{}).(admission)
		if rt.Access == Anyone && !rt.changes() {
			admitted.caller.Consistency = ledger.Polling()
		}
		if admitted.decoded != nil {
			admitted.decoded()
		}
		out, err := handler(ctx, admitted.caller, in)
		if answer, ok := errors.AsType[*partial](err); ok {
			return nil, huma.ErrorWithHeaders(answer, answer.header)
		} else if p, ok := errors.AsType[*unconfirmed](err); ok {
			return nil, huma.ErrorWithHeaders(p, adviceFor(p.Status))
		} else if err != nil {
			p := router.cfg.Problems.For(rt.ID, router.cfg.Problems.UnlessDeleted(ctx, admitted.caller, in, err))
			return nil, huma.ErrorWithHeaders(p, adviceFor(p.Status))
		}
		return out, nil
	})
	if rt.Upload != nil { // Huma would read a body that it knew of, so only its document gets one.
		path := router.routes.OpenAPI().Paths[rt.Path]
		documented := map[string]**huma.Operation{http.MethodPost: &path.Post, http.MethodPut: &path.Put}[rt.Method]
		*documented = new(**documented)
		(*documented).RequestBody = rt.Upload
	}
}
