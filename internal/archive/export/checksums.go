package export

import (
	"context"
	"crypto/md5"
	"crypto/sha1"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// hashTimeout bounds the reading of one file, which nobody may be waiting for.
const hashTimeout = time.Hour

type checksumsKey string

// Checksums returns those of a file that was sealed without being read. The first node that needs
// them reads the file, and leaves them beside it for all. Each byte has then passed the CRC that it got when it was captured.
func (e *Exporter) Checksums(ctx context.Context, tenant, file string, open func(context.Context) (*archive.Reader, error)) (md5Sum, sha1Sum []byte, _ error) {
	name := file + ".checksums"
	sums, err := e.knownChecksums(ctx, name)
	if sums == nil && err == nil {
		err = e.hashing.Do(ctx, tenant, func() (err error) {
			// A file that is begun is finished, or a client with little patience would never get its list.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), hashTimeout)
			defer cancel()
			if sums, err = e.knownChecksums(ctx, name); sums != nil || err != nil {
				return err
			}
			if sums, err = e.hash(ctx, tenant, open); err == nil {
				e.layouts.Put(checksumsKey(name), sums, int64(len(name)))
				_ = store.Write(ctx, e.store, name, pack.AppendChecksum(slices.Clone(sums))) // or the next node reads the file too
			}
			return err
		})
	}
	if err != nil {
		return nil, nil, err
	}
	return sums[:md5.Size], sums[md5.Size:], nil
}

// knownChecksums returns nil if no sound object has them.
func (e *Exporter) knownChecksums(ctx context.Context, name string) ([]byte, error) {
	if sums, known := e.layouts.Get(checksumsKey(name)).([]byte); known {
		return sums, nil
	}
	stored, err := store.Read(ctx, e.store, name)
	if sums, ok := pack.CutChecksum(stored); ok && len(sums) == md5.Size+sha1.Size {
		e.layouts.Put(checksumsKey(name), sums, int64(len(name)+cap(stored)))
		return sums, nil
	} else if errors.Is(err, store.ErrNotFound) {
		return nil, nil
	}
	return nil, err
}

func (e *Exporter) hash(ctx context.Context, tenant string, open func(context.Context) (*archive.Reader, error)) ([]byte, error) {
	r, err := open(ctx)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	first, second := md5.New(), sha1.New()
	err = archive.Feed(io.MultiWriter(first, second), r, r.Size(), func(work func()) error { return e.pacer.compute(ctx, tenant, work) })
	return second.Sum(first.Sum(nil)), err
}
