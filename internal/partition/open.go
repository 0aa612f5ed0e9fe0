package partition

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/retried"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Open loads the partition of an assignment. A new one costs no I/O.
func Open(ctx context.Context, cfg Config, a *wire.Assignment, clock func() time.Time) (*Partition, error) {
	stored, err := pack.ReadLog(ctx, cfg.Store, a.Head.GetPosition())
	if err != nil {
		return nil, err
	}
	p, err := load(ctx, cfg, a, stored, clock)
	if err != nil {
		return nil, err
	}
	p.table = cfg.Agent.Open(p.crawl, p.token, p.policy(), cfg.Wake)
	p.table.SetEmbedDelay(clock(), p.spec.Politeness.EmbedDelay())
	p.hosts.inheritLongRest(clock(), a.Head.GetPosition().GetLastRequest())
	p.table.SetOwner(p.owner)
	p.table.AllowScouts()
	p.table.Announce(cfg.ExpectTurn)
	if table := p.table; cfg.LookUp != nil && p.token == 1 {
		table.Start(func(host string) {
			cfg.LookUp(host, func(address string) { table.LookedUp(clock(), host, address) })
		})
	}
	p.table.SetIgnoresRobots(!p.permits.obeysRobots())
	return p, nil
}

// load is Open without the gate.
func load(ctx context.Context, cfg Config, a *wire.Assignment, stored *pack.Log, clock func() time.Time) (*Partition, error) {
	position := a.Head.GetPosition()
	p := &Partition{
		common: common{
			cfg:        cfg,
			holding:    holding{crawl: a.Crawl, token: a.Head.Token, lease: fmt.Sprintf("%s/%d", a.Head.PartitionID(), a.Head.Token)},
			assignment: assignment{allowance: newAllowance()}, elsewhere: newElsewhere(a), committed: position,
			counts: &wire.Position{Saved: position.GetSaved(), Failed: position.GetFailed(), Skips: map[string]int64{}, Needs: position.GetNeeds(), Mends: position.GetMends()},
		},
		hosts:     hosts{queue: newQueue()},
		permits:   permits{robots: robotstxt.NewCache(cfg.Memory)},
		lender:    lender{local: newLoan(), loans: map[string]*loan{}},
		results:   results{resumed: position.GetSequence() > 0 || a.Head.Token > 1},
		commitLog: commitLog{state: cfg.Memory.Charge(memory.State, 0)},
	}
	p.connect()
	p.budget.embedWait.waited = time.Duration(position.GetEmbedWaitMs()) * time.Millisecond
	p.budget.embedWait.committed = p.budget.embedWait.waited
	p.budget.limits, p.budget.outages.stalled = newLimits(clock(), position), p.budget.stalled()
	p.counts.Shallower = maps.Clone(position.GetShallower())
	p.tally.countSkips(position.GetSkips())
	p.counts.Warnings, p.counts.Outside = cloneEach(position.GetWarnings()), cloneEach(position.GetOutside())
	p.counts.LeftOut, p.intake.files.settled = cloneEach(position.GetLeftOut()), position.GetLinkedFiles()
	p.counts.SlotUs, p.counts.BrowserUs = position.GetSlotUs(), position.GetBrowserUs()
	p.intake.tiles = tileCount(position.GetTiles())
	p.counts.NoSeedSaved = position.GetNoSeedSaved() || position.GetSaved() == 0
	p.commitLog.log = newLog(stored, a.Head, clock(), cfg.Logged)
	p.half = halfOf(a.Head, stored.Entries)
	entries := logOf(p.half, stored.Entries)
	for _, entry := range entries {
		for _, seed := range entry.Seeds {
			p.addedSeeds, p.addedSeedBytes = append(p.addedSeeds, seed), p.addedSeedBytes+len(seed)
		}
	}
	if err := p.applyAssignment(a); err != nil {
		return nil, err
	}
	mailbox, err := readMailbox(ctx, cfg.Store, entries)
	if err != nil {
		return nil, err
	}
	p.division.mailbox = mailbox
	if err := p.openFrontier(ctx, entries); err != nil {
		return nil, err
	}
	if p.post = frontier.PostOf(p.frontier); p.isDivided() {
		p.division.open(a, entries, stored.Unsealed(a.Head))
	}
	for _, part := range p.durables() {
		p.connect()
		part.Restore(clock(), position, entries)
	}
	p.commitLog.logBytes = p.commitLog.log.size()
	p.commitLog.chargeState()
	return p, nil
}

func (p *Partition) openFrontier(ctx context.Context, entries []*wire.LogEntry) (err error) {
	cfg := frontier.Config{
		Pool: p.cfg.Pool, Memory: p.cfg.Memory, CPU: p.cfg.CPU, Store: p.cfg.Store, NewName: p.cfg.NewName, Wake: p.cfg.Wake,
		Scope: p.terms.Scope, Lists: p.lists, MindDepth: p.spec.Scope.MindsDepth(), Garbled: p.cfg.Garbled, Retry: p.spec.Retry,
		KeepsOutside: seedsBringLinksBack(&p.spec), Part: p.frontierPart(),
	}
	if p.commitLog.log.position.GetSequence() > 0 {
		if len(entries) == 0 {
			return fmt.Errorf("head names no log: %w", pack.ErrDamaged)
		}
		checkpoint, changes := frontierOf(entries)
		p.frontier, err = frontier.Open(ctx, cfg, checkpoint, changes)
		return err
	}
	var seeds []string
	for i, seed := range p.spec.Seeds {
		spelt, err := crawl.SpellSeed(seed)
		if err != nil {
			return fmt.Errorf("seed %d: %w: %w", i, pack.ErrDamaged, err)
		}
		seeds = append(seeds, spelt)
	}
	p.frontier = frontier.New(cfg)
	p.intake.admitSeeds(crawl.SeedEntries(seeds, 0))
	p.intake.admitToRead(retried.Surveys(&p.spec.Retry))
	return nil
}

// Damaged reports whether err means that the crawl's own stored state is
// broken, so that trying again, here or elsewhere, cannot help.
func Damaged(err error) bool {
	return errors.Is(err, pack.ErrDamaged) || errors.Is(err, frontier.ErrDamaged) || errors.Is(err, store.ErrNotFound)
}
