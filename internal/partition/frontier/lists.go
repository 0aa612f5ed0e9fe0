package frontier

// This file is for crawls whose seeds lie in lists in the store.
//
// The sieve reads the lists before it looks at the backlog, and admits each seed together with its
// key in the scope, such as its host. Those keys lie in the seen-set, as if they were URLs that are
// done. So the scope of fifty million seeds takes no memory, and a link that no worker could judge by
// itself is checked as its URL is: in a sorted batch. Admitting a seed twice changes nothing, so a
// commit in the middle of a batch only has the next holder read that batch again.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/wire"
)

// lists is how far a frontier has got with its seed lists.
type lists struct {
	refs       []*wire.SeedListRef
	keepsScope bool  // it may have keys of the scope, although it has no lists
	skip       bool  // the crawl has reached a limit, and wants no more links for now
	embedsPass bool  // see HurryEmbeds
	next       int64 // the crawl's number for the next seed to read
}

// scoped reports whether the frontier judges unchecked links.
func (l *lists) scoped() bool { return len(l.refs) > 0 || l.keepsScope }

// unread returns the list to read next, or nil.
func (l *lists) unread() *wire.SeedListRef {
	n := len(l.refs)
	for n > 0 && l.refs[n-1].First+l.refs[n-1].Seeds > l.next {
		n--
	}
	if n == len(l.refs) || l.skip && UnreadSeeds(l.refs, l.next) > maxSeedsReadAtLimit {
		return nil
	}
	return l.refs[n]
}

// maxSeedsReadAtLimit is how many seeds a crawl still reads once it has reached a limit, so that they are pending like its links.
// More stay unread, or a long list would keep the crawl from ending.
const maxSeedsReadAtLimit = 10_000

// UnreadSeeds counts those from the number next on.
func UnreadSeeds(lists []*wire.SeedListRef, next int64) (n int64) {
	for _, list := range lists {
		n += min(max(list.First+list.Seeds-next, 0), cmp.Or(list.Distinct, list.Seeds))
	}
	return n
}

// SeedsRead returns the number of the next seed to read from the lists.
func (f *Frontier) SeedsRead() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lists.next
}

// SetLists replaces the lists, and says whether to leave what is put off unfetched, and a long rest of the lists unread.
func (f *Frontier) SetLists(refs []*wire.SeedListRef, skip bool) {
	f.locked(func() {
		f.lists.refs, f.lists.skip = refs, skip
		f.spillForLists()
	})
}

// spillForLists starts the sieve of a frontier that has lists, however short they are.
func (f *Frontier) spillForLists() {
	if f.lists.scoped() {
		f.spillNow()
	}
}

// KeepScope has a frontier without lists take Widen and unchecked links. After Open, Config.Scope says whether it does.
func (f *Frontier) KeepScope() {
	f.locked(func() {
		f.lists.keepsScope = true
		f.spillForLists()
	})
}

// Widen adds one more seed to the scope that the frontier keeps, but not to its queue. See outside.go for the links that it has refused so far.
func (f *Frontier) Widen(url string) {
	f.locked(func() {
		key := crawl.Entry{URL: f.cfg.Scope.SeedKey(url), Via: byRedirect}
		if key.URL == "" {
			return
		}
		if part := f.cfg.Part; part != nil {
			bucket := f.hasher.bucketOfKey(key.URL)
			if bucket == EveryBucket || !part.has(bucket) {
				f.outbox.add(bucket, scopeKey, &key, nil, 1, 0)
			}
			if !part.has(bucket) {
				return
			}
		}
		f.backlog.append(scopeKey, &key, nil, 1, f.budget)
		f.siever.wake()
	})
}

// addScopeKey adds that of a listed seed. Every part reads the lists, so it need not send any.
func (s *sieve) addScopeKey(b *backlog, url string, limits budget) {
	if key, part := s.cfg.Scope.SeedKey(url), s.cfg.Part; key != "" && (part == nil || part.has(s.hasher.bucketOfKey(key))) {
		b.append(scopeKey, &crawl.Entry{URL: key}, nil, 1, limits)
	}
}

