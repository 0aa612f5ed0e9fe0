package server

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

// A route is one operation, and the terms on which it runs.
type route struct {
	id, method, path, summary string
	details                   string // for OpenAPI: what is too long for a field's tag

	status    int                       // of success; zero: 200, or 204 without a body
	access    access                    // required
	harmless  bool                      // it changes nothing, although it is no GET
	vital     bool                      // it goes on after two minutes without the store: a change for all, and a read for the operator, which never waits
	notesKey  bool                      // its transaction keeps Caller.Key with what it makes or changes; the door notes any other's
	final     bool                      // nothing can follow it that a repeat would undo, and a repeat must finish its steps, so its key is not noted
	download  bool                      // it may last long, and a signature will do for a token
	basic     bool                      // the token may come as a password, which is how WASAPI's clients and pywb send it
	readToken bool                      // a read token of the crawl will do
	costly    bool                      // it takes a worker's time, and many reads from the store
	long      bool                      // it may read a whole index, and has its own time limit
	archive   bool                      // its upload may have gigabytes
	upload    *huma.RequestBody         // if set, the handler reads such a body itself, and has its own time limits
	replies   map[string]*huma.Response // for those that OpenAPI cannot derive
}

// isTimed reports whether its calls have callTimeout.
func (rt route) isTimed() bool { return !rt.download && !rt.long && rt.upload == nil }

// reply is an answer that consists of a JSON body.
type reply[T any] struct{ Body T }

// created is the reply to a call that has made something.
type created[T any] struct {
	Location string `header:"Location"`
	Body     T
}

// idPath names something other than a crawl.
type idPath struct {
	ID string `path:"id"`
}

func replyWith[T any](body T, err error) (*reply[T], error) { return &reply[T]{body}, err }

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

// add serves a route with a handler, whose errors problemFor turns into answers.
func add[I, O any](s *Server, rt route, handler func(context.Context, Caller, *I) (*O, error)) {
	op := huma.Operation{
		OperationID:     rt.id,
		Method:          rt.method,
		Path:            rt.path,
		Summary:         rt.summary,
		Description:     rt.details,
		DefaultStatus:   rt.status,
		Responses:       rt.replies,
		MaxBodyBytes:    maxBodyBytes,
		BodyReadTimeout: clientTimeout + maxBodyBytes*time.Second/leastBodyRate,
		Middlewares:     huma.Middlewares{s.measure, s.admit(rt), s.checkParameters},
	}
	if rt.access != anyone {
		op.Security = []map[string][]string{{"token": {}}}
	}
	if rt.basic {
		op.Security = append(op.Security, map[string][]string{"password": {}})
	}
	if rt.download {
		s.mux.HandleFunc("OPTIONS "+rt.path, answerPreflight)
	}
	if rt.changes() {
		op.Parameters, handler = []*huma.Param{keyParameter()}, throughDoor(s, rt, handler)
	} else if rt.access != anyone {
		handler = confirmedRead(s, rt, handler)
	}
	rt.access.document(&op)
	huma.Register(s.routes, op, func(ctx context.Context, in *I) (*O, error) {
		if rt.isTimed() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, callTimeout)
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
			p := s.problemFor(rt.id, s.unlessDeleted(ctx, admitted.caller, in, err))
			return nil, huma.ErrorWithHeaders(p, adviceFor(p.Status))
		}
		return out, nil
	})
	if rt.upload != nil { // Huma would read a body that it knew of, so only its document gets one.
		path := s.routes.OpenAPI().Paths[rt.path]
		path.Post = new(*path.Post)
		path.Post.RequestBody = rt.upload
	}
}

// admit lets a call through once its caller is known and has a turn.
func (s *Server) admit(rt route) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		if rt.access == anyone {
			next(ctx)
			return
		}
		// Replay tools and backups ask for one thing after another. Only the top of a report is polled.
		if (rt.download || rt.basic) && ctx.Query("top") == "" {
			r, w := humago.Unwrap(ctx)
			ctx = humago.NewContext(ctx.Operation(), r.WithContext(kv.Hurried(r.Context())), w)
		}
		r, w := humago.Unwrap(ctx)
		if rt.download {
			allowOtherOrigins(w.Header())
		}
		arrived := time.Now()
		caller, err := s.authorize(r, rt)
		lapsed := s.checkContact()
		if err != nil || !rt.vital || !rt.changes() && !caller.Operator {
			err = cmp.Or(lapsed, err) // A refusal may be out of date too.
		}
		if err != nil {
			if strings.HasPrefix(rt.path, wasapiPath) { // Some clients send a password only when they are asked.
				w.Header().Set("WWW-Authenticate", `Basic realm="fairshare"`)
			}
			s.refuse(ctx, err)
			return
		}
		admitted := admission{caller: caller, key: r.Header.Get(keyHeader), conn: connOf(r), leave: func() {}, pay: func(time.Duration) error { return nil }}
		if admitted.lapsed = lapsed; !rt.changes() && !(rt.vital && caller.Operator) {
			admitted.shown = shownBy(rt, r, caller)
		}
		if !caller.Operator {
			limiter := s.limiters.of(caller.Tenant, rt.kind())
			if caller.byLink {
				limiter = s.limiters.of(caller.Tenant, links)
			}
			queued := time.Now()
			if err := limiter.enter(r.Context()); err != nil {
				s.refuse(ctx, err)
				return
			}
			admitted.leave, admitted.waited = sync.OnceFunc(limiter.leave), time.Since(queued)
			admitted.pay = s.limiters.of(caller.Tenant, uploadWork).meter(r.Context())
			if rt.archive {
				admitted.pay = limiter.meter(r.Context())
			}
			defer admitted.leave()
			defer func() { limiter.charge((bodyBytes(r) + w.(*replyWriter).jsonBytes) / bytesPerCall) }()
			if rt.kind() == uploads || rt.archive || rt.download || rt.basic {
				defer s.cutOnRecall(r, rt, arrived)()
			}
			if rt.upload == nil && bodyBytes(r) > smallBodyBytes {
				decoded, free, err := s.receive(r, caller.Tenant)
				if err != nil {
					s.refuse(ctx, err)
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
func (s *Server) checkContact() error {
	if s.cfg.CheckContact == nil || s.cfg.CheckContact() == nil {
		return nil
	}
	return errLapsed
}

// bodyBytes assumes the worst of a body that did not state its length.
func bodyBytes(r *http.Request) int {
	if r.ContentLength < 0 {
		return maxBodyBytes
	}
	return int(min(r.ContentLength, maxBodyBytes))
}

func (s *Server) refuse(ctx huma.Context, err error) {
	_, w := humago.Unwrap(ctx)
	writeProblem(w, s.problemFor(ctx.Operation().OperationID, err))
}

func (s *Server) measure(ctx huma.Context, next func(huma.Context)) {
	start := time.Now()
	next(ctx)
	_, w := humago.Unwrap(ctx)
	id := ctx.Operation().OperationID
	s.calls.WithLabelValues(id, strconv.Itoa(w.(*replyWriter).status)).Inc()
	s.seconds.WithLabelValues(id).Observe(time.Since(start).Seconds())
}
