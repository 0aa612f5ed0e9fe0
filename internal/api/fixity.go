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
	ColdReplicated int64     `json:"cold_replicated,omitzero" doc:"Those of which the replica has such a copy. Where the bucket tells its checksum, that was compared too."`
}

// LockedCopies is a part of the list of what a replica with Object Lock keeps of deleted crawls.
type LockedCopies struct {
	Copies []LockedCopy `json:"copies" nullable:"false"`
	Next   *string      `json:"next" doc:"The cursor of the next part, or null after the last."`
}

// LockedCopy is the files that one crawl has lost, and that the replica's bucket has refused to erase.
type LockedCopy struct {
	Crawl   string     `json:"crawl"`
	Objects int64      `json:"objects"`
	Bytes   int64      `json:"bytes"`
	Until   *time.Time `json:"until" doc:"When the last lock ends, and the files are erased. Null if a legal hold or a policy keeps them, which is then tried daily."`
}
