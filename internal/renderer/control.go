package renderer

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/wire"
)

const controlURL = "http://control.invalid/"

// control does all that a task needs, but with none of the crawl's pages: it reads from the archive, and runs
// an empty page. If that works while the calls about some pages fail, those pages are at fault.
func (r *Renderer) control(ctx context.Context, job *wire.RenderJob) error {
	saved, err := r.openArchive(ctx, job)
	if err != nil {
		return err
	}
	defer saved.close()
	return saved.tryOut(ctx)
}

func (a *crawlArchive) tryOut(ctx context.Context) error {
	if _, err := a.reader.Seek(a.reader.Size()-1, io.SeekStart); err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, a.reader, 1); err != nil {
		return err
	}
	_, err := a.load(ctx, browser.Page{URL: controlURL, Captured: time.Now()}, emptyPages{})
	return err
}

// emptyPages is a browser.Archive that has an empty page for any URL.
type emptyPages struct{}

func (emptyPages) Open(context.Context, string) (io.ReadCloser, error) {
	return io.NopCloser(strings.NewReader("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: 3\r\n\r\n<p>")), nil
}
