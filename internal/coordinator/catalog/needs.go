package catalog

// A deleted crawl of a collection also keeps what the later crawls of that have relied on: the originals of their revisits, and the
// embeds that they have not fetched. Each has a row that says which. One that keep_days has deleted also keeps the captures that
// its collection cannot spare. An archive knows only the first page that embeds a file, so all its embeds stay with any such page,
// and also if it has completed the pages of an earlier run.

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

	listed  int64
	needs   archive.Needs
	settled bool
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
func (x *exam) keepForCollection(ctx context.Context, id string, followed, hasChildren bool) error {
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
	if x.keepsPages(id) || embeds.Bytes() > 0 {
		if l, err = x.list(ctx, id, &embeds); err != nil {
			return err
		}
	}
	if l.hasPages {
		l.needs = entry.GetNeeds()
	} else if followed {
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
	r.needs, r.settled = l.needs, (l.hasPages || l.hasOwn) && !hasChildren && entry.GetParent() == ""
	r.Changed = member != nil && (!x.kept.Idle[id].Thinned || r.listed != member.Urls) || !sameNeeds(l.needs, entry.GetNeeds())
	if l.count > 0 {
		r.Listed = l.has
	}
	return nil
}

func sameNeeds(a, b []*wire.Need) bool {
	return slices.EqualFunc(a, b, func(a, b *wire.Need) bool { return proto.Equal(a, b) })
}

func (x *exam) keepsPages(id string) bool {
	return x.kept.Collections[id] != nil && x.kept.Idle[id].Member.Pruned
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

// A choice is the captures of a deleted crawl that stay in its collection.
type choice struct {
	has      func(*archiveindex.Entry) bool
	count    int64
	hasPages bool
	hasOwn   bool          // some stay for their own sake
	needs    archive.Needs // of its revisits
}

func (x *exam) list(ctx context.Context, id string, embeds *archive.Runs) (l choice, _ error) {
	c, err := x.Needed(ctx, "", id)
	var own archive.Runs
	if err == nil && x.keepsPages(id) {
		err = x.eachUnspared(ctx, c, func(e *archiveindex.Entry) {
			l.hasOwn, l.hasPages = true, l.hasPages || mayHaveEmbeds(e)
			own.Add(archiveindex.Place{Offset: e.Offset, Length: e.Length})
		})
		if err == nil && !l.hasPages && c.Head.Position.GetMends() {
			err = x.indexes.EachEntry(ctx, Manifest(c), func(e *archiveindex.Entry) error {
				l.hasPages = l.hasPages || e.IsEmbed() && !e.IsError()
				return nil
			})
		}
	}
	if err != nil {
		return l, err
	}
	isOwn, isEmbed := own.Test(), embeds.Test()
	l.has = func(e *archiveindex.Entry) bool {
		if e.Kind == archiveindex.KindBuilt { // A text stays with its page.
			page, _ := e.BuiltOn()
			return isOwn(&archiveindex.Entry{Offset: page, Length: 1})
		}
		return e.Failure == "" && (isOwn(e) || e.IsEmbed() && (l.hasPages || isEmbed(e)))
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
	if err != nil || !l.hasOwn {
		return l, err
	}
	return l, x.indexes.EachBuilt(ctx, Manifest(c), func(e *archiveindex.Entry) error {
		if l.has(e) {
			x.keep(e.Place(id))
		}
		return nil
	})
}

func mayHaveEmbeds(e *archiveindex.Entry) bool {
	return e.IsPage() || !e.IsEmbed() && !e.IsRobots() && (e.Status/100 == 2 || e.IsError() && e.IsHTML())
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
