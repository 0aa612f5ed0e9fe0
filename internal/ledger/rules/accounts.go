package rules

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// Accounts has the tenants, with their limits, their tokens, and the blocks by which they hide captures from the public.
// It keeps only the hash of a token's secret. A tenant without a record has no limits.
type Accounts struct {
	tenants map[string]*wire.TenantRecord
	deleted map[string]bool // those of them that are only marks: see tenantend.go
	tokens  tokenState
	blocks  map[string][]*wire.Block // by tenant, in order

	// What it needs.
	footprints *footprints
	keys       *keyIndex
	requests   *Requests
	crawls     *Crawls
	storage    *Storage
	segments   *Segments
	catalog    interface{ isDeleted(t *Tx, id string) bool }
	queue      interface{ wake() }
	secrets    interface {
		hasLostItsRoot(token *wire.TokenRecord) bool
	}
	workers interface{ wakeHolder(lease string) }
}

func (s *Accounts) init(all *State) {
	*s = Accounts{
		tenants: map[string]*wire.TenantRecord{},
		deleted: map[string]bool{},
		blocks:  map[string][]*wire.Block{},
		tokens:  tokenState{map[string]*wire.TokenRecord{}, map[string]*wire.TokenRecord{}, sortedSets[string]{}},

		footprints: all.footprints, keys: all.keys, requests: all.Requests, catalog: all.Catalog, crawls: all.Crawls,
		queue: all.Queue, secrets: all.Secrets, segments: all.Segments, storage: all.Storage, workers: all.Workers,
	}
}

// The keys that Accounts owns, or what they begin with, and their values.
const (
	keyTenant        = "tenant/"   // + name: wire.TenantRecord
	keyToken         = "token/"    // + token: wire.TokenRecord
	keyTokensChanged = "tokens/"   // + tenant: by each change of its tokens
	keyBlock         = "block/"    // + tenant/block: wire.Block
	keyReleased      = "released/" // + crawl: empty; it stays when the crawl retires
)

var accountKinds = []kind{
	{
		prefix: keyTenant, awaited: true, value: message[wire.TenantRecord],
		apply: func(s *State, c *change) { s.Accounts.setTenant(c.name, as[wire.TenantRecord](c)) },
		alters: func(s *State, w write) Shown {
			if record := written(w, new(wire.TenantRecord)); record.Deleted != 0 {
				return shownOf(w.name, Subject{})
			} else if proto.Equal(record.Limits, s.Accounts.tenants[w.name].GetLimits()) {
				return shownOf(w.name, Subject{topicTenants, w.name})
			}
			return shownOf(w.name, Subject{topicTenants, w.name}, Subject{TopicCrawls, ""}) // Crawls are shown within those limits.
		},
	},
	{
		prefix: keyToken, awaited: true, value: message[wire.TokenRecord],
		apply: func(s *State, c *change) { s.Accounts.tokens.setNamed(c.name, as[wire.TokenRecord](c)) },
	},
	{
		prefix: keyTokensChanged, local: true,
		alters: func(s *State, w write) Shown {
			return shownOf(w.name, Subject{TopicTokens, ""}, Subject{TopicAccess, ""})
		},
	},
	{
		prefix: keyBlock, awaited: true, value: message[wire.Block],
		apply: func(s *State, c *change) { s.Accounts.setBlock(c.name, as[wire.Block](c)) },
		alters: func(s *State, w write) Shown {
			tenant, id, _ := strings.Cut(w.name, "/")
			return shownOf(tenant, Subject{topicBlocks, id}, Subject{TopicPublic, ""}, Subject{TopicAccess, ""})
		},
	},
	{
		prefix: keyReleased, awaited: true,
		alters: func(s *State, w write) Shown {
			if w.Delete && !s.Accounts.IsReleased(w.name) {
				return Shown{}
			}
			return shownOf(w.owner, Subject{TopicCrawls, w.name}, Subject{TopicPublic, ""}, Subject{TopicAccess, ""})
		},
	},
}
