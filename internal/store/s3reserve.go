package store

// A bucket keeps room for the ledger's copy as a folder does (reserve.go), in objects of noise. They are deleted when
// the bucket refuses that copy. A node that finds them gone stores nothing else until it has put all back.
//
// Empty objects say that the bucket has had a reserve, of how many pieces, and that this is whole. The last is
// deleted well before the pieces, so that no upload slips into their room. A full bucket could not take a new object to say so.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// ReservePrefix begins the names of a bucket's reserve.
	ReservePrefix = "reserve/"
	keptMarker    = ReservePrefix + "kept"
	wholeMarker   = ReservePrefix + "whole"
	sizePrefix    = ReservePrefix + "size-"
	pieceBytes    = minReserveBytes
	// spendAfter gives all busy workers the time to be refused too, so that they leave the room alone.
	spendAfter = 2 * time.Second
	// noticeTime lets the uploads be refused that began while the reserve was still whole. It is less than refillEvery.
	noticeTime = time.Second / 2
	// needLasts is how long a refusal counts. The ledger tries a snapshot again well within that.
	needLasts = time.Minute
	// refillEvery is the least time between two tries to put the reserve back, or to see whether it is spent.
	refillEvery, refillTimeout = 2 * time.Second, 30 * time.Second
)

func pieceName(i int64) string { return fmt.Sprintf("%s%03d", ReservePrefix, i) }

// A need is for room for an object that may use the reserve. Smaller ones that still fit do not meet it.
type need struct {
	bytes int64
	since time.Time
}

// A bucketReserve is what one process knows of it.
type bucketReserve struct {
	intact atomic.Bool               // it has been found unspent, and no upload has been refused since
	seenAt atomic.Pointer[time.Time] // when that was last looked up
	needed atomic.Pointer[need]
	pieces atomic.Int64 // that are known to be there
	looks  *hedger
	wanted atomic.Int64 // the most pieces that an upload has called for

	spending singleflight.Group // so that both copies of a snapshot get the room

	busy    sync.Mutex // held to spend it, or to put it back
	triedAt time.Time
	doubted bool // its last try found pieces that were not marked as whole
}

func (s *s3) putExact(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if s.owner.Load() != nil && mayUseReserve(name) {
		return s.putWithReserve(ctx, name, data, size)
	}
	return s.put(ctx, name, data, size)
}

// Put looks at the reserve once for all of an object's names, so that a slow look does not pass for a slow upload.
func (s *s3) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if s.owner.Load() == nil || mayUseReserve(name) {
		return s.aliases.Put(ctx, name, data, size)
	}
	if !s.reserve.intact.Load() {
		if err := s.awaitReserve(ctx); err != nil {
			return fmt.Errorf("put %s: %w", name, err)
		}
		s.reserve.seenAt.Store(new(time.Now()))
		s.reserve.intact.Store(true)
	}
	if at := s.reserve.seenAt.Load(); time.Since(*at) >= refillEvery && s.reserve.seenAt.CompareAndSwap(at, new(time.Now())) {
		defer s.noticeSpending(ctx)()
	}
	err := s.aliases.Put(ctx, name, data, size)
	if errors.Is(err, ErrFull) {
		s.reserve.intact.Store(false)
	}
	return err
}

// noticeSpending is for a node that stores too little to have been refused. It runs beside an upload, so as not to delay it.
// After that upload, await gives it a little more than a hedge needs, which is several times what an upload usually takes.
func (s *s3) noticeSpending(ctx context.Context) (await func()) {
	ctx, cancel := context.WithTimeout(ctx, refillEvery)
	var looking sync.WaitGroup
	looking.Go(func() {
		defer cancel()
		if spent, _ := s.isSpent(ctx); spent {
			s.reserve.intact.Store(false)
		}
	})
	return func() {
		rest := time.AfterFunc(s.uploads.patience()*3/2, cancel)
		defer rest.Stop()
		looking.Wait()
	}
}

// noteRefusal returns for how long room has been needed.
func (r *bucketReserve) noteRefusal(size int64) time.Duration {
	if n := r.needed.Load(); n != nil && time.Since(n.since) < needLasts {
		return time.Since(n.since)
	}
	r.needed.Store(&need{size, time.Now()})
	return 0
}

func (s *s3) putWithReserve(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	r := &s.reserve
	err := s.put(ctx, name, data, size)
	if errors.Is(err, ErrFull) {
		if r.noteRefusal(size) < spendAfter {
			return err
		}
		if _, unspent, _ := r.spending.Do("", func() (any, error) { return nil, s.spendReserve(ctx) }); unspent == nil {
			return s.put(ctx, name, data, size)
		}
	} else if wanted := min(1+reservedSnapshots*size/pieceBytes, maxReserveBytes/pieceBytes); err == nil {
		if n := r.needed.Load(); n != nil && size >= n.bytes {
			r.needed.CompareAndSwap(n, nil)
		}
		for known := r.wanted.Load(); known < wanted && !r.wanted.CompareAndSwap(known, wanted); {
			known = r.wanted.Load()
		}
		if r.pieces.Load() < r.wanted.Load() {
			go func() { _ = s.refillReserve(context.Background()) }() // The next upload tries again.
		}
	}
	return err
}

