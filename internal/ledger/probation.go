package ledger

// If both copies of one of the ledger's objects in the store are lost, a restore must give up all changes from there on,
// as far back as the snapshot before the last. So garbage is deleted only once that one has the change that made it garbage.

import (
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Mark stands for all that this coordinator knows now.
func (l *Ledger) Mark() rules.Mark {
	mark, _ := View2(l, (*rules.Backup).LastChange)
	return mark
}

// A Probation holds garbage back, for one term. Its zero value is ready, and is not safe for concurrent use.
type Probation struct{ found map[string]rules.Mark }

// Passed takes the names of all that is garbage now, and returns those that no state of the ledger in the store needs any more.
func (p *Probation) Passed(l *Ledger, garbage []string) map[string]bool {
	now, found, passed := l.Mark(), make(map[string]rules.Mark, len(garbage)), map[string]bool{}
	for _, name := range garbage {
		mark, known := p.found[name]
		if !known {
			mark = now
		}
		if found[name] = mark; Ask(l, (*rules.Backup).IsFirm, mark) {
			passed[name] = true
		}
	}
	p.found = found
	return passed
}

// Restart is for a name that has come to stand for more garbage.
func (p *Probation) Restart(name string) { delete(p.found, name) }
