package pipeline

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestASeedThatSetsMoreCookiesThanASiteMayHaveIsWarnedOf(t *testing.T) {
	for count, warns := range map[int]bool{2: false, 3: true} {
		withRig(t, ample(t), func(w http.ResponseWriter, _ *http.Request) {
			for n := range count {
				w.Header().Add("Set-Cookie", fmt.Sprint("c", n, "=", strings.Repeat("x", 4000)))
			}
		}, func(t *testing.T, r *rig) {
			if got := r.crawl("c").ask(&wire.Task{Url: "http://a.test/"}).Result.Warnings; slices.Contains(got, string(crawl.WarnCookiesForgotten)) != warns {
				t.Errorf("with %d it warns %v", count, got)
			}
		})
	}
}
