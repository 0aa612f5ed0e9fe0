package rules_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

func (b *book) addWebhook(tenant, id string, events ...string) (err error) {
	b.do(func(t *rules.Tx) { _, err = t.CreateWebhook(tenant, &wire.Webhook{Id: id, Events: events}, "") })
	return err
}

func (b *book) wantEvents(hook, want string) {
	b.Helper()
	var states []string
	for _, event := range b.Events(hook) {
		states = append(states, event.State)
	}
	if got := fmt.Sprint(states); got != want {
		b.Errorf("%s waits for %s, want %s", hook, got, want)
	}
}

func TestEventsOutlastTheirCrawlAndWaitForEachWebhookThatWantsThem(t *testing.T) {
	b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"library": nil})
	b.check(errors.Join(b.addWebhook("library", "all"), b.addWebhook("stranger", "foreign")))
	id := b.submit("library")
	cancel := func(t *rules.Tx) { b.check(t.Cancel(id)) }
	unaware := b.plan(cancel)
	b.check(b.addWebhook("library", "ends", "finished", "crawl.cancelled"))
	if b.write(unaware) {
		t.Fatal("a change held that was decided without the new webhook")
	}
	for range 2 { // The second changes the record, but not the state.
		b.ids++
		b.do(func(t *rules.Tx) { b.check(t.Suspend(id, fmt.Sprint(b.ids))) })
	}
	b.do(cancel)
	b.do(func(t *rules.Tx) { b.check(t.Delete(b.crawl(id), b.LastRetirement())) })
	b.wantEvents("all", "[running suspended cancelled]")
	b.wantEvents("foreign", "[]")

	b.do(func(t *rules.Tx) { t.NoteDelivery("all", b.Events("all"), "") })
	b.wantEvents("all", "[]")
	b.wantEvents("ends", "[cancelled]")
	b.do(func(t *rules.Tx) { b.check(t.SetToken("library", nil)) })
	if busy := b.BusyWebhooks(); len(busy) > 0 {
		t.Errorf("without a token, the tenant is still served: %v", busy)
	}
	b.do(func(t *rules.Tx) { t.DeleteWebhook("library", "ends") })
	b.do((*rules.Tx).DropEvents)
	b.wantEvents("ends", "[]")
}

func TestATenantsWebhooksAndEventsAreBounded(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	for n := range 11 {
		if err := b.addWebhook("library", fmt.Sprint(n)); errors.Is(err, rules.ErrRefused) != (n == 10) {
			t.Errorf("webhook %d: %v", n, err)
		}
	}
	var backlog kv.Txn
	value, err := proto.Marshal(&wire.Event{Tenant: "library", Waiting: []string{"0"}})
	b.check(err)
	for n := range 100_000 {
		backlog.Then = append(backlog.Then, kv.Write{Key: fmt.Sprintf("event/%016x", n), Value: value})
	}
	b.write(backlog)
	b.env.Now = b.env.Now.Add(time.Second)
	b.submit("library")
	b.do((*rules.Tx).DropEvents)
	if dead, err := b.Webhook("0"); err != nil || dead.Pending != 100_000 || dead.Status.GetDropped() != 1 {
		t.Errorf("%d events are pending, and the status is %v: %v", dead.Pending, dead.Status, err)
	}
	b.wantEvents("1", "[running]")
	var breach error
	if dead, _ := b.Webhook("0"); dead.Status.GetDropped() > 0 {
		breach = errors.New("an event was dropped")
	}
	knownbug.Shows(t, "H11 (over 100,000 undelivered events)", breach)
}

func TestACrawlsEventsKeepTheirOrderWhateverTheCoordinatorsClocks(t *testing.T) {
	b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"library": nil})
	b.check(b.addWebhook("library", "all"))
	id := b.submit("library")
	b.env.Now = b.env.Now.Add(-time.Second)
	b.do(func(t *rules.Tx) { b.check(t.Suspend(id, "")) })
	b.env.Now = b.env.Now.Add(-time.Second)
	b.do(func(t *rules.Tx) { b.check(t.Cancel(id)) })
	b.wantEvents("all", "[running suspended cancelled]")
}
