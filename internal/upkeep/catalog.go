package upkeep

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Catalog finds crawls wherever their records are: in the ledger, or retired to
// the store. It asks the store only about ids so old that this coordinator may not
// recall their retirement.
//
// A retired crawl is two objects, whose names list newest first:
//
//	ended/all/STATE/KEY            wire.RetiredCrawl, and its CRC-32C
//	ended/tenant/DIGEST/STATE/KEY  empty
type Catalog struct {
	Ledger *ledger.Ledger
	Store  store.Store
}

const (
	idAlphabet = "0123456789abcdefghijklmnopqrstuvwxyz"
	idLength   = 21
	// The first shardLength characters of an id change every 17 minutes. A slash
	// after them keeps a folder store's directories small.
	shardLength = 5
)

func endedStates() []crawl.State { return []crawl.State{crawl.Finished, crawl.Cancelled} }

// shelf begins the names of a tenant's crawls in one state, or of everyone's.
func shelf(tenant string, state crawl.State) string {
	if tenant == "" {
		return fmt.Sprintf("ended/all/%s/", state)
	}
	digest := sha256.Sum256([]byte(tenant)) // a tenant's name may be too long for a file's
	return fmt.Sprintf("ended/tenant/%x/%s/", digest[:16], state)
}

func isID(id string) bool { return len(id) == idLength && strings.Trim(id, idAlphabet) == "" }

// invert reverses the order of ids. It is its own inverse.
func invert(id string) string {
	return strings.Map(func(r rune) rune { return rune(idAlphabet[len(idAlphabet)-1-strings.IndexRune(idAlphabet, r)]) }, id)
}

func keyOf(id string) string { return invert(id[:shardLength]) + "/" + invert(id[shardLength:]) }

func (c Catalog) put(ctx context.Context, id string, retired *wire.RetiredCrawl) error {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(retired) // a name has one content
	if err != nil {
		return err
	}
	data = binary.LittleEndian.AppendUint32(data, pack.Checksum(0, data))
	state := crawl.State(retired.Record.State)
	if err := c.Store.Put(ctx, shelf("", state)+keyOf(id), bytes.NewReader(data), int64(len(data))); err != nil {
		return err
	}
	return c.Store.Put(ctx, shelf(retired.Record.Tenant, state)+keyOf(id), strings.NewReader(""), 0)
}

func (c Catalog) remove(ctx context.Context, id, tenant string) (err error) {
	for _, state := range endedStates() {
		for _, owner := range []string{tenant, ""} {
			err = errors.Join(err, c.Store.Delete(ctx, shelf(owner, state)+keyOf(id)))
		}
	}
	return err
}

