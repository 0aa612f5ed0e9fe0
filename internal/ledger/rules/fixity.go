package rules

// What package fixity must not forget when the leader changes. None of it grows with the number of ended crawls.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// Checks knows how far sealed files have been checked and copied to the replica, and where they are damaged.
// The patrol goes through all files in turn. A verification is a check of one crawl that a user has asked for.
// A debt is a crawl whose changes the replica has yet to follow. Each crawl in due is in verified too.
type Checks struct {
	patrol        *wire.Patrol
	findings      *wire.Findings
	replica       *wire.Replica
	debts         map[string]*wire.ReplicaDebt
	verifications map[string]*wire.Verification // by crawl
	verified, due sortedSets[string]            // by tenant: the crawls that have one, and those that await a check's end
	damage        map[string]*wire.Damage       // by crawl

	// What it needs.
	backup  *Backup
	keys    *keyIndex
	catalog *Catalog
	crawls  *Crawls
	storage *Storage
}

func (s *Checks) init(all *State) {
	*s = Checks{
		debts:         map[string]*wire.ReplicaDebt{},
		verifications: map[string]*wire.Verification{},
		verified:      sortedSets[string]{},
		due:           sortedSets[string]{},
		damage:        map[string]*wire.Damage{},

		backup: all.Backup, keys: all.keys, catalog: all.Catalog, crawls: all.Crawls, storage: all.Storage,
	}
}

// The keys that Checks owns, or what they begin with, and their values.
const (
	keyPatrol       = "patrol/"       // wire.Patrol
	keyFindings     = "repairs/"      // wire.Findings
	keyVerification = "verification/" // + crawl/tenant: wire.Verification
	keyReplica      = "replica/"      // wire.Replica
	keyDebt         = "replica-debt/" // + crawl: wire.ReplicaDebt
	keyDamage       = "damage/"       // + crawl: wire.Damage; it stays when the crawl retires
)

var checkKinds = []kind{
	{
		prefix: keyPatrol, value: message[wire.Patrol],
		apply: func(s *State, c *change) { s.Checks.patrol = as[wire.Patrol](c) },
	},
	{
		prefix: keyFindings, value: message[wire.Findings],
		apply: func(s *State, c *change) { s.Checks.findings = as[wire.Findings](c) },
	},
	{
		prefix: keyVerification, value: message[wire.Verification],
		apply: func(s *State, c *change) { s.Checks.setVerification(c.name, as[wire.Verification](c)) },
		alters: func(_ *State, w write) Shown {
			id, tenant, _ := strings.Cut(w.name, "/")
			return shownOf(tenant, Subject{TopicCrawls, id})
		},
	},
	{
		prefix: keyReplica, value: message[wire.Replica],
		apply: func(s *State, c *change) { s.Checks.replica = as[wire.Replica](c) },
	},
	{
		prefix: keyDebt, value: message[wire.ReplicaDebt],
		apply: func(s *State, c *change) { setOrDelete(s.Checks.debts, c.name, as[wire.ReplicaDebt](c)) },
	},
	{
		prefix: keyDamage, value: message[wire.Damage],
		apply: func(s *State, c *change) { setOrDelete(s.Checks.damage, c.name, as[wire.Damage](c)) },
	},
}

const (
	// A tenant has up to maxVerifications. The oldest that has ended makes room for the next.
	maxVerifications = 1000
	// Beyond maxDebts, the replica is filled again from the crawl on that found no room.
	maxDebts = 50_000
)

func isDue(v *wire.Verification) bool { return v.GetAsked() != 0 || v.GetRunning() != nil }

func verificationKey(id, tenant string) string { return keyVerification + id + "/" + tenant }

// Fixity is what is known of the checks of one crawl.
type Fixity struct {
	CheckedSince int64 // all that it had sealed by then has been read since; zero: never
	Verifying    bool
	Last         *wire.Check // that was asked for; it may be nil
}

// Fixity describes a crawl, whether or not it has retired.
func (s *Checks) Fixity(id string) Fixity {
	v := s.verifications[id]
	return Fixity{max(v.GetLast().GetBegan(), s.patrol.CheckedSince(id)), isDue(v), v.GetLast()}
}

