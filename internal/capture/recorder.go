package capture

import (
	"crypto/sha1"
	"fmt"
	"hash"
	"io"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/fetch"
	"github.com/harborlight/fairshare/internal/warc"
)

const maxDetailBytes = 512

// A recorder writes records. A body passes through it in pieces, so its size does not matter.
type recorder struct {
	writer *warc.Writer
	header warc.Header
	hash   hash.Hash
	sum    warc.Digest
	buffer []byte
}

func newRecorder() recorder {
	return recorder{writer: warc.NewWriter(nil), hash: sha1.New(), buffer: make([]byte, 64<<10)}
}

// exchange writes a request record and then its response record.
func (r *recorder) exchange(w io.Writer, x *fetch.Exchange, p Provenance, isRobots bool) error {
	blockDigest, err := r.digest(x.Response())
	if err != nil {
		return err
	}
	payloadDigest, err := r.digest(x.Payload())
	if err != nil {
		return err
	}
	r.writer.Reset(w)
	defer r.writer.Reset(nil)
	h, responseID := &r.header, warc.NewID()

	h.Begin(warc.TypeRequest, warc.NewID(), x.Began)
	h.Add("WARC-Target-URI", x.URL)
	h.AddID("WARC-Concurrent-To", responseID)
	h.Add("Content-Type", "application/http; msgtype=request")
	r.writer.Write(h, x.Request)

	h.Begin(warc.TypeResponse, responseID, x.Began)
	h.Add("WARC-Target-URI", x.URL)
	if x.IP.IsValid() {
		h.Add("WARC-IP-Address", x.IP.String())
	}
	h.Add("WARC-Truncated", x.Truncated)
	h.AddDigest("WARC-Payload-Digest", payloadDigest)
	h.Add("Content-Type", responseType(x))
	p.addTo(h)
	h.AddInt(warc.FieldDuration, x.Duration.Milliseconds())
	if isRobots {
		h.Add(warc.FieldRobots, "true")
	}
	r.writer.Stream(h, x.Size(), blockDigest, func(to io.Writer) error {
		_, err := io.CopyBuffer(to, x.Response(), r.buffer)
		return err
	})
	return r.writer.Flush()
}

// responseType adds an optional parameter for a truncated response. Without it,
// jwarc faults the record for being shorter than the site's Content-Length.
func responseType(x *fetch.Exchange) string {
	if x.Truncated != "" {
		return "application/http; msgtype=response; version=" + x.Version()
	}
	return "application/http; msgtype=response"
}

func (r *recorder) digest(data io.Reader) (warc.Digest, error) {
	r.hash.Reset()
	if _, err := io.CopyBuffer(r.hash, data, r.buffer); err != nil {
		return warc.Digest{}, fmt.Errorf("digest response: %w", err)
	}
	r.hash.Sum(r.sum[:0])
	return r.sum, nil
}

func (r *recorder) failure(w io.Writer, p Provenance, why crawl.Skip, detail string, at time.Time) error {
	var block warc.Header
	block.Add("failure", string(why))
	block.Add("detail", strings.ToValidUTF8(detail[:min(len(detail), maxDetailBytes)], "?"))

	r.writer.Reset(w)
	defer r.writer.Reset(nil)
	h := &r.header
	h.Begin(warc.TypeMetadata, warc.NewID(), at)
	h.Add("WARC-Target-URI", p.Entry.URL)
	h.Add("Content-Type", "application/warc-fields")
	p.addTo(h)
	h.Add(warc.FieldFailure, string(why))
	r.writer.Write(h, block.Bytes())
	return r.writer.Flush()
}

func (p Provenance) addTo(h *warc.Header) {
	h.Add(warc.FieldLease, p.Lease)
	h.AddInt(warc.FieldSeed, int64(p.Entry.Seed))
	h.Add(warc.FieldHops, p.Entry.Path)
	h.Add(warc.FieldVia, p.Entry.Via)
}
