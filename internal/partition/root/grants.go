package root

// A part saves no page under max_pages that the root has not granted. What it has been granted and what it has returned
// only grow, so a repeated message changes nothing. When a user lowers the limit, the ledger voids all grants by a new
// version of the limit, and each part says anew how many pages it had saved by then.

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// freePages returns how many pages no part may have saved. That is known once all parts are under the limit's version.
// A part that is split off later begins with no pages, so the others need not wait for it.
func (r *Root) freePages() (free int64, known bool) {
	version := r.settings.LimitVersion
	if r.settings.MaxPages == nil || (r.knowsAllUnder == nil || *r.knowsAllUnder != version) && !r.covers(adopted) {
		return 0, false
	}
	free = *r.settings.MaxPages
	for _, p := range r.parts {
		state := p.adopted.State
		if state == nil || state.LimitVersion != version {
			return 0, false
		}
		free -= state.GetSavedBefore() + p.adopted.Granted - state.GetReturned()
	}
	r.knowsAllUnder = &version
	return free, true
}

// wantsPages is false while the part has yet to hear of its last grant.
func wantsPages(p *part) bool {
	return p.status.GetWanted() > 0 && p.status.Granted == p.adopted.Granted
}

// grant leaves an equal part of the free pages for each part that has work.
func (r *Root) grant(p *part) {
	free, _ := r.freePages()
	if free <= 0 || !wantsPages(p) {
		return
	}
	working := int64(1)
	for _, other := range r.parts {
		if other != p && other.status.GetFetching() {
			working++
		}
	}
	p.adopted = proto.CloneOf(p.adopted)
	p.adopted.Granted += min(p.status.Wanted, max(free/working, 1))
}

func (r *Root) isShort() bool {
	free, known := r.freePages()
	return known && free <= 0 && slices.ContainsFunc(r.parts, wantsPages)
}

// allowFiles gives a part the places within max_linked_files that it wants, as far as no other part may have them. The root need not
// store that, since each answer replaces the last. A new root only has to hear from every part first.
func (r *Root) allowFiles(p *part) {
	files := p.status.GetFiles()
	free := files.GetLimit()
	for _, other := range r.parts {
		if other.status == nil || !r.covers(adopted) {
			free = 0
			break
		} else if other != p {
			free -= other.filesAllowed
		}
	}
	p.filesAllowed = max(min(files.GetWanted(), free), files.GetTaken())
}
