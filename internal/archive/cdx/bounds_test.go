package cdx

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/growth"
)

func TestALargeFilterIsRefusedBeforeItIsCompiled(t *testing.T) {
	for _, pattern := range []string{strings.Repeat(".{0,999}", 24), strings.Repeat("(", 90) + "a" + strings.Repeat(")", 90) + "{190}"} {
		var err error
		if bytes := growth.Allocated(func() { _, err = parseFilter("~url:" + pattern) }); err == nil || bytes > 1<<20 {
			t.Errorf("%s took %d bytes: %v", pattern, bytes, err)
		}
	}
}
