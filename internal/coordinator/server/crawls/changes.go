package crawls

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// This file changes crawls. The answer to a change is held back until the crawl's requests
// follow it. The ledger's word is not enough for that: a holder that is overloaded or cut
// off may not hear of the change in time.

// recentCancel is far longer than a cancel takes to land and be obeyed, even by two clocks.
const recentCancel = time.Minute

// cancelPoll is how often a cancel looks whether the holder has let go.
const cancelPoll = 20 * time.Millisecond

func onChange(verb string, call httpapi.CrawlCall) func(context.Context, httpapi.Caller, *httpapi.CrawlPath) (*httpapi.Reply[api.Crawl], error) {
	return func(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*httpapi.Reply[api.Crawl], error) {
		return httpapi.ReplyWith(call(ctx, caller.Asking(verb), in.ID))
	}
}

type updateCrawlInput struct {
	httpapi.CrawlPath
	Body api.CrawlPatch
}

func (s *Service) updateCrawl(ctx context.Context, caller httpapi.Caller, in *updateCrawlInput) (*httpapi.Reply[api.Crawl], error) {
	err := s.cfg.Limiters.RunCheck(ctx, caller, func() error { return checkPatch(in.Body) })
	if err != nil {
		return nil, err
	}
	content, err := json.Marshal(in.Body)
	if err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(s.PatchCrawl(ctx, caller.Asking(string(content)), in.ID, in.Body))
}

// UpdateCrawl applies edit to a crawl's spec, atomically. It may call edit more than once.
func (s *Service) UpdateCrawl(ctx context.Context, caller httpapi.Caller, id string, edit func(*crawl.Spec) error) (api.Crawl, error) {
	return s.change(ctx, caller, id, s.awaitingHolder(func(ctx context.Context, call *ledger.Call, id, key string) (ledger.Crawl, error) {
		return s.cfg.Ledger.Edit(ctx, call, id, key, edit)
	}))
}

// SuspendCrawl stops a crawl's fetching until it is resumed.
func (s *Service) SuspendCrawl(ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error) {
	return s.changeState(ctx, caller, id, s.awaitingHolder(s.cfg.Ledger.Suspend), crawl.Finished)
}

// ResumeCrawl carries on with a suspended or paused crawl.
func (s *Service) ResumeCrawl(ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error) {
	if err := s.cfg.AdminRules.CheckFeeding(ctx, caller, id); err != nil {
		return api.Crawl{}, err
	}
	return s.changeState(ctx, caller, id, s.cfg.Ledger.Resume, crawl.Finished)
}

// CancelCrawl ends a crawl, and keeps what it has saved.
func (s *Service) CancelCrawl(ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error) {
	if err := s.cfg.AdminRules.CheckFeeding(ctx, caller, id); err != nil { // Its collection shows it once it has ended.
		return api.Crawl{}, err
	}
	return s.changeState(ctx, caller, id, s.cancel, crawl.Finished, crawl.Cancelled)
}

// cancel gives the holder of a large crawl some time to count its links, so that the answer has the final counts.
func (s *Service) cancel(ctx context.Context, call *ledger.Call, id, key string) (ledger.Crawl, error) {
	begin := func(ctx context.Context, call *ledger.Call, id, _ string) (ledger.Crawl, error) {
		if c, _ := s.cfg.Ledger.CachedCrawl(id); c.Record.GetCancelling() {
			defer call.Prepare()() // as below
		}
		if !s.canCommit(id) {
			return s.cfg.Ledger.Cancel(ctx, call, id)
		}
		return s.cfg.Ledger.BeginCancel(ctx, call, id)
	}
	counting, stop := context.WithTimeout(ctx, timing.CountLinksFor)
	defer stop()
	c, err := s.awaitingHolder(begin)(ctx, call, id, key)
	if err != nil || crawl.State(c.Record.State).Ended() {
		return c, err
	}
	for address, _ := ledger.Ask2(s.cfg.Ledger, (*rules.Crawls).Holder, id); address != "" && s.canCommit(id) && wait.Sleep(counting, cancelPoll); {
		address, _ = ledger.Ask2(s.cfg.Ledger, (*rules.Crawls).Holder, id)
	}
	defer call.Prepare()()                    // Whichever call began the cancel has its row in the audit trail.
	return s.cfg.Ledger.Cancel(ctx, call, id) // The requests have stopped already.
}

