package server

import (
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestOnlyTheOperatorIsToldWhyTheStoreKeepsAClusterFromStarting(t *testing.T) {
	for want, fault := range map[string]error{"--ledger-store": store.ErrFull, "compared with the store": storetest.ErrInjected} {
		simulateOutage(t, func(o *outage) {
			o.objects, o.kv = storetest.New(), ledgertest.NewCluster()
			o.setStore(fault)
			o.start()
			time.Sleep(time.Minute)
			if detail := o.want(503, "operator", "GET /v1/cluster", "")["detail"].(string); !strings.Contains(detail, want) {
				t.Errorf("the operator is told %q", detail)
			}
			for _, line := range []string{"GET /healthz", "GET /v1/cluster", "GET /v1/crawls"} {
				if detail := o.want(503, "library", line, "")["detail"].(string); strings.Contains(detail, "store") {
					t.Errorf("%s tells anyone %q", line, detail)
				}
			}
			o.setStore(nil)
			time.Sleep(time.Minute)
			o.want(200, "operator", "GET /v1/cluster", "")
		})
	}
}
