package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
)

// maxStall is how long a client may read nothing before its download is cut, to
// free the reader's memory and the tenant's turn. It can resume with a Range.
const maxStall = 10 * time.Minute

const warcType = "application/gzip"

const resuming = "To resume, send Range with the ETag as If-Range. Any coordinator serves that version, although the crawl has moved on."

func (s *server) addDownloadRoutes() {
	add(s, route{id: "download-warc", method: http.MethodGet, path: "/v1/crawls/{id}/warc", download: true,
		summary: "Download all that is saved so far as one .warc.gz, which only ever grows at its end",
		details: resuming, replies: s.downloadReplies(warcType, nil)}, s.downloadWARC)
	add(s, route{id: "create-download-link", method: http.MethodPost, path: "/v1/crawls/{id}/download-link",
		summary: "Make a link that downloads the archive, or another output, without a token for 15 minutes"}, s.createDownloadLink)
}

// downloadReplies describes a file, which is opaque unless it has a schema.
func (s *server) downloadReplies(mediaType string, schema *huma.Schema) map[string]*huma.Response {
	opaque := &huma.Schema{Type: huma.TypeString, Format: "binary"}
	content := func(mediaType string, schema *huma.Schema) map[string]*huma.MediaType {
		return map[string]*huma.MediaType{mediaType: {Schema: schema}}
	}
	return map[string]*huma.Response{
		"200":     {Description: "All of it.", Content: content(mediaType, cmp.Or(schema, opaque))},
		"206":     {Description: "The range that was asked for.", Content: content(mediaType, nil)},
		"default": {Description: "Error", Content: content(problemType, s.schema(reflect.TypeFor[huma.ErrorModel]()))},
	}
}

func (s *server) schema(t reflect.Type) *huma.Schema {
	return s.api.OpenAPI().Components.Schemas.Schema(t, true, "")
}

// allowOtherOrigins lets a replay tool on any site read a download. It must bring
// a signature or a token of its own: for "*", browsers add no credentials.
func allowOtherOrigins(h http.Header) {
	h.Set("Access-Control-Allow-Origin", "*")
	h.Set("Access-Control-Expose-Headers",
		"Accept-Ranges, Content-Disposition, Content-Length, Content-Location, Content-Range, ETag, Location, Retry-After")
}

func answerPreflight(w http.ResponseWriter, _ *http.Request) {
	allowOtherOrigins(w.Header())
	w.Header().Set("Access-Control-Allow-Methods", "GET, HEAD")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, If-Range, Prefer, Range")
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
}

// RangeInput is exported because huma reads only such embedded fields.
type RangeInput struct {
	Range   string `header:"Range" doc:"One range of bytes, to resume a download."`
	IfRange string `header:"If-Range" doc:"The ETag of the version that is being resumed."`
}

type downloadInput struct {
	CrawlPath
	RangeInput
	Signature string `query:"signature" doc:"From a download link, in place of a token."`
}

func (s *server) downloadWARC(ctx context.Context, caller Caller, in *downloadInput) (*huma.StreamResponse, error) {
	archive, err := s.backend.OpenArchive(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	size, err := archive.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, errors.Join(err, archive.Close())
	}
	return stream(func(w http.ResponseWriter, r *http.Request) {
		defer archive.Close()
		attach(w, warcType, in.ID+".warc.gz")
		s.serveGrowing(w, r, archive, size)
	}), nil
}

// attach makes a browser save the reply. The name must be of our own making.
func attach(w http.ResponseWriter, mediaType, filename string) {
	w.Header().Set("Content-Type", mediaType)
	w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", filename))
}

// serveGrowing serves content that only ever grows at its end, so that its
// length identifies a version. A client that resumes an earlier version gets the
// rest of that one, where it would otherwise have to start again.
func (s *server) serveGrowing(w http.ResponseWriter, r *http.Request, content io.ReadSeeker, size int64) {
	earlier, err := strconv.ParseInt(strings.Trim(r.Header.Get("If-Range"), `"`), 10, 64)
	if err == nil && 0 < earlier && earlier < size && hasOneRange(r.Header.Get("Range")) {
		size = earlier
	}
	s.serve(w, r, content, size, strconv.FormatInt(size, 10))
}

// hasOneRange is false for many, since each would cost a read from the store.
func hasOneRange(header string) bool { return header != "" && !strings.Contains(header, ",") }

// serve serves the first size bytes of content, or a range of them.
func (s *server) serve(w http.ResponseWriter, r *http.Request, content io.ReadSeeker, size int64, tag string) {
	if !hasOneRange(r.Header.Get("Range")) {
		r.Header.Del("Range")
	}
	w.Header().Set("ETag", `"`+tag+`"`)
	// Archived pages are hostile. Should a browser ever render them, it must not
	// be with the dashboard's origin.
	w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'")

	body := &download{content: content, size: size, conn: http.NewResponseController(w)}
	http.ServeContent(w, r, "", time.Time{}, body)
	if body.err != nil {
		if r.Context().Err() == nil {
			s.log.Warn("a download broke", "path", r.URL.Path, "error", body.err)
		}
		panic(http.ErrAbortHandler) // the way to make net/http reset the stream
	}
}

// download is the first size bytes of content. It remembers a failure, which
// http.ServeContent would keep to itself.
type download struct {
	content io.ReadSeeker
	size    int64
	offset  int64
	conn    *http.ResponseController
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
	_ = d.conn.SetWriteDeadline(time.Now().Add(maxStall)) // not every writer has deadlines
	return n, err
}