// canCommit reports whether a crawl's holder reaches the store, as far as is known. No answer waits long for one that does not.
// The ledger's own backup shows a new outage sooner than the workers report it.
func (s *Service) canCommit(id string) bool {
	c, known := s.cfg.Ledger.CachedCrawl(id)
	isStuck := ledger.View(s.cfg.Ledger, func(state *rules.State) bool {
		change, since := state.Backup.LastChange()
		return !state.Backup.HasMark(change) && time.Since(since) > ledger.BackupPatience
	})
	return !isStuck && !s.cfg.Ledger.StoreIsFull() && (!known || !s.cfg.Observer.StoreFailsFor(c))
}

// A write changes one crawl in the ledger, unless a change with the same idempotency key has been made.
type write = func(ctx context.Context, call *ledger.Call, id, key string) (ledger.Crawl, error)

// unended is like Owned.Crawl, but fails for a crawl that has ended. The ledger cannot be left to refuse
// an ended one, since it may no longer have it.
func (s *Service) unended(ctx context.Context, caller httpapi.Caller, id string) (ledger.Crawl, error) {
	c, err := s.cfg.Owned.Crawl(ctx, caller, id)
	if err == nil && crawl.State(c.Record.State).Ended() {
		err = fmt.Errorf("%w: the crawl is %s", ledger.ErrConflict, c.Record.State)
	}
	return c, err
}

func (s *Service) change(ctx context.Context, caller httpapi.Caller, id string, do write) (api.Crawl, error) {
	finder := caller
	finder.Consistency = caller.Consistency.OrUnshown()
	if _, err := s.unended(ctx, finder, id); errors.Is(err, ledger.ErrConflict) && caller.Call.IsRepeat() {
		ended, err := s.Crawl(ctx, caller, id) // What finder has found may have counts that the store lacks.
		if err != nil {
			return ended, err
		}
		return ended, s.awaitStop(ctx, ended)
	} else if err != nil {
		return api.Crawl{}, err
	}
	c, err := do(ctx, caller.Call, id, caller.Key)
	if errors.Is(err, ledger.ErrNoCrawl) { // It has ended meanwhile, and has left the ledger.
		if found, ended := s.unended(ctx, caller, id); errors.Is(ended, ledger.ErrConflict) && caller.Call.IsRepeat() {
			c, err = found, nil
		} else if ended != nil {
			err = ended
		}
	}
	s.cfg.Limiters.ChargeRewrite(caller, httpapi.Writes, c.Record)
	return s.Answer(c, err)
}

// changeState is like change, but answers with the crawl as it is if that has ended in one of the
// accepted states. A user cannot help racing with a crawl's finish, so that is no mistake.
func (s *Service) changeState(ctx context.Context, caller httpapi.Caller, id string, do write, accepted ...crawl.State) (api.Crawl, error) {
	c, conflict := s.change(ctx, caller, id, do)
	if !errors.Is(conflict, ledger.ErrConflict) {
		return c, conflict
	}
	c, err := s.Crawl(ctx, caller, id)
	if err == nil && !slices.Contains(accepted, c.State) {
		return api.Crawl{}, conflict
	}
	s.cfg.Ledger.RestOnCrawl(caller.Call, id)
	if err != nil {
		return c, err
	}
	return c, s.awaitStop(ctx, c)
}

