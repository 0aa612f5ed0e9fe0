package frontier

// This file decides what comes of a way to a URL. The seen-set has a key for each way that was better than those before
// it: the URL's fingerprint, with the rank of the way folded into its last bits. So a URL's keys lie side by side, and
// merges know nothing of ranks. The first way queues the URL at its host, and a better one queues it to be read again.

import (
	"math"

	"github.com/harborlight/fairshare/internal/crawl"
)

const rankMask = math.MaxUint16

// ranked turns a fingerprint into the key of a way. A key from before format 7 is the fingerprint itself, and so has crawl.RankUnknown.
func (k key) ranked(r crawl.Rank) key { return key{k.hi, k.lo ^ uint64(r)} }

// rankIn returns the rank in one of a fingerprint's keys.
func (k key) rankIn(stored key) crawl.Rank { return crawl.Rank(k.lo ^ stored.lo) }

// least and most bound the keys of one URL.
func (k key) least() key { return key{k.hi, k.lo &^ rankMask} }
func (k key) most() key  { return key{k.hi, k.lo | rankMask} }

// A keySet is the part of a seen-set that lies in memory.
type keySet struct {
	first map[key]firstKey // under each URL's least key
	more  map[key][]uint16 // the last bits of its later keys, which few have
}

// A firstKey takes no more room in its map than the bits alone would.
type firstKey struct {
	bits uint16 // the last of the URL's first key
	item uint32 // where young.urls has the URL's latest item to fetch, counted from one; zero for none
}

// add takes a key, and its firstKey.item.
func (s *keySet) add(k key, item uint32) {
	if s.first == nil {
		s.first, s.more = map[key]firstKey{}, map[key][]uint16{}
	}
	first, ok := s.first[k.least()]
	if ok {
		s.more[k.least()] = append(s.more[k.least()], uint16(k.lo))
	} else {
		first.bits = uint16(k.lo)
	}
	first.item = max(first.item, item)
	s.first[k.least()] = first
}

// eachRank calls see with the rank of each of a fingerprint's keys.
func (s *keySet) eachRank(fingerprint key, see func(crawl.Rank)) {
	first, ok := s.first[fingerprint.least()]
	if !ok {
		return
	}
	see(fingerprint.rankIn(key{lo: uint64(first.bits)}))
	for _, bits := range s.more[fingerprint.least()] {
		see(fingerprint.rankIn(key{lo: uint64(bits)}))
	}
}

func (s *keySet) has(fingerprint key) bool {
	_, ok := s.first[fingerprint.least()]
	return ok
}

// A verdict is what has been found out about a link. It is zero for a URL that is new.
type verdict uint16

const (
	wasTooDeep  verdict = 1 << iota // max_depth has left its URL out
	wasAdmitted                     // by some way
	wasPage                         // as a seed or a link
	wasEmbedded                     // by some page
	wasDropped                      // as a link
	wasStopped                      // likewise, but it may return
	hadRole                         // in a role as good as this link's
	covered                         // by a way that leaves this one nothing to add
	outOfScope                      // no seed covers it
	outOfReach                      // it has not been checked, and is to be filed
)

// with takes in a rank that a URL has already, for a link that would give it another.
func (v verdict) with(has, would crawl.Rank, mindDepth bool) verdict {
	switch {
	case has == crawl.RankTooDeep:
		v |= wasTooDeep
	case has == crawl.RankDropped:
		v |= wasDropped
	case has == crawl.RankPutOff:
		v |= wasStopped
	case has.IsPage():
		v |= wasAdmitted | wasPage
	default:
		v |= wasAdmitted | wasEmbedded
	}
	if covers(has, would, false) {
		v |= hadRole
	}
	if covers(has, would, mindDepth) {
		v |= covered
	}
	return v
}

// settles reports whether a link of some rank adds no key. A URL's first embed always does, since its link may be dropped.
func (v verdict) settles(r crawl.Rank) bool {
	return v&covered != 0 && (v&wasEmbedded != 0 || !r.IsEmbed())
}

func covers(has, would crawl.Rank, mindDepth bool) bool {
	if has.IsMark() || would.IsMark() {
		return has == would
	}
	if mindDepth {
		return has.Covers(would)
	}
	return has.Role().Covers(would.Role())
}

// reason says why a link of some rank, which is not covered, has its URL read again.
func (v verdict) reason(r crawl.Rank) (why Reason) {
	if v&hadRole != 0 {
		return Shallower
	}
	if v&wasPage == 0 {
		why |= NowAPage
	}
	if r == crawl.RankSeed {
		why |= NowASeed
	}
	return why
}

// An admission is what one link adds to a frontier.
type admission struct {
	key      key          // zero for none
	onward   *crawl.Entry // an embed that is to be added under its URL's next key
	item     *Item        // nil for none
	late     *lateEmbed   // likewise
	tooDeep  string       // the URL, if max_depth leaves it out
	regained bool         // max_depth had left it out
	widens   *crawl.Entry // the key of the scope that key stands for, or nil
}

