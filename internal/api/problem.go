package api

// ProblemDamaged is the type of a problem that lasts until the operator has restored an object, so that it is no use to try again.
const ProblemDamaged = "urn:fairshare:problem:damaged"

// ProblemCold is the type of a problem that lasts until the operator has brought an object back from cold storage.
const ProblemCold = "urn:fairshare:problem:cold"

// ProblemUnconfirmed is the type of the 503 for a change that is in force, but that the store lacks, and for a read that shows one.
// The problem's "result" is the body that success would have had, and its "instance" the path of what was made.
const ProblemUnconfirmed = "urn:fairshare:problem:unconfirmed"

// A Partial stands in a 2xx for the thing that a confirmed change is about, while the store lacks a later change of that thing.
// The answer also has those of the thing's members that never change.
type Partial struct {
	Partial  bool   `json:"partial"`
	Location string `json:"location"` // the path at which the thing can be read
}

// ProblemChanged is the type of the problem that a download can no longer be made as its as_of says.
const ProblemChanged = "urn:fairshare:problem:changed"
