package member

// This file holds the guard's decisions. It does no I/O.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Status is what a member says about itself.
type Status struct {
	Name    string   `json:"name"`
	Address string   `json:"address"`
	Roster  []string `json:"roster"` // the names in its --peers

	Cluster  string `json:"cluster,omitempty"` // whose data it has
	Claimed  bool   `json:"claimed,omitempty"` // that cluster has claimed its store, and so may have served
	Promised uint64 `json:"promised"`          // it will begin no epoch below this one

	// Session names one spell of waiting, during which Disk does not change.
	Session string     `json:"session,omitempty"`
	Disk    DiskStatus `json:"disk,omitzero"`
	Offered uint64     `json:"offered,omitempty"` // the identity that it will have if the promised epoch begins
	Waived  []string   `json:"waived,omitempty"`  // members whose disks the operator has given up
	Willing bool       `json:"willing,omitempty"` // it could begin an epoch with only a majority
	Restore bool       `json:"restore,omitempty"` // the operator wants the store's cluster restored to empty disks

	Restoring bool `json:"restoring,omitempty"` // it has taken such an order, and the backup has yet to try to carry that out

	ID      uint64 `json:"id,omitempty"`    // its raft identity; zero while it waits
	Leads   []Seat `json:"leads,omitempty"` // the membership, if it is the leader
	Serving bool   `json:"serving"`
	Unled   bool   `json:"unled,omitempty"`   // it runs raft, but hears no leader
	Seated  bool   `json:"seated,omitempty"`  // it has applied the entry that gives it its seat
	Waiting string `json:"waiting,omitempty"` // for what, in words

	// Regained counts, by name, how often its calls to another member have worked again after they had failed.
	Regained map[string]int `json:"regained,omitempty"`
}

// DiskStatus says how fresh a waiting member's log is.
type DiskStatus struct {
	Epoch  uint64   `json:"epoch"` // zero if it has no log
	Term   uint64   `json:"term"`
	Index  uint64   `json:"index"`
	Roster []string `json:"roster,omitempty"` // of that epoch
	Lost   bool     `json:"lost,omitempty"`   // unreadable, or never used
	Shared bool     `json:"shared,omitempty"` // whatever its epoch confirmed to users is in the store

	Applied  uint64 `json:"applied,omitempty"`  // the last entry that its database includes
	Revision int64  `json:"revision,omitempty"` // of that database
}

func (d DiskStatus) compare(other DiskStatus) int {
	return cmp.Or(cmp.Compare(d.Epoch, other.Epoch), cmp.Compare(d.Term, other.Term), cmp.Compare(d.Index, other.Index))
}

// Seat is a raft identity, and the coordinator that has or had it.
type Seat struct {
	ID      uint64 `json:"id"`
	Name    string `json:"name"`
	Address string `json:"address"`
	Since   uint64 `json:"since"` // the log's index when it was made, which orders one name's seats
	Learner bool   `json:"learner,omitempty"`
}

// survey holds the status of each member that answered, by name.
type survey map[string]Status

func sortedNames[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

func majority(n int) int { return n/2 + 1 }

// leaders returns those that believe they lead. A deposed one may be among them.
func (s survey) leaders() []Status {
	var leaders []Status
	for _, name := range sortedNames(s) {
		if len(s[name].Leads) > 0 {
			leaders = append(leaders, s[name])
		}
	}
	return leaders
}

// waiting counts the members that have no raft identity, and so will never vote under their last.
func (s survey) waiting() (n int) {
	for _, status := range s {
		if status.ID == 0 {
			n++
		}
	}
	return n
}

// electors counts the members that could vote, and hear no leader.
func (s survey) electors() (n int) {
	for _, status := range s {
		if status.Unled && status.Seated {
			n++
		}
	}
	return n
}

// hidesValues reports whether another disk shows that a member's database ends too soon. One wrong bit
// at its root can leave a perfect tree of its earliest values, but an entry adds at most one revision.
func (s survey) hidesValues(member Status) bool {
	for _, other := range s {
		sameLog := other.Cluster == member.Cluster && other.Disk.Epoch == member.Disk.Epoch
		entriesAhead := max(int64(other.Disk.Applied)-int64(member.Disk.Applied), 0)
		if sameLog && other.Disk.Revision > member.Disk.Revision+entriesAhead {
			return true
		}
	}
	return false
}

func (s survey) waived() []string {
	var names []string
	for _, status := range s {
		names = append(names, status.Waived...)
	}
	return names
}

func (s survey) restoreWanted() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s)), func(status Status) bool { return status.Restore })
}

// claimedCluster returns the cluster as which some member has served, if any has.
func (s survey) claimedCluster() string {
	for _, status := range s {
		if status.Claimed {
			return status.Cluster
		}
	}
	return ""
}