// decide returns what a link adds to the frontier, if anything. It needs no lock.
func (h *hasher) decide(l link, v verdict) (a admission, adds bool) {
	rank, asksMore := l.rank(), l.hasRoutes() || l.isAddedSeed()
	if !v.settles(rank) {
		if v&covered != 0 { // The key only says that it is embedded. Nothing is read at this depth, which may come to matter.
			rank = crawl.RankDeepestEmbed
		}
		a.key = h.fingerprintOf(l).ranked(rank)
	} else if !asksMore || rank.IsMark() {
		return a, false
	}
	switch {
	case l.isAddedSeed() && v&wasDropped != 0: // It takes the way of an embed, so that the two meet.
		a.onward = new(nextKey(l.entry(), true))
	case rank.IsMark() && v&wasEmbedded != 0: // The seen-set does not say which page embeds it.
		a.onward = new(nextKey(l.entry().AtRank(l.from.RankOf(crawl.HopEmbed)), l.kind == dropped))
	case rank.IsEmbed() && v&(wasDropped|wasStopped) != 0 && v&wasEmbedded == 0:
		a.onward = new(nextKey(l.entry(), v&wasDropped != 0))
	case rank.IsEmbed() && v&(wasPage|wasEmbedded) == wasPage && !asksMore && l.kind != fetchedApart && l.Details.Get(crawl.SavedIn) == "":
		a.late = &lateEmbed{l.entry(), h.fingerprintOf(l), NowAnEmbed}
		if v&covered == 0 {
			a.late.why |= Shallower
		}
	case rank.IsMark(), v&covered != 0 && !asksMore:
	case l.kind == scopeKey:
		a.widens = l.from
	case l.kind == tooDeep:
		a.tooDeep = string(l.URL)
	case v&wasAdmitted == 0 && l.kind == fetchedApart:
	case v&wasAdmitted == 0 && l.Details.Get(crawl.SavedIn) != "":
		a.item = againItem(l.entry(), Shallower)
	case v&wasAdmitted == 0:
		a.item, a.regained = &Item{Entry: l.entry(), host: h.hostOf(l.URL)}, v&wasTooDeep != 0
		a.item.Details = a.item.Details.With(crawl.AddedAt, "")
	default:
		var why Reason
		if v&covered == 0 {
			why = v.reason(l.rank())
		}
		if l.hasRoutes() {
			why |= NewRoutes
		}
		if l.isAddedSeed() {
			why |= AddedAgain
		}
		a.item = againItem(l.entry(), why)
	}
	return a, true
}

// admitNow checks a link against a frontier that has not spilled, and admits what it adds.
func (f *Frontier) admitNow(l link) {
	var v verdict
	would := l.rank()
	f.young.seen.eachRank(f.hasher.fingerprintOf(l), func(has crawl.Rank) { v = v.with(has, would, f.ranks.mindDepth) })
	if a, adds := f.hasher.decide(l, v); adds {
		f.admit(a)
		f.afterChange()
	}
}

// admit numbers and queues what a link adds. Only a URL that is to be fetched shares its number with its key.
func (f *Frontier) admit(a admission) {
	f.ranks.leftOut.note(a)
	if a.late != nil {
		f.admitLateEmbed(a.late, a.key)
		return
	}
	if a.item != nil && a.item.Again == 0 {
		f.number(a.key, a.item)
		return
	}
	if a.key != (key{}) {
		f.number(a.key, nil)
	}
	if a.item != nil {
		f.number(key{}, a.item)
	}
	if a.onward != nil {
		f.addOwn(toFollow, *a.onward)
	}
}

func (f *Frontier) number(k key, item *Item) {
	if item == nil || item.Again != 0 || item.Details.Get(crawl.PutOff) != "" {
		f.ranks.uncounted++
	}
	if item == nil {
		f.young.add(youngURL{key: k})
		return
	}
	item.number, item.lane, item.seed = f.young.end(), laneOf(item), item.IsSeed()
	f.young.add(youngURL{key: k, item: item})
	f.count(item, 1)
	if item.countsAsEmbed() {
		if f.embeds++; f.spilled {
			f.window.newEmbeds++
			f.rescue.due = true
		}
	}
	f.enqueue(item)
}

// ranks is what a frontier keeps beside its URLs to fetch.
type ranks struct {
	mindDepth bool
	uncounted int64 // numbers that went to anything but such a URL
	again     int64 // items to be read again that are not done, except for:
	shallower int64 // those that have no other reason than that
	putOff    int64
	embedded  int64 // those among again that have the reason NowAnEmbed
	seeds     excludedSeeds
	leftOut   leftOut
}

// MindDepth says whether a shallower way to a URL counts as a better one from now on. Depths are stored in either case.
func (f *Frontier) MindDepth(mind bool) {
	f.locked(func() {
		if mind != f.ranks.mindDepth {
			f.ranks.mindDepth = mind
			clear(f.backlog.recent) // It has depths only while they matter.
		}
	})
}

// A recentLinks remembers the ranks with which links have lately passed, as a direct-mapped cache. Its length is a power of two.
type recentLinks []key

func (r recentLinks) slot(fingerprint key) *key {
	return &r[fingerprint.lo/(rankMask+1)&uint64(len(r)-1)]
}

// holds reports whether a link has passed with exactly this rank.
func (r recentLinks) holds(fingerprint key, rank crawl.Rank) bool {
	has, want := r.slot(fingerprint), fingerprint.least().ranked(rank)
	return (has.hi^want.hi)|(has.lo^want.lo) == 0
}

// repeats reports whether a link that settles this one has passed. If none has, this one now does.
func (r recentLinks) repeats(fingerprint key, would crawl.Rank, mindDepth bool) bool {
	least := fingerprint.least()
	slot := r.slot(fingerprint)
	if slot.least() == least && verdict(0).with(least.rankIn(*slot), would, mindDepth).settles(would) {
		return true
	}
	*slot = least.ranked(would)
	return false
}
