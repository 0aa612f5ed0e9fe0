package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/export"
)

// stallTimeout is how long a download may deliver nothing before it is resumed
// elsewhere. A store that loses a machine stalls for about ten seconds.
const stallTimeout = time.Minute

// A Download describes a transfer of one of a crawl's outputs.
type Download struct {
	Crawl  string
	Format string // the last segment of its path, such as "warc"
	To     io.Writer
	// Originals adds the records that its revisits refer to, and the crawls that it retries.
	Originals bool
	// Text adds that of its pages to a "wacz".
	Text bool
	// SkipDamaged asks for the sound records of a "warc" that is damaged. That cannot be resumed.
	SkipDamaged bool
	// Offset is how much of the output the caller has already, and Tag what Began said of that. If the output is now another,
	// nothing is written, and the error is ErrChanged. A "warc" without Originals needs no Tag, since it never changes but at its end.
	Offset int64
	Tag    string
	// Began, if set, is told before any write what names the output's version.
	Began func(tag string)
	// Progress, if set, is called after each write. The total is -1 if unknown.
	Progress func(done, total int64)
	// Preparing, if set, is told how much of the archive a coordinator has read
	// while it makes the output.
	Preparing func(done, total int64)

	path  string     // in place of Crawl and Format
	query url.Values // of that path
}

// CollectionWACZ describes the transfer of a collection's WACZ.
func CollectionWACZ(name string, s api.Selection) Download {
	return Download{path: collectionPath(name) + "/wacz", query: url.Values{"site": {s.Site}, "from": {s.From}, "to": {s.To}}}
}

// Download writes an output to d.To, and returns its whole length. When the
// transfer breaks, it carries on from the same byte of the same version, at any
// coordinator. It returns nil only if it has written all of that version.
func (c *Client) Download(ctx context.Context, d Download) (int64, error) {
	t := transfer{Download: d, client: c, query: url.Values{}}
	maps.Copy(t.query, d.query)
	if d.Originals || d.Format == "wacz" { // Only there can the default be another.
		t.query.Set("originals", strconv.FormatBool(d.Originals))
	}
	if d.Text {
		t.query.Set("text", "true")
	}
	if d.SkipDamaged {
		t.query.Set("skip_damaged", "true")
	}
	err := c.persist(ctx, func(base string) (bool, error) {
		before := t.Offset + t.prepared
		err := t.attempt(ctx, base)
		// Only this coordinator is preparing it, so asking another would double the work.
		for errors.Is(err, errPreparing) {
			err = t.attempt(ctx, base)
		}
		return t.Offset+t.prepared > before, err
	})
	return t.Offset, err
}

// ErrChanged means that what the caller has is no part of the output as it is now.
var ErrChanged = errors.New("the output has changed since its download began")

var (
	errPreparing = errors.New("the output is being prepared")
	errStalled   = errors.New("the transfer has stalled")
	errNoResume  = errors.New("the download broke, and the server cannot resume it; start it again")
)

type transfer struct {
	Download
	client   *Client
	etag     string     // of the version that is being fetched
	query    url.Values // it names the version that is being prepared
	prepared int64      // the furthest that a coordinator has got with that
}

func (t *transfer) attempt(ctx context.Context, base string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer watchdog.Stop()

	body, total, err := t.open(ctx, base)
	if err != nil {
		return err
	}
	defer body.Close()
	buffer := make([]byte, 256<<10)
	for {
		watchdog.Reset(stallTimeout)
		n, readErr := body.Read(buffer)
		watchdog.Stop() // a slow disk or pipe on this side is no stall
		if _, err := t.To.Write(buffer[:n]); err != nil {
			return finalError{err}
		}
		t.Offset += int64(n)
		if t.Progress != nil {
			t.Progress(t.Offset, total)
		}
		if readErr == io.EOF {
			return nil
		}
		if readErr != nil {
			return readErr
		}
	}
}

