package ship

// This file has bugs that tests plant. No ordinary build runs them.

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// uploadWrongly reports whether a failpoint has taken the upload over, and its result.
func (s *Shipper) uploadWrongly(sh *shipment) (planted bool, err error) {
	switch {
	case failpoint.On("unawaited-upload"):
		go wait.Retry(s.ctx, nil, func() error { return sh.pack.Upload(s.ctx, s.store) })
		return true, nil
	case failpoint.On("late-upload"):
		time.AfterFunc(1500*time.Millisecond, func() { sh.pack.Upload(s.ctx, s.store) })
		return true, nil
	case failpoint.On("readable-upload"):
		return true, wait.Retry(sh.ctx, nil, func() error {
			err := sh.pack.Upload(sh.ctx, s.store)
			if err != nil {
				_, err = s.store.Get(sh.ctx, sh.pack.Section().Object, 0, 0)
			}
			return err
		})
	}
	return false, nil
}

// ShipUnawaited is Ship for a failpoint: it returns before anything is stored.
func (s *Shipper) ShipUnawaited(_ context.Context, crawl string, size int64, write WriteFunc) (*wire.CommitResult, error) {
	s.add(crawl, size, nil, write)
	return nil, nil
}
