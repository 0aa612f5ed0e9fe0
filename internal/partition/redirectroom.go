package partition

import "time"

// A held redirect takes room within the limits on pages. The limit of a host or a domain counts it as saved. So does max_pages, unless the
// redirect may come back: it is then not worth saving before its target has been asked, since it would stand for its page for good.
// So it lends its room to one request at a time, and stays pending if that room is then gone.

// heldPages counts held redirects by whether they may well come back.
type heldPages struct{ likely, unlikely int64 }

// heldByPlace counts the links that are held as redirects, at each host and in each domain. It leaves out their targets, which may be checks.
type heldByPlace struct{ pagesAt, pagesIn map[string]int64 }

// leave returns how much of some room is left for requests.
func (h heldPages) leave(room int64) int64 {
	room -= h.unlikely
	return max(room-h.likely, min(room, 1))
}

func (s *redirects) pages() heldPages {
	return heldPages{likely: int64(s.likely), unlikely: int64(len(s.held) - s.likely)}
}

// lacksRoom holds a redirect until the pages on loan show whether max_pages has room for it. It reports whether it did.
func (p *chains) lacksRoom(t *task, r *heldRedirect) bool {
	left, limited := p.allowance.pagesGranted(p.counts.Saved)
	if !limited || r.unlikely || t.checkKey != 0 || len(r.result.Redirect.Records) == 0 {
		return false
	}
	if left-p.redirects.pages().unlikely > p.lender.pagesOnLoan() {
		return false
	}
	p.redirects.keep(r)
	p.redirects.cramped = true
	p.hosts.drop(t)
	return true
}

// roomToLend returns how many held redirects leave their room to other partitions while pages are short. Their targets may lack it there,
// or may wait here for embeds that lack it there. Of those that still wait, half do so for each shortFor in which no letter is answered.
// Without letters, that time counts from when a target last got nearer.
func (s *redirects) roomToLend(now time.Time) int64 {
	var waiting int64
	var progress time.Time
	for _, r := range s.held {
		if !r.unlikely && s.isAwaited(r.awaits) {
			if waiting++; s.awaited[r.awaits].since.After(progress) {
				progress = s.awaited[r.awaits].since
			}
		}
	}
	if len(s.sent) > 0 {
		progress = s.lastAnswer
	}
	return waiting - waiting>>max(now.Sub(progress)/shortFor, 0)
}
