package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

const (
	ProblemType = "application/problem+json"

	// maxBlamed bounds the fields that one problem lists, so that a long list of
	// bad values does not earn a still longer answer.
	maxBlamed = 20
)

// Clients are shown the whole message of an error that wraps one of these, or the ledger's
// ErrNotFound, ErrConflict or ErrRefused.
var (
	ErrUnauthorized = errors.New("the token is not valid")
	errForbidden    = errors.New("forbidden")
	ErrUnavailable  = errors.New("the cluster is not available")
	ErrIncomplete   = errors.New("incomplete")
)

// Problems turns errors into problem documents, which are the API's answers to calls that fail (RFC 9457).
// The text of an unexpected error goes to the log, and never to the client.
type Problems struct {
	Log   *slog.Logger
	Owned interface {
		CrawlOrInCare(ctx context.Context, caller Caller, id string) (ledger.Crawl, error)
	}
}

// UnlessDeleted returns a call's error, unless the call missed an object because its crawl was deleted meanwhile.
func (ps Problems) UnlessDeleted(ctx context.Context, caller Caller, input any, err error) error {
	if errors.Is(err, archive.ErrThinned) {
		return ledger.ErrNoCrawl
	}
	if in, ok := input.(interface{ crawlID() string }); ok && errors.Is(err, store.ErrNotFound) {
		if _, gone := ps.Owned.CrawlOrInCare(ctx, caller, in.crawlID()); errors.Is(gone, ledger.ErrNotFound) {
			return gone
		}
	}
	return err
}

// InvalidError blames one field of a request.
type InvalidError struct{ Location, Message string }

func (e *InvalidError) Error() string { return e.Location + ": " + e.Message }

// Invalid returns the error for a field that is wrong, which clients get as a
// 422. The location is like "body.politeness.delay_ms" or "query.cursor".
func Invalid(location, format string, args ...any) error {
	return &InvalidError{location, fmt.Sprintf(format, args...)}
}

func newProblem(status int, detail string) *huma.ErrorModel {
	return &huma.ErrorModel{Type: "about:blank", Status: status, Title: http.StatusText(status), Detail: detail}
}

// BlamedField returns the field of the request that an error is about, or nil.
func BlamedField(err error) *InvalidError {
	if bound, ok := errors.AsType[*ledger.BoundError](err); ok {
		return &InvalidError{"body." + bound.Field, bound.Detail}
	}
	field, _ := errors.AsType[*InvalidError](err)
	return field
}

// Status returns the HTTP status with which the API answers an error. Any that it does
// not know is a 503, since trying again is all that a client can do about it.
func Status(err error) int {
	switch {
	case BlamedField(err) != nil:
		return http.StatusUnprocessableEntity
	case errors.Is(err, ErrUnauthorized), errors.Is(err, ledger.ErrCallerEnded):
		return http.StatusUnauthorized
	case errors.Is(err, errForbidden):
		return http.StatusForbidden
	case errors.Is(err, ledger.ErrNotFound), errors.Is(err, archive.ErrNoVersion):
		return http.StatusNotFound
	case errors.Is(err, ledger.ErrConflict), errors.Is(err, export.ErrTooManyOriginals), errors.Is(err, export.ErrTooManyEmbeds),
		errors.Is(err, export.ErrEditionGone):
		return http.StatusConflict
	case errors.Is(err, ledger.ErrRefused), errors.Is(err, export.ErrBusy):
		return http.StatusTooManyRequests
	case errors.Is(err, contain.ErrPanic): // Clients do not repeat this, and it would panic again.
		return http.StatusInternalServerError
	}
	return http.StatusServiceUnavailable
}

// For decides what a client is told about an error. The message of an unexpected
// one goes to the log instead.
func (ps Problems) For(operation string, err error) *huma.ErrorModel {
	p, field := newProblem(Status(err), err.Error()), BlamedField(err)
	switch {
	case field != nil:
		p.Detail, p.Errors = field.Error(), []*huma.ErrorDetail{{Location: field.Location, Message: field.Message}}
	case errors.Is(err, export.ErrEditionGone):
		p.Type = api.ProblemChanged
	case errors.Is(err, contain.ErrPanic):
		ps.Log.Warn("an API call failed", "operation", operation, "error", err)
		p.Detail = contain.ErrPanic.Error()
	case p.Status != http.StatusServiceUnavailable, errors.Is(err, ErrUnavailable), errors.Is(err, ErrIncomplete),
		errors.Is(err, ledger.ErrReindexing), errors.Is(err, collection.ErrBehind), errors.Is(err, collection.ErrChanged):
	case store.ColdObject(err) != "":
		explainCold(p, store.ColdObject(err))
	case errors.Is(err, collection.ErrRecordLost):
		p.Type = api.ProblemDamaged
	case errors.Is(err, ledger.ErrUnavailable), errors.Is(err, context.Canceled):
		p.Detail = ErrUnavailable.Error()
	case pack.IsDamage(err):
		ps.Log.Warn("an API call met damaged data", "operation", operation, "error", err)
		explainDamage(p, err)
	default:
		ps.Log.Warn("an API call failed", "operation", operation, "error", err)
		p.Detail = ErrUnavailable.Error()
	}
	return p
}

