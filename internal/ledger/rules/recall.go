package rules

// Users are shown each crawl's backed-up head, which a coordinator keeps only in memory. One that has restarted
// while the store is away lacks those of the crawls that have changed since, so it learns them from another.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// maxRecalled bounds a request.
const maxRecalled = 500

// Forgotten returns some of the crawls that cannot be shown for lack of their backed-up heads.
func (s *Crawls) Forgotten() *wire.Recollections {
	asked := &wire.Recollections{Group: s.backup.record.GetGroup(), Witnessed: s.backup.revision()}
	if asked.Witnessed == 0 || s.backup.Has(s.keys.loaded) {
		return asked
	}
	for id, c := range s.byID { // in a new order each time
		if s.backedUpHead(c) == nil && len(asked.Crawls) < maxRecalled {
			asked.Crawls = append(asked.Crawls, &wire.Recollection{Crawl: id, Changed: s.keys.stamps[keyHead+id].revision})
		}
	}
	return asked
}

// recalled returns a crawl only if this State has it as the one that asks does.
func (s *Crawls) recalled(all *wire.Recollections, r *wire.Recollection) *crawlState {
	if all.Group != s.backup.record.GetGroup() || all.Witnessed != s.backup.revision() || r.Changed != s.keys.stamps[keyHead+r.Crawl].revision {
		return nil
	}
	return s.byID[r.Crawl]
}

// Recall answers another coordinator's Forgotten, as far as it can.
func (s *Crawls) Recall(asked *wire.Recollections) *wire.Recollections {
	known := &wire.Recollections{Group: asked.Group, Witnessed: asked.Witnessed}
	for _, r := range asked.Crawls {
		c := s.recalled(asked, r)
		if c == nil || s.backedUpHead(c) == nil {
			continue
		}
		head := s.backedUpHead(c)
		r = &wire.Recollection{Crawl: r.Crawl, Changed: r.Changed, Head: head.Head, Last: head.last, Stopped: s.backup.stopping[c.id]}
		for _, h := range c.heads {
			if h.from <= r.Stopped {
				r.AtStop = h.Head
			}
		}
		known.Crawls = append(known.Crawls, r)
	}
	return known
}

// Learn takes another coordinator's Recall, which holds until the backup moves on. It changes the State.
func (s *Crawls) Learn(known *wire.Recollections) {
	for _, r := range known.GetCrawls() {
		c := s.recalled(known, r)
		if c == nil || s.backedUpHead(c) != nil {
			continue
		}
		learnt := []pastHead{{Head: r.Head, last: r.Last, from: known.Witnessed, until: known.Witnessed + 1}}
		if s.backup.setStop(c.id, r.Stopped); r.Stopped != 0 { // Its own is only when the record was last written.
			learnt = append(learnt, pastHead{Head: r.AtStop, last: r.AtStop, from: r.Stopped, until: r.Stopped + 1})
		}
		c.heads = slices.Concat(learnt, c.heads)
		s.queue.wake()
	}
}
