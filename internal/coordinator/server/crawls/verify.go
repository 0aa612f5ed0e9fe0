package crawls

import (
	"context"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A call waits so long for its check, which is enough for most crawls.
const verifyPatience, verifyPoll = 6 * time.Second, 50 * time.Millisecond

func (s *Service) addVerifyRoute(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "verify-crawl", Method: http.MethodPost, Path: "/v1/crawls/{id}/verify", Access: httpapi.Curator,
		Summary: "Check a crawl's sealed files now, and restore damaged ones from the replica",
		Details: "What cannot be restored gives the warning damaged. A tenant's crawls are checked one at a time.",
		Replies: map[string]*huma.Response{
			"202": {Description: "The same, but the check goes on for as long as the crawl shows fixity.verifying.",
				Content: map[string]*huma.MediaType{"application/json": {Schema: r.Schema(reflect.TypeFor[api.Crawl]())}}},
			"default": {Description: "Error", Content: map[string]*huma.MediaType{httpapi.ProblemType: {Schema: r.Schema(reflect.TypeFor[huma.ErrorModel]())}}},
		}}, s.verifyCrawl)
}

type verifyReply struct {
	Status int
	Body   api.Crawl
}

func (s *Service) verifyCrawl(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*verifyReply, error) {
	c, err := s.cfg.Owned.CrawlOrPruned(ctx, caller, in.ID)
	if err == nil {
		caller.Call.OnCrawlOf(c.Record.Tenant)
		err = s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
			return state.Checks.AskToVerify(t, in.ID, c.Record.Tenant)
		})
	}
	if err != nil {
		return nil, err
	}
	patience, cancel := context.WithTimeout(ctx, verifyPatience)
	defer cancel()
	for ledger.Ask(s.cfg.Ledger, (*rules.Checks).Fixity, in.ID).Verifying && wait.Sleep(patience, verifyPoll) {
	}
	answer := &verifyReply{Status: http.StatusOK}
	c, err = s.cfg.Owned.CrawlOrPruned(ctx, caller, in.ID)
	s.cfg.Owned.ConfirmShown(ctx, c)
	if answer.Body, err = s.Answer(c, err); answer.Body.Fixity.Verifying {
		answer.Status = http.StatusAccepted
	}
	return answer, err
}

func (s *Service) fixityOf(c ledger.Crawl) api.Fixity {
	f := ledger.Ask(s.cfg.Ledger, (*rules.Checks).Fixity, c.ID)
	shown := api.Fixity{Verifying: f.Verifying}
	if f.CheckedSince != 0 {
		shown.CheckedAt = httpapi.OptionalTime(max(f.CheckedSince, c.Record.Created))
	}
	if found := f.Last.GetFindings(); f.Last != nil {
		shown.Verified = &api.Verification{
			At: httpapi.TimeOf(f.Last.Began), Objects: found.GetObjects(), Damaged: found.GetDamaged(), Restored: found.GetRestored(), Replicated: found.GetReplicated(),
			Cold: found.GetCold(), ColdReplicated: found.GetColdReplicated(),
		}
	}
	return shown
}

// PathAndBody lets the mutation guard show this answer in a problem, if the store lacks the change.
func (v *verifyReply) PathAndBody() (string, any) { return "", v.Body }
