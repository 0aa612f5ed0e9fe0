package frontier

// This file counts links without admitting them.

import (
	"bytes"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A tally asks the sieve how many URLs of some links are new.
type tally struct {
	pages    []crawl.Links
	admitted uint64 // when it was asked. The answer holds for no other number.

	// Guarded by the frontier's lock.
	unseen   int64
	answered bool
}

// CountUnseen returns how many URLs Add would admit of some links, which the caller must keep few and not change.
// A frontier that has spilled leaves that to its sieve, and counts none while it is busy: ask again after the next Wake.
// Nor does it count any while seeds are unread, which is not worth waiting for.
func (f *Frontier) CountUnseen(pages []crawl.Links) (unseen int64, busy bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case !f.spilled:
		return f.countNotYoung(pages), false
	case len(pages) == 0 || f.lists.unread() != nil:
		return 0, false
	case f.backlog.links > 0:
		return 0, true
	}
	same := func(a, b crawl.Links) bool { return bytes.Equal(a, b) }
	if t := f.tally; t == nil || t.admitted != f.young.end() || !slices.EqualFunc(t.pages, pages, same) {
		f.tally = &tally{pages: pages, admitted: f.young.end()}
		f.siever.wake()
	}
	return f.tally.unseen, !f.tally.answered
}

func (f *Frontier) countNotYoung(pages []crawl.Links) int64 {
	unseen := map[key]struct{}{}
	for _, links := range pages {
		for url := range links.All() {
			if fingerprint := f.hasher.fingerprint(url); !f.young.has(fingerprint) {
				unseen[fingerprint] = struct{}{}
			}
		}
	}
	return int64(len(unseen))
}

// answer checks a tally's links as it would those of the backlog, but admits none.
func (s *sieve) answer(j *job, t *tally) error {
	var (
		batch      backlog
		limits     budget
		checkScope bool
	)
	s.locked(func() { j.reading, limits, checkScope = s.trees, s.budget, s.lists.scoped() })
	for _, links := range t.pages {
		count := 0
		for range links.All() {
			count++
		}
		if count > 0 {
			batch.append(&crawl.Entry{}, links, count, limits)
		}
	}
	batch.endBlock()
	s.locked(func() { s.scratchBytes = batch.memoryBytes + int64(batch.links)*probeBytes })
	defer s.locked(func() { s.scratchBytes = 0 })
	verdicts, err := s.check(j, batch.blocks, checkScope)
	if err != nil {
		return err
	}
	verdicts = slices.DeleteFunc(verdicts, func(v verdict) bool { return v != firstSeen && v != firstSeenAsEmbed })
	s.locked(func() { t.unseen, t.answered = int64(len(verdicts)), true })
	return nil
}
