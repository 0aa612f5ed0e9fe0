package ledger

import (
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// A Consistency says how a read makes sure that it is up to date. It does so with a barrier: a round of raft, after which this
// coordinator knows every write that was acknowledged before the round began. With each Consistency, a read shows every
// write that was acknowledged before its request began. They differ in what that costs, and in how soon it answers.
type Consistency struct {
	poll       *kv.Poll // nil if each read has a barrier at once
	unshown    bool     // see OrUnshown
	submitting bool     // see Submitting
}

// Latest has a barrier begin at once, for each read. It is the zero Consistency.
var Latest Consistency

// Polling is for one request that changes nothing. Its reads may wait a little longer, so that more requests share a barrier.
// The barrier that checks its token also serves its next read.
func Polling() Consistency { return Consistency{poll: new(kv.Poll)} }

// Hurried is Polling for a request that others of its client wait for, one after another. It does not wait longer.
func Hurried() Consistency { return Consistency{poll: &kv.Poll{Hurried: true}} }

// Submitting is Latest for a request that submits a crawl, but lets the crawl's transaction stand for two barriers.
// Authenticate accepts a token that this coordinator knows, since the transaction checks the token again.
// So the caller must check the token itself before it gives any answer that no transaction has given.
// Admission needs no barrier while it sees room.
func Submitting() Consistency { return Consistency{submitting: true} }

// Synced is for a caller who knows that a barrier has passed since its request began.
// The first read with the result has no barrier. Any further ones are Polling.
func (c Consistency) Synced() Consistency {
	c.poll = new(kv.Poll)
	c.poll.SkipNextSync()
	return c
}

// OrUnshown is for a call that looks a crawl up only to change or delete it. After a bootstrap no crawl can be shown
// until the store has a snapshot, for which only deleting may make room. So such a call finds it anyway, if the store is full.
func (c Consistency) OrUnshown() Consistency {
	c.unshown = true
	return c
}

// SyncedAtFirst is for a reader that may ask again later. The function that it returns yields Synced once, and then c.
func (c Consistency) SyncedAtFirst() func() Consistency {
	var asked atomic.Bool
	return func() Consistency {
		if asked.Swap(true) {
			return c
		}
		return c.Synced()
	}
}
