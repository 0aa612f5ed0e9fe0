// Package catalog keeps the ledger from growing with the cluster's age. The leader moves
// the records of ended crawls to the store (package upkeep), and every coordinator finds
// a crawl in whichever of the two places it is (catalog.go). Each also keeps the
// latest records in memory (cache.go).
//
// Its tests are in package upkeep, since a crawl retires only once upkeep has sealed it.
package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Catalog finds crawls wherever their records are: in the ledger, or retired to
// the store. It asks the store only about ids so old that its Cache may lack them.
//
// A retired crawl is two objects, whose names list newest first:
//
//	ended/all/STATE/KEY            wire.RetiredCrawl, and its CRC-32C
//	ended/tenant/DIGEST/STATE/KEY  empty
//
// Each has a spare (twice.go). A third, which is empty, keeps the crawl in the list of all (everyone.go).
type Catalog struct {
	Ledger *ledger.Ledger
	Cache  *Cache // which must listen to that Ledger
	Store  store.Store
}

const (
	idAlphabet = "0123456789abcdefghijklmnopqrstuvwxyz"
	idLength   = 21
	// The first shardLength characters of an id change every 17 minutes. A slash
	// after them keeps a folder store's directories small.
	shardLength = 5

	tenantsPrefix = "ended/tenant/"
)

func endedStates() []crawl.State { return []crawl.State{crawl.Finished, crawl.Cancelled} }

// listPrefix begins the names of a tenant's crawls in one state, or of everyone's.
func listPrefix(tenant string, state crawl.State) string {
	if tenant == "" {
		return fmt.Sprintf("%s%s/", recordsPrefix, state)
	}
	return fmt.Sprintf("%s%s/%s/", tenantsPrefix, tenantDigest(tenant), state)
}

// tenantDigest stands for a tenant's name, which may be too long for a file's.
func tenantDigest(tenant string) string {
	digest := sha256.Sum256([]byte(tenant))
	return hex.EncodeToString(digest[:16])
}

// IsID reports whether a text has the form of a crawl's id.
func IsID(id string) bool { return len(id) == idLength && strings.Trim(id, idAlphabet) == "" }

// invert reverses the order of ids. It is its own inverse.
func invert(id string) string {
	return strings.Map(func(r rune) rune { return rune(idAlphabet[len(idAlphabet)-1-strings.IndexRune(idAlphabet, r)]) }, id)
}

func keyOf(id string) string { return invert(id[:shardLength]) + "/" + invert(id[shardLength:]) }

// PutRecord stores the record of a crawl that is about to leave the ledger.
func PutRecord(ctx context.Context, s store.Store, id string, retired *wire.RetiredCrawl) error {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(retired) // a name has one content
	if err != nil {
		return err
	}
	found, err := decode(id, data)
	if err != nil {
		return err
	}
	state, data := crawl.State(retired.Record.State), pack.AppendChecksum(data)
	if err := eachCopy([]string{listPrefix("", state) + keyOf(id)}, func(name string) error { return store.Write(ctx, s, name, data) }); err != nil {
		return err
	}
	marks := append(marksOf(found), listPrefix(retired.Record.Tenant, state)+keyOf(id))
	var calls errgroup.Group
	calls.Go(func() error { return store.Write(ctx, s, everyonesPrefix(state)+keyOf(id), nil) })
	err = eachCopy(marks, func(name string) error { return store.Write(ctx, s, name, nil) })
	return errors.Join(err, calls.Wait())
}

// marksOf names the empty objects by which a retired crawl is found, other than in a list.
func marksOf(c ledger.Crawl) (marks []string) {
	if mark := sealedMark(c.ID, c.Record.GetTenant(), c.Files); mark != "" {
		marks = append(marks, mark)
	}
	if base := c.Spec.DedupAgainst; base != "" {
		marks = append(marks, dependentsOf(base)+c.ID)
	}
	return marks
}

// DeleteRecord removes what PutRecord stored, if it ever did. The record goes last, or its crawl would look damaged.
func DeleteRecord(ctx context.Context, s store.Store, id, tenant string) error {
	remove := func(name string) error { return s.Delete(ctx, name) }
	for _, state := range endedStates() {
		// Only the record tells the names of the marks. One that stays because that is damaged does no harm.
		found, err := readRecord(ctx, s, id, state)
		if err != nil && !errors.Is(err, ledger.ErrNoCrawl) && !errors.Is(err, pack.ErrDamaged) {
			return err
		}
		if err := eachCopy(append(marksOf(found), listPrefix(tenant, state)+keyOf(id)), remove); err != nil {
			return err
		}
		if err := remove(everyonesPrefix(state) + keyOf(id)); err != nil {
			return err
		}
		if err := eachCopy([]string{listPrefix("", state) + keyOf(id)}, remove); err != nil {
			return err
		}
	}
	return nil
}

