package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

func (s *story) checkEnding() {
	last, limit := s.Last(), int64(s.Plan.MaxPages)
	asked := func(do string) bool {
		return slices.ContainsFunc(s.Actions, func(a record.Action) bool { return a.Do == do })
	}
	switch {
	case s.Skipped:
	case s.ID == "" && s.Refusals == 0 && !s.isAttacker(): // whose calls may wait behind its own until they time out
		s.breach(Finishes, "was neither accepted nor refused")
	case s.unfinished(): // see checkUnfinished
	case last.State == record.Cancelled && !asked(workload.Cancel):
		s.breach(Finishes, "was cancelled unasked")
	case last.State == record.Finished && s.Reason != "max_pages" && last.Discovered != last.Saved+last.Failed:
		s.breach(NothingLost, "finished with %+v", last.Progress)
	}
	if limit > 0 && last.Saved > limit || s.Reason == "max_pages" && last.Saved != limit {
		s.breach(Limits, "saved %d with max_pages %d", last.Saved, limit)
	}
	if paused, ok := s.firstStatus(func(status record.Status) bool { return status.State == record.Paused }); ok {
		if (s.Plan.MaxFrontier == 0 || s.Reason != "max_frontier") && (!s.isAttacker() || s.Reason != "quota") {
			s.breach(Limits, "was paused at %s: %q", at(paused.Received), s.Reason)
		}
	}
}

func (s *story) checkCounts() {
	ended, hasEnded := s.firstStatus(record.Status.Ended)
	for _, status := range s.Statuses {
		if known := s.knownAt(status.Sent); highest(known, status.Progress) != status.Progress {
			s.breach(Counts, "showed %+v at %s, after %+v", status.Progress, at(status.Sent), known)
		}
		if status.Saved+status.Failed > status.Discovered {
			s.breach(Counts, "was done with more than it had discovered at %s: %+v", at(status.Sent), status.Progress)
		}
		if hasEnded && status.Sent > ended.Received && status.State != ended.State {
			s.breach(Counts, "was %s at %s, after it was %s", status.State, at(status.Sent), ended.State)
		}
	}
}

func (s *story) checkArchives() {
	for i, archive := range s.Archives {
		for _, flaw := range archive.Flaws {
			s.breach(RightBytes, "has a malformed archive: %s", flaw)
		}
		pages := int64(len(archive.Pages))
		if known := s.knownAt(archive.Sent).Saved; pages < known {
			s.breach(Counts, "showed %d saved, but a download begun later, at %s, held %d", known, at(archive.Sent), pages)
		}
		if after, ok := s.askedAfter(archive.Received); ok && pages > after.Saved {
			s.breach(ExactlyOnce, "had %d records at %s, but only %d saved", pages, at(archive.Received), after.Saved)
		}
		if i > 0 {
			s.checkNoneVanished(s.Archives[i-1], archive)
		}
	}
	if s.Plan.How == workload.Retry {
		s.checkRetry()
	}
	if s.final == nil {
		return
	}
	saved := newRefSet()
	for _, page := range s.final.Pages {
		if !saved.add(page.Ref) {
			s.breach(ExactlyOnce, "has more than one record of %s", s.site.URL(page.Ref))
		}
	}
	s.matchRequests()
	s.checkNotAheadOfSite()
	s.checkRefetches()
	if slices.ContainsFunc(s.final.Pages, func(p record.Page) bool { return p.Truncated }) {
		if s.site.Kind == web.Drip { // What never ends may be taken for a live stream.
			s.wantWarning("a record is cut short", "truncated", "live_stream")
		} else {
			s.wantWarning("a record is cut short", "truncated")
		}
		return // which of its links arrived is not known
	}
	if s.site.Kind == web.Ordinary && s.Plan.How != workload.Retry && !s.LacksSeeds {
		s.checkComplete(saved)
	} else if (s.site.Kind == web.Spin || s.site.Kind == web.Hoard) && s.mustBeWhole() {
		s.wantWarning("its scripts never end", renderWarnings()...)
	}
}

