package partition

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/rendering"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// A PendingCommit is the partition's next commit. Its steps are Prepare, Write, the upload
// of the pack, the ledger's transaction, and Partition.Committed.
type PendingCommit struct {
	log       *log
	commit    *wire.Commit
	changes   changes
	hosts     *wire.HostHistory
	redirects *wire.Redirects
	cookies   []*wire.SiteCookies
	robots    []*wire.RobotsRules
	novelty   []byte
	held      *wire.HeldLinks
	notes     *wire.BacklogNotes
	renders   *rendering.Commit
	store     store.Store
	sweep     *wire.Sweep
	adopted   []*wire.AdoptedPart
	part      *wire.PartState
	mail      pendingMail
	frontier  *frontier.PendingCommit // nil if the position stays
	keep      int                     // pieces of the log
	landed    bool                    // the partition's mu guards it
	written
}

// written is what a commit's later steps have made.
type written struct {
	data    []byte // the frontier's, from Prepare
	pieces  []piece
	spans   spanList
	moved   spanList
	shelves []*wire.Shelf // all, if it adds any
	own     *Section
	added   []*wire.Span

	looseBytes int64 // of its extent's entries
}

// A Section is the records that a commit stored itself, and the span that they became.
type Section struct {
	Span    *wire.Span
	Records []pack.Run
}

// BeginCommit takes everything that is uncommitted, or returns nil if there is nothing
// to commit. A commit that gives the partition up also closes the partition.
func (p *Partition) BeginCommit(now time.Time) *PendingCommit {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.departure.closed {
		return nil
	}
	p.budget.discountOutages(now)
	c := &PendingCommit{log: p.commitLog.log, store: p.cfg.Store, renders: &rendering.Commit{}, commit: &wire.Commit{Crawl: p.crawl, Token: p.token, Version: p.version}}
	if p.departure.checkEnding(now) && !p.departure.savesFirst() {
		c.commit.Ending, c.commit.Reason = p.departure.ending()
		c.commit.Successor = p.departure.handOver.successor
		if c.commit.Ending == wire.Ending_FINISH {
			c.commit.Conclusion = p.carryover.finish()
		} else {
			p.lender.failOpenPosts(now)
		}
		if gate.RestsLong(p.spec.Politeness.Delay()) {
			p.commitLog.changes.results++ // The next holder needs LastRequest.
		}
		p.departure.closed = true
		p.cfg.Wake()
	}
	var known int64 // URLs that the frontier may not have come to
	if p.departure.closed && (!p.run || c.commit.Ending == wire.Ending_FINISH) {
		known = p.departure.listedURLs()
	}
	if p.intake.rereads.Changed() || known > p.commitLog.log.position.GetDiscovered() {
		p.commitLog.changes.results++
	}
	if !p.departure.hasResults() && (p.departure.closed && p.departure.releases() || len(p.commitLog.changes.moved) == 0 && !p.frontier.Stats().Dirty && !p.commitLog.log.aged(now)) {
		// Only the answer to a commit tells a crawl that waits for sealing when it may go on.
		if !p.departure.closed && !p.commitLog.awaitsSealing {
			return nil
		}
		return c
	}

	p.departure.commits.began, c.keep = now, p.commitLog.log.keep(now)
	if failpoint.On("links-in-next-commit") && p.departure.closed {
		p.intake.lateLinks.follow()
	}
	c.frontier = p.frontier.BeginCommit(c.keep == 0)
	if failpoint.On("links-in-next-commit") {
		p.intake.lateLinks.follow()
	}
	c.changes, p.commitLog.changes = p.commitLog.changes, changes{}
	if c.frontier.Checkpoint {
		c.keep, c.changes.seeds = 0, slices.Clone(p.addedSeeds)
	}
	if n := c.frontier.Refused.Count; n > 0 {
		p.counts.Skips[string(crawl.SkipScope)] += n
	}
	p.intake.noteLeftOut(c.frontier.Refused.ByHost, c.frontier.Refused.File)
	for _, seed := range c.frontier.DeadEnds {
		p.tally.warn(crawl.WarnSeedLeadsNowhere, 1, seed)
	}
	for _, part := range p.commitLog.durables {
		part.Take(c)
	}
	discovered := max(p.chains.discovered(c.frontier.Discovered), known)
	c.commit.Position = &wire.Position{
		Sequence:      p.commitLog.log.position.GetSequence() + 1,
		Saved:         p.counts.Saved,
		Failed:        p.counts.Failed,
		Discovered:    discovered,
		Skips:         maps.Clone(p.counts.Skips),
		Warnings:      cloneEach(p.counts.Warnings),
		Unfinished:    p.carryover.unfinished(),
		Outside:       cloneEach(p.counts.Outside),
		LeftOut:       cloneEach(p.counts.LeftOut),
		LinkedFiles:   p.intake.files.settled,
		Tiles:         int64(p.intake.tiles),
		CountsLate:    c.frontier.Uncounted || discovered < p.departure.listedURLs(),
		Needs:         p.counts.Needs,
		Shallower:     p.intake.shallowerWays(),
		Mends:         p.counts.Mends,
		Unsaved:       p.carryover.backlog.notes.unsaved,
		NoSeedSaved:   p.counts.NoSeedSaved,
		EmbedWaitMs:   max(p.budget.embedWait.waited, 0).Milliseconds(),
		LastRequest:   p.hosts.lastRequest(now),
		SeedsRead:     c.frontier.SeedsRead,
		RanMs:         p.budget.limits.commit(now).Milliseconds(),
		SlotUs:        p.counts.SlotUs,
		BrowserUs:     p.counts.BrowserUs,
		FrontierBytes: c.frontier.StoredBytes,
	}
	if failpoint.On("links-at-the-end") && p.frontier.Stats().Exhausted {
		p.intake.lateLinks.follow()
	}
	p.cfg.Wake() // it may have been throttled
	return c
}

