package httpapi

// Every route that changes nothing is served through this file. While the store lacks any change of the caller's tenant, the
// answer waits for the store, and is then a 503 like that change's own. Other tenants' changes never delay it.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// A Narrowing lets a read wait only for the changes to some topics, and for those to access. Of the first topic it shows
// only the thing that its path names. It is for a crawl's status, downloads and replay, which users need while the store is full.
// A Narrowing that names too little shows changes that can be lost, which TestNoAnswerShowsAChangeThatTheStoreLacks looks for.
type Narrowing int

// The narrowings. The zero one narrows nothing.
const (
	OneCrawl      Narrowing = iota + 1 // its state, settings and labels
	OneArchive                         // only a crawl's records
	SealedFiles                        // of all crawls, with their names
	OneCollection                      // its captures
)

// subjects takes the id or name of the thing.
func (n Narrowing) subjects(name string) []rules.Subject {
	access := rules.Subject{Topic: rules.TopicAccess}
	switch n {
	case OneCrawl:
		return []rules.Subject{access, {Topic: rules.TopicCrawls, Name: name}}
	case OneArchive:
		return []rules.Subject{access, {Topic: rules.TopicArchives, Name: name}, {Topic: rules.TopicSubmissions, Name: name}}
	case SealedFiles:
		return []rules.Subject{access, {Topic: rules.TopicArchives}, {Topic: rules.TopicNames}}
	case OneCollection:
		return []rules.Subject{access, {Topic: rules.TopicCollections, Name: name}, {Topic: rules.TopicPublic}}
	}
	return nil
}

// shownBy returns the changes that the answer to a request may show. Those of the operator are all tenants', unless the request names one.
func (router *Router) shownBy(r *http.Request, rt Route, caller Caller) rules.Shown {
	id, name := r.PathValue("id"), r.PathValue("name")
	shown := rules.Shown{Tenant: caller.ListsFor(r.URL.Query().Get("tenant")), Subjects: rt.Narrow.subjects(id + name)}
	isUnder := func(folder string) bool { return strings.HasPrefix(rt.Path, folder) }
	switch {
	case !caller.Operator:
	case isUnder("/v1/tenants/{name}"):
		shown.Tenant = name
	case isUnder("/v1/hosts"):
		shown.Tenant = api.OperatorTenant
	case isUnder("/v1/crawls/{id}"), isUnder("/v1/imports/{id}"), isUnder(WASAPIPath + "/{id}"):
		shown.Tenant = router.cfg.TenantOf(r.Context(), caller, id)
	}
	return shown
}

// A pendingRead is one run of a read's handler.
type pendingRead struct {
	leave func() // as in its admission
	read  ledger.PendingRead
	doubt error // of the first wait that has failed
}

type pendingKey struct{}

// confirm waits until the store has all that has been read so far. Whatever is read later needs another call.
func (p *pendingRead) confirm(ctx context.Context, beforeWaiting func()) error {
	if p.doubt == nil {
		ctx, cancel := context.WithTimeout(ctx, CallTimeout)
		defer cancel()
		p.doubt = p.read.Confirm(ctx, beforeWaiting)
	}
	return p.doubt
}

// AwaitShown is for a handler that has read something which will be out of date once the store has the changes that it shows.
// It waits for that, and reports whether the handler should look again. If the wait fails, so does the read. Outside a read it does nothing.
func AwaitShown(ctx context.Context) bool {
	p, ok := ctx.Value(pendingKey{}).(*pendingRead)
	if !ok || p.confirm(ctx, p.leave) != nil {
		return false
	}
	p.read.Prolong()
	return true
}

// confirmedRead wraps the handler of a route that changes nothing.
func confirmedRead[I, O any](router *Router, rt Route, handler func(context.Context, Caller, *I) (*O, error)) func(context.Context, Caller, *I) (*O, error) {
	_, streams := any(new(O)).(*huma.StreamResponse)
	once := func(ctx context.Context, caller Caller, in *I) (*O, error) {
		admitted := ctx.Value(admissionKey{}).(admission)
		pending := &pendingRead{leave: admitted.leave, read: ledger.BeginRead(router.cfg.Ledger, admitted.shown())}
		confirm := func(out any, beforeWaiting func()) error {
			err := pending.confirm(ctx, beforeWaiting)
			if errors.Is(err, ledger.ErrUnconfirmed) {
				return newUnconfirmedRead(out)
			}
			return err
		}
		if streams { // A stream holds what it has opened until it is sent, so it cannot be dropped afterwards.
			if err := confirm(nil, func() {}); err != nil {
				return nil, err
			}
		} else {
			ctx = context.WithValue(ctx, pendingKey{}, pending)
		}
		out, err := handler(ctx, caller, in)
		var answer any
		switch {
		case err == nil && !streams:
			answer = out
		case !isRefusal(err):
			return out, err
		}
		if doubt := confirm(answer, admitted.leave); doubt != nil {
			return nil, doubt
		}
		return out, err
	}
	return func(ctx context.Context, caller Caller, in *I) (*O, error) {
		if rt.InOutage == GoesOn && caller.Operator {
			return handler(ctx, caller, in)
		}
		out, err := once(ctx, caller, in)
		if errors.Is(err, ledger.ErrBootstrapped) && rt.Upload == nil {
			return once(ctx, caller, in)
		}
		return out, err
	}
}

// confirmRefusal takes the error for a token or link that is not valid. Whoever has just deleted a token would take that 401 as proof,
// so it waits like a read. A deleted token names no tenant any more, so the changes to all tenants' tokens count.
func (router *Router) confirmRefusal(r *http.Request, refusal error) error {
	if !errors.Is(refusal, ErrUnauthorized) || r.Header.Get("Authorization") == "" && !r.URL.Query().Has("signature") {
		return refusal
	}
	read := ledger.BeginRead(router.cfg.Ledger, rules.Shown{Subjects: []rules.Subject{{Topic: rules.TopicTokens}}})
	if read.Confirm(r.Context(), func() {}) != nil {
		return errTokenInDoubt
	}
	return refusal
}

// errTokenInDoubt is not of the type api.ProblemUnconfirmed, which would tell a client that its change is in force.
var errTokenInDoubt = fmt.Errorf("%w: the token is not valid now, but the store lacks the latest changes to tokens, so this refusal is not final", ErrUnavailable)

func newUnconfirmedRead(out any) *unconfirmed {
	p := &unconfirmed{ErrorModel: newProblem(http.StatusServiceUnavailable,
		"the answer shows a change that is in force, but not yet safe: the store lacks it, so the loss of the coordinators' disks would undo it")}
	p.Type = api.ProblemUnconfirmed
	if r, ok := out.(result); ok {
		_, p.Result = r.PathAndBody()
	}
	return p
}
