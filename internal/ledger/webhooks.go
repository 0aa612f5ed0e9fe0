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
func (l *Ledger) CreateWebhook(ctx context.Context, call *Call, tenant string, hook *wire.Webhook, key string) (Webhook, error) {
	hook.Id = newID()
	hook.Url, hook.Secret = l.cipher.encrypt(hook.Url), l.cipher.encrypt(hook.Secret)
	var id string
	err := l.Update(ctx, call, func(s *rules.State, t *rules.Tx) (err error) {
		id, err = s.Webhooks.Create(t, tenant, hook, requestDigest("webhook/"+tenant, key))
		return err
	})
	if err != nil {
		return Webhook{}, err
	}
	return Ask2(l, (*rules.Webhooks).Get, id)
}

// Events returns a webhook and the oldest events that wait for it, but for those of some crawls, once the backup has
// them. So no receiver hears of a state that the API does not show yet, or that a restore could undo.
// It also says how many it has passed over.
func (term *Term) Events(ctx context.Context, id string, except ...string) (hook Webhook, events []*wire.Event, passed int, err error) {
	term.Ledger.mirror.View(func(s *rules.State) {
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
		term.Ledger.mirror.View(func(s *rules.State) { events = slices.DeleteFunc(events, s.Crawls.IsWithdrawn) })
	}
	return hook, events, passed, err
}

// DueBatches returns the events that are to move to the store, or back.
func (term *Term) DueBatches() map[string]rules.Batch {
	aside := func(hook string) int {
		stored, _ := term.eventsAside.Load(hook)
		n, _ := stored.(int)
		return n
	}
	return View(term.Ledger, func(s *rules.State) map[string]rules.Batch { return s.Webhooks.DueBatchesPast(time.Now(), aside) })
}
