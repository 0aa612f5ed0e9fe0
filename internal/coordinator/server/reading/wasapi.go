package reading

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
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	maxPage       = 1_000_000 // as in webdataInput
	checksumReads = 32        // at once, for one page

	sealPatience, sealPoll = 5 * time.Second, 50 * time.Millisecond
)

func (s *Service) addWASAPIRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "list-webdata", Method: http.MethodGet, Path: httpapi.WASAPIPath, Access: httpapi.Reader,
		Narrow: httpapi.SealedFiles, Work: httpapi.Download, Accepts: httpapi.SignedLink | httpapi.Password,
		Summary: "WASAPI: list sealed WARC files, oldest first, with their checksums",
		Details: "A time is in RFC 3339, or the start of that, such as 2027-01. After includes it, and before does not."}, s.listWebdata)
	httpapi.Add(r, httpapi.Route{ID: "download-webdata", Method: http.MethodGet, Path: httpapi.WASAPIPath + "/{id}/{filename}", Access: httpapi.Reader,
		Narrow: httpapi.OneArchive, Work: httpapi.Download, Accepts: httpapi.SignedLink | httpapi.Password,
		Summary: "WASAPI: download a sealed file", Replies: downloadReplies(r, warcType, nil)}, s.downloadWebdata)
}

type webdataInput struct {
	Filename    string   `query:"filename" maxLength:"255" doc:"A name, a part of one, or a pattern such as *.warc.gz."`
	Filetype    string   `query:"filetype" doc:"All files are of the type warc, also imported ones in other formats."`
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
	in.url = httpapi.AddressOf(r)
	in.url.Path = httpapi.WASAPIPath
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

// parseLooseTime reads the forms that Archive-It does, in UTC unless they name a zone.
func parseLooseTime(text string) (time.Time, bool) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05", time.DateOnly, "2006-01", "2006"} {
		if t, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return t, true
		}
	}
	return time.Time{}, text == ""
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

// findFiles returns the caller's files for a page. Without a cursor, that goes by the page's number.
func (s *Service) findFiles(ctx context.Context, caller httpapi.Caller, in *webdataInput) (_ catalog.FilePage, skipped int, _ error) {
	if in.Filetype != "" && !slices.Contains(strings.Split(in.Filetype, ","), "warc") || !caller.Operator && caller.Tenant == "" {
		return catalog.FilePage{}, 0, nil
	}
	if in.Cursor == "" {
		skipped = (in.Page - 1) * in.PageSize
	}
	found, err := s.cfg.Catalog.At(caller.Consistency).Files(ctx, catalog.FileQuery{
		Tenant: caller.ListsFor(""), Crawl: in.Crawl, Names: in.Collections, Pattern: in.Filename,
		Sealed: catalog.Period{From: in.timeAfter, Before: in.timeBefore}, Started: catalog.Period{From: in.startAfter, Before: in.startBefore},
		After: in.cursor.after, Skip: skipped, Limit: in.PageSize,
		Unread: func(id string, err error) { _ = s.damageReporter(id).Check(ctx, err) },
	})
	for _, id := range found.Damaged {
		s.cfg.Log.Error("a list of sealed files is damaged", "crawl", id)
	}
	if errors.Is(err, catalog.ErrOrphans) {
		err = fmt.Errorf("%w: %w", httpapi.ErrIncomplete, err)
	}
	return found, skipped, err
}

// findSealedFiles is findFiles, but a list's first and last page wait for the files of the crawls that had
// ended when they were asked for. Later ones do not count, or no list of a busy cluster would ever be whole.
func (s *Service) findSealedFiles(ctx context.Context, caller httpapi.Caller, in *webdataInput) (catalog.FilePage, int, error) {
	found, skipped, err := s.findFiles(ctx, caller, in)
	isLast := func() bool { return skipped+len(found.Files) >= found.Count }
	if err != nil || len(found.Unsealed) == 0 || in.Page > 1 && !isLast() {
		return found, skipped, err
	}
	awaited := found.Unsealed
	isUnsealed := func(id string) bool {
		c, _ := s.cfg.Ledger.CachedCrawl(id)
		return catalog.AwaitsSealing(c)
	}
	patience, cancel := context.WithTimeout(ctx, sealPatience)
	defer cancel()
	for slices.ContainsFunc(awaited, isUnsealed) && wait.Sleep(patience, sealPoll) {
	}
	found, skipped, err = s.findFiles(ctx, caller, in)
	if i := slices.IndexFunc(found.Unsealed, func(id string) bool { return slices.Contains(awaited, id) }); i >= 0 && isLast() {
		found.Unshown = found.Unsealed[i]
	}
	return found, skipped, err
}

