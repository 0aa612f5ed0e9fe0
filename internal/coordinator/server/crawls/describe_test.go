package crawls

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
)

// A machine that is short of CPU gives the same limit as costly pages do, and then the crawl is not at fault.
func TestTheLimitCPUIsExplainedByBothOfItsCauses(t *testing.T) {
	said := limitedBy(api.Crawl{State: crawl.Running, Standing: api.Standing{Limit: crawl.ByCPU}})
	for _, cause := range []string{"short of CPU", "pages or patterns"} {
		if !strings.Contains(said, cause) {
			t.Errorf("%q does not say %q", said, cause)
		}
	}
}
