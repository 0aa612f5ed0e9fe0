package pack

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

var (
	// ErrGarbled means that the fault lies on the way from the store.
	ErrGarbled = errors.New("each read brings other bytes")
	errNewer   = errors.New("the log has fields that only a newer release knows")
)

const (
	// maxSectionBytes keeps a corrupt length from becoming an allocation.
	maxSectionBytes = 256 << 20

	// A store may garble reads for a while and hold the object intact, so wrong
	// bytes are read again, with pauses that double. They count as damage only if
	// they are wrong in the same way each time.
	rereads     = 7
	rereadPause = 20 * time.Millisecond
)

// Read returns a section's bytes, once they have passed their checksum.
func Read(ctx context.Context, s store.Store, ref *wire.Ref) ([]byte, error) {
	if ref.GetLength() <= 0 || ref.Length > maxSectionBytes || ref.Offset < 0 {
		return nil, fmt.Errorf("reference %v: %w", ref, ErrDamaged)
	}
	data := make([]byte, ref.Length)
	if err := ReadInto(ctx, s, ref, data); err != nil {
		return nil, err
	}
	return data, nil
}

// ReadInto is Read into buffers that together have the section's length.
func ReadInto(ctx context.Context, s store.Store, ref *wire.Ref, buffers ...[]byte) error {
	wrong := map[uint32]bool{} // the checksums seen, with 0 for a short read
	for try := 0; ; try++ {
		crc, err := readOnce(ctx, s, ref, buffers)
		if err == nil && (crc == ref.Crc || failpoint.On("no-checksums")) {
			return nil
		}
		if errors.Is(err, store.ErrNotFound) {
			return &Damage{ref, err}
		}
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("read %s: %w", ref.Object, err)
		}
		if wrong[crc] = true; try == rereads && len(wrong) > 1 {
			return fmt.Errorf("%s at %d: %w", ref.Object, ref.Offset, ErrGarbled)
		} else if try == rereads {
			return &Damage{ref, ErrDamaged}
		}
		if !wait.Sleep(ctx, wait.Backoff(try, rereadPause, time.Minute)) {
			return ctx.Err()
		}
	}
}

func readOnce(ctx context.Context, s store.Store, ref *wire.Ref, buffers [][]byte) (crc uint32, err error) {
	body, err := s.Get(ctx, ref.Object, ref.Offset, ref.Length)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	for _, data := range buffers {
		if _, err := io.ReadFull(body, data); err != nil {
			return 0, err
		}
		crc = Checksum(crc, data)
	}
	return crc, nil
}

// A Log is a partition's stored state, as a head's position names it.
type Log struct {
	Pieces  [][]byte         // as they are stored
	Entries []*wire.LogEntry // a checkpoint, and then one for each later commit
}

