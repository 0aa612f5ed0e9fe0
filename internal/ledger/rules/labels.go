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

func (s *Collections) setLabel(id string, label *wire.Label) {
	if old := s.labels[id]; old != nil {
		s.footprints.charge(old.Tenant, -(bytesPerCrawl + len(old.Labels)))
		s.labelled.edit(old.Tenant, id, (*sortedSet).remove)
	}
	if setOrDelete(s.labels, id, label); label != nil {
		s.footprints.charge(label.Tenant, bytesPerCrawl+len(label.Labels))
		s.labelled.edit(label.Tenant, id, (*sortedSet).add)
	} else {
		s.config.Retirements.Changed(id)
	}
}

// Labels returns, by crawl, those that the catalog lacks: of one tenant, or of all.
func (s *Collections) Labels(tenant string) map[string]*wire.Label {
	if tenant == "" {
		return maps.Clone(s.labels)
	}
	labels := map[string]*wire.Label{}
	for _, id := range s.labelled[tenant] {
		labels[id] = s.labels[id]
	}
	return labels
}

// Labelled lays a label over a crawl, unless it is nil, and takes the crawl out of a collection that has been deleted.
// The label of a retired crawl must have been read before its record.
func (s *Collections) Labelled(c Crawl, label *wire.Label) Crawl {
	var labels crawl.Labels
	if label != nil && json.Unmarshal(label.Labels, &labels) == nil {
		c.Spec.SetLabels(labels)
		c.Record = proto.CloneOf(c.Record)
		c.Record.Collection, c.Record.HasMoved = label.Collection, c.Record.HasMoved || label.HasMoved
	}
	if s.byID[c.Record.Collection] == nil {
		c.Spec.Collection = ""
	}
	return c
}

// current returns a crawl that was read earlier with the labels that it has now, or fails with ErrStale.
func (s *Collections) current(t *Tx, c Crawl) (Crawl, error) {
	t.depend(keyLabel + c.ID)
	label := s.labels[c.ID]
	if held := s.crawls.crawl(t, c.ID); held != nil {
		c.Record, c.Spec, c.Head = held.record, s.crawls.boundSpec(held), held.head
	} else if label == nil {
		if t.depend(keyCatalog); c.Relabelled != s.catalog.root.GetRelabelled() {
			return c, ErrStale
		}
	}
	return s.Labelled(c, label), nil
}

// Relabel changes the labels of a crawl that was shown as ended. The key is as for Edit.
// Its retries move with it. It fails with ErrStale unless it is given those that have retired.
// A pruned run can only be moved.
func (s *Collections) Relabel(t *Tx, ended Crawl, retries []Crawl, key string, edit func(*crawl.Spec) error) error {
	var request string
	if key != "" {
		request = olderChange(ended.ID, changeKeyDigest(key))
	}
	isHidden := s.catalog.isGone(t, ended.ID) || ended.Kept != nil
	if isHidden && !s.catalog.IsPrunedMember(ended) {
		return ErrNoCrawl
	} else if ended.HasChangeKey(key) || s.requests.earlierRequest(t, request) != "" {
		return nil
	}
	c, err := s.current(t, ended)
	if err == nil {
		err = edit(&c.Spec)
	}
	if err != nil {
		return err
	}
	tenant := c.Record.Tenant
	if s.labels[c.ID] == nil && len(s.labelled[tenant]) >= maxLabels {
		return fmt.Errorf("%w: the changes to %d of the tenant's ended crawls have yet to reach the store", ErrRefused, maxLabels)
	}
	collection, err := s.collectionID(t, tenant, c.Spec.Collection)
	if err != nil {
		return err
	}
	if isHidden {
		if err := s.catalog.movePruned(t, c, collection); err != nil || collection == c.Record.Collection {
			return err
		}
	}
	if collection != c.Record.Collection {
		s.moveBetweenBacklogs(t, c, collection)
		if err := s.moveRetries(t, c, retries, collection); err != nil {
			return err
		}
	}
	s.putLabel(t, c, collection)
	s.requests.noteRequest(t, request, tenant, CrawlIDPrefix(t.env.Now))
	return s.footprints.check(tenant)
}

// putLabel gives an ended crawl the labels of its spec, whose collection has this id.
func (s *Collections) putLabel(t *Tx, c Crawl, collection string) {
	if collection != c.Record.Collection {
		s.moveTo(t, c, collection)
	}
	t.put(keyLabel+c.ID, &wire.Label{
		Tenant: c.Record.Tenant, Labels: compactJSON(c.Spec.Labels()),
		Collection: collection, HasMoved: hasMoved(c.Record, collection),
	})
}

// hasMoved reports whether a crawl will have left a collection, once its record names the one with an id, or none.
func hasMoved(record *wire.CrawlRecord, to string) bool {
	return record.HasMoved || record.Collection != "" && record.Collection != to
}

func (s *Collections) moveRetries(t *Tx, c Crawl, read []Crawl, collection string) error {
	t.depend(keyDependents + c.Record.Tenant)
	for _, id := range s.catalog.Retries(c.ID) {
		if s.catalog.isGone(t, id) {
			continue
		} else if running, err := s.crawls.unended(t, id); err == nil {
			spec := running.spec
			spec.Collection = c.Spec.Collection
			record := WithSpec(running.record, spec)
			record.Collection = collection
			s.noteMoving(t, running, record)
			s.crawls.putCrawl(t, id, record, running.head)
			continue
		}
		retry := Crawl{ID: id}
		if i := slices.IndexFunc(read, func(r Crawl) bool { return r.ID == id }); i >= 0 {
			retry = read[i]
		} else if !s.crawls.Has(id) {
			return ErrStale
		}
		retry, err := s.current(t, retry)
		if err != nil {
			return err
		}
		retry.Spec.Collection = c.Spec.Collection
		s.putLabel(t, retry, collection)
	}
	return nil
}

// CheckUnmoved fails with ErrStale if a crawl may have left the collection in which it was read.
func (s *Collections) CheckUnmoved(t *Tx, read Crawl) error {
	now, err := s.current(t, read)
	if err == nil && now.Record.Collection != read.Record.Collection {
		return ErrStale
	}
	return err
}

// dropLabels is for those that the catalog has now. One that has changed again stays.
func (s *Collections) dropLabels(t *Tx, applied map[string]*wire.Label) {
	for id, label := range applied {
		if proto.Equal(label, s.labels[id]) {
			t.depend(keyLabel + id)
			t.delete(keyLabel + id)
		}
	}
}
