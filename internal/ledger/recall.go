package ledger

import (
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// LearnForgotten asks another coordinator for some of the backed-up heads that this one lacks, if there are any. The answer may be nil.
func (l *Ledger) LearnForgotten(ask func(*wire.Recollections) *wire.Recollections) {
	if asked := View(l, (*rules.Crawls).Forgotten); len(asked.Crawls) > 0 {
		known := ask(asked)
		l.mirror.Exclusive(func(s *rules.State) { s.Crawls.Learn(known) })
	}
}
