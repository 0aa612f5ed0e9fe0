package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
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
)

const (
	problemType = "application/problem+json"

	// maxBlamed bounds the fields that one problem lists, so that a long list of
	// bad values does not earn a still longer answer.
	maxBlamed = 20
)

// Clients are shown the whole message of an error that wraps one of these, or the ledger's
// ErrNotFound, ErrConflict or ErrRefused.
var (
	errUnauthorized = errors.New("the token is not valid")
	errForbidden    = errors.New("forbidden")
	errUnavailable  = errors.New("the cluster is not available")
	errIncomplete   = errors.New("incomplete")
)

// unlessDeleted returns a call's error, unless the call missed an object because its crawl was deleted meanwhile.
func (s *Server) unlessDeleted(ctx context.Context, caller Caller, input any, err error) error {
	if errors.Is(err, archive.ErrThinned) {
		return ledger.ErrNoCrawl
	}
	if in, ok := input.(interface{ crawlID() string }); ok && errors.Is(err, store.ErrNotFound) {
		if _, gone := s.ownedOrInCare(ctx, caller, in.crawlID()); errors.Is(gone, ledger.ErrNotFound) {
			return gone
		}
	}
	return err
}

// invalidError blames one field of a request.
type invalidError struct{ location, message string }

func (e *invalidError) Error() string { return e.location + ": " + e.message }

// invalid returns the error for a field that is wrong, which clients get as a
// 422. The location is like "body.politeness.delay_ms" or "query.cursor".
func invalid(location, format string, args ...any) error {
	return &invalidError{location, fmt.Sprintf(format, args...)}
}

func newProblem(status int, detail string) *huma.ErrorModel {
	return &huma.ErrorModel{Type: "about:blank", Status: status, Title: http.StatusText(status), Detail: detail}
}

// blamedField returns the field of the request that an error is about, or nil.
func blamedField(err error) *invalidError {
	if bound, ok := errors.AsType[*ledger.BoundError](err); ok {
		return &invalidError{"body." + bound.Field, bound.Detail}
	}
	field, _ := errors.AsType[*invalidError](err)
	return field
}

// Status returns the HTTP status with which the API answers an error. Any that it does
// not know is a 503, since trying again is all that a client can do about it.
func Status(err error) int {
	switch {
	case blamedField(err) != nil:
		return http.StatusUnprocessableEntity
	case errors.Is(err, errUnauthorized), errors.Is(err, ledger.ErrCallerEnded):
		return http.StatusUnauthorized
	case errors.Is(err, errForbidden):
		return http.StatusForbidden
	case errors.Is(err, ledger.ErrNotFound), errors.Is(err, archive.ErrNoVersion):
		return http.StatusNotFound
	case errors.Is(err, ledger.ErrConflict), errors.Is(err, export.ErrTooManyOriginals):
		return http.StatusConflict
	case errors.Is(err, ledger.ErrRefused), errors.Is(err, export.ErrBusy):
		return http.StatusTooManyRequests
	}
	return http.StatusServiceUnavailable
}

// problemFor decides what a client is told about an error. The message of an unexpected
// one goes to the log instead.
func (s *Server) problemFor(operation string, err error) *huma.ErrorModel {
	p, field := newProblem(Status(err), err.Error()), blamedField(err)
	switch {
	case field != nil:
		p.Detail, p.Errors = field.Error(), []*huma.ErrorDetail{{Location: field.location, Message: field.message}}
	case p.Status != http.StatusServiceUnavailable, errors.Is(err, errUnavailable), errors.Is(err, errIncomplete),
		errors.Is(err, ledger.ErrReindexing), errors.Is(err, collection.ErrBehind):
	case store.ColdObject(err) != "":
		explainCold(p, store.ColdObject(err))
	case errors.Is(err, collection.ErrRecordLost):
		p.Type = api.ProblemDamaged
	case errors.Is(err, ledger.ErrUnavailable), errors.Is(err, context.Canceled):
		p.Detail = errUnavailable.Error()
	case pack.IsDamage(err):
		s.cfg.Log.Warn("an API call met damaged data", "operation", operation, "error", err)
		explainDamage(p, err)
	default:
		s.cfg.Log.Warn("an API call failed", "operation", operation, "error", err)
		p.Detail = errUnavailable.Error()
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

func writeProblem(w http.ResponseWriter, p *huma.ErrorModel) {
	for name, values := range adviceFor(p.Status) {
		w.Header()[name] = append(w.Header()[name], values...)
	}
	w.Header().Set("Content-Type", problemType)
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
	server    *Server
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
	refused := !w.server.paceStranger(w.request, status, w.Header())
	if refused {
		status = http.StatusTooManyRequests
	}
	w.status = status
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(clientTimeout)) // not every writer has deadlines
	if status < http.StatusBadRequest || w.Header().Get("Content-Type") == problemType {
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
	writeProblem(w.ResponseWriter, newProblem(status, detail))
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
