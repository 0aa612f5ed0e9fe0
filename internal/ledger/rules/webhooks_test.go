package rules_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (b *book) addWebhook(tenant, id string, events ...string) (err error) {
	b.do(func(s *rules.State, t *rules.Tx) {
		_, err = s.Webhooks.Create(t, tenant, &wire.Webhook{Id: id, Events: events}, "")
	})
	return err
}

func (b *book) wantEvents(hook, want string) {
	b.Helper()
	var states []string
	for _, event := range b.Webhooks.Events(hook) {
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
	cancel := func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) }
	unaware := b.plan(cancel)
	b.check(b.addWebhook("library", "ends", "finished", "crawl.cancelled"))
	if b.write(unaware) {
		t.Fatal("a change held that was decided without the new webhook")
	}
	for range 2 { // The second changes the record, but not the state.
		b.ids++
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Suspend(t, id, fmt.Sprint(b.ids))) })
	}
	b.do(cancel)
	b.do(func(s *rules.State, t *rules.Tx) {
		b.check(s.Catalog.Delete(t, b.crawl(id), b.Catalog.LastRetirement()))
	})
	b.wantEvents("all", "[running suspended cancelled]")
	b.wantEvents("foreign", "[]")

	b.do(func(s *rules.State, t *rules.Tx) { s.Webhooks.NoteDelivery(t, "all", b.Webhooks.Events("all"), "") })
	b.wantEvents("all", "[]")
	b.wantEvents("ends", "[cancelled]")
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Accounts.SetToken(t, "library", nil)) })
	if busy := b.Webhooks.Busy(); len(busy) > 0 {
		t.Errorf("without a token, the tenant is still served: %v", busy)
	}
	b.do(func(s *rules.State, t *rules.Tx) { s.Webhooks.Delete(t, "library", "ends") })
	b.do(func(s *rules.State, t *rules.Tx) { s.Webhooks.DropEvents(t) })
	b.wantEvents("ends", "[]")
}

// addBacklog adds old events until so many of a tenant's wait for a webhook.
func (b *book) addBacklog(tenant, hook string, events int) {
	var backlog kv.Txn
	for n := b.pending(hook); n < events; n++ {
		value, err := proto.Marshal(&wire.Event{Tenant: tenant, Crawl: "old", At: int64(n), Waiting: []string{hook}})
		b.check(err)
		backlog.Then = append(backlog.Then, kv.Write{Key: fmt.Sprintf("event/%016xold-00000000", n), Value: value})
	}
	b.write(backlog)
}

// pending is how many events wait for a webhook, of which none may have been dropped.
func (b *book) pending(id string) int {
	b.Helper()
	b.do(func(s *rules.State, t *rules.Tx) { s.Webhooks.DropEvents(t) })
	hook, err := b.Webhooks.Get(id)
	if err != nil || hook.Status.GetDropped() > 0 {
		b.Fatalf("the status of %s is %v: %v", id, hook.Status, err)
	}
	return hook.Pending
}

func TestATenantsWebhooksAndEventsAreBounded(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	for n := range 11 {
		if err := b.addWebhook("library", fmt.Sprint(n)); errors.Is(err, rules.ErrRefused) != (n == 10) {
			t.Errorf("webhook %d: %v", n, err)
		}
	}
	b.addBacklog("library", "0", 100_000)
	b.env.Now = b.env.Now.Add(time.Second)
	id := b.submit("library")
	if n := b.pending("0"); n != 100_001 {
		t.Errorf("%d events are pending", n)
	}
	b.wantEvents("1", "[running]")

	// The tenant can stop what it has, and start nothing. Others can.
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Suspend(t, id, "")) })
	var refusal error
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Admit(t, func(a *rules.Admission) {
			_, refusal = a.Submit(rules.Submission{ID: "refused", Tenant: "library", Spec: crawl.DefaultSpec()})
		})
	})
	for _, err := range []error{refusal, b.resume(id)} {
		if !errors.Is(err, rules.ErrRefused) || !strings.Contains(err.Error(), "webhook") {
			t.Errorf("beyond the bound: %v", err)
		}
	}
	b.submit("museum")
	if n := b.pending("0"); n != 100_002 {
		t.Errorf("%d events are pending", n)
	}
	b.wantEvents("1", "[running suspended]")

	b.do(func(s *rules.State, t *rules.Tx) { s.Webhooks.Delete(t, "library", "0") })
	b.do(func(s *rules.State, t *rules.Tx) { s.Webhooks.DropEvents(t) })
	b.check(b.resume(id))
	b.wantEvents("1", "[running suspended running]")
}

