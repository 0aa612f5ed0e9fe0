package httpapi

// The mutation guard wraps the handler of every route that may change something. It has the change's own transaction check
// the caller's token, the role and the idempotency key, and write its row of the audit trail.
// A change takes effect at once, but the guard reports success only when the store has it.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
)

const keyHeader, maxKeyLength = "Idempotency-Key", 256

var errLapsed = fmt.Errorf("%w: this coordinator has not reached the store for two minutes; crawls can still be suspended and cancelled", ErrUnavailable)

func keyParameter() *huma.Param {
	return &huma.Param{Name: keyHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeString, MaxLength: new(maxKeyLength)},
		Description: "A repeat with the same key changes nothing, and returns what the first call made, as it is now."}
}

// guardMutation wraps the handler of a route that changes something.
func guardMutation[I, O any](router *Router, rt Route, handler func(context.Context, Caller, *I) (*O, error)) func(context.Context, Caller, *I) (*O, error) {
	return func(ctx context.Context, caller Caller, in *I) (*O, error) {
		admitted := ctx.Value(admissionKey{}).(admission)
		request := ledger.Request{Tenant: caller.Tenant, Token: caller.Token, HungUp: func() bool { return admitted.conn.hungUp(admitted.patience(rt)) }}
		request.Deed = deedOf[O](rt, caller, admitted.path, in)
		key := admitted.key
		if len([]rune(key)) > maxKeyLength {
			return nil, Invalid("header."+keyHeader, "it may have %d characters", maxKeyLength)
		}
		if request.OnlyIfRefused = rt.Key == KeptByHandler; request.OnlyIfRefused {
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
		out, err := handler(ctx, caller, in)
		err = router.cfg.Problems.UnlessDeleted(ctx, caller, in, err)
		noted := false
		if request.Key != "" && isRefusal(err) {
			changed, failure := router.cfg.Ledger.NoteRefusal(ctx, caller.Call, Status(err) == http.StatusConflict)
			if _, hasBody := any(out).(result); failure != nil || changed && !hasBody {
				out, err = nil, failure
			}
			noted = !changed
		}
		admitted.leave() // or the tenant's next crawls would wait for the store before they start
		if err = router.confirmAnswer(ctx, caller.Call, noted, out, err); admitted.lapsed != nil && router.checkContact() != nil {
			return nil, withoutState(err)
		} else if err != nil {
			return out, err
		}
		return out, router.recount(ctx, caller, out)
	}
}

// withoutState turns the outcome of a change into one that shows nothing of the ledger, which may no longer be the cluster's.
func withoutState(err error) error {
	if _, inForce := errors.AsType[*unconfirmed](err); inForce || err == nil {
		return newUnconfirmed(nil)
	}
	return errLapsed
}

// guardNotesKey reports whether the mutation guard notes its key, if only when it is refused. A late call that only makes or adds something undoes nothing.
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

// confirmAnswer returns a handler's error, or another if the answer rests on something that the store lacks.
// A refusal that has been noted rests on that note, and any other on everyone's changes.
func (router *Router) confirmAnswer(ctx context.Context, call *ledger.Call, noted bool, out any, err error) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if err == nil {
		if err = router.cfg.Ledger.Confirm(ctx, call); errors.Is(err, ledger.ErrUnconfirmed) {
			return newUnconfirmed(out)
		}
		return err
	}
	if !isRefusal(err) {
		return err
	}
	basis := call
	if !noted {
		basis = ledger.Tidying()
	}
	doubt := cmp.Or(router.cfg.Ledger.Confirm(ctx, basis), router.cfg.Ledger.CheckSameGroup(call))
	if !errors.Is(doubt, ledger.ErrUnconfirmed) {
		return cmp.Or(doubt, err)
	}
	return fmt.Errorf("%w: the store lacks the latest changes, so this refusal is not final: %v", ErrUnavailable, err)
}

// recount describes a cancelled crawl again once the store has its last pages, since its user takes those counts for final.
func (router *Router) recount(ctx context.Context, caller Caller, out any) error {
	answer, ok := out.(*Reply[api.Crawl])
	if !ok || answer.Body.State != crawl.Cancelled {
		return nil
	}
	final, err := router.cfg.Crawls.Crawl(ctx, caller, answer.Body.ID)
	if errors.Is(err, ledger.ErrNotFound) { // It has been deleted meanwhile.
		return nil
	}
	answer.Body = final
	return err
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
