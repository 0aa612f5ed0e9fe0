package export

import (
	"context"
	"crypto/md5"
	"crypto/sha1"
	"errors"
	"io"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
)

type checksumsKey string

// Checksums returns those of a file that was sealed without being read. The first node that needs
// them reads the file, and leaves them beside it for all. Each byte has then passed the CRC that it got when it was captured.
func (e *Exporter) Checksums(ctx context.Context, tenant, file string, open func() (*archive.Reader, error)) (md5Sum, sha1Sum []byte, _ error) {
	sums, known := e.layouts.Get(checksumsKey(file)).([]byte)
	if !known {
		name := file + ".checksums"
		stored, err := store.Read(ctx, e.store, name)
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return nil, nil, err
		}
		if sums, known = pack.CutChecksum(stored); !known || len(sums) != md5.Size+sha1.Size {
			err = e.hashing.do(ctx, tenant, func() (err error) {
				sums, err = e.hash(ctx, tenant, open)
				return err
			})
			if err != nil {
				return nil, nil, err
			}
			_ = store.Write(ctx, e.store, name, pack.AppendChecksum(sums)) // or the next node reads the file too
		}
		e.layouts.Put(checksumsKey(file), sums, int64(len(file)+len(sums)))
	}
	return sums[:md5.Size], sums[md5.Size:], nil
}

func (e *Exporter) hash(ctx context.Context, tenant string, open func() (*archive.Reader, error)) ([]byte, error) {
	r, err := open()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	first, second := md5.New(), sha1.New()
	err = archive.Feed(io.MultiWriter(first, second), r, r.Size(), func(work func()) error { return e.pacer.compute(ctx, tenant, work) })
	return second.Sum(first.Sum(nil)), err
}
