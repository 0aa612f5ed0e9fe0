package client

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
)

// Problem is an error that the API reported.
type Problem struct {
	Type   string `json:"type"`
	Status int    `json:"status"`
	Detail string `json:"detail"`

	Result json.RawMessage `json:"result"` // of an unconfirmed change, or of a read that shows one
}

func (p *Problem) Error() string { return p.Detail }

// StatusOf returns the HTTP status behind an error, or zero.
func StatusOf(err error) int {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Status
	}
	return 0
}

// IsDamage reports whether a call failed because an object in the cluster's store is damaged or missing.
func IsDamage(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && p.Type == api.ProblemDamaged
}

// IsCold reports whether a call failed because an object in the cluster's store is in cold storage.
func IsCold(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && p.Type == api.ProblemCold
}

// IsUnconfirmed reports whether a change is in force, although the cluster's store lacks it.
func IsUnconfirmed(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && p.Type == api.ProblemUnconfirmed
}

// HasResult reports whether a call has returned, with its error, what an unconfirmed change has made.
func HasResult(err error) bool {
	p, _ := errors.AsType[*Problem](err)
	return IsUnconfirmed(err) && p.Result != nil
}

func readProblem(resp *http.Response) *Problem {
	var p Problem
	if json.NewDecoder(io.LimitReader(resp.Body, 64<<20)).Decode(&p) != nil || p.Detail == "" {
		p.Detail = "the server answered " + resp.Status // a proxy, perhaps
	}
	p.Status = resp.StatusCode
	return &p
}
