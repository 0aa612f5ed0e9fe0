package store

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
)

// Open returns the store at a URL: file:///DIR, or
// s3://BUCKET[/PREFIX]?endpoint=URL[&endpoint=URL...] with the usual AWS_* variables.
// It makes nothing there, and believes whatever answers until Bind is called.
func Open(ctx context.Context, rawURL string) (Store, error) {
	s, err := Locate(rawURL)
	if err != nil {
		return nil, err
	}
	return s, CheckKeys(ctx, s)
}

// Locate is Open without CheckKeys, and so without a wait for the store.
func Locate(rawURL string) (Store, error) {
	u, err := url.Parse(rawURL)
	if err != nil {
		return nil, fmt.Errorf("store: %w", err)
	}
	switch {
	case u.Scheme == "file" && u.Host == "" && filepath.IsAbs(u.Path):
		mounts, _ := procfs.GetMounts() // Only Linux lists them.
		if err := checkMount(filepath.Clean(u.Path), mounts); err != nil {
			return nil, err
		}
		return openFolder(u.Path), nil
	case u.Scheme == "s3":
		s, err := newS3(u, newTransport())
		if err != nil {
			return nil, fmt.Errorf("store %s: %w", u.Redacted(), err)
		}
		return s, nil
	default:
		return nil, fmt.Errorf("store %q: want file:///DIR or s3://BUCKET?endpoint=URL", u.Redacted())
	}
}

// CheckName refuses a name that would mean different things to different
// stores: one with an empty element, or with a dot at its start, "." or "..".
func CheckName(name string) error {
	if !fs.ValidPath(name) || strings.HasPrefix(name, ".") {
		return fmt.Errorf("object name %q: %w", name, fs.ErrInvalid)
	}
	return nil
}

// copyBytes is the size of the buffers for copyRange.
const copyBytes = 256 << 10

// copyRange writes exactly size bytes of data, from offset on.
func copyRange(ctx context.Context, w io.Writer, data io.ReaderAt, offset, size int64, buffer []byte) error {
	for end := offset + size; ctx.Err() == nil && offset < end; offset += int64(len(buffer)) {
		chunk := buffer[:min(int64(len(buffer)), end-offset)]
		if n, err := data.ReadAt(chunk, offset); n < len(chunk) {
			if err == io.EOF {
				return io.ErrUnexpectedEOF
			}
			return err
		}
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// exactReader yields the next left bytes of a body, and fails if it ends sooner.
type exactReader struct {
	io.ReadCloser
	left int64
}

func (r *exactReader) Read(p []byte) (int, error) {
	if r.left == 0 {
		return 0, io.EOF
	}
	n, err := r.ReadCloser.Read(p[:min(int64(len(p)), r.left)])
	r.left -= int64(n)
	if err == io.EOF && r.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
