package partition

// A host that is postponed leaves memory. Its URLs go back into the frontier, and all that the crawl knows of it goes
// into a note in its record there. Both happen in one step, so a commit has that knowledge in one place or the other.

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxRetryAfter is more than a site can ask for, and bounds the harm of a clock that was ahead if a note does not.
const maxRetryAfter = 15 * time.Minute

// postpone sends a host out of memory, and reports whether it could.
func (p *hosts) postpone(now time.Time, w waiter) bool {
	h := w.host
	pages, ok := w.pagesInHand()
	if !ok || p.queue.hosts[h.name] != h {
		return false
	}
	items := make([]frontier.Item, len(pages))
	for i, t := range pages {
		items[i] = t.item
	}
	note := p.noteOf(now, h, pages)
	if w.Class = h.class(); w.Class == classResting && h.trouble.RunsOut() {
		w.Class, w.Wait = classOverdue, max(w.Wait, h.trouble.OverdueRestEnd(p.triage.troubleTerms()).Sub(now))
	}
	note.RunsOut = w.Class == classOverdue
	encoded, _ := proto.Marshal(note) // Origins are UTF-8.
	if !p.frontier.Postpone(h.name, items, w.Postponement, encoded) {
		return false
	}
	if t := w.lookup; t != nil {
		t.host.lookups = slices.DeleteFunc(t.host.lookups, func(other *task) bool { return other == t })
		p.permits.endLookup(t)
		defer p.hostChanged(now, t.host)
	}
	for _, t := range pages {
		p.drop(t)
	}
	for _, key := range h.tried {
		p.history.noteTriesOf(key, &wire.Tries{})
	}
	p.table.ForgetPace(h.name)
	h.backlog, h.trouble, h.paced = backlog{}, trouble.Host[*task]{}, false
	p.hostChanged(now, h)
	p.table.Leave(now, h.name)
	return true
}

// pagesInHand returns all of a host's tasks but its lookup. It reports false if something is under way that must not be lost.
func (w waiter) pagesInHand() (pages []*task, ok bool) {
	h, lookups := w.host, 0
	pages = slices.Concat(h.pages, h.trouble.Retries)
	if h.spare != nil {
		pages = append(pages, h.spare)
	}
	if t := w.lookup; t != nil {
		if t.lookup.waiting != nil {
			pages = append(pages, t.lookup.waiting)
		}
		if t.host == h && t.lookup.redirects > 0 { // It would begin again after each rest.
			return nil, false
		} else if t.host == h {
			lookups++
		}
	}
	busy := h.tasks != len(pages)+lookups || len(h.visits) > 0 || h.trouble.Probing() || h.unchecked || h.trouble.GivenUp() != ""
	return pages, !busy && !slices.ContainsFunc(pages, func(t *task) bool { return t.checkKey != 0 })
}

func (p *hosts) noteOf(now time.Time, h *host, pages []*task) *wire.PostponedHost {
	note := &wire.PostponedHost{Token: p.token, Line: uint64(h.line), FailsAtRobots: h.trouble.FailsAtRobots(), Tries: map[uint64]*wire.Tries{}}
	if record := h.record(now); worthKeeping(record) {
		note.Trouble = record
	}
	if at := p.table.WaitAt(now, h.name).RetryAt; !at.IsZero() {
		note.RetryAtUnixMs, note.RetryInMs = at.UnixMilli(), max(at.Sub(now).Milliseconds(), 0)+1
	}
	for _, key := range h.tried {
		if tries := p.history.tries[key]; tries != nil {
			note.Tries[key] = tries
		}
	}
	origins := []string{h.sought, h.delayOrigin}
	if next, ok := p.frontier.Peek(h.name); ok {
		origins = append(origins, weburl.Origin(next.URL))
	}
	for _, t := range pages {
		origins = append(origins, weburl.Origin(t.item.URL))
		if t.failures.Failed() || t.unrecorded > 0 {
			note.Tries[digest(t.item.Key())] = t.tries()
		}
	}
	slices.Sort(origins)
	for _, origin := range slices.Compact(origins) {
		if e := p.robots.Get(origin); e != nil && !e.Guessed {
			note.Rules = append(note.Rules, e.Encode())
		}
		if p.history.hasAnswered(origin) {
			note.Answered = append(note.Answered, digest(origin))
		}
	}
	return note
}

// welcomeBack takes in the note of a host that was postponed.
func (p *hosts) welcomeBack(now time.Time, h *host, encoded string) {
	note := &wire.PostponedHost{}
	_ = proto.Unmarshal([]byte(encoded), note) // Only postpone writes it, and the frontier has checked its sum.
	h.returned, h.line = true, frontier.Line(note.Line)
	for key, tries := range note.Tries {
		p.history.noteTriesOf(key, tries)
		h.tried = append(h.tried, key)
	}
	for _, key := range note.Answered {
		p.history.noteAnswerOf(key)
	}
	for _, rules := range note.Rules {
		if e := robotstxt.Decode(rules); e != nil && p.robots.Get(e.Origin) == nil {
			p.robots.Put(e)
		}
		h.sought = rules.Origin
	}
	if note.RetryAtUnixMs != 0 {
		longest := cmp.Or(time.Duration(note.RetryInMs)*time.Millisecond, maxRetryAfter)
		p.table.RetryAfter(now, h.name, now.Add(min(time.UnixMilli(note.RetryAtUnixMs).Sub(now), longest)))
	}
	if note.Trouble != nil && !h.trouble.HasHistory() {
		h.trouble.Resume(now, note, note.Token == p.token, p.triage.troubleTerms())
		p.triage.restorePace(now, h, note.Trouble)
		p.history.noteTrouble(h.name, h.record(now))
	}
}
