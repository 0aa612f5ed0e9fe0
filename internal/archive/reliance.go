package archive

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// Objects returns the sealed ones in which the runs of an archive lie, and whether some lie in a gap.
func (r *Runs) Objects(ctx context.Context, s store.Store, m Manifest) (names map[string]bool, inGap bool, _ error) {
	r.join(0, maxRuns)
	base := int64(len(m.info()))
	meets := func(start, end int64) bool { return len(r.within(run{base + start, base + end})) > 0 }
	files, err := Files(ctx, s, m.Files, func(f *wire.SealedFile) bool { return meets(f.Start, fileEnd(f)) })
	names = map[string]bool{}
	for i := 0; err == nil && i < len(files); i++ {
		var spans []*wire.Span
		spans, err = Spans(ctx, s, files[i])
		for _, span := range spans {
			if meets(span.Start, spanEnd(span)) {
				names[span.Ref.Object] = true
			}
		}
	}
	return names, slices.ContainsFunc(m.Head.GetGaps(), func(g *wire.Gap) bool { return meets(g.Start, g.Start+g.Length) }), err
}
