package httpapi

// This file decides whether a call may run, and when.

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// An admission is a call that admit has let through.
type admission struct {
	caller  Caller
	key     string // its Idempotency-Key
	url     *url.URL
	conn    *conn
	shown   func() rules.Shown             // by its answer
	lapsed  error                          // of checkContact, if its route goes on in an outage
	waited  time.Duration                  // for its turn
	decoded func()                         // says that its body is, or will never be; it may be called twice
	leave   func()                         // frees its place in the limiter; it may be called twice
	pay     func(work time.Duration) error // returns once its tenant has paid for that
	idle    *atomic.Int64                  // see NoWork
}

type admissionKey struct{}

// admit lets a call through once its caller is known and has a turn.
func (router *Router) admit(rt Route) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		if rt.Access == Anyone && !rt.Accepts.has(ProviderAnswer) {
			next(ctx)
			return
		}
		r, w := humago.Unwrap(ctx)
		if rt.Work == Download {
			allowOtherOrigins(w.Header())
		}
		arrived := time.Now()
		caller, err := router.checkCaller(r, rt)
		lapsed := router.checkContact()
		if err != nil || rt.InOutage == Refused || !rt.changes() && !caller.Operator {
			err = cmp.Or(lapsed, err) // A refusal may be out of date too.
		}
		if err = router.confirmRefusal(r, err); err != nil {
			if strings.HasPrefix(rt.Path, WASAPIPath) || rt.Accepts.has(Password) && r.URL.Query().Get("format") == "atom" { // Some clients send a password only when they are asked.
				w.Header().Set("WWW-Authenticate", `Basic realm="fairshare"`)
			}
			router.refuse(ctx, err)
			return
		}
		admitted := admission{caller: caller, key: r.Header.Get(keyHeader), url: r.URL, conn: connOf(r), leave: func() {}, pay: func(time.Duration) error { return nil }}
		admitted.idle = new(atomic.Int64)
		admitted.lapsed, admitted.shown = lapsed, func() rules.Shown { return router.shownBy(r, rt, caller) }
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
			if rt.Work == FileUpload {
				admitted.pay = limiter.meter(r.Context())
			}
			defer admitted.leave()
			defer func() { limiter.charge((bodyBytes(r) + w.(*replyWriter).jsonBytes) / BytesPerCall) }()
			if rt.kind() == Uploads || rt.Work == FileUpload || rt.Work == Download || rt.Accepts.has(Password) {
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

// consistencyFor chooses how a request reads the ledger. A GET is served more cheaply, by sharing its barriers with others.
func consistencyFor(r *http.Request, rt Route) ledger.Consistency {
	switch {
	// Replay tools and backups ask for one thing after another. Only the top of a report is polled.
	case (rt.Work == Download || rt.Accepts.has(Password)) && r.URL.Query().Get("top") == "":
		return ledger.Hurried()
	case r.Method == http.MethodGet:
		return ledger.Polling()
	case rt.Submits:
		return ledger.Submitting()
	}
	return ledger.Latest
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
