package rules

// This file has what every change that a user asks for depends on, whatever it changes.

import (
	"errors"

	"github.com/harborlight/fairshare/internal/wire"
)

// ErrCallerEnded refuses a change whose token has ended since the call began.
var ErrCallerEnded = errors.New("the token is no longer valid")

// keyReserve is room beyond a tenant's part of the ledger, for the idempotency keys of the calls that make room.
const keyReserve = 16 << 20

// CheckCaller lets the decision stand only while a token is valid. The operator's own is nil, and never ends.
func (t *Tx) CheckCaller(token *wire.TokenRecord) error {
	if token == nil {
		return nil
	}
	t.depend(keyTokensChanged + token.Tenant)
	if _, err := t.Authenticate(token.Sha256, t.env.Now); err != nil {
		return ErrCallerEnded
	}
	return nil
}

// Once makes a decision under a new id, unless one has been made with the same idempotency key.
// It reports whether that had another id. Without an id it leaves the key unused.
func (t *Tx) Once(digest, tenant, id string, decide func() error) (repeated bool, err error) {
	if earlier := t.earlierRequest(digest); earlier != "" {
		return earlier != id, nil
	}
	if err = decide(); err == nil && id != "" && t.footprints[tenant] < maxTenantBytes+keyReserve {
		t.noteRequest(digest, tenant, id)
	}
	return false, err
}

// Repeats returns a revision that has the change, if the decision has found it made under its idempotency key, and else zero.
func (t *Tx) Repeats(decide func()) int64 {
	t.repeats = 0
	decide()
	return t.repeats
}

// AccessTo returns who may read a collection, or "" if there is none. The decision now depends on that.
func (t *Tx) AccessTo(tenant, collection string) string {
	if collection == "" {
		return ""
	}
	return t.collection(tenant, collection).GetAccess()
}

// Destination returns the collection into which a tenant's crawl will go, or "" if it has ended. The decision now depends on that.
func (t *Tx) Destination(tenant, id string) string {
	if c, err := t.unended(id); err == nil && c.record.Tenant == tenant {
		return t.collections.byID[c.record.Collection].GetName()
	}
	return ""
}

// CurrentSchedule returns a schedule on which the decision now depends, or the zero one.
func (t *Tx) CurrentSchedule(id string) Schedule { return t.schedule(id) }
