package archive

// Whoever meets damage in an archive tells the source of its manifest. The ledger keeps the
// place, so that the crawl has a warning, until the leader finds it sound again.

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// damagePatience is how long a reader tries before it believes in damage. Until then the
	// bytes may merely have moved, since a Source can keep its answer for a second.
	damagePatience = 2 * time.Second
	// reportTimeout keeps a ledger that is away from delaying the reader's own failure.
	reportTimeout = 2 * time.Second
)

// ErrIndexDamaged comes with damage to a table. The next call makes that again from the records.
var ErrIndexDamaged = errors.New("an index is damaged")

func isDamage(err error) bool { return pack.IsDamage(err) }

// DamageMark names an empty object, which says that a Reader has met damage in a crawl. No new revisit then names an original there.
func DamageMark(crawl string) string { return Folder(crawl) + "damaged" }

// IsOfAnother reports whether an object lies in the folder of a different crawl.
func IsOfAnother(crawl, object string) bool {
	return strings.HasPrefix(object, Prefix) && !strings.HasPrefix(object, Folder(crawl))
}

// IsLateTable reports whether an object belongs to a table that was made after its file was sealed.
func IsLateTable(object string) bool { return strings.Contains(object, ".index-") }

// A doubt is damage that the attempts at one read have met.
type doubt struct {
	object         string
	began, noticed time.Time // the first attempt that met it
}

// isSettled takes the error of an attempt, and reports whether that is damage which further ones would not get past.
func (d *doubt) isSettled(began time.Time, err error) bool {
	damage, ok := errors.AsType[*pack.Damage](err)
	if !ok {
		return false
	}
	if damage.Place.Object != d.object {
		*d = doubt{damage.Place.Object, began, time.Now()}
	}
	if errors.Is(err, pack.ErrDamaged) { // One attempt may have read it many times.
		return time.Since(d.began) > damagePatience
	}
	return began.Sub(d.noticed) > damagePatience
}

// A DamageReporter is told where one crawl's archive is damaged. It may be nil.
type DamageReporter func(ctx context.Context, place *wire.Ref)

// Check reports the damage that an error tells of, if any, and returns the error.
// It does so even if ctx has ended, as it has for a client that got tired of waiting.
func (report DamageReporter) Check(ctx context.Context, err error) error {
	if damage, ok := errors.AsType[*pack.Damage](err); ok && report != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
		defer cancel()
		report(ctx, damage.Place)
	}
	return err
}

// IsSound reports whether a place that was reported as damaged can be read now.
func IsSound(ctx context.Context, s store.Store, place *wire.Ref) bool {
	mayBeInfo := place.Offset == 0 && strings.HasSuffix(place.Object, ".warc.gz") // A file's warcinfo record has only gzip's checksum.
	return pack.IsSound(ctx, s, place) || mayBeInfo && readMember(ctx, s, place.Object, 0, make([]byte, place.Length), isInfoOf(place.Object)) == nil
}
