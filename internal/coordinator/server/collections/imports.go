package collections

// This file makes, lists and deletes imports. They are crawls, so all else is done to them under /v1/crawls.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addImportRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-import", Method: http.MethodPost, Path: "/v1/imports", Access: httpapi.Curator, Status: http.StatusCreated,
		Key: httpapi.KeptByHandler, Work: httpapi.FileUpload,
		Upload: &huma.RequestBody{Content: map[string]*huma.MediaType{
			"application/octet-stream": {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary", Description: "One WARC, ARC or WACZ, plain or in gzip, zstd, bzip2, xz, tar or ZIP, of up to 256 GiB."}},
			"application/json":         {Schema: r.Schema(reflect.TypeFor[api.ImportRequest]())},
		}},
		Summary: "Import a WARC, ARC or WACZ file, or all files of a WASAPI list, into a collection",
		Details: "A file is durable when this returns. The import is a crawl, which can be suspended, resumed, moved and searched like any other."}, s.createImport)
	httpapi.Add(r, httpapi.Route{ID: "list-imports", Method: http.MethodGet, Path: "/v1/imports", Access: httpapi.Reader,
		Summary: "List imports, newest first"}, s.listImports)
	httpapi.Add(r, httpapi.Route{ID: "get-import", Method: http.MethodGet, Path: "/v1/imports/{id}", Access: httpapi.Reader,
		Narrow:  httpapi.OneCrawl,
		Summary: "Get an import and its progress"}, httpapi.OnCrawl(func(ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error) {
		return s.cfg.Crawls.Answer(s.cfg.Owned.Import(ctx, caller, id))
	}))
	httpapi.Add(r, httpapi.Route{ID: "delete-import", Method: http.MethodDelete, Path: "/v1/imports/{id}", Access: httpapi.Admin,
		Summary: "Delete an import with its files and captures, also while it runs",
		Details: "Its files stay, out of sight, for as long as the revisits of another import have originals in them."}, s.deleteImport)
}

type createImportInput struct {
	httpapi.Upload
	Collection string `query:"collection" maxLength:"100"`
	Name       string `query:"name" maxLength:"255" doc:"That of the file."`
}

// createImport tells JSON from a file by its first bytes.
func (s *Service) createImport(ctx context.Context, caller httpapi.Caller, in *createImportInput) (_ *httpapi.Created[api.Crawl], err error) {
	in.TakeAsItIs()
	body := bufio.NewReaderSize(&in.Upload, httpapi.SmallBodyBytes)
	defer func() { _, _ = io.CopyN(io.Discard, body, maxDrainedBytes) }() // see Upload.drain
	start, _ := body.Peek(httpapi.SmallBodyBytes)
	var c api.Crawl
	switch text := bytes.TrimSpace(start); {
	case len(start) == 0:
		err = httpapi.Invalid("body", "it is empty; send a WARC or WACZ file, or JSON with the URL of a WASAPI list")
	case bytes.HasPrefix(text, []byte("{")) && (in.Name == "" || bytes.Contains(text, []byte(`"wasapi"`))):
		c, err = s.importList(ctx, caller, in, text)
	case bytes.HasPrefix(start, []byte("--")) && bytes.Contains(bytes.ToLower(start), []byte("content-disposition: form-data")):
		err = httpapi.Invalid("body", "it is a form; send the file itself, as curl --data-binary @FILE does")
	default:
		c, err = s.ImportFile(ctx, caller, FileToImport{in.Collection, in.Name, in.key(caller), in.ContentLength(), body})
	}
	return &httpapi.Created[api.Crawl]{Location: "/v1/imports/" + c.ID, Body: c}, err
}

// maxDrainedBytes is how much of a file that is refused is still read.
const maxDrainedBytes = 64 << 20

