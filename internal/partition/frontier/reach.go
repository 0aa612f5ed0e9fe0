package frontier

// A seen tree that the cache cannot hold is read in pieces, and each link pays for a little reading. Where links lie close
// together, as do those of the window's hosts, they pay for their pieces and are checked at once. The others are out of reach,
// and are filed: see filed.go. So what a batch reads follows its links, and not the tree.

import (
	"cmp"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// An urgency says how long a probe's answer can wait.
type urgency uint8

const (
	atOnce urgency = iota // it is never out of reach
	soon                  // an embed, or the target of a redirect
	whenever
)

// A link pays for reading linkPayBytes, and an urgent one for a piece of keys.
const linkPayBytes = 1 << 10

// fewPieces are read whoever pays, so that the links of a quiet crawl do not wait.
const fewPieces = 64

func (u urgency) payBytes() int64 {
	if u == whenever {
		return linkPayBytes
	}
	return pieceBytes
}

func (l link) urgency() urgency {
	switch {
	case l.kind != toFollow && l.kind != foundAgain && l.kind != tooDeep && !l.kind.isMark(), l.hasRoutes():
		return atOnce
	case l.own || l.Hop == crawl.HopLink || l.kind == tooDeep:
		return whenever
	}
	return soon
}

// A reach bounds what a search of a large tree downloads, first of indexes and then of blocks.
type reach struct {
	indexPieces, blockPieces int

	prepaid bool        // it serves the first probes, and not those that pay best
	beyond  func(probe) // hears of those that it does not serve; nil if all are needed at once
}

// A need is a span that some probes cannot be answered without.
type need struct {
	span
	probes   []probe
	pieces   int // that the cache lacks
	payBytes int64
	atOnce   bool
}

// prepare downloads what is within reach, and returns the probes that this will answer.
func (r *reach) prepare(j *job, runs tree, probes []probe) ([]probe, error) {
	for round, most := range [...]int{r.indexPieces, r.blockPieces} {
		parts, err := j.divide(runs, probes)
		if err != nil {
			return nil, err
		}
		var needs []need
		var x index
		for _, p := range parts {
			if round == 0 {
				needs = j.appendNeed(needs, p.object.span(p.index), p.probes, whenever)
				continue
			}
			if j.pool.cache.find(j, p.object.whole(), nil) != nil {
				continue
			}
			if x, err = j.read(x, p.object, p.index); err != nil {
				return nil, err
			}
			needs = j.appendBlockNeeds(needs, p, x)
		}
		if err := j.download(r.choose(needs, most)...); err != nil {
			return nil, err
		}
		probes = slices.DeleteFunc(probes, probe.isAnswered)
	}
	return probes, nil
}

// appendBlockNeeds appends one for the probes that begin in each piece of a table.
func (j *job) appendBlockNeeds(needs []need, p tableSearch, x index) []need {
	for probes := p.probes; len(probes) > 0; {
		n := inOnePiece(x, probes)
		blocks := p.object.span(x.extent(x.find(probes[0].least())))
		blocks.end = p.object.span(x.extent(x.find(probes[n-1].most()))).end
		needs, probes = j.appendNeed(needs, blocks, probes[:n], soon), probes[n:]
	}
	return needs
}

// inOnePiece counts the probes that begin in the same piece as the first. Those of one URL stay together.
func inOnePiece(x index, probes []probe) int {
	first := x.find(probes[0].least())
	for b := first + 1; b < x.blocks(); b++ {
		if x.extent(b).offset/pieceBytes != x.extent(first).offset/pieceBytes {
			return firstAtLeast(probes, x.first(b))
		}
	}
	return len(probes)
}

// appendNeed lets no probe pay more than one of some urgency.
func (j *job) appendNeed(needs []need, s span, probes []probe, most urgency) []need {
	var room [4]span
	n := need{span: s, probes: probes, pieces: len(j.pool.cache.lacks(room[:0], j, s))}
	if n.pieces == 0 {
		return needs
	}
	for _, p := range probes {
		n.payBytes += max(p.urgency, most).payBytes()
		n.atOnce = n.atOnce || p.urgency == atOnce
	}
	if len(needs)%blockLinks == 0 {
		j.pace()
	}
	return append(needs, n)
}

// choose returns the spans to download, and gives up the probes of the other needs.
func (r *reach) choose(needs []need, mostPieces int) (chosen []span) {
	all := 0
	for _, n := range needs {
		all += n.pieces
	}
	few := all <= min(fewPieces, mostPieces)
	var paid []*need
	for i := range needs {
		switch n := &needs[i]; {
		case n.atOnce || few:
			chosen = append(chosen, n.span)
		case r.prepaid || n.payBytes >= int64(n.pieces)*pieceBytes:
			paid = append(paid, n)
		default:
			r.giveUp(n)
		}
	}
	slices.SortFunc(paid, func(a, b *need) int {
		// Ties go by key, so that the same probes are served in every run.
		order := cmp.Or(cmp.Compare(a.probes[0].hi, b.probes[0].hi), cmp.Compare(a.probes[0].lo, b.probes[0].lo))
		if r.prepaid {
			return order
		}
		return cmp.Or(cmp.Compare(b.payBytes*int64(a.pieces), a.payBytes*int64(b.pieces)), order)
	})
	left := mostPieces
	for _, n := range paid {
		if left -= n.pieces; left >= 0 {
			chosen = append(chosen, n.span)
		} else {
			r.giveUp(n)
		}
	}
	return chosen
}

func (r *reach) giveUp(n *need) {
	for i, p := range n.probes {
		if !p.isAnswered() {
			r.beyond(p)
			n.probes[i].position = answered
		}
	}
}
