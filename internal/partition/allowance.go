package partition

import (
	"math"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// An Allowance is what a partition may spend: pages, bytes, time and slots. A partition that is its
// whole crawl is allowed all of the crawl's limits. Any other has what the rest leave, and only the pages that its root has granted.
// Invariant: no part reads a limit from the spec, and only this file reads max_pages.
type Allowance struct {
	crawl.Limits

	ceiling        int64 // the partition may have saved so many pages: see grant.go
	slots          int   // it may have so many visits open, if the crawl has max_slots
	savedElsewhere int64 // by other partitions
	archived       int64 // pages that the root has committed
}

func newAllowance() Allowance { return Allowance{ceiling: math.MaxInt64} }

func limitsOf(spec *crawl.Spec) crawl.Limits { return spec.Limits }

// follow takes the crawl's limits. A part has no slots until its root has divided them, and none again once there are fewer.
func (a *Allowance) follow(limits crawl.Limits, isPart bool) {
	switch was, is := a.MaxSlots, limits.MaxSlots; {
	case is == nil:
	case !isPart:
		a.slots = *is
	case was == nil || *is < *was:
		a.slots = 0
	}
	a.Limits = limits
}

// hear takes what a root says of the other partitions, and how many pages it has committed.
func (a *Allowance) hear(others *wire.Totals, archived int64) {
	a.savedElsewhere, a.archived = others.GetSaved(), archived
}

// limitsPages reports whether the number of pages is limited.
func (a *Allowance) limitsPages() bool { return a.MaxPages != nil }

// pagesLeft returns how many pages the whole crawl may save after those of this partition, as far as the partition knows.
// The number is negative if the limit has been lowered below them.
func (a *Allowance) pagesLeft(saved int64) (left int64, limited bool) {
	if limit := a.MaxPages; limit != nil {
		return *limit - saved - a.savedElsewhere, true
	}
	return 0, false
}

// pagesGranted returns how many of those this partition may save.
func (a *Allowance) pagesGranted(saved int64) (left int64, limited bool) {
	if limit := a.MaxPages; limit != nil {
		return min(*limit, a.ceiling) - saved, true
	}
	return 0, false
}

// firstPages returns how many pages a part may save without a grant, so that its start waits for no commit. It is only for a part
// that has committed nothing, under a max_pages that was never lowered. The root has then granted nothing to any part,
// and these pages add up to no more than the limit, whenever each part has read that.
func (a *Allowance) firstPages(of *wire.Buckets) int64 {
	if limit := a.MaxPages; limit != nil {
		return min(min(*limit, minWanted*wire.AllBuckets)*int64(of.End-of.First)/wire.AllBuckets, minWanted)
	}
	return 0
}

// hasAllPages reports whether the crawl has reached max_pages. Only the root knows that for sure of a divided crawl.
func (a *Allowance) hasAllPages(saved int64) bool {
	return a.MaxPages != nil && max(saved, a.archived) >= *a.MaxPages
}