// awaitingHolder returns a write that also waits until the crawl's requests follow it.
func (s *Service) awaitingHolder(do write) write {
	return func(ctx context.Context, call *ledger.Call, id, key string) (ledger.Crawl, error) {
		before := ledger.Ask(s.cfg.Ledger, (*rules.Crawls).Holdings, id)
		if before == nil {
			before = []rules.Holding{{}}
		}
		seized := ledger.Ask(s.cfg.Ledger, (*rules.Crawls).Seized, id)
		c, err := do(ctx, call, id, key)
		if err != nil || failpoint.On("unawaited-change") {
			return c, err
		}
		if crawl.State(c.Record.State) == crawl.Cancelled {
			before[0].Token++ // cancelling raises it, to fence the holder
		}
		written := time.Now()
		asking, cancel := context.WithTimeout(ctx, timing.AwaitHolderFor)
		defer cancel()
		// Under another token, the holder that we know is not the one that matters.
		replaced := func(part rules.Holding) bool {
			return ledger.Ask(s.cfg.Ledger, (*rules.Crawls).Holding, string(part.Partition)).Token != part.Token
		}
		if c.Head.Token != before[0].Token || slices.ContainsFunc(before[1:], replaced) || !s.holdersConfirm(asking, before, c.Version) {
			return c, s.outwaitHolder(ctx, written)
		}
		return c, s.outwaitHolder(ctx, seized) // a former one
	}
}

// AwaitTenant returns once the requests of all a tenant's crawls follow what has been written.
func (s *Service) AwaitTenant(ctx context.Context, tenant string) error {
	written := time.Now()
	asking, cancel := context.WithTimeout(ctx, timing.AwaitHolderFor)
	defer cancel()
	var calls contain.Group
	var seized time.Time
	for id, version := range ledger.Ask(s.cfg.Ledger, (*rules.Crawls).StartedBy, tenant) {
		holdings := ledger.Ask(s.cfg.Ledger, (*rules.Crawls).Holdings, id)
		if at := ledger.Ask(s.cfg.Ledger, (*rules.Crawls).Seized, id); at.After(seized) { // after the holdings, so that no holder slips between them
			seized = at
		}
		calls.Go(func() error {
			if !s.holdersConfirm(asking, holdings, version) {
				return ledger.ErrUnavailable
			}
			return nil
		})
	}
	if calls.Wait() != nil && written.After(seized) {
		return s.outwaitHolder(ctx, written)
	}
	return s.outwaitHolder(ctx, seized)
}

// outwaitHolder returns once a holder that cannot be asked follows what was written by then. Even a dead holder may have borrowers.
func (s *Service) outwaitHolder(ctx context.Context, written time.Time) error {
	if left := time.Until(written.Add(timing.AwaitHolderFor)); left > 0 && !wait.Sleep(ctx, left) {
		return ledger.ErrUnavailable
	}
	return s.cfg.Ledger.AwaitRides(ctx, written)
}

// holdersConfirm reports whether the holders of a crawl's partitions say in time that they follow a version. A root makes no requests, and is not asked.
func (s *Service) holdersConfirm(ctx context.Context, holdings []rules.Holding, version int64) bool {
	var calls contain.Group
	for _, h := range holdings {
		if h.Address != "" && (h.Partition.IsPart() || len(holdings) == 1) {
			calls.Go(func() error {
				request := &rpc.AwaitOrdersRequest{Crawl: string(h.Partition), Version: version}
				_, err := rpc.NewLenderClient(s.cfg.Network.Conn(h.Address)).AwaitOrders(ctx, request)
				return err
			})
		}
	}
	return calls.Wait() == nil
}

// awaitStop holds back the answer to a repeated cancel. It may be the first answer that
// the user gets, and the ledger no longer says which worker to ask.
func (s *Service) awaitStop(ctx context.Context, c api.Crawl) error {
	if c.State == crawl.Cancelled && c.StartedAt != nil && time.Since(*c.FinishedAt) < recentCancel && !failpoint.On("unawaited-stop") {
		return s.outwaitHolder(ctx, time.Now())
	}
	return nil
}
