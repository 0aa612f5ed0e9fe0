package pipeline

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
)

func TestLargeSessionsStandInsKeepWithinTheWorkersMemory(t *testing.T) {
	var numbers strings.Builder
	for n := range 1500 {
		fmt.Fprintf(&numbers, "%d ", 10_000_000+n)
	}
	withSession := func(spec *crawl.Spec, opts *Options) {
		opts.Tenant = "library"
		text := `{"origins": [{"origin": "http://a.test", "localStorage": [{"name": "token", "value": "` + numbers.String() + `"}]}]}`
		if err := json.Unmarshal([]byte(text), &spec.Session); err != nil {
			t.Fatal(err)
		}
	}
	const limit = 1 << 20
	cfg := ample(t)
	cfg.Memory = memory.NewTree(limit)
	withRig(t, cfg, html("<p>"), func(t *testing.T, r *rig) {
		var held int64
		for i := range 8 {
			c := r.crawl(fmt.Sprint(i), withSession)
			for n := 1; n <= 2; n++ {
				c.visit(t.Context(), 0, "/")
				if pages, _ := c.finish(); len(pages) != n {
					t.Fatalf("crawl %d has %d pages after %d visits", i, len(pages), n)
				}
			}
			if held += c.memory.Used(memory.State); held < int64(numbers.Len()) {
				t.Fatalf("only %d bytes are charged for the first crawl's stand-ins", held)
			}
		}
		if held > limit/2 {
			t.Errorf("stand-ins take %d bytes of %d", held, limit)
		}
	})
}
