package httpapi

import (
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
)

// OrEmpty keeps an empty list from being encoded as null.
func OrEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

// Optional returns nil for a zero value.
func Optional[T comparable](v T) *T {
	if v == *new(T) {
		return nil
	}
	return &v
}

// TimeOf returns a stored time as the API shows it.
func TimeOf(unixNano int64) time.Time { return time.Unix(0, unixNano).UTC() }

// OptionalTime is TimeOf, but returns nil for a time that is not set.
func OptionalTime(unixNano int64) *time.Time {
	if unixNano == 0 {
		return nil
	}
	return new(TimeOf(unixNano))
}

// RunsOf returns when a schedule is next due, and what became of its last run. Either may be nil.
func RunsOf(s ledger.Schedule) (next *time.Time, last *api.Run) {
	if s.Record.GetCron() != "" && !s.Record.Paused {
		next = new(TimeOf(s.Next()))
	}
	if s.Runs.GetOutcome() != "" {
		last = &api.Run{DueAt: TimeOf(s.Runs.LastDue), Outcome: s.Runs.Outcome, Detail: s.Runs.Detail}
	}
	return next, last
}

// MaxPageBytes ends a page early. A reply is encoded in memory, and 1,000 crawls may have a megabyte of seeds each.
const MaxPageBytes = 2 << 20

// Reply is an answer that consists of a JSON body.
type Reply[T any] struct{ Body T }

// Created is the reply to a call that has made something.
type Created[T any] struct {
	Location string `header:"Location"`
	Body     T
}

// ReplyWith turns the results of an operation into those of a handler.
func ReplyWith[T any](body T, err error) (*Reply[T], error) { return &Reply[T]{body}, err }
