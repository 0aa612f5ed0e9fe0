package rules

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// A kind is all that the ledger must know of the keys that begin with one prefix. The part that owns the keys declares it.
// The zero kind is for the keys of a newer release, which are copied to the store and otherwise ignored.
type kind struct {
	prefix string // up to the first slash, and with it
	// local keys mean something only to the raft group that wrote them, and are not copied to the store.
	local bool
	// awaited says that a user is likely to be waiting for the store to have a change.
	awaited bool
	// value returns an empty message to decode a value into. It is nil if the values are no messages.
	value func() proto.Message
	// spec returns the crawl's spec that a value holds, as JSON, so that it is decoded before the State is locked. It may be nil.
	spec func(*change) (encoded []byte, ok bool)
	// apply moves the State past a change. It is nil if all that matters is when a key was written.
	apply func(*State, *change)
	// alters says whose key a user writes, and which narrowed answers show that (unconfirmed.go). If it is nil, they all do.
	// Its first subject also names the thing in the audit trail.
	alters func(*State, write) Shown
}

// kinds has those of all parts, by prefix. It never changes.
var kinds = byPrefix(slices.Concat(
	requestKinds, backupKinds, clockKinds,
	crawlKinds, queueKinds, workerKinds, hostKinds, seedListKinds, scheduleKinds, siteKinds,
	collectionKinds, catalogKinds, storageKinds, checkKinds, segmentKinds,
	accountKinds, secretKinds, webhookKinds, usageKinds, auditKinds,
))

func byPrefix(all []kind) map[string]kind {
	table := make(map[string]kind, len(all))
	for _, k := range all {
		if _, taken := table[k.prefix]; taken || kindOf(k.prefix) != k.prefix {
			panic("rules: a prefix must be declared once, and end at its first slash: " + k.prefix)
		}
		table[k.prefix] = k
	}
	return table
}

// message is the value of a kind whose values are of type M.
func message[M any, Pointer interface {
	*M
	proto.Message
}]() proto.Message {
	return Pointer(new(M))
}

// kindOf returns a key's prefix.
func kindOf(key string) string { return key[:strings.IndexByte(key, '/')+1] }

// Durable reports whether a key is copied to the store.
func Durable(key string) bool { return !kinds[kindOf(key)].local }

// Awaited reports whether a user is likely to be waiting for the store to have a change to this key.
func Awaited(key string) bool { return kinds[kindOf(key)].awaited }

// A change is an entry with its value decoded, ready for the mirror.
type change struct {
	kv.Entry
	kind, name string        // the key is kind + name
	message    proto.Message // nil if the key is empty, unknown or deleted
	spec       crawl.Spec    // of a crawl's record, or of its own key
	now        time.Time     // when it is applied
}

func decode(entries []kv.Entry) ([]change, error) {
	changes := make([]change, len(entries))
	for i, e := range entries {
		prefix := kindOf(e.Key)
		changes[i] = change{Entry: e, kind: prefix, name: e.Key[len(prefix):]}
		if e.Version == 0 {
			continue
		}
		if err := kinds[prefix].decode(&changes[i]); err != nil {
			return nil, fmt.Errorf("decode key %s: %w", e.Key, err)
		}
	}
	return changes, nil
}

func (k kind) decode(c *change) error {
	if k.value != nil {
		c.message = k.value()
		if err := proto.Unmarshal(c.Value, c.message); err != nil {
			return err
		}
	}
	if k.spec != nil {
		if encoded, ok := k.spec(c); ok {
			return json.Unmarshal(encoded, &c.spec)
		}
	}
	return nil
}
