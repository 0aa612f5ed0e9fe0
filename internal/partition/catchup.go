package partition

import (
	"slices"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxLostCommits is how many commits a restored ledger may lack. It lacks only what the store had not
// backed up, which is seldom more than one, since a store that is away takes no commit either.
const maxLostCommits = 32

// CatchUp takes the head that a new epoch of the ledger has under the partition's token. It reports
// whether the partition can go on from it. If the head lacks commits, it also returns the one that must first bring it up.
// Only the goroutine that commits may call it.
func (p *Partition) CatchUp(head *wire.Head) (_ *wire.Commit, ok bool) {
	l := p.commitLog.log
	lost := l.position.GetSequence() - head.Position.GetSequence()
	switch {
	case head.SealedBytes < l.sealedBytes && !failpoint.On("ignore-lost-seal"), len(head.Gaps) > 0:
		return nil, false // The log may have forgotten spans for the sake of a file that the ledger has lost.
	case lost <= 0:
		return nil, true // If it is ahead, it has the commit that is on its way.
	case lost > int64(len(l.generations)):
		return nil, false
	}
	oldest := slices.Min(l.generations[len(l.generations)-int(lost):])
	return &wire.Commit{Crawl: p.crawl, Token: p.token, Position: l.position, Generation: oldest, CatchesUp: true}, true
}

// noteGeneration remembers that of a commit, so that the ledger can tell whether the commit's objects may have been collected.
func (l *log) noteGeneration(commit *wire.Commit) {
	if len(l.generations) == maxLostCommits {
		l.generations = slices.Delete(l.generations, 0, 1)
	}
	l.generations = append(l.generations, commit.Generation)
}