// AskToVerify has a check of a crawl begin after now.
func (s *Checks) AskToVerify(t *Tx, id, tenant string) error {
	t.depend(verificationKey(id, tenant))
	if s.catalog.isDeleted(t, id) {
		return ErrNoCrawl
	}
	all := s.verifications
	if excess := len(s.verified[tenant]) + 1 - maxVerifications; excess > 0 && all[id] == nil {
		ended := slices.DeleteFunc(slices.Clone(s.verified[tenant]), func(id string) bool { return isDue(all[id]) })
		if len(ended) < excess {
			return fmt.Errorf("%w: %d of your crawls are waiting to be verified", ErrRefused, maxVerifications)
		}
		slices.SortFunc(ended, func(a, b string) int { return cmp.Compare(all[a].Last.GetBegan(), all[b].Last.GetBegan()) })
		for _, old := range ended[:min(excess, HeadsPerTxn)] {
			t.Drop(s.keys.leftover(verificationKey(old, tenant)))
		}
	}
	if v := all[id]; v.GetAsked() == 0 {
		t.put(verificationKey(id, tenant), &wire.Verification{Asked: t.env.Now.UnixNano(), Running: v.GetRunning(), Last: v.GetLast()})
	}
	return nil
}

// VerifyingTenants returns those that await a check.
func (s *Checks) VerifyingTenants() []string { return slices.Collect(maps.Keys(s.due)) }

// BeginCheck returns the tenant's check that is running, or else begins the one that has waited longest. It may return nil.
func (s *Checks) BeginCheck(t *Tx, tenant string) (id string, _ *wire.Check) {
	all := s.verifications
	if len(s.due[tenant]) == 0 {
		return "", nil
	}
	id = slices.MinFunc(s.due[tenant], func(a, b string) int {
		return cmp.Or(cmp.Compare(all[b].Running.GetBegan(), all[a].Running.GetBegan()), cmp.Compare(all[a].Asked, all[b].Asked))
	})
	t.depend(verificationKey(id, tenant))
	check := all[id].Running
	if check == nil {
		check = &wire.Check{Began: t.env.Now.UnixNano()}
		t.put(verificationKey(id, tenant), &wire.Verification{Running: check, Last: all[id].Last})
	}
	return id, check
}

// AdvanceCheck notes how far the running check of a crawl has got.
func (s *Checks) AdvanceCheck(t *Tx, id, tenant string, check *wire.Check, ended bool) {
	key, v := verificationKey(id, tenant), s.verifications[id]
	switch t.depend(key); {
	case v.GetRunning().GetBegan() != check.Began:
	case ended:
		t.put(key, &wire.Verification{Asked: v.Asked, Last: check})
	default:
		t.put(key, &wire.Verification{Asked: v.Asked, Running: check, Last: v.Last})
	}
}

// Patrol returns how far that has got. It is nil before the first round.
func (s *Checks) Patrol() *wire.Patrol { return s.patrol }

// SetPatrol replaces that.
func (s *Checks) SetPatrol(t *Tx, p *wire.Patrol) { t.put(keyPatrol, p) }

// CountRepairs adds to the cluster's totals. A decision that is made again may count twice.
func (s *Checks) CountRepairs(t *Tx, f *wire.Findings) {
	t.depend(keyFindings)
	t.put(keyFindings, s.findings.Plus(&wire.Findings{Restored: f.Restored, Mended: f.Mended}))
}

// Copyables are what a crawl has for the replica.
type Copyables struct {
	Files    []*wire.SealedFile
	Imported []string // the lists that lead to an import's files
}

// CopyablesOf returns those of a crawl.
func CopyablesOf(head *wire.Head, files []*wire.SealedFile) Copyables {
	c, state := Copyables{Files: files}, head.GetPosition().GetImport()
	if state.GetList() != nil {
		c.Imported = []string{state.List.Object}
	}
	for _, file := range state.GetOpen() {
		c.Imported = append(c.Imported, file.Pieces.GetObject())
	}
	return c
}

// Equal compares files by identity, since the ledger never changes one in place.
func (c Copyables) Equal(other Copyables) bool {
	return slices.Equal(c.Files, other.Files) && slices.Equal(c.Imported, other.Imported)
}

// Copyables returns those of the crawls in the ledger that have any, whether or not the backup has them.
func (s *Checks) Copyables() map[string]Copyables {
	all := map[string]Copyables{}
	for id, c := range s.crawls.byID {
		if own := CopyablesOf(c.head, s.storage.files[id]); !own.Equal(Copyables{}) {
			all[id] = own
		}
	}
	return all
}

