package rules

// The record of an ended crawl never changes in the ledger, since it may be on its way to the catalog. New labels
// go into a key of their own instead, which readers lay over the record. The leader drops it once the catalog has them.

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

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

// Relabel changes the labels of a crawl that was shown as ended. The key is as for Edit.
// Its retries move with it. It fails with ErrStale unless it is given those that have retired.
func (t *Tx) Relabel(ended Crawl, retries []Crawl, key string, edit func(*crawl.Spec) error) error {
	var request string
	if key != "" {
		request = olderChange(ended.ID, changeKeyDigest(key))
	}
	if t.isGone(ended.ID) || ended.Kept != nil {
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
		if err := t.moveRetries(c, retries, collection); err != nil {
			return err
		}
	}
	t.putLabel(c, collection)
	t.noteRequest(request, tenant, CrawlIDPrefix(t.env.Now))
	return t.checkFootprint(tenant)
}

// putLabel gives an ended crawl the labels of its spec, whose collection has this id.
func (t *Tx) putLabel(c Crawl, collection string) {
	if collection != c.Record.Collection {
		t.moveTo(c, collection)
	}
	t.put(keyLabel+c.ID, &wire.Label{Tenant: c.Record.Tenant, Labels: compactJSON(c.Spec.Labels()), Collection: collection})
}

func (t *Tx) moveRetries(c Crawl, read []Crawl, collection string) error {
	t.depend(keyDependents + c.Record.Tenant)
	for _, id := range t.Retries(c.ID) {
		if t.isGone(id) {
			continue
		} else if running, err := t.unended(id); err == nil {
			spec := running.spec
			spec.Collection = c.Spec.Collection
			record := WithSpec(running.record, spec)
			record.Collection = collection
			t.noteMoving(running, record)
			t.putCrawl(id, record, running.head)
			continue
		}
		retry := Crawl{ID: id}
		if i := slices.IndexFunc(read, func(r Crawl) bool { return r.ID == id }); i >= 0 {
			retry = read[i]
		} else if !t.HasCrawl(id) {
			return ErrStale
		}
		retry, err := t.current(retry)
		if err != nil {
			return err
		}
		retry.Spec.Collection = c.Spec.Collection
		t.putLabel(retry, collection)
	}
	return nil
}

// CheckUnmoved fails with ErrStale if a crawl may have left the collection in which it was read.
func (t *Tx) CheckUnmoved(read Crawl) error {
	now, err := t.current(read)
	if err == nil && now.Record.Collection != read.Record.Collection {
		return ErrStale
	}
	return err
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
