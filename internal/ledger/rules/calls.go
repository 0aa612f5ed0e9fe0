package rules

// This file has what every change that a user asks for depends on, whatever it changes.

import (
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// Requests remembers what each idempotency key has made, so that a repeated call changes nothing.
// A digest stands for a key and the scope in which it was used. Each digest is in both maps, or in neither.
type Requests struct {
	byDigest map[string]*wire.RequestRecord
	byAge    map[string]map[string]struct{} // their digests, by ageOf

	// What it needs.
	footprints *footprints
	keys       *keyIndex
	crawls     *Crawls
}

func (s *Requests) init(all *State) {
	*s = Requests{
		byDigest: map[string]*wire.RequestRecord{},
		byAge:    map[string]map[string]struct{}{},

		footprints: all.footprints, keys: all.keys, crawls: all.Crawls,
	}
}

// The keys that Requests owns, or what they begin with, and their values.
const (
	keyRequest = "request/" // + digest of tenant and idempotency key: wire.RequestRecord
)

var requestKinds = []kind{
	{
		prefix: keyRequest, value: message[wire.RequestRecord],
		apply: func(s *State, c *change) { s.Requests.setRequest(c.name, as[wire.RequestRecord](c)) },
	},
}

// ErrCallerEnded refuses a change whose token has ended since the call began.
var ErrCallerEnded = errors.New("the token is no longer valid")

// keyReserve is room beyond a tenant's part of the ledger, for the idempotency keys of the calls that make room.
const keyReserve = 16 << 20

// Once makes a decision under a new id, unless one has been made with the same idempotency key.
// It reports whether that had another id.
func (s *Requests) Once(t *Tx, digest, tenant, id string, decide func() error) (repeated bool, err error) {
	if earlier := s.earlierRequest(t, digest); earlier != "" {
		return earlier != id, nil
	}
	if err = decide(); err == nil && s.footprints.byTenant[tenant] < maxTenantBytes+keyReserve {
		s.noteRequest(t, digest, tenant, id)
	}
	return false, err
}

// setRequest charges for an idempotency key. None is forgotten early, so the tenant that has too many must wait.
func (s *Requests) setRequest(digest string, request *wire.RequestRecord) {
	if old := s.byDigest[digest]; old != nil {
		s.footprints.charge(old.Tenant, -bytesPerRequest)
		age := ageOf(old.Crawl)
		if delete(s.byAge[age], digest); len(s.byAge[age]) == 0 {
			delete(s.byAge, age)
		}
	}
	if request != nil {
		s.footprints.charge(request.Tenant, bytesPerRequest)
		age := ageOf(request.Crawl)
		if s.byAge[age] == nil {
			s.byAge[age] = map[string]struct{}{}
		}
		s.byAge[age][digest] = struct{}{}
	}
	setOrDelete(s.byDigest, digest, request)
}

// Leftovers returns the idempotency keys that were first used before a time, unless their crawls are in the ledger.
func (s *Requests) Leftovers(before time.Time) (keys []Leftover) {
	oldest := CrawlIDPrefix(before)
	for age, digests := range s.byAge { // A day has millions, and every change waits while they are looked at.
		if age > oldest {
			continue
		}
		for digest := range digests {
			if id := s.byDigest[digest].Crawl; id < oldest && s.crawls.byID[id] == nil {
				keys = append(keys, s.keys.leftover(keyRequest+digest))
			}
		}
	}
	return keys
}

// earlierRequest returns the id of what was made with an idempotency key, if there is one and it has been used.
func (s *Requests) earlierRequest(t *Tx, digest string) string {
	if digest != "" {
		t.depend(keyRequest + digest)
		t.repeats = max(t.repeats, t.stamps[keyRequest+digest].revision)
	}
	return s.MadeBy(digest)
}

// MadeBy returns the id of what a request has made, or "".
func (s *Requests) MadeBy(digest string) string { return s.byDigest[digest].GetCrawl() }

// Earlier is MadeBy, and also returns a revision that has the request's change.
func (s *Requests) Earlier(digest string) (made string, revision int64) {
	return s.MadeBy(digest), s.keys.stamps[keyRequest+digest].revision
}

func (s *Requests) noteRequest(t *Tx, digest, tenant, id string) {
	if digest != "" {
		t.put(keyRequest+digest, &wire.RequestRecord{Crawl: id, Tenant: tenant})
	}
}

// Adopt has a request that has made nothing stand for a crawl.
func (s *Requests) Adopt(t *Tx, digest, tenant, id string) {
	if s.earlierRequest(t, digest) == "" {
		s.noteRequest(t, digest, tenant, id)
	}
}
