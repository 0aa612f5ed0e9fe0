package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// WASAPI is how preservation systems fetch from Archive-It and its like. Its names are theirs.
const wasapiPath = "/wasapi/v1/webdata"

const maxPage = 1_000_000 // as in webdataInput

func (s *Server) addWASAPIRoutes() {
	add(s, route{id: "list-webdata", method: http.MethodGet, path: wasapiPath, basic: true, download: true,
		summary: "WASAPI: list sealed WARC files, oldest first, with their checksums",
		details: "A time is in RFC 3339, or the start of that, such as 2027-01. After includes it, and before does not."}, s.listWebdata)
	add(s, route{id: "download-webdata", method: http.MethodGet, path: wasapiPath + "/{id}/{filename}", basic: true, download: true,
		summary: "WASAPI: download a sealed file", replies: s.downloadReplies(warcType, nil)}, s.downloadWebdata)
}

// A sealedFile is what a list needs to know of one WARC file. It keeps nothing else of its crawl in memory.
type sealedFile struct {
	Crawl, Tenant, Name string
	Collection          string // the crawl's name
	Size                int64
	MD5, SHA1           []byte
	CrawlStart, Sealed  time.Time
}

// filesOf returns those of a crawl's files that match. It reads no volume that was complete before the time that is asked for.
func (s *Server) filesOf(ctx context.Context, c ledger.Crawl, in *webdataInput) (files []sealedFile, _ error) {
	started := timeOf(c.Record.Started).Truncate(time.Second)
	if !within(started, in.startAfter, in.startBefore) || len(in.Collections) > 0 && !slices.Contains(in.Collections, c.Spec.Name) {
		return nil, nil
	}
	found, err := archive.Files(ctx, s.cfg.Store, c.Files, func(f *wire.SealedFile) bool { return f.SealedUnix >= in.from().Unix() })
	for _, file := range found {
		f := sealedFile{
			Crawl: c.ID, Tenant: c.Record.Tenant, Collection: c.Spec.Name, Name: path.Base(file.Object),
			Size: file.HeaderBytes + file.Length, MD5: file.Md5, SHA1: file.Sha1, CrawlStart: started, Sealed: time.Unix(file.SealedUnix, 0).UTC(),
		}
		if in.wantsName(f.Name) && within(f.Sealed, in.timeAfter, in.timeBefore) {
			files = append(files, f)
		}
	}
	return files, err
}

func within(t, from, to time.Time) bool { return !t.Before(from) && (to.IsZero() || t.Before(to)) }

type webdataInput struct {
	Filename    string   `query:"filename" maxLength:"255" doc:"A name, a part of one, or a pattern such as *.warc.gz."`
	Filetype    string   `query:"filetype" doc:"All files are of the type warc."`
	Collections []string `query:"collection,explode" maxItems:"100" doc:"Names of crawls."`
	Crawl       string   `query:"crawl"`
	TimeAfter   string   `query:"crawl-time-after"`
	TimeBefore  string   `query:"crawl-time-before"`
	StartAfter  string   `query:"crawl-start-after"`
	StartBefore string   `query:"crawl-start-before"`
	Page        int      `query:"page" minimum:"1" maximum:"1000000" default:"1"`
	PageSize    int      `query:"page_size" minimum:"1" maximum:"2000" default:"100"`
	Cursor      string   `query:"cursor" maxLength:"200" doc:"From the link to the next page. Pages that are asked for by their number alone shift when a crawl is deleted."`

	cursor                                         cursor
	url                                            url.URL // absolute, as WASAPI's links must be
	timeAfter, timeBefore, startAfter, startBefore time.Time
}

// Resolve is huma's hook for what the tags cannot say.
func (in *webdataInput) Resolve(ctx huma.Context) (problems []error) {
	r, _ := humago.Unwrap(ctx)
	in.url = url.URL{Scheme: "http", Host: r.Host, Path: wasapiPath, RawQuery: r.URL.Query().Encode()}
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		in.url.Scheme = "https"
	}
	parse := func(name, text string) time.Time {
		t, ok := parseLooseTime(text)
		if !ok {
			const message = "not a time like 2027-01-31T12:00:00Z or 2027-01-31"
			problems = append(problems, &huma.ErrorDetail{Location: "query." + name, Message: message})
		}
		return t
	}
	in.timeAfter, in.timeBefore = parse("crawl-time-after", in.TimeAfter), parse("crawl-time-before", in.TimeBefore)
	in.startAfter, in.startBefore = parse("crawl-start-after", in.StartAfter), parse("crawl-start-before", in.StartBefore)
	if _, err := path.Match(in.Filename, ""); err != nil {
		problems = append(problems, &huma.ErrorDetail{Location: "query.filename", Message: "not a name, or a pattern such as *.warc.gz"})
	}
	var ok bool
	if in.cursor, ok = parseCursor(in.Cursor); !ok {
		problems = append(problems, &huma.ErrorDetail{Location: "query.cursor", Message: "not from a link to the next page"})
	}
	return problems
}

func (in *webdataInput) wantsName(name string) bool {
	matches, _ := path.Match(in.Filename, name) // Resolve has checked the pattern.
	return matches || strings.Contains(name, in.Filename)
}

