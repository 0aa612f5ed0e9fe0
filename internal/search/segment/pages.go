package segment

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A Page takes so much memory, and so much of a row.
	pageBytes, storedPageBytes = 16, 12
	pagesPerRow                = 2048
)

// A Page says which URL a version is of.
type Page struct {
	ID      uint64
	Version int
}

// Pages has all of a segment's versions, in the order of their pages' ids. So the histories of a million URLs
// can be put together from several segments without reading one URL.
type Pages []Page

// PageID returns the id of a URL's page.
func PageID(url string) uint64 {
	hash := sha256.Sum256([]byte(url))
	return binary.BigEndian.Uint64(hash[:])
}

// From returns the pages whose ids are not below one.
func (all Pages) From(id uint64) Pages {
	first, _ := slices.BinarySearchFunc(all, id, func(p Page, id uint64) int { return cmp.Compare(p.ID, id) })
	return all[first:]
}

func (all Pages) sort() {
	slices.SortFunc(all, func(a, b Page) int { return cmp.Or(cmp.Compare(a.ID, b.ID), a.Version-b.Version) })
}

// rows are Rows. They sort the pages first.
func (all *Pages) rows(yield func([]index.Row, error) bool) {
	all.sort()
	first := 0
	for some := range slices.Chunk(*all, pagesPerRow) {
		value := make([]byte, 0, len(some)*storedPageBytes)
		for _, p := range some {
			value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(value, p.ID), uint32(p.Version))
		}
		if !yield([]index.Row{{Key: index.NumberKey(pageRows, int64(first)), Value: string(value)}}, nil) {
			return
		}
		first += len(some)
	}
}

type pagesKey string

// Pages returns the segment's. Nobody may change them.
func (r Reader) Pages(ctx context.Context) (Pages, error) {
	if all, known := r.Cache.Get(pagesKey(r.Name)).(Pages); known {
		return all, nil
	}
	rows, err := r.allRows(ctx, pageRows)
	all := make(Pages, 0, r.Segment.Versions)
	for _, row := range rows {
		for value := []byte(row.Value); len(value) > 0; value = value[storedPageBytes:] {
			all = append(all, Page{binary.BigEndian.Uint64(value), int(binary.BigEndian.Uint32(value[8:]))})
		}
	}
	if err == nil && len(rows) == 0 { // The segment is of format 13.
		all = all[:cap(all)]
		err = r.inStretches(ctx, versionRows, func(_ int, row index.Row) {
			all[index.Number(row.Key)] = Page{PageID(decode[wire.PageVersion](row.Value).Url), int(index.Number(row.Key))}
		})
		all.sort()
	}
	if err != nil {
		return nil, err
	}
	r.Cache.Put(pagesKey(r.Name), all, pageBytes*int64(len(all)+1))
	return all, nil
}
