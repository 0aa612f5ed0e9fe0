package reading

// A read token is for a replay tool such as pywb, which shows its credentials to its visitors. It opens one
// crawl's /cdx and /warc, and nothing else. Like a link it is stored nowhere, and ends with the token that made it.

import (
	"context"
	"crypto/hmac"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

func (s *Service) addReadTokenRoute(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-read-token", Method: http.MethodPost, Path: "/v1/crawls/{id}/read-token", Access: httpapi.Reader,
		ChangesNothing: true, Narrow: httpapi.OneArchive,
		Summary: "Make a token for pywb, which can only read this crawl's /cdx and /warc",
		Details: "It lasts until the tenant's own token changes."}, s.createReadToken)
}

func (s *Service) createReadToken(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*httpapi.Reply[api.ReadToken], error) {
	c, err := s.cfg.Owned.Crawl(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	signature, err := s.cfg.Links.Sign(ctx, caller.Consistency, caller, c.Record.Tenant, httpapi.ReadTokenPath+c.ID, time.Unix(0, 0))
	return httpapi.ReplyWith(api.ReadToken{Token: httpapi.ReadTokenPrefix + signature}, err)
}

// readersNames names the records in the lookups of a read token. Where one lies in another
// crawl, such as the original of a revisit, its name opens that record and no more of that crawl.
func (s *Service) readersNames(id string) export.Namer {
	return func(other string, e *index.Entry) string {
		if other == id {
			return export.WARCName(id, e)
		}
		return s.recordName(id, other, rangeOf(e))
	}
}

func rangeOf(e *index.Entry) string { return fmt.Sprintf("bytes=%d-%d", e.Offset, e.Offset+e.Length-1) }

// filename names the records in all other lookups. Of a crawl that has been deleted, a name likewise opens only its own record.
func (s *Service) filename(id string, e *index.Entry, deleted bool) string {
	if deleted || ledger.Ask(s.cfg.Ledger, (*rules.Catalog).IsKept, id) {
		return s.recordName("", id, rangeOf(e))
	}
	return export.WARCName(id, e)
}

// ownersNames is filename for a lookup in one crawl. A crawl that cannot be read counts as deleted, since such a name opens its record in either case.
func (s *Service) ownersNames(ctx context.Context, consistency ledger.Consistency, id string) export.Namer {
	deleted := map[string]bool{id: false}
	return func(other string, e *index.Entry) string {
		if _, known := deleted[other]; !known {
			c, err := s.cfg.Catalog.At(consistency.Synced()).Needed(ctx, "", other)
			deleted[strings.Clone(other)] = err != nil || c.Kept != nil
		}
		return s.filename(other, e, deleted[other])
	}
}

// namesRecord reports whether a download asks for no more than the record of its name.
func (s *Service) namesRecord(in *downloadInput, id, other string) bool {
	// With originals the range would be other bytes, and an If-Range that fails would give all of them.
	return !in.Originals.Value && in.IfRange == "" && hmac.Equal([]byte(in.Name), []byte(s.recordName(id, other, in.Range)))
}

func (s *Service) recordName(id, other, byteRange string) string {
	return other + "." + hex.EncodeToString(s.cfg.Links.MAC("record", id, other, byteRange)[:16]) + ".warc.gz"
}

// namedArchive returns that of the crawl which a download's name begins with, if the caller may have what it asks of that.
func (s *Service) namedArchive(ctx context.Context, caller httpapi.Caller, in *downloadInput, other string) (archive.Source, error) {
	switch {
	case !caller.ReadsOnly && s.namesRecord(in, "", other):
		return s.NeededManifests(caller, other), nil
	case !caller.ReadsOnly || other == in.ID:
		return s.Manifests(caller, other), nil
	case !s.namesRecord(in, in.ID, other):
		return nil, fmt.Errorf("%w: of another crawl it reads only the records that /cdx has named, each by its own range", httpapi.ErrUnauthorized)
	}
	_, err := s.cfg.Owned.Crawl(ctx, caller, in.ID) // Deleting a crawl must end all that its token could read.
	return s.NeededManifests(caller, other), err
}
