package crawl

import (
	"math"
	"strings"
)

// A Rank is what matters about the way to a URL: its depth, and whether it is a seed, another page or an embed.
// Ranks are stored. Lower is shallower, and an embed's is odd.
type Rank uint16

// The ranks that have no depth.
const (
	RankUnknown Rank = 0 // of a URL that was admitted before format 7. It covers every other
	RankSeed    Rank = 2
	RankTooDeep Rank = math.MaxUint16  // of a URL that max_depth has left out. Every other covers it
	RankDropped Rank = RankTooDeep - 1 // is no way, but marks a link that left the queue unfetched
	RankPutOff  Rank = RankTooDeep - 3 // likewise, for one that may return
)

const (
	rankPage  Rank = 4 // at depth zero
	rankEmbed Rank = 1 // is added to that of a page at the same depth

	// MaxRankedDepth is the last that ranks tell apart from those beyond it.
	MaxRankedDepth = 32_000
	// RankDeepestEmbed covers no other.
	RankDeepestEmbed = rankPage + 2*MaxRankedDepth + rankEmbed
)

func rankAt(depth uint32, embed bool) Rank {
	rank := rankPage + 2*Rank(min(depth, MaxRankedDepth))
	if embed {
		rank += rankEmbed
	}
	return rank
}

// Rank returns that of the entry's way.
func (e Entry) Rank() Rank {
	if e.IsSeed() && e.Depth == 0 { // A retry's seed may lie deeper, and then there may be a shorter way to it.
		return RankSeed
	}
	return rankAt(e.Depth, e.IsEmbed())
}

// RankOf returns the rank of a child, without making that.
func (e Entry) RankOf(hop Hop) Rank {
	switch hop {
	case HopLink:
		return rankAt(e.Depth+1, false)
	case HopEmbed:
		return rankAt(e.Depth, true)
	}
	return e.Rank()
}

// AtRank returns the entry with a way of that rank. Unless that is its own, the way is the plainest that there can be.
func (e Entry) AtRank(r Rank) Entry {
	switch r {
	case e.Rank(), RankUnknown:
	case RankSeed:
		e.Path, e.Depth = "", 0
	default:
		e.Depth = uint32(r-rankPage) / 2
		last := HopLink
		if !r.IsPage() {
			last = HopEmbed
		} else if e.IsLinkedFile() {
			last = HopFile
		}
		e.Path = strings.Repeat(string(HopLink), int(min(e.Depth, 1))) + string(last)
	}
	return e
}

// IsPage reports whether the rank is that of a seed or a link.
func (r Rank) IsPage() bool { return r&rankEmbed == 0 }

// IsEmbed reports whether the rank is that of an embed.
func (r Rank) IsEmbed() bool { return !r.IsPage() && r != RankTooDeep }

// IsMark reports whether the rank only says that a link has left the queue.
func (r Rank) IsMark() bool { return r == RankDropped || r == RankPutOff }

// Covers reports whether a URL of this rank leads to all that it would with the other. Of a shallow embed and a deep
// page neither covers the other: the links of the first reach further, but only the second has its scripts run.
func (r Rank) Covers(other Rank) bool { return r <= other && (r.IsPage() || !other.IsPage()) }

// Role returns the rank without its depth.
func (r Rank) Role() Rank {
	if r >= RankPutOff {
		return r
	}
	return min(r, rankPage+r&rankEmbed)
}

// MindsDepth reports whether a shallower way to a URL can change what the crawl saves.
func (r ScopeRules) MindsDepth() bool { return r.MaxDepth != nil && *r.MaxDepth <= MaxRankedDepth }
