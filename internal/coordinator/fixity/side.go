package fixity

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	rereads, rereadPause = 7, 20 * time.Millisecond
	// writesAtOnce bounds memory: each holds two pieces.
	writesAtOnce = 16
)

// A side is the store, or the replica.
type side struct {
	store.Store
	answers func(context.Context) error
	writes  *semaphore.Weighted
	// An object is written under one of these, or the repairs of two files that share it could undo each other.
	locks [256]*semaphore.Weighted
}

func newSide(s store.Store, answers func(context.Context) error) *side {
	made := &side{Store: s, answers: answers, writes: semaphore.NewWeighted(writesAtOnce)}
	for i := range made.locks {
		made.locks[i] = semaphore.NewWeighted(1)
	}
	return made
}

func (s *side) alone(ctx context.Context, name string, write func() error) error {
	for _, held := range []*semaphore.Weighted{s.locks[uint8(pack.Checksum(0, []byte(name)))], s.writes} {
		if err := held.Acquire(ctx, 1); err != nil {
			return err
		}
		defer held.Release(1)
	}
	return write()
}

// A doubt is what one reading has found wrong with an object.
type doubt struct {
	suspects     archive.Object // the pieces that it has not found sound, for whatever reason
	absent, long bool
	withheld     bool  // it cannot be read for now, as in cold storage, and is listed with its size
	size         int64 // that it is listed with, if it is withheld
	unknown      error // why it is not known whether a withheld object is listed
}

// scan reads an object with one request. It copies what it reads to whole.
func (s *side) scan(ctx context.Context, o archive.Object, pace func(bytes int64), whole io.Writer) (d doubt) {
	pace(requestBytes)
	at, length := o[0].Offset, o.End()-o[0].Offset
	if o[len(o)-1].Last {
		length = -1
	}
	body, err := s.Get(ctx, o.Name(), at, length)
	if store.IsWithheld(err) {
		size, err := store.ListedSize(ctx, s, o.Name())
		if err == nil && (size == o.End() || size > o.End() && length >= 0) {
			return doubt{withheld: true, size: size}
		}
		return doubt{suspects: o, absent: errors.Is(err, store.ErrNotFound), unknown: unlessAbsent(err)}
	} else if err != nil {
		return doubt{suspects: o, absent: errors.Is(err, store.ErrNotFound)}
	}
	defer body.Close()
	r, sum := bufio.NewReaderSize(io.TeeReader(body, whole), int(min(o.End()-at, 256<<10))), crc32.New(crc32.MakeTable(crc32.Castagnoli))
	for i, p := range o {
		pace(p.Length)
		sum.Reset()
		_, err := r.Discard(int(p.Offset - at))
		var info []byte
		if at = p.Offset + p.Length; err == nil && p.Info {
			info, err = io.ReadAll(io.LimitReader(r, p.Length))
		} else if err == nil {
			_, err = io.CopyN(sum, r, p.Length)
		}
		if err != nil {
			return doubt{suspects: append(d.suspects, o[i:]...)}
		} else if p.Info && !p.IsSound(info) || !p.Info && sum.Sum32() != p.Crc {
			d.suspects = append(d.suspects, p)
		}
	}
	_, err = r.ReadByte()
	d.long = err == nil
	return d
}

func (s *side) get(ctx context.Context, ref *wire.Ref) ([]byte, error) {
	body, err := s.Get(ctx, ref.Object, ref.Offset, ref.Length)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, ref.Length)
	_, err = io.ReadFull(body, data)
	return data, err
}

func unlessAbsent(err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return err
}

func isLacking(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, io.ErrUnexpectedEOF)
}

// insist returns a piece, or its *pack.Damage, or another error if the fault may lie on the way.
// A bad sector gives only errors, so a piece that cannot be read from a side that answers counts as damaged.
func (s *side) insist(ctx context.Context, p archive.Piece) ([]byte, error) {
	wrong := map[uint32]bool{}
	for try := 0; ; try++ {
		data, err := s.get(ctx, p.Ref)
		switch {
		case err == nil && p.IsSound(data):
			return data, nil
		case err == nil:
			wrong[pack.Checksum(0, data)], err = true, errors.New("its checksum is wrong")
		case store.IsWithheld(err):
			return nil, s.judgeWithheld(ctx, p, err)
		case !isLacking(err) && s.answers(ctx) != nil:
			return nil, err
		}
		if len(wrong) > 1 && try == rereads {
			return nil, fmt.Errorf("%s: %w", p.Object, pack.ErrGarbled)
		} else if try == rereads || errors.Is(err, store.ErrNotFound) {
			return nil, &pack.Damage{Place: p.Ref, Cause: fmt.Errorf("%w: %w", pack.ErrDamaged, err)}
		} else if !wait.Sleep(ctx, wait.Backoff(try, rereadPause, time.Minute)) {
			return nil, ctx.Err()
		}
	}
}

// judgeWithheld takes the refusal of a piece, and returns it unless the listing shows that the piece is lost.
func (s *side) judgeWithheld(ctx context.Context, p archive.Piece, refusal error) error {
	size, err := store.ListedSize(ctx, s, p.Object)
	if unlessAbsent(err) != nil {
		return err
	} else if size < p.Offset+p.Length {
		return &pack.Damage{Place: p.Ref, Cause: fmt.Errorf("%w: it is listed with %d bytes", pack.ErrDamaged, size)}
	}
	return refusal
}

// size returns that of an object, but no less than its pieces need.
func (s *side) size(ctx context.Context, o archive.Object) (int64, error) {
	body, err := s.Get(ctx, o.Name(), o.End()-1, -1)
	if isLacking(err) {
		return o.End(), nil
	} else if store.IsWithheld(err) {
		size, err := store.ListedSize(ctx, s, o.Name())
		return max(size, o.End()), err
	} else if err != nil {
		return 0, err
	}
	defer body.Close()
	n, err := io.Copy(io.Discard, body)
	return o.End() + max(0, n-1), err
}

func (s *side) names(ctx context.Context, prefix string) (names []string, _ error) {
	for object, err := range s.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		names = append(names, object.Name)
	}
	return names, nil
}

func (s *side) deleteAll(ctx context.Context, names []string) error {
	deletes := store.NewGroup(ctx)
	for _, name := range names {
		deletes.Go(func(ctx context.Context) error { return s.Delete(ctx, name) })
	}
	return deletes.Wait()
}
