package catalog

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/store"
)

// The first shardLength characters of an id change every 17 minutes. A slash after them keeps a folder store's directories small.
const shardLength = 5

// deletedPrefix begins the names of empty objects: one for each deleted crawl that the ledger has forgotten.
const deletedPrefix = "ended/deleted/"

// A Tombstone tells the folder of a deleted crawl from that of one whose record is lost.
type Tombstone struct {
	ID string
	At time.Time
}

// Name returns that of its object. Names are in the order of ids.
func (t Tombstone) Name() string {
	return fmt.Sprintf("%s%s/%s-%d", deletedPrefix, t.ID[:shardLength], t.ID[shardLength:], t.At.Unix())
}

// Tombstones returns those whose ids lie between two texts, inclusive. An empty text is no bound.
func Tombstones(ctx context.Context, s store.Store, first, last string) (found []Tombstone, _ error) {
	for object, err := range s.List(ctx, deletedPrefix, deletedPrefix+first[:min(len(first), shardLength)]) {
		if err != nil {
			return nil, err
		}
		id, at, _ := strings.Cut(strings.Replace(object.Name[len(deletedPrefix):], "/", "", 1), "-")
		if last != "" && id > last {
			break
		}
		if unix, err := strconv.ParseInt(at, 10, 64); err == nil && IsID(id) && id >= first {
			found = append(found, Tombstone{id, time.Unix(unix, 0)})
		}
	}
	return found, nil
}
