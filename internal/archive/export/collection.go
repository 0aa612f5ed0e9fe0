package export

import (
	"context"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// Collection returns a reader that shares the exporter's cache, and whose long lookups take their tenant's turns.
func (e *Exporter) Collection(tenant string, source collection.Source, archives func(crawl string) archive.Source) *collection.Reader {
	r := collection.NewReader(e.index, source, archives, 0)
	r.Compute = func(ctx context.Context, work func()) error { return e.pacer.compute(ctx, tenant, work) }
	return r
}

// CDXJLine returns the line of an entry with its exact timestamp, given the key of its row.
func CDXJLine(key string, e *index.Entry, filename string) string {
	line := appendCDXJ(make([]byte, 0, 512), key, e, filename)
	return string(line[:len(line)-len("}\n")]) + `, "exact_timestamp": "` + e.ExactTimestamp() + "\"}\n"
}
