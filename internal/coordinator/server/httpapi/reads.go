package httpapi

// Every route that changes nothing is served through this file. If its answer shows a user's change that the store lacks, the
// answer waits for the store, and is then a 503 like that change's own. Changes that the answer does not show never delay it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Shows says which of the users' changes a read's answer may show. When in doubt, use ShowsEverything:
// a read that names too much only waits more often, but one that names too little can show a change that is then lost.
type Shows func(r *http.Request, caller Caller) rules.Shown

// ShowsTopic is for a read of the one thing that {id} or {name} names in its path, or else of all things of a topic.
// If the answer also counts or names things of other topics, those follow.
func ShowsTopic(topic rules.Topic, others ...rules.Topic) Shows {
	return func(r *http.Request, caller Caller) rules.Shown {
		subjects := []rules.Subject{{Topic: topic, Name: r.PathValue("id") + r.PathValue("name")}}
		for _, other := range others {
			subjects = append(subjects, rules.Subject{Topic: other})
		}
		return rules.Shown{Tenant: tenantShown(r, caller), Subjects: subjects}
	}
}

// ShowsAccount is for a read of tenants, or of the one that {name} names. Such an answer also counts their crawls and bytes.
func ShowsAccount(r *http.Request, caller Caller) rules.Shown {
	return rules.Shown{
		Tenant:   cmp.Or(r.PathValue("name"), tenantShown(r, caller)),
		Subjects: []rules.Subject{{Topic: rules.TopicTenants}, {Topic: rules.TopicCrawls}, {Topic: rules.TopicTokens}, {Topic: rules.TopicSeedLists}},
	}
}

// ShowsEverything is for a read that may show any change to what the caller can see.
func ShowsEverything(r *http.Request, caller Caller) rules.Shown {
	return rules.Shown{Tenant: tenantShown(r, caller), Subjects: []rules.Subject{{}}}
}

func tenantShown(r *http.Request, caller Caller) string {
	return caller.ListsFor(r.URL.Query().Get("tenant"))
}

// narrow returns what a read shows, given that the operator's read of one crawl shows no more than its tenant's would.
func (router *Router) narrow(ctx context.Context, caller Caller, shown rules.Shown) rules.Shown {
	if shown.Tenant != "" || len(shown.Subjects) != 1 || router.cfg.TenantOf == nil {
		return shown
	}
	if s := shown.Subjects[0]; s.Name != "" && (s.Topic == rules.TopicCrawls || s.Topic == rules.TopicArchives) {
		shown.Tenant = router.cfg.TenantOf(ctx, caller, s.Name)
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
		pending := &pendingRead{leave: admitted.leave, read: ledger.BeginRead(router.cfg.Ledger, router.narrow(ctx, caller, admitted.shown))}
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
