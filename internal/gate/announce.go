package gate

import "time"

// behindAfter is for how long a turn may be due and not taken, before its crawl counts as held back by something other than its rests.
const behindAfter = 100 * time.Millisecond

// An Announcement describes a table's next turn at a host. The zero one takes the last one back.
type Announcement struct {
	At             time.Time
	BeginsWithPage bool
}

// Announce has the table say when its next turn at a host will begin, so that a connection can be ready by then.
// expect may be nil. It must not block or call back.
func (t *Table) Announce(expect func(host string, next Announcement)) {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	t.expect = expect
}

// announce is for an entry that has been queued until then. A crawl that lacks slots would let its connections wait in vain.
func (e *entry) announce(at, until instant) {
	t := e.table
	if t.expect == nil || len(e.ends) == 0 {
		return
	}
	isBehind := min(t.ticketed.next(), t.warm.next(), t.cold.next()) < at-behindAfter
	if until == never || until <= at || isBehind || !e.exclusive && len(e.tickets()) == 0 {
		until = 0
	}
	isPage := until != 0 && e.embeds == 0
	if until == e.announced && isPage == e.announcedPage {
		return
	}
	if e.announced, e.announcedPage = until, isPage; until == 0 {
		t.expect(e.host, Announcement{})
	} else {
		t.expect(e.host, Announcement{t.agent.clock.time(until), isPage})
	}
}
