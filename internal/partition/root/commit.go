package root

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A root that is to stop waits for its parts' last commits, so that a suspended crawl shows all that it has fetched.
	// It does not wait for a part that is silent, nor for longer than a part may take to count its links. Nothing is lost by that.
	silentPart = 2 * time.Second
	stopGrace  = 8 * time.Second
)

// A Commit is what the root's next commit must hold.
type Commit struct {
	Position *wire.Position // only its counts
	Spans    []*wire.Span   // to append to the archive
	Adopted  []*wire.AdoptedPart

	Ending     wire.Ending
	Reason     string
	Conclusion *wire.Conclusion
}

// IsDue reports whether the root has something to commit.
func (r *Root) IsDue(now time.Time) bool {
	ending, _ := r.ending(now)
	return ending != wire.Ending_KEEP || slices.ContainsFunc(r.parts, func(p *part) bool { return p.adopted != p.taken })
}

// BeginCommit takes everything that is uncommitted. A checkpoint has all parts. If the commit fails, the root must be thrown away.
func (r *Root) BeginCommit(now time.Time, checkpoint bool) *Commit {
	c := &Commit{Spans: r.spans}
	r.spans = nil
	var positions []*wire.Position
	for _, p := range r.parts {
		if checkpoint || p.adopted != p.taken {
			c.Adopted = append(c.Adopted, p.adopted)
		}
		p.taken, positions = p.adopted, append(positions, p.adopted.Position)
	}
	c.Position = sum(positions)
	c.Position.AdoptedBytes = map[int32]int64{}
	for _, p := range r.parts {
		if bytes := p.adopted.Position.ArchiveBytes; bytes > 0 {
			c.Position.AdoptedBytes[p.adopted.Number] = bytes
		}
	}
	if !r.covers(adopted) {
		c.Position.SeedsRead, c.Position.Unsaved = r.position.GetSeedsRead(), wire.Unsaved_UNSAVED_PARTLY_NAMED
	}
	c.Ending, c.Reason = r.ending(now)
	if c.Ending == wire.Ending_FINISH {
		c.Conclusion = r.conclusion()
	}
	listed := r.listedURLs(c.Position.SeedsRead)
	// A split moves pending URLs to a part that is adopted later, and no count may fall.
	if c.Position.Discovered = max(c.Position.Discovered, c.Position.Saved+c.Position.Failed, r.position.GetDiscovered()); c.Ending == wire.Ending_FINISH || !r.settings.Run {
		c.Position.Discovered = max(c.Position.Discovered, listed)
	}
	_, _, underWay := r.mailUnderWay()
	c.Position.CountsLate = !r.settings.OnlyCounts && (c.Position.CountsLate || underWay || c.Position.Discovered < listed)
	return c
}

// Committed tells the root that the ledger has accepted its latest commit, at that position.
func (r *Root) Committed(position *wire.Position) {
	r.position, r.commits = position, r.commits+1
	for _, p := range r.parts {
		p.committed = p.taken
	}
}

// listedURLs returns how many different seeds the unread lists have at least.
func (r *Root) listedURLs(seedsRead int64) (n int64) {
	for _, list := range r.settings.Lists {
		if seedsRead < list.First+list.Seeds {
			n = max(n, list.Distinct)
		}
	}
	return n
}

func pending(at *wire.Position) int64 { return at.Discovered - at.Saved - at.Failed }

// ending says how the root should leave its holder, if it should.
func (r *Root) ending(now time.Time) (wire.Ending, string) {
	switch s := r.settings; {
	case s.OnlyCounts, !s.Run && r.partsHaveStopped(now):
		return wire.Ending_RELEASE, ""
	case !s.Run, !r.isDone():
	case r.hasAllPages():
		return wire.Ending_FINISH, crawl.ReasonMaxPages
	case !r.isGivenAsReason(crawl.ReasonMaxFrontier):
		return wire.Ending_FINISH, r.finishReason()
	case r.isOverFrontier():
		return wire.Ending_PAUSE, crawl.ReasonMaxFrontier
	}
	return wire.Ending_KEEP, ""
}

func (r *Root) hasAllPages() bool {
	var saved int64
	for _, p := range r.parts {
		saved += p.adopted.Position.Saved
	}
	return r.settings.MaxPages != nil && saved >= *r.settings.MaxPages
}

// isOverFrontier has the parts stop. The crawl is paused only once they are done, so that the links in its mail are counted.
func (r *Root) isOverFrontier() bool {
	var left int64
	for _, p := range r.parts {
		left += pending(p.adopted.Position)
	}
	return r.settings.MaxFrontier != nil && left > *r.settings.MaxFrontier && !r.hasAllPages()
}

func (r *Root) isGivenAsReason(why string) bool {
	return slices.ContainsFunc(r.parts, func(p *part) bool { return p.status.Reason == why })
}

// isDone reports whether nothing more can happen in any part. Only mail or a change of the settings wakes one that is done.
// Each status belongs to the same commit as its part's cursors, so it does not matter that the parts reported at different times.
func (r *Root) isDone() bool {
	if !r.covers(adopted) || slices.ContainsFunc(r.parts, func(p *part) bool { return !p.status.GetDone() || p.status.Version != r.settings.Version }) {
		return false
	}
	_, _, underWay := r.mailUnderWay()
	return !underWay || failpoint.On("finish-before-mail")
}

func (r *Root) finishReason() string {
	for _, why := range []crawl.Skip{crawl.StopBytes, crawl.StopSeconds} {
		if r.isGivenAsReason(string(why)) {
			return string(why)
		}
	}
	return ""
}

func (r *Root) partsHaveStopped(now time.Time) bool {
	released := 0
	for _, p := range r.parts {
		if p.status.GetReleased() {
			released++
		} else if now.Sub(r.heard[p.adopted.Number]) < silentPart {
			return now.Sub(r.stopping) >= stopGrace
		}
	}
	return released == len(r.parts) && r.covers(adopted) || now.Sub(r.stopping) >= silentPart
}

// conclusion has the sums of the counts that any part's conclusion replaces.
func (r *Root) conclusion() *wire.Conclusion {
	var concluded []*wire.Position
	skips, warnings := map[string]bool{}, map[string]bool{}
	for _, p := range r.parts {
		c := p.status.Conclusion
		concluded = append(concluded, p.adopted.Position.Concluded(c))
		for skip := range c.GetSkips() {
			skips[skip] = true
		}
		for _, w := range c.GetWarnings() {
			warnings[w.Code] = true
		}
	}
	all, c := sum(concluded), &wire.Conclusion{Skips: map[string]int64{}}
	for skip := range skips {
		c.Skips[skip] = all.Skips[skip]
	}
	c.Warnings = slices.DeleteFunc(all.Warnings, func(w *wire.Warning) bool { return !warnings[w.Code] })
	return c
}
