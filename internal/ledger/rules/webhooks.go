package rules

// This file has webhooks, and the events that wait for them. An event is written by the transaction
// that changes its crawl's state, and stays until each webhook has received it, whatever becomes of the crawl.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// Webhooks has the tenants' webhooks, and the events that wait for them. An event is a change of a crawl's state.
// It is written in the same transaction as that change, and stays until no webhook waits for it.
type Webhooks struct {
	byTenant  map[string]*wire.Webhooks
	byID      map[string]Webhook // without their status and their events
	statuses  map[string]*wire.WebhookStatus
	events    map[string]*wire.Event     // by name, which sorts by time
	waiting   sortedSets[string]         // the names of events, by webhook
	owed      sortedSets[string]         // likewise, by tenant
	ofCrawl   sortedSets[string]         // and by crawl
	awaited   map[string]map[string]bool // the keys of waiting, by tenant
	backlog   sortedSets[string]         // the first event of each batch, by webhook
	batches   map[string]*wire.EventBatch
	uncounted map[string]*wire.Event // by crawl: see pagechanges.go
	toCount   sortedSets[string]     // those crawls, by tenant

	// What it needs.
	footprints *footprints
	requests   *Requests
	accounts   *Accounts
	crawls     interface {
		StopIsShown(id string) bool
		isOver(id string) bool
	}
	collections interface {
		record(id string) *wire.CollectionRecord
	}
	queue interface{ wake() }
}

func (s *Webhooks) init(all *State) {
	*s = Webhooks{
		byTenant:  map[string]*wire.Webhooks{},
		byID:      map[string]Webhook{},
		statuses:  map[string]*wire.WebhookStatus{},
		events:    map[string]*wire.Event{},
		waiting:   sortedSets[string]{},
		owed:      sortedSets[string]{},
		ofCrawl:   sortedSets[string]{},
		awaited:   map[string]map[string]bool{},
		backlog:   sortedSets[string]{},
		batches:   map[string]*wire.EventBatch{},
		uncounted: map[string]*wire.Event{},
		toCount:   sortedSets[string]{},

		footprints: all.footprints, requests: all.Requests, accounts: all.Accounts, crawls: all.Crawls, collections: all.Collections, queue: all.Queue,
	}
}

// The keys that Webhooks owns, or what they begin with, and their values.
const (
	keyWebhooks      = "webhooks/"       // + tenant: wire.Webhooks
	keyWebhookStatus = "webhook-status/" // + webhook: wire.WebhookStatus
	keyEvent         = "event/"          // + time, crawl and version: wire.Event
	keyBacklog       = "backlog/"        // + webhook/the name of its first event: wire.EventBatch
	keyUncounted     = "uncounted/"      // + crawl: wire.Event, without its pages
)

var webhookKinds = []kind{
	{
		prefix: keyWebhooks, awaited: true, value: message[wire.Webhooks],
		apply:  func(s *State, c *change) { s.Webhooks.setWebhooks(c.name, as[wire.Webhooks](c)) },
		alters: func(s *State, w write) Shown { return shownOf(w.name) },
	},
	{
		prefix: keyWebhookStatus, value: message[wire.WebhookStatus],
		apply: func(s *State, c *change) { setOrDelete(s.Webhooks.statuses, c.name, as[wire.WebhookStatus](c)) },
	},
	{
		prefix: keyEvent, value: message[wire.Event],
		apply: func(s *State, c *change) { s.Webhooks.applyEvent(c.name, as[wire.Event](c)) },
	},
	{
		prefix: keyBacklog, value: message[wire.EventBatch],
		apply: func(s *State, c *change) { s.Webhooks.setBatch(c.name, as[wire.EventBatch](c)) },
	},
	{
		prefix: keyUncounted, value: message[wire.Event],
		apply: func(s *State, c *change) { s.Webhooks.setUncounted(c.name, as[wire.Event](c)) },
	},
}

// What one tenant may have. An event takes about 500 bytes of memory, and none is given up.
const (
	maxWebhooks   = 10
	bytesPerEvent = 512
	// Beyond maxEvents that have not moved to the store (backlog.go), the tenant can submit and resume no crawl. Those that it has go on.
	maxEvents = 100_000
	// Beyond maxEventsToStart its queued crawls wait too, since a crawl can be sent back to the queue any number of times.
	// Each crawl then has only a few changes of state left.
	maxEventsToStart = 2 * maxEvents
)

// ErrNoWebhook is the ErrNotFound of webhooks.
var ErrNoWebhook = fmt.Errorf("webhook %w", ErrNotFound)

// Webhook is a webhook at one revision. Nothing that it points to may be changed.
type Webhook struct {
	*wire.Webhook
	Tenant  string
	Status  *wire.WebhookStatus
	Pending int // events
}

