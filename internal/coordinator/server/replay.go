package server

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
)

// replayLife is a working day: a replay tool reads each page from the link only when its user gets there.
const replayLife = 12 * time.Hour

func (s *Server) addReplayRoutes() {
	add(s, route{id: "create-replay-link", method: http.MethodPost, path: "/v1/crawls/{id}/replay-link", access: reader, harmless: true,
		summary: "Make a link from which ReplayWeb.page replays what is saved so far, without a token for 12 hours"}, s.createReplayLink)
	// ReplayWeb.page knows the format by the end of the path.
	add(s, route{id: "get-replay", method: http.MethodGet, path: "/v1/crawls/{id}/replay.json", access: reader, download: true,
		summary: "List the WACZ files that replay a crawl: one that has its originals, and the crawls that it retries",
		details: "Their links expire with the one that is used for this call."}, s.listReplay)
}

func (s *Server) createReplayLink(ctx context.Context, caller Caller, in *CrawlPath) (*reply[api.DownloadLink], error) {
	c, err := s.owned(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	expiry := caller.linkExpiry(replayLife)
	link, err := s.linkTo(ctx, caller, c, "replay.json", catalog.Manifest(c).Size(), expiry)
	return replyWith(api.DownloadLink{URL: link, ExpiresAt: expiry}, err)
}

func (s *Server) linkTo(ctx context.Context, by Caller, c ledger.Crawl, output string, version int64, expiry time.Time) (string, error) {
	path := "/v1/crawls/" + c.ID + "/" + output
	signature, err := s.signLink(ctx, by, c.Record.Tenant, path, expiry)
	return fmt.Sprintf("%s?signature=%s&version=%d", path, signature, version), err
}

type replayInput struct {
	CrawlPath
	Signature string `query:"signature" doc:"From a replay link, in place of a token."`
	Version   int64  `query:"version" minimum:"1" doc:"The crawl as it was when its WARC had this length."`
}

// A replayList is what ReplayWeb.page calls a multi-WACZ collection.
type replayList struct {
	Title     string       `json:"title"`
	Resources []replayFile `json:"resources" nullable:"false"`
}

type replayFile struct {
	Name string `json:"name"`
	Path string `json:"path" doc:"A signed link, relative to any coordinator."`
	Hash string `json:"hash" doc:"No digest, but it differs whenever the content does."`
}

func (s *Server) listReplay(ctx context.Context, caller Caller, in *replayInput) (*reply[replayList], error) {
	c, err := s.owned(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	expiry := caller.linkExpiry(replayLife)
	if in.Signature != "" {
		_, _, expiry = claimOf(in.Signature)
	}
	version := cmp.Or(in.Version, catalog.Manifest(c).Size())
	link, err := s.linkTo(ctx, caller, c, "wacz", version, expiry)
	hash := fmt.Sprintf("%s-%d-whole", c.ID, version) // The viewer puts it into URLs as it is.
	file := replayFile{c.ID + ".wacz", link + "&originals=true", hash}
	return replyWith(replayList{Title: cmp.Or(c.Spec.Name, c.Spec.Seeds[0]), Resources: []replayFile{file}}, err)
}
