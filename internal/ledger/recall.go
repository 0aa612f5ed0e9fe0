package ledger

import (
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Recall is rules.State.Recall.
func (l *Ledger) Recall(asked *wire.Recollections) *wire.Recollections {
	return view(l, func(s *rules.State) *wire.Recollections { return s.Crawls.Recall(asked) })
}

// LearnForgotten asks another coordinator for some of the backed-up heads that this one lacks, if there are any. The answer may be nil.
func (l *Ledger) LearnForgotten(ask func(*wire.Recollections) *wire.Recollections) {
	if asked := view(l, func(s *rules.State) *wire.Recollections { return s.Crawls.Forgotten() }); len(asked.Crawls) > 0 {
		known := ask(asked)
		l.mirror.Exclusive(func(s *rules.State) { s.Crawls.Learn(known) })
	}
}
