package archive

// A collection may keep some captures of a deleted crawl. Once that is thinned, its index is one table of just those: its listing.

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// EachEntry calls see with each entry in the index of a complete archive.
func (x *Index) EachEntry(ctx context.Context, m Manifest, see func(*index.Entry) error) error {
	if !pack.AllSealed(m.Head) {
		return errors.New("the archive is not complete")
	} else if m.Head.GetSealedBytes() == 0 {
		return nil
	}
	v, err := x.View(ctx, m.source, m.Size(), nil, nil)
	if err != nil {
		return err
	}
	for row, err := range index.Each(v.Rows(ctx, index.ByOffset)) {
		if err == nil {
			err = see(new(index.Decode(row.Value)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// List stores a listing of some of an archive's entries, and names it in the files that Thin has returned.
func (x *Index) List(ctx context.Context, m Manifest, files []*wire.SealedFile, listed func(*index.Entry) bool) error {
	v, err := x.View(ctx, m.source, m.Size(), nil, nil)
	if err != nil {
		return err
	}
	only := func(kind string) index.Rows {
		return func(yield func([]index.Row, error) bool) {
			for rows, err := range v.allRows(ctx, kind) {
				if !yield(slices.DeleteFunc(slices.Clone(rows), func(row index.Row) bool { return !listed(new(index.Decode(row.Value))) }), err) {
					return
				}
			}
		}
	}
	w := index.NewWriter(ctx, x.store, Folder(m.Crawl)+"listing-"+rand.Text(), func(work func()) { work() })
	files[0].HasListing = true
	files[0].Index, err = w.Write(only(index.ByOffset), only(index.ByURL))
	return err
}

// IsListing reports whether an object is a part of some files' listing.
func IsListing(files []*wire.SealedFile, object string) bool {
	return hasListing(files) && index.Name(object) == index.Name(files[0].Index.Object)
}

func hasListing(files []*wire.SealedFile) bool { return len(files) > 0 && files[0].HasListing }

// addListing turns to the records if the listing is damaged. They may be more than it had.
func (v *View) addListing(ctx context.Context, files []*wire.SealedFile) error {
	if v.index.hasTable(files[0]) {
		v.stretches = []stretch{{start: v.base, end: v.Version, file: &wire.SealedFile{Index: files[0].Index}}}
		return nil
	}
	v.stretches, v.skipGaps = nil, true
	for _, file := range files {
		batch, err := v.index.scanFile(ctx, file, v.base, v.title)
		if err != nil {
			return err
		}
		v.stretches = append(v.stretches, stretch{start: v.base + file.Start, end: v.base + fileEnd(file), batch: batch})
	}
	return nil
}