// open returns the output from t.Offset on, and its whole length.
func (t *transfer) open(ctx context.Context, base string) (io.ReadCloser, int64, error) {
	// Asking for one byte more than is missing keeps the range satisfiable when
	// nothing is missing at all.
	overlap := min(t.Offset, 1)
	header := http.Header{"Accept-Encoding": {"identity"}, "Prefer": {"wait=1"}}
	if t.Offset > 0 && t.SkipDamaged {
		return nil, 0, finalError{errNoResume}
	}
	if t.Offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", t.Offset-overlap))
		if t.etag != "" {
			header.Set("If-Range", t.etag)
		}
	}
	resp, err := t.client.send(ctx, base, request{method: http.MethodGet, path: cmp.Or(t.path, crawlPath(t.Crawl)+"/"+t.Format) + strings.TrimSuffix("?"+t.query.Encode(), "?"), header: header})
	takesUp := t.etag == "" && t.Offset > 0 && t.Tag != ""
	if takesUp && StatusOf(err) == http.StatusRequestedRangeNotSatisfiable {
		return nil, 0, finalError{ErrChanged}
	} else if p, ok := errors.AsType[*Problem](err); ok && p.Type == api.ProblemChanged && t.query.Has("as_of") {
		t.query.Del("as_of") // The latest will do if nothing is written yet, or if it has the same tag.
		return nil, 0, errPreparing
	} else if err != nil {
		return nil, 0, err
	}
	if resp.StatusCode == http.StatusAccepted {
		defer resp.Body.Close()
		return nil, 0, t.notePending(resp.Body)
	}
	if takesUp && (resp.StatusCode != http.StatusPartialContent || resp.Header.Get("ETag") != t.Tag) {
		resp.Body.Close()
		return nil, 0, finalError{ErrChanged}
	}
	if t.Offset > 0 && resp.StatusCode != http.StatusPartialContent {
		resp.Body.Close()
		return nil, 0, finalError{errNoResume}
	}
	if at, err := url.Parse(resp.Header.Get("Content-Location")); err == nil && t.Format != "report" { // A report's tag has all that.
		t.keepTo(at.Query().Get("as_of"))
	}
	if t.etag = resp.Header.Get("ETag"); t.Began != nil {
		t.Began(t.etag)
	}
	if _, err := io.CopyN(io.Discard, resp.Body, overlap); err != nil {
		resp.Body.Close()
		return nil, 0, err
	}
	if resp.ContentLength < 0 {
		return resp.Body, -1, nil
	}
	return resp.Body, t.Offset - overlap + resp.ContentLength, nil
}

// keepTo has further requests leave out the crawls that end in the output's collection meanwhile.
func (t *transfer) keepTo(asOf string) {
	if asOf != "" {
		t.query.Set("as_of", asOf)
	}
}

func (t *transfer) notePending(body io.Reader) error {
	var pending export.Pending
	if err := json.NewDecoder(body).Decode(&pending); err != nil {
		return err
	}
	if pending.Version != 0 { // A collection has none.
		t.query.Set("version", fmt.Sprint(pending.Version))
	}
	t.keepTo(pending.AsOf)
	t.prepared = max(t.prepared, pending.ReadBytes)
	if t.Preparing != nil {
		t.Preparing(pending.ReadBytes, pending.Version)
	}
	return errPreparing
}

// Report returns a crawl's totals, with the top rows of each table. They count at
// least what was saved when it was called. Until then it calls preparing.
func (c *Client) Report(ctx context.Context, id string, top int, preparing func(done, total int64)) (export.Report, error) {
	for wanted := int64(0); ; {
		// A report is slow by nature, so it is not hedged.
		report, err := call[export.Report](ctx, c, request{method: http.MethodGet, path: fmt.Sprintf("%s/report?top=%d", crawlPath(id), top)})
		wanted = cmp.Or(wanted, report.Version)
		if err != nil || report.ReadBytes >= wanted {
			return report, err
		}
		preparing(report.ReadBytes, wanted)
	}
}
