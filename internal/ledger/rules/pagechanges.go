package rules

// This file has the event page.changed. Nobody knows what a crawl has changed until it has been indexed. So the transaction
// that ends the crawl leaves an *uncounted* event, and one later transaction replaces that with a real event, or with none.

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// PageChanged is the name of the event. A webhook gets it only if it names it.
const PageChanged = "page.changed"

func (s *Webhooks) setUncounted(id string, event *wire.Event) {
	if old := s.uncounted[id]; old != nil {
		s.toCount.edit(old.Tenant, id, (*sortedSet).remove)
	}
	if setOrDelete(s.uncounted, id, event); event != nil {
		s.toCount.edit(event.Tenant, id, (*sortedSet).add)
	}
}

// IsAwaited reports whether one of an event's webhooks still exists.
func (s *Webhooks) IsAwaited(event *wire.Event) bool {
	return slices.ContainsFunc(event.Waiting, func(id string) bool { return s.byID[id].Webhook != nil })
}

// putUncounted takes the event of a crawl's new state.
func (s *Webhooks) putUncounted(t *Tx, state *wire.Event, collection string) {
	if !crawl.State(state.State).Ended() || collection == "" {
		return
	}
	event := proto.CloneOf(state)
	event.Version, event.CollectionId, event.Waiting = state.Version+1, collection, nil
	for _, hook := range s.webhooksOf(t, state.Tenant) {
		if slices.Contains(hook.Events, PageChanged) {
			event.Waiting = append(event.Waiting, hook.Id)
		}
	}
	if event.Waiting != nil {
		t.put(keyUncounted+event.Crawl, event)
	}
}

// Uncounted returns the events whose pages can be counted, in no order. Nobody may change them.
func (s *Webhooks) Uncounted() []*wire.Event {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.uncounted)), func(e *wire.Event) bool { return !s.crawls.isOver(e.Crawl) })
}

// NoteCount sends an uncounted event on its way, or forgets it if there are no pages. It does nothing if that has been done.
func (s *Webhooks) NoteCount(t *Tx, uncounted *wire.Event, pages int64) {
	if t.depend(keyUncounted + uncounted.Crawl); !proto.Equal(s.uncounted[uncounted.Crawl], uncounted) {
		return
	}
	t.delete(keyUncounted + uncounted.Crawl)
	event := proto.CloneOf(uncounted)
	event.At, event.Pages, event.Collection = max(event.At, t.env.Now.UnixNano()), pages, s.collections.record(event.CollectionId).GetName()
	if pages > 0 && event.Collection != "" && s.IsAwaited(event) {
		t.put(keyEvent+eventName(event), event)
	}
}

// isOver reports whether a crawl has ended, and its end can no longer be taken back.
func (s *Crawls) isOver(id string) bool { return s.byID[id] == nil || s.hasEndedForGood(s.byID[id]) }

func (s *Collections) record(id string) *wire.CollectionRecord { return s.byID[id] }
