package pack

// The spans of gaps must be remembered until their objects are restored, which may be never.
// So a log keeps only the latest, and puts the others on shelves, which are read only when they are needed.
// A giant frontier does the same with the names of its objects.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// Shelve moves a checkpoint's first spans of gaps into w, for as long as they fill a shelf of that size. It reports whether they did.
func Shelve(w *Writer, checkpoint *wire.LogEntry, size int) (shelved bool) {
	for ; len(checkpoint.GapSpans) >= size; shelved = true {
		spans, n := checkpoint.GapSpans, size
		for n < len(spans) && spans[n-1].Continued {
			n++
		}
		encoded, _ := proto.Marshal(&wire.LogEntry{GapSpans: spans[:n]}) // names of objects are UTF-8
		shelf := &wire.Shelf{Ref: w.Section(encoded), Start: spans[0].Start, End: spans[n-1].Start + spans[n-1].Ref.Length, OldestGeneration: math.MaxInt64}
		for _, span := range spans[:n] {
			cover(shelf, AppendObjects(nil, span))
		}
		checkpoint.Shelves, checkpoint.GapSpans = append(slices.Clip(checkpoint.Shelves), shelf), spans[n:]
	}
	return shelved
}

// InUse returns the shelves that may have a span of one of the gaps.
func InUse(shelves []*wire.Shelf, gaps []*wire.Gap) (used []*wire.Shelf) {
	for _, shelf := range shelves {
		i := sort.Search(len(gaps), func(i int) bool { return gaps[i].Start+gaps[i].Length > shelf.Start })
		if i < len(gaps) && gaps[i].Start < shelf.End {
			used = append(used, shelf)
		}
	}
	return used
}

// Shelves returns those that a head needs.
func (l *Log) Shelves(head *wire.Head) []*wire.Shelf {
	if len(l.Entries) == 0 {
		return nil
	}
	return InUse(l.Entries[0].Shelves, head.GetGaps())
}

// ReadShelves returns, in order, the spans of gaps on those shelves that reach into a part of the archive.
func ReadShelves(ctx context.Context, s store.Store, shelves []*wire.Shelf, gaps []*wire.Gap, start, end int64) (spans []*wire.Span, _ error) {
	for _, shelf := range shelves {
		if shelf.End <= start || end <= shelf.Start {
			continue
		}
		entry, err := readShelf(ctx, s, shelf)
		if err != nil {
			return nil, err
		}
		spans = append(spans, slices.DeleteFunc(entry.GapSpans, func(span *wire.Span) bool { return !InGap(gaps, span.Start) })...)
	}
	return spans, nil
}

// Between returns, in order, the unsealed spans that begin in a part of the archive, those on shelves too.
func (l *Log) Between(ctx context.Context, s store.Store, head *wire.Head, start, end int64) ([]*wire.Span, error) {
	spans, err := ReadShelves(ctx, s, l.Shelves(head), head.GetGaps(), start, end)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(append(spans, l.Unsealed(head)...), func(span *wire.Span) bool { return span.Start < start || span.Start >= end }), nil
}

func readShelf(ctx context.Context, s store.Store, shelf *wire.Shelf) (*wire.LogEntry, error) {
	data, err := Read(ctx, s, shelf.Ref)
	if err != nil {
		return nil, err
	}
	entry := &wire.LogEntry{}
	if err := proto.Unmarshal(data, entry); err != nil {
		return nil, fmt.Errorf("shelf: %w: %w", ErrDamaged, err)
	}
	return entry, nil
}

// ShelveObjects returns the bytes of a shelf with these names, and the shelf as it is if they begin an object.
func ShelveObjects(object string, names []string) ([]byte, *wire.Shelf) {
	data, _ := proto.Marshal(&wire.LogEntry{Objects: names}) // they are UTF-8
	shelf := &wire.Shelf{Ref: &wire.Ref{Object: object, Length: int64(len(data)), Crc: Checksum(0, data)}, OldestGeneration: math.MaxInt64}
	cover(shelf, names)
	return data, shelf
}

// cover widens a shelf's generations to those of some objects.
func cover(shelf *wire.Shelf, names []string) {
	for _, name := range names {
		shelf.OldestGeneration = min(shelf.OldestGeneration, Generation(name))
		shelf.NewestGeneration = max(shelf.NewestGeneration, Generation(name))
	}
}

// ObjectsOn returns the names on some shelves of objects.
func ObjectsOn(ctx context.Context, s store.Store, shelves []*wire.Shelf) ([]string, error) {
	names, reads := make([][]string, len(shelves)), store.NewGroup(ctx)
	for i, shelf := range shelves {
		reads.Go(func(ctx context.Context) error {
			entry, err := readShelf(ctx, s, shelf)
			names[i] = entry.GetObjects()
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(names...), err
}

// ShelvedObjects returns the frontier's objects that Objects leaves out.
func (l *Log) ShelvedObjects(ctx context.Context, s store.Store) ([]string, error) {
	if len(l.Entries) == 0 {
		return nil, nil
	}
	return ObjectsOn(ctx, s, l.Entries[0].ObjectShelves)
}
