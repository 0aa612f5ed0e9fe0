package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// maxStall is how long a client may read nothing before its download is cut, to
// free the reader's memory and the tenant's turn. It can resume with a Range.
const maxStall = 10 * time.Minute

const warcType = "application/gzip"

func (s *server) addDownloadRoutes() {
	content := map[string]*huma.MediaType{warcType: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}
	problem := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[huma.ErrorModel](), true, "")
	add(s, route{id: "download-warc", method: http.MethodGet, path: "/v1/crawls/{id}/warc", download: true,
		summary: "Download all that is saved so far as one .warc.gz",
		replies: map[string]*huma.Response{
			"200":     {Description: "The archive. It only ever grows at its end.", Content: content},
			"206":     {Description: "The range that was asked for.", Content: content},
			"default": {Description: "Error", Content: map[string]*huma.MediaType{problemType: {Schema: problem}}},
		}}, s.downloadWARC)
	add(s, route{id: "create-download-link", method: http.MethodPost, path: "/v1/crawls/{id}/download-link",
		summary: "Make a link that downloads the archive without a token, for 15 minutes"}, s.createDownloadLink)
}

type downloadInput struct {
	CrawlPath
	Range  string `header:"Range" doc:"One range of bytes, to resume a download."`
	Ticket string `query:"ticket" doc:"From a download link, in place of a token."`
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
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		defer archive.Close()
		r, w := humago.Unwrap(ctx)
		w.Header().Set("Content-Type", warcType)
		w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", in.ID+".warc.gz"))
		s.serveGrowing(w, r, archive, size)
	}}, nil
}

// serveGrowing serves content that only ever grows at its end, so that its
// length identifies a version. A client that resumes an earlier version gets the
// rest of that one, where it would otherwise have to start again.
func (s *server) serveGrowing(w http.ResponseWriter, r *http.Request, content io.ReadSeeker, size int64) {
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range") // many tiny ranges would each cost a read from the store
	}
	earlier, err := strconv.ParseInt(strings.Trim(r.Header.Get("If-Range"), `"`), 10, 64)
	if err == nil && 0 < earlier && earlier < size && r.Header.Get("Range") != "" {
		size = earlier
	}
	w.Header().Set("ETag", fmt.Sprintf(`"%d"`, size))
	// Archived pages are hostile. Should a browser ever render them, it must not
	// be with the dashboard's origin.
	w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'")

	body := &download{content: content, size: size, conn: http.NewResponseController(w)}
	http.ServeContent(w, r, "", time.Time{}, body)
	_ = body.conn.SetWriteDeadline(time.Time{}) // the connection may be used again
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

func (s *server) createDownloadLink(ctx context.Context, caller Caller, in *CrawlPath) (*reply[DownloadLink], error) {
	c, err := s.backend.Crawl(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	expiry := time.Now().Add(ticketLife).Truncate(time.Second).UTC()
	link := "/v1/crawls/" + url.PathEscape(c.ID) + "/warc?ticket=" + s.issueTicket(c.Tenant, c.ID, expiry)
	return replyWith(DownloadLink{URL: link, ExpiresAt: expiry}, nil)
}
