package server

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

// A seed list would go when the crawl ends, and with it the seeds that the crawl had not come to.
func TestACrawlKeepsAThousandSeedsHoweverLongTheyAre(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		var seeds []string
		for i := range 1000 {
			seeds = append(seeds, fmt.Sprintf("http://a.test/%d%s", i, strings.Repeat("x", 900)))
		}
		text, _ := json.Marshal(seeds)
		id := o.want(201, "library", "POST /v1/crawls", `{"seeds": `+string(text)+`}`)["id"].(string)
		o.want(200, "library", "POST /v1/crawls/"+id+"/cancel", "")
		if shown, _ := json.Marshal(o.want(200, "library", "GET /v1/crawls/"+id, "")["seeds"]); string(shown) != string(text) {
			t.Errorf("its status shows %d of their %d bytes", len(shown), len(text))
		}
		r, w := httptest.NewRequestWithContext(o.ctx, "GET", "/v1/crawls/"+id+"/seeds", nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+o.tokens["library"])
		if o.api.ServeHTTP(w, r); !slices.Equal(strings.Fields(w.Body.String()), seeds) {
			t.Errorf("it gives back %d bytes with the status %d", w.Body.Len(), w.Code)
		}
	})
}
