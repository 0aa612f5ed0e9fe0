// Package root makes the decisions of a divided crawl's root. It does no I/O, and takes the time as an argument.
//
// A divided crawl has parts, each of which fetches the domains in a range of buckets and commits to a head of its own.
// Users see only the root's head. After each commit a part reports to the root, which *adopts* the commit:
// it appends the commit's spans to the crawl's archive, and sums the parts' counts (sums.go).
// The answer brings the part its mail (mail.go), its pages under max_pages (grants.go) and its slots (slots.go).
//
// Any report or answer may be lost, repeated or late, and any holder may die. Three rules make that harmless:
//
//   - A part reports only what it has committed, and keeps that until the root has confirmed it.
//   - The root confirms and grants only what it has committed itself. So a new root learns all the rest from the next reports.
//   - All of this happens within one epoch of the ledger. A restored ledger has a prefix of everybody's commits, and all begin again from that.
//
// A split copies a part's head, and both halves begin from that one log. The part keeps the lower half of its buckets, and a new part, whose
// counts begin at zero, gets the rest. A crawl that was not divided is split in the same way, and its own head becomes the root's.
//
// The root's work grows with the parts and their commits, and not with their pages.
package root

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrReport means that a report contradicts itself or those before it. Only a defect can cause that.
var ErrReport = errors.New("the root cannot adopt the report")

// Settings are what the root needs of its assignment.
type Settings struct {
	crawl.Limits
	Version      int64
	LimitVersion int64
	Run          bool
	OnlyCounts   bool // the crawl is cancelled, so no part reports
	Parts        int
	Lists        []*wire.SeedListRef
}

// A Root is not safe for concurrent use. It never changes a message that it was given, or has returned.
type Root struct {
	settings Settings
	opened   time.Time
	heard    map[int32]time.Time  // when each part last reported, even if it had nothing to adopt
	slots    map[int32]*slotClaim // likewise
	stopping time.Time            // since when the crawl is not to run, or zero

	parts    []*part        // by their first buckets
	spans    []*wire.Span   // adopted, and not yet in a commit
	position *wire.Position // as committed

	commits             int64 // that this holder has made
	divisions           int   // how often it has adopted a part with other buckets than before
	archiveBytes        int64 // with all that is adopted
	mailBytes, mailRoom int64
	knowsAllUnder       *int64 // a version of max_pages under which it has had all parts: see freePages
}

// A part is what the root knows of one. Only adopted and committed outlive the root's holder.
type part struct {
	adopted   *wire.AdoptedPart
	taken     *wire.AdoptedPart // into the root's latest commit, which may be on its way
	committed *wire.AdoptedPart

	status        *wire.PartStatus // at the adopted commit, or nil
	filesAllowed  int64            // see allowFiles
	token, number int64            // of the report that had it
	outbox
}

// Open returns a root as its log has left it.
func Open(now time.Time, s Settings, position *wire.Position, log []*wire.LogEntry) *Root {
	r := &Root{opened: now, heard: map[int32]time.Time{}, slots: map[int32]*slotClaim{}, position: position, archiveBytes: position.GetArchiveBytes()}
	r.AllowMail(0)
	latest := map[int32]*wire.AdoptedPart{}
	for _, entry := range log {
		for _, a := range entry.Adopted {
			latest[a.Number] = a
		}
	}
	for a := range maps.Values(latest) {
		r.parts = append(r.parts, &part{adopted: a, taken: a, committed: a})
	}
	if WasWhole(log) {
		whole := &wire.AdoptedPart{Number: 1, EndBucket: wire.AllBuckets, Position: asAdopted(position)}
		r.parts = []*part{{adopted: whole, committed: whole}}
	}
	r.sortParts()
	r.Update(now, s)
	return r
}

// WasWhole reports whether a root's log is still that of the crawl before its first split. The root's next commit must then be a checkpoint.
func WasWhole(log []*wire.LogEntry) bool { return len(log) > 0 && len(log[0].Frontier) > 0 }

func (r *Root) sortParts() {
	slices.SortFunc(r.parts, func(a, b *part) int {
		return cmp.Or(cmp.Compare(a.adopted.FirstBucket, b.adopted.FirstBucket), cmp.Compare(a.adopted.Number, b.adopted.Number))
	})
}

// Update applies a later version of the assignment.
func (r *Root) Update(now time.Time, s Settings) {
	if r.settings = s; s.Run {
		r.stopping = time.Time{}
	} else if r.stopping.IsZero() {
		r.stopping = now
	}
}

