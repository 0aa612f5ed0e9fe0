package partition

import (
	"hash/fnv"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxTried bounds the URLs whose tries a checkpoint holds, to about 400 KiB. A URL that
	// finds no room begins its tries again if the crawl moves.
	maxTried = 16 << 10

	// A crawl remembers that a site has answered until between one and two times
	// maxAnswered others have. That bounds a checkpoint to 256 KiB of them.
	maxAnswered = 16 << 10
)

// history is what a crawl's next holder must know about its failures, so that it neither gives
// up too soon nor waits for ever. Everything is kept under a digest of its name.
type history struct {
	tries                   map[uint64]*wire.Tries   // of pending URLs
	troubles                map[uint64]*wire.Trouble // of hosts
	answered, answeredEarly map[uint64]struct{}      // origins, in two generations
	controls                trouble.Controls

	changes *wire.HostHistory // since the last commit; nil if there are none
}

func digest(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

// newHistory takes the tries that an older head holds, and the log.
func newHistory(tries map[uint64]int32, log []*wire.LogEntry) *history {
	h := &history{tries: map[uint64]*wire.Tries{}, troubles: map[uint64]*wire.Trouble{}, answered: map[uint64]struct{}{}}
	for key, spent := range tries {
		h.tries[key] = &wire.Tries{Spent: spent}
		h.changed().Tries[key] = h.tries[key]
	}
	for _, entry := range log {
		for _, key := range entry.Hosts.GetAnswered() {
			h.addAnswered(key)
		}
		for _, control := range entry.Hosts.GetControls() {
			h.controls.Restore(control)
		}
		for key, record := range entry.Hosts.GetTroubles() {
			h.putTrouble(key, record)
		}
		for key, tries := range entry.Hosts.GetTries() {
			h.putTries(key, tries)
		}
	}
	return h
}

// take returns what a commit has to hold: the changes, or everything for a checkpoint.
func (h *history) take(checkpoint bool) *wire.HostHistory {
	changes := h.changes
	h.changes = nil
	if checkpoint {
		answered := slices.AppendSeq(slices.Collect(maps.Keys(h.answeredEarly)), maps.Keys(h.answered))
		return &wire.HostHistory{Answered: answered, Troubles: maps.Clone(h.troubles), Tries: maps.Clone(h.tries), Controls: h.controls.All()}
	}
	return changes
}

func (h *history) changed() *wire.HostHistory {
	if h.changes == nil {
		h.changes = &wire.HostHistory{Troubles: map[uint64]*wire.Trouble{}, Tries: map[uint64]*wire.Tries{}}
	}
	return h.changes
}

func (h *history) noteAnswer(name string) { h.noteAnswerOf(digest(name)) }

func (h *history) noteAnswerOf(key uint64) {
	if h.addAnswered(key) {
		h.changed().Answered = append(h.changed().Answered, key)
	}
}

// noteControl records a control, unless it is nil.
func (h *history) noteControl(control *wire.Control) {
	if control != nil {
		h.changed().Controls = append(h.changed().Controls, control)
	}
}

func (h *history) addAnswered(key uint64) (added bool) {
	if _, ok := h.answered[key]; ok {
		return false
	}
	if len(h.answered) == maxAnswered {
		h.answeredEarly, h.answered = h.answered, map[uint64]struct{}{}
	}
	h.answered[key] = struct{}{}
	return true
}

func (h *history) hasAnswered(name string) bool {
	key := digest(name)
	_, lately := h.answered[key]
	_, early := h.answeredEarly[key]
	return lately || early
}

// hasForgottenAnswers reports whether so many origins have answered that hasAnswered may be wrong about one.
func (h *history) hasForgottenAnswers() bool { return h.answeredEarly != nil }

// worthKeeping reports whether a host is in trouble, or has shown something in earlier trouble.
func worthKeeping(t *wire.Trouble) bool {
	return t.GapMs > 0 || t.Failures+t.Recovered+t.HeadOutcome > 0
}

// noteTrouble records what is known of a host. An empty record forgets it.
func (h *history) noteTrouble(host string, trouble *wire.Trouble) {
	if key := digest(host); worthKeeping(trouble) || h.troubles[key] != nil {
		h.putTrouble(key, trouble)
		h.changed().Troubles[key] = trouble
	}
}

func (h *history) putTrouble(key uint64, trouble *wire.Trouble) {
	if !worthKeeping(trouble) {
		delete(h.troubles, key)
		return
	}
	h.troubles[key] = trouble
	// An earlier holder may have left hosts that this one never meets, and so never forgets.
	// Only a few are looked at each time, since all may be in trouble. A map's walk begins at a random place.
	looked := 0
	for other, t := range h.troubles {
		if looked++; len(h.troubles) <= 2*maxAnswered || looked > 32 {
			break
		}
		if t.Failures == 0 {
			delete(h.troubles, other)
		}
	}
}

// noteTries records a URL's failures. An empty record forgets it.
func (h *history) noteTries(url string, tries *wire.Tries) { h.noteTriesOf(digest(url), tries) }

func (h *history) noteTriesOf(key uint64, tries *wire.Tries) {
	if h.tries[key] != nil || len(h.tries) < maxTried {
		h.putTries(key, tries)
		h.changed().Tries[key] = tries
	}
}

func (h *history) putTries(key uint64, tries *wire.Tries) {
	if tries.Spent+tries.Refusals+tries.Unrecorded == 0 {
		delete(h.tries, key)
	} else {
		h.tries[key] = tries
	}
}

// triesOf returns nil for a URL that has not failed.
func (h *history) triesOf(url string) *wire.Tries {
	if len(h.tries) == 0 {
		return nil
	}
	return h.tries[digest(url)]
}
