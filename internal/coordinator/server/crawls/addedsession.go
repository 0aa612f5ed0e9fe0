package crawls

// This file lets a crawl's session go to seeds that are added to it.

import (
	"bytes"
	"slices"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
)

const noSessionNote = "The session goes only to seeds that the token which gave it adds itself, up to 1,000 at a time, and not by a seed list."

// A shortText keeps what is written to it, until that is more than a crawl may begin with.
type shortText struct {
	bytes.Buffer
	format seedfile.Format
}

func (t *shortText) Write(p []byte) (int, error) {
	t.Buffer.Write(p[:min(len(p), max(0, httpapi.MaxBodyBytes+1-t.Len()))])
	return len(p), nil
}

// signedInOrigins returns those of added seeds to which the session is to go, or a note that says why it goes to none. A session's
// file may open accounts at any site, so no colleague of its owner may choose another.
func signedInOrigins(c ledger.Crawl, caller httpapi.Caller, text *shortText, list string) (origins, notes []string) {
	if c.Spec.Session == nil {
		return nil, nil
	} else if list != "" || text.Len() > httpapi.MaxBodyBytes || caller.Identity() != c.Spec.SessionOf {
		return nil, []string{noSessionNote}
	}
	for seed, err := range seedfile.NewReader(text.format.Mark(text)).Seeds() {
		if err != nil {
			return nil, nil // Storing them has failed likewise.
		}
		if url, err := crawl.ParseSeed(seed); err == nil {
			origins = append(origins, weburl.Origin(url))
		}
	}
	if len(origins) > crawl.MaxInlineSeeds {
		return nil, []string{noSessionNote}
	}
	return slices.Compact(slices.Sorted(slices.Values(origins))), nil
}
