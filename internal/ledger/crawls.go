package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Crawl is a crawl at one revision. It shares memory with the mirror, so nothing
// that it points to may be changed.
type Crawl struct {
	ID            string
	Version       int64 // of its assignment
	Record        *wire.CrawlRecord
	Spec          crawl.Spec // within the tenant's bounds
	Head          *wire.Head
	Files         []*wire.SealedFile // in the archive's order
	Worker        string             // the holder's name; empty if no live lease holds it
	Recovering    bool               // it has saved no page since it lost a holder
	QueuePosition int                // from 1 while it is queued
}

// ErrNoCrawl is the ErrNotFound of crawls.
var ErrNoCrawl = fmt.Errorf("crawl %w", ErrNotFound)

func (s *state) describe(id string) (Crawl, error) {
	c := s.crawls[id]
	if c == nil {
		return s.absent(id)
	}
	result := Crawl{ID: id, Version: s.version(c), Record: c.record, Spec: s.boundSpec(c), Head: c.head, Files: s.files[id], Recovering: c.recovery != nil}
	if lease := s.leases[c.head.Holder]; lease != nil {
		result.Worker = lease.Lease.Name
	}
	if c.state() == crawl.Queued {
		ahead, _ := slices.BinarySearch(s.queues[""], c.queueKey())
		result.QueuePosition = ahead + 1
	}
	return result, nil
}

// Crawl returns a crawl of any tenant.
func (l *Ledger) Crawl(ctx context.Context, id string) (Crawl, error) {
	return read(ctx, l, func(s *state) (Crawl, error) { return s.describe(id) })
}

// peek describes a crawl after a write, which has brought the mirror up to date.
func (l *Ledger) peek(id string) (c Crawl, err error) {
	l.mirror.view(func(s *state) { c, err = s.describe(id) })
	return c, err
}

// Query selects crawls. Its empty strings match all.
type Query struct {
	Tenant string
	State  crawl.State
	Before string // only ids that sort below this one
	Limit  int
}

// Crawls returns the newest that match, and whether there are more.
func (l *Ledger) Crawls(ctx context.Context, query Query) (crawls []Crawl, more bool, err error) {
	crawls, err = read(ctx, l, func(s *state) ([]Crawl, error) {
		ids := s.lists[listKey{query.Tenant, query.State}].last(query.Limit+1, query.Before)
		if more = len(ids) > query.Limit; more {
			ids = ids[1:]
		}
		page := make([]Crawl, 0, len(ids))
		for _, id := range slices.Backward(ids) {
			c, err := s.describe(id)
			if err != nil {
				return nil, err
			}
			page = append(page, c)
		}
		return page, nil
	})
	return crawls, more, err
}

// unended returns a crawl that can still be changed.
func (t *tx) unended(id string) (*crawlState, error) {
	c := t.crawl(id)
	if c == nil {
		return nil, ErrNoCrawl
	}
	if c.state().Ended() {
		return c, fmt.Errorf("%w: the crawl is %s", ErrConflict, c.state())
	}
	return c, nil
}

func (l *Ledger) updateCrawl(ctx context.Context, id string, decide func(*tx) error) (Crawl, error) {
	if err := l.update(ctx, l.control, decide); err != nil {
		return Crawl{}, err
	}
	return l.peek(id)
}

// Edit changes a crawl's spec, apart from its seeds. It may call edit more than
// once, under the mirror's lock, and fails with edit's error or a *BoundError.
func (l *Ledger) Edit(ctx context.Context, id string, edit func(*crawl.Spec) error) (Crawl, error) {
	return l.updateCrawl(ctx, id, func(t *tx) error {
		c, err := t.unended(id)
		if err != nil {
			return err
		}
		record := c.order(ctx, true)
		if record == nil {
			return nil
		}
		var spec crawl.Spec // a deep copy
		if err := json.Unmarshal(c.record.Spec, &spec); err != nil {
			return err
		}
		limits := t.tenant(c.record.Tenant).GetLimits()
		spec = withinBounds(spec, limits)
		spec.Seeds = slices.Clone(c.seeds)
		if err := edit(&spec); err != nil {
			return err
		}
		if err := checkBounds(spec, limits); err != nil {
			return err
		}
		if saved := c.head.Position.GetSaved(); spec.Limits.MaxPages != nil && *spec.Limits.MaxPages < saved {
			return &BoundError{"limits.max_pages", fmt.Sprintf("%d pages are saved already", saved)}
		}
		record.Spec = t.encodeSpec(spec)
		if err := t.checkRoom(record.Tenant); err != nil && len(record.Spec) > len(c.record.Spec) {
			return err
		}
		t.putCrawl(id, record, c.head)
		return nil
	})
}

func (t *tx) encodeSpec(spec crawl.Spec) []byte {
	spec.Seeds = nil
	data, err := json.Marshal(spec)
	if err != nil {
		t.err = fmt.Errorf("encode spec: %w", err)
	}
	return data
}

// Suspend frees a crawl's place. Its holder keeps the partition until it has
// committed what it fetched.
func (l *Ledger) Suspend(ctx context.Context, id string) (Crawl, error) {
	return l.updateCrawl(ctx, id, func(t *tx) error {
		c, err := t.unended(id)
		if err != nil {
			return err
		}
		if record := c.order(ctx, c.state() != crawl.Suspended); record != nil {
			record.State, record.Reason = string(crawl.Suspended), ""
			t.putCrawl(id, record, c.head)
		}
		return nil
	})
}

// Cancel ends a crawl and fences its holder, so its counts are final at once.
func (l *Ledger) Cancel(ctx context.Context, id string) (Crawl, error) {
	return l.updateCrawl(ctx, id, func(t *tx) error {
		c, err := t.unended(id)
		if c != nil && c.state() == crawl.Cancelled {
			return nil
		}
		if err != nil {
			return err
		}
		record, head := proto.CloneOf(c.record), copyHead(c.head)
		record.State, record.Reason, record.Finished = string(crawl.Cancelled), "", t.now.UnixNano()
		head.Holder = ""
		head.Token++
		t.putCrawl(id, record, head)
		return nil
	})
}