// get returns ledger.ErrNoCrawl unless the store has the crawl in this state.
func (c Catalog) get(ctx context.Context, id string, state crawl.State) (ledger.Crawl, error) {
	body, err := c.Store.Get(ctx, shelf("", state)+keyOf(id), 0, -1)
	if errors.Is(err, store.ErrNotFound) {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	} else if err != nil {
		return ledger.Crawl{}, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil {
		return ledger.Crawl{}, err
	}
	n := len(data) - 4
	if n < 0 || pack.Checksum(0, data[:n]) != binary.LittleEndian.Uint32(data[n:]) {
		return ledger.Crawl{}, errDamaged(id)
	}
	return decode(id, data[:n])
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
	return ledger.Crawl{ID: id, Record: retired.Record, Spec: spec, Head: retired.Head, Files: retired.Files}, nil
}

// Crawl returns a crawl of any tenant.
func (c Catalog) Crawl(ctx context.Context, id string) (ledger.Crawl, error) {
	found, err := c.Ledger.Crawl(ctx, id)
	if !errors.Is(err, ledger.ErrRetired) || !isID(id) {
		return found, err
	}
	if data := c.Ledger.Recall(id); data != nil {
		return decode(id, data)
	}
	for _, state := range endedStates() {
		if found, err = c.get(ctx, id, state); !errors.Is(err, ledger.ErrNoCrawl) {
			break
		}
	}
	return found, err
}

// Crawls returns the newest that match, and a value for Query.Before if there may be more.
// It looks in the order in which a crawl moves, so it may find one twice, but never misses it.
// Of a crawl whose record is damaged it returns only the ID, so that one cannot hide all others.
func (c Catalog) Crawls(ctx context.Context, query ledger.Query) (page []ledger.Crawl, next string, err error) {
	live, more, err := c.Ledger.Crawls(ctx, query)
	if err != nil {
		return nil, "", err
	}
	known := make(map[string]ledger.Crawl, len(live))
	for _, found := range live {
		known[found.ID] = found
	}
	recalled, floor := c.Ledger.RecallPage(query)
	ids := newestFirst(slices.AppendSeq(slices.Collect(maps.Keys(known)), maps.Keys(recalled)))
	var stored map[string]crawl.State
	if full := more || len(ids) > query.Limit; floor != "" && (!full || ids[query.Limit-1] <= floor) {
		if stored, err = c.list(ctx, query); err != nil {
			return nil, "", err
		}
		ids = newestFirst(slices.AppendSeq(ids, maps.Keys(stored)))
	}
	if more || len(ids) > query.Limit {
		ids = ids[:query.Limit]
		next = ids[len(ids)-1]
	}

	page = make([]ledger.Crawl, len(ids))
	reads := newStoreGroup(ctx)
	for i, id := range ids {
		switch found, ok := known[id]; {
		case ok:
			page[i] = found
		case recalled[id] != nil:
			if page[i], err = decode(id, recalled[id]); err != nil {
				return nil, "", errors.Join(err, reads.wait())
			}
		default:
			reads.do(func(ctx context.Context) (err error) {
				switch page[i], err = c.get(ctx, id, stored[id]); {
				case errors.Is(err, ledger.ErrNoCrawl):
					return nil // deleted meanwhile
				case errors.Is(err, pack.ErrDamaged):
					page[i].ID = id
					return nil
				}
				return err
			})
		}
	}
	if err := reads.wait(); err != nil {
		return nil, "", err
	}
	return slices.DeleteFunc(page, func(found ledger.Crawl) bool { return found.ID == "" }), next, nil
}

func newestFirst(ids []string) []string {
	slices.SortFunc(ids, func(a, b string) int { return strings.Compare(b, a) })
	return slices.Compact(ids)
}

// list returns the newest crawls in the store that match: of each state, one more than a page.
func (c Catalog) list(ctx context.Context, query ledger.Query) (map[string]crawl.State, error) {
	states := endedStates()
	shelves := make([][]string, len(states))
	lists := newStoreGroup(ctx)
	for i, state := range states {
		if (query.State == "" || query.State == state) && (query.Before == "" || isID(query.Before)) {
			lists.do(func(ctx context.Context) (err error) {
				shelves[i], err = c.listShelf(ctx, shelf(query.Tenant, state), query.Before, query.Limit+1)
				return err
			})
		}
	}
	if err := lists.wait(); err != nil {
		return nil, err
	}
	found := map[string]crawl.State{}
	for i, ids := range shelves {
		for _, id := range ids {
			found[id] = states[i]
		}
	}
	return found, nil
}

func (c Catalog) listShelf(ctx context.Context, prefix, before string, enough int) (ids []string, err error) {
	after := ""
	if before != "" {
		after = prefix + keyOf(before)
	}
	for object, err := range c.Store.List(ctx, prefix, after) {
		if err != nil {
			return nil, err
		}
		if key := strings.Replace(object.Name[len(prefix):], "/", "", 1); isID(key) && !c.Ledger.IsDeleted(invert(key)) {
			ids = append(ids, invert(key))
		}
		if len(ids) == enough {
			break
		}
	}
	return ids, nil
}
