package partition

// max_bytes and max_seconds can be lifted, so a chain of redirects that they stop must be able to go on. Its target may be a check,
// which is in no count. So that stays awaited, and is parked as after a change of holder. Its page is put off only at the crawl's end.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/partition/frontier"
)

// parkStopped reports whether a stopped link is such a target, and keeps it if so.
func (s *redirects) parkStopped(item frontier.Item) bool {
	key := digest(item.URL)
	if !s.isAwaited(key) || slices.ContainsFunc(s.held, func(r *heldRedirect) bool { return r.awaits == key && s.mayLetGo(r) }) {
		return false
	}
	s.parked = append(s.parked, item)
	return true
}

// stopChains puts off the pages that are held, once a limit has left nothing else to fetch.
func (p *Partition) stopChains(now time.Time) {
	if p.freeTargetsOfEmbeds(now) {
		return
	}
	all := &p.redirects
	for _, r := range all.held {
		if all.mayLetGo(r) || p.isEmbed(r.item.Entry) {
			all.forget(r.awaits)
		}
	}
	for _, r := range all.take(func(r *heldRedirect) bool { return all.isAwaited(r.awaits) }) {
		all.awaited[r.awaits] = target{since: now, inherited: true, linked: all.awaited[r.awaits].linked}
		p.withTask(now, r.item, func(t *task) { p.dropLink(t, p.limits.reached) })
	}
	all.parked = slices.DeleteFunc(all.parked, func(item frontier.Item) bool {
		key := digest(item.URL)
		linked := all.awaited[key].linked
		if linked { // It may be an embed, which no limit stops.
			all.forget(key)
			p.withTask(now, item, func(t *task) { p.dropLink(t, p.limits.reached) })
		}
		return linked
	})
}

// freeTargetsOfEmbeds lets the parked targets go on for which an embed waits, and reports whether there were any.
// They stay awaited and keep their chains, or a check that leads back to the embed would pass for a circle.
func (p *Partition) freeTargetsOfEmbeds(now time.Time) bool {
	all, wanted := &p.redirects, map[uint64]bool{}
	for _, r := range all.held {
		wanted[r.awaits] = wanted[r.awaits] || p.isEmbed(r.item.Entry)
	}
	var free []frontier.Item
	all.parked = slices.DeleteFunc(all.parked, func(item frontier.Item) bool {
		isWanted := wanted[digest(item.URL)]
		if isWanted {
			free = append(free, item)
		}
		return isWanted
	})
	for _, item := range free {
		if p.isEmbed(item.Entry) {
			p.takeAllIn(now, []frontier.Item{item})
		} else {
			p.frontier.Stop(item) // It returns as an embed.
		}
	}
	return len(free) > 0
}

// hasNothingToFetch also holds if a limit has left only parked targets, and checks that were kept for last.
func (p *Partition) hasNothingToFetch(stats frontier.Stats) bool {
	return stats.Exhausted || p.limits.reached != "" && len(p.redirects.held) == 0 && p.onlyRedirectsAreLeft()
}
