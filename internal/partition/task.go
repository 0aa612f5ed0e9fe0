package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/trouble"
)

// A task is a URL that has left the frontier's queue and has no outcome yet, or
// a robots.txt. It is in one place at a time: one of a host's lists, or a loan.
type task struct {
	item     frontier.Item
	host     *host
	aborts   int32
	cuts     int    // those of its aborts that the gate asked for
	lost     int    // loans that expired with it
	allowed  bool   // by robots.txt
	checkKey uint64 // unless zero, it is a check of cookies from outside the frontier, and is awaited under this key

	checkedUnder uint64 // the ID of the exclusions for which excluded is known
	excluded     bool
	awaited      bool // its turn had come when it had to wait for that

	failures   trouble.Page
	refusedAt  time.Duration // its host's gap when it was last refused as a retry; zero if it never was
	unrecorded int           // responses for which a worker had no room
	retrying   bool          // it is counted in host.retrying

	firstAnswer *heldRedirect // set while a later answer may show that it is no refusal: see spentlinks.go

	comparison comparison       // see teasers.go
	newcomers  *newcomersAnswer // set while a known visitor asks for the page

	lookup *lookup // set if it fetches a robots.txt
}

// Page, Control and FreshControl make it a trouble.Task.
func (t *task) Page() *trouble.Page { return &t.failures }

// Control is none while the host's robots.txt cannot be read: pages must wait for that, also those that an earlier crawl has saved.
func (t *task) Control() string {
	if t.host.trouble.FailsAtRobots() {
		return ""
	}
	return t.host.controls.For(t.item.Entry)
}

func (t *task) FreshControl() string { return t.host.controls.FreshFor(t.item.Entry, t.Page()) }
