package backup

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// verify reads every copy of some objects of the present epoch. It keeps none in memory, since a snapshot is as large as the ledger.
func (s objects) verify(ctx context.Context, data ...object) error {
	return each(ctx, data, func(ctx context.Context, _ int, o object) (err error) {
		for names := o.names(); err == nil && len(names) > 0; names = names[1:] {
			ctx, cancel := withTimeout(ctx, o.size)
			var sound bool
			sound, err = ask(ctx, s.repeats, func(ctx context.Context) (bool, error) { return s.isSound(ctx, o, names[0]) })
			if cancel(); err == nil && !sound {
				err = fmt.Errorf("%s: %w", names[0], pack.ErrDamaged)
			}
		}
		return err
	})
}

// isSound reports whether a copy begins with its object's name, and ends with its checksum.
func (s objects) isSound(ctx context.Context, o object, name string) (bool, error) {
	body, err := s.store.Get(ctx, name, 0, -1)
	if err != nil {
		return false, err
	}
	defer body.Close()
	start, _ := proto.Marshal(&wire.LedgerChanges{Name: o.name()}) // The name is ASCII.
	var sum uint32
	for r := bufio.NewReaderSize(body, requestBytes); ; start = nil {
		part, err := r.Peek(r.Size())
		n := len(part) - crc32.Size
		if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		} else if n < 0 || !bytes.HasPrefix(part, start) {
			return false, nil
		}
		if sum = pack.Checksum(sum, part[:n]); err != nil {
			return sum == binary.LittleEndian.Uint32(part[n:]), nil
		}
		_, _ = r.Discard(n) // They are buffered.
	}
}
