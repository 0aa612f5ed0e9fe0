package api

// ProblemDamaged is the type of a problem that lasts until the operator has restored an object, so that it is no use to try again.
const ProblemDamaged = "urn:fairshare:problem:damaged"
