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

// What one tenant may have. An event takes about 500 bytes of memory.
const maxWebhooks, maxEvents = 10, 100_000

// ErrNoWebhook is the ErrNotFound of webhooks.
var ErrNoWebhook = fmt.Errorf("webhook %w", ErrNotFound)

// Webhook is a webhook at one revision. Nothing that it points to may be changed.
type Webhook struct {
	*wire.Webhook
	Tenant  string
	Status  *wire.WebhookStatus
	Pending int // events
}

type webhookState struct {
	byTenant map[string]*wire.Webhooks
	byID     map[string]Webhook // without their status and their events
	statuses map[string]*wire.WebhookStatus
	events   map[string]*wire.Event // by name, which sorts by time
	waiting  sortedSets[string]     // the names of events, by webhook
	owed     sortedSets[string]     // likewise, by tenant
	ofCrawl  sortedSets[string]     // and by crawl
}

func newWebhookState() webhookState {
	return webhookState{
		byTenant: map[string]*wire.Webhooks{}, byID: map[string]Webhook{}, statuses: map[string]*wire.WebhookStatus{},
		events: map[string]*wire.Event{}, waiting: sortedSets[string]{}, owed: sortedSets[string]{}, ofCrawl: sortedSets[string]{},
	}
}

func (s *webhookState) setWebhooks(tenant string, all *wire.Webhooks) {
	for _, hook := range s.byTenant[tenant].GetWebhooks() {
		delete(s.byID, hook.Id)
	}
	for _, hook := range all.GetWebhooks() {
		s.byID[hook.Id] = Webhook{Webhook: hook, Tenant: tenant}
	}
	setOrDelete(s.byTenant, tenant, all)
}

