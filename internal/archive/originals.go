package archive

// A crawl that has been deleted is kept only for the records that other crawls' revisits name. So it is thinned: those
// are copied into new files, at the offsets that they had, and its manifest has holes in place of the rest.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxRuns bounds what is known of one crawl's originals, and so its manifest. The shortest holes count as needed.
	maxRuns = 4096
	// maxThinnedBytes is the most that is copied out of one file. It is held in memory.
	maxThinnedBytes = 32 << 20
)

// ErrThinned is for a record of a deleted crawl that nothing needed.
var ErrThinned = errors.New("the record has been deleted")

// A run is whole records, by their offsets in the WARC.
type run struct{ start, end int64 }

// Runs are the needed parts of one archive.
type Runs struct{ runs []run }

// Add notes a record.
func (r *Runs) Add(record index.Place) {
	if r.runs = append(r.runs, run{record.Offset, record.Offset + record.Length}); len(r.runs) > 4*maxRuns {
		r.join(0, maxRuns)
	}
}

// join sorts the runs, and closes the holes of up to some length. It closes longer ones until at most so many runs are left.
func (r *Runs) join(hole int64, most int) {
	slices.SortFunc(r.runs, func(a, b run) int { return cmp.Compare(a.start, b.start) })
	for ; ; hole = max(2*hole, 256) {
		joined := r.runs[:0]
		for _, next := range r.runs {
			if n := len(joined); n > 0 && next.start <= joined[n-1].end+hole {
				joined[n-1].end = max(joined[n-1].end, next.end)
			} else {
				joined = append(joined, next)
			}
		}
		if r.runs = joined; len(joined) <= most {
			return
		}
	}
}

// Bytes is how much is needed.
func (r *Runs) Bytes() (n int64) {
	r.join(0, maxRuns)
	for _, run := range r.runs {
		n += run.end - run.start
	}
	return n
}

// within returns the parts of the joined runs that lie in another.
func (r *Runs) within(outer run) (parts []run) {
	for i := sort.Search(len(r.runs), func(i int) bool { return r.runs[i].end > outer.start }); i < len(r.runs) && r.runs[i].start < outer.end; i++ {
		parts = append(parts, run{max(r.runs[i].start, outer.start), min(r.runs[i].end, outer.end)})
	}
	return parts
}

// Test returns a function that reports whether an entry's record is among those noted so far.
func (r *Runs) Test() func(*index.Entry) bool {
	r.join(0, maxRuns)
	return func(e *index.Entry) bool {
		return slices.Contains(r.within(run{e.Offset, e.End()}), run{e.Offset, e.End()})
	}
}

func (m Manifest) source(context.Context) (Manifest, error) { return m, nil }

// IsWorthThinning reports whether a quarter of something is not needed. So no byte is copied more than a few times, on average.
func IsWorthThinning(needed, size int64) bool { return needed <= size-max(size/4, 1) }

// Thin stores the needed records of a complete archive anew, and returns the files that its manifest can have from then on.
// It leaves as they are those that are not worth it, and reports whether there were others. It deletes nothing.
func Thin(ctx context.Context, s store.Store, m Manifest, needed *Runs) (files []*wire.SealedFile, changed bool, _ error) {
	all, err := Files(ctx, s, m.Files, func(*wire.SealedFile) bool { return true })
	if err != nil {
		return nil, false, err
	}
	needed.join(0, maxRuns)
	base, prefix := int64(len(m.info())), keptPrefix(m.Crawl, sizeOf(all))
	for len(all) > 0 {
		var parts []run
		var n int
		var size, need int64
		for ; n < len(all) && all[n].Object == all[0].Object; n++ { // An earlier thinning has left several runs in one.
			size, parts = size+all[n].Length, append(parts, needed.within(run{base + all[n].Start, base + fileEnd(all[n])})...)
		}
		for _, part := range parts {
			need += part.end - part.start
		}
		kept, first, sealed, cutFrom := all[:n], all[0].Object, all[0].SealedUnix, all[0].CutFrom
		if all = all[n:]; len(needed.runs) > 0 && IsWorthThinning(need, size) && need <= maxThinnedBytes {
			if kept, err = copyRuns(ctx, s, m, prefix, parts); err != nil {
				return nil, false, err
			}
			if changed = true; !isCopy(m.Crawl, first) {
				cutFrom = strings.TrimSuffix(path.Base(first), warcSuffix)
			}
		}
		for _, f := range kept {
			files = append(files, &wire.SealedFile{
				Object: f.Object, Start: f.Start, Length: f.Length, HeaderBytes: f.HeaderBytes, Crcs: f.Crcs, Layout: f.Layout, SealedUnix: sealed, Md5: f.Md5, Sha1: f.Sha1, CutFrom: cutFrom,
			})
			cutFrom = "" // The first run of an object says it for all.
		}
	}
	return files, changed, nil
}

// keptPrefix begins the names of the copies that are made while a crawl's files have so many bytes. Those never
// grow, so a copy that arrives late is known to be too late. The rest of a name follows from the content, so two leaders make one object.
func keptPrefix(crawl string, size int64) string {
	return fmt.Sprintf("%skept-%d-", Folder(crawl), size)
}

func isCopy(crawl, object string) bool { return strings.HasPrefix(object, Folder(crawl)+"kept-") }

// isLateCopy reports whether an object was copied from files that have since been thinned to size bytes.
func isLateCopy(crawl, object string, size int64) bool {
	var before int64
	_, err := fmt.Sscanf(object, Folder(crawl)+"kept-%d-", &before)
	return err == nil && before > size
}

// IsEarlyCopy reports whether an object was copied from these very files. The next thinning may choose its name, so it is never garbage.
func IsEarlyCopy(crawl, object string, files []*wire.SealedFile) bool {
	return isCopy(crawl, object) && !isLateCopy(crawl, object, sizeOf(files))
}

func sizeOf(files []*wire.SealedFile) (size int64) {
	for _, f := range files {
		size += f.Length
	}
	return size
}

// copyRuns stores one object, and returns a file for each run. Its HeaderBytes are those of the runs before it.
func copyRuns(ctx context.Context, s store.Store, m Manifest, prefix string, runs []run) (files []*wire.SealedFile, _ error) {
	if len(runs) == 0 {
		return nil, nil
	}
	r, err := Open(ctx, s, m.source)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	base := int64(len(m.info()))
	w := pack.NewWriter(fmt.Sprintf("%s%.12x.warc.gz", prefix, sha256.Sum256(fmt.Append(nil, runs))))
	for _, run := range runs {
		data, checksums := make([]byte, run.end-run.start), new(pack.Splitter)
		_, _ = r.Seek(run.start, io.SeekStart) // it fails only before the start
		if _, err := io.ReadFull(io.TeeReader(r, checksums), data); err != nil {
			return nil, err
		}
		ref := w.Section(data)
		files = append(files, &wire.SealedFile{Object: ref.Object, Start: run.start - base, Length: ref.Length, HeaderBytes: ref.Offset, Crcs: checksums.Checksums()})
	}
	return files, w.Upload(ctx, s)
}
