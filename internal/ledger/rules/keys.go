package rules

import (
	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// A keyIndex knows when each key of the ledger was last written, whatever its kind.
// Its invariant is that bytes and marks are the sums over stamps.
type keyIndex struct {
	revision int64
	loaded   int64            // the revision since which the State has followed every change
	stamps   map[string]stamp // of every key
	bytes    int64            // of all keys and values
	marks    uint64           // of all keys, summed: see kv.Census

}

func (s *keyIndex) init(*State) {
	*s = keyIndex{
		stamps: map[string]stamp{},
	}
}

func (s *keyIndex) leftover(key string) Leftover { return Leftover{key, s.stamps[key].revision} }

// A stamp is a key's last revision, how often it has been written, and its size with its value.
type stamp struct{ revision, version, bytes int64 }

// note follows a change of any key.
func (s *keyIndex) note(c *change) {
	s.revision = max(s.revision, c.Revision)
	old, digest := s.stamps[c.Key], kv.KeyDigest([]byte(c.Key))
	if c.Version == 0 {
		delete(s.stamps, c.Key)
	} else {
		s.stamps[c.Key] = stamp{c.Revision, c.Version, int64(len(c.Key) + len(c.Value))}
	}
	s.bytes += s.stamps[c.Key].bytes - old.bytes
	s.marks += kv.Mark(digest, s.stamps[c.Key].revision) - kv.Mark(digest, old.revision)
}