// importSpec returns the settings that all imports share, and how many more bytes the caller may store.
func (s *Service) importSpec(ctx context.Context, caller httpapi.Caller, collection, name string) (spec crawl.Spec, room int64, _ error) {
	if collection == "" {
		return spec, 0, httpapi.Invalid("query.collection", "name the collection that is to have the captures")
	} else if len(name) > 1000 || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return spec, 0, httpapi.Invalid("query.name", "it must be one short line of UTF-8")
	}
	tenant, err := s.cfg.Accounts.Account(ctx, caller.Consistency, caller.Tenant)
	if err != nil {
		return spec, 0, err
	}
	spec, room = crawl.DefaultSpec(), math.MaxInt64
	spec.Name, spec.Collection, spec.Render = name, collection, crawl.RenderOff
	spec.Politeness = spec.Politeness.AtLeast(tenant.Record.Limits.GetMinDelayMs())
	if limits := tenant.Record.Limits; limits != nil && limits.MaxBytes != nil {
		room = *limits.MaxBytes - tenant.Bytes
	}
	return spec, room, nil
}

func (s *Service) importList(ctx context.Context, caller httpapi.Caller, in *createImportInput, text []byte) (api.Crawl, error) {
	ctx, cancel := context.WithTimeout(ctx, httpapi.CallTimeout)
	defer cancel()
	var r api.ImportRequest
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&r); err != nil {
		return api.Crawl{}, httpapi.Invalid("body", "%v; as JSON it may have %d bytes", err, httpapi.SmallBodyBytes)
	}
	list, err := weburl.Normalize(r.WASAPI)
	switch {
	case decoder.InputOffset() < int64(len(text)):
		return api.Crawl{}, httpapi.Invalid("body", "something follows its JSON object")
	case err != nil || len(list) > crawl.MaxURLBytes:
		return api.Crawl{}, httpapi.Invalid("body.wasapi", "not an http or https URL of up to %d bytes", crawl.MaxURLBytes)
	case r.Headers.Check() != nil:
		return api.Crawl{}, httpapi.Invalid("body.headers", "%v", r.Headers.Check())
	case r.Parts > crawl.MaxListImports || r.Part > r.Parts || r.Part < min(r.Parts, 1) || r.Parts < 0:
		return api.Crawl{}, httpapi.Invalid("body.part", "it must be from 1 to parts, which is at most %d", crawl.MaxListImports)
	case r.DelayMS != nil && (*r.DelayMS < 0 || *r.DelayMS > time.Hour.Milliseconds()):
		return api.Crawl{}, httpapi.Invalid("body.delay_ms", "it must be from 0 to an hour")
	}
	spec, _, err := s.importSpec(ctx, caller, cmp.Or(r.Collection, in.Collection), cmp.Or(r.Name, in.Name))
	if err != nil {
		return api.Crawl{}, err
	}
	spec.Seeds, spec.Headers, spec.Import = []string{list}, r.Headers, crawl.Import{From: crawl.FromWASAPI, Part: r.Part, Parts: r.Parts}
	spec.Politeness.DelayMS = *cmp.Or(r.DelayMS, &spec.Politeness.DelayMS)
	if err := httpapi.HidePassword(&spec); err != nil {
		return api.Crawl{}, err
	}
	return s.submitList(ctx, caller, spec, in.key(caller))
}

// key is apart from those of crawls, and has the names in it, so that one which is used again by mistake loses no file.
func (in *createImportInput) key(caller httpapi.Caller) string {
	if caller.Key == "" {
		return ""
	}
	return strings.Join([]string{caller.Key, "import", in.Collection, in.Name}, "\x00")
}

// A FileToImport is one that a client sends.
type FileToImport struct {
	Collection, Name, Key string
	Size                  int64 // as far as it is known
	Content               io.Reader
}

