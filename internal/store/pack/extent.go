package pack

// Records that are many enough for an object of their own are written once, into an extent. That lies in its crawl's
// folder and holds nothing else, so it is a WARC file, and becomes part of a sealed file as it is.
// Its entries are needed only until then, and go into a pack. The collector never touches an extent.

import (
	"fmt"
	"strings"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// FoldersPrefix begins the names of all crawls' folders.
const FoldersPrefix = "warc/"

const extentMark = store.ExtentMark

// ExtentPrefix begins the names of a crawl's extents, which sort by generation.
func ExtentPrefix(crawl string) string { return FoldersPrefix + crawl + extentMark }

// ExtentName is Name for an extent.
func ExtentName(crawl string, generation int64, unique string) string {
	return fmt.Sprintf("%s%08d-%s.warc.gz", ExtentPrefix(crawl), generation, unique)
}

// IsExtent reports whether ExtentName made a name.
func IsExtent(name string) bool {
	return strings.HasPrefix(name, FoldersPrefix) && strings.Contains(name, extentMark)
}

const importMark, importSuffix = "/import-", ".import.warc.gz"

// ImportPrefix begins the names of the objects that hold the files which a crawl has imported.
func ImportPrefix(crawl string) string { return FoldersPrefix + crawl + importMark }

// OfImport marks the name of an extent as that of imported records.
func OfImport(extent string) string { return strings.TrimSuffix(extent, ".warc.gz") + importSuffix }

// IsImported reports whether the records in an object are another program's. They too are sealed where they lie.
func IsImported(name string) bool {
	return strings.HasPrefix(name, FoldersPrefix) && (strings.Contains(name, importMark) || strings.HasSuffix(name, importSuffix))
}

// Extent is Records for a Writer of an extent. The spans have loose entries.
func (w *Writer) Extent(runs []Run) (spans []*wire.Span) {
	for _, runs := range inSpans(runs) {
		span := &wire.Span{Ref: w.sectionOf(runs, func(r Run) []byte { return r.Records })}
		for _, run := range runs {
			span.LooseEntries = append(span.LooseEntries, run.Entries...)
		}
		spans = append(spans, span)
	}
	return spans
}

// Place adds the loose entries of some spans, and returns spans that have none.
func (w *Writer) Place(spans []*wire.Span) []*wire.Span {
	placed := make([]*wire.Span, len(spans))
	for i, span := range spans {
		if placed[i] = span; len(span.LooseEntries) > 0 {
			placed[i] = &wire.Span{Start: span.Start, Ref: span.Ref, Continued: span.Continued, Entries: w.Section(span.LooseEntries)}
		}
	}
	return placed
}
