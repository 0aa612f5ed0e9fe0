package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
)

// replayLife is a working day: a replay tool reads each page from the link only when its user gets there.
const replayLife = 12 * time.Hour

func (s *Server) addReplayRoutes() {
	add(s, route{id: "create-replay-link", method: http.MethodPost, path: "/v1/crawls/{id}/replay-link",
		summary: "Make a link from which ReplayWeb.page replays what is saved so far, without a token for 12 hours"}, s.createReplayLink)
	// ReplayWeb.page knows the format by the end of the path.
	add(s, route{id: "get-replay", method: http.MethodGet, path: "/v1/crawls/{id}/replay.json", download: true,
		summary: "List the WACZ files that replay a crawl: its own with its originals, and those of the crawls that it retries",
		details: "Their links expire with the one that is used for this call."}, s.listReplay)
}

func (s *Server) createReplayLink(ctx context.Context, caller Caller, in *CrawlPath) (*reply[api.DownloadLink], error) {
	c, err := s.owned(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	expiry := time.Now().Add(replayLife).Truncate(time.Second).UTC()
	link, err := s.linkTo(ctx, c, "replay.json", manifestOf(c).Size(), expiry)
	return replyWith(api.DownloadLink{URL: link, ExpiresAt: expiry}, err)
}

func (s *Server) linkTo(ctx context.Context, c ledger.Crawl, output string, version int64, expiry time.Time) (string, error) {
	path := "/v1/crawls/" + c.ID + "/" + output
	signature, err := s.signLink(ctx, c.Record.Tenant, path, expiry)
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
	expiry := time.Now().Add(replayLife)
	if in.Signature != "" {
		_, expiry = claimOf(in.Signature)
	}
	list := replayList{Title: cmp.Or(c.Spec.Name, c.Spec.Seeds[0])}
	include := func(c ledger.Crawl, version int64, retried bool) error {
		version = cmp.Or(version, manifestOf(c).Size())
		link, err := s.linkTo(ctx, c, "wacz", version, expiry)
		link += fmt.Sprint("&originals=true&retried=", retried)
		hash := fmt.Sprintf("%s-%d-%t", c.ID, version, retried) // The viewer puts it into URLs as it is.
		list.Resources = append(list.Resources, replayFile{c.ID + ".wacz", link, hash})
		return err
	}
	err = include(c, in.Version, false)
	for _, id := range c.Spec.Retry.Of {
		retried, missing := s.owned(ctx, caller, id)
		if missing == nil {
			err = errors.Join(err, include(retried, 0, true))
		} else if !errors.Is(missing, ledger.ErrNotFound) { // its owner may have deleted it
			return nil, missing
		}
	}
	return replyWith(list, err)
}
