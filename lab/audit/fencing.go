package audit

import (
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/lab/record"
)

func (s *story) checkFencing() {
	s.checkHolders()
	if s.final == nil {
		return
	}
	replaced := make([]time.Duration, len(s.final.Leases))
	for i, lease := range s.final.Leases {
		replaced[i] = s.replacedAt(lease)
	}
	for i, page := range s.final.Pages {
		if sent := s.sentBy(i); sent > replaced[page.Lease] {
			s.breach(Fencing, "has a record of %s, served at %s, under lease %v, which had a successor by %s",
				s.site.URL(page.Ref), at(sent), s.final.Leases[page.Lease], at(replaced[page.Lease]))
		}
	}
	// A worker that wakes up may also try to commit what it fetched in good time. Those
	// pages would be missing from the counts that were shown after it was replaced.
	for i, lease := range s.final.Leases {
		if after, ok := s.askedAfter(replaced[i]); ok && s.savedUnder(lease) > after.Saved {
			s.breach(Fencing, "has %d records up to the last under lease %v, but had saved only %d at %s, when that had a successor",
				s.savedUnder(lease), lease, after.Saved, at(after.Sent))
		}
	}
}

func (s *story) checkHolders() {
	workers := map[record.Lease]string{}
	rises := map[string][]record.Holder{} // by partition: the answers that showed a token higher than any before
	for _, h := range s.Holders {
		if h.Worker == "" {
			continue
		}
		if other := workers[h.Lease]; other != "" && other != h.Worker {
			s.breach(Fencing, "showed both %s and %s with lease %v", other, h.Worker, h.Lease)
		}
		workers[h.Lease] = h.Worker
		seen := rises[h.Partition]
		if n := sort.Search(len(seen), func(i int) bool { return seen[i].Received >= h.Sent }); n > 0 && seen[n-1].Token > h.Token {
			s.breach(Fencing, "showed lease %v at %s, after %v", h.Lease, at(h.Sent), seen[n-1].Lease)
		}
		if len(seen) == 0 || seen[len(seen)-1].Token < h.Token {
			rises[h.Partition] = append(seen, h)
		}
	}
}

// replacedAt is when clients first learned that the lease had a successor.
func (s *story) replacedAt(lease record.Lease) time.Duration {
	for _, h := range s.Holders {
		if h.Partition == lease.Partition && h.Token > lease.Token {
			return h.Received
		}
	}
	return never
}

// savedUnder counts the final archive's pages up to the last of the lease and its predecessors.
// Other parts' pages among them count too, since the counts that users see are those of the whole crawl.
func (s *story) savedUnder(lease record.Lease) (pages int64) {
	for i, page := range s.final.Pages {
		if l := s.final.Leases[page.Lease]; l.Partition == lease.Partition && l.Token <= lease.Token {
			pages = int64(i) + 1
		}
	}
	return pages
}

// hitBy returns the lease that the crawl was last seen under, if the fault struck its holder.
func (s *story) hitBy(f record.Fault) (record.Lease, bool) {
	n := sort.Search(len(s.Holders), func(i int) bool { return s.Holders[i].Received > f.At })
	if n == 0 || !f.Harms() || s.wantedUntil() < f.At {
		return record.Lease{}, false
	}
	for i := n - 1; i >= 0 && s.Holders[i].Call == s.Holders[n-1].Call; i-- { // One answer has all partitions.
		if h := s.Holders[i]; h.Worker != "" && (slices.Contains(f.Nodes, h.Worker) || slices.Contains(f.Nodes, "all")) {
			return h.Lease, true
		}
	}
	return s.Holders[n-1].Lease, false
}

// parts counts the partitions that the crawl was seen to have beside its first.
func (s *story) parts() int {
	seen := map[string]bool{}
	for _, h := range s.Holders {
		seen[h.Partition] = true
	}
	return max(len(seen)-1, 0)
}

// savedBeforeResuming is for a divided crawl, whose other parts go on saving. It counts the pages before the first that shows a partition
// back at work: one of its own under a later lease, or for a root any that was asked for a second after the fault.
func (s *story) savedBeforeResuming(lease record.Lease, f record.Fault) int64 {
	isRoot := lease.Partition == s.Holders[0].Partition
	for i, page := range s.final.Pages {
		l := s.final.Leases[page.Lease]
		if isRoot && s.sentBy(i) > f.At+time.Second || l.Partition == lease.Partition && l.Token > lease.Token {
			return int64(i)
		}
	}
	return int64(len(s.final.Pages))
}

// recovery is the time from a fault to the first answer that shows a page committed since.
// A commit that was on its way when the fault struck does not count: the archive tells which
// pages came under later leases. Without an archive, the first second is disregarded.
func (s *story) recovery(f record.Fault) (wait time.Duration, ok bool) {
	lease, hit := s.hitBy(f)
	if !hit {
		return 0, false
	}
	before := s.knownAt(f.At + time.Second).Saved
	if s.final != nil && s.parts() > 0 {
		if before = s.savedBeforeResuming(lease, f); before == int64(len(s.final.Pages)) {
			return 0, false // that part had nothing more to save, or the crawl has lost pages
		}
	} else if s.final != nil && s.savedUnder(lease) < int64(len(s.final.Pages)) {
		before = s.savedUnder(lease)
		// A holder may outlast the fault, and lose the crawl only much later.
		askedSince := func(request int32) bool { return request >= 0 && s.requests[request].Start > f.At+time.Second }
		if i := slices.IndexFunc(s.sourceOf, askedSince); i >= 0 {
			before = min(before, int64(i))
		}
	}
	recovered := never
	if next, ok := s.firstStatus(func(status record.Status) bool { return status.Saved > before }); ok {
		recovered = next.Received
	} else if !s.CutOff {
		return 0, false // it had nothing more to save
	}
	for _, h := range s.halts() {
		if h.stop.Sent < min(recovered, s.auditor.End) && h.resume.Received > f.At {
			return 0, false
		}
	}
	return recovered - f.At, recovered > f.At
}