// parseLooseTime reads the forms that Archive-It does, in UTC unless they name a zone.
func parseLooseTime(text string) (time.Time, bool) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05", time.DateOnly, "2006-01", "2006"} {
		if t, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return t, true
		}
	}
	return time.Time{}, text == ""
}

// from is the time before which no file that is wanted was sealed.
func (in *webdataInput) from() time.Time {
	return slices.MaxFunc([]time.Time{in.timeAfter, in.cursor.after.Sealed}, time.Time.Compare)
}

func (in *webdataInput) pageURL(page int, cursor string) *string {
	u := in.url
	query := u.Query()
	query.Set("page", strconv.Itoa(min(page, maxPage)))
	if query.Set("cursor", cursor); cursor == "" {
		query.Del("cursor")
	}
	u.RawQuery = query.Encode()
	return new(u.String())
}

// readFiles adds the caller's files that match to a listing.
func (s *Server) readFiles(ctx context.Context, caller Caller, in *webdataInput, found *listing) error {
	if in.Filetype != "" && !slices.Contains(strings.Split(in.Filetype, ","), "warc") {
		return nil
	}
	if in.Crawl != "" {
		c, err := s.owned(ctx, caller, in.Crawl)
		if errors.Is(err, ledger.ErrNotFound) {
			return nil // it is only a filter
		} else if err != nil {
			return err
		}
		files, err := s.filesOf(ctx, c, in)
		found.add(files)
		found.noteUnshown(c)
		return err
	}
	// A file is sealed after its crawl has started, and so either bound of the start will do as well.
	from := slices.MaxFunc([]time.Time{in.from(), in.startAfter}, time.Time.Compare)
	return s.cfg.Catalog.SealedBetween(ctx, caller.listsFor(""), from, cmp.Or(in.startBefore, in.timeBefore), func(c ledger.Crawl) error {
		if s.recordIsDamaged(c) {
			found.damaged = append(found.damaged, c.ID)
			return nil
		}
		files, err := s.filesOf(ctx, c, in)
		if pack.IsDamage(s.damageReporter(c.ID).Check(ctx, err)) { // one crawl must not hide all others
			s.cfg.Log.Error("a list of sealed files is damaged", "crawl", c.ID, "error", err)
			found.damaged = append(found.damaged, c.ID)
			return nil
		}
		found.add(files)
		found.noteUnshown(c)
		return err
	})
}

func errLacksFiles(id string) error {
	return fmt.Errorf("%w: this list lacks files of crawl %s: its data in the store is damaged, or the store cannot be written; tell the operator, and list again", errIncomplete, id)
}

// listWebdata gives a list that lacks some files one page more, which is an error.
// A client that knows only WASAPI so gets all that can be had, and cannot take it for whole.
func (s *Server) listWebdata(ctx context.Context, caller Caller, in *webdataInput) (*reply[api.WebdataPage], error) {
	if id := in.cursor.lacks; id != "" && in.cursor.walk == endOfWalk {
		return nil, errLacksFiles(id)
	}
	found, err := s.listingFor(ctx, caller, in)
	if err != nil {
		return nil, err
	}
	files, next := found.page(in)
	if id := found.lacks(in); id != "" && in.Page > 1 && len(files) == 0 { // its client counts pages, and would never follow the link
		return nil, errLacksFiles(id)
	}
	page := api.WebdataPage{Count: found.count, RequestURL: in.url.String(), Files: []api.WebdataFile{}, Damaged: found.damaged}
	if in.Page > 1 {
		page.Previous = in.pageURL(in.Page-1, "")
	}
	if next != "" {
		page.Next = in.pageURL(in.Page+1, next)
		s.listings.remember(caller.Tenant, found)
	}
	for _, f := range files {
		location := url.URL{Scheme: in.url.Scheme, Host: in.url.Host, Path: wasapiPath + "/" + f.Crawl + "/" + f.Name}
		page.Files = append(page.Files, api.WebdataFile{
			Filename: f.Name, Filetype: "warc", Size: f.Size, Locations: []string{location.String()},
			Checksums: map[string]string{"md5": hex.EncodeToString(f.MD5), "sha1": hex.EncodeToString(f.SHA1)},
			Account:   f.Tenant, Collection: f.Collection, Crawl: f.Crawl, CrawlStart: f.CrawlStart, CrawlTime: f.Sealed,
		})
	}
	return replyWith(page, nil)
}

type webdataFileInput struct {
	CrawlPath
	RangeInput
	Filename string `path:"filename"`
}

func (s *Server) downloadWebdata(ctx context.Context, caller Caller, in *webdataFileInput) (*huma.StreamResponse, error) {
	c, err := s.owned(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	name := archive.Folder(c.ID) + in.Filename
	start, _ := archive.StartOf(c.ID, name)
	file, err := archive.FileAt(ctx, s.cfg.Store, c.Files, start)
	if err != nil {
		return nil, s.damageReporter(c.ID).Check(ctx, err)
	}
	if file.GetObject() != name {
		return nil, fmt.Errorf("file %w", ledger.ErrNotFound)
	}
	content, err := archive.OpenFile(ctx, s.cfg.Store, file, s.damageReporter(c.ID))
	return stream(func(w http.ResponseWriter, r *http.Request) {
		defer content.Close()
		attach(w, warcType, in.Filename)
		s.serve(w, r, content, content.Size(), hex.EncodeToString(file.Sha1))
	}), err
}
