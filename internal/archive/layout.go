package archive

// A sealed file takes in extents where they lie. Such a file is no one object. Its layout lists the spans
// of all its records, with their checksums: some in extents, and the others in objects of its own, of which the first has its warcinfo record.

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// OwnObject names the object with a file's warcinfo record, and the first records that were copied. It bears the file's name only if that is all.
func OwnObject(file *wire.SealedFile) string {
	if file.Layout == nil {
		return file.Object
	}
	return file.Object + ".own.warc.gz"
}

// ownObject names the objects of a file that has a layout, from zero.
func ownObject(file *wire.SealedFile, n int) string {
	if n == 0 {
		return OwnObject(file)
	}
	return fmt.Sprintf("%s.own-%d.warc.gz", file.Object, n)
}

func isOwnObject(file *wire.SealedFile, name string) bool {
	return name == OwnObject(file) || strings.HasPrefix(name, file.Object+".own-")
}

func layoutCopy(file *wire.SealedFile) string { return file.Layout.Spans.Object + ".twin" }

// Objects returns those from which a file is read. Its index is not among them.
func Objects(ctx context.Context, s store.Store, file *wire.SealedFile) ([]string, error) {
	names := []string{OwnObject(file)}
	if file.Layout == nil {
		return names, nil
	}
	spans, err := Spans(ctx, s, file)
	for _, span := range spans {
		names = append(names, span.Ref.Object)
	}
	slices.Sort(names)
	return append(slices.Compact(names), file.Layout.Spans.Object, layoutCopy(file)), err
}

// Spans returns where all of a file's records lie, in order.
func Spans(ctx context.Context, s store.Store, file *wire.SealedFile) ([]*wire.Span, error) {
	list := &wire.LogEntry{Spans: pack.Split(file.Object, file.HeaderBytes, file.Length, file.Crcs)}
	if file.Layout != nil {
		if err := readEither(ctx, s, file.Layout.Spans, layoutCopy(file), list); err != nil {
			return nil, err
		}
	}
	for _, span := range list.Spans {
		span.Start += file.Start
	}
	return list.Spans, nil
}

// readEither reads a message that is stored twice, the second time as a whole object.
func readEither(ctx context.Context, s store.Store, ref *wire.Ref, secondCopy string, into proto.Message) error {
	data, err := pack.Read(ctx, s, ref)
	if isDamage(err) {
		data, err = pack.Read(ctx, s, &wire.Ref{Object: secondCopy, Length: ref.Length, Crc: ref.Crc})
	}
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w: %w", ref.Object, pack.ErrDamaged, err)
	}
	return nil
}

type layoutKey string

// cachedSpans is Spans for a caller that reads many single records.
func cachedSpans(ctx context.Context, s store.Store, cache *lru.Cache, file *wire.SealedFile) ([]*wire.Span, error) {
	if spans, ok := cache.Get(layoutKey(file.Object)).([]*wire.Span); ok {
		return spans, nil
	}
	spans, err := Spans(ctx, s, file)
	if err == nil && file.Layout != nil {
		cache.Put(layoutKey(file.Object), spans, 4*file.Layout.Spans.Length)
	}
	return spans, err
}

// spanAt returns the one of some spans that holds an offset of the archive, or nil.
func spanAt(spans []*wire.Span, at int64) *wire.Span {
	if i := sort.Search(len(spans), func(i int) bool { return spanEnd(spans[i]) > at }); i < len(spans) && spans[i].Start <= at {
		return spans[i]
	}
	return nil
}

// placeIn returns where the record lies that begins at an offset of a file. Only an imported record can go on in another object.
func placeIn(ctx context.Context, s store.Store, cache *lru.Cache, file *wire.SealedFile, at int64) (object string, offset int64, _ error) {
	if file.Layout == nil {
		return file.Object, file.HeaderBytes + at - file.Start, nil
	}
	spans, err := cachedSpans(ctx, s, cache, file)
	if span := spanAt(spans, at); span != nil {
		return span.Ref.Object, span.Ref.Offset + at - span.Start, nil
	}
	return "", 0, cmp.Or(err, errMissingSpans(file.Object, at))
}

// storeLayout completes the layout of a file whose records lie in these spans, and changes their starts.
func storeLayout(ctx context.Context, s store.Store, file *wire.SealedFile, spans []*wire.Span) error {
	layout := file.Layout
	layout.OldestGeneration = math.MaxInt64
	for _, span := range spans {
		if span.Start -= file.Start; inExtent(span) {
			generation := pack.Generation(span.Ref.Object)
			layout.OldestGeneration, layout.NewestGeneration = min(layout.OldestGeneration, generation), max(layout.NewestGeneration, generation)
		}
	}
	list, err := proto.Marshal(&wire.LogEntry{Spans: pack.Join(spans)})
	if err != nil {
		return err
	}
	w := pack.NewWriter(file.Object + ".layout")
	layout.Spans = w.Section(list)
	if err := w.Upload(ctx, s); err != nil {
		return err
	}
	return store.Write(ctx, s, layoutCopy(file), list)
}

func inExtent(span *wire.Span) bool {
	return pack.IsExtent(span.Ref.Object) || pack.IsImported(span.Ref.Object)
}
