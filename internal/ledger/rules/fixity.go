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

const (
	// A tenant has up to maxVerifications. The oldest that has ended makes room for the next.
	maxVerifications = 1000
	// Beyond maxDebts, the replica is filled again from the crawl on that found no room.
	maxDebts = 50_000
)

type fixityState struct {
	patrol        *wire.Patrol
	findings      *wire.Findings
	replica       *wire.Replica
	debts         map[string]*wire.ReplicaDebt
	verifications map[string]*wire.Verification // by crawl
	verified, due sortedSets[string]            // by tenant: the crawls that have one, and those that await a check's end
}

func newFixityState() fixityState {
	return fixityState{
		debts: map[string]*wire.ReplicaDebt{}, verifications: map[string]*wire.Verification{}, verified: sortedSets[string]{}, due: sortedSets[string]{},
	}
}

func (f *fixityState) apply(c *change) {
	switch c.kind {
	case keyPatrol:
		f.patrol = as[wire.Patrol](c)
	case keyFindings:
		f.findings = as[wire.Findings](c)
	case keyReplica:
		f.replica = as[wire.Replica](c)
	case keyDebt:
		setOrDelete(f.debts, c.name, as[wire.ReplicaDebt](c))
	case keyVerification:
		id, tenant, _ := strings.Cut(c.name, "/")
		v := as[wire.Verification](c)
		setOrDelete(f.verifications, id, v)
		f.verified.edit(tenant, id, (*sortedSet).remove)
		f.due.edit(tenant, id, (*sortedSet).remove)
		if v != nil {
			f.verified.edit(tenant, id, (*sortedSet).add)
		}
		if isDue(v) {
			f.due.edit(tenant, id, (*sortedSet).add)
		}
	}
}

func isDue(v *wire.Verification) bool { return v.GetAsked() != 0 || v.GetRunning() != nil }

func verificationKey(id, tenant string) string { return keyVerification + id + "/" + tenant }

// Fixity is what is known of the checks of one crawl.
type Fixity struct {
	CheckedSince int64 // all that it had sealed by then has been read since; zero: never
	Verifying    bool
	Last         *wire.Check // that was asked for; it may be nil
}

// Fixity describes a crawl, whether or not it has retired.
func (s *State) Fixity(id string) Fixity {
	v := s.fixity.verifications[id]
	return Fixity{max(v.GetLast().GetBegan(), s.fixity.patrol.CheckedSince(id)), isDue(v), v.GetLast()}
}

// AskToVerify has a check of a crawl begin after now.
func (t *Tx) AskToVerify(id, tenant string) error {
	t.depend(verificationKey(id, tenant))
	if t.isDeleted(id) {
		return ErrNoCrawl
	}
	all := t.fixity.verifications
	if excess := len(t.fixity.verified[tenant]) + 1 - maxVerifications; excess > 0 && all[id] == nil {
		ended := slices.DeleteFunc(slices.Clone(t.fixity.verified[tenant]), func(id string) bool { return isDue(all[id]) })
		if len(ended) < excess {
			return fmt.Errorf("%w: %d of your crawls are waiting to be verified", ErrRefused, maxVerifications)
		}
		slices.SortFunc(ended, func(a, b string) int { return cmp.Compare(all[a].Last.GetBegan(), all[b].Last.GetBegan()) })
		for _, old := range ended[:min(excess, HeadsPerTxn)] {
			t.Drop(t.leftover(verificationKey(old, tenant)))
		}
	}
	if v := all[id]; v.GetAsked() == 0 {
		t.put(verificationKey(id, tenant), &wire.Verification{Asked: t.env.Now.UnixNano(), Running: v.GetRunning(), Last: v.GetLast()})
	}
	return nil
}

// VerifyingTenants returns those that await a check.
func (s *State) VerifyingTenants() []string { return slices.Collect(maps.Keys(s.fixity.due)) }

