package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// Audit has the newest rows of the audit trail. A row is written by the transaction that makes a user's change,
// and stays until the leader has moved it to the store (package audit). It needs no record of its tenant.
type Audit struct {
	rows     map[string]*wire.AuditRow  // by id
	byTenant sortedSets[string]         // their ids, and all under ""
	links    map[string]*wire.AuditLink // by tenant

	// What it needs.
	footprints *footprints
}

func (s *Audit) init(all *State) {
	*s = Audit{rows: map[string]*wire.AuditRow{}, byTenant: sortedSets[string]{}, links: map[string]*wire.AuditLink{}, footprints: all.footprints}
}

// The keys that Audit owns, or what they begin with, and their values.
const (
	keyAudit     = "audit/"      // + the row's id: wire.AuditRow
	keyAuditLink = "audit-link/" // + tenant: the wire.AuditLink of the last batch that has moved to the store
)

var auditKinds = []kind{
	{
		prefix: keyAudit, value: message[wire.AuditRow],
		apply: func(s *State, c *change) { s.Audit.setRow(c.name, as[wire.AuditRow](c)) },
	},
	{
		prefix: keyAuditLink, value: message[wire.AuditLink],
		apply: func(s *State, c *change) { setOrDelete(s.Audit.links, c.name, as[wire.AuditLink](c)) },
	},
}

// AuditBatch is how many of a tenant's rows move to the store at once, and how many it takes for them to move early.
const AuditBatch = KeysPerTxn / 2

func (s *Audit) setRow(id string, row *wire.AuditRow) {
	index := func(row *wire.AuditRow, edit func(*sortedSet, string), sign int) {
		if row != nil {
			s.byTenant.edit("", id, edit)
			s.byTenant.edit(row.Tenant, id, edit)
			s.footprints.charge(row.Tenant, sign*(bytesPerRequest+proto.Size(row)))
		}
	}
	index(s.rows[id], (*sortedSet).remove, -1)
	index(row, (*sortedSet).add, +1)
	setOrDelete(s.rows, id, row)
}

// A Deed is the row of one call. It gets its id at the call's first change, and keeps it. So a call
// that takes several transactions, or whose transaction is tried again, can only write the same row again.
type Deed struct {
	once sync.Once
	row  *wire.AuditRow
	// Steps, unless it is empty, is the digest of a key that the row's transaction notes. It is for a call of several
	// steps, whose own key only the last one notes. A repeat that finishes such a call then leaves no second row.
	Steps string
}

// NewDeed takes a row that says who has made which call. The ledger adds its id, time, tenant and subject. It returns nil for nil.
func NewDeed(row *wire.AuditRow) *Deed {
	if row == nil {
		return nil
	}
	return &Deed{row: proto.CloneOf(row)}
}

// AuditID returns a text that sorts after the ids of all rows from before a time, and before all others.
func AuditID(at time.Time) string { return timeKey(max(0, at.UnixNano()), "") }

// Audited makes a decision, and writes a deed's row with it, unless deed is nil. A decision that fails, writes nothing or finds
// its idempotency key used has changed nothing, and leaves no row. The row is the owner's, unless the operator changes what is a tenant's.
func (s *State) Audited(t *Tx, deed *Deed, owner string, decide func() error) error {
	first := len(t.txn.Then)
	if err := decide(); err != nil || deed == nil || len(t.txn.Then) == first || t.repeats != 0 {
		return err
	}
	if deed.Steps != "" {
		if t.depend(keyRequest + deed.Steps); s.Requests.MadeBy(deed.Steps) != "" {
			return nil
		}
		s.Requests.noteRequest(t, deed.Steps, owner, CrawlIDPrefix(t.env.Now))
	}
	deed.once.Do(func() {
		row, at := deed.row, t.env.Now.Add(-t.env.ClockLead)
		row.Id, row.At, row.Tenant = AuditID(at)+fmt.Sprintf("%016x", t.env.Random.Uint64()), at.UnixNano(), owner
		var written []Subject
		for _, w := range t.txn.Then[first:] {
			altered := s.alteredBy(w, owner)
			if row.Tenant == OperatorTenant {
				row.Tenant = cmp.Or(altered.Tenant, OperatorTenant)
			}
			if len(altered.Subjects) > 0 && altered.Subjects[0].Name != "" {
				written = append(written, altered.Subjects[0])
			}
		}
		row.Subject = subjectOf(row, written)
	})
	if s.Audit.rows[deed.row.Id] == nil {
		t.put(keyAudit+deed.row.Id, deed.row)
	}
	return nil
}

// subjectOf chooses among the things that a call has written, since it may also have sent a run back to the queue, or touched a crawl's collection.
// It takes what the path names, unless the call makes something. What is made is written last, once there is room for it.
func subjectOf(row *wire.AuditRow, written []Subject) (subject string) {
	const created = 201
	for _, w := range written {
		subject = string(w.Topic) + "/" + w.Name
		if row.Status != created && strings.Contains(row.Path+"/", "/"+subject+"/") {
			break
		}
	}
	return subject
}

// Newest returns up to n rows of a tenant, or of all, whose ids sort below before, if that is given. The newest comes first.
func (s *Audit) Newest(tenant, before string, n int, wanted func(*wire.AuditRow) bool) (rows []*wire.AuditRow) {
	for _, id := range slices.Backward(s.byTenant[tenant].last(len(s.rows), before)) {
		if len(rows) == n {
			break
		} else if wanted(s.rows[id]) {
			rows = append(rows, s.rows[id])
		}
	}
	return rows
}

// Due returns the oldest rows of each tenant that has a whole batch, or a row from before a time.
func (s *Audit) Due(before time.Time) (batches [][]*wire.AuditRow) {
	for _, tenant := range slices.Sorted(maps.Keys(s.byTenant)) {
		if ids := s.byTenant[tenant]; tenant != "" && (len(ids) >= AuditBatch || ids[0] < AuditID(before)) {
			batch := make([]*wire.AuditRow, min(len(ids), AuditBatch))
			for i := range batch {
				batch[i] = s.rows[ids[i]]
			}
			batches = append(batches, batch)
		}
	}
	return batches
}

// Link returns that of a tenant's last batch, or nil.
func (s *Audit) Link(tenant string) *wire.AuditLink { return s.links[tenant] }

// Links returns the last of one tenant, or those of all.
func (s *Audit) Links(tenant string) []*wire.AuditLink {
	if tenant == "" {
		return slices.Collect(maps.Values(s.links))
	} else if link := s.links[tenant]; link != nil {
		return []*wire.AuditLink{link}
	}
	return nil
}

// Forget is for rows of one tenant that the store has, in batches that lead from the link last back to previous.
// It does nothing if the tenant has got another link meanwhile, since the chain would lose that one.
func (s *Audit) Forget(t *Tx, rows []*wire.AuditRow, previous, last *wire.AuditLink) {
	tenant := rows[0].Tenant
	if t.depend(keyAuditLink + tenant); !proto.Equal(s.links[tenant], previous) {
		return
	}
	t.put(keyAuditLink+tenant, last)
	for _, row := range rows {
		t.delete(keyAudit + row.Id)
	}
}