func (r *Root) find(number int32) *part {
	if i := slices.IndexFunc(r.parts, func(p *part) bool { return p.adopted.Number == number }); i >= 0 {
		return r.parts[i]
	}
	return nil
}

func numberOf(report *wire.PartReport) int32 { return int32(wire.PartitionID(report.Part).Number()) }

// Adopt takes a report of the root's epoch, unless the root has had a later one.
func (r *Root) Adopt(now time.Time, report *wire.PartReport) error {
	r.heard[numberOf(report)] = now
	r.allowSlots(now, report)
	p := r.find(numberOf(report))
	if report.Position.GetSequence() == 0 || p == nil && r.overlaps(report) || p != nil && !p.precedes(report) {
		return nil
	}
	if p == nil || report.Position.Sequence > p.adopted.Position.Sequence {
		before := beginningOf(report)
		if p != nil {
			before = p.adopted
		}
		spans, err := spansBetween(report.Spans, before.Position.ArchiveBytes, report.Position.ArchiveBytes)
		if err != nil {
			return fmt.Errorf("%w of %s: %w", ErrReport, report.Part, err)
		}
		if r.spans = append(r.spans, spans...); p == nil {
			p = &part{}
			r.parts = append(r.parts, p)
		}
		p.adopted = adoptedAt(report, before)
		r.archiveBytes += report.Position.ArchiveBytes - before.Position.ArchiveBytes
		if report.FirstBucket != before.FirstBucket || report.EndBucket != before.EndBucket {
			r.divisions++
			r.sortParts()
		}
	}
	p.status, p.token, p.number = report.Status, report.Token, report.Number
	r.holdMail(&p.outbox, report)
	r.grant(p)
	r.allowFiles(p)
	return nil
}

// precedes reports whether all that the root has heard of a part is older than a report.
func (p *part) precedes(report *wire.PartReport) bool {
	return cmp.Or(cmp.Compare(p.adopted.Position.Sequence, report.Position.Sequence), cmp.Compare(p.token, report.Token), cmp.Compare(p.number, report.Number)) < 0
}

// overlaps is true of a new part until the root has adopted the split. Until then both halves count the same pending URLs.
func (r *Root) overlaps(report *wire.PartReport) bool {
	return slices.ContainsFunc(r.parts, func(p *part) bool {
		return p.adopted.FirstBucket < report.EndBucket && report.FirstBucket < p.adopted.EndBucket
	})
}

// beginningOf returns a part as it was before its first page. Nothing of it is confirmed yet, so its report has all its spans.
// Their offsets go on from those of the part from which it was split.
func beginningOf(report *wire.PartReport) *wire.AdoptedPart {
	start := report.Position.ArchiveBytes
	if len(report.Spans) > 0 {
		start = report.Spans[0].Start
	}
	return &wire.AdoptedPart{Position: &wire.Position{ArchiveBytes: start}}
}

// spansBetween returns exactly the spans from one offset of a part's archive to another.
func spansBetween(spans []*wire.Span, from, to int64) (between []*wire.Span, _ error) {
	for _, span := range spans {
		if span.Start == from && span.Ref.GetLength() > 0 {
			between, from = append(between, span), from+span.Ref.Length
		}
	}
	if from != to {
		return nil, fmt.Errorf("its spans lead to %d, and its archive ends at %d", from, to)
	}
	return between, nil
}

func adoptedAt(report *wire.PartReport, before *wire.AdoptedPart) *wire.AdoptedPart {
	a := &wire.AdoptedPart{
		Number: numberOf(report), FirstBucket: report.FirstBucket, EndBucket: report.EndBucket,
		Position: asAdopted(report.Position), State: report.State,
	}
	if a.State.GetLimitVersion() == before.GetState().GetLimitVersion() {
		a.Granted = before.GetGranted()
	}
	return a
}

// A view is the parts as they are adopted, or as they are committed.
type view func(*part) *wire.AdoptedPart

func adopted(p *part) *wire.AdoptedPart   { return p.adopted }
func committed(p *part) *wire.AdoptedPart { return p.committed }

// covers reports whether each bucket has exactly one part. Until then some part may exist of which the root knows nothing.
func (r *Root) covers(of view) bool {
	var next int32
	for _, p := range r.parts {
		if a := of(p); a == nil || a.FirstBucket != next {
			return false
		}
		next = of(p).EndBucket
	}
	return next == wire.AllBuckets
}

