package segment

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

const (
	// cardRowBytes is where a row of cards ends. It may end only between versions.
	cardRowBytes = 32 << 10
	// A large segment's cards are read in stretches of so many versions, side by side.
	cardsPerStretch, parallelStretches = 1 << 15, 32
)

// Cards have the little that a search must know of every version that matches, so that it reads no other row to count
// a million hits. They take 13 bytes for a version and 12 for a capture. Nobody may change them once they are read.
type Cards struct {
	// These are by version.
	IDs   []uint64
	Kinds []Kind
	ends  []uint32 // of its captures

	// These are by capture.
	portions []uint32
	millis   []int64
}

// Captures returns the portions and the times of a version's captures, in Unix milliseconds, the oldest first.
func (c *Cards) Captures(version int) (portions []uint32, millis []int64) {
	start, end := uint32(0), c.ends[version]
	if version > 0 {
		start = c.ends[version-1]
	}
	return c.portions[start:end], c.millis[start:end]
}

// CardBytes is the memory that the cards of so many versions and captures take.
func CardBytes(versions, captures int64) int64 { return 13*versions + 12*captures }

func (c *Cards) addVersion(id uint64, kind Kind) {
	c.IDs, c.Kinds, c.ends = append(c.IDs, id), append(c.Kinds, kind), append(c.ends, 0)
}

// addCapture takes them in the order of their versions, each of which has at least one.
func (c *Cards) addCapture(version, portion int, millis int64) {
	c.portions, c.millis = append(c.portions, uint32(portion)), append(c.millis, millis)
	c.ends[version] = uint32(len(c.millis))
}

// rows are Rows. A card is the id, the kind, the number of captures, and each one's portion and time since the one before.
func (c *Cards) rows(yield func([]index.Row, error) bool) {
	var value []byte
	first, before := 0, int64(0)
	for version, id := range c.IDs {
		portions, millis := c.Captures(version)
		value = binary.AppendUvarint(append(binary.BigEndian.AppendUint64(value, id), byte(c.Kinds[version])), uint64(len(portions)))
		for i, portion := range portions {
			value, before = binary.AppendVarint(binary.AppendUvarint(value, uint64(portion)), millis[i]-before), millis[i]
		}
		if len(value) >= cardRowBytes || version == len(c.IDs)-1 {
			if !yield([]index.Row{{Key: index.NumberKey(cardRows, int64(first)), Value: string(value)}}, nil) {
				return
			}
			value, first, before = value[:0], version+1, 0
		}
	}
}

// addRow takes the next row, which has passed a checksum.
func (c *Cards) addRow(value []byte) {
	for millis := int64(0); len(value) > 0; {
		c.addVersion(binary.BigEndian.Uint64(value), Kind(value[8]))
		captures, n := binary.Uvarint(value[9:])
		value = value[9+n:]
		for range captures {
			portion, n := binary.Uvarint(value)
			later, m := binary.Varint(value[n:])
			value, millis = value[n+m:], millis+later
			c.addCapture(len(c.IDs)-1, int(portion), millis)
		}
	}
}

type cardsKey string

// Cards returns those of all the segment's versions.
func (r Reader) Cards(ctx context.Context) (*Cards, error) {
	if c, known := r.Cache.Get(cardsKey(r.Name)).(*Cards); known {
		return c, nil
	}
	versions, captures := r.Segment.Versions, r.Segment.Captures
	rows, err := r.allRows(ctx, cardRows)
	if err != nil {
		return nil, err
	}
	c := &Cards{make([]uint64, 0, versions), make([]Kind, 0, versions), make([]uint32, 0, versions), make([]uint32, 0, captures), make([]int64, 0, captures)}
	for _, row := range rows {
		c.addRow([]byte(row.Value))
	}
	r.Cache.Put(cardsKey(r.Name), c, CardBytes(versions, captures))
	return c, nil
}

// allRows returns those of a kind whose keys are numbers below that of the versions.
func (r Reader) allRows(ctx context.Context, kind string) ([]index.Row, error) {
	stretches := make([][]index.Row, (r.Segment.Versions+cardsPerStretch-1)/cardsPerStretch)
	err := r.inStretches(ctx, kind, func(stretch int, row index.Row) { stretches[stretch] = append(stretches[stretch], row) })
	return slices.Concat(stretches...), err
}

// inStretches calls see with each such row, from a goroutine for each stretch.
func (r Reader) inStretches(ctx context.Context, kind string, see func(stretch int, row index.Row)) error {
	reads, ctx := contain.WithContext(ctx)
	reads.SetLimit(parallelStretches)
	for from := int64(0); from < r.Segment.Versions; from += cardsPerStretch {
		reads.Go(func() error {
			for row, err := range index.Each(r.rows(ctx, index.NumberKey(kind, from))) {
				if err != nil || index.Number(row.Key) >= from+cardsPerStretch {
					return err
				}
				see(int(from/cardsPerStretch), row)
			}
			return nil
		})
	}
	return reads.Wait()
}