// Other tenants can send a crawl back to the queue any number of times, and each start is an event.
func TestQueuedCrawlsWaitWhileTheirTenantHasFarTooManyEvents(t *testing.T) {
	b := newBookOfTenants(t, 1, nil)
	b.check(b.addWebhook("library", "dead"))
	first, queued := b.submit("museum"), b.submit("library")
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, first)) })
	wantNext := func(want ...string) {
		t.Helper()
		if next := b.Queue.Next(); !slices.Equal(next, want) {
			t.Fatalf("with %d events, %v would start", b.pending("dead"), next)
		}
	}
	b.addBacklog("library", "dead", 200_000)
	wantNext(queued)
	b.addBacklog("library", "dead", 200_001)
	wantNext()
	other := b.submit("museum")
	b.wantState(other, crawl.Running, "")
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, other)) })

	woken := b.Queue.RoomChanged()
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Webhooks.NoteDelivery(t, "dead", b.Webhooks.Events("dead")[:1], "")
	})
	select {
	case <-woken:
		wantNext(queued)
	default:
		t.Error("the leader is not told that the crawl may start")
	}
}

// The refusal tells a tenant to delete its webhooks, so that must help soon.
func TestDeletingItsWebhooksFreesATenantWhateverOthersDelete(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	var backlog kv.Txn
	add := func(tenant string, hooks ...string) {
		at := int64(len(backlog.Then))
		value, err := proto.Marshal(&wire.Event{Tenant: tenant, Crawl: tenant, At: at, Waiting: hooks})
		b.check(err)
		backlog.Then = append(backlog.Then, kv.Write{Key: fmt.Sprintf("event/%016x%s-00000000", at, tenant), Value: value})
	}
	b.check(b.addWebhook("library", "live"))
	for range 3 {
		add("library", "deleted", "live", "deleted too")
	}
	for n := range 20_000 {
		add("churner", fmt.Sprintf("%05d", n))
	}
	b.write(backlog)
	for range 400 { // Each is the library's turn with a chance of at least one in eight.
		if b.do(func(s *rules.State, t *rules.Tx) { s.Webhooks.DropEvents(t) }); len(b.Webhooks.Events("deleted")) == 0 || len(b.Webhooks.Events("deleted too")) == 0 {
			break
		}
	}
	b.wantEvents("deleted", "[]")
	b.wantEvents("deleted too", "[]")
	if n := b.pending("live"); n != 3 {
		t.Errorf("%d events wait for the webhook that is left", n)
	}
}

// The bound for each tenant is not enough, since there may be thousands of tenants.
func TestEventsCannotFillTheLedgerForOtherTenants(t *testing.T) {
	b := newBook(t, 10)
	b.State = rules.NewState(rules.Config{MaxRunning: 10, MaxBytes: 64 << 10})
	for _, tenant := range []string{"library", "museum"} {
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Accounts.CreateTenant(t, tenant, []byte(tenant), nil)) })
		b.check(b.addWebhook(tenant, tenant))
	}
	other, id := b.submit("museum"), b.submit("library")
	var err error
	for i := 0; err == nil && i < 1000; i++ {
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Suspend(t, id, "")) })
		err = b.resume(id)
	}
	if !errors.Is(err, rules.ErrRefused) || !strings.Contains(err.Error(), "webhook") || b.pending("library") < 100 {
		t.Errorf("with %d events: %v", b.pending("library"), err)
	}
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Suspend(t, other, "")) })
	b.check(b.resume(other))
	b.submit("museum")
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Webhooks.NoteDelivery(t, "library", b.Webhooks.Events("library"), "")
	})
	b.check(b.resume(id))
}

func TestACrawlsEventsKeepTheirOrderWhateverTheCoordinatorsClocks(t *testing.T) {
	b := newBookOfTenants(t, 10, map[string]*wire.TenantLimits{"library": nil})
	b.check(b.addWebhook("library", "all"))
	id := b.submit("library")
	b.env.Now = b.env.Now.Add(-time.Second)
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Suspend(t, id, "")) })
	b.env.Now = b.env.Now.Add(-time.Second)
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) })
	b.wantEvents("all", "[running suspended cancelled]")
}

func TestADeadReceiverKeepsNoCrawlFromStarting(t *testing.T) {
	b := newBookOfTenants(t, 10, nil)
	b.check(b.addWebhook("library", "dead"))
	b.addBacklog("library", "dead", 100_001)
	for due := b.Webhooks.DueBatches(b.env.Now); len(due) > 0; due = b.Webhooks.DueBatches(b.env.Now) { // as the leader does
		b.do(func(s *rules.State, t *rules.Tx) { s.Webhooks.Shelve(t, due["dead"]) })
	}
	var refusal error
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Admit(t, func(a *rules.Admission) {
			_, refusal = a.Submit(rules.Submission{ID: "new", Tenant: "library", Spec: crawl.DefaultSpec()})
		})
	})
	if refusal != nil || b.pending("dead") != 100_002 {
		t.Errorf("with %d events pending: %v", b.pending("dead"), refusal)
	}
}
