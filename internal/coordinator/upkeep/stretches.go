package upkeep

// Several jobs can seal one crawl at once. Each claims a stretch of the archive, and takes the records that begin in it.
// So neighbours meet exactly whatever heads they were given, and a job can begin whenever a stretch has filled.
// The ledger takes files only in order, so a job whose files are ready waits for those before it.

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/wire"
)

// A claim is one job, and for a stretch it lasts until the ledger is seen to have its files, or to lack them.
type claim struct {
	backlog      *backlog
	from, to     int64 // to is zero for a job that must be its backlog's only one
	isAhead      bool  // it began before its turn
	began, ended time.Time
}

// dueSpans is how many unsealed spans are worth a file. Each costs a read, and a sealer that yields to
// a busy store may make only 25 in a second. Parts bring so many that their files must take less time.
func (c *backlog) dueSpans() int64 {
	if c.Head.Divided {
		return sealSpans / 2
	}
	return sealSpans
}

// digestsAt returns those of the archive up to an offset, if a file ends there that knows them.
func (c *backlog) digestsAt(offset int64) *wire.Digests {
	if i := slices.IndexFunc(c.Files, func(f *wire.SealedFile) bool { return f.Start+f.Length == offset }); i >= 0 {
		return c.Files[i].Digests
	}
	return nil
}

// hasStretches is false while a crawl's files are sealed one by one, so that each can carry on the digests of the
// whole WARC. That spares its downloads from reading it twice. One sealer keeps up with one holder, but not with many parts.
func (c *backlog) hasStretches() bool {
	if c.merge != nil || c.unsealed() == 0 {
		return false
	}
	return c.Head.Divided || c.Head.SealedBytes > 0 && c.digestsAt(c.Head.SealedBytes) == nil
}

// fileBytes is the size at which the next files end.
func (c *backlog) fileBytes(p Policy) int64 {
	return max(p.SealBytes>>c.shrunk, min(p.SealBytes, archive.SafeFileBytes))
}

// stretchBytes is about what makes one file. A wrong guess only costs a job a second file.
func (c *backlog) stretchBytes(p Policy) int64 {
	head := c.Head
	perSpan := float64(c.unsealed()) / float64(max(head.Position.Spans-head.SealedSpans, 1))
	lately := head.Position.ArchiveBytes - c.earlierMark.GetArchiveBytes()
	perEntryByte := float64(lately) / float64(max(head.Position.EntryBytes-c.earlierMark.GetEntryBytes(), 1))
	length := min(float64(c.fileBytes(p)), perSpan*float64(c.dueSpans()), perEntryByte*archive.MaxEntryBytes*7/8)
	return int64(max(length, perSpan, 1)) // No file is less than a span.
}

// forgetEnded drops the claims that have ended, once a head that was read after a time has reached them.
// If that head lacks their files, their stretches are free again.
func (c *backlog) forgetEnded(read time.Time) {
	c.claims = slices.DeleteFunc(c.claims, func(cl *claim) bool {
		return !cl.ended.IsZero() && cl.ended.Before(read) && cl.from <= c.Head.SealedBytes
	})
}

// nextStretch returns the first that is neither sealed nor claimed, and whether waiting would not make it longer.
func (c *backlog) nextStretch(p Policy) (from, to int64, isFull bool) {
	from, length := c.Head.SealedBytes, c.stretchBytes(p)
	for _, cl := range c.claims {
		switch free := cl.from - from; {
		case free >= length+length/2:
			return from, from + length, true
		case free > 0: // A failed job has left it.
			return from, cl.from, true
		}
		from = max(from, cl.to)
	}
	end := c.Head.Position.ArchiveBytes
	return from, min(from+length, end), from+length <= end
}

// isItsTurn reports whether no job stands in the way of one whose result the ledger would take at once.
func (c *backlog) isItsTurn() bool {
	if !c.hasStretches() {
		return len(c.claims) == 0
	}
	sealed := c.Head.SealedBytes
	return !slices.ContainsFunc(c.claims, func(cl *claim) bool { return cl.to == 0 || cl.from <= sealed && sealed < cl.to })
}

// isAwaited reports whether the next file is due for the sake of a later one.
func (c *backlog) isAwaited() bool {
	return len(c.claims) > 0 && c.claims[len(c.claims)-1].from > c.Head.SealedBytes
}

// mayGoAhead reports whether a further job could make a full file meanwhile. After a failure, the next file must succeed first.
func (c *backlog) mayGoAhead(p Policy) bool {
	isAlone := func(cl *claim) bool { return cl.to == 0 }
	if c.failures > 0 || !c.hasStretches() || c.isItsTurn() || slices.ContainsFunc(c.claims, isAlone) {
		return false
	}
	_, _, isFull := c.nextStretch(p)
	return isFull
}

// claim notes a job that begins.
func (c *backlog) claim(job *wire.Job) *claim {
	cl := &claim{backlog: c, from: job.From, to: job.To, isAhead: archive.IsAhead(job), began: time.Now()}
	c.claims = append(c.claims, cl)
	slices.SortStableFunc(c.claims, func(a, b *claim) int { return cmp.Compare(a.from, b.from) })
	return cl
}
