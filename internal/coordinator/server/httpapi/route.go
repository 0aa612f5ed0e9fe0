package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// A Route is one operation, and the terms on which it runs.
type Route struct {
	ID, Method, Path, Summary string
	Details                   string // for OpenAPI: what is too long for a field's tag

	Status    int                       // of success; zero: 200, or 204 without a body
	Access    Access                    // required
	Harmless  bool                      // it changes nothing, although it is no GET
	Vital     bool                      // it goes on after two minutes without the store: a change for all, and a read for the operator, which never waits
	NotesKey  bool                      // its transaction keeps Caller.Key with what it makes or changes; the door notes any other's
	Final     bool                      // nothing can follow it that a repeat would undo, and a repeat must finish its steps, so its key is not noted
	Download  bool                      // it may last long, and a signature will do for a token
	Basic     bool                      // the token may come as a password, which is how WASAPI's clients and pywb send it
	ReadToken bool                      // a read token of the crawl will do
	Costly    bool                      // it takes a worker's time, and many reads from the store
	Long      bool                      // it may read a whole index, and has its own time limit
	Archive   bool                      // its upload may have gigabytes
	Upload    *huma.RequestBody         // if set, the handler reads such a body itself, and has its own time limits
	Replies   map[string]*huma.Response // for those that OpenAPI cannot derive
}

// isTimed reports whether its calls have CallTimeout.
func (rt Route) isTimed() bool { return !rt.Download && !rt.Long && rt.Upload == nil }

// Reply is an answer that consists of a JSON body.
type Reply[T any] struct{ Body T }

// Created is the reply to a call that has made something.
type Created[T any] struct {
	Location string `header:"Location"`
	Body     T
}

// IDPath names something other than a crawl.
type IDPath struct {
	ID string `path:"id"`
}

func ReplyWith[T any](body T, err error) (*Reply[T], error) { return &Reply[T]{body}, err }

// An admission is a call that admit has let through.
type admission struct {
	caller  Caller
	key     string // its Idempotency-Key
	conn    *conn
	shown   rules.Shown                    // by its answer, if it changes nothing
	lapsed  error                          // of checkContact, if its route is vital
	waited  time.Duration                  // for its turn
	decoded func()                         // says that its body is, or will never be; it may be called twice
	leave   func()                         // frees its place in the limiter; it may be called twice
	pay     func(work time.Duration) error // returns once its tenant has paid for that
}

type admissionKey struct{}

// Add serves a route with a handler, whose errors For turns into answers.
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
	if rt.Basic {
		op.Security = append(op.Security, map[string][]string{"password": {}})
	}
	if rt.Download {
		router.mux.HandleFunc("OPTIONS "+rt.Path, answerPreflight)
	}
	if rt.changes() {
		op.Parameters, handler = []*huma.Param{keyParameter()}, throughDoor(router, rt, handler)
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
		if admitted.decoded != nil {
			admitted.decoded()
		}
		out, err := handler(ctx, admitted.caller, in)
		if p, ok := errors.AsType[*unconfirmed](err); ok {
			return nil, huma.ErrorWithHeaders(p, adviceFor(p.Status))
		} else if err != nil {
			p := router.cfg.Problems.For(rt.ID, router.cfg.Problems.UnlessDeleted(ctx, admitted.caller, in, err))
			return nil, huma.ErrorWithHeaders(p, adviceFor(p.Status))
		}
		return out, nil
	})
	if rt.Upload != nil { // Huma would read a body that it knew of, so only its document gets one.
		path := router.routes.OpenAPI().Paths[rt.Path]
		path.Post = new(*path.Post)
		path.Post.RequestBody = rt.Upload
	}
}

