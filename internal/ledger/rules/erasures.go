package rules

// A ledger that is taken back can have a crawl again whose files have been erased. Each restore begins an epoch,
// so in a new epoch no crawl relies on a collection until the leader has looked for such crawls (package upkeep).

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// MayListErased reports whether a collection may list captures whose files have gone, without knowing that they are damaged.
func (s *Collections) MayListErased(collection string) bool {
	_, found := slices.BinarySearch(s.erasures.GetCollections(), collection)
	return found || s.erasures.GetEpoch() != s.backup.epoch()
}

// SetErasureCheck says how far the leader has got.
func (s *Collections) SetErasureCheck(t *Tx, check *wire.ErasureCheck) {
	if t.depend(keyErasures); !proto.Equal(check, s.erasures) {
		t.put(keyErasures, check)
	}
}
