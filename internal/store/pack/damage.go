package pack

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrDamaged means that stored bytes are not what was written, however often they are read.
var ErrDamaged = errors.New("damaged")

// IsDamage reports whether an error says that an object is damaged or missing.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrNotFound)
}

// Damage is such an error together with its place, so that the place can be looked at again.
type Damage struct {
	Place *wire.Ref
	Cause error
}

func (d *Damage) Error() string {
	return fmt.Sprintf("%s at %d: %v", d.Place.Object, d.Place.Offset, d.Cause)
}

func (d *Damage) Unwrap() error { return d.Cause }

// IsSound reports whether one read of a section passes its checksum.
func IsSound(ctx context.Context, s store.Store, ref *wire.Ref) bool {
	if ref.Length <= 0 || ref.Length > maxSectionBytes {
		return false
	}
	crc, err := readOnce(ctx, s, ref, [][]byte{make([]byte, ref.Length)})
	return err == nil && crc == ref.Crc
}
