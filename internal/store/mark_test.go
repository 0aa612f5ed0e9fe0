package store_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestACopyOfTheStoreLacksAFreshMarkAndOldMarksGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, original, copied := t.Context(), storetest.New(), storetest.New()
		marks := &store.Marks{Store: original}
		old, err := marks.Fresh(ctx)
		if err := errors.Join(err, store.Write(ctx, copied, old, nil)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour)
		fresh, err := marks.Fresh(ctx)
		time.Sleep(time.Minute)
		if err := errors.Join(err, store.CheckMark(ctx, original, fresh)); err != nil {
			t.Errorf("the store itself: %v", err)
		}
		if err := store.CheckMark(ctx, copied, fresh); !errors.Is(err, store.ErrForeign) {
			t.Errorf("its copy: %v", err)
		}
		if store.CheckMark(ctx, original, old) == nil {
			t.Error("a mark is left after an hour")
		}
	})
}
