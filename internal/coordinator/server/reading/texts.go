package reading

import (
	"context"
	"io"

	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/web/pagetext"
)

const textCacheBytes = 64 << 20

// textOf says how a download finds the texts of a crawl's pages: in the search index of its collection, or else in its records.
func (s *Service) textOf(ctx context.Context, caller httpapi.Caller, id string) (*export.Text, error) {
	c, err := s.cfg.Owned.Crawl(ctx, caller, id)
	if err != nil {
		return nil, err
	}
	text := &export.Text{Of: pagetext.Of, Title: pagetext.Title, Originals: s.originalsOf(c.Record.Tenant)}
	if s.cfg.PDFs != nil {
		text.PDFBytes, text.PDF = pdfBytes, func(ctx context.Context, response io.Reader) (string, error) {
			page, err := pagetext.Saved(ctx, response, pagetext.Options{PDFs: s.cfg.PDFs, Tenant: c.Record.Tenant})
			return page.Text, err
		}
	}
	var segments []segment.Reader
	for _, one := range ledger.Ask(s.cfg.Ledger, (*rules.Segments).Of, c.Record.Collection) {
		segments = append(segments, segment.Reader{Segment: one, Tables: s.texts.Tables(), Cache: s.texts.Cache()})
	}
	if len(segments) > 0 {
		text.Known = segment.NewTexts(segments).Of
	}
	return text, nil
}

// pdfBytes takes for PDFs what the search index does, so that a text is the same whether or not the index has it.
func pdfBytes(e *index.Entry) int64 {
	if kind, _ := segment.KindOf(e); kind == segment.PDF {
		return segment.RecordLimit(kind)
	}
	return 0
}
