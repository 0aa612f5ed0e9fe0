package reading

// This file lists an import's files, and gives them back.

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/wire"
)

const opaqueType = "application/octet-stream"

func (s *Service) addImportFileRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "list-import-files", Method: http.MethodGet, Path: "/v1/imports/{id}/files", Access: httpapi.Reader,
		Summary: "List an import's files, and what became of each"}, s.listImportFiles)
	httpapi.Add(r, httpapi.Route{ID: "download-import-file", Method: http.MethodGet, Path: "/v1/imports/{id}/files/{number}", Access: httpapi.Reader,
		Narrow: httpapi.OneCrawl, Work: httpapi.Download, Accepts: httpapi.SignedLink,
		Summary: "Download an imported file, byte for byte as it came", Replies: downloadReplies(r, opaqueType, nil)}, s.downloadImportFile)
	httpapi.Add(r, httpapi.Route{ID: "create-import-file-link", Method: http.MethodPost, Path: "/v1/imports/{id}/files/{number}/download-link", Access: httpapi.Reader,
		ChangesNothing: true, Narrow: httpapi.OneCrawl,
		Summary: "Make a link that downloads an imported file without a token for 15 minutes"}, s.linkToImportFile)
}

// importPage returns a page of the files of one of the caller's imports.
func (s *Service) importPage(ctx context.Context, caller httpapi.Caller, id string, page int64) (c ledger.Crawl, files []*wire.ImportFile, err error) {
	ctx, cancel := context.WithTimeout(ctx, httpapi.CallTimeout)
	defer cancel()
	if c, err = s.cfg.Owned.Import(ctx, caller, id); err != nil {
		return c, nil, err
	}
	files, err = s.readImportPage(ctx, caller, c, page)
	return c, files, err
}

func (s *Service) readImportPage(ctx context.Context, caller httpapi.Caller, c ledger.Crawl, page int64) (files []*wire.ImportFile, _ error) {
	list, err := imported.ReadList(ctx, s.cfg.Store, c.Head.Position.GetImport())
	if err == nil {
		files, err = list.Page(ctx, page)
	}
	s.cfg.Limiters.Charge(caller.Tenant, httpapi.Reads, httpapi.CallsPerLookup)
	return files, s.damageReporter(c.ID).Check(ctx, err)
}

type importFilesInput struct {
	httpapi.CrawlPath
	Cursor int64 `query:"cursor" minimum:"0" maximum:"1000000"`
}

func (s *Service) listImportFiles(ctx context.Context, caller httpapi.Caller, in *importFilesInput) (*httpapi.Reply[api.ImportFiles], error) {
	c, files, err := s.importPage(ctx, caller, in.ID, in.Cursor)
	page := api.ImportFiles{Files: []api.ImportFile{}}
	state := c.Head.GetPosition().GetImport()
	for _, f := range files {
		shown := api.ImportFile{Number: f.Number, Name: f.Name, State: "done", Bytes: f.Size, SHA256: hex.EncodeToString(f.Sha256), Captures: f.Captures, Problem: f.Problem}
		switch {
		case f.Number >= state.Taken:
			shown.State = "waiting"
		case slices.Contains(state.Open, f):
			shown.State = "indexing"
		case f.Known:
			shown.State = "known"
		case f.Pieces == nil:
			shown.State = "missing"
		case f.Problem != "":
			shown.State = "broken"
		}
		page.Files = append(page.Files, shown)
	}
	if (in.Cursor+1)*imported.PageFiles < state.GetFiles() {
		page.Next = new(in.Cursor + 1)
	}
	return httpapi.ReplyWith(page, err)
}

// ImportFilePath is exported because huma reads only such embedded fields.
type ImportFilePath struct {
	httpapi.CrawlPath
	Number int64 `path:"number" minimum:"0"`
}

