package archive

// A crawl that runs for weeks seals thousands of files. So that neither the ledger nor a
// lookup has to deal with them all, neighbouring files are merged into a volume: a list of
// them in the store, and one index for all. Volumes are merged in turn, and an ended crawl
// is left with one. The files themselves stay as they are, and so do their own indexes.
// Since merging deletes nothing, whoever holds an older manifest can go on reading.

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// volumeParts trades the tables that a lookup reads against how often each row is stored.
const volumeParts = 16

func volumePrefix(crawl string) string { return Folder(crawl) + "volume-" }

// NextMerge returns the files or volumes that are due to become one, or nil.
func NextMerge(files []*wire.SealedFile, complete bool) []*wire.SealedFile {
	for first, i := 0, 1; i < len(files); i++ {
		if files[i].Level != files[i-1].Level || files[i].Start != fileEnd(files[i-1]) {
			first = i
		} else if i+1-first == volumeParts {
			return files[first : i+1]
		}
	}
	if complete && len(files) > 1 {
		return files[max(0, len(files)-volumeParts):] // the smallest first
	}
	return nil
}

func fileEnd(file *wire.SealedFile) int64 { return file.Start + file.Length }

// merge stores a volume. If a part has no index, or a damaged one, so has the volume, and readers
// turn to its parts. So damage never keeps files in the ledger.
func (s Sealer) merge(ctx context.Context, job *wire.Job) (*wire.SealRequest, error) {
	indexed := !slices.ContainsFunc(job.Merge, func(part *wire.SealedFile) bool { return part.Index == nil })
	volume, err := s.writeVolume(ctx, job, indexed)
	if isDamage(err) {
		volume, err = s.writeVolume(ctx, job, false)
	}
	return &wire.SealRequest{Crawl: job.Crawl, Epoch: job.Epoch, File: volume, Merged: job.Merge}, err
}

func (s Sealer) writeVolume(ctx context.Context, job *wire.Job, indexed bool) (*wire.SealedFile, error) {
	first, last := job.Merge[0], job.Merge[len(job.Merge)-1]
	volume := &wire.SealedFile{
		Object: uniqueName(volumePrefix(job.Crawl), first.Start), Start: first.Start, Length: fileEnd(last) - first.Start, Digests: last.Digests,
		ReadWhole: true,
	}
	for _, part := range job.Merge {
		volume.ReadWhole = volume.ReadWhole && (part.Parts == nil || part.ReadWhole)
		volume.SealedUnix, volume.Level = max(volume.SealedUnix, part.SealedUnix), max(volume.Level, part.Level+1)
	}
	list, err := proto.Marshal(&wire.Volume{Parts: job.Merge})
	if err != nil {
		return nil, err
	}
	w := index.NewWriter(ctx, s.Store, volume.Object, s.Compute)
	volume.Parts = w.Section(list)
	if err := store.Write(ctx, s.Store, partsCopy(volume), list); err != nil {
		return nil, err
	}
	if !indexed {
		return volume, store.Write(ctx, s.Store, volume.Parts.Object, list)
	}
	// The rows by offset are in order already, so they stay with their files.
	// Each kind begins at the tables' roots, and in a small table the root is all there is, so those are kept.
	tables := index.NewReader(s.Store, lru.New(pack.SpanBytes))
	var merged []index.Rows
	for _, kind := range append([]string{index.ByURL, index.Errors}, index.TotalKinds()...) {
		var sources []index.Rows
		for _, part := range job.Merge {
			sources = append(sources, tables.Rows(ctx, part.Index, kind))
		}
		if failpoint.On("short-volume") {
			sources = sources[1:]
		}
		merged = append(merged, index.Merge(sources...))
	}
	volume.Index, err = w.Write(merged...)
	return volume, err
}

// partsCopy names a second copy of a volume's list, without which none of its files could be found.
func partsCopy(volume *wire.SealedFile) string { return volume.Object + ".parts" }

func readParts(ctx context.Context, s store.Store, volume *wire.SealedFile) ([]*wire.SealedFile, error) {
	var list wire.Volume
	err := readEither(ctx, s, volume.Parts, partsCopy(volume), &list)
	return list.Parts, err
}

// Files returns the wanted WARC files among some files and volumes, in order. It looks only into the volumes that are wanted.
func Files(ctx context.Context, s store.Store, among []*wire.SealedFile, wanted func(*wire.SealedFile) bool) (files []*wire.SealedFile, _ error) {
	for _, file := range among {
		switch {
		case !wanted(file):
		case file.Parts == nil:
			files = append(files, file)
		default:
			parts, err := readParts(ctx, s, file)
			if err == nil {
				parts, err = Files(ctx, s, parts, wanted)
			}
			if err != nil {
				return nil, err
			}
			files = append(files, parts...)
		}
	}
	return files, nil
}

// FileAt returns the WARC file that holds an offset of the archive, or nil.
func FileAt(ctx context.Context, s store.Store, among []*wire.SealedFile, at int64) (*wire.SealedFile, error) {
	files, err := Files(ctx, s, among, func(f *wire.SealedFile) bool { return f.Start <= at && at < fileEnd(f) })
	if len(files) == 0 {
		return nil, err
	}
	return files[0], nil
}
