package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// bytesPerRecalled is what a recalled crawl costs apart from its encoding.
const bytesPerRecalled = 320

// recall is the crawls that a mirror has lately seen retired, so that to list or
// read them needs no store. They stay encoded: that is small, and the garbage
// collector does not look inside.
//
// It is never out of date, because a retired crawl changes only by its deletion,
// which passes through the same mirror. A mirror that is loaded afresh may have
// missed some, and so starts with nothing.
//
// Every retired crawl that it lacks has an id at or below the floor of its lists.
type recall struct {
	limitBytes, usedBytes int64

	crawls map[string]*recalled
	queue  []*recalled // in the order of retirement; a deleted one keeps its place
	lists  sortedSets[listKey]

	unseen  string             // the newest that was retired before the mirror was loaded
	dropped map[listKey]string // the newest of each list for which there was no more room
}

type recalled struct {
	id   string
	list listKey // its tenant and state
	data []byte  // a wire.RetiredCrawl
}

func newRecall(limitBytes int64) *recall {
	return &recall{limitBytes: limitBytes, crawls: map[string]*recalled{}, lists: sortedSets[listKey]{}, dropped: map[listKey]string{}}
}

func (r *recall) floor(list listKey) string { return max(r.unseen, r.dropped[list]) }

// noteLeaving comes before a crawl's record or head is deleted. The two go in one
// revision, together with the mark of a deletion if that is the cause, in any order.
func (s *state) noteLeaving(id string) {
	if c := s.crawls[id]; c != nil && c.record != nil && c.head != nil && s.deleted[id] == nil {
		s.recall.add(id, s.retiredCrawl(c))
	}
}

func (r *recall) add(id string, retired *wire.RetiredCrawl) {
	data, err := proto.Marshal(retired)
	c := &recalled{id, listKey{retired.Record.Tenant, crawl.State(retired.Record.State)}, data}
	if err != nil { // the store has it, in any case
		r.drop(c)
		return
	}
	r.crawls[id], r.queue = c, append(r.queue, c)
	for _, list := range c.list.wider() {
		r.lists.edit(list, id, (*sortedSet).add)
	}
	for r.usedBytes += bytesPerRecalled + int64(cap(data)); r.usedBytes > r.limitBytes; {
		oldest := r.queue[0]
		r.queue[0], r.queue = nil, r.queue[1:]
		r.usedBytes -= bytesPerRecalled + int64(cap(oldest.data))
		if r.crawls[oldest.id] != nil {
			r.drop(oldest)
		}
	}
}

// drop leaves a crawl to the store.
func (r *recall) drop(c *recalled) {
	r.remove(c.id)
	for _, list := range c.list.wider() {
		r.dropped[list] = max(r.dropped[list], c.id)
	}
}

func (r *recall) remove(id string) {
	if c := r.crawls[id]; c != nil {
		delete(r.crawls, id)
		for _, list := range c.list.wider() {
			r.lists.edit(list, id, (*sortedSet).remove)
		}
	}
}

// Recall returns the encoded wire.RetiredCrawl of a crawl that this coordinator still
// remembers, or nil. It is as new as the coordinator's last read.
func (l *Ledger) Recall(id string) (data []byte) {
	l.mirror.view(func(s *state) {
		if c := s.recall.crawls[id]; c != nil {
			data = c.data
		}
	})
	return data
}

// RecallPage is Recall for the newest that match, one more than a page of them. Only the
// store knows what else matches at or below the floor. Without a floor nothing does.
func (l *Ledger) RecallPage(query Query) (crawls map[string][]byte, floor string) {
	crawls = map[string][]byte{}
	list := listKey{query.Tenant, query.State}
	l.mirror.view(func(s *state) {
		for _, id := range s.recall.lists[list].last(query.Limit+1, query.Before) {
			crawls[id] = s.recall.crawls[id].data
		}
		floor = s.recall.floor(list)
	})
	return crawls, floor
}