func (s *Webhooks) setWebhooks(tenant string, all *wire.Webhooks) {
	for _, hook := range s.byTenant[tenant].GetWebhooks() {
		delete(s.byID, hook.Id)
	}
	for _, hook := range all.GetWebhooks() {
		s.byID[hook.Id] = Webhook{Webhook: hook, Tenant: tenant}
	}
	setOrDelete(s.byTenant, tenant, all)
}

// setEvent leaves the event in the sets in which it stays. It is usually their first, and putting it back would move all the others.
func (s *Webhooks) setEvent(name string, event *wire.Event) {
	old := s.events[name]
	for _, id := range old.GetWaiting() {
		if !slices.Contains(event.GetWaiting(), id) {
			if s.waiting.edit(id, name, (*sortedSet).remove); len(s.waiting[id]) == 0 {
				if delete(s.awaited[old.Tenant], id); len(s.awaited[old.Tenant]) == 0 {
					delete(s.awaited, old.Tenant)
				}
			}
		}
	}
	for _, id := range event.GetWaiting() {
		s.waiting.edit(id, name, (*sortedSet).add)
		if s.awaited[event.Tenant] == nil {
			s.awaited[event.Tenant] = map[string]bool{}
		}
		s.awaited[event.Tenant][id] = true
	}
	if event != nil {
		s.owed.edit(event.Tenant, name, (*sortedSet).add)
		s.ofCrawl.edit(event.Crawl, name, (*sortedSet).add)
	} else if old != nil {
		s.owed.edit(old.Tenant, name, (*sortedSet).remove)
		s.ofCrawl.edit(old.Crawl, name, (*sortedSet).remove)
	}
	setOrDelete(s.events, name, event)
}

// applyEvent tells the leader when a tenant's queued crawls need wait no longer.
func (s *Webhooks) applyEvent(name string, event *wire.Event) {
	tenant := s.events[name].GetTenant()
	waited := s.waitsForWebhooks(tenant)
	if s.setEvent(name, event); waited && !s.waitsForWebhooks(tenant) {
		s.queue.wake()
	}
}

func (s *Webhooks) waitsForWebhooks(tenant string) bool {
	return len(s.owed[tenant]) > maxEventsToStart
}

// checkEvents refuses a tenant whose webhooks are too far behind, or whose events take more than its part of a ledger
// that is filling up. Writes in flight may pass the bound by a little.
func (s *Webhooks) checkEvents(tenant string) error {
	if n := len(s.owed[tenant]) + len(s.toCount[tenant]); n > maxEvents || s.footprints.exceedsPart(int64(n)*bytesPerEvent) {
		return fmt.Errorf("%w: %d events wait for the tenant's webhooks, and the ledger has no room for more; "+
			"mend the receiver of each webhook that has many pending, or delete that webhook", ErrRefused, n)
	}
	return nil
}

// Get describes a webhook of any tenant.
func (s *Webhooks) Get(id string) (Webhook, error) {
	hook, ok := s.byID[id]
	if !ok {
		return hook, ErrNoWebhook
	}
	hook.Status, hook.Pending = s.statuses[id], len(s.waiting[id])+batchEvents*len(s.backlog[id])
	return hook, nil
}

// List returns those of a tenant, or of all, oldest first.
func (s *Webhooks) List(tenant string) (hooks []Webhook) {
	for _, id := range slices.Sorted(maps.Keys(s.byID)) {
		if hook, _ := s.Get(id); tenant == "" || hook.Tenant == tenant {
			hooks = append(hooks, hook)
		}
	}
	return hooks
}

// webhooksOf returns a tenant's webhooks, on which the decision now depends.
func (s *Webhooks) webhooksOf(t *Tx, tenant string) []*wire.Webhook {
	t.depend(keyWebhooks + tenant)
	return s.byTenant[tenant].GetWebhooks()
}

// Create fails with ErrRefused if the tenant has too many. It returns the
// webhook's id, which is that of an earlier one if the idempotency key has been used.
func (s *Webhooks) Create(t *Tx, tenant string, hook *wire.Webhook, request string) (string, error) {
	hooks := s.webhooksOf(t, tenant)
	if earlier := cmp.Or(s.byID[hook.Id].GetId(), s.requests.earlierRequest(t, request)); earlier != "" {
		return earlier, nil
	}
	if len(hooks) >= maxWebhooks {
		return "", fmt.Errorf("%w: the tenant has %d webhooks; delete one", ErrRefused, len(hooks))
	}
	if err := s.footprints.check(tenant); err != nil {
		return "", err
	}
	t.put(keyWebhooks+tenant, &wire.Webhooks{Webhooks: append(slices.Clone(hooks), hook)})
	s.requests.noteRequest(t, request, tenant, hook.Id)
	return hook.Id, nil
}

