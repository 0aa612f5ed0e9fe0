package api

import "time"

// Fixity says when a crawl's sealed files were last read and compared with their checksums.
type Fixity struct {
	CheckedAt *time.Time    `json:"checked_at" doc:"All that it had sealed by then has been checked since."`
	Verifying bool          `json:"verifying" doc:"A check that was asked for has yet to end."`
	Verified  *Verification `json:"verified,omitzero" doc:"The last such check that has ended. A tenant's latest 1,000 are kept."`
}

// Verification is what a check of one crawl has found.
type Verification struct {
	At             time.Time `json:"at" doc:"When it began."`
	Objects        int64     `json:"objects" doc:"The objects in the store that it has checked."`
	Damaged        int64     `json:"damaged" doc:"Those that are damaged or missing, and could not be restored."`
	Restored       int64     `json:"restored"`
	Replicated     int64     `json:"replicated" doc:"Those of which the replica now has a sound copy."`
	Cold           int64     `json:"cold,omitzero" doc:"Those that the store lists with the right size, but does not give out, as in cold storage. Their bytes were not checked."`
	ColdReplicated int64     `json:"cold_replicated,omitzero" doc:"Those of which the replica has such a copy."`
}
