package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// openFeatures opens the checks of those features that the run has used.
func (a *auditor) openFeatures() {
	for _, feature := range []struct {
		check string
		used  func(*story) bool
	}{
		{Outputs, func(s *story) bool { return len(s.Outputs) > 0 }},
		{Revisits, (*story).deduplicated},
		{Retries, func(s *story) bool { return s.Plan.How == workload.Retry }},
		{Schedules, func(s *story) bool { return s.Plan.Runs > 0 }},
		{Webhooks, func(*story) bool { return a.Workload.Watch.Webhooks }},
	} {
		if slices.ContainsFunc(a.stories, feature.used) {
			a.open(feature.check)
		}
	}
}

func (s *story) deduplicated() bool { return s.before != nil && s.Plan.How != workload.Retry }

func (s *story) addFeatures(t *Totals) {
	t.Events, t.Outputs = t.Events+len(s.Events), t.Outputs+len(s.Outputs)
	switch {
	case s.Plan.Runs > 0 && s.Skipped:
		t.SkippedRuns++
	case s.Plan.Runs > 0:
		t.Runs++
	case s.Plan.How == workload.Retry && !s.Skipped:
		t.Retries++
	}
	for _, page := range s.pages() {
		if page.Revisit {
			t.Revisits++
		}
	}
}

func (s *story) pages() []record.Page {
	if s.final == nil {
		return nil
	}
	return s.final.Pages
}

// checkOutputs wants the same records whichever way an archive is read.
func (s *story) checkOutputs() {
	sorted := func(pages []record.Page) []record.Page {
		pages = slices.Clone(pages)
		for i := range pages {
			pages[i].Lease, pages[i].Bytes = 0, 0 // these depend on the records around
		}
		slices.SortFunc(pages, func(a, b record.Page) int { return cmp.Compare(a.Ref, b.Ref) })
		return pages
	}
	for name, output := range s.Outputs {
		own := output.Pages
		if name == record.WithOriginals || name == record.WithoutBase {
			own = own[:min(len(own), len(s.pages()))]
			s.checkOriginals(Outputs, name, output.Pages[len(own):])
		}
		if len(output.Flaws) > 0 {
			s.breach(Outputs, "cannot be read as %s: %s", name, output.Flaws[0])
		} else if !slices.Equal(sorted(own), sorted(s.pages())) {
			s.breach(Outputs, "has %d pages in %s, which are not the %d of its WARC", len(own), name, len(s.pages()))
		}
	}
}

// checkOriginals looks among some pages for the record that each revisit names. That must hold what the site sent this time.
func (s *story) checkOriginals(check, where string, pages []record.Page) {
	type original struct {
		ref    web.Ref
		date   uint32
		digest uint64
	}
	have := map[original]bool{}
	for _, p := range pages {
		if p.Intact && !p.Revisit {
			have[original{p.Ref, p.Date, p.Receipt.Digest}] = true
		}
	}
	for _, p := range s.pages() {
		if p.Revisit && !have[original{p.Ref, p.Date, p.Receipt.Digest}] {
			s.breach(check, "has a revisit of %s, but %s has no such original with the same body", s.site.URL(p.Ref), where)
		}
	}
}

// base is the crawl that this one should rest on: the one before, or the last run that was made.
func (s *story) base() *story {
	base := s.before
	for base != nil && base.Skipped {
		base = base.before
	}
	return base
}

