package rules

// A webhook that is far behind has only its oldest and its newest events in the ledger. Those between are its backlog, which
// lies in the store in batches. No event is sent while an earlier one is there: the leader first brings that back.

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	batchEvents = KeysPerTxn / 2
	// A batch comes back when fewer than frontEvents are before it.
	frontEvents = 2 * batchEvents
	// maxEventsAside keeps a receiver that refuses everything from filling its tenant's maxEvents.
	maxEventsAside = maxEvents / 4
	// settledAfter is when no event can any longer be written with an earlier time.
	settledAfter = 2 * time.Minute
)

// A Batch is events of one webhook that are to move to the store, if it has Events, or else back from there.
type Batch struct {
	*wire.EventBatch
	Events []*wire.Event

	hook, first string // the latter is an event's name
}

func (b Batch) key() string { return keyBacklog + b.hook + "/" + b.first }

func (s *Webhooks) setBatch(name string, batch *wire.EventBatch) {
	hook, first, _ := strings.Cut(name, "/")
	count := func(batch *wire.EventBatch, edit func(*sortedSet, string), sign int) {
		if batch != nil {
			s.backlog.edit(hook, first, edit)
			s.footprints.charge(batch.Tenant, sign*bytesPerCrawl)
		}
	}
	count(s.batches[name], (*sortedSet).remove, -1)
	count(batch, (*sortedSet).add, +1)
	setOrDelete(s.batches, name, batch)
}

// front returns the names of a webhook's events that come before its backlog.
func (s *Webhooks) front(hook string) []string {
	names := s.waiting[hook]
	if backlog := s.backlog[hook]; len(backlog) > 0 {
		n, _ := slices.BinarySearch(names, backlog[0])
		return names[:n]
	}
	return names
}

// DueBatches returns at most one for each webhook.
func (s *Webhooks) DueBatches(now time.Time) map[string]Batch {
	return s.DueBatchesPast(now, func(string) int { return 0 })
}

// DueBatchesPast is DueBatches if so many of each webhook's oldest events are set aside. Those must not fill its front.
func (s *Webhooks) DueBatchesPast(now time.Time, aside func(hook string) int) map[string]Batch {
	front := func(hook string) int { return frontEvents + min(aside(hook), maxEventsAside) }
	due := map[string]Batch{}
	for hook, names := range s.waiting {
		start := front(hook) + batchEvents
		for _, last := range s.backlog[hook].last(1, "") {
			start, _ = slices.BinarySearch(names, last)
		}
		if len(names) < start+batchEvents || s.byID[hook].Webhook == nil {
			continue
		}
		b := Batch{EventBatch: &wire.EventBatch{Tenant: s.byID[hook].Tenant}, hook: hook, first: names[start]}
		for _, name := range names[start : start+batchEvents] {
			if event := s.events[name]; event.At < now.Add(-settledAfter).UnixNano() && s.crawls.StopIsShown(event.Crawl) { // A finish may be taken back.
				b.Events = append(b.Events, event)
			}
		}
		if len(b.Events) == batchEvents {
			due[hook] = b
		}
	}
	for hook, backlog := range s.backlog {
		if s.byID[hook].Webhook != nil && len(s.front(hook)) < front(hook) {
			due[hook] = Batch{EventBatch: s.batches[hook+"/"+backlog[0]], hook: hook, first: backlog[0]}
		}
	}
	return due
}

// Shelve replaces a batch's events by its Ref, unless one of them has been delivered meanwhile.
func (s *Webhooks) Shelve(t *Tx, b Batch) {
	delivered := func(e *wire.Event) bool {
		return !slices.Contains(s.events[eventName(e)].GetWaiting(), b.hook)
	}
	if slices.ContainsFunc(b.Events, delivered) {
		return
	}
	for _, event := range b.Events {
		s.release(t, eventName(event), func(hook string) bool { return hook == b.hook })
	}
	t.put(b.key(), b.EventBatch)
}

// Unshelve brings back the events that were read from a batch's Ref. Without any, it counts the batch as lost.
func (s *Webhooks) Unshelve(t *Tx, b Batch, events []*wire.Event) {
	if t.depend(b.key()); !proto.Equal(s.batches[b.hook+"/"+b.first], b.EventBatch) {
		return
	}
	if t.delete(b.key()); len(events) == 0 {
		s.editStatus(t, b.hook, func(status *wire.WebhookStatus) { status.Dropped += batchEvents })
	}
	for _, event := range events {
		name, back := eventName(event), proto.CloneOf(event)
		back.Waiting = append(slices.Clip(s.events[name].GetWaiting()), b.hook)
		t.depend(keyEvent + name)
		t.put(keyEvent+name, back)
	}
}

// dropBacklogs forgets some batches of deleted webhooks.
func (s *Webhooks) dropBacklogs(t *Tx) {
	for hook, backlog := range s.backlog {
		for i := 0; s.byID[hook].Webhook == nil && i < len(backlog) && len(t.txn.Then) < batchEvents; i++ {
			t.delete(keyBacklog + hook + "/" + backlog[i])
		}
	}
}

// BatchObjects returns those that hold backlogs.
func (s *Webhooks) BatchObjects() map[string]bool {
	objects := map[string]bool{}
	for _, batch := range s.batches {
		objects[batch.Ref.Object] = true
		if batch.Twin != nil {
			objects[batch.Twin.Object] = true
		}
	}
	return objects
}
