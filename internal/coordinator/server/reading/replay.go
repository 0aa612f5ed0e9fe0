package reading

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
)

func (s *Service) addReplayRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-replay-link", Method: http.MethodPost, Path: "/v1/crawls/{id}/replay-link", Access: httpapi.Reader,
		ChangesNothing: true, Narrow: httpapi.OneArchive,
		Summary: "Make a link from which ReplayWeb.page replays what is saved so far, without a token for 12 hours"}, s.createReplayLink)
	// ReplayWeb.page knows the format by the end of the path.
	httpapi.Add(r, httpapi.Route{ID: "get-replay", Method: http.MethodGet, Path: "/v1/crawls/{id}/replay.json", Access: httpapi.Reader,
		Narrow: httpapi.OneCrawl, Work: httpapi.Download, Accepts: httpapi.SignedLink,
		Summary: "List the WACZ files that replay a crawl: one that has its originals, and the crawls that it retries",
		Details: "Their links expire with the one that is used for this call."}, s.listReplay)
}

func (s *Service) createReplayLink(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*httpapi.Reply[api.DownloadLink], error) {
	c, err := s.cfg.Owned.Crawl(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	expiry := caller.LinkExpiry(httpapi.ReplayLife)
	link, err := s.linkTo(ctx, caller.Consistency, caller, c, "replay.json", catalog.Manifest(c).Size(), expiry)
	return httpapi.ReplyWith(api.DownloadLink{URL: link, ExpiresAt: expiry}, err)
}

func (s *Service) linkTo(ctx context.Context, consistency ledger.Consistency, by httpapi.Caller, c ledger.Crawl, output string, version int64, expiry time.Time) (string, error) {
	path := "/v1/crawls/" + c.ID + "/" + output
	signature, err := s.cfg.Links.Sign(ctx, consistency, by, c.Record.Tenant, path, expiry)
	return fmt.Sprintf("%s?signature=%s&version=%d", path, signature, version), err
}

type replayInput struct {
	httpapi.CrawlPath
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

func (s *Service) listReplay(ctx context.Context, caller httpapi.Caller, in *replayInput) (*httpapi.Reply[replayList], error) {
	c, err := s.cfg.Owned.Crawl(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	expiry := caller.LinkExpiry(httpapi.ReplayLife)
	if in.Signature != "" {
		_, _, expiry = httpapi.ClaimOf(in.Signature)
	}
	version := cmp.Or(in.Version, catalog.Manifest(c).Size())
	link, err := s.linkTo(ctx, caller.Consistency, caller, c, "wacz", version, expiry)
	hash := fmt.Sprintf("%s-%d-whole", c.ID, version) // The viewer puts it into URLs as it is.
	file := replayFile{c.ID + ".wacz", link + "&originals=true", hash}
	return httpapi.ReplyWith(replayList{Title: cmp.Or(c.Spec.Name, c.Spec.Seeds[0]), Resources: []replayFile{file}}, err)
}