func (s *story) checkRevisits() {
	base := s.base()
	if !s.deduplicated() || base == nil {
		s.checkOriginals(RightBytes, "it rests on no crawl, and so", nil)
		return
	}
	if s.final == nil {
		return
	}
	if s.Base != base.ID {
		s.breach(Revisits, "rests on %q, and not on %s", s.Base, base.ID)
	}
	var earlier []record.Page
	for e := base; e != nil; e = e.before {
		earlier = append(earlier, e.pages()...)
	}
	s.checkOriginals(Revisits, "the earlier crawls", earlier)
	// A page may be stored in full while the base runs, or cannot be read.
	if s.Plan.How == workload.DedupAtOnce || !s.auditor.calm(s.Submit.Sent, s.wanted) {
		return
	}
	digests := map[web.Ref]uint64{}
	for _, p := range base.pages() {
		if p.Status == 200 {
			digests[p.Ref] = p.Receipt.Digest
		}
	}
	for _, p := range s.pages() {
		if !p.Revisit && p.Status == 200 && digests[p.Ref] == p.Receipt.Digest {
			s.breach(Revisits, "stored %s again, although it had not changed", s.site.URL(p.Ref))
		}
	}
}

// checkRetry wants a retry and the crawls before it to be whole together.
func (s *story) checkRetry() {
	if s.before.final == nil || !s.Skipped && (s.final == nil || !s.mustBeWhole()) {
		return
	}
	good, readable := newRefSet(), s.auditor.calm(s.Submit.Sent, s.wanted) // or else it may follow links to what the others have
	for e := s; e != nil; e = e.before {
		for _, p := range e.pages() {
			if int(p.Status) == s.site.Status(p.Ref) && !s.site.NeverServed(p.Ref) && !good.add(p.Ref) && p.Ref.Class() == web.Page && readable {
				s.breach(Retries, "saved %s, which %s has", s.site.URL(p.Ref), e.Plan.Name)
			}
		}
	}
	s.checkWhole(good)
}

// checkRun wants a scheduled run to be made unless the last may still have been running, or the
// schedule could not be reached until the next was due. The clients have looked for runs that were made twice.
func (s *story) checkRun() {
	last := s.base()
	switch {
	case s.Plan.Runs == 0:
	case s.Skipped:
		mayRun := false
		if last != nil {
			ended, ok := last.firstStatus(record.Status.Ended)
			mayRun = !ok || ended.Received > s.Submit.Sent
		}
		if !mayRun && s.Submit.Sent > 0 && s.Submit.Received < s.Submit.Sent+time.Minute {
			s.breach(Schedules, "was due at %s, and was not made", at(s.Submit.Sent))
		}
	case last != nil && len(s.requests) > 0:
		for i, r := range last.requests {
			if r.Start > s.requests[0].Start && last.final != nil && !last.frozen(i) {
				s.breach(Schedules, "began at %s, while %s still ran", at(s.requests[0].Start), last.Plan.Name)
				return
			}
		}
	}
}

// checkEvents wants an event for every state that a client saw. Events may come again, but their first copies come in order.
func (s *story) checkEvents() {
	if !s.auditor.Workload.Watch.Webhooks || s.isAttacker() {
		return
	}
	var last record.Event
	told, ids := map[string]bool{}, map[int64]record.Event{}
	for _, e := range s.Events {
		first, repeated := ids[e.Sequence]
		switch {
		case repeated && (first.ID != e.ID || first.State != e.State):
			s.breach(Webhooks, "has two events with one sequence: %+v and %+v", first, e)
		case !repeated && last.ID != "" && (e.Sequence < last.Sequence || !last.Accepted || record.Status{State: last.State}.Ended()):
			s.breach(Webhooks, "has the event %+v after %+v", e, last)
		}
		if next, ok := s.askedAfter(e.Received); ok && (record.Status{State: e.State}).Ended() && next.State != e.State {
			s.breach(Webhooks, "was announced as %s at %s, and was %s at %s", e.State, at(e.Received), next.State, at(next.Sent))
		}
		if e.Sequence >= last.Sequence {
			e.Accepted = e.Accepted || e.Sequence == last.Sequence && last.Accepted
			last = e
		}
		ids[e.Sequence], told[e.State] = e, told[e.State] || e.Accepted
	}
	if untold, ok := s.firstStatus(func(status record.Status) bool { return !told[status.State] }); ok {
		s.breach(Webhooks, "was %s at %s, and no event said so", untold.State, at(untold.Received))
	}
}