// spendReserve lists at most once in spendAfter, however many uploads are refused.
func (s *s3) spendReserve(ctx context.Context) error {
	r := &s.reserve
	if !r.busy.TryLock() {
		return ErrFull
	}
	defer r.busy.Unlock()
	defer func() { r.needed.Store(nil); r.triedAt = time.Now() }()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), refillTimeout) // The refusal of another upload may end ctx.
	defer cancel()
	r.pieces.Store(0)
	r.intact.Store(false)
	if err := s.Delete(ctx, wholeMarker); err != nil {
		return err
	}
	time.Sleep(noticeTime)
	for piece, err := range s.List(ctx, ReservePrefix, "") {
		if err == nil && piece.Size > 0 {
			err = s.Delete(ctx, piece.Name)
		}
		if err != nil {
			return err
		}
	}
	return s.Delete(ctx, wholeMarker) // Another node may have been putting it back.
}

func (s *s3) has(ctx context.Context, marker string) (bool, error) {
	_, err := Read(ctx, s, marker)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// isSpent asks the markers. If their disk is slow, it takes the word of a piece that is there: the pieces go half a second after the marker.
func (s *s3) isSpent(ctx context.Context) (bool, error) {
	c := contest{names: []string{wholeMarker, pieceName(0)}, polled: true, settles: func(name string, _ error) bool { return name == wholeMarker }}
	return race(ctx, s.reserve.looks, c, func(ctx context.Context, name string) (bool, error) {
		if name == wholeMarker {
			return s.isMarkedSpent(ctx)
		}
		body, err := s.Get(ctx, name, 0, 0)
		if err != nil {
			return false, err
		}
		return false, body.Close()
	})
}

func (s *s3) isMarkedSpent(ctx context.Context) (bool, error) {
	if whole, err := s.has(ctx, wholeMarker); whole || err != nil {
		return false, err
	} else if kept, err := s.has(ctx, keptMarker); !kept {
		return false, err
	}
	whole, err := s.has(ctx, wholeMarker) // The first reserve may just have been made.
	return !whole && err == nil, err
}

// awaitReserve fails with ErrFull if the reserve has been spent, and cannot be put back.
func (s *s3) awaitReserve(ctx context.Context) error {
	if spent, err := s.isSpent(ctx); !spent {
		return err
	}
	return s.refillReserve(ctx)
}

// surveyReserve returns the names in the reserve, and the most pieces that any node has wanted, this one included.
func (s *s3) surveyReserve(ctx context.Context) (there map[string]bool, pieces int64, _ error) {
	there, pieces = map[string]bool{}, 1
	for object, err := range s.List(ctx, ReservePrefix, "") {
		if err != nil {
			return nil, 0, err
		}
		there[object.Name] = true
		if number, ok := strings.CutPrefix(object.Name, sizePrefix); ok {
			noted, _ := strconv.ParseInt(number, 10, 64) // Any other name counts as zero.
			pieces = max(pieces, min(noted, maxReserveBytes/pieceBytes))
		}
	}
	if wanted := s.reserve.wanted.Load(); wanted > pieces {
		return there, wanted, s.put(ctx, fmt.Sprint(sizePrefix, wanted), bytes.NewReader(nil), 0)
	}
	return there, pieces, nil
}

// refillReserve stores the pieces that are missing.
func (s *s3) refillReserve(ctx context.Context) error {
	r, wanting := &s.reserve, fmt.Errorf("%w: its last room is kept for %s", ErrFull, LedgerPrefix)
	if !r.busy.TryLock() {
		return wanting
	}
	defer r.busy.Unlock()
	if time.Since(r.triedAt) < refillEvery {
		return wanting
	}
	defer func() { r.triedAt = time.Now() }()
	ctx, cancel := context.WithTimeout(ctx, refillTimeout)
	defer cancel()
	there, pieces, err := s.surveyReserve(ctx)
	if err != nil {
		return err
	}
	if r.doubted = !r.doubted && there[keptMarker] && there[pieceName(pieces-1)] && !there[wholeMarker]; r.doubted { // It may be about to be spent.
		return wanting
	}
	for i := range pieces {
		if !there[pieceName(i)] {
			content := make([]byte, pieceBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(content) // It does not fail, and a name must have one content.
			err = s.put(ctx, pieceName(i), bytes.NewReader(content), pieceBytes)
		}
		if err != nil {
			return err
		}
	}
	for _, marker := range []string{wholeMarker, keptMarker} {
		if !there[marker] {
			err = s.put(ctx, marker, bytes.NewReader(nil), 0)
		}
		if err != nil {
			return err
		}
	}
	r.pieces.Store(pieces)
	return nil
}
