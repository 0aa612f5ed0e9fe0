package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// Crawl is a crawl at one revision. It shares memory with the State, so nothing
// that it points to may be changed. Its progress, its files and whether it has finished
// are as the backup has them, and so can be shown to users.
type Crawl struct {
	ID            string
	Version       int64 // of its assignment
	Record        *wire.CrawlRecord
	Spec          crawl.Spec // within the tenant's bounds
	Head          *wire.Head
	Files         []*wire.SealedFile // and volumes of them, in the archive's order
	UnshownSince  int64              // the earliest SealedUnix of the files that the backup lacks, or zero
	NotBackedUp   bool               // the backup lacks its state or its settings
	Growing       bool               // it is cancelled, but the backup lacks its last pages
	Recovering    bool               // it has saved no page since it lost a holder
	QueuePosition int                // from 1 while it is queued

	// If it has retired, these were read before its record: see labels.go.
	Label      *wire.Label
	Relabelled int64 // as in wire.Catalog
	// Kept is the mark of a retired crawl that has been deleted, whether the ledger or the catalog has that: see marks.go.
	Kept *wire.KeptCrawl

	IsUnreferenced  bool // Whoever deletes an import has found that no other has a revisit of it.
	MayBeReferenced bool // Whoever deletes another crawl could not rule that out.
	Discard         bool // Whoever deletes it does not want it to wait for damage to be mended.

	// The holder that users are shown. A new one appears only together with all that the
	// last one committed, or that would seem to have been saved after it was replaced.
	Worker string // its name; empty if it has no live lease
	Token  int64
}

// SeedCount is how many seeds the crawl has been given, repeats included.
func (c Crawl) SeedCount() int64 { return seedCount(c.Record, c.Spec.Seeds) - c.Spec.Retry.Listed }

// HasChangeKey reports whether one of the crawl's latest changes had that idempotency key.
func (c Crawl) HasChangeKey(key string) bool {
	return key != "" && slices.Contains(c.Record.Orders, changeKeyDigest(key))
}

// ErrNoCrawl is the ErrNotFound of crawls.
var ErrNoCrawl = fmt.Errorf("crawl %w", ErrNotFound)

// Unshown is Crawl for a caller that shows nobody the result, which therefore need not be backed up.
func (s *Crawls) Unshown(id string) (Crawl, error) {
	c := s.byID[id]
	if c == nil || s.backedUpHead(c) != nil {
		return s.Get(id)
	}
	latest := Crawl{ID: id, Record: c.record, Spec: s.boundSpec(c), Head: c.head, Files: s.storage.files[id], Relabelled: s.catalog.root.GetRelabelled()}
	return s.collections.Labelled(latest, s.collections.labels[id]), nil
}

// Get describes a crawl of any tenant.
func (s *Crawls) Get(id string) (Crawl, error) {
	c := s.byID[id]
	if c == nil {
		return s.catalog.absent(id)
	}
	backedUp := s.backedUpHead(c)
	if backedUp == nil {
		return Crawl{}, errNotBackedUp
	}
	head := shownHead(c, backedUp)
	result := Crawl{
		ID: id, Version: s.workers.version(c), Record: s.shownRecord(c), Spec: s.boundSpec(c), Head: head, Files: s.shownFiles(id, head),
		Token: backedUp.last.Token, Recovering: c.recovery != nil,
	}
	if failpoint.On("show-new-holder") {
		result.Token = c.head.Token
	}
	result.Growing = !s.Showable(id) && !onlyCounts(head.Position, c.head.Position)
	result.NotBackedUp = !s.backup.Has(s.keys.stamps[keyCrawl+id].revision) && !s.hidesStop(c)
	if c.spec.IsImport() && c.state().Ended() && (s.hidesStop(c) || result.Growing) { // Its unindexed files are dated by its end.
		result.UnshownSince = c.record.Finished / int64(time.Second)
	}
	for i := 0; len(result.Files) < len(s.storage.files[id]) && i < len(s.storage.files[id]); i++ {
		if file := s.storage.files[id][i]; !slices.Contains(result.Files, file) {
			result.UnshownSince = min(cmp.Or(result.UnshownSince, file.SealedUnix), file.SealedUnix)
		}
	}
	if lease := s.workers.leases[backedUp.last.Holder]; lease != nil {
		result.Worker = lease.Lease.Name
	}
	if c.state() == crawl.Queued {
		ahead, _ := slices.BinarySearch(s.queue.queues[""], c.queueKey())
		result.QueuePosition = ahead + 1
	}
	result.Relabelled = s.catalog.root.GetRelabelled()
	return s.collections.Labelled(result, s.collections.labels[id]), nil
}

// Query selects crawls. Its empty strings match all.
type Query struct {
	Tenant string
	State  crawl.State
	Before string // only ids that sort below this one
	Limit  int
}

