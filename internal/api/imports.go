package api

import (
	"github.com/harborlight/fairshare/internal/crawl"
)

// ImportRequest asks for the files of a WASAPI list to be imported.
type ImportRequest struct {
	WASAPI     string        `json:"wasapi" doc:"The URL of the list. A user and a password in it are kept secret."`
	Collection string        `json:"collection,omitzero" doc:"It may be given in the query instead, like name."`
	Name       string        `json:"name,omitzero"`
	Headers    crawl.Headers `json:"headers,omitempty" doc:"Secrets for the list's origin, and over https for the other hosts of its registered domain."`
	DelayMS    *int64        `json:"delay_ms,omitzero" doc:"The rest between two requests. By default 1000."`
	Part       int           `json:"part,omitzero" doc:"From 1 to parts."`
	Parts      int           `json:"parts,omitzero" doc:"Up to 8 imports can share a list, each with a worker and a connection of its own."`
}

// ImportProgress is how far an import has got with its files.
type ImportProgress struct {
	Total     int64  `json:"total" doc:"Zero until the upload has ended, or the list has been read."`
	Done      int64  `json:"done"`
	Known     int64  `json:"known,omitzero" doc:"The files of its list that it has passed over, whole or in part, since an earlier import has them. Those that the list's checksums gave away are in no other count."`
	Bytes     int64  `json:"bytes" doc:"Of all files, as far as that is known."`
	DoneBytes int64  `json:"done_bytes"`
	Problem   string `json:"problem,omitzero" doc:"With the WASAPI server, if it is paused for that."`
	SignedIn  bool   `json:"signed_in,omitzero" doc:"Some record is from a crawl that was signed in, so the import is withheld until an admin releases it."`
}

// ImportPage is a part of a list of imports, newest first.
type ImportPage struct {
	Imports []Crawl  `json:"imports" nullable:"false"`
	Next    *string  `json:"next" doc:"The cursor of the next page, if there may be one."`
	Damaged []string `json:"damaged,omitzero" doc:"The ids of those whose records cannot be read."`
}

// ImportFile is one of an import's files.
type ImportFile struct {
	Number   int64  `json:"number"`
	Name     string `json:"name"`
	State    string `json:"state" enum:"waiting,indexing,done,broken,missing,known" doc:"A broken file is kept, a missing one could not be fetched, and an earlier import has a known one."`
	Bytes    int64  `json:"bytes"`
	SHA256   string `json:"sha256,omitzero" doc:"In hexadecimal, once it is stored and can be downloaded."`
	Captures int64  `json:"captures"`
	Problem  string `json:"problem,omitzero" doc:"The first that it had."`
}

// ImportFiles is a page of an import's files.
type ImportFiles struct {
	Files []ImportFile `json:"files" nullable:"false"`
	Next  *int64       `json:"next" doc:"The cursor of the next page, if there is one."`
}
