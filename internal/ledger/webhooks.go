package ledger

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// CreateWebhook gives a webhook its id, encrypts its URL and its secret, and adds it.
// A key that the tenant has used before yields the one that it made then.
func (l *Ledger) CreateWebhook(ctx context.Context, tenant string, hook *wire.Webhook, key string) (Webhook, error) {
	hook.Id = newID()
	hook.Url, hook.Secret = l.cipher.encrypt(hook.Url), l.cipher.encrypt(hook.Secret)
	var id string
	err := l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) (err error) {
		id, err = s.Webhooks.Create(t, tenant, hook, requestDigest("webhook/"+tenant, key))
		return err
	})
	if err != nil {
		return Webhook{}, err
	}
	return view2(l, func(s *rules.State) (Webhook, error) { return s.Webhooks.Get(id) })
}

// Webhook returns a webhook of any tenant.
func (l *Ledger) Webhook(ctx context.Context, id string) (Webhook, error) {
	return read(ctx, l, func(s *rules.State) (Webhook, error) { return s.Webhooks.Get(id) })
}

// Webhooks returns those of a tenant, or of all, oldest first.
func (l *Ledger) Webhooks(ctx context.Context, tenant string) ([]Webhook, error) {
	return read(ctx, l, func(s *rules.State) ([]Webhook, error) { return s.Webhooks.List(tenant), nil })
}

// DeleteWebhook also gives up the events that wait for it.
func (l *Ledger) DeleteWebhook(ctx context.Context, hook Webhook) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		s.Webhooks.Delete(t, hook.Tenant, hook.Id)
		return nil
	})
}

// BusyWebhooks returns the ids of those that have events to receive.
func (term *Term) BusyWebhooks() map[string]bool {
	return view(term.ledger, func(s *rules.State) map[string]bool { return s.Webhooks.Busy() })
}

// Events returns a webhook and the oldest events that wait for it, but for those of some crawls, once the backup has
// them. So no receiver hears of a state that the API does not show yet, or that a restore could undo.
// It also says how many it has passed over.
func (term *Term) Events(ctx context.Context, id string, except ...string) (hook Webhook, events []*wire.Event, passed int, err error) {
	term.ledger.mirror.View(func(s *rules.State) {
		hook, err = s.Webhooks.Get(id)
		events, passed = s.Webhooks.EventsExcept(id, except)
	})
	if passed > 0 {
		term.eventsAside.Store(id, passed)
	} else {
		term.eventsAside.Delete(id)
	}
	if err == nil && len(events) > 0 {
		err = term.AwaitBackup(ctx)
		term.ledger.mirror.View(func(s *rules.State) { events = slices.DeleteFunc(events, s.Crawls.IsWithdrawn) })
	}
	return hook, events, passed, err
}

// NoteDelivery records that a webhook has received some of what Events returned, and why it did not receive the next, if that was tried.
func (term *Term) NoteDelivery(ctx context.Context, id string, received []*wire.Event, failure string) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Webhooks.NoteDelivery(t, id, received, failure) })
}

// DueBatches returns the events that are to move to the store, or back.
func (term *Term) DueBatches() map[string]rules.Batch {
	aside := func(hook string) int {
		stored, _ := term.eventsAside.Load(hook)
		n, _ := stored.(int)
		return n
	}
	return view(term.ledger, func(s *rules.State) map[string]rules.Batch { return s.Webhooks.DueBatchesPast(time.Now(), aside) })
}

// Shelve is for a batch that has been stored.
func (term *Term) Shelve(ctx context.Context, b rules.Batch) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Webhooks.Shelve(t, b) })
}

// Unshelve is for one that has been read.
func (term *Term) Unshelve(ctx context.Context, b rules.Batch, events []*wire.Event) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Webhooks.Unshelve(t, b, events) })
}

// BatchObjects returns those that hold webhooks' backlogs.
func (l *Ledger) BatchObjects(ctx context.Context) (map[string]bool, error) {
	return read(ctx, l, func(s *rules.State) (map[string]bool, error) { return s.Webhooks.BatchObjects(), nil })
}
