package rules

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// hidesStop reports whether a crawl that has finished or paused is still shown as running. A pause
// waits only for the commits before it, since crawls are also paused for a full store, which can back up nothing.
func (s *Crawls) hidesStop(c *crawlState) bool {
	stopped := s.backup.stopping[c.id]
	if s.backup.Has(stopped) {
		return false
	}
	// Without a backed-up head readers must wait, as an earlier epoch may have shown the state.
	head := s.backedUpHead(c)
	return head != nil && (c.state() == crawl.Finished || slices.ContainsFunc(c.heads, func(h pastHead) bool {
		return h.from <= stopped && h.GetPosition().GetSequence() > head.GetPosition().GetSequence()
	}))
}

// othersMayHideStop reports whether a stopped crawl may be shown as running, now or once the backup moves on,
// by a head that this coordinator has missed, as it does in a restart.
func (s *Crawls) othersMayHideStop(c *crawlState) bool {
	stopped := s.backup.stopping[c.id]
	if s.backup.Has(stopped) || s.backedUpHead(c) != nil {
		return false
	}
	// Until an epoch has been backed up, its record is the one that opened it. Its first snapshot
	// will have every stop before that, and nothing of those crawls is shown until then.
	return s.backup.revision() > 0 || stopped > s.keys.stamps[BackupKey].revision
}

// hiddenStops counts the stopped crawls that any coordinator may show as running: by tenant, and all under "". They
// keep their places, or users would be shown more running crawls than a limit allows.
func (s *Crawls) hiddenStops() map[string]int {
	if s.backup.record == nil {
		return nil
	}
	counts := map[string]int{}
	for id := range s.backup.stopping {
		if !s.StopIsShown(id) {
			counts[s.byID[id].record.Tenant]++
			counts[""]++
		}
	}
	return counts
}

// backedUpHead returns nil if this State never saw the backed-up head, or has dropped it.
func (s *Crawls) backedUpHead(c *crawlState) *pastHead {
	i := c.headAt(s.backup.revision())
	if i < 0 {
		return nil
	}
	return &c.heads[i]
}

// shownRecord says that a crawl is running until the commit that finished or paused it is backed up.
func (s *Crawls) shownRecord(c *crawlState) *wire.CrawlRecord {
	if !s.hidesStop(c) {
		return c.record
	}
	record := proto.CloneOf(c.record)
	record.State, record.Reason, record.Finished = string(crawl.Running), "", 0
	return record
}

// shownFiles returns the files that a shown head counts as sealed.
func (s *Crawls) shownFiles(id string, head *wire.Head) []*wire.SealedFile {
	files := s.storage.files[id]
	unsealed := func(file *wire.SealedFile) bool { return !pack.IsSealed(head, file.Start) }
	if slices.ContainsFunc(files, unsealed) {
		return slices.DeleteFunc(slices.Clone(files), unsealed)
	}
	return files
}

// shownList returns the ids of the newest crawls whose shown records match, one more than a page.
func (s *Crawls) shownList(query Query) sortedSet {
	ids := slices.Clone(s.lists[listKey{query.Tenant, query.State}].last(query.Limit+1+len(s.backup.stopping), query.Before))
	for id := range s.backup.stopping {
		c := s.byID[id]
		hidden := s.hidesStop(c)
		switch {
		case hidden && query.State == c.state():
			ids.remove(id)
		case query.State != crawl.Running || query.Tenant != "" && query.Tenant != c.record.Tenant:
		case hidden || s.othersMayHideStop(c): // In the second case, reading it makes the list wait.
			ids.add(id)
		}
	}
	return ids.last(query.Limit+1, query.Before)
}

// Showable reports whether a crawl can be described without waiting for the backup. One
// that was just cancelled is worth the wait, because users take its counts for final.
func (s *Crawls) Showable(id string) bool {
	c := s.byID[id]
	if c == nil {
		return true
	}
	head := s.backedUpHead(c)
	return head != nil && (c.state() != crawl.Cancelled || samePosition(head.Position, c.head.Position))
}

// StopIsShown is false while a crawl that has finished or paused may still be shown as running.
func (s *Crawls) StopIsShown(id string) bool {
	c := s.byID[id]
	return c == nil || !s.hidesStop(c) && !s.othersMayHideStop(c)
}