func (s *story) checkNoneVanished(earlier, later *record.Archive) {
	missing := map[record.Page]bool{}
	key := func(p record.Page) record.Page { p.Lease = 0; return p } // each download numbers its own leases
	for _, page := range earlier.Pages {
		missing[key(page)] = true
	}
	for _, page := range later.Pages {
		delete(missing, key(page))
	}
	for page := range missing {
		s.breach(Durable, "had a record of %s at %s that was gone at %s", s.site.URL(page.Ref), at(earlier.Received), at(later.Sent))
	}
}

// matchRequests finds, by its receipt, the line of the log that each page records.
func (s *story) matchRequests() {
	compare := func(i int32, p record.Page) int {
		return cmp.Or(cmp.Compare(s.requests[i].Ref, p.Ref), cmp.Compare(s.requests[i].Serial, p.Receipt.Serial))
	}
	order := make([]int32, len(s.requests))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int {
		return compare(i, record.Page{Ref: s.requests[j].Ref, Receipt: web.Receipt{Serial: s.requests[j].Serial}})
	})
	for _, page := range s.final.Pages {
		source := int32(-1)
		if i, found := slices.BinarySearchFunc(order, page, compare); found && s.requests[order[i]].Status == page.Status && !s.requests[order[i]].Head {
			source, s.archived[order[i]] = order[i], true
		}
		s.sourceOf = append(s.sourceOf, source)
		switch {
		case s.site.Kind.Hostile() && (page.Truncated || page.Receipt == web.Receipt{}):
		case source < 0:
			s.breach(RightBytes, "has a record of %s that the site never sent it", s.site.URL(page.Ref))
		case page.Truncated && s.Plan.MaxBodyBytes == 0 && s.Plan.FetchTimeoutMS == 0:
			s.breach(RightBytes, "has a truncated record of %s", s.site.URL(page.Ref))
		case !page.Truncated && !page.Intact && !page.Revisit:
			s.breach(RightBytes, "has a record of %s whose body is not the one sent", s.site.URL(page.Ref))
		}
	}
}

// sentBy is a moment at which page i of the final archive had certainly not yet been received.
func (s *story) sentBy(i int) time.Duration {
	if s.sourceOf[i] < 0 {
		return 0
	}
	r := s.requests[s.sourceOf[i]]
	if r.Aborted || s.final.Pages[i].Truncated {
		return r.Start - s.auditor.Log.ClockError
	}
	return r.End - s.auditor.Log.ClockError
}

// checkNotAheadOfSite catches a count that included pages which were then lost, even if
// refetching made up the number before anyone looked again.
func (s *story) checkNotAheadOfSite() {
	sent := make([]time.Duration, len(s.sourceOf))
	for i := range sent {
		sent[i] = s.sentBy(i)
	}
	slices.Sort(sent)
	for _, status := range s.Statuses {
		possible := sort.Search(len(sent), func(i int) bool { return sent[i] > status.Received })
		if status.Received < s.final.Sent && status.Saved > int64(possible) {
			s.breach(Counts, "showed %d saved at %s, when only %d of its archive's pages had been served",
				status.Saved, at(status.Received), possible)
			return
		}
	}
}

// checkRefetches counts answers that were served in full and thrown away. One is a breach if
// its page was known to be saved. An archive grows at its end, so when n pages are known to be
// saved, they are its first n.
func (s *story) checkRefetches() {
	spare := map[web.Ref][]int{}
	for i, r := range s.requests {
		if !s.archived[i] && !r.Head && r.Ref.Class() != web.Robots {
			spare[r.Ref] = append(spare[r.Ref], i)
		}
	}
	for position, page := range s.final.Pages {
		if s.sourceOf[position] < 0 {
			continue
		}
		for _, i := range spare[page.Ref] {
			r := s.requests[i]
			if !r.Aborted && r.Status == page.Status && !retried(r.Status) {
				s.refetches++
			}
			known := s.knownAt(r.Start - s.auditor.Log.ClockError).Saved
			if int64(position) < known && r.Start > s.requests[s.sourceOf[position]].End && !s.frozen(i) {
				s.breach(Refetch, "asked for %s at %s, when it was saved already", s.site.URL(r.Ref), at(r.Start))
			}
		}
	}
	if s.auditor.Workload.Judge.NoRefetch && s.refetches > 0 {
		s.breach(Refetch, "was served %d pages twice", s.refetches)
	}
}

func retried(status uint16) bool { return status == 429 || status >= 500 }
