// Package reading serves what crawls have saved: downloads, lookups of captures, replay and WASAPI.
package reading

import (
	"log/slog"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/web/pdftext"
)

// Config is all that a Service needs.
type Config struct {
	Ledger  *ledger.Ledger
	Catalog catalog.Catalog
	Store   store.Store
	Exports *export.Exporter
	PDFs    *pdftext.Reader // or nil
	Log     *slog.Logger

	Owned    owned.Finder
	Links    httpapi.Links
	Limiters *httpapi.Limiters
	Problems httpapi.Problems
}

// A Service reads archives for their owners. A crawl's archive is its WARC records, and an output is
// a file that is made from an archive, such as a WACZ or a report. A download that breaks never looks whole:
// the client gets a problem document or a transport error.
//
// A Service keeps no state but a cache, and is safe for concurrent use.
type Service struct {
	cfg    Config
	blocks public.Blocks
	texts  *archive.Index // reads search indexes, whose blocks must not push those of archives out of the exporter's cache
}

// New returns a Service.
func New(cfg Config) *Service {
	return &Service{cfg, public.NewBlocks(cfg.Ledger), archive.NewIndex(cfg.Store, textCacheBytes)}
}

// AddRoutes has a router serve this package's part of the API.
func (s *Service) AddRoutes(r *httpapi.Router) {
	s.addCaptureRoutes(r)
	s.addCDXRoute(r)
	s.addCollectionWACZRoute(r)
	s.addDownloadRoutes(r)
	s.addImportFileRoutes(r)
	s.addOutputRoutes(r)
	s.addProblemsRoute(r)
	s.addReadTokenRoute(r)
	s.addReplayRoutes(r)
	s.addWASAPIRoutes(r)
}
