// Package member runs one coordinator's member of the ledger's etcd group, and
// guards the group against that coordinator's disk.
//
// Raft assumes that a member remembers its votes and its log. One that comes
// back on an empty disk or an old copy does not, cannot tell, and can help elect
// a leader that lacks acknowledged writes. So here a raft identity lasts for one
// run only. Nothing ever votes from a disk that it did not itself just write,
// and there are two ways to get a new identity.
//
// # Joining
//
// If the others have a leader, it admits the newcomer as a learner. That change
// commits without the newcomer, so a majority of other machines holds everything
// that its old disk held. Once it has caught up it drops its old log, and takes
// the place of its predecessor. The voters never get so few that a quorum is
// less than a majority of all coordinators (see nextChange).
//
// # Bootstrapping
//
// If there is no quorum, and can be none again, every member stops and waits for
// the others. The one with the freshest log then starts a new epoch, which is a new raft group whose members all
// begin with a copy of that log. It takes two steps, as in Paxos:
//
//  1. Offer. Each member stores the copy beside its own data and promises,
//     durably, to begin no earlier epoch. It refuses unless it has been waiting
//     ever since it was surveyed.
//  2. Begin, once all have promised. Each switches to the copy atomically.
//
// If all promised, there was an instant when all were waiting, so the old epoch
// is over and the survey saw its final logs. An acknowledged write is on a
// majority of disks, hence on one good one, and by raft's own argument in every
// log that is at least as fresh. So it is in the copy. Freshness is compared by
// epoch, then last term, then last index; a crash at any point leaves each
// member with one complete log, and they simply bootstrap again.
//
// A majority may consist of one member that missed a write and one that forgot it. So it goes on without the others
// only if the store answers (majority.go). That is enough, because users are told of no change until it is in the
// store (see ledger.Ledger.Confirm), and workers cope with the loss of their latest writes.
//
// Founding a cluster is bootstrapping with an empty log, allowed only over a store
// that no cluster has claimed, or on the operator's instruction (see Restore). A lone
// coordinator bootstraps by itself.
//
// Each value has a checksum. A disk on which one is wrong or missing counts as empty, so it is never copied (see scrub.go).
//
// If most disks are old or empty, even the freshest log lacks acknowledged writes.
// That cannot be seen from here: package backup finds it out, and mends it.
//
// A running member that can never see a quorum again, or that was removed, goes
// back to waiting without ending its process. Its Client fails meanwhile.
package member