// DamagedCrawls returns all that have the warning, in no order.
func (s *Checks) DamagedCrawls() []string {
	ids := slices.Collect(maps.Keys(s.damage))
	for id, c := range s.crawls.logged {
		if len(c.head.Gaps) > 0 && s.damage[id] == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Replica returns the cluster's, or nil, and the revision for SetReplica. Each epoch fills it again, since any
// may have begun from a backup, and the replica has then followed deletions of which the ledger knows nothing.
func (s *Checks) Replica() (*wire.Replica, int64) {
	r := s.replica
	if r != nil && r.Epoch != s.backup.epoch() {
		r = proto.CloneOf(r)
		r.Epoch, r.Filled, r.From = s.backup.epoch(), false, ""
	}
	return r, s.keys.stamps[keyReplica].revision
}

// SetReplica replaces or deletes the record, unless it has changed since a revision.
func (s *Checks) SetReplica(t *Tx, r *wire.Replica, revision int64) {
	if t.depend(keyReplica); t.stamps[keyReplica].revision != revision {
		return
	} else if r == nil {
		t.delete(keyReplica)
	} else {
		t.put(keyReplica, r)
	}
}

// A Debt is a wire.ReplicaDebt, and what to Drop once it is paid.
type Debt struct {
	Deleted, Unchecked bool
	Key                Leftover
}

// SomeDebts returns up to n, by crawl. Each call may choose others.
func (s *Checks) SomeDebts(n int) map[string]Debt {
	debts := map[string]Debt{}
	for id, debt := range s.debts {
		if debts[id] = (Debt{debt.Deleted, debt.Unchecked, s.keys.leftover(keyDebt + id)}); len(debts) == n {
			break
		}
	}
	return debts
}

// OweReplica leaves a debt for a crawl of which the replica lacks something.
func (s *Checks) OweReplica(t *Tx, id string) {
	t.depend(keyDebt + id)
	s.oweReplica(t, s.debts[id].GetDeleted(), id)
}

// OwePruning leaves a debt for a crawl that has been deleted or thinned, and of which the replica may have got something since.
func (s *Checks) OwePruning(t *Tx, id string) {
	t.depend(keyDebt + id)
	s.oweReplica(t, true, id)
}

// SetUnchecked leaves a debt that says whether the replica's copy of a crawl must be read again. If there is no room, that is left to the patrol.
func (s *Checks) SetUnchecked(t *Tx, id string, unchecked bool) {
	t.depend(keyDebt + id)
	debt := s.debts[id]
	if s.replica != nil && debt.GetUnchecked() != unchecked && (debt != nil || len(s.debts) < maxDebts) {
		t.put(keyDebt+id, &wire.ReplicaDebt{Deleted: debt.GetDeleted(), Unchecked: unchecked})
	}
}

// oweReplica goes with each change to crawls that the ledger will not show afterwards. It never holds that up.
func (s *Checks) oweReplica(t *Tx, deleted bool, ids ...string) {
	if len(ids) == 0 {
		return
	}
	switch r := s.replica; {
	case r == nil:
		t.depend(keyReplica) // or the filling of a new one could pass them too early
	case len(s.debts) < maxDebts:
		for _, id := range ids {
			t.put(keyDebt+id, &wire.ReplicaDebt{Deleted: deleted, Unchecked: s.debts[id].GetUnchecked()})
		}
	default:
		t.depend(keyReplica)
		if r = proto.CloneOf(r); r.Filled || slices.Min(ids) < r.From {
			r.Filled, r.From = false, slices.Min(ids)
		}
		r.Overflows++
		t.put(keyReplica, r)
	}
}

// forgetFixity is for a crawl that is erased. One decision may erase several, so
// it leaves a debt that finds no room to ForgetDeletions.
func (s *Checks) forgetFixity(t *Tx, id, tenant string) {
	if s.verifications[id] != nil {
		t.delete(verificationKey(id, tenant))
	}
	if s.replica != nil && len(s.debts) < maxDebts {
		s.oweReplica(t, true, id)
	}
}

// FixityTotals are the figures for the operator.
type FixityTotals struct {
	Damaged          int           // crawls
	Overdue          time.Duration // for how long some file has gone unchecked beyond the period
	Restored, Mended int64         // objects
	Filling          bool          // the replica
	Lag              time.Duration // likewise
}

func (s *Checks) setVerification(name string, v *wire.Verification) {
	id, tenant, _ := strings.Cut(name, "/")
	setOrDelete(s.verifications, id, v)
	s.verified.edit(tenant, id, (*sortedSet).remove)
	s.due.edit(tenant, id, (*sortedSet).remove)
	if v != nil {
		s.verified.edit(tenant, id, (*sortedSet).add)
	}
	if isDue(v) {
		s.due.edit(tenant, id, (*sortedSet).add)
	}
}

func (s *Checks) fixityTotals(now time.Time) FixityTotals {
	totals := FixityTotals{Damaged: len(s.DamagedCrawls()), Restored: s.findings.GetRestored(), Mended: s.findings.GetMended()}
	replica, _ := s.Replica()
	totals.Filling = replica != nil && !replica.Filled
	if since := s.replica.GetBehindSince(); since != 0 {
		totals.Lag = now.Sub(time.Unix(0, since))
	}
	if p := s.patrol; p != nil {
		totals.Overdue = max(0, now.Sub(time.Unix(0, p.Deadline)))
	}
	return totals
}