// List returns the newest that match, and whether there are more. It also says whether all are Showable.
func (s *Crawls) List(query Query) (page []Crawl, more, settled bool, err error) {
	ids := s.shownList(query)
	settled = true
	for _, id := range slices.Backward(ids.last(query.Limit, "")) {
		c, err := s.Get(id)
		if err != nil {
			return nil, false, false, err
		}
		page, settled = append(page, c), settled && s.Showable(id)
	}
	return page, len(ids) > query.Limit, settled, nil
}

// unended returns a crawl that can still be changed.
func (s *Crawls) unended(t *Tx, id string) (*crawlState, error) {
	c := s.crawl(t, id)
	if c == nil {
		return nil, ErrNoCrawl
	}
	if running := s.unfinished(t, c); running != nil {
		return running, nil
	}
	if c.state().Ended() {
		return c, fmt.Errorf("%w: the crawl is %s", ErrConflict, c.state())
	}
	return c, nil
}

// maxChangeKeys is how many idempotency keys of changes a crawl's record has. For the others see olderChange.
const maxChangeKeys = 64

func changeKeyDigest(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(sum[:])
}

// recordForChange returns a copy of the crawl's record to which a user's change can be made, or nil
// if there is nothing to write. A change with the same key as an earlier one does nothing. That matters
// because a try that its client gave up can arrive much later, and would undo what was ordered since.
// For the same reason, a change that is not needed must still leave its key.
func (s *Crawls) recordForChange(t *Tx, c *crawlState, key string, needed bool) (*wire.CrawlRecord, error) {
	digest, keyed := changeKeyDigest(key), key != ""
	if keyed && (slices.Contains(c.record.Orders, digest) || s.requests.byDigest[olderChange(c.id, digest)] != nil) {
		t.repeats = t.stamps[keyCrawl+c.id].revision
		return nil, nil
	} else if !keyed && !needed {
		return nil, nil
	}
	record := proto.CloneOf(c.record)
	if keyed && len(record.Orders) >= maxChangeKeys {
		if err := s.footprints.check(record.Tenant); err != nil {
			return nil, err
		}
		record.Orders = record.Orders[1:]
	}
	if keyed {
		record.Orders = append(record.Orders, digest)
	}
	return record, nil
}

// olderChange names the request that keeps a change's key for another day, once the crawl's record has dropped it.
func olderChange(id string, digest uint64) string { return fmt.Sprintf("%s-%x", id, digest) }

// Edit changes a crawl's spec, apart from its seeds. It fails with edit's error or a *BoundError.
func (s *Crawls) Edit(t *Tx, id, key string, edit func(*crawl.Spec) error) error {
	c, err := s.unended(t, id)
	if err != nil {
		return err
	}
	record, err := s.recordForChange(t, c, key, true)
	if record == nil {
		return err
	}
	var spec crawl.Spec // a deep copy
	if err := json.Unmarshal(c.record.Spec, &spec); err != nil {
		return err
	}
	limits := s.accounts.tenant(t, c.record.Tenant).GetLimits()
	spec = withinBounds(spec, limits)
	spec.Seeds = slices.Clone(c.seeds)
	spec = s.collections.Labelled(Crawl{Record: record, Spec: spec}, nil).Spec
	unheeded := unheededBy(spec)
	if err := edit(&spec); err != nil {
		return err
	} else if unheededBy(spec) != unheeded {
		return fmt.Errorf("%w, so it has no limits and no scope", ErrImport)
	}
	if record.Collection, err = s.collections.collectionID(t, record.Tenant, spec.Collection); err != nil {
		return err
	}
	if err := checkBounds(spec, limits); err != nil {
		return err
	}
	if saved := s.lowerMaxPages(t, c, record, spec.Limits.MaxPages); spec.Limits.MaxPages != nil && *spec.Limits.MaxPages < saved {
		return &BoundError{"limits.max_pages", fmt.Sprintf("%d pages are saved already", saved)}
	}
	record.Spec = encodeSpec(spec)
	if err := s.footprints.checkCrawls(record.Tenant); err != nil && len(record.Spec)/bytesPerCrawl > len(c.record.Spec)/bytesPerCrawl { // A longer number is no growth.
		return err
	}
	s.collections.noteMoving(t, c, record)
	s.collections.moveBetweenBacklogs(t, Crawl{ID: id, Record: c.record, Spec: c.spec, Head: c.head}, record.Collection)
	s.putCrawl(t, id, record, c.head)
	return nil
}

func encodeSpec(spec crawl.Spec) []byte {
	spec.Seeds = nil
	return compactJSON(spec)
}

// compactJSON does not spend six bytes on each <, > and &.
func compactJSON(v any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // a spec and its parts are always JSON
	return bytes.TrimSpace(text.Bytes())
}

// Suspend frees a crawl's place among those that run. Its holder keeps the
// partition until it has committed what it fetched.
func (s *Crawls) Suspend(t *Tx, id, key string) error {
	c, err := s.unended(t, id)
	if err != nil {
		return err
	}
	record, err := s.recordForChange(t, c, key, c.state() != crawl.Suspended)
	if record != nil {
		record.State, record.Reason = string(crawl.Suspended), ""
		s.putCrawl(t, id, record, c.head)
	}
	return err
}