// Delete leaves the webhook's events to DropEvents.
func (s *Webhooks) Delete(t *Tx, tenant, id string) {
	others := slices.DeleteFunc(slices.Clone(s.webhooksOf(t, tenant)), func(hook *wire.Webhook) bool { return hook.Id == id })
	t.put(keyWebhooks+tenant, &wire.Webhooks{Webhooks: others})
	t.delete(keyWebhookStatus + id)
}

// putEvent writes the event of a crawl's new state, if any webhook wants it.
func (s *Webhooks) putEvent(t *Tx, id string, record *wire.CrawlRecord) {
	event := &wire.Event{
		Tenant: record.Tenant, Crawl: id, Version: record.Version, At: t.env.Now.UnixNano(),
		State: record.State, Reason: record.Reason, Schedule: record.Schedule,
	}
	for _, name := range s.ofCrawl[id].last(1, "") { // Another coordinator's clock may be ahead.
		event.At = max(event.At, s.events[name].At)
	}
	wanted := func(name string) bool { return strings.TrimPrefix(name, "crawl.") == event.State }
	for _, hook := range s.webhooksOf(t, record.Tenant) {
		if len(hook.Events) == 0 || slices.ContainsFunc(hook.Events, wanted) {
			event.Waiting = append(event.Waiting, hook.Id)
		}
	}
	if event.Waiting != nil {
		t.put(keyEvent+eventName(event), event)
	}
	s.putUncounted(t, event, record.Collection)
}

func eventName(e *wire.Event) string {
	return timeKey(e.At, fmt.Sprintf("%s-%08x", e.Crawl, e.Version))
}

// Busy returns the ids of those that have events to receive. While a tenant's token is revoked, its events wait.
func (s *Webhooks) Busy() map[string]bool {
	busy := map[string]bool{}
	for id := range s.waiting {
		if hook, ok := s.byID[id]; ok && !isRevoked(s.accounts.tenants[hook.Tenant]) {
			busy[id] = true
		}
	}
	return busy
}

// Events returns the oldest that wait for a webhook, and no more than one decision can take.
func (s *Webhooks) Events(hook string) []*wire.Event {
	events, _ := s.EventsExcept(hook, nil)
	return events
}

// EventsExcept is Events without those of some crawls. It says how many it has passed over.
func (s *Webhooks) EventsExcept(hook string, crawls []string) (events []*wire.Event, passed int) {
	except := make(map[string]bool, len(crawls))
	for _, crawl := range crawls {
		except[crawl] = true
	}
	for _, name := range s.front(hook) {
		if len(events) == KeysPerTxn/2 {
			break
		}
		if event := s.events[name]; except[event.Crawl] {
			passed++
		} else {
			events = append(events, event)
		}
	}
	return events, passed
}

// NoteDelivery records that a webhook has received some events, and why it did not receive the next, if it was tried.
func (s *Webhooks) NoteDelivery(t *Tx, id string, received []*wire.Event, failure string) {
	for _, event := range received {
		s.release(t, eventName(event), func(waiting string) bool { return waiting == id })
	}
	s.editStatus(t, id, func(status *wire.WebhookStatus) { status.Error = failure })
}

// release takes some webhooks from those that an event waits for.
func (s *Webhooks) release(t *Tx, name string, released func(hook string) bool) {
	t.depend(keyEvent + name)
	if s.events[name] == nil {
		return
	}
	event := proto.CloneOf(s.events[name])
	if event.Waiting = slices.DeleteFunc(event.Waiting, released); len(event.Waiting) > 0 {
		t.put(keyEvent+name, event)
	} else {
		t.delete(keyEvent + name)
	}
}

// editStatus writes only a change, so that a receiver which stays dead costs the ledger nothing.
func (s *Webhooks) editStatus(t *Tx, id string, edit func(*wire.WebhookStatus)) {
	hook, err := s.Get(id)
	if err != nil {
		return
	}
	old := cmp.Or(hook.Status, &wire.WebhookStatus{})
	status := proto.CloneOf(old)
	if edit(status); !proto.Equal(status, old) {
		t.depend(keyWebhooks + hook.Tenant)
		t.depend(keyWebhookStatus + id)
		t.put(keyWebhookStatus+id, status)
	}
}

// DropEvents forgets some of a deleted webhook's events. A tenant may be refused until they are gone,
// so each tenant has a like chance, however many webhooks it has deleted.
func (s *Webhooks) DropEvents(t *Tx) {
	s.dropBacklogs(t)
	deleted := func(id string) bool { return s.byID[id].Webhook == nil }
	oneOfEach := map[string]bool{}
	for _, ids := range s.awaited {
		for id := range ids {
			if deleted(id) {
				oneOfEach[id] = true
				break
			}
		}
	}
	for id := range oneOfEach { // in a new order each time
		for _, event := range s.Events(id) {
			s.release(t, eventName(event), deleted)
		}
		return
	}
}
