package collection

import (
	"context"
	"errors"
	"maps"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

// Members returns what the collection has of each of its ended crawls, by id. It opens none of them.
func (r *Reader) Members(ctx context.Context) (map[string]*wire.Member, error) {
	suspects := map[string]bool{} // A table that is missing once has most likely been merged.
	for damaged := ""; ; {
		manifest, err := r.source(ctx, damaged)
		if err != nil {
			return nil, err
		}
		members, err := r.membersOf(ctx, manifest)
		if err == nil {
			return members, nil
		}
		table, ok := errors.AsType[*DamagedTable](err)
		if !ok || table.Name == damaged || len(suspects) == maxSuspects {
			return nil, unread{err}
		}
		if damaged = ""; suspects[table.Name] {
			damaged = table.Name
		}
		suspects[table.Name] = true
	}
}

// tableMembers is the key under which the cache has those of one table that are not struck.
type tableMembers struct{ name, struck string }

func (r *Reader) membersOf(ctx context.Context, manifest *wire.CollectionManifest) (map[string]*wire.Member, error) {
	const memberBytes = 256
	all := map[string]*wire.Member{}
	for _, table := range manifest.Tables {
		key := tableMembers{table.Name, string(table.Struck)}
		some, known := r.index.Cache().Get(key).(map[string]*wire.Member)
		if !known {
			some = map[string]*wire.Member{}
			for _, err := range (tablePart{CollectionTable: table, reader: r.index.Tables()}).members(ctx, func(_ int, m *wire.Member) (none index.Row) {
				some[m.Crawl] = m
				return none
			}) {
				if err != nil {
					return nil, err
				}
			}
			r.index.Cache().Put(key, some, int64(len(some)+1)*memberBytes)
		}
		maps.Copy(all, some)
	}
	for _, m := range manifest.Memberships {
		if delete(all, m.Indexed.GetCrawl()); m.Now != nil {
			all[m.Now.Crawl] = m.Now
		}
	}
	return all, nil
}

// Holds returns a test of whether an entry is one of a collection's captures, for a crawl that is in the collection or is a pruned run of it.
func Holds(ctx context.Context, view *archive.View) (func(*index.Entry) bool, error) {
	doubts, err := view.Doubts(ctx)
	return crawlPart{Member: new(wire.Member), doubts: doubts}.holds, err
}

// Records returns a reader of the records that the collection's captures name.
func (r *Reader) Records(ctx context.Context) *archive.Records {
	return r.index.Records(ctx, r.archives)
}

// BuiltTexts returns a reader of what scripts have built on the collection's pages.
func (r *Reader) BuiltTexts(ctx context.Context) *archive.BuiltTexts {
	return r.index.BuiltTexts(ctx, r.archives)
}

// CaptureOf returns an entry of a member's archive as a lookup would.
func CaptureOf(m *wire.Member, e index.Entry) Capture {
	return Capture{Entry: e, Key: e.URLKey(), Crawl: m.Crawl, Finished: m.Finished, Secret: m.Secret, Deleted: m.Deleted}
}
