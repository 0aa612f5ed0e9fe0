package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"weak"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// WASAPI is how preservation systems fetch from Archive-It and its like. Its names are theirs.
const wasapiPath = "/wasapi/v1/webdata"

func (s *server) addWASAPIRoutes() {
	add(s, route{id: "list-webdata", method: http.MethodGet, path: wasapiPath, basic: true, download: true,
		summary: "WASAPI: list sealed WARC files, oldest first, with their checksums",
		details: "A time is in RFC 3339, or the start of that, such as 2027-01. After includes it, and before does not."}, s.listWebdata)
	add(s, route{id: "download-webdata", method: http.MethodGet, path: wasapiPath + "/{id}/{filename}", basic: true, download: true,
		summary: "WASAPI: download a sealed file", replies: s.downloadReplies(warcType, nil)}, s.downloadWebdata)
}

// A SealedFile is an ordinary WARC file that holds a part of a crawl's archive.
type SealedFile struct {
	Crawl, Tenant, Name string
	Collection          string // the crawl's name
	Size                int64
	MD5, SHA1           []byte
	CrawlStart, Sealed  time.Time
}

// WebdataPage is a page of WASAPI's list.
type WebdataPage struct {
	Count         int           `json:"count" doc:"Of the files on all pages."`
	Next          *string       `json:"next"`
	Previous      *string       `json:"previous"`
	IncludesExtra bool          `json:"includes-extra"`
	RequestURL    string        `json:"request-url"`
	Files         []WebdataFile `json:"files"`
}

// WebdataFile is a SealedFile in WASAPI's words.
type WebdataFile struct {
	Filename   string            `json:"filename"`
	Filetype   string            `json:"filetype"`
	Checksums  map[string]string `json:"checksums" doc:"md5 and sha1, in hexadecimal."`
	Size       int64             `json:"size"`
	Account    string            `json:"account" doc:"The tenant."`
	Collection string            `json:"collection" doc:"The crawl's name."`
	Crawl      string            `json:"crawl"`
	CrawlStart time.Time         `json:"crawl-start"`
	CrawlTime  time.Time         `json:"crawl-time" doc:"When the file joined this list."`
	Locations  []string          `json:"locations"`
}

type webdataInput struct {
	Filename    string   `query:"filename" doc:"A name, or a part of one."`
	Filetype    string   `query:"filetype" doc:"All files are of the type warc."`
	Collections []string `query:"collection,explode" maxItems:"100" doc:"Names of crawls."`
	Crawl       string   `query:"crawl"`
	TimeAfter   string   `query:"crawl-time-after"`
	TimeBefore  string   `query:"crawl-time-before"`
	StartAfter  string   `query:"crawl-start-after"`
	StartBefore string   `query:"crawl-start-before"`
	Page        int      `query:"page" minimum:"1" maximum:"1000000" default:"1"`
	PageSize    int      `query:"page_size" minimum:"1" maximum:"2000" default:"100"`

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
	return problems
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

func (in *webdataInput) matches(f SealedFile) bool {
	within := func(t, from, to time.Time) bool { return !t.Before(from) && (to.IsZero() || t.Before(to)) }
	return strings.Contains(f.Name, in.Filename) &&
		(in.Filetype == "" || slices.Contains(strings.Split(in.Filetype, ","), "warc")) &&
		(len(in.Collections) == 0 || slices.Contains(in.Collections, f.Collection)) &&
		within(f.Sealed, in.timeAfter, in.timeBefore) && within(f.CrawlStart, in.startAfter, in.startBefore)
}

func (in *webdataInput) pageURL(page int) *string {
	u := in.url
	query := u.Query()
	query.Set("page", strconv.Itoa(page))
	u.RawQuery = query.Encode()
	return new(u.String())
}

// listingLife is how long the later pages of a list may come from what was found for its first.
const listingLife = 5 * time.Minute

// listings hold each tenant's latest list of all its files. Making one reads a
// record from the store for every old crawl, which is too much to do for each page.
type listings struct{ byTenant sync.Map }

func (l *listings) remember(tenant string, files *[]SealedFile) {
	l.byTenant.Store(tenant, files)
	unheld := weak.Make(files) // or a list that has been replaced would stay until its timer fires
	time.AfterFunc(listingLife, func() { l.byTenant.CompareAndDelete(tenant, unheld.Value()) })
}

// sealedFiles orders files by their sealing, so that new ones do not shift the pages.
func (s *server) sealedFiles(ctx context.Context, caller Caller, in *webdataInput) ([]SealedFile, error) {
	if files, ok := s.listings.byTenant.Load(caller.Tenant); ok && in.Page > 1 && in.Crawl == "" {
		return *files.(*[]SealedFile), nil
	}
	files, err := s.backend.SealedFiles(ctx, caller, in.Crawl)
	slices.SortFunc(files, func(a, b SealedFile) int { return cmp.Or(a.Sealed.Compare(b.Sealed), strings.Compare(a.Name, b.Name)) })
	if err == nil && in.Crawl == "" {
		s.listings.remember(caller.Tenant, &files)
	}
	return files, err
}

func (s *server) listWebdata(ctx context.Context, caller Caller, in *webdataInput) (*reply[WebdataPage], error) {
	all, err := s.sealedFiles(ctx, caller, in)
	if err != nil {
		return nil, err
	}
	files := slices.DeleteFunc(slices.Clone(all), func(f SealedFile) bool { return !in.matches(f) })

	page := WebdataPage{Count: len(files), RequestURL: in.url.String(), Files: []WebdataFile{}}
	from, to := min(len(files), (in.Page-1)*in.PageSize), min(len(files), in.Page*in.PageSize)
	if in.Page > 1 {
		page.Previous = in.pageURL(in.Page - 1)
	}
	if to < len(files) {
		page.Next = in.pageURL(in.Page + 1)
	}
	for _, f := range files[from:to] {
		location := url.URL{Scheme: in.url.Scheme, Host: in.url.Host, Path: wasapiPath + "/" + f.Crawl + "/" + f.Name}
		page.Files = append(page.Files, WebdataFile{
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

func (s *server) downloadWebdata(ctx context.Context, caller Caller, in *webdataFileInput) (*huma.StreamResponse, error) {
	file, content, err := s.backend.OpenSealedFile(ctx, caller, in.ID, in.Filename)
	return stream(func(w http.ResponseWriter, r *http.Request) {
		defer content.Close()
		attach(w, warcType, file.Name)
		s.serve(w, r, content, file.Size, hex.EncodeToString(file.SHA1))
	}), err
}
