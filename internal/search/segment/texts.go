package segment

import (
	"context"
	"slices"
	"sync"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

// Texts spares a download the search for the texts that some segments have already. It is safe for concurrent use.
// A download must not fail with the index, so after its first error Texts knows none.
type Texts struct {
	segments []Reader

	mu      sync.Mutex
	byCrawl map[string][]heldPortion
	failed  bool
}

type heldPortion struct {
	*wire.Portion
	in Reader
}

// NewTexts returns Texts that have read nothing yet.
func NewTexts(segments []Reader) *Texts {
	return &Texts{segments: segments, byCrawl: map[string][]heldPortion{}}
}

// Of returns the text of one of a crawl's entries, and whether it is known.
func (t *Texts) Of(ctx context.Context, crawl string, e *index.Entry) (text string, known bool) {
	portions, err := t.portionsOf(ctx, crawl)
	if i := slices.IndexFunc(portions, func(p heldPortion) bool { return p.From < e.End() && e.End() <= p.Until }); i >= 0 {
		var version int
		if version, known, err = portions[i].in.VersionAt(ctx, crawl, e); known {
			text, err = portions[i].in.Text(ctx, version)
		}
	}
	if err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.failed = true
	}
	return text, known && err == nil
}

func (t *Texts) portionsOf(ctx context.Context, crawl string) ([]heldPortion, error) {
	t.mu.Lock()
	held, known := t.byCrawl[crawl]
	failed := t.failed
	t.mu.Unlock()
	if failed {
		return nil, nil
	} else if known {
		return held, nil
	}
	for _, s := range t.segments {
		portions, err := s.Portions(ctx)
		if err != nil {
			return nil, err
		}
		for _, p := range portions {
			if p.Crawl == crawl {
				held = append(held, heldPortion{p, s})
			}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byCrawl[crawl] = held
	return held, nil
}
