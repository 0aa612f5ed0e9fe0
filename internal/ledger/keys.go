package ledger

import (
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// The ledger's keys, or what they begin with, and their values.
const (
	// Whatever writes a crawl's record also writes its head, so one condition,
	// on the head, covers both.
	keyCrawl   = "crawl/"   // + crawl: wire.CrawlRecord
	keyHead    = "head/"    // + crawl: wire.Head
	keySeeds   = "seeds/"   // + crawl: wire.Seeds
	keyFile    = "file/"    // + crawl/start: wire.SealedFile
	keyRequest = "request/" // + digest of tenant and idempotency key: wire.RequestRecord
	keyDeleted = "deleted/" // + crawl: wire.Deletion
	keyTenant  = "tenant/"  // + name: wire.TenantRecord
	keyHost    = "host/"    // + host: wire.HostRecord
	keyNote    = "note/"    // + host: wire.HostNote

	// Renewals write a key of their own, so that they conflict with nothing but
	// the reaper.
	keyLease   = "lease/"   // + lease: wire.LeaseRecord
	keyRenewal = "renewal/" // + lease: empty
	keyEnded   = "ended/"   // + lease: empty; so that a late first renewal cannot bring it back

	keyLeader      = "leader/"      // wire.LeaderRecord
	keyGenerations = "generations/" // wire.Generations
	keyRetired     = "retired/"     // wire.Retirement

	keyInventory = "inventory/" // + term's number/serial: digests of hosts, four bytes each

	// These are empty. What matters is that they were written.
	keyAdmissions = "admissions/" // + tenant, or nothing for the cluster: by each batch that admits or queues
	keyPulse      = "pulse/"      // by the leader, to learn that writes work
)

// A change is an entry with its value decoded, ready for the mirror.
type change struct {
	Entry
	kind, name string        // the key is kind + name
	message    proto.Message // nil if the key is empty, unknown or deleted
	spec       crawl.Spec    // of a crawl's record
}

// decode does the costly part of following the ledger, outside the mirror's lock.
func decode(entries []Entry) ([]change, error) {
	changes := make([]change, len(entries))
	for i, e := range entries {
		cut := strings.IndexByte(e.Key, '/') + 1
		c := &changes[i]
		*c = change{Entry: e, kind: e.Key[:cut], name: e.Key[cut:]}
		if e.Version == 0 {
			continue
		}
		if c.message = newMessage(c.kind); c.message == nil {
			continue
		}
		err := proto.Unmarshal(e.Value, c.message)
		if record, ok := c.message.(*wire.CrawlRecord); ok && err == nil {
			err = json.Unmarshal(record.Spec, &c.spec)
		}
		if err != nil {
			return nil, fmt.Errorf("decode key %s: %w", e.Key, err)
		}
	}
	return changes, nil
}

func newMessage(kind string) proto.Message {
	switch kind {
	case keyCrawl:
		return new(wire.CrawlRecord)
	case keyHead:
		return new(wire.Head)
	case keySeeds:
		return new(wire.Seeds)
	case keyFile:
		return new(wire.SealedFile)
	case keyRequest:
		return new(wire.RequestRecord)
	case keyDeleted:
		return new(wire.Deletion)
	case keyRetired:
		return new(wire.Retirement)
	case keyTenant:
		return new(wire.TenantRecord)
	case keyHost:
		return new(wire.HostRecord)
	case keyNote:
		return new(wire.HostNote)
	case keyLease:
		return new(wire.LeaseRecord)
	case keyLeader:
		return new(wire.LeaderRecord)
	case keyGenerations:
		return new(wire.Generations)
	}
	return nil
}

func fileKey(crawl string, start int64) string {
	return fmt.Sprintf("%s%s/%019d", keyFile, crawl, start)
}
