package member

import (
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

func waiting(name string, epoch, term, index uint64) Status {
	roster := []string{"a", "b", "c"}
	return Status{Name: name, Roster: roster, Session: "s", Disk: DiskStatus{Epoch: epoch, Term: term, Index: index, Roster: roster}}
}

func TestTheFreshestLogIsByEpochThenTermThenIndex(t *testing.T) {
	for want, s := range map[string]survey{
		"a": {"a": waiting("a", 1, 1, 1), "b": waiting("b", 1, 1, 1), "c": waiting("c", 1, 1, 1)},
		"b": {"a": waiting("a", 1, 2, 99), "b": waiting("b", 1, 3, 11), "c": waiting("c", 1, 3, 10)},
		"c": {"a": waiting("a", 1, 9, 99), "b": waiting("b", 1, 9, 99), "c": waiting("c", 2, 5, 10)},
	} {
		if got, err := s.bootstrapper([]string{"a", "b", "c"}); got.Name != want || err != nil {
			t.Errorf("got %q, %v, want %s", got.Name, err, want)
		}
	}
}

func TestNobodyBootstrapsWhileInDoubt(t *testing.T) {
	for reason, spoil := range map[string]func(*Status){
		"has not stopped":    func(s *Status) { s.Session = "" },
		"has --peers":        func(s *Status) { s.Roster = []string{"c"} },
		"different clusters": func(s *Status) { s.Claimed, s.Cluster = true, "other" },
	} {
		a, c := waiting("a", 1, 1, 9), waiting("c", 1, 1, 1)
		a.Claimed = true
		spoil(&c)
		_, err := survey{"a": a, "b": waiting("b", 1, 1, 1), "c": c}.bootstrapper(a.Roster)
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
}

func TestAnIdentityIsGivenUpOnlyForCertain(t *testing.T) {
	seats := []Seat{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}
	for name, test := range map[string]struct {
		others          survey
		young, hopeless bool
	}{
		"both silent":                {survey{}, false, false},
		"one restarted, one silent":  {survey{"b": {}}, false, false},
		"both restarted":             {survey{"b": {}, "c": {ID: 9}}, false, true},
		"both about to begin":        {survey{"b": {Offered: 2}, "c": {Offered: 3}}, true, false},
		"both never began":           {survey{"b": {Offered: 2}, "c": {Offered: 3}}, false, true},
		"a leader that counts on it": {survey{"b": {ID: 2, Leads: seats}}, false, false},
		"a leader that does not":     {survey{"b": {ID: 2, Leads: seats[1:]}}, false, true},
	} {
		test.others["a"] = Status{ID: 1}
		if why := test.others.whyHopeless(1, seats, test.young); (why != "") != test.hopeless {
			t.Errorf("%s: %q", name, why)
		}
	}
}

// Coordinators restart and are promoted in any order, and any step may be a
// leader's last.
func TestAQuorumIsAlwaysAMajorityOfAllCoordinators(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		roster := []string{"a", "b", "c", "d", "e"}[:rapid.SampledFrom([]int{3, 5}).Draw(t, "size")]
		var seats []Seat
		var ids uint64
		newest := map[string]uint64{}
		add := func(name string, learner bool) {
			ids++
			seats, newest[name] = append(seats, Seat{ID: ids, Since: ids, Name: name, Learner: learner}), ids
		}
		for _, name := range roster {
			add(name, false)
		}
		step := func(name string) {
			next, err := nextChange(seats, newest[name], len(roster))
			if err != nil {
				t.Fatal(err)
			}
			seats = slices.DeleteFunc(seats, func(s Seat) bool { return s.ID == next.remove })
			var voters int
			for i := range seats {
				if seats[i].Learner = seats[i].Learner && seats[i].ID != next.promote; !seats[i].Learner {
					voters++
				}
			}
			if majority(voters) != majority(len(roster)) {
				t.Fatalf("the quorum is %d of %d coordinators", majority(voters), len(roster))
			}
		}
		for _, name := range rapid.SliceOf(rapid.SampledFrom(roster)).Draw(t, "turns") {
			if rapid.Bool().Draw(t, "restarts") {
				seats = slices.DeleteFunc(seats, func(s Seat) bool { return s.Name == name && s.Learner })
				add(name, true)
			} else {
				step(name)
			}
		}
		for _, name := range slices.Repeat(roster, 2*len(roster)) {
			step(name)
		}
		if len(seats) != len(roster) || slices.ContainsFunc(seats, func(s Seat) bool { return s.Learner || s.ID != newest[s.Name] }) {
			t.Fatalf("it settles at %v", seats)
		}
	})
}

func TestADeposedLeadersEntriesAreNotTakenToFollowTheDatabase(t *testing.T) {
	var log []*raftpb.Entry
	for i, term := range []uint64{1, 1, 2, 2, 4} {
		log = append(log, &raftpb.Entry{Index: new(uint64(i + 11)), Term: &term})
	}
	for _, test := range []struct{ term, index, want uint64 }{
		{1, 10, 5}, {2, 13, 2}, {4, 15, 0}, {4, 20, 0},
		{3, 14, 0}, // the database has another entry 14
		{2, 10, 0}, // it is a snapshot from a later term than the log
	} {
		if got := entriesAfter(log, test.term, test.index); uint64(len(got)) != test.want {
			t.Errorf("after entry %d of term %d: %d entries, want %d", test.index, test.term, len(got), test.want)
		}
	}
}