func (s *Service) storedFile(ctx context.Context, caller httpapi.Caller, in ImportFilePath) (ledger.Crawl, *wire.ImportFile, error) {
	c, files, err := s.importPage(ctx, caller, in.ID, in.Number/imported.PageFiles)
	file, missing := storedAmong(files, in.Number)
	return c, file, cmp.Or(err, missing)
}

// storedFileOf is storedFile for an import that has been found already.
func (s *Service) storedFileOf(ctx context.Context, caller httpapi.Caller, c ledger.Crawl, number int64) (*wire.ImportFile, error) {
	ctx, cancel := context.WithTimeout(ctx, httpapi.CallTimeout)
	defer cancel()
	files, err := s.readImportPage(ctx, caller, c, number/imported.PageFiles)
	file, missing := storedAmong(files, number)
	return file, cmp.Or(err, missing)
}

func storedAmong(page []*wire.ImportFile, number int64) (*wire.ImportFile, error) {
	if i := int(number % imported.PageFiles); i < len(page) && page[i].Pieces != nil {
		return page[i], nil
	}
	return nil, fmt.Errorf("stored file %w", ledger.ErrNotFound)
}

type importFileInput struct {
	ImportFilePath
	RangeInput
	Signature string `query:"signature" doc:"From a download link, in place of a token."`
}

func (s *Service) downloadImportFile(ctx context.Context, caller httpapi.Caller, in *importFileInput) (*huma.StreamResponse, error) {
	_, file, err := s.storedFile(ctx, caller, in.ImportFilePath)
	if err != nil {
		return nil, err
	}
	content, err := archive.OpenFile(ctx, s.cfg.Store, asSealed(file), s.damageReporter(in.ID))
	if err != nil {
		return nil, err
	}
	return stream(func(w http.ResponseWriter, r *http.Request) {
		defer content.Close()
		attach(w, opaqueType, plainFilename(file.Name))
		s.serve(w, r, content, file.Size, hex.EncodeToString(file.Sha256))
	}), nil
}

// asSealed has a file read like a sealed one that is all extents, and so within the memory that downloads share.
func asSealed(file *wire.ImportFile) *wire.SealedFile {
	return &wire.SealedFile{Object: file.Pieces.Object, Length: file.Size, Layout: &wire.Layout{Spans: file.Pieces}}
}

// openImported opens a file by its number and its name in WASAPI.
func (s *Service) openImported(ctx context.Context, caller httpapi.Caller, c ledger.Crawl, number int64, name string) (sha1 []byte, _ *archive.Reader, _ error) {
	file, err := s.storedFileOf(ctx, caller, c, number)
	if err != nil || catalog.ImportedName(c.ID, file) != name {
		return nil, nil, cmp.Or(err, fmt.Errorf("file %w", ledger.ErrNotFound))
	}
	content, err := archive.OpenFile(ctx, s.cfg.Store, asSealed(file), s.damageReporter(c.ID))
	return asSealed(file).Sha1, content, err
}

// plainFilename keeps of a user's name what any file system and any shell take for plain text.
func plainFilename(name string) string {
	return cmp.Or(strings.TrimLeft(strings.Map(func(r rune) rune {
		if r == '.' || r == '-' || unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit) {
			return r
		}
		return '_'
	}, name), ".-"), "file")
}

func (s *Service) linkToImportFile(ctx context.Context, caller httpapi.Caller, in *ImportFilePath) (*httpapi.Reply[api.DownloadLink], error) {
	c, _, err := s.storedFile(ctx, caller, *in)
	if err != nil {
		return nil, err
	}
	expiry, path := caller.LinkExpiry(httpapi.LinkLife), fmt.Sprintf("/v1/imports/%s/files/%d", c.ID, in.Number)
	signature, err := s.cfg.Links.Sign(ctx, caller.Consistency, caller, c.Record.Tenant, path, expiry)
	return httpapi.ReplyWith(api.DownloadLink{URL: path + "?signature=" + signature, ExpiresAt: expiry}, err)
}
