package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// With so many spans unsealed, an import waits. With so many bytes of entries, each step waits for up to sealingPatience.
	maxUnsealedSpans, maxUnsealedEntryBytes = 4000, 3 * archive.MaxEntryBytes
	sealingPatience, sealingPoll            = 10 * time.Second, 250 * time.Millisecond
)

var errNotHeld = errors.New("the import is no longer held under this token")

// A change is what one commit does.
type change struct {
	spans  []*wire.Span // to add to the archive
	edit   func(*wire.Position) error
	ending wire.Ending
	reason string
}

// state returns the import as it was last committed.
func (j *job) state() *wire.Import { return j.head.Load().Position.Import }

// commit makes one change at a time. Each writes a whole log, which has nothing but the unsealed spans.
// After an error no later commit succeeds, since this one may yet land.
func (j *job) commit(ctx context.Context, c change) error {
	if err := j.committing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.committing.Release(1)
	if j.failure == nil && len(c.spans) > 0 {
		j.failure = j.awaitSealing(ctx)
	}
	if j.failure != nil {
		return j.failure
	}
	p := proto.CloneOf(j.head.Load().Position)
	if p.Sequence, p.Import.Problem = p.Sequence+1, ""; c.edit != nil {
		if err := c.edit(p); err != nil {
			return err
		}
	}
	p.SlotUs += j.slotUs.Swap(0)
	size := int64(128 * len(j.unsealed))
	for _, span := range c.spans {
		span.Start, size = p.ArchiveBytes, size+int64(len(span.LooseEntries))
		p.Spans, p.ArchiveBytes, p.EntryBytes = p.Spans+1, p.ArchiveBytes+span.Ref.Length, p.EntryBytes+int64(len(span.LooseEntries))
	}
	result, err := j.lease.Shipper.Ship(ctx, j.Crawl, size, func(w *pack.Writer) *wire.Commit {
		commit := j.newCommit(c.ending, c.reason)
		commit.Position, commit.Generation = p, j.writeLog(w, p, c.spans)
		return commit
	})
	j.failure = j.accept(p, result, err)
	return j.failure
}

func (j *job) newCommit(ending wire.Ending, reason string) *wire.Commit {
	return &wire.Commit{Crawl: j.Crawl, Token: j.Head.Token, Epoch: j.Epoch, Version: j.Version, Ending: ending, Reason: reason}
}

// writeLog returns the oldest generation that the log names for the first time.
func (j *job) writeLog(w *pack.Writer, p *wire.Position, added []*wire.Span) (generation int64) {
	j.unsealed = append(j.unsealed, w.Place(added)...)
	entry := &wire.LogEntry{Sequence: p.Sequence}
	pack.Checkpoint(entry, j.unsealed, j.head.Load().SealedBytes)
	log, _ := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}}) // Its only strings are names of our own.
	p.Log, p.Added = []*wire.Ref{w.Section(log)}, new(wire.Added)
	generation = pack.Generation(p.Log[0].Object)
	p.OldestGeneration, p.NewestGeneration = generation, max(generation, p.NewestGeneration)
	for _, span := range j.unsealed {
		if span.Entries != nil {
			p.OldestGeneration = min(p.OldestGeneration, pack.Generation(span.Entries.Object))
		}
	}
	for _, span := range added {
		if pack.IsExtent(span.Ref.Object) {
			generation = min(generation, pack.Generation(span.Ref.Object))
		}
	}
	return generation
}

func (j *job) accept(p *wire.Position, result *wire.CommitResult, err error) error {
	if err != nil {
		return err
	} else if result.Rejected {
		return fmt.Errorf("%w: %s", errNotHeld, result.Why)
	}
	head := &wire.Head{Position: p, SealedBytes: result.SealedBytes, Gaps: result.Gaps}
	j.head.Store(head)
	j.unsealed = slices.DeleteFunc(j.unsealed, func(span *wire.Span) bool { return pack.IsSealed(head, span.Start) })
	return nil
}

// awaitSealing bounds the log, and the entries that a lookup must hold in memory.
func (j *job) awaitSealing(ctx context.Context) error {
	for began := time.Now(); ; {
		var entryBytes int64
		for _, span := range j.unsealed {
			entryBytes += span.Entries.GetLength()
		}
		if len(j.unsealed) < maxUnsealedSpans && (entryBytes < maxUnsealedEntryBytes || time.Since(began) > sealingPatience) {
			return nil
		}
		wait.Sleep(ctx, sealingPoll)
		result, err := j.lease.Shipper.Commit(ctx, j.newCommit(wire.Ending_KEEP, ""))
		if err := j.accept(j.head.Load().Position, result, err); err != nil {
			return err
		}
	}
}

func (j *job) listName() string {
	return pack.ImportPrefix(j.Crawl) + "list-" + strings.ToLower(rand.Text()[:16])
}

// closeFile enters a file that is done in the list, and warns if it had a problem.
func (j *job) closeFile(ctx context.Context, p *wire.Position, file *wire.ImportFile, code crawl.WarningCode) error {
	file.DoneUnix = time.Now().Unix()
	list, err := imported.ReadList(ctx, j.Store, p.Import)
	if err == nil {
		err = list.Set(ctx, j.listName(), file)
	}
	if err != nil {
		return err
	}
	if file.Problem != "" {
		warn(p, code, file.Name+": "+file.Problem)
	}
	p.Import.DoneBytes += file.Size
	return j.saveList(ctx, p, list)
}

func (j *job) saveList(ctx context.Context, p *wire.Position, list *imported.List) (err error) {
	p.Import.List, err = list.Save(ctx, j.listName())
	p.Import.StoredBytes += list.Written
	return err
}

func warn(p *wire.Position, code crawl.WarningCode, example string) {
	i := slices.IndexFunc(p.Warnings, func(w *wire.Warning) bool { return w.Code == string(code) })
	if i < 0 {
		i, p.Warnings = len(p.Warnings), append(p.Warnings, &wire.Warning{Code: string(code), Example: strings.ToValidUTF8(example[:min(len(example), 512)], "")})
	}
	p.Warnings[i].Count++
}
