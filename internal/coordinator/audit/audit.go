// Package audit keeps the audit trail in the store, so that the ledger does not grow with it.
//
// The leader stores some of one tenant's rows as a batch, and only then drops them from the ledger. A crash in between
// has them stored again, perhaps in another batch, so a reader takes each id once (read.go). Nothing is ever deleted.
//
// Each batch lies in the store twice. Either copy stands in for the other if that is damaged or gone:
//
//	audit/tenants/TENANT/HOUR/NEWEST-OLDEST-DIGEST-TENANT   for a tenant's list
//	audit/all/HOUR/NEWEST-OLDEST-DIGEST-TENANT              for the operator's
//
// TENANT is a digest of its name. HOUR and NEWEST count down, so that a listing begins with the newest batch.
//
// A listing cannot show what it lacks. So each batch links to its tenant's batch before it, and the ledger has the last link (chain.go).
package audit

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Prefix begins the names of all the trail's objects.
const Prefix = "audit/"

// A batch has rows of one tenant and one hour.
type batch struct {
	newest, oldest int64 // their times
	digest, tenant uint64
}

// digestOf is short enough for a name. Readers go by the tenant in each row, so two tenants with one digest would only share a folder.
func digestOf(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

const nameFormat = "%016x-%016x-%016x-%016x"

func hourOf(at int64) string {
	return fmt.Sprintf("%06x/", (math.MaxInt64/int64(time.Hour))-at/int64(time.Hour))
}

// folderOf takes the digest of a tenant's name, or zero for all tenants.
func folderOf(tenant uint64) string {
	if tenant == 0 {
		return Prefix + "all/"
	}
	return fmt.Sprintf("%stenants/%016x/", Prefix, tenant)
}

// names returns those of both copies.
func (b batch) names() []string {
	return []string{b.nameIn(folderOf(b.tenant)), b.nameIn(folderOf(0))}
}

func (b batch) nameIn(folder string) string {
	return folder + hourOf(b.newest) + fmt.Sprintf(nameFormat, math.MaxInt64-b.newest, b.oldest, b.digest, b.tenant)
}

func parseName(name string) (b batch, ok bool) {
	_, err := fmt.Sscanf(path.Base(name), nameFormat, &b.newest, &b.oldest, &b.digest, &b.tenant)
	b.newest = math.MaxInt64 - b.newest
	return b, err == nil && slices.Contains(b.names(), name)
}

// Store stores some of one tenant's rows, which must be in the order of their ids. The ledger's backup must have them, or a restore could undo their changes.
// It takes the tenant's last link, if there is one, and returns the new one.
func Store(ctx context.Context, s store.Store, last *wire.AuditLink, rows []*wire.AuditRow) (_ *wire.AuditLink, err error) {
	for len(rows) > 0 {
		n := 1
		for n < len(rows) && hourOf(rows[n].At) == hourOf(rows[0].At) {
			n++
		}
		if last, err = storeBatch(ctx, s, last, rows[:n]); err != nil {
			return nil, err
		}
		rows = rows[n:]
	}
	return last, nil
}

func storeBatch(ctx context.Context, s store.Store, previous *wire.AuditLink, rows []*wire.AuditRow) (*wire.AuditLink, error) {
	plain, err := proto.Marshal(&wire.AuditRows{Rows: rows, Previous: previous})
	var data bytes.Buffer
	w := gzip.NewWriter(&data)
	_, _ = w.Write(plain) // A buffer takes all.
	err = cmp.Or(err, w.Close())
	b := batch{newest: rows[len(rows)-1].At, oldest: rows[0].At, digest: digestOf(data.Bytes()), tenant: digestOf([]byte(rows[0].Tenant))}
	for _, name := range b.names() {
		if err == nil {
			err = store.Write(ctx, s, name, data.Bytes())
		}
	}
	return &wire.AuditLink{Newest: b.newest, Oldest: b.oldest, Digest: b.digest, Tenant: b.tenant, Horizon: max(b.newest, previous.GetHorizon())}, err
}

// read fails with pack.ErrDamaged if neither copy is sound. It tries the copy in a folder first.
// If that one is gone, it also returns the bytes that belong there.
func (b batch) read(ctx context.Context, s store.Store, folder string) (_ *wire.AuditRows, gone []byte, passing error) {
	names, isGone := b.names(), false
	if !strings.HasPrefix(names[0], folder) {
		slices.Reverse(names)
	}
	for _, name := range names {
		data, err := store.Read(ctx, s, name)
		switch {
		case err == nil && digestOf(data) == b.digest:
			if isGone {
				gone = data
			}
			stored, err := decode(data)
			return stored, gone, err
		case errors.Is(err, store.ErrNotFound):
			isGone = true
		case err != nil && !pack.IsDamage(err):
			passing = err
		}
	}
	return nil, nil, cmp.Or(passing, pack.ErrDamaged)
}

func decode(data []byte) (*wire.AuditRows, error) {
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	stored := new(wire.AuditRows)
	plain, err := io.ReadAll(r)
	return stored, cmp.Or(err, proto.Unmarshal(plain, stored))
}
