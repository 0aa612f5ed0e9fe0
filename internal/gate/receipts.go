package gate

// This file tells when a host's policy has reached the workers that use the host without asking.
// One that has missed it could go on for a whole ride: see package wire/jury.

import "slices"

// A delivery is how far a policy has come on its way to a grant.
type delivery uint8

const (
	delivered delivery = iota
	unsent
	underway
)

// noteDelivered is for a session whose agent has had the last reply.
func (s *session) noteDelivered() {
	for _, o := range s.sent {
		if o.claim.policyNews == underway {
			o.claim.policyNews = delivered
		}
	}
}

// Receipts follows a policy that the gate has been given. It needs the same lock as its gate.
type Receipts struct {
	Gate *Gate
	Name string // as for SetHostPolicy

	// Partitions are those that had grants, once Complete is true.
	Partitions []string

	listed  bool
	missing []*claim
}

// Complete reports whether each grant of the policy's hosts has heard of it, or has ended.
func (r *Receipts) Complete() bool {
	if !r.listed {
		for _, s := range r.Gate.sessions {
			if s.unheard { // It may have any grant.
				return false
			}
		}
		r.listed, r.missing = true, r.Gate.claimsOn(r.Gate.hostsNamed(r.Name))
		for _, c := range r.missing {
			if c.granted || c.exclusive {
				r.Partitions = append(r.Partitions, c.table.partition)
			}
		}
		slices.Sort(r.Partitions)
		r.Partitions = slices.Compact(r.Partitions)
	}
	r.missing = slices.DeleteFunc(r.missing, func(c *claim) bool {
		return c.policyNews == delivered || !c.live() || !c.granted && !c.exclusive || c.table.session == nil
	})
	return len(r.missing) == 0
}
