package capture

import (
	"io"
	"time"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
)

// Built writes to w the record of a text that scripts have built, on the page whose record lies at an offset, or on one of its routes.
func Built(w io.Writer, p Provenance, page int64, route string, text built.Text, at time.Time) (index.Entry, error) {
	r := recorders.Get().(*recorder)
	e := p.entry(p.Entry.URL, at)
	e.Kind, e.Detail = index.KindBuilt, index.BuiltDetail(page, route)

	r.writer.Reset(w)
	h := &r.header
	h.Begin(warc.TypeMetadata, warc.NewID(), at)
	h.Add("WARC-Target-URI", p.Entry.URL)
	h.Add("Content-Type", "application/warc-fields")
	p.addTo(h)
	h.Add(warc.FieldKind, e.Kind)
	h.Add(warc.FieldBuiltOn, e.Detail)
	r.writer.Write(h, text.Block())
	e.Length = r.writer.Size()
	err := r.writer.Flush()
	r.writer.Reset(nil)
	recorders.Put(r)
	return e, err
}