// listWebdata gives a list that lacks some files one page more, which is an error until they can be had.
// A client that knows only WASAPI so gets all that can be had, and cannot take it for whole.
func (s *Service) listWebdata(ctx context.Context, caller httpapi.Caller, in *webdataInput) (*httpapi.Reply[api.WebdataPage], error) {
	if in.cursor.lacks != "" && in.cursor.ended {
		resumed, err := s.resume(ctx, caller, *in)
		if in.cursor = resumed; err != nil {
			return nil, err
		}
	}
	found, skipped, err := s.findSealedFiles(ctx, caller, in)
	if err != nil {
		return nil, err
	}
	if in.cursor.ended = len(found.Files) == 0; in.cursor.ended && in.cursor.lacks != "" { // The rest has been deleted.
		return s.listWebdata(ctx, caller, in)
	}
	unreadable, err := s.addChecksums(ctx, caller, &found)
	if err != nil {
		return nil, err
	}
	page := api.WebdataPage{Count: in.cursor.passed + found.Count, RequestURL: in.url.String(), Files: []api.WebdataFile{}, Damaged: found.Damaged}
	next := cursor{passed: in.cursor.passed + skipped + len(found.Files), lacks: in.cursor.lacks, late: in.cursor.late}
	if next.noteLacks(found); next.lacks != "" && in.Page > 1 && len(found.Files) == 0 { // its client counts pages, and would never follow the link
		return nil, errLacksFiles(next.lacks, !next.late)
	}
	for _, f := range found.Files {
		if next.after = f.CatalogFile; unreadable[f.Name] {
			continue
		}
		location := url.URL{Scheme: in.url.Scheme, Host: in.url.Host, Path: httpapi.WASAPIPath + "/" + f.Crawl + "/" + f.Name}
		page.Files = append(page.Files, api.WebdataFile{
			Filename: f.Name, Filetype: "warc", Size: f.Size, Locations: []string{location.String()}, Redundant: f.IsRedundant(in.Filename),
			Checksums: map[string]string{"md5": hex.EncodeToString(f.Md5), "sha1": hex.EncodeToString(f.Sha1)},
			Account:   f.Tenant, Collection: f.CrawlName, Crawl: f.Crawl, CrawlStart: time.Unix(f.StartedUnix, 0).UTC(), CrawlTime: time.Unix(f.SealedUnix, 0).UTC(),
		})
	}
	if in.Page > 1 {
		page.Previous = in.pageURL(in.Page-1, "")
	}
	if next.ended = next.passed >= page.Count; !next.ended || next.lacks != "" {
		page.Next = in.pageURL(in.Page+1, next.String())
	}
	return httpapi.ReplyWith(page, nil)
}

type webdataFileInput struct {
	httpapi.CrawlPath
	RangeInput
	Filename string `path:"filename"`
}

func (s *Service) downloadWebdata(ctx context.Context, caller httpapi.Caller, in *webdataFileInput) (*huma.StreamResponse, error) {
	sha1, content, err := s.openFile(ctx, caller, in.ID, in.Filename)
	return stream(func(w http.ResponseWriter, r *http.Request) {
		defer content.Close()
		attach(w, warcType, in.Filename)
		s.serve(w, r, content, content.Size(), cmp.Or(hex.EncodeToString(sha1), in.Filename))
	}), err
}

func (s *Service) openFile(ctx context.Context, caller httpapi.Caller, id, filename string) (sha1 []byte, _ *archive.Reader, _ error) {
	c, err := s.cfg.Owned.CrawlWithFiles(ctx, caller, id)
	if err != nil {
		return nil, nil, err
	} else if number, ok := catalog.ImportedNumber(id, filename); ok && c.Spec.IsImport() {
		return s.openImported(ctx, caller, c, number, filename)
	}
	m := catalog.Manifest(c)
	m.Damaged = s.damageReporter(id)
	offer, content, err := archive.OpenOffer(ctx, s.cfg.Store, m, s.cfg.Catalog.At(caller.Consistency).ArchiveOf(id), filename)
	if content == nil {
		return nil, nil, cmp.Or(err, fmt.Errorf("file %w", ledger.ErrNotFound))
	}
	return offer.Sha1, content, nil
}

var errReplaced = fmt.Errorf("%w: a file of this page has just been replaced by a thinner one; ask for it again", httpapi.ErrIncomplete)

// addChecksums gives them to a page's files that were sealed without. It returns the names of those that are damaged, or have just been deleted.
func (s *Service) addChecksums(ctx context.Context, caller httpapi.Caller, page *catalog.FilePage) (unreadable map[string]bool, _ error) {
	errs := make([]error, len(page.Files))
	var reads contain.Group
	reads.SetLimit(checksumReads)
	for i, f := range page.Files {
		if f.Sha1 != nil {
			continue
		}
		summed := proto.CloneOf(f.CatalogFile)
		page.Files[i].CatalogFile = summed
		reads.Go(func() error {
			summed.Md5, summed.Sha1, errs[i] = s.cfg.Exports.Checksums(ctx, caller.Tenant, archive.Folder(f.Crawl)+f.Name, func(ctx context.Context) (*archive.Reader, error) {
				_, content, err := s.openFile(ctx, caller, f.Crawl, f.Name)
				return content, err
			})
			return nil
		})
	}
	if err := reads.Wait(); err != nil { // A panic. The other errors are in errs.
		return nil, err
	}
	unreadable = map[string]bool{}
	for i, f := range page.Files {
		isKept := ledger.Ask(s.cfg.Ledger, (*rules.Catalog).IsKept, f.Crawl) && !ledger.View(s.cfg.Ledger, func(state *rules.State) bool { return state.Catalog.HidesFiles(caller.ListsFor(""), f.Crawl) })
		if errs[i] == nil {
			continue
		} else if isKept && (errors.Is(errs[i], archive.ErrThinned) || errors.Is(errs[i], ledger.ErrNotFound)) {
			return nil, errReplaced
		}
		unreadable[f.Name] = true
		err := errs[i]
		if !isKept {
			err = s.cfg.Problems.UnlessDeleted(ctx, caller, &httpapi.CrawlPath{ID: f.Crawl}, err)
		}
		if pack.IsDamage(err) {
			page.Damaged = append(slices.DeleteFunc(page.Damaged, func(id string) bool { return id == f.Crawl }), f.Crawl)
		} else if !errors.Is(err, ledger.ErrNotFound) {
			return nil, err
		}
	}
	return unreadable, nil
}
