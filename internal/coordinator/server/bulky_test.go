package server

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

func TestLongSeedsStayOutOfTheLedgerUnlessSecretsNeedThem(t *testing.T) {
	for _, c := range []struct {
		name          string
		length, kept  int
		otherSettings string
	}{
		{"ordinary seeds", 200, 1000, ""},
		{"long seeds", 900, 1, ""},
		{"long seeds with a header", 900, 1000, `, "headers": {"X-Key": "secret"}`},
	} {
		simulateOutage(t, func(o *outage) {
			var seeds []string
			for i := range 1000 {
				seeds = append(seeds, fmt.Sprintf("http://a.test/%d%s", i, strings.Repeat("x", c.length)))
			}
			text, _ := json.Marshal(seeds)
			id := o.want(201, "operator", "POST /v1/crawls", `{"seeds": `+string(text)+c.otherSettings+`}`)["id"].(string)
			stored, err := ledger.Ask2(o.ledger, (*rules.Crawls).Get, id)
			if err != nil || len(stored.Spec.Seeds) != c.kept || stored.SeedCount() != 1000 {
				t.Fatalf("%s: the ledger has %d of them: %v", c.name, len(stored.Spec.Seeds), err)
			}
			r, w := httptest.NewRequestWithContext(o.ctx, "GET", "/v1/crawls/"+id+"/seeds", nil), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+o.tokens["operator"])
			if o.api.ServeHTTP(w, r); !slices.Equal(strings.Fields(w.Body.String()), seeds) {
				t.Errorf("%s: it gives back %d bytes with the status %d", c.name, w.Body.Len(), w.Code)
			}
		})
	}
}
