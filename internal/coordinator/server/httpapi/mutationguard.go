package httpapi

// The mutation guard wraps the handler of every route that may change something. It has the change's own transaction check
// the caller's token, the role and the idempotency key, and write its row of the audit trail.
// A change takes effect at once, but the guard reports success only when the store has it.
// If the store has the change, but lacks a later one that the answer may show, the answer leaves that out (partial.go).

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

const keyHeader, maxKeyLength = "Idempotency-Key", 256

var errLapsed = fmt.Errorf("%w: this coordinator has not reached the store for two minutes; crawls can still be suspended and cancelled", ErrUnavailable)

func keyParameter() *huma.Param {
	return &huma.Param{Name: keyHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeString, MaxLength: new(maxKeyLength)},
		Description: "A repeat with the same key changes nothing, and returns what the first call made, as it is now. " +
			"If the store lacks a later change of that thing, the answer has only what never changes, with partial: true and the thing's path as location."}
}

// guardMutation wraps the handler of a route that changes something.
func guardMutation[I, O any](router *Router, rt Route, handler func(context.Context, Caller, *I) (*O, error)) func(context.Context, Caller, *I) (*O, error) {
	return func(ctx context.Context, caller Caller, in *I) (*O, error) {
		admitted := ctx.Value(admissionKey{}).(admission)
		request := ledger.Request{Tenant: caller.Tenant, Token: caller.Token, HungUp: func() bool { return admitted.conn.hungUp(admitted.patience(rt)) }}
		request.Deed = deedOf[O](rt, caller, admitted.url.EscapedPath(), in)
		key := admitted.key
		if len([]rune(key)) > maxKeyLength {
			return nil, Invalid("header."+keyHeader, "it may have %d characters", maxKeyLength)
		}
		if rt.Key == KeptByHandler {
			caller.Key = key
		}
		if key != "" && rt.guardNotesKey() { // It includes what is asked for, so that a key which is used again by mistake loses no change.
			asked, err := json.Marshal(in)
			if err != nil {
				return nil, err
			}
			request.Key = rt.ID + "\x00" + key + "\x00" + string(asked)
		}
		caller.Call = ledger.NewCall(request)
		out, noted, err := decide(ctx, router, caller, in, request.Key != "", handler)
		admitted.leave() // or the tenant's next crawls would wait for the store before they start
		if err == nil {
			err = router.confirmSuccess(ctx, admitted, caller, out, int(request.Deed.Status))
		} else if isRefusal(err) {
			err = cmp.Or(router.doubtRefusal(ctx, caller.Call, noted, admitted.shown, err), err)
		}
		if admitted.lapsed != nil && router.checkContact() != nil {
			return nil, withoutState(err)
		}
		return out, err
	}
}

// decide looks up a call's key, and runs its handler unless that settles the answer. It reports whether a refusal is noted under the key.
func decide[I, O any](ctx context.Context, router *Router, caller Caller, in *I, keyed bool, handler func(context.Context, Caller, *I) (*O, error)) (out *O, noted bool, err error) {
	_, hasBody := any(out).(result)
	run := func() (*O, error) {
		if caller.Call.IsRepeat() && !hasBody {
			return nil, nil
		}
		out, err := handler(ctx, caller, in)
		return out, router.cfg.Problems.UnlessDeleted(ctx, caller, in, err)
	}
	beginning, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if err := router.cfg.Ledger.Begin(beginning, caller.Call); err != nil {
		return nil, true, err
	}
	wasRepeat := caller.Call.IsRepeat()
	if out, err = run(); !keyed || wasRepeat || !isRefusal(err) {
		return out, false, err
	}
	changed, failure := router.cfg.Ledger.NoteRefusal(ctx, caller.Call, Status(err) == http.StatusConflict)
	if failure != nil || !changed {
		return nil, true, cmp.Or(failure, err)
	}
	out, err = run() // Another try has landed since the key was looked up.
	return out, false, err
}

// withoutState turns the outcome of a change into one that shows nothing of the ledger, which may no longer be the cluster's.
func withoutState(err error) error {
	if err == nil || errors.As(err, new(*unconfirmed)) || errors.As(err, new(*partial)) {
		return newUnconfirmed(nil)
	}
	return errLapsed
}

// guardNotesKey reports whether the mutation guard notes its key. A late call that only makes or adds something undoes nothing.
func (rt Route) guardNotesKey() bool {
	return rt.Key != NotKept && (rt.Key != KeptByHandler || rt.Status != http.StatusCreated && rt.Upload == nil)
}

