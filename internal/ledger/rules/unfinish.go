package rules

// A crawl is shown as running until the backup has its finish, and a crawl that is shown as running
// can be changed. Such a change takes the finish back, and so acts as if it had come just before the last commit.

import (
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// hasEndedForGood is false while a crawl could yet need its log or its seeds.
func (s *Crawls) hasEndedForGood(c *crawlState) bool {
	return c.state().Ended() && s.backup.Has(s.backup.stopping[c.id])
}

// unfinished returns a finished crawl as if it were running, or nil if any coordinator may have shown the finish.
// One that has not seen it happen cannot know, since the record may have been written again.
func (s *Crawls) unfinished(t *Tx, c *crawlState) *crawlState {
	finished := s.backup.stopping[c.id]
	if c.state() != crawl.Finished || finished <= s.keys.loaded || s.backup.Has(finished) {
		return nil
	}
	t.depend(BackupKey)
	running := *c
	running.settings = new(*c.settings)
	running.record = proto.CloneOf(c.record)
	running.record.State, running.record.Reason = string(crawl.Running), ""
	running.record.Finished = 0
	return &running
}

// unconcluded takes what a finish has counted out of the head of a crawl that is no longer finished.
func unconcluded(record *wire.CrawlRecord, head *wire.Head) *wire.Head {
	if head.GetUnconcluded() == nil || crawl.State(record.State) == crawl.Finished {
		return head
	}
	head = copyHead(head)
	head.Position, head.Unconcluded = head.Position.Concluded(head.Unconcluded), nil
	return head
}

// takeFinishBack undoes what followed from a crawl's finish, and returns the state that users know.
func (s *Crawls) takeFinishBack(t *Tx, c *crawlState, next *wire.CrawlRecord) crawl.State {
	for _, name := range s.webhooks.ofCrawl[c.id] {
		if crawl.State(s.webhooks.events[name].State) == crawl.Finished {
			t.delete(keyEvent + name)
		}
	}
	if !crawl.State(next.State).Ended() && next.Schedule != "" { // An end is noted anyway.
		s.schedules.noteRunEnded(t, c.id, next, nil)
	}
	return crawl.Running
}

// IsWithdrawn reports whether an event is no longer to be sent.
func (s *Crawls) IsWithdrawn(event *wire.Event) bool {
	return s.webhooks.events[eventName(event)] == nil
}
