package public

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

const (
	// sandbox gives a capture no origin, no scripts, no forms, and nothing from the live web.
	sandbox = "sandbox; default-src 'self' 'unsafe-inline' data:"
	// Beyond these a site's fields are left out. Python takes no more than 100.
	maxFields, maxFieldsBytes = 64, 16 << 10
)

// send answers with a capture: its status, and its body in the coding that the site gave it.
func (r *request) send(c *collection.Capture, l link) error {
	header, tag := r.reply.Header(), fmt.Sprintf(`"%x-%x-%s"`, c.Time.UnixMilli(), c.Offset, c.Digest)
	header.Set("Content-Security-Policy", sandbox)
	if header.Set("ETag", tag); c.Status == http.StatusOK && r.Header.Get("If-None-Match") == tag {
		r.reply.WriteHeader(http.StatusNotModified)
		return nil
	}
	late := time.AfterFunc(patience, func() { r.cut(errUnavailable) })
	saved, size, err := r.resolve(c)
	if late.Stop(); err != nil {
		return err
	}
	if saved.Status == http.StatusPartialContent {
		header["Content-Range"] = saved.Header["Content-Range"]
	}
	copyFields(header, saved.Header, c.Secret)
	status, location := saved.Status, saved.Header.Get("Location")
	switch target, err := weburl.Resolve(c.URL, location); {
	case err != nil, status/100 != 3, location == "":
	case target == l.url && target != c.URL: // A variant stood in for the page that it leads to.
		return errNotArchived
	case c.Kind == index.KindAlias && urlwords.Sessionless(target) != urlwords.Sessionless(c.URL):
		return r.guessed(c, target)
	case r.forViewer: // Its fetch would follow a redirect unseen.
		header.Set("X-Redirect-Status", strconv.Itoa(status))
		header.Set("X-Orig-Location", target+fragmentOf(location))
		status = http.StatusOK
	default:
		stamp := stampOf(c.Time)
		if l.stamp != "" && secondsApart(c.Time, cdx.StartOf(l.stamp)) > int64(sameVisit.Seconds()) { // The reader stays in the time that was asked for.
			stamp = l.stamp
		}
		header.Set("Location", r.home()+"/"+stamp+map[view]string{asServed: "id_"}[l.view]+"/"+inLink(target)+fragmentOf(location))
	}
	if r.forViewer && !c.Secret {
		header["X-Proxy-Set-Cookie"] = header["X-Archive-Orig-Set-Cookie"] // It gives them to the page's scripts.
	}
	if !saved.Chunked {
		header.Set("Content-Length", strconv.FormatInt(size, 10)) // That is less if the site broke off.
	}
	body := &skipper{Reader: saved.Payload, size: size}
	if ranges := r.Header.Get("Range"); saved.Status == http.StatusOK && !saved.Chunked && !strings.Contains(ranges, ",") && header["Content-Encoding"] == nil {
		http.ServeContent(r.reply, r.Request, "", time.Time{}, body)
		return body.err
	}
	r.reply.WriteHeader(max(status, http.StatusOK))
	if r.Method != http.MethodHead {
		_, err = io.Copy(r.reply, body)
	}
	return err
}

// guessed is for a URL that an earlier release took for another name of a page, since some like it had looked alike.
func (r *request) guessed(c *collection.Capture, target string) *problem {
	return r.offer(c, target, "This address was never fetched. The crawl took it for another name of a page that it had saved, which may not be the same.")
}

func (r *request) open(c *collection.Capture) (fetch.Saved, error) {
	records := r.index.Records(r.ctx, r.archive)
	read := func() (io.Reader, error) {
		own := records.Reader(c.Place(c.Crawl), archive.PieceBytes)
		if c.IsRevisit() {
			return warc.Revisited(own, records.Reader(c.Payload(c.Crawl), archive.PieceBytes))
		}
		return warc.Block(own)
	}
	response, err := read()
	if errors.Is(err, warc.ErrSegment) { // An earlier release has indexed it.
		return fetch.Saved{}, errNotArchived
	} else if err != nil {
		return fetch.Saved{}, err
	} else if c.IsImported() {
		return r.openPaid(response, &fetch.Foreign{Bytes: c.Bytes, Cut: c.Truncated != "", Reopen: read})
	}
	return r.openPaid(response, nil)
}

// openPaid charges for all of a response that is read, since its head and its framing can outweigh what is sent.
func (r *request) openPaid(response io.Reader, foreign *fetch.Foreign) (fetch.Saved, error) {
	if foreign != nil {
		reopen := foreign.Reopen
		foreign.Reopen = func() (io.Reader, error) {
			again, err := reopen()
			return paidReader{again, r.ctx, r.account}, err
		}
	}
	saved, err := fetch.OpenSaved(paidReader{response, r.ctx, r.account}, foreign)
	return saved, cmp.Or(err, r.account.pay(r.ctx, time.Duration(saved.HeadBytes)*headByteCost))
}

// fragmentOf returns that of a Location, with its mark.
func fragmentOf(location string) string {
	if i := strings.IndexByte(location, '#'); i >= 0 {
		return index.Printable(location[i:], `<>"`)
	}
	return ""
}

// copyFields passes on the fields that describe the body. Any other could act on our origin, and is renamed as the Wayback Machine does.
func copyFields(to, from http.Header, secret bool) {
	to["Content-Type"] = nil // or one would be guessed
	for _, name := range []string{"Content-Type", "Content-Encoding", "Content-Language", "Content-Disposition"} {
		if value := strings.Join(slices.Compact(from[name]), ", "); value != "" {
			to.Set(name, value[:min(len(value), 1<<10)])
			delete(from, name)
		}
	}
	if secret { // Earlier releases did not redact these.
		delete(from, "Set-Cookie")
	}
	fields, size := 0, 0
	for _, name := range slices.Sorted(maps.Keys(from)) {
		for _, value := range from[name] {
			if n := len(name) + len(value); fields < maxFields && size+n <= maxFieldsBytes {
				to.Add("X-Archive-Orig-"+name, value)
				fields, size = fields+1, size+n
			}
		}
	}
}

// A skipper lets http.ServeContent seek forward in a body, which is compressed in the store, by reading it.
type skipper struct {
	io.Reader
	size, read, wanted int64
	err                error
}

func (s *skipper) Seek(offset int64, whence int) (int64, error) {
	if s.wanted = offset; whence == io.SeekEnd {
		s.wanted += s.size
	}
	if whence == io.SeekCurrent || s.wanted < s.read {
		return 0, errors.ErrUnsupported
	}
	return s.wanted, nil
}

func (s *skipper) Read(p []byte) (n int, err error) {
	if s.wanted > s.read {
		_, err = io.CopyN(io.Discard, s.Reader, s.wanted-s.read)
	}
	if err == nil {
		n, err = s.Reader.Read(p)
	}
	if s.read = max(s.read, s.wanted) + int64(n); err != io.EOF {
		s.err = cmp.Or(s.err, err)
	}
	return n, err
}
