package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/export"
	"github.com/harborlight/fairshare/internal/pack"
)

const (
	problemType = "application/problem+json"

	// maxBlamed bounds the fields that one problem lists, so that a long list of
	// bad values does not earn a still longer answer.
	maxBlamed = 20
)

var errForbidden = errors.New("only the operator may do this")

// invalidError blames one field of a request.
type invalidError struct{ location, message string }

func (e *invalidError) Error() string { return e.location + ": " + e.message }

// Invalid returns the error for a field that is wrong, which clients get as a
// 422. The location is like "body.politeness.delay_ms" or "query.cursor".
func Invalid(location, format string, args ...any) error {
	return &invalidError{location, fmt.Sprintf(format, args...)}
}

func newProblem(status int, detail string) *huma.ErrorModel {
	return &huma.ErrorModel{Type: "about:blank", Status: status, Title: http.StatusText(status), Detail: detail}
}

// problemFor decides what a client is told about an error.
func (s *server) problemFor(operation string, err error) *huma.ErrorModel {
	if invalid, ok := errors.AsType[*invalidError](err); ok {
		p := newProblem(http.StatusUnprocessableEntity, invalid.Error())
		p.Errors = []*huma.ErrorDetail{{Location: invalid.location, Message: invalid.message}}
		return p
	}
	switch {
	case errors.Is(err, ErrUnauthorized):
		return newProblem(http.StatusUnauthorized, err.Error())
	case errors.Is(err, errForbidden):
		return newProblem(http.StatusForbidden, err.Error())
	case errors.Is(err, ErrNotFound), errors.Is(err, export.ErrNoVersion):
		return newProblem(http.StatusNotFound, err.Error())
	case errors.Is(err, ErrConflict):
		return newProblem(http.StatusConflict, err.Error())
	case errors.Is(err, ErrRefused), errors.Is(err, export.ErrBusy):
		return newProblem(http.StatusTooManyRequests, err.Error())
	case errors.Is(err, export.ErrNoRoom):
		return newProblem(http.StatusInsufficientStorage, err.Error())
	case errors.Is(err, ErrUnavailable):
		return newProblem(http.StatusServiceUnavailable, err.Error())
	case errors.Is(err, pack.ErrDamaged):
		s.log.Warn("an API call met damaged data", "operation", operation, "error", err)
		return newProblem(http.StatusServiceUnavailable, "some of this crawl's data in the store is damaged; tell the operator")
	case !errors.Is(err, context.Canceled):
		s.log.Warn("an API call failed", "operation", operation, "error", err)
	}
	return newProblem(http.StatusServiceUnavailable, ErrUnavailable.Error())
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
	p.Type = "about:blank"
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
	request   *http.Request
	status    int
	jsonBytes int
	replaced  bool
}

func (w *replyWriter) WriteHeader(status int) {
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
