package segment

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A damagedPage is the error of a page whose records cannot be read.
type damagedPage struct {
	error
	start, end int64
	isFirst    bool // of its portion
}

// blame returns a page's error as a damagedPage, if it is one.
func (k *making) blame(e *index.Entry, err error) error {
	if !pack.IsDamage(err) {
		return err
	}
	return &damagedPage{err, e.Offset, e.End(), e.Offset == k.first}
}

// makeAroundDamage ends a portion before its first damaged page, or begins it behind the damaged pages with which it would begin.
// Those stay a gap, so they count as unindexed and are tried again. It fails if the portion has nothing else.
//
// It takes seconds to be sure of each damage, so each step over it is twice as long as the last.
// The gap can therefore be twice as long as the damage.
func (m Maker) makeAroundDamage(ctx context.Context, job *wire.SearchJob) (*wire.Segment, error) {
	job = proto.CloneOf(job)
	for p, from := job.Portion, job.Portion.From; ; p.BesideDamage = true {
		made, err := m.make(ctx, job)
		page, isDamaged := errors.AsType[*damagedPage](err)
		if !isDamaged {
			return made, err
		} else if !page.isFirst {
			p.Until = page.start
		} else if p.From = max(page.end, 2*p.From-from); p.From >= p.Until {
			return nil, err
		}
		m.briefly(func() {}) // The job has not stalled.
	}
}