// admit lets a call through once its caller is known and has a turn.
func (router *Router) admit(rt Route) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		if rt.Access == Anyone {
			next(ctx)
			return
		}
		// Replay tools and backups ask for one thing after another. Only the top of a report is polled.
		if (rt.Download || rt.Basic) && ctx.Query("top") == "" {
			r, w := humago.Unwrap(ctx)
			ctx = humago.NewContext(ctx.Operation(), r.WithContext(kv.Hurried(r.Context())), w)
		}
		r, w := humago.Unwrap(ctx)
		if rt.Download {
			allowOtherOrigins(w.Header())
		}
		arrived := time.Now()
		caller, err := router.authorize(r, rt)
		lapsed := router.checkContact()
		if err != nil || !rt.Vital || !rt.changes() && !caller.Operator {
			err = cmp.Or(lapsed, err) // A refusal may be out of date too.
		}
		if err != nil {
			if strings.HasPrefix(rt.Path, WASAPIPath) { // Some clients send a password only when they are asked.
				w.Header().Set("WWW-Authenticate", `Basic realm="fairshare"`)
			}
			router.refuse(ctx, err)
			return
		}
		admitted := admission{caller: caller, key: r.Header.Get(keyHeader), conn: connOf(r), leave: func() {}, pay: func(time.Duration) error { return nil }}
		if admitted.lapsed = lapsed; !rt.changes() && !(rt.Vital && caller.Operator) {
			admitted.shown = shownBy(rt, r, caller)
		}
		if !caller.Operator {
			limiter := router.cfg.Limiters.of(caller.Tenant, rt.kind())
			if caller.ByLink {
				limiter = router.cfg.Limiters.of(caller.Tenant, links)
			}
			queued := time.Now()
			if err := limiter.enter(r.Context()); err != nil {
				router.refuse(ctx, err)
				return
			}
			admitted.leave, admitted.waited = sync.OnceFunc(limiter.leave), time.Since(queued)
			admitted.pay = router.cfg.Limiters.of(caller.Tenant, UploadWork).meter(r.Context())
			if rt.Archive {
				admitted.pay = limiter.meter(r.Context())
			}
			defer admitted.leave()
			defer func() { limiter.charge((bodyBytes(r) + w.(*replyWriter).jsonBytes) / BytesPerCall) }()
			if rt.kind() == Uploads || rt.Archive || rt.Download || rt.Basic {
				defer router.cutOnRecall(r, rt, arrived)()
			}
			if rt.Upload == nil && bodyBytes(r) > SmallBodyBytes {
				decoded, free, err := router.receive(r, caller.Tenant)
				if err != nil {
					router.refuse(ctx, err)
					return
				}
				defer free()
				defer decoded()
				admitted.decoded, w.(*replyWriter).beforeReply = decoded, decoded
			}
		}
		next(huma.WithValue(ctx, admissionKey{}, admitted))
	}
}

// checkContact fails if this coordinator has been without the store for too long to answer users.
func (router *Router) checkContact() error {
	if router.cfg.CheckContact == nil || router.cfg.CheckContact() == nil {
		return nil
	}
	return errLapsed
}

// bodyBytes assumes the worst of a body that did not state its length.
func bodyBytes(r *http.Request) int {
	if r.ContentLength < 0 {
		return MaxBodyBytes
	}
	return int(min(r.ContentLength, MaxBodyBytes))
}

func (router *Router) refuse(ctx huma.Context, err error) {
	_, w := humago.Unwrap(ctx)
	WriteProblem(w, router.cfg.Problems.For(ctx.Operation().OperationID, err))
}

func (router *Router) measure(ctx huma.Context, next func(huma.Context)) {
	start := time.Now()
	next(ctx)
	_, w := humago.Unwrap(ctx)
	id := ctx.Operation().OperationID
	router.calls.WithLabelValues(id, strconv.Itoa(w.(*replyWriter).status)).Inc()
	router.seconds.WithLabelValues(id).Observe(time.Since(start).Seconds())
}

// WASAPI is how preservation systems fetch from Archive-It and its like. Its names are theirs.
const WASAPIPath = "/wasapi/v1/webdata"
