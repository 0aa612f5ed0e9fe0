package root

// The parts together keep max_slots because each begins no visit beyond the slots that the root's last answer has allowed it.
// The root allows a slot only once no other part may be using it. It stores none of this, so a new root must first hear from every part.

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// slotTurn is how long the same parts get the slots that cannot be divided evenly.
const slotTurn = 3 * time.Second

// A slotClaim is a part's latest report under the present max_slots.
type slotClaim struct {
	token, number int64 // of the report
	*wire.SlotUse
	allowed int64
}

// allowSlots needs no commit of the part, so a crawl with max_slots fetches while the store is away.
func (r *Root) allowSlots(now time.Time, report *wire.PartReport) {
	number, use, limit := numberOf(report), report.Status.GetSlots(), r.settings.MaxSlots
	if c := r.slots[number]; c == nil || cmp.Or(cmp.Compare(c.token, report.Token), cmp.Compare(c.number, report.Number)) < 0 {
		r.slots[number] = &slotClaim{token: report.Token, number: report.Number, SlotUse: use, allowed: use.GetAllowed()}
	} else {
		return
	}
	if limit == nil || len(r.slots) < r.partCount() {
		return
	}
	free := int64(*limit)
	for n, c := range r.slots {
		if c.GetLimit() != int64(*limit) {
			return
		} else if n != number {
			free -= max(c.allowed, c.Allowed, c.Open)
		}
	}
	r.slots[number].allowed = max(min(r.shareOfSlots(now, number), free), 0)
}

// shareOfSlots gives all parts the same number, unless they want fewer. Those that want more take turns at the remainder.
func (r *Root) shareOfSlots(now time.Time, number int32) int64 {
	limit, wanted := *r.settings.MaxSlots, r.slots[number].Wanted
	leftAt := func(level int) int64 {
		left := int64(limit)
		for _, c := range r.slots {
			left -= min(c.Wanted, int64(level))
		}
		return left
	}
	level := sort.Search(limit, func(level int) bool { return leftAt(level+1) < 0 })
	takers := slices.DeleteFunc(slices.Sorted(maps.Keys(r.slots)), func(n int32) bool { return r.slots[n].Wanted <= int64(level) })
	if len(takers) == 0 { // The rest is for those whose wants are about to grow.
		return wanted + leftAt(level)/int64(len(r.slots))
	}
	if i := slices.Index(takers, number); i >= 0 && (int64(i)+int64(now.Sub(r.opened)/slotTurn))%int64(len(takers)) < leftAt(level) {
		level++
	}
	return min(wanted, int64(level))
}