// adviceFor returns the headers that tell a client how to get past an error.
func adviceFor(status int) http.Header {
	switch status {
	case http.StatusUnauthorized:
		return http.Header{"Www-Authenticate": {"Bearer"}}
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return http.Header{"Retry-After": {"1"}}
	}
	return nil
}

// WriteProblem sends a problem document, for a handler that writes its own answer.
func WriteProblem(w http.ResponseWriter, p *huma.ErrorModel) {
	for name, values := range adviceFor(p.Status) {
		w.Header()[name] = append(w.Header()[name], values...)
	}
	w.Header().Set("Content-Type", ProblemType)
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p) // it fails only if the client has gone
}

// nameFieldsInDetail rewrites huma's own problems, whose detail is only
// "validation failed" and which echo the input, so that they read like ours.
func nameFieldsInDetail(_ huma.Context, _ string, body any) (any, error) {
	p, ok := body.(*huma.ErrorModel)
	if !ok {
		return body, nil
	}
	p.Type = cmp.Or(p.Type, "about:blank")
	p.Errors = p.Errors[:min(len(p.Errors), maxBlamed)]
	var blamed []string
	for _, e := range p.Errors {
		if e != nil && e.Location != "" {
			e.Value = nil
			blamed = append(blamed, e.Location+": "+e.Message)
		}
	}
	if len(blamed) > 0 {
		p.Detail = strings.Join(blamed, "; ")
	}
	return p, nil
}

// replyWriter replaces the plain-text errors of net/http (no such path, wrong
// method, bad range) with problem documents, and notes what was sent.
type replyWriter struct {
	http.ResponseWriter
	router    *Router
	request   *http.Request
	status    int
	jsonBytes int
	replaced  bool

	beforeReply func() // unless nil; what follows may wait for the client
}

func (w *replyWriter) WriteHeader(status int) {
	if w.beforeReply != nil {
		w.beforeReply()
	}
	refused := !w.router.paceStranger(w.request, status, w.Header())
	if refused {
		status = http.StatusTooManyRequests
	}
	w.status = status
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(ClientTimeout)) // not every writer has deadlines
	if status < http.StatusBadRequest || w.Header().Get("Content-Type") == ProblemType {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	w.replaced = true
	w.Header().Del("Content-Disposition")
	detail := fmt.Sprintf("cannot %s %s; /openapi.json describes the API", w.request.Method, w.request.URL.Path)
	if status == http.StatusRequestedRangeNotSatisfiable {
		detail = "header.Range: malformed, or beyond the end"
	} else if refused {
		w.Header().Del("Content-Length")
		detail = "too many calls come without a token"
	}
	WriteProblem(w.ResponseWriter, newProblem(status, detail))
}

func (w *replyWriter) Write(p []byte) (int, error) {
	if w.status == 0 {
		w.WriteHeader(http.StatusOK)
	}
	if w.replaced {
		return len(p), nil
	}
	if w.Header().Get("Content-Type") == "application/json" {
		w.jsonBytes += len(p)
	}
	return w.ResponseWriter.Write(p)
}

// Unwrap lets http.ResponseController reach the connection.
func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// explainDamage fills in the problem of a call that has met damage.
func explainDamage(p *huma.ErrorModel, err error) {
	where := "some of this crawl's data in the store"
	if damage, ok := errors.AsType[*pack.Damage](err); ok {
		where = "the store's object " + damage.Place.Object
	}
	if errors.Is(err, archive.ErrIndexDamaged) {
		p.Detail = fmt.Sprintf("%s is damaged or missing; it is only an index, which is made anew, so try again", where)
		return
	}
	p.Type, p.Detail = api.ProblemDamaged, fmt.Sprintf("%s is damaged or missing; tell the operator", where)
}

// explainCold fills in the problem of a call that needs an object in cold storage.
func explainCold(p *huma.ErrorModel, object string) {
	p.Type = api.ProblemCold
	p.Detail = fmt.Sprintf("the store's object %s is in cold storage, and nothing is lost; ask the operator to restore the objects under %s/ "+
		"(at Amazon with `aws s3api restore-object`, which can take up to two days), and then try again", object, path.Dir(object))
}
