package reading

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
)

// maxStall is how long a client may read nothing before its download is cut, to
// free the reader's memory and the tenant's turn. It can resume with a Range.
const maxStall = 10 * time.Minute

const warcType = "application/gzip"

const resuming = "To resume, send Range with the ETag as If-Range. Any coordinator serves that version, although the crawl has moved on."

func (s *Service) addDownloadRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "download-warc", Method: http.MethodGet, Path: "/v1/crawls/{id}/warc", Access: httpapi.Reader,
		Narrow: httpapi.OneArchive, Work: httpapi.Download, Accepts: httpapi.SignedLink | httpapi.Password | httpapi.ReadToken,
		Summary: "Download all that is saved so far as one .warc.gz, which only ever grows at its end",
		Details: resuming + " Version and Prefer apply only with originals.", Replies: outputReplies(r, warcType, nil)}, s.downloadWARC)
	httpapi.Add(r, httpapi.Route{ID: "create-download-link", Method: http.MethodPost, Path: "/v1/crawls/{id}/download-link", Access: httpapi.Reader,
		ChangesNothing: true, Narrow: httpapi.OneArchive,
		Summary: "Make a link that downloads the archive, or another output, without a token for 15 minutes"}, s.createDownloadLink)
}

// downloadReplies describes a file, which is opaque unless it has a schema.
func downloadReplies(r *httpapi.Router, mediaType string, schema *huma.Schema) map[string]*huma.Response {
	opaque := &huma.Schema{Type: huma.TypeString, Format: "binary"}
	content := func(mediaType string, schema *huma.Schema) map[string]*huma.MediaType {
		return map[string]*huma.MediaType{mediaType: {Schema: schema}}
	}
	return map[string]*huma.Response{
		"200":     {Description: "All of it.", Content: content(mediaType, cmp.Or(schema, opaque))},
		"206":     {Description: "The range that was asked for.", Content: content(mediaType, nil)},
		"default": {Description: "Error", Content: content(httpapi.ProblemType, r.Schema(reflect.TypeFor[huma.ErrorModel]()))},
	}
}

// RangeInput is exported because huma reads only such embedded fields.
type RangeInput struct {
	Range   string `header:"Range" doc:"One range of bytes, to resume a download."`
	IfRange string `header:"If-Range" doc:"The ETag of the version that is being resumed."`
}

type downloadInput struct {
	OutputInput
	Name string `query:"name" doc:"The filename in a line from /cdx. If that is another of your crawls' WARC, that is served instead."`

	SkipDamaged bool `query:"skip_damaged" doc:"For a crawl whose download breaks: all its sound records, and a metadata record for each hole. It has no ranges, and no originals."`
}

// OpenArchive returns all that one of the caller's crawls has saved so far. The reader is bound to ctx.
func (s *Service) OpenArchive(ctx context.Context, caller httpapi.Caller, id string) (*archive.Reader, error) {
	return archive.Open(ctx, s.cfg.Store, s.Manifests(caller, id))
}

// Manifests tells where the archive of one of the caller's crawls lies.
func (s *Service) Manifests(caller httpapi.Caller, id string) archive.Source {
	return func(ctx context.Context) (archive.Manifest, error) {
		c, err := s.cfg.Owned.WholeCrawl(ctx, caller, id)
		return s.readable(c), err
	}
}

// readable is catalog.Manifest for whoever reads the archive, and so may meet damage.
func (s *Service) readable(c ledger.Crawl) archive.Manifest {
	m := catalog.Manifest(c)
	m.Damaged = s.damageReporter(c.ID)
	return m
}

func (s *Service) downloadWARC(ctx context.Context, caller httpapi.Caller, in *downloadInput) (*huma.StreamResponse, error) {
	source := s.Manifests(caller, in.ID)
	if other, _, _ := strings.Cut(in.Name, "."); in.Signature == "" && catalog.IsID(other) {
		named, err := s.namedArchive(ctx, caller, in, other)
		if err != nil {
			return nil, err
		}
		in.ID, source = other, named
	}
	if in.SkipDamaged {
		return s.salvage(ctx, caller, source, in)
	}
	if in.Originals.Value {
		if c, err := s.exportableWith(ctx, caller, in.ID, true); err != nil {
			return nil, err
		} else if c.HasMore() {
			return s.downloadOutput(ctx, caller, output{format: export.FormatWARC, mediaType: warcType, extension: ".warc.gz"}, &in.OutputInput)
		}
	}
	content, err := archive.Open(ctx, s.cfg.Store, source)
	if err != nil {
		return nil, err
	}
	return stream(func(w http.ResponseWriter, r *http.Request) {
		defer content.Close()
		attach(w, warcType, s.stemOf(r, caller, in.ID)+".warc.gz")
		s.serveGrowing(w, r, content, content.Size())
	}), nil
}

