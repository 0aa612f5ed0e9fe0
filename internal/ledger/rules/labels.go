package rules

// The record of an ended crawl never changes in the ledger, since it may be on its way to the catalog. New labels
// go into a key of their own instead, which readers lay over the record. The leader drops it once the catalog has them.

import (
	"encoding/json"
	"fmt"
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxLabels is for each tenant, whose every list looks at all of them.
const maxLabels = 10_000

// ErrStale says that a retired crawl must be read again, since its labels may have changed.
var ErrStale = fmt.Errorf("%w: the crawl has changed meanwhile", kv.ErrUnavailable)

func (s *State) setLabel(id string, label *wire.Label) {
	if old := s.collections.labels[id]; old != nil {
		s.footprints[old.Tenant] -= bytesPerCrawl + len(old.Labels)
		s.collections.labelled.edit(old.Tenant, id, (*sortedSet).remove)
	}
	if setOrDelete(s.collections.labels, id, label); label != nil {
		s.footprints[label.Tenant] += bytesPerCrawl + len(label.Labels)
		s.collections.labelled.edit(label.Tenant, id, (*sortedSet).add)
	} else {
		s.config.Retirements.Changed(id)
	}
}

// Labels returns, by crawl, those that the catalog lacks: of one tenant, or of all.
func (s *State) Labels(tenant string) map[string]*wire.Label {
	if tenant == "" {
		return maps.Clone(s.collections.labels)
	}
	labels := map[string]*wire.Label{}
	for _, id := range s.collections.labelled[tenant] {
		labels[id] = s.collections.labels[id]
	}
	return labels
}

// Labelled lays a label over a crawl, unless it is nil, and takes the crawl out of a collection that has been deleted.
// The label of a retired crawl must have been read before its record.
func (s *State) Labelled(c Crawl, label *wire.Label) Crawl {
	var labels crawl.Labels
	if label != nil && json.Unmarshal(label.Labels, &labels) == nil {
		c.Spec.SetLabels(labels)
		c.Record = proto.CloneOf(c.Record)
		c.Record.Collection = label.Collection
	}
	if s.collections.byID[c.Record.Collection] == nil {
		c.Spec.Collection = ""
	}
	return c
}

// current returns a crawl that was read earlier with the labels that it has now, or fails with ErrStale.
func (t *Tx) current(c Crawl) (Crawl, error) {
	t.depend(keyLabel + c.ID)
	label := t.collections.labels[c.ID]
	if held := t.crawl(c.ID); held != nil {
		c.Record, c.Spec, c.Head = held.record, t.boundSpec(held), held.head
	} else if label == nil {
		if t.depend(keyCatalog); c.Relabelled != t.catalog.root.GetRelabelled() {
			return c, ErrStale
		}
	}
	return t.Labelled(c, label), nil
}

// Relabel changes the labels of a crawl that was shown as ended. The key is as for Edit, and asked as for mayBeNeeded.
func (t *Tx) Relabel(ended Crawl, key string, asked int64, edit func(*crawl.Spec) error) error {
	var request string
	if key != "" {
		request = olderChange(ended.ID, changeKeyDigest(key))
	}
	if t.isGone(ended.ID) {
		return ErrNoCrawl
	} else if ended.HasChangeKey(key) || t.earlierRequest(request) != "" {
		return nil
	}
	c, err := t.current(ended)
	if err == nil {
		err = edit(&c.Spec)
	}
	if err != nil {
		return err
	}
	tenant := c.Record.Tenant
	if t.collections.labels[c.ID] == nil && len(t.collections.labelled[tenant]) >= maxLabels {
		return fmt.Errorf("%w: the changes to %d of the tenant's ended crawls have yet to reach the store", ErrRefused, maxLabels)
	}
	collection, err := t.collectionID(tenant, c.Spec.Collection)
	if err != nil {
		return err
	}
	if collection != c.Record.Collection {
		t.moveTo(c, collection, asked)
	}
	t.put(keyLabel+c.ID, &wire.Label{Tenant: tenant, Labels: compactJSON(c.Spec.Labels()), Collection: collection})
	t.noteRequest(request, tenant, CrawlIDPrefix(t.env.Now))
	return t.checkFootprint(tenant)
}

// dropLabels is for those that the catalog has now. One that has changed again stays.
func (t *Tx) dropLabels(applied map[string]*wire.Label) {
	for id, label := range applied {
		if proto.Equal(label, t.collections.labels[id]) {
			t.depend(keyLabel + id)
			t.delete(keyLabel + id)
		}
	}
}
