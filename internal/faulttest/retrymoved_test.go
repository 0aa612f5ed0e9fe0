package faulttest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
)

func TestARetryIsNotRefusedBecauseItsCrawlChangesAtTheLastMoment(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		n.edit(func() { o.broken["/story/3"] = http.StatusForbidden })
		c := n.crawl(o, `"politeness": {"delay_ms": 0}`)
		time.Sleep(time.Minute)
		n.link.SetFaults(ledgertest.Faults{LeastDelay: 10 * ms})
		for i := range 4 {
			var retry api.Crawl
			var calls sync.WaitGroup
			calls.Go(func() {
				time.Sleep(time.Duration(2*i) * ms) // while the move is on its way
				request, answer := httptest.NewRequest(http.MethodPost, "/v1/crawls/"+c.ID+"/retry", nil), httptest.NewRecorder()
				request.Header.Set("Authorization", "Bearer "+n.token)
				if n.api.ServeHTTP(answer, request); answer.Code != http.StatusCreated { // n.ask would repeat it.
					n.Errorf("the retry got %d: %s", answer.Code, answer.Body)
				}
				check(json.Unmarshal(answer.Body.Bytes(), &retry))
			})
			to := []string{"other", "news"}[i%2]
			n.move(c, to)
			if calls.Wait(); n.Failed() || n.ended(retry).Collection != to {
				n.Fatalf("the retry has not followed move %d", i)
			}
		}
	})
}
