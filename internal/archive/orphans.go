package archive

import (
	"context"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// Orphans is for a crawl that is wholly sealed, and will never change again. Of some objects in its Folder, it returns
// those of a file or a volume whose place another has taken, and the extents that no file has. Damage leaves that unknown, so all stay.
func Orphans(ctx context.Context, s store.Store, crawl string, among []*wire.SealedFile, names []string) ([]string, error) {
	named, byStart := map[string]bool{}, map[int64]string{}
	files, err := Files(ctx, s, among, func(f *wire.SealedFile) bool {
		if named[f.Object] = true; f.Parts == nil {
			byStart[f.Start] = f.Object
		}
		return true
	})
	var orphans []string
	if err == nil {
		orphans, err = unusedExtents(ctx, s, files, nil, names)
	}
	if err != nil {
		return nil, unlessDamage(err)
	}
	size := sizeOf(files)
	for _, name := range names {
		start, ofFile := StartOf(crawl, name)
		switch {
		case ofFile && (!strings.HasPrefix(name, byStart[start]) || liesWithin(files, start)),
			strings.HasPrefix(name, volumePrefix(crawl)) && !named[index.Name(name)],
			isLateCopy(crawl, name, size) && !named[name]:
			orphans = append(orphans, name)
		}
	}
	return orphans, nil
}

// liesWithin reports whether an offset is after the start of one of the files, and before its end. A job that was ahead may have begun a file there.
func liesWithin(files []*wire.SealedFile, offset int64) bool {
	i := sort.Search(len(files), func(i int) bool { return fileEnd(files[i]) > offset })
	return i < len(files) && files[i].Start < offset
}

// Uncommitted is for a crawl that still has its log. Of some objects, it returns the extents that no commit
// has named, or ever can. The collector's floor must be no newer than the manifest. The heads of a divided crawl's parts must be of the manifest's revision.
func Uncommitted(ctx context.Context, s store.Store, m Manifest, floor int64, names []string, parts ...*wire.Head) ([]string, error) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !pack.IsExtent(name) || pack.Generation(name) >= floor })
	if len(names) == 0 {
		return nil, nil
	}
	var unsealed []*wire.Span
	for _, head := range append([]*wire.Head{m.Head}, parts...) {
		log, err := pack.ReadLog(ctx, s, head.Position)
		if err != nil {
			return nil, unlessDamage(err)
		}
		spans, err := log.Between(ctx, s, head, 0, math.MaxInt64)
		if err != nil {
			return nil, unlessDamage(err)
		}
		unsealed = append(unsealed, spans...)
	}
	files, err := Files(ctx, s, m.Files, func(*wire.SealedFile) bool { return true })
	if err != nil {
		return nil, unlessDamage(err)
	}
	unused, err := unusedExtents(ctx, s, files, unsealed, names)
	return unused, unlessDamage(err)
}

func unlessDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// unusedExtents reads only the layouts that can have one of the names.
func unusedExtents(ctx context.Context, s store.Store, files []*wire.SealedFile, unsealed []*wire.Span, names []string) ([]string, error) {
	unused, oldest, newest := map[string]bool{}, int64(math.MaxInt64), int64(-1)
	for _, name := range names {
		if pack.IsExtent(name) {
			unused[name], oldest, newest = true, min(oldest, pack.Generation(name)), max(newest, pack.Generation(name))
		}
	}
	use := func(spans []*wire.Span) {
		for _, span := range spans {
			delete(unused, span.Ref.Object)
		}
	}
	use(unsealed)
	for _, file := range files {
		if l := file.Layout; l != nil && l.OldestGeneration <= newest && oldest <= l.NewestGeneration {
			spans, err := Spans(ctx, s, file)
			if err != nil {
				return nil, err
			}
			if failpoint.On("orphan-first-span") {
				spans = spans[1:]
			}
			use(spans)
		}
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !unused[name] }), nil
}