// ReadRecord returns ledger.ErrNoCrawl unless the store has a crawl's record. The crawl may have been deleted since.
func ReadRecord(ctx context.Context, s store.Store, id string) (ledger.Crawl, error) {
	return readRecord(ctx, s, id, endedStates()...)
}

// readRecord returns the first sound copy in any of the states.
func readRecord(ctx context.Context, s store.Store, id string, states ...crawl.State) (ledger.Crawl, error) {
	failure := ledger.ErrNoCrawl
	for i := range 2 {
		for _, state := range states {
			found, err := readCopy(ctx, s, bothOf(listPrefix("", state) + keyOf(id))[i], id)
			if errors.Is(err, pack.ErrDamaged) {
				failure = err
			} else if !errors.Is(err, store.ErrNotFound) {
				return found, err
			}
		}
	}
	return ledger.Crawl{}, failure
}

func readCopy(ctx context.Context, s store.Store, name, id string) (ledger.Crawl, error) {
	data, err := store.Read(ctx, s, name)
	if err != nil {
		return ledger.Crawl{}, err
	}
	data, ok := pack.CutChecksum(data)
	if !ok {
		return ledger.Crawl{}, errDamaged(id)
	}
	return decode(id, data)
}

func errDamaged(id string) error {
	return fmt.Errorf("the record of crawl %s: %w", id, pack.ErrDamaged)
}

func decode(id string, data []byte) (ledger.Crawl, error) {
	var retired wire.RetiredCrawl
	var spec crawl.Spec
	if proto.Unmarshal(data, &retired) != nil || json.Unmarshal(retired.Record.GetSpec(), &spec) != nil {
		return ledger.Crawl{}, errDamaged(id)
	}
	if retired.Head.GetPartition() != id { // a sound record under another's name
		return ledger.Crawl{}, errDamaged(id)
	}
	spec.Seeds = retired.Seeds
	return ledger.Crawl{ID: id, Record: retired.Record, Spec: spec, Head: retired.Head, Files: retired.Files, Token: retired.Head.Token}, nil
}

// Crawl returns a crawl of any tenant.
func (c Catalog) Crawl(ctx context.Context, id string) (ledger.Crawl, error) {
	found, _, err := c.find(ctx, id)
	return found, err
}

// Retried is Crawl for one that another crawl retries. It is found although it has been deleted.
func (c Catalog) Retried(ctx context.Context, id string) (ledger.Crawl, error) {
	found, _, err := c.locate(ctx, id)
	return found, err
}

func (c Catalog) find(ctx context.Context, id string) (found ledger.Crawl, askedStore bool, err error) {
	found, askedStore, err = c.locate(ctx, id)
	if c.Ledger.IsKept(id) {
		return ledger.Crawl{}, false, ledger.ErrNoCrawl
	}
	return found, askedStore, err
}

func (c Catalog) locate(ctx context.Context, id string) (found ledger.Crawl, askedStore bool, err error) {
	found, err = c.Ledger.Crawl(ctx, id)
	if !errors.Is(err, ledger.ErrRetired) || !IsID(id) {
		return found, false, err
	}
	data, askStore := c.Cache.get(id)
	switch {
	case data != nil:
		found, err = c.decodeCached(id, data)
	case askStore:
		found, err = ReadRecord(ctx, c.Store, id)
	default:
		err = ledger.ErrNoCrawl
	}
	return found, askStore, err
}

// Crawls returns the newest that match, and a value for Query.Before if there may be more.
// It looks in the order in which a crawl moves, so it may find one twice, but never misses it.
// Of a crawl whose record is damaged it returns only the ID, so that one cannot hide all others.
func (c Catalog) Crawls(ctx context.Context, query ledger.Query) (page []ledger.Crawl, next string, err error) {
	return c.crawlsDownTo(ctx, query, "")
}

