package catalog

// A deleted crawl of a collection also keeps what the later crawls of that have relied on: the originals of their revisits, and the
// embeds that they have not fetched. Each has a row that says which.

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	archiveindex "github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// Remains are what stays of a deleted crawl.
type Remains struct {
	Records archive.Runs
	// Listed is true of those that stay in its collection. It is nil if none does.
	Listed func(*archiveindex.Entry) bool
	// Changed says that the crawl's record is to be replaced, even if its files are not worth thinning.
	Changed bool

	// Whole says that the crawl is a pruned run of a collection. Its files stay as they are, whatever the other fields say.
	Whole bool

	listed int64
	needs  archive.Needs
}

// An exam decides on some deleted crawls that hang together.
type exam struct {
	Catalog
	kept    ledger.Kept
	indexes *archive.Index
	remains map[string]*Remains // of each; nil while nothing is known to stay
}

func (x *exam) of(id string) *Remains {
	if x.remains[id] == nil {
		x.remains[id] = new(Remains)
	}
	return x.remains[id]
}

func (x *exam) keep(record archiveindex.Place) {
	if _, examined := x.remains[record.Crawl]; examined && !failpoint.On("keep-no-original") {
		x.of(strings.Clone(record.Crawl)).Records.Add(record)
	}
}

// keepForCollection adds what a crawl keeps for other reasons than its chain. Its followers there may name any original that it names.
func (x *exam) keepForCollection(ctx context.Context, id string, followed bool) error {
	if x.isPrunedMember(id) {
		return x.keepWhole(ctx, id)
	}
	var embeds archive.Runs
	catalog := x.indexOf(x.kept.Catalog)
	needers, err := catalog.needers(ctx, id)
	if err != nil {
		return err
	}
	for needer, need := range needers {
		if needer != id && !ledger.Ask(x.Ledger, (*rules.Catalog).IsDeleted, needer) { // The catalog of a full store cannot forget one.
			x.of(id).Records.AddAll(need.Originals)
			embeds.AddAll(need.Embeds)
		}
	}
	for _, reference := range ledger.Ask(x.Ledger, (*rules.Collections).ReferencesTo, id) {
		embeds.AddAll(reference.Embeds)
	}
	entries, err := catalog.entries(ctx, id)
	if err != nil {
		return err
	}
	entry, member := entries[id], x.kept.Idle[id].GetMember()
	var l choice
	if embeds.Bytes() > 0 {
		if l, err = x.list(ctx, id, &embeds); err != nil {
			return err
		}
	}
	if followed {
		for _, need := range entry.GetNeeds() {
			if len(need.Originals) > 0 {
				l.needs = l.needs.With(&wire.Need{Crawl: need.Crawl, Originals: need.Originals})
			}
		}
	}
	if r := x.remains[id]; len(l.needs) == 0 && (r == nil || r.Records.Bytes() == 0) {
		x.remains[id] = nil
		return nil
	}
	r := x.of(id)
	if x.kept.Collections[id] != nil { // Otherwise only those list them of which it is an external source.
		r.listed = l.count
	}
	r.needs = l.needs
	r.Changed = member != nil && (!x.kept.Idle[id].Thinned || r.listed != member.Urls) || !sameNeeds(l.needs, entry.GetNeeds())
	if l.count > 0 {
		r.Listed = l.has
	}
	return nil
}

func sameNeeds(a, b []*wire.Need) bool {
	return slices.EqualFunc(a, b, func(a, b *wire.Need) bool { return proto.Equal(a, b) })
}

func (x *exam) isPrunedMember(id string) bool {
	return x.kept.Collections[id] != nil && x.kept.Idle[id].Member.Pruned
}

// keepWhole is for a run that a format before 15 has pruned, and left unsettled. A thinned one in a chain stays so,
// since its entries no longer say what the crawls after it need of those before it.
func (x *exam) keepWhole(ctx context.Context, id string) error {
	run, err := x.Needed(ctx, "", id)
	if err != nil {
		return err
	}
	x.of(id).Whole = true
	return x.keepOriginalsOf(ctx, run)
}

func (x *exam) keepOriginalsOf(ctx context.Context, c ledger.Crawl) error {
	return x.indexes.EachEntry(ctx, Manifest(c), func(e *archiveindex.Entry) error {
		x.keep(e.Payload(c.ID))
		return nil
	})
}

// needers returns what each retired crawl needs of one.
func (x index) needers(ctx context.Context, id string) (map[string]*wire.Need, error) {
	needs := map[string]*wire.Need{}
	for row, err := range x.Scan(ctx, tree.Prefixed(needersPrefix(id)), nil) {
		need := new(wire.Need)
		if err == nil {
			err = proto.Unmarshal(row.Value, need)
		}
		if err != nil {
			return nil, err
		}
		need.Crawl, needs[lastPart(row.Key)] = id, need
	}
	return needs, nil
}

// A choice is the embeds of a deleted crawl that others list.
type choice struct {
	has   func(*archiveindex.Entry) bool
	count int64
	needs archive.Needs // of its revisits
}

func (x *exam) list(ctx context.Context, id string, embeds *archive.Runs) (l choice, _ error) {
	c, err := x.Needed(ctx, "", id)
	if err != nil {
		return l, err
	}
	isNeeded := embeds.Test()
	l.has = func(e *archiveindex.Entry) bool {
		return e.Kind != archiveindex.KindBuilt && e.Failure == "" && e.IsEmbed() && isNeeded(e)
	}
	var last int64 // the end of the entry before
	err = x.indexes.EachEntry(ctx, Manifest(c), func(e *archiveindex.Entry) error {
		start := e.Offset
		if e.Method != "" { // Only its request tells a backup what was sent.
			start = min(start, last)
		}
		last = max(last, e.End())
		if original := e.Payload(id); l.has(e) {
			l.count++
			x.keep(archiveindex.Place{Crawl: id, Offset: start, Length: e.Offset + e.Length - start})
			if x.keep(original); original.Crawl != id && c.Spec.Base() == "" {
				l.needs = l.needs.With(archive.NeedOfOriginal(original))
			}
		}
		return nil
	})
	return l, err
}

func (c Catalog) captures(indexes *archive.Index, of *wire.CollectionRecord) *collection.Reader {
	locate := func(ctx context.Context, damaged string) (*wire.CollectionManifest, error) {
		return c.Ledger.LocateCollection(ctx, c.consistency, of, damaged)
	}
	return collection.NewReader(indexes, locate, c.ArchiveOf, time.Second)
}

// ArchiveOf finds a crawl's archive as Needed does.
func (c Catalog) ArchiveOf(id string) archive.Source {
	return func(ctx context.Context) (archive.Manifest, error) {
		found, err := c.Needed(ctx, "", id)
		return Manifest(found), err
	}
}