// bootstrapper returns the member whose log a new epoch must begin with. Its error
// says why none may begin yet.
func (s survey) bootstrapper(roster []string) (Status, error) {
	waived := s.waived()
	if absent := s.absent(roster, waived); len(absent) > 0 {
		return Status{}, fmt.Errorf("there is no quorum, so the ledger needs every coordinator, or most of them and the store; no answer from %s. "+
			"If running: it may have another FAIRSHARE_TOKEN, or be a release of another format. "+
			"If lost for good: start an empty one in its place, or see `fairshare ledger override`", strings.Join(absent, ", "))
	}
	var best, claimed Status
	for _, name := range sortedNames(s) {
		status := s[name]
		switch {
		case !slices.Equal(status.Roster, roster):
			return Status{}, fmt.Errorf("%s has --peers %v, but this coordinator has %v", name, status.Roster, roster)
		case status.Session == "":
			return Status{}, fmt.Errorf("there is no leader, and %s has not stopped to compare logs", name)
		case status.Claimed && claimed.Claimed && status.Cluster != claimed.Cluster:
			return Status{}, fmt.Errorf("the directories of %s and %s belong to different clusters; empty the wrong one", claimed.Name, name)
		case status.Claimed:
			claimed = status
		}
		if fresher := best.Name == "" || status.Disk.compare(best.Disk) > 0; fresher && !s.hidesValues(status) {
			best = status
		}
	}
	return best, s.checkComplete(best.Disk, waived)
}

// errMajorityLost is no obstacle if the backup has the ledger.
var errMajorityLost = errors.New("have lost their data, and a majority may have been alone in holding the latest writes; " +
	"the store has no copy of the ledger, or does not answer. Restore a directory, or see `fairshare ledger override`")

// checkComplete checks that enough of a log's own members are here to be sure that
// nothing was written after it.
func (s survey) checkComplete(log DiskStatus, waived []string) error {
	if dropped := s.absent(log.Roster, waived); len(dropped) > 0 {
		return fmt.Errorf("--peers leaves out %s, which may hold the latest writes; put it back, or see `fairshare ledger override`",
			strings.Join(dropped, ", "))
	}
	var lost []string
	excused := true
	for _, name := range log.Roster {
		if s[name].Disk.Lost || s.hidesValues(s[name]) {
			lost = append(lost, name)
			excused = excused && slices.Contains(waived, name)
		}
	}
	if len(lost) >= majority(len(log.Roster)) && !excused {
		return fmt.Errorf("%s %w", strings.Join(lost, ", "), errMajorityLost)
	}
	return nil
}

func (s survey) absent(names, waived []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, here := s[name]
		return here || slices.Contains(waived, name)
	})
}

// nextEpoch returns a number that none of these members has promised. Empty disks know nothing of the epochs
// before a restore, and old copies of those may still turn up. So a restore begins at the time, which no count has reached.
func (s survey) nextEpoch(restores bool, now time.Time) uint64 {
	var highest uint64
	if restores {
		highest = uint64(max(now.UnixMilli(), 0))
	}
	for _, status := range s {
		highest = max(highest, status.Promised)
	}
	return highest + 1
}

// whyHopeless says why the identity id, which knows of these seats and follows no
// leader, can never serve again. It returns "" if it may. Silence is no
// reason: a cut heals, and giving up an identity cannot be undone.
//
// While an epoch is young, those that were offered a seat may be about to take it.
func (s survey) whyHopeless(id uint64, seats []Seat, young bool) string {
	if leaders := s.leaders(); len(leaders) > 0 {
		for _, leader := range leaders {
			if slices.ContainsFunc(leader.Leads, func(seat Seat) bool { return seat.ID == id }) {
				return ""
			}
		}
		return "the others have gone on without it"
	}
	if len(s.waived()) > 0 {
		return "the operator has given up on the missing members"
	}
	var voters, gone int
	for _, seat := range seats {
		if seat.Learner {
			continue
		}
		voters++
		status, answered := s[seat.Name]
		if answered && status.ID != seat.ID && !(young && status.Offered == seat.ID) {
			gone++
		}
	}
	if voters-gone < majority(voters) {
		return "too many members have restarted for the rest to form a quorum"
	}
	return ""
}

// change is a step that a leader takes for a member that has caught up.
type change struct {
	remove, promote uint64 // at most one is set
}

// nextChange returns the next step towards making id a voter in place of a dead
// one. The zero change means that there is no more to do.
//
// Every step leaves the quorum at exactly a majority of all the coordinators.
// With less, a minority of disks could be alone in holding a write; with more, a
// minority of deaths could stop the ledger. So where it can, a dead voter goes
// before the newcomer comes, and where it cannot, just after.
func nextChange(seats []Seat, id uint64, coordinators int) (change, error) {
	superseded := func(old Seat) bool {
		return slices.ContainsFunc(seats, func(s Seat) bool { return s.Name == old.Name && s.Since > old.Since })
	}
	i := slices.IndexFunc(seats, func(seat Seat) bool { return seat.ID == id })
	if i < 0 || superseded(seats[i]) {
		return change{}, fmt.Errorf("%x is no longer a member", id)
	}
	var voters int
	var predecessor, anothers uint64
	for _, seat := range seats {
		if seat.Learner {
			continue
		}
		voters++
		if superseded(seat) && seat.Name == seats[i].Name {
			predecessor = seat.ID
		} else if superseded(seat) {
			anothers = seat.ID
		}
	}
	dead := cmp.Or(predecessor, anothers)
	switch {
	case dead != 0 && majority(voters-1) >= majority(coordinators):
		return change{remove: dead}, nil
	case seats[i].Learner:
		return change{promote: id}, nil
	}
	return change{}, nil
}