// crawlsDownTo is Crawls without those whose ids lie below the oldest.
func (c Catalog) crawlsDownTo(ctx context.Context, query ledger.Query, oldest string) (page []ledger.Crawl, next string, err error) {
	live, more, err := c.Ledger.Crawls(ctx, query)
	if err != nil {
		return nil, "", err
	}
	known := make(map[string]ledger.Crawl, len(live))
	for _, found := range live {
		known[found.ID] = found
	}
	cached, floor := c.Cache.page(query)
	ids := newestFirst(slices.AppendSeq(slices.Collect(maps.Keys(known)), maps.Keys(cached)))
	var stored map[string]crawl.State
	full := more || len(ids) > query.Limit
	if floor != "" && floor >= oldest && (!full || ids[query.Limit-1] <= floor) {
		stored, err = c.list(ctx, query)
		if err != nil {
			return nil, "", err
		}
		ids = newestFirst(slices.AppendSeq(ids, maps.Keys(stored)))
	}
	if more || len(ids) > query.Limit {
		ids = ids[:query.Limit]
		next = ids[len(ids)-1]
	}
	if old := slices.IndexFunc(ids, func(id string) bool { return id < oldest }); old >= 0 {
		ids, next = ids[:old], ""
	}

	read := func(ctx context.Context, c Catalog, id string) (ledger.Crawl, error) {
		if data := cached[id]; data != nil {
			return c.decodeCached(id, data)
		}
		return c.getListed(ctx, id, stored[id])
	}
	size := 0
	for found, err := range c.readEach(ctx, ids, known, read) {
		if err != nil {
			return nil, "", err
		}
		page, size = append(page, found), size+bytesOf(found)
		if size > maxPageBytes && found.ID != ids[len(ids)-1] {
			return page, found.ID, nil
		}
	}
	return page, next, nil
}

// getListed reads a crawl for a page of a list. It returns no ID for a crawl that has been deleted
// meanwhile, and only the ID for one whose record is damaged or missing.
func (c Catalog) getListed(ctx context.Context, id string, state crawl.State) (ledger.Crawl, error) {
	found, err := readRecord(ctx, c.Store, id, state)
	if errors.Is(err, ledger.ErrNoCrawl) {
		err = c.whyUnread(ctx, id)
	}
	return listed(id, found, err)
}

func listed(id string, found ledger.Crawl, err error) (ledger.Crawl, error) {
	switch {
	case errors.Is(err, ledger.ErrNoCrawl):
		return ledger.Crawl{}, nil
	case errors.Is(err, pack.ErrDamaged):
		return ledger.Crawl{ID: id}, nil
	}
	return found, err
}

func newestFirst(ids []string) []string {
	slices.SortFunc(ids, func(a, b string) int { return strings.Compare(b, a) })
	return slices.Compact(ids)
}

// list returns the newest crawls in the store that match: of each state, at least one more than a page.
func (c Catalog) list(ctx context.Context, query ledger.Query) (map[string]crawl.State, error) {
	states := endedStates()
	byState, marked := make([][]string, len(states)), make([][]string, len(states))
	lists := store.NewGroup(ctx)
	for i, state := range states {
		if (query.State == "" || query.State == state) && (query.Before == "" || IsID(query.Before)) {
			lists.Go(func(ctx context.Context) (err error) {
				byState[i], err = c.listIDs(ctx, listBoth, listPrefix(query.Tenant, state), query.Before, query.Limit+1)
				return err
			})
			if query.Tenant == "" {
				lists.Go(func(ctx context.Context) (err error) {
					marked[i], err = c.listIDs(ctx, listOne, everyonesPrefix(state), query.Before, query.Limit+1)
					return err
				})
			}
		}
	}
	if err := lists.Wait(); err != nil {
		return nil, err
	}
	found := map[string]crawl.State{}
	for i, ids := range byState {
		for _, id := range append(ids, marked[i]...) {
			found[id] = states[i]
		}
	}
	return found, nil
}

type lister func(ctx context.Context, s store.Store, prefix, after string) iter.Seq2[string, error]

func (c Catalog) listIDs(ctx context.Context, list lister, prefix, before string, enough int) (ids []string, err error) {
	after := ""
	if before != "" {
		after = prefix + keyOf(before)
	}
	for name, err := range list(ctx, c.Store, prefix, after) {
		if err != nil {
			return nil, err
		}
		if key := strings.Replace(name[len(prefix):], "/", "", 1); IsID(key) && !c.Ledger.IsDeleted(invert(key)) {
			ids = append(ids, invert(key))
		}
		if len(ids) == enough {
			break
		}
	}
	return ids, nil
}