// setEvent leaves the event in the sets in which it stays. It is usually their first, and putting it back would move all the others.
func (s *webhookState) setEvent(name string, event *wire.Event) {
	old := s.events[name]
	for _, id := range old.GetWaiting() {
		if !slices.Contains(event.GetWaiting(), id) {
			s.waiting.edit(id, name, (*sortedSet).remove)
		}
	}
	for _, id := range event.GetWaiting() {
		s.waiting.edit(id, name, (*sortedSet).add)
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

// Webhook describes a webhook of any tenant.
func (s *State) Webhook(id string) (Webhook, error) {
	hook, ok := s.webhooks.byID[id]
	if !ok {
		return hook, ErrNoWebhook
	}
	hook.Status, hook.Pending = s.webhooks.statuses[id], len(s.webhooks.waiting[id])
	return hook, nil
}

// Webhooks returns those of a tenant, or of all, oldest first.
func (s *State) Webhooks(tenant string) (hooks []Webhook) {
	for _, id := range slices.Sorted(maps.Keys(s.webhooks.byID)) {
		if hook, _ := s.Webhook(id); tenant == "" || hook.Tenant == tenant {
			hooks = append(hooks, hook)
		}
	}
	return hooks
}

// webhooksOf returns a tenant's webhooks, on which the decision now depends.
func (t *Tx) webhooksOf(tenant string) []*wire.Webhook {
	t.depend(keyWebhooks + tenant)
	return t.webhooks.byTenant[tenant].GetWebhooks()
}

// CreateWebhook fails with ErrRefused if the tenant has too many. It returns the
// webhook's id, which is that of an earlier one if the idempotency key has been used.
func (t *Tx) CreateWebhook(tenant string, hook *wire.Webhook, request string) (string, error) {
	hooks := t.webhooksOf(tenant)
	if earlier := cmp.Or(t.webhooks.byID[hook.Id].GetId(), t.earlierRequest(request)); earlier != "" {
		return earlier, nil
	}
	if len(hooks) >= maxWebhooks {
		return "", fmt.Errorf("%w: the tenant has %d webhooks; delete one", ErrRefused, len(hooks))
	}
	if err := t.checkFootprint(tenant); err != nil {
		return "", err
	}
	t.put(keyWebhooks+tenant, &wire.Webhooks{Webhooks: append(slices.Clone(hooks), hook)})
	t.noteRequest(request, tenant, hook.Id)
	return hook.Id, nil
}

// DeleteWebhook leaves the webhook's events to DropEvents.
func (t *Tx) DeleteWebhook(tenant, id string) {
	others := slices.DeleteFunc(slices.Clone(t.webhooksOf(tenant)), func(hook *wire.Webhook) bool { return hook.Id == id })
	t.put(keyWebhooks+tenant, &wire.Webhooks{Webhooks: others})
	t.delete(keyWebhookStatus + id)
}

// putEvent writes the event of a crawl's new state, if any webhook wants it.
func (t *Tx) putEvent(id string, record *wire.CrawlRecord) {
	event := &wire.Event{
		Tenant: record.Tenant, Crawl: id, Version: record.Version, At: t.env.Now.UnixNano(),
		State: record.State, Reason: record.Reason, Schedule: record.Schedule,
	}
	for _, name := range t.webhooks.ofCrawl[id].last(1, "") { // Another coordinator's clock may be ahead.
		event.At = max(event.At, t.webhooks.events[name].At)
	}
	wanted := func(name string) bool { return strings.TrimPrefix(name, "crawl.") == event.State }
	for _, hook := range t.webhooksOf(record.Tenant) {
		if len(hook.Events) == 0 || slices.ContainsFunc(hook.Events, wanted) {
			event.Waiting = append(event.Waiting, hook.Id)
		}
	}
	if event.Waiting != nil {
		t.put(keyEvent+eventName(event), event)
	}
}

func eventName(e *wire.Event) string {
	return timeKey(e.At, fmt.Sprintf("%s-%08x", e.Crawl, e.Version))
}

// BusyWebhooks returns the ids of those that have events to receive. While a tenant's token is revoked, its events wait.
func (s *State) BusyWebhooks() map[string]bool {
	busy := map[string]bool{}
	for id := range s.webhooks.waiting {
		if hook, ok := s.webhooks.byID[id]; ok && !isRevoked(s.tenants[hook.Tenant]) {
			busy[id] = true
		}
	}
	return busy
}

// Events returns the oldest that wait for a webhook, and no more than one decision can take.
func (s *State) Events(hook string) []*wire.Event {
	events, _ := s.EventsExcept(hook, nil)
	return events
}

// EventsExcept is Events without those of some crawls. It says how many it has passed over.
func (s *State) EventsExcept(hook string, crawls []string) (events []*wire.Event, passed int) {
	except := make(map[string]bool, len(crawls))
	for _, crawl := range crawls {
		except[crawl] = true
	}
	for _, name := range s.webhooks.waiting[hook] {
		if len(events) == KeysPerTxn/2 {
			break
		}
		if event := s.webhooks.events[name]; except[event.Crawl] {
			passed++
		} else {
			events = append(events, event)
		}
	}
	return events, passed
}

// NoteDelivery records that a webhook has received some events, and why it did not receive the next, if it was tried.
func (t *Tx) NoteDelivery(id string, received []*wire.Event, failure string) {
	for _, event := range received {
		t.release(eventName(event), func(waiting string) bool { return waiting == id })
	}
	t.editStatus(id, func(status *wire.WebhookStatus) { status.Error = failure })
}

// release takes some webhooks from those that an event waits for.
func (t *Tx) release(name string, released func(hook string) bool) {
	t.depend(keyEvent + name)
	if t.webhooks.events[name] == nil {
		return
	}
	event := proto.CloneOf(t.webhooks.events[name])
	if event.Waiting = slices.DeleteFunc(event.Waiting, released); len(event.Waiting) > 0 {
		t.put(keyEvent+name, event)
	} else {
		t.delete(keyEvent + name)
	}
}

// editStatus writes only a change, so that a receiver which stays dead costs the ledger nothing.
func (t *Tx) editStatus(id string, edit func(*wire.WebhookStatus)) {
	hook, err := t.Webhook(id)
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

// DropEvents forgets some of the oldest events of a tenant that has too many, or else some of a deleted webhook's.
func (t *Tx) DropEvents() {
	for _, names := range t.webhooks.owed {
		if len(names) <= maxEvents {
			continue
		}
		dropped := map[string]int64{}
		for _, name := range names[:min(len(names)-maxEvents, KeysPerTxn)] {
			t.release(name, func(hook string) bool {
				dropped[hook]++
				return true
			})
		}
		for id, n := range dropped {
			t.editStatus(id, func(status *wire.WebhookStatus) { status.Dropped += n })
		}
		return
	}
	for id := range t.webhooks.waiting {
		if _, exists := t.webhooks.byID[id]; !exists {
			t.NoteDelivery(id, t.Events(id), "")
			return
		}
	}
}
