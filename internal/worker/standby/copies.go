// Package standby keeps a copy of each long crawl's log on a second worker, so that the crawl
// can change holders while the store is slow or away.
//
// The ledger chooses that worker, in another rack, and prefers it as the next holder. The holder's
// [Sender] gives it each piece of log while the same bytes are on their way to the store. It keeps them among its [Copies].
// Should a third worker get the crawl, and wait for the store, it can [Ask] both for theirs.
//
// A copy decides nothing. The next holder goes by the ledger's head like any other, and takes from the copy only
// bytes that have the place and the checksum which the head names. So a copy that is late, stale or wrong costs a read, and no more.
package standby

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	// A holder calls at least every refreshEvery, and a copy is dropped after copyLifetime without a call.
	refreshEvery = 30 * time.Second
	copyLifetime = 2 * refreshEvery

	// maxCopyBytes is the largest log that is copied. While a checkpoint is committed, the old log and the new one count together.
	maxCopyBytes       = 16 << 20
	pieceOverheadBytes = 256
)

// Copies are those that one worker keeps. When they outgrow their limit the largest go, so
// that no crawl's log displaces a smaller one. The zero value has no room yet, and is ready for concurrent use.
type Copies struct {
	mu                sync.Mutex
	byCrawl           map[string]*logCopy
	bytes, limitBytes int64
}

type logCopy struct {
	token  int64
	heard  time.Time
	pieces []*wire.LogPiece
	bytes  int64
}

// Keep replaces a crawl's copy. It keeps the bytes that it has of the pieces that come without any.
func (c *Copies) Keep(request *wire.CopyRequest) *wire.CopyReply {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.byCrawl[request.Crawl]
	if old == nil {
		old = &logCopy{}
	}
	if request.Token < old.token {
		return &wire.CopyReply{Refused: true}
	}
	reply, next := &wire.CopyReply{}, &logCopy{token: request.Token, heard: time.Now()}
	for _, piece := range request.Pieces {
		if len(piece.Data) == 0 {
			piece = find(old.pieces, piece.Ref)
		}
		if piece == nil {
			reply.Incomplete = true
			continue
		}
		next.pieces, next.bytes = append(next.pieces, piece), next.bytes+int64(len(piece.Data))+pieceOverheadBytes
	}
	if c.byCrawl == nil {
		c.byCrawl = map[string]*logCopy{}
	}
	c.byCrawl[request.Crawl], c.bytes = next, c.bytes-old.bytes+next.bytes
	if next.bytes > maxCopyBytes || len(request.Pieces) == 0 {
		c.dropLocked(request.Crawl)
	}
	c.trimLocked()
	reply.Refused = c.byCrawl[request.Crawl] == nil
	return reply
}

// refresh keeps a holder's own copy from expiring, and returns it.
func (c *Copies) refresh(crawl string, token int64) []*wire.LogPiece {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := c.byCrawl[crawl]
	if kept == nil || kept.token != token {
		return nil
	}
	kept.heard = time.Now()
	return kept.pieces
}

func find(pieces []*wire.LogPiece, ref *wire.Ref) *wire.LogPiece {
	if i := slices.IndexFunc(pieces, func(p *wire.LogPiece) bool { return placeOf(p.Ref) == placeOf(ref) }); i >= 0 {
		return pieces[i]
	}
	return nil
}

// A place is where a piece lies in the store.
type place struct {
	object         string
	offset, length int64
}

func placeOf(ref *wire.Ref) place { return place{ref.GetObject(), ref.GetOffset(), ref.GetLength()} }

// Read returns those pieces of a crawl's copy that a head's log consists of.
func (c *Copies) Read(crawl string, log []*wire.Ref) Pieces {
	var pieces []*wire.LogPiece
	c.mu.Lock()
	if kept := c.byCrawl[crawl]; kept != nil {
		pieces = kept.pieces
	}
	c.mu.Unlock()
	return sound(pieces, log)
}

func sound(pieces []*wire.LogPiece, log []*wire.Ref) (passed Pieces) {
	for _, ref := range log {
		if p := find(pieces, ref); p != nil && int64(len(p.Data)) == ref.Length && pack.Checksum(0, p.Data) == ref.Crc {
			passed = append(passed, p)
		}
	}
	return passed
}

// Ask returns a head's whole log from the first of the workers that its last commit left a copy with, or nil if none has it.
func Ask(ctx context.Context, network rpc.Network, crawl string, head *wire.Head) Pieces {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	log, answers := head.Position.GetLog(), make(chan Pieces, len(head.Copies))
	for _, address := range head.Copies {
		go func() {
			reply, _ := rpc.NewLenderClient(network.Conn(address)).ReadCopy(ctx, &wire.ReadCopyRequest{Crawl: crawl, Log: log})
			answers <- sound(reply.GetPieces(), log)
		}()
	}
	for range head.Copies {
		if pieces := <-answers; len(pieces) == len(log) {
			return pieces
		}
	}
	return nil
}

// Pieces have passed their checksums.
type Pieces []*wire.LogPiece

// At returns the piece that lies at a place in the store, or nil.
func (p Pieces) At(object string, offset, length int64) []byte {
	return find(p, &wire.Ref{Object: object, Offset: offset, Length: length}).GetData()
}

// Size returns the bytes of all copies.
func (c *Copies) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// SetLimit bounds those, and drops the copies that no holder has lately called about.
func (c *Copies) SetLimit(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for crawl, kept := range c.byCrawl {
		if time.Since(kept.heard) > copyLifetime {
			c.dropLocked(crawl)
		}
	}
	c.limitBytes = bytes
	c.trimLocked()
}

func (c *Copies) trimLocked() {
	for c.bytes > c.limitBytes {
		largest, most := "", int64(-1)
		for crawl, kept := range c.byCrawl {
			if kept.bytes > most {
				largest, most = crawl, kept.bytes
			}
		}
		c.dropLocked(largest)
	}
}

func (c *Copies) dropLocked(crawl string) {
	if kept := c.byCrawl[crawl]; kept != nil {
		c.bytes -= kept.bytes
		delete(c.byCrawl, crawl)
	}
}
