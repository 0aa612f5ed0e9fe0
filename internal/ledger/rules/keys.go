package rules

import (
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// The ledger's keys, or what they begin with, and their values.
const (
	// Whatever writes a crawl's record also writes its head, so one condition,
	// on the head, covers both.
	keyCrawl    = "crawl/"    // + crawl: wire.CrawlRecord
	keyHead     = "head/"     // + crawl: wire.Head
	keySeeds    = "seeds/"    // + crawl: wire.Seeds
	keySpec     = "spec/"     // + crawl: the spec of a record that has none; written only with that record
	keySeedList = "list/"     // + list: wire.SeedListRecord
	keyFile     = "file/"     // + crawl/start: wire.SealedFile
	keyRequest  = "request/"  // + digest of tenant and idempotency key: wire.RequestRecord
	keyDeleted  = "deleted/"  // + crawl: wire.Deletion
	keyDamage   = "damage/"   // + crawl: wire.Damage; it stays when the crawl retires
	keyRetiring = "retiring/" // + crawl: only formats before 8 wrote it
	keyRetry    = "retry/"    // + crawl: wire.RetiredRetry
	keyKept     = "kept/"     // + crawl: wire.KeptCrawl
	keyTenant   = "tenant/"   // + name: wire.TenantRecord
	keyToken    = "token/"    // + token: wire.TokenRecord
	keyHost     = "host/"     // + host: wire.HostRecord
	keyNote     = "note/"     // + host: wire.HostNote

	// Whatever writes a schedule's record also writes its runs.
	keySchedule = "schedule/" // + schedule: wire.ScheduleRecord
	keyRuns     = "runs/"     // + schedule: wire.ScheduleRuns

	keyCollection     = "collection/" // + tenant/name: wire.CollectionRecord
	keyTable          = "table/"      // + collection's id/name: wire.CollectionTable
	keyMember         = "member/"     // + collection's id/crawl: wire.Membership
	keyLabel          = "label/"      // + crawl: wire.Label
	keyExternalSource = "guest/"      // + crawl: wire.ExternalSource

	keyWebhooks      = "webhooks/"       // + tenant: wire.Webhooks
	keyWebhookStatus = "webhook-status/" // + webhook: wire.WebhookStatus
	keyEvent         = "event/"          // + time, crawl and version: wire.Event
	keyBacklog       = "backlog/"        // + webhook/the name of its first event: wire.EventBatch

	keyBlock    = "block/"    // + tenant/block: wire.Block
	keyReleased = "released/" // + crawl: empty; it stays when the crawl retires

	keyPatrol       = "patrol/"       // wire.Patrol
	keyFindings     = "repairs/"      // wire.Findings
	keyVerification = "verification/" // + crawl/tenant: wire.Verification
	keyReplica      = "replica/"      // wire.Replica
	keyDebt         = "replica-debt/" // + crawl: wire.ReplicaDebt

	keyRetiredBytes = "retired-bytes/" // + tenant: wire.RetiredBytes

	// Renewals write a key of their own, so that they conflict only with a lease's expiry.
	keyLease   = "lease/"   // + lease: wire.LeaseRecord
	keyRenewal = "renewal/" // + lease: empty
	keyEnded   = "ended/"   // + lease: its least age, if any; so that a late first renewal cannot bring it back

	keyLeader      = "leader/"      // wire.LeaderRecord
	keyGenerations = "generations/" // wire.Generations
	keyCatalog     = "catalog/"     // wire.Catalog
	keyKeyring     = "keyring/"     // wire.Keyring
	keyRetired     = "retired/"     // wire.Retirement
	keyWatched     = "watched/"     // wire.Watched
	keyErasures    = "erasures/"    // wire.ErasureCheck

	WitnessKey = "witness/" // wire.WitnessRecord; package witness writes it

	keyPulse = kv.CensusKey // kv.Census; the leader writes it to learn that writes work

	keyInventory = "inventory/" // + term's number/serial: listings of hosts, eight bytes each

	keyUnconfirmed = "unconfirmed/" // + tenant, a zero byte, and a key that a user has changed: Shown, as JSON

	// These have no value. All that matters is that they were written.
	keyAdmissions    = "admissions/" // + tenant, or nothing for the cluster: by each batch that admits or queues
	keyDependents    = "resting/"    // + tenant: by each batch in which one of its new crawls has a base or is a retry, and by each schedule that gets a crawl
	keyTokensChanged = "tokens/"     // + tenant: by each change of its tokens
	keyRenderers     = "renderers/"  // it exists once the cluster has had a renderer
	keyListsChanged  = "lists/"      // + tenant: by each seed list that is completed

	ReencryptedKey = kv.WipeKey // after secrets were encrypted anew
)

func kindOf(key string) string { return key[:strings.IndexByte(key, '/')+1] }

// Durable reports whether the store must witness a key. The others mean
// something only to the raft group that wrote them.
func Durable(key string) bool {
	switch kindOf(key) {
	case keyRenewal, keyPulse, keyLeader, keyInventory, keyUnconfirmed, keyAdmissions, keyDependents, keyTokensChanged, keyListsChanged, WitnessKey:
		return false
	}
	return true
}

// Awaited reports whether a user is likely to be waiting for a change to this key to be witnessed.
func Awaited(key string) bool {
	switch kindOf(key) {
	case keyBlock, keyReleased, keyCrawl, keyTenant, keyToken, keyHost, keyDeleted, keyKept, keySchedule, keyWebhooks, keyCollection, keyLabel:
		return true
	}
	return false
}

// A change is an entry with its value decoded, ready for the mirror.
type change struct {
	kv.Entry
	kind, name string        // the key is kind + name
	message    proto.Message // nil if the key is empty, unknown or deleted
	spec       crawl.Spec    // of a crawl's record, or of its own key
}

func decode(entries []kv.Entry) ([]change, error) {
	changes := make([]change, len(entries))
	for i, e := range entries {
		kind := kindOf(e.Key)
		c := &changes[i]
		*c = change{Entry: e, kind: kind, name: e.Key[len(kind):]}
		if e.Version > 0 {
			c.message = newMessage(kind)
		}
		var err error
		if c.message != nil {
			err = proto.Unmarshal(e.Value, c.message)
		}
		if spec := as[wire.CrawlRecord](c).GetSpec(); err == nil && len(spec) > 0 {
			err = json.Unmarshal(spec, &c.spec)
		} else if kind == keySpec && e.Version > 0 {
			err = json.Unmarshal(e.Value, &c.spec)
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
	case keySeedList:
		return new(wire.SeedListRecord)
	case keySchedule:
		return new(wire.ScheduleRecord)
	case keyRuns:
		return new(wire.ScheduleRuns)
	case keyCollection:
		return new(wire.CollectionRecord)
	case keyTable:
		return new(wire.CollectionTable)
	case keyMember:
		return new(wire.Membership)
	case keyExternalSource:
		return new(wire.ExternalSource)
	case keyLabel:
		return new(wire.Label)
	case keyWebhooks:
		return new(wire.Webhooks)
	case keyWebhookStatus:
		return new(wire.WebhookStatus)
	case keyBacklog:
		return new(wire.EventBatch)
	case keyEvent:
		return new(wire.Event)
	case keyFile:
		return new(wire.SealedFile)
	case keyRequest:
		return new(wire.RequestRecord)
	case keyDeleted:
		return new(wire.Deletion)
	case keyBlock:
		return new(wire.Block)
	case keyPatrol:
		return new(wire.Patrol)
	case keyFindings:
		return new(wire.Findings)
	case keyVerification:
		return new(wire.Verification)
	case keyReplica:
		return new(wire.Replica)
	case keyDebt:
		return new(wire.ReplicaDebt)
	case keyDamage:
		return new(wire.Damage)
	case keyRetry:
		return new(wire.RetiredRetry)
	case keyKept:
		return new(wire.KeptCrawl)
	case keyCatalog:
		return new(wire.Catalog)
	case keyKeyring:
		return new(wire.Keyring)
	case keyRetired:
		return new(wire.Retirement)
	case keyRetiredBytes:
		return new(wire.RetiredBytes)
	case keyTenant:
		return new(wire.TenantRecord)
	case keyToken:
		return new(wire.TokenRecord)
	case keyHost:
		return new(wire.HostRecord)
	case keyNote:
		return new(wire.HostNote)
	case keyLease:
		return new(wire.LeaseRecord)
	case keyLeader:
		return new(wire.LeaderRecord)
	case WitnessKey:
		return new(wire.WitnessRecord)
	case keyErasures:
		return new(wire.ErasureCheck)
	case keyWatched:
		return new(wire.Watched)
	case keyGenerations:
		return new(wire.Generations)
	}
	return nil
}

func fileKey(crawl string, start int64) string {
	return fmt.Sprintf("%s%s/%019d", keyFile, crawl, start)
}