// Ends reports whether the commit takes the partition from its holder.
func (c *PendingCommit) Ends() bool { return c.commit.Ending != wire.Ending_KEEP }

// OnlyReleases reports whether it releases the partition and stores nothing, so that Write needs no pack.
func (c *PendingCommit) OnlyReleases() bool {
	return c.commit.Ending == wire.Ending_RELEASE && c.commit.Position == nil
}

// Section returns the records that Write added to its pack, if they made one span.
func (c *PendingCommit) Section() *Section { return c.own }

// Move has the next commit put stored copies in the places of committed spans.
func (p *Partition) Move(copies []*wire.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.commitLog.changes.moved = append(p.commitLog.changes.moved, copies...)
}

// Prepare stores what the frontier needs stored. It may be repeated after an error.
func (c *PendingCommit) Prepare(ctx context.Context) (err error) {
	if err := c.renders.Prepare(ctx, c.store); err != nil {
		return err
	}
	if c.frontier != nil {
		c.data, err = c.frontier.Finish(ctx)
	}
	return err
}

// Size is about how much Write adds to a pack beside records.
func (c *PendingCommit) Size() int64 { return c.looseBytes + int64(len(c.data)) + c.mail.bytes }

// Records returns those that are yet to be stored.
func (c *PendingCommit) Records() []pack.Run { return c.changes.records }

// WriteExtent puts the records into an extent, so that Write adds only their entries to its pack.
func (c *PendingCommit) WriteExtent(w *pack.Writer) {
	c.changes.spans = append(c.changes.spans, w.Extent(c.changes.records)...)
	c.changes.records, c.looseBytes = nil, c.changes.bytes-w.Size()
}

