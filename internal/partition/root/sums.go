package root

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// asAdopted returns a part's position without what only its own holders and the garbage collector need.
func asAdopted(at *wire.Position) *wire.Position {
	at = proto.CloneOf(at)
	at.Added, at.OldestGeneration, at.NewestGeneration, at.LastRequest = nil, 0, 0, nil
	return at
}

// sum returns the counts of a crawl whose parts are at these positions. A test lists the fields that it leaves to others.
func sum(parts []*wire.Position) *wire.Position {
	s := &wire.Position{Skips: map[string]int64{}, Shallower: map[uint64]uint32{}, NoSeedSaved: true, Unsaved: wire.Unsaved_UNSAVED_NAMED}
	for i, p := range parts {
		s.Saved, s.Failed, s.Discovered = s.Saved+p.Saved, s.Failed+p.Failed, s.Discovered+p.Discovered
		s.LinkedFiles, s.Tiles = s.LinkedFiles+p.LinkedFiles, s.Tiles+p.Tiles
		s.SlotUs, s.BrowserUs = s.SlotUs+p.SlotUs, s.BrowserUs+p.BrowserUs
		s.RanMs, s.EmbedWaitMs = max(s.RanMs, p.RanMs), max(s.EmbedWaitMs, p.EmbedWaitMs)
		s.NoSeedSaved, s.CountsLate, s.Mends = s.NoSeedSaved && p.NoSeedSaved, s.CountsLate || p.CountsLate, s.Mends || p.Mends
		if i == 0 || p.SeedsRead < s.SeedsRead {
			s.SeedsRead = p.SeedsRead
		}
		if p.Unsaved != wire.Unsaved_UNSAVED_NAMED {
			s.Unsaved = wire.Unsaved_UNSAVED_PARTLY_NAMED
		}
		for skip, n := range p.Skips {
			s.Skips[skip] += n
		}
		s.Warnings, s.Unfinished = addWarnings(s.Warnings, p.Warnings), addWarnings(s.Unfinished, p.Unfinished)
		s.Outside, s.LeftOut = addOutside(s.Outside, p.Outside), leftout.Merge(s.LeftOut, p.LeftOut)
		s.Needs = archive.Needs(s.Needs).With(p.Needs...)
		addShallower(s.Shallower, p.Shallower)
	}
	slices.SortStableFunc(s.Outside, func(a, b *wire.OutsideHost) int { return cmp.Compare(b.Pages, a.Pages) })
	s.Outside = s.Outside[:min(len(s.Outside), crawl.MaxOutsideHosts)]
	return s
}

func addWarnings(all, more []*wire.Warning) []*wire.Warning {
	for _, w := range more {
		if i := slices.IndexFunc(all, func(old *wire.Warning) bool { return old.Code == w.Code }); i >= 0 {
			all[i].Count, all[i].Exclude = all[i].Count+w.Count, cmp.Or(all[i].Exclude, w.Exclude)
		} else {
			all = append(all, proto.CloneOf(w))
		}
	}
	return all
}

func addOutside(all, more []*wire.OutsideHost) []*wire.OutsideHost {
	for _, h := range more {
		name := weburl.Host(h.Origin)
		if i := slices.IndexFunc(all, func(old *wire.OutsideHost) bool { return weburl.Host(old.Origin) == name }); i >= 0 {
			all[i].Pages, all[i].Excess = all[i].Pages+h.Pages, all[i].Excess+h.Excess
		} else {
			all = append(all, proto.CloneOf(h))
		}
	}
	return all
}

func addShallower(all, more map[uint64]uint32) {
	for _, key := range slices.Sorted(maps.Keys(more)) {
		crawl.NoteShallower(all, key, more[key])
	}
}
