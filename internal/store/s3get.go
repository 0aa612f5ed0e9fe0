package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// A body that yields nothing for this long is opened again, at another gateway.
const bodyStall = 5 * time.Second

// errShort is the store's word that an object ends before the range does.
var errShort = errors.New("the object is too short")

func (s *s3) getExact(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	r := &s3Reader{ctx: ctx, store: s, name: name, offset: offset, left: length}
	if err := r.open(); err != nil {
		return nil, s3Error("get", name, err)
	}
	return r, nil
}

// s3Reader reads a range, and carries on where it was if the connection fails.
type s3Reader struct {
	ctx          context.Context
	store        *s3
	name         string
	offset, left int64

	body     body
	failures int   // since the last byte
	err      error // that ended it
}

// body is an open response.
type body struct {
	io.Reader
	size    int64
	gateway *gateway
	close   func() // also interrupts a Read
}

func (r *s3Reader) open() error {
	offset, length := r.offset, r.left
	b, err := call(r.ctx, r.store.gateways, 0, proved(r.store, false, func(t try) (body, error) {
		return r.store.openRange(r.ctx, t, r.name, offset, length)
	}))
	if err == nil {
		r.body, r.left = b, b.size
	}
	return err
}

// discard releases a body that lost the race to another.
func (b body) discard() { b.close() }

// openRange is one try. Its body outlives the try, but not the reader's context.
func (s *s3) openRange(reader context.Context, t try, name string, offset, length int64) (body, error) {
	if length == 0 { // which HTTP cannot ask for
		return s.openNothing(t, name, offset)
	}
	var options minio.GetObjectOptions
	if length > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	ctx, cancel := context.WithCancel(reader)
	detach := context.AfterFunc(t.ctx, cancel)
	content, info, header, err := t.reader().GetObject(ctx, s.bucket, s.prefix+name, options)
	s.noteVersion(info.VersionID)
	if !detach() && err == nil {
		content.Close()
		err = context.Cause(t.ctx)
	}
	if err != nil {
		cancel()
		if response, _ := errors.AsType[minio.ErrorResponse](err); response.StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return s.openNothing(t, name, offset+max(length, 0))
		}
		return body{}, err
	}
	b := body{content, info.Size, t.gateway, func() { cancel(); content.Close() }}
	switch {
	case info.Size < 0, offset > 0 && info.Size > 0 && header.Get("Content-Range") == "":
		err = errors.New("the gateway ignored the range")
	case info.Size < length, offset > 0 && info.Size == 0:
		err = errShort
	default:
		if length > 0 {
			b.size = length
		}
		return b, nil
	}
	b.close()
	return body{}, err
}

// openNothing returns an empty body, if the object has at least size bytes.
func (s *s3) openNothing(t try, name string, size int64) (body, error) {
	info, err := t.client.StatObject(t.ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
	if err == nil && info.Size < size {
		err = errShort
	}
	return body{close: func() {}}, err
}

func (r *s3Reader) Read(p []byte) (int, error) {
	for r.err == nil && r.left > 0 && len(p) > 0 {
		// Only time spent in here counts: a slow consumer is not a stalled store.
		watchdog := time.AfterFunc(bodyStall, r.body.close)
		n, err := r.body.Read(p[:min(int64(len(p)), r.left)])
		watchdog.Stop()
		if n > 0 { // an error that came with them will come again
			r.offset, r.left, r.failures = r.offset+int64(n), r.left-int64(n), 0
			return n, nil
		}
		if err != nil {
			r.err = s3Error("get", r.name, r.resume(err))
		}
	}
	if r.left == 0 {
		return 0, io.EOF
	}
	return 0, r.err
}

func (r *s3Reader) resume(cause error) error {
	r.body.close()
	if r.ctx.Err() != nil {
		return r.ctx.Err()
	}
	r.store.gateways.blame(r.body.gateway)
	r.body.gateway.proven.Store(false)
	if r.failures++; r.failures >= maxTries || !r.store.gateways.spend() {
		return fmt.Errorf("the body broke off: %v", cause)
	}
	return r.open()
}

func (r *s3Reader) Close() error {
	r.body.close()
	r.err = http.ErrBodyReadAfterClose
	return nil
}