// Write adds the sections to a pack, and returns what to send to the ledger once
// that is stored.
func (c *PendingCommit) Write(w *pack.Writer) *wire.Commit {
	position := c.commit.Position
	if position == nil {
		return c.commit
	}
	spilled, fresh := c.renders.Objects()
	fresh = slices.Concat(fresh, c.frontier.Fresh)
	position.ArchiveBytes, position.EntryBytes = c.log.position.GetArchiveBytes(), c.log.position.GetEntryBytes()
	var added []*wire.Span
	own := w.Records(c.changes.records)
	for _, span := range slices.Concat(w.Place(c.changes.spans), own) {
		added = append(added, &wire.Span{Start: position.ArchiveBytes, Ref: span.Ref, Entries: span.Entries, Continued: span.Continued})
		if failpoint.On("drop-entries") {
			added[len(added)-1].Entries = nil
		}
		position.ArchiveBytes += span.Ref.Length
		position.EntryBytes += span.Entries.GetLength()
		fresh = pack.AppendObjects(fresh, span)
	}
	position.Spans = c.log.position.GetSpans() + int64(len(added))
	if len(own) == 1 {
		c.own = &Section{added[len(added)-1], c.changes.records}
	}
	c.changes.records, c.added = nil, added
	c.spans, c.moved = c.log.spans.with(added), c.log.moved.with(c.changes.moved)
	for _, span := range c.changes.moved {
		fresh = append(fresh, span.Ref.Object)
	}

	entry := &wire.LogEntry{
		Sequence: position.Sequence, Frontier: c.data, Objects: slices.Concat(c.frontier.Objects, spilled), ObjectShelves: c.frontier.Shelves,
		Novelty: c.novelty, Adopted: c.adopted, Part: c.part, Held: c.held, BacklogNotes: c.notes,
		Spans: added, Moved: c.changes.moved, Seeds: c.changes.seeds, Robots: c.robots, Hosts: c.hosts, Cookies: c.cookies, Redirects: c.redirects, Renders: c.renders.Entry, Sweep: c.sweep,
	}
	fresh = append(fresh, c.mail.write(w, entry, c.keep == 0)...)
	if c.keep == 0 {
		spans := c.spans.all()
		if c.moved.count > 0 {
			if !failpoint.On("checkpoint-forgets-moves") {
				pack.Move(spans, c.moved.all())
			}
			c.spans, c.moved = spanList{}.with(spans), spanList{}
		}
		pack.Checkpoint(entry, spans, c.log.sealedBytes)
		if entry.Shelves = c.log.shelves; pack.Shelve(w, entry, shelfSpans) {
			c.spans, c.shelves = spanList{}.with(entry.GapSpans).with(entry.Spans), entry.Shelves
		}
	}
	encoded, err := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}})
	if err != nil {
		panic(err) // only a string that is not UTF-8 can cause it, and neither URLs nor cookies can be such
	}
	c.pieces = c.log.write(w, c.keep, encoded)
	for _, piece := range c.pieces {
		position.Log = append(position.Log, piece.ref)
	}

	c.commit.Generation = pack.Generation(position.Log[c.keep].Object)
	for _, name := range fresh {
		if c.adopted == nil { // What a root adopts may be of any age, since its part holds that until the root has committed.
			c.commit.Generation = min(c.commit.Generation, pack.Generation(name))
		}
	}
	position.Added = pack.Added(fresh, position.Log)
	c.boundGenerations(entry)
	return c.commit
}

// boundGenerations records which generations the log can keep alive, so that the
// garbage collector knows even if it does not, or cannot, read it.
func (c *PendingCommit) boundGenerations(entry *wire.LogEntry) {
	position := c.commit.Position
	position.OldestGeneration = math.MaxInt64
	if c.keep > 0 {
		position.OldestGeneration, position.NewestGeneration = c.log.position.OldestGeneration, c.log.position.NewestGeneration
	}
	names := (&pack.Log{Entries: []*wire.LogEntry{entry}}).Objects(&wire.Head{Position: position})
	for _, shelf := range slices.Concat(entry.Shelves, entry.ObjectShelves) {
		names = append(names, pack.Name(shelf.OldestGeneration, ""), pack.Name(shelf.NewestGeneration, ""))
	}
	for _, span := range entry.Moved {
		names = append(names, span.Ref.Object)
	}
	for _, name := range names {
		generation := pack.Generation(name)
		position.OldestGeneration = min(position.OldestGeneration, generation)
		position.NewestGeneration = max(position.NewestGeneration, generation)
	}
}

// Committed tells the partition that the ledger has accepted a commit, and what
// is sealed by now.
func (p *Partition) Committed(now time.Time, c *PendingCommit, result *wire.CommitResult) {
	l := p.commitLog.log
	l.committed(now, c, result)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.commitLog.fillsQuotaShare() {
		p.cfg.Wake()
	}
	c.landed, p.commitLog.isOverdue, p.quotaShare = true, false, result.GetQuotaShare()
	if c.commit.Position != nil {
		p.committed = c.commit.Position
		p.departure.commits.landed(now)
		p.division.landed(c)
	}
	if p.intake.noteCommitted(p.committed); !p.intake.rereads.Idle(p.frontier.Stats()) {
		p.cfg.Wake()
	}
	rendersDue := !p.departure.closed && p.intake.renders.Committed(c.renders)
	if rendersDue || p.departure.handOver.wanted || p.commitLog.awaitsSealing || p.tally.failureBytes > freeFailureBytes {
		p.cfg.Wake()
	}
	p.tally.failureBytes -= c.changes.failureBytes
	if !p.departure.closed { // Free may have given the memory back.
		p.commitLog.logBytes = l.size()
		p.commitLog.chargeState()
		sealable := l.spans.count - l.gapSpans
		tooMany := sealable > maxUnsealedSpans || sealable > unsealedSpansOverBudget && p.cfg.Memory.OverBudget()
		p.commitLog.awaitsSealing = tooMany && !p.isDivided() // Only its root is sealed.
	}
}