// admitSeeds admits the next batch of seeds. Batches begin at one part and double, so that the
// first seeds can be fetched at once.
func (s *sieve) admitSeeds(j *job) error {
	var (
		batch  backlog
		at     lists
		limits budget
		url    []byte
	)
	s.locked(func() { at, limits = s.lists, s.budget })
	for list, before := at.unread(), at.next; list != nil; list = at.unread() {
		at.next = max(at.next, list.First)
		urls, err := readSeeds(j, list.Id, at.next-list.First)
		if err != nil {
			return err
		}
		first := uint32(at.next)
		at.next += int64(len(urls))
		i := 0
		for seed := range crawl.EachSeedEntry(urls, first) {
			if i++; i%blockLinks == 1 {
				j.pace()
			}
			if url = append(url[:0], seed.URL...); s.hasher.isOfNoConcern(s.cfg.Part, url) {
				continue
			}
			seed.Depth = s.cfg.Retry.DepthOf(seed.Seed)
			if list.First > 0 {
				seed.Details = seed.Details.With(crawl.AddedAt, strconv.FormatInt(list.First, 10))
			}
			isSeed, widensScope := s.cfg.Retry.InList(seed.Seed)
			if isSeed && s.hasher.isOwn(s.cfg.Part, seed.URL) {
				batch.append(toFollow, &seed, nil, 1, limits)
			}
			if widensScope {
				s.addScopeKey(&batch, seed.URL, limits)
			}
		}
		scratch := batch.memoryBytes + int64(batch.links)*probeBytes
		s.locked(func() { s.scratchBytes = scratch })
		if at.next > 2*before || scratch > limits.backlogBytes() {
			break
		}
	}
	batch.endBlock()
	if err := s.sift(j, batch.blocks, false); err != nil {
		return err
	}
	s.locked(func() { s.lists.next, s.delta.readSeeds, s.backlog.inherited = at.next, true, s.backlog.links })
	return nil
}

// readSeeds reads one part of a list.
func readSeeds(j *job, id string, first int64) (urls []string, err error) {
	get := func(ctx context.Context) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		return seedlist.Read(ctx, j.f.cfg.Store, id, first)
	}
	decode := func(part []byte) (err error) {
		urls, err = seedlist.Decode(part)
		return err
	}
	err = j.readVerified(get, decode, func(err error) error {
		return fmt.Errorf("%w: seed %d of list %s: %v", ErrDamaged, first, id, err)
	})
	return urls, err
}

// checkScope gives the verdict outOfScope to the unchecked links that no seed covers.
func (s *sieve) checkScope(j *job, batch []*block, verdicts []verdict) error {
	var (
		candidates = make([]uint8, 0, len(verdicts)) // for each link: keys that may cover it
		probes     []probe                           // for those keys
		inBatch    = map[key]bool{}                  // from seeds that redirect
		asked      = map[uint64]int32{}              // the link that stands for each host, if the scope goes by hosts
		followers  [][2]int32                        // the others, each with that link
	)
	isKnown := func(seedKey []byte) bool {
		fingerprint, position := s.hasher.scopeFingerprint(seedKey), len(candidates)-1
		candidates[position]++
		if s.young.seen.has(fingerprint) || inBatch[fingerprint] {
			return true
		}
		probes = append(probes, probe{key: fingerprint, position: int32(position)})
		return false
	}
	for i, b := range batch {
		err := s.visit(j, b, func(l link) {
			position := int32(len(candidates))
			candidates = append(candidates, 0)
			if l.kind == scopeKey {
				if inBatch[s.hasher.fingerprintOf(l)] = true; len(asked) > 0 {
					asked = map[uint64]int32{}
				}
			}
			if !l.Unchecked {
				return
			}
			if s.cfg.Scope.GoesByHost() {
				host := s.hasher.hostOf(l.URL)
				if first, ok := asked[host]; ok {
					followers = append(followers, [2]int32{position, first})
					return
				}
				asked[host] = position
			}
			s.cfg.Scope.CoveredBy(l.URL, isKnown)
		})
		if err != nil {
			return err
		}
		if len(probes) < len(verdicts) && i < len(batch)-1 {
			continue
		}
		sortPaced(j, probes)
		together := len(probes) + 1
		if s.hasher.scattered && j.pool.isLarge(j.reading[seenTree]) {
			together = 2 * blockLinks // or what is downloaded for them might not fit in the cache
		}
		for part := range slices.Chunk(probes, together) {
			if part, err = search(j, j.reading[s.hasher.treeOf(key{})], part, func(probe, crawl.Rank) bool { return true }, &reach{}); err != nil {
				return err
			}
			for _, p := range part {
				candidates[p.position]--
				if candidates[p.position] == 0 {
					verdicts[p.position] = outOfScope
				}
			}
		}
		probes = probes[:0]
	}
	for _, pair := range followers {
		verdicts[pair[0]] = verdicts[pair[1]]
	}
	s.locked(func() {
		for host, position := range asked {
			if verdicts[position] != outOfScope {
				*s.backlog.recent.slot(coveredHost(host)) = coveredHost(host)
			}
		}
	})
	return nil
}

// coveredHost stands among the recent links for a host that is in scope, as it then is for good.
func coveredHost(id uint64) key { return key{^id, id &^ rankMask} }

// checkByHost returns the links, of which those to such hosts are no longer unchecked. They are valid until the next call.
func (f *Frontier) checkByHost(links crawl.Links) crawl.Links {
	checked := &f.backlog.checked
	checked.Reset()
	for link := range links.Each() {
		link.Unchecked = link.Unchecked && !f.backlog.recent.holds(coveredHost(f.hasher.hostOf(link.URL)), 0)
		checked.AddLink(link)
	}
	return checked.Links()
}