// BeginCheck returns the tenant's check that is running, or else begins the one that has waited longest. It may return nil.
func (t *Tx) BeginCheck(tenant string) (id string, _ *wire.Check) {
	all := t.fixity.verifications
	if len(t.fixity.due[tenant]) == 0 {
		return "", nil
	}
	id = slices.MinFunc(t.fixity.due[tenant], func(a, b string) int {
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
func (t *Tx) AdvanceCheck(id, tenant string, check *wire.Check, ended bool) {
	key, v := verificationKey(id, tenant), t.fixity.verifications[id]
	switch t.depend(key); {
	case v.GetRunning().GetBegan() != check.Began:
	case ended:
		t.put(key, &wire.Verification{Asked: v.Asked, Last: check})
	default:
		t.put(key, &wire.Verification{Asked: v.Asked, Running: check, Last: v.Last})
	}
}

// Patrol returns how far that has got. It is nil before the first round.
func (s *State) Patrol() *wire.Patrol { return s.fixity.patrol }

// SetPatrol replaces that.
func (t *Tx) SetPatrol(p *wire.Patrol) { t.put(keyPatrol, p) }

// CountRepairs adds to the cluster's totals. A decision that is made again may count twice.
func (t *Tx) CountRepairs(f *wire.Findings) {
	t.depend(keyFindings)
	t.put(keyFindings, t.fixity.findings.Plus(&wire.Findings{Restored: f.Restored, Mended: f.Mended}))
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

// Copyables returns those of the crawls in the ledger that have any, whether or not the store has witnessed them.
func (s *State) Copyables() map[string]Copyables {
	all := map[string]Copyables{}
	for id, c := range s.crawls {
		if own := CopyablesOf(c.head, s.files[id]); !own.Equal(Copyables{}) {
			all[id] = own
		}
	}
	return all
}

// IDsFrom returns the first n crawls in the ledger from an id on.
func (s *State) IDsFrom(from string, n int) []string {
	ids := s.lists[listKey{}]
	first, _ := slices.BinarySearch(ids, from)
	return slices.Clone(ids[first:min(len(ids), first+n)])
}

// DamagedCrawls returns all that have the warning, in no order.
func (s *State) DamagedCrawls() []string {
	ids := slices.Collect(maps.Keys(s.damage))
	for id, c := range s.logged {
		if len(c.head.Gaps) > 0 && s.damage[id] == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Replica returns the cluster's, or nil, and the revision for SetReplica. Each epoch fills it again, since any
// may have begun from a backup, and the replica has then followed deletions of which the ledger knows nothing.
func (s *State) Replica() (*wire.Replica, int64) {
	r := s.fixity.replica
	if r != nil && r.Epoch != s.epoch() {
		r = proto.CloneOf(r)
		r.Epoch, r.Filled, r.From = s.epoch(), false, ""
	}
	return r, s.stamps[keyReplica].revision
}

// SetReplica replaces or deletes the record, unless it has changed since a revision.
func (t *Tx) SetReplica(r *wire.Replica, revision int64) {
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
func (s *State) SomeDebts(n int) map[string]Debt {
	debts := map[string]Debt{}
	for id, debt := range s.fixity.debts {
		if debts[id] = (Debt{debt.Deleted, debt.Unchecked, s.leftover(keyDebt + id)}); len(debts) == n {
			break
		}
	}
	return debts
}

// OweReplica leaves a debt for a crawl of which the replica lacks something.
func (t *Tx) OweReplica(id string) {
	t.depend(keyDebt + id)
	t.oweReplica(t.fixity.debts[id].GetDeleted(), id)
}

// SetUnchecked leaves a debt that says whether the replica's copy of a crawl must be read again. If there is no room, that is left to the patrol.
func (t *Tx) SetUnchecked(id string, unchecked bool) {
	t.depend(keyDebt + id)
	debt := t.fixity.debts[id]
	if t.fixity.replica != nil && debt.GetUnchecked() != unchecked && (debt != nil || len(t.fixity.debts) < maxDebts) {
		t.put(keyDebt+id, &wire.ReplicaDebt{Deleted: debt.GetDeleted(), Unchecked: unchecked})
	}
}

// oweReplica goes with each change to crawls that the ledger will not show afterwards. It never holds that up.
func (t *Tx) oweReplica(deleted bool, ids ...string) {
	if len(ids) == 0 {
		return
	}
	switch r := t.fixity.replica; {
	case r == nil:
		t.depend(keyReplica) // or the filling of a new one could pass them too early
	case len(t.fixity.debts) < maxDebts:
		for _, id := range ids {
			t.put(keyDebt+id, &wire.ReplicaDebt{Deleted: deleted, Unchecked: t.fixity.debts[id].GetUnchecked()})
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
func (t *Tx) forgetFixity(id, tenant string) {
	if t.fixity.verifications[id] != nil {
		t.delete(verificationKey(id, tenant))
	}
	if t.fixity.replica != nil && len(t.fixity.debts) < maxDebts {
		t.oweReplica(true, id)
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

func (s *State) fixityTotals(now time.Time) FixityTotals {
	f := &s.fixity
	totals := FixityTotals{Damaged: len(s.DamagedCrawls()), Restored: f.findings.GetRestored(), Mended: f.findings.GetMended()}
	replica, _ := s.Replica()
	totals.Filling = replica != nil && !replica.Filled
	if since := f.replica.GetBehindSince(); since != 0 {
		totals.Lag = now.Sub(time.Unix(0, since))
	}
	if p := f.patrol; p != nil {
		totals.Overdue = max(0, now.Sub(time.Unix(0, p.Deadline)))
	}
	return totals
}