// Answer returns the answer to a report, whether or not that was adopted.
func (r *Root) Answer(now time.Time, report *wire.PartReport) *wire.PartAnswer {
	answer := &wire.PartAnswer{Epoch: report.Epoch, ArchiveBytes: r.position.GetArchiveBytes(), Saved: r.position.GetSaved(), RanMs: r.position.GetRanMs()}
	answer.Settled = r.position.GetSaved() + r.position.GetFailed()
	if c := r.slots[numberOf(report)]; c != nil && c.token == report.Token {
		answer.SlotsAllowed, answer.SlotsLimit = c.allowed, c.GetLimit()
	}
	answer.OverFrontier = r.isOverFrontier()
	p := r.find(numberOf(report))
	if answer.Others = r.totalsBeside(now, p); p == nil {
		return answer
	}
	answer.Others.ArchiveBytes -= p.adopted.Position.ArchiveBytes
	if failpoint.On("uncommitted-answer") {
		p.committed = p.adopted
	}
	at := p.committed.GetPosition()
	answer.AdoptedSequence, answer.AdoptedBytes, answer.AdoptedSettled = at.GetSequence(), at.GetArchiveBytes(), at.GetSaved()+at.GetFailed()
	answer.Granted, answer.LimitVersion, answer.Short = p.committed.GetGranted(), p.committed.GetState().GetLimitVersion(), r.isShort()
	answer.FilesAllowed = p.filesAllowed
	r.forgetTaken(p)
	answer.ConfirmedBatch, answer.MailHeld = p.outbox.confirmed(), p.outbox.held
	if !report.RefusesMail {
		answer.Mail = r.mailFor(p, report.Taken)
	}
	answer.MailRoom, answer.MailIsFull = r.roomFor(&p.outbox)
	return answer
}

func embedsLeft(at *wire.Position) int64 {
	for _, w := range at.Unfinished {
		if w.Code == string(crawl.WarnEmbedsLeft) {
			return w.Count
		}
	}
	return 0
}

// maxExpiringAt bounds the hosts that an answer names.
const maxExpiringAt = 1024

func (r *Root) totalsBeside(now time.Time, asker *part) *wire.Totals {
	links, embeds, underWay := r.mailUnderWay()
	unsure := underWay || !r.covers(adopted)
	t := &wire.Totals{Parts: int32(r.partCount() - 1), ArchiveBytes: r.archiveBytes, Pending: links, Embeds: embeds, Fetching: unsure, Working: unsure, Own: unsure, Asking: unsure, Sending: unsure}
	t.Halted = !r.covers(adopted)
	for _, p := range r.parts {
		if p == asker {
			continue
		}
		at, s := p.adopted.Position, p.status
		t.Saved, t.Failed = t.Saved+at.Saved, t.Failed+at.Failed
		t.LinkedFiles, t.Tiles = t.LinkedFiles+at.LinkedFiles, t.Tiles+at.Tiles
		if s == nil {
			s = &wire.PartStatus{Fetching: true, Working: true, Own: true, Asking: true, Pending: max(pending(at), 0), Embeds: embedsLeft(at)}
		}
		t.Halted = t.Halted || s.Halted || now.Sub(r.heard[p.adopted.Number]) > silentPart
		t.Sending, t.Asking = t.Sending || !s.Stopped && !s.Released, t.Asking || s.Asking || s.Released
		if t.LinkedFiles += max(s.Files.GetTaken()-at.LinkedFiles, 0); len(t.ExpiringAt) < maxExpiringAt {
			t.ExpiringAt = append(t.ExpiringAt, s.ExpiringAt...)
		}
		t.Pending, t.Embeds = t.Pending+s.Pending, t.Embeds+s.Embeds
		t.Fetching, t.Working, t.Own = t.Fetching || s.Fetching, t.Working || s.Working, t.Own || s.Own
	}
	return t
}

// Adopted returns the parts as the crawl's archive has them.
func (r *Root) Adopted() (parts []*wire.AdoptedPart) {
	for _, p := range r.parts {
		parts = append(parts, p.adopted)
	}
	return parts
}

// Counted takes the URLs that a part of a cancelled crawl has discovered, with its mail.
func (r *Root) Counted(number int32, discovered int64) {
	p := r.find(number)
	p.adopted = proto.CloneOf(p.adopted)
	p.adopted.Position.Discovered = max(p.adopted.Position.Discovered, discovered)
}

// partCount may lack parts that splits have made since the root was assigned.
func (r *Root) partCount() int { return max(r.settings.Parts, len(r.parts)) }

// Heard returns how many parts have reported since a time, and how many the crawl has. A root that is younger has heard of all.
func (r *Root) Heard(since time.Time) (heard, parts int) {
	parts = r.partCount()
	if r.opened.After(since) {
		return parts, parts
	}
	for _, at := range r.heard {
		if at.After(since) {
			heard++
		}
	}
	return heard, parts
}