// isRefusal reports whether an error rests on the ledger's state.
func isRefusal(err error) bool {
	return err != nil && (Status(err) == http.StatusNotFound || Status(err) == http.StatusConflict)
}

// patience is for how long after its arrival at this machine a change may be made. Without a key
// it could undo a newer one, and a coordinator that was frozen begins the call's own time late.
func (a admission) patience(rt Route) time.Duration {
	if a.key != "" || !rt.isTimed() {
		return math.MaxInt64
	}
	return min(a.waited, maxWait) + CallTimeout
}

// confirmSuccess returns nil if the store has a call's change, and all else that its answer may show.
func (router *Router) confirmSuccess(ctx context.Context, admitted admission, caller Caller, out any, status int) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	began := time.Now()
	if err := router.cfg.Ledger.Confirm(ctx, caller.Call); errors.Is(err, ledger.ErrUnconfirmed) {
		return newUnconfirmed(out)
	} else if err != nil {
		return err
	}
	answer, hasBody := out.(result)
	if !hasBody {
		return nil
	}
	var err error
	switch _, body := answer.PathAndBody(); body := body.(type) {
	case api.Token, api.Credentials, api.SeedList, api.SiteImport: // No later change alters these.
	case api.Crawl:
		err = router.confirmCrawl(ctx, caller, body, out, began)
	default:
		err = router.cfg.Ledger.ConfirmShown(ctx, caller.Call, admitted.shown(), began)
	}
	if errors.Is(err, ledger.ErrUnconfirmed) {
		return newPartial(answer, admitted.url, status)
	}
	return err
}

// doubtRefusal returns an error if a refusal is not final. One that has been noted rests on that note, and any other on its tenant's changes.
func (router *Router) doubtRefusal(ctx context.Context, call *ledger.Call, noted bool, shownBy func() rules.Shown, refusal error) (doubt error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if noted {
		doubt = router.cfg.Ledger.Confirm(ctx, call)
	} else {
		doubt = router.cfg.Ledger.ConfirmShown(ctx, call, shownBy(), time.Now())
	}
	if errors.Is(doubt, ledger.ErrUnconfirmed) {
		return fmt.Errorf("%w: the store lacks the latest changes, so this refusal is not final: %v", ErrUnavailable, refusal)
	}
	return doubt
}

// confirmCrawl waits for the changes to the crawl that is the Body of out. If that is cancelled, it is
// described again once the store has its last pages, since its user takes those counts for final.
func (router *Router) confirmCrawl(ctx context.Context, caller Caller, c api.Crawl, out any, began time.Time) error {
	shown := rules.Shown{Tenant: c.Tenant, Subjects: []rules.Subject{{Topic: rules.TopicCrawls, Name: c.ID}}}
	if err := router.cfg.Ledger.ConfirmShown(ctx, caller.Call, shown, began); err != nil || c.State != crawl.Cancelled {
		return err
	}
	final, err := router.cfg.Crawls.Crawl(ctx, caller, c.ID)
	if errors.Is(err, ledger.ErrNotFound) { // It has been deleted meanwhile.
		return nil
	} else if err != nil {
		return err
	}
	final.SeedNotes = c.SeedNotes
	reflect.ValueOf(out).Elem().FieldByName("Body").Set(reflect.ValueOf(final))
	return router.cfg.Ledger.ConfirmShown(ctx, caller.Call, shown, began)
}

// An unconfirmed is the answer to a change that is in force, and that the store lacks.
type unconfirmed struct {
	*huma.ErrorModel
	Result any `json:"result,omitempty"` // the body that success would have had
}

// A result is an answer with a body, and perhaps the path of something that the call has made.
type result interface {
	PathAndBody() (path string, body any)
}

func (r *Reply[T]) PathAndBody() (string, any)   { return "", r.Body }
func (c *Created[T]) PathAndBody() (string, any) { return c.Location, c.Body }

func newUnconfirmed(out any) *unconfirmed {
	p := &unconfirmed{ErrorModel: newProblem(http.StatusServiceUnavailable,
		"the change is in force, but not yet safe: the store lacks it, so the loss of the coordinators' disks would undo it")}
	p.Type = api.ProblemUnconfirmed
	if r, ok := out.(result); ok {
		p.Instance, p.Result = r.PathAndBody()
	}
	if p.Instance != "" {
		p.Detail += "; it has made " + p.Instance
	}
	return p
}
