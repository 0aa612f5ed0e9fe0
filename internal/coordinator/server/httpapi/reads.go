package httpapi

// Every route that changes nothing is served through this file. If its answer shows a user's change that the store lacks, the
// answer waits for the store, and is then a 503 like that change's own. Changes that the answer does not show never delay it.

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// shownBy says what a route's answer shows, by the folder of its path. A folder that is not named here shows all of the caller's.
func shownBy(rt Route, r *http.Request, caller Caller) rules.Shown {
	shown := rules.Shown{Tenant: caller.ListsFor(r.URL.Query().Get("tenant"))}
	name := r.PathValue("id") + r.PathValue("name")
	folder, _, _ := strings.Cut(strings.TrimPrefix(rt.Path, "/v1/"), "/")
	switch topic := rules.Topic(folder); {
	case strings.HasPrefix(rt.Path, WASAPIPath), topic == rules.TopicCrawls && (rt.Basic || rt.Harmless && !rt.Costly): // pages and links
		shown.Subjects = []rules.Subject{{Topic: rules.TopicArchives, Name: name}}
	case topic == rules.TopicCrawls, folder == "imports":
		shown.Subjects = []rules.Subject{{Topic: rules.TopicCrawls, Name: name}}
	case topic == rules.TopicTenants && name != "":
		shown.Tenant = name
		fallthrough
	case topic == rules.TopicTenants, folder == "me": // They count the tenant's crawls.
		shown.Subjects = []rules.Subject{{Topic: rules.TopicTenants}, {Topic: rules.TopicCrawls}, {Topic: rules.TopicTokens}}
	case topic == rules.TopicCollections, topic == rules.TopicSchedules, topic == rules.TopicBlocks, topic == rules.TopicSeedLists,
		topic == rules.TopicWebhooks, topic == rules.TopicTokens, topic == rules.TopicHosts:
		shown.Subjects = []rules.Subject{{Topic: topic, Name: name}}
	default:
		shown.Subjects = []rules.Subject{{}}
	}
	return shown
}

// confirmedRead wraps the handler of a route that changes nothing.
func confirmedRead[I, O any](router *Router, rt Route, handler func(context.Context, Caller, *I) (*O, error)) func(context.Context, Caller, *I) (*O, error) {
	_, streams := any(new(O)).(*huma.StreamResponse)
	once := func(ctx context.Context, caller Caller, in *I) (*O, error) {
		admitted := ctx.Value(admissionKey{}).(admission)
		read := ledger.BeginRead(router.cfg.Ledger, admitted.shown)
		confirm := func(out any, beforeWaiting func()) error {
			ctx, cancel := context.WithTimeout(ctx, CallTimeout)
			defer cancel()
			err := read.Confirm(ctx, beforeWaiting)
			if errors.Is(err, ledger.ErrUnconfirmed) {
				return newUnconfirmedRead(out)
			}
			return err
		}
		if streams { // A stream holds what it has opened until it is sent, so it cannot be dropped afterwards.
			if err := confirm(nil, func() {}); err != nil {
				return nil, err
			}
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

func newUnconfirmedRead(out any) *unconfirmed {
	p := &unconfirmed{ErrorModel: newProblem(http.StatusServiceUnavailable,
		"the answer shows a change that is in force, but not yet safe: the store lacks it, so the loss of the coordinators' disks would undo it")}
	p.Type = api.ProblemUnconfirmed
	if r, ok := out.(result); ok {
		_, p.Result = r.PathAndBody()
	}
	return p
}