func (s *Service) salvage(ctx context.Context, caller httpapi.Caller, source archive.Source, in *downloadInput) (*huma.StreamResponse, error) {
	if in.Originals.Value || in.Range != "" {
		return nil, httpapi.Invalid("query.skip_damaged", "it cannot be had with originals, or in ranges")
	}
	c := export.Crawl{ID: in.ID, Source: source}
	_, err := source(ctx)
	return stream(func(w http.ResponseWriter, r *http.Request) {
		attach(w, warcType, s.stemOf(r, caller, c.ID)+".sound.warc.gz")
		sandbox(w)
		if r.Method == http.MethodGet {
			s.deliver(w, r, func(w http.ResponseWriter) error { return s.cfg.Exports.Salvage(ctx, c, w) })
		}
	}), err
}

// attach makes a browser save the reply. The name must be of our own making.
func attach(w http.ResponseWriter, mediaType, filename string) {
	w.Header().Set("Content-Type", mediaType)
	disposition := fmt.Sprintf("attachment; filename=%q", filename)
	if escaped := url.PathEscape(filename); escaped != filename {
		disposition = "attachment; filename*=UTF-8''" + escaped
	}
	w.Header().Set("Content-Disposition", disposition)
}

// serveGrowing serves content that only ever grows at its end, so that its
// length identifies a version. A client that resumes an earlier version gets the
// rest of that one, where it would otherwise have to start again.
func (s *Service) serveGrowing(w http.ResponseWriter, r *http.Request, content io.ReadSeeker, size int64) {
	earlier, err := strconv.ParseInt(strings.Trim(r.Header.Get("If-Range"), `"`), 10, 64)
	if err == nil && r.Header.Get("If-Range") == fmt.Sprintf(`"%d"`, earlier) && 0 < earlier && earlier < size && hasOneRange(r.Header.Get("Range")) {
		size = earlier
	}
	s.serve(w, r, content, size, strconv.FormatInt(size, 10))
}

// hasOneRange is false for many, since each would cost a read from the store.
func hasOneRange(header string) bool { return header != "" && !strings.Contains(header, ",") }

// serve serves the first size bytes of content, or a range of them.
func (s *Service) serve(w http.ResponseWriter, r *http.Request, content io.ReadSeeker, size int64, tag string) {
	if !hasOneRange(r.Header.Get("Range")) {
		r.Header.Del("Range")
	}
	identify(w, tag)
	body := &download{content: content, size: size}
	s.deliver(w, r, func(w http.ResponseWriter) error {
		http.ServeContent(w, r, "", time.Time{}, body)
		return body.err
	})
}

func identify(w http.ResponseWriter, tag string) {
	w.Header().Set("ETag", `"`+tag+`"`)
	sandbox(w)
}

func sandbox(w http.ResponseWriter) {
	// Archived pages are hostile. Should a browser ever render them, it must not
	// be with the dashboard's origin.
	w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'")
}

// A patientWriter gives a client maxStall for each write.
type patientWriter struct{ http.ResponseWriter }

func (w patientWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(maxStall)) // not every writer has deadlines
	return w.ResponseWriter.Write(p)
}

// download is the first size bytes of content. It remembers a failure, which
// http.ServeContent would keep to itself.
type download struct {
	content io.ReadSeeker
	size    int64
	offset  int64
	err     error
}

func (d *download) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekEnd {
		offset, whence = d.size+offset, io.SeekStart
	}
	d.offset, d.err = d.content.Seek(offset, whence)
	return d.offset, d.err
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.content.Read(p)
	d.offset += int64(n)
	if err != nil && (err != io.EOF || d.offset < d.size) {
		d.err = err
	}
	return n, err
}
