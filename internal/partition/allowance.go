package partition

import "github.com/harborlight/fairshare/internal/crawl"

// An Allowance is what a partition may spend: pages, bytes, time and slots. A partition that is its
// whole crawl is allowed all of the crawl's limits.
// Invariant: no part reads a limit from the spec, and only this file reads max_pages.
type Allowance struct {
	crawl.Limits
}

func allowanceOf(spec *crawl.Spec) Allowance { return Allowance{spec.Limits} }

// limitsPages reports whether the number of pages is limited.
func (a *Allowance) limitsPages() bool {
	_, limited := a.pagesLeft(0)
	return limited
}

// pagesLeft returns how many pages may follow those that are saved. The number is negative if the limit has been lowered below them.
func (a *Allowance) pagesLeft(saved int64) (left int64, limited bool) {
	if limit := a.MaxPages; limit != nil {
		return *limit - saved, true
	}
	return 0, false
}