// ReadLog reads the pieces of a log side by side, and checks that they lead up
// to position without a gap.
//
// It refuses a log or a position that it does not wholly understand, in case wire.Format was not
// raised: whoever rewrote that, or collected by it, could lose saved pages. That is
// no damage, so the crawl waits, with all its objects, for the newer release.
func ReadLog(ctx context.Context, s store.Store, position *wire.Position) (*Log, error) {
	pieces := make([][]byte, len(position.GetLog()))
	group, ctx := contain.WithContext(ctx)
	for i, ref := range position.GetLog() {
		group.Go(func() (err error) {
			pieces[i], err = Read(ctx, s, ref)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return decodeLog(pieces, position)
}

func decodeLog(pieces [][]byte, position *wire.Position) (*Log, error) {
	var log wire.Log
	for _, piece := range pieces {
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(piece, &log); err != nil {
			return nil, fmt.Errorf("log: %w: %w", ErrDamaged, err)
		}
	}
	if hasUnknown(log.ProtoReflect()) || hasUnknown(position.ProtoReflect()) {
		return nil, errNewer
	}
	end := int64(-1) // of the archive; unknown until a span says
	for i, entry := range log.Entries {
		if want := position.GetSequence() - int64(len(log.Entries)-1-i); entry.Sequence != want {
			return nil, fmt.Errorf("log has commit %d in place of %d: %w", entry.Sequence, want, ErrDamaged)
		}
		if slices.ContainsFunc(entry.GapSpans, func(s *wire.Span) bool { return s.Ref.GetLength() <= 0 }) {
			return nil, fmt.Errorf("log has an empty span: %w", ErrDamaged)
		}
		for _, span := range entry.Spans {
			if span.Ref.GetLength() <= 0 || span.Start < 0 || end >= 0 && span.Start != end {
				return nil, fmt.Errorf("log has a gap in the archive at %d: %w", end, ErrDamaged)
			}
			end = span.Start + span.Ref.Length
		}
	}
	if end >= 0 && end != position.GetArchiveBytes() {
		return nil, fmt.Errorf("log ends at %d, archive at %d: %w", end, position.GetArchiveBytes(), ErrDamaged)
	}
	return &Log{Pieces: pieces, Entries: log.Entries}, nil
}

// hasUnknown looks at any depth. A field whose number is reserved is an older release's, and does not count.
func hasUnknown(m protoreflect.Message) (found bool) {
	for rest := m.GetUnknown(); len(rest) > 0; {
		number, _, n := protowire.ConsumeField(rest)
		if n < 0 || !m.Descriptor().ReservedRanges().Has(number) {
			return true
		}
		rest = rest[n:]
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil, field.IsMap() && field.MapValue().Message() == nil:
		case field.IsMap():
			v.Map().Range(func(_ protoreflect.MapKey, v protoreflect.Value) bool {
				found = hasUnknown(v.Message())
				return !found
			})
		case field.IsList():
			for i := 0; i < v.List().Len() && !found; i++ {
				found = hasUnknown(v.List().Get(i).Message())
			}
		default:
			found = hasUnknown(v.Message())
		}
		return !found
	})
	return found
}

// IsSealed reports whether the byte of a head's archive at this offset lies in a sealed file.
func IsSealed(head *wire.Head, at int64) bool {
	return at < head.GetSealedBytes() && !InGap(head.Gaps, at)
}

// InGap reports whether an offset lies in one of a head's gaps, of which there can be thousands.
func InGap(gaps []*wire.Gap, at int64) bool {
	i := sort.Search(len(gaps), func(i int) bool { return gaps[i].Start+gaps[i].Length > at })
	return i < len(gaps) && gaps[i].Start <= at
}

// AllSealed reports whether a head's whole archive lies in sealed files.
func AllSealed(head *wire.Head) bool {
	return head.GetSealedBytes() >= head.GetPosition().GetArchiveBytes() && len(head.GetGaps()) == 0
}

// Unsealed returns, in order, the spans that lie in none of a head's sealed files, and on no shelf.
func (l *Log) Unsealed(head *wire.Head) []*wire.Span {
	var spans []*wire.Span
	for _, entry := range l.Entries {
		for _, span := range slices.Concat(entry.GapSpans, entry.Spans) {
			if !IsSealed(head, span.Start) {
				spans = append(spans, span)
			}
		}
		Move(spans, entry.Moved)
	}
	return spans
}

// Checkpoint puts unsealed spans into the first entry of a new log.
func Checkpoint(entry *wire.LogEntry, spans []*wire.Span, sealedBytes int64) {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].Start >= sealedBytes })
	entry.GapSpans, entry.Spans, entry.Moved = spans[:i], spans[i:], nil
}

// Move puts copies in the places of their originals among spans, which are in order.
// A copy counts only if its length and checksum are the original's.
func Move(spans, copies []*wire.Span) {
	for _, c := range copies {
		i := sort.Search(len(spans), func(i int) bool { return spans[i].Start >= c.Start })
		if i < len(spans) && spans[i].Start == c.Start && spans[i].Ref.Length == c.Ref.GetLength() && spans[i].Ref.Crc == c.Ref.GetCrc() {
			entries := c.Entries
			if failpoint.On("unmoved-entries") {
				entries = spans[i].Entries
			}
			spans[i] = &wire.Span{Start: c.Start, Ref: c.Ref, Entries: entries, Continued: spans[i].Continued}
		}
	}
}

// Objects returns, with repeats, the objects that a head needs for as long as it
// names this log, apart from those that its shelves name.
func (l *Log) Objects(head *wire.Head) []string {
	var names []string
	for _, piece := range head.GetPosition().GetLog() {
		names = append(names, piece.Object)
	}
	for _, entry := range l.Entries {
		if !failpoint.On("collect-frontier") {
			names = append(names, entry.Objects...)
		}
		for _, shelf := range entry.Shelves {
			names = append(names, shelf.Ref.Object)
		}
	}
	for _, span := range l.Unsealed(head) {
		names = AppendObjects(names, span)
	}
	return names
}

// Added returns what a head says of the packs that its commit names for the first time. That is
// nothing for most commits, whose records lie with their log.
func Added(fresh []string, log []*wire.Ref) *wire.Added {
	const most = 256 // A head must stay small. The collector reads the log instead.
	objects := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(fresh))), func(name string) bool {
		return IsExtent(name) || slices.ContainsFunc(log, func(piece *wire.Ref) bool { return piece.Object == name })
	})
	if len(objects) > most {
		return nil
	}
	return &wire.Added{Objects: objects}
}

// NamedGap returns the index of the first gap that names a damaged object, or -1.
func NamedGap(gaps []*wire.Gap) int {
	return slices.IndexFunc(gaps, func(g *wire.Gap) bool { return g.Object != "" })
}