// ImportFile returns once the file is stored and its import admitted. It notes the key only with the whole file, so that an upload which broke can be repeated.
func (s *Service) ImportFile(ctx context.Context, caller httpapi.Caller, in FileToImport) (api.Crawl, error) {
	beginning, cancel := context.WithTimeout(ctx, httpapi.CallTimeout)
	defer cancel()
	file := &wire.ImportFile{Name: cmp.Or(in.Name, "upload")}
	spec, room, err := s.importSpec(beginning, caller, in.Collection, file.Name)
	if err != nil {
		return api.Crawl{}, err
	} else if earlier := s.cfg.Ledger.CrawlOfKey(caller.Call, caller.Tenant, in.Key); earlier != "" {
		return s.importOfKey(beginning, caller, earlier)
	}
	body := &arrivingFile{Reader: in.Content, room: room}
	if err := body.check(in.Size); err != nil {
		return api.Crawl{}, err
	}
	spec.Seeds, spec.Import.From = []string{"file:///" + url.PathEscape(file.Name)}, crawl.FromUpload
	prepared := caller.Call.Prepare()
	c, err := s.cfg.Crawls.CreateCrawl(beginning, caller, spec, in.Key)
	prepared()
	if err != nil || c.Files.Total > 0 { // Another try has just succeeded.
		return c, err
	}
	arriving, cancel := context.WithTimeout(ctx, rules.UploadTime)
	defer cancel()
	err = imported.Store(arriving, s.cfg.Store, imported.FilePrefix(c.ID, 0)+"upload", body, file)

	caller.Call.GoOnUnattended()
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), httpapi.CallTimeout)
	defer cancel()
	var made string
	if err == nil { // The import may have been moved meanwhile.
		err = s.cfg.AdminRules.CheckFeeding(ctx, caller, c.ID)
	}
	if err == nil {
		if made, err = s.cfg.Ledger.CompleteUpload(ctx, caller.Call, caller.Tenant, c.ID, in.Key, file); errors.Is(err, ledger.ErrUnavailable) {
			return c, err // It may have landed.
		}
	}
	if made != c.ID {
		tidier := caller
		tidier.Call = ledger.Tidying()
		_ = s.discard(ctx, tidier, c.ID) // If this fails, the import says that it lacks its file.
	}
	if err != nil {
		return c, err
	}
	s.cfg.Ledger.AllowBackup(ctx)
	return s.importOfKey(ctx, caller, made)
}

func (s *Service) importOfKey(ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error) {
	c, err := s.cfg.Crawls.Crawl(ctx, caller, id)
	if errors.Is(err, ledger.ErrNoCrawl) {
		err = ledger.ErrKeyOfDeleted
	}
	return c, err
}

// An arrivingFile fails once it is too large.
type arrivingFile struct {
	io.Reader
	room, arrived int64
}

func (f *arrivingFile) check(size int64) error {
	if size > imported.MaxFileBytes {
		return httpapi.Invalid("body", "a file may have %d GiB", imported.MaxFileBytes>>30)
	} else if size >= f.room {
		return fmt.Errorf("%w: the tenant's max_bytes leaves room for %d more bytes, and the file has more; delete some crawls", ledger.ErrRefused, max(f.room, 0))
	}
	return nil
}

func (f *arrivingFile) Read(p []byte) (int, error) {
	n, err := f.Reader.Read(p)
	if f.arrived += int64(n); err != nil && err != io.EOF {
		err = httpapi.Invalid("body", "it broke off after %d bytes", f.arrived)
	}
	return n, cmp.Or(f.check(f.arrived), err)
}

func (s *Service) listImports(ctx context.Context, caller httpapi.Caller, query *api.CrawlQuery) (*httpapi.Reply[api.ImportPage], error) {
	page, err := s.cfg.Crawls.Search(ctx, caller, *query, catalog.Filter{Imports: true})
	return httpapi.ReplyWith(api.ImportPage{Imports: page.Crawls, Next: page.Next, Damaged: page.Damaged}, err)
}

func (s *Service) deleteImport(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*struct{}, error) {
	if _, err := s.cfg.Owned.Import(ctx, caller, in.ID); err != nil {
		return nil, err
	}
	return nil, s.discard(ctx, caller, in.ID)
}

func (s *Service) discard(ctx context.Context, caller httpapi.Caller, id string) error {
	prepared := caller.Call.Prepare()
	_, err := s.cfg.Ledger.Cancel(ctx, caller.Call, id)
	prepared()
	if errors.Is(err, ledger.ErrUnavailable) { // Any other says that it has ended.
		return err
	}
	return s.cfg.Crawls.DeleteCrawl(ctx, caller, id)
}
