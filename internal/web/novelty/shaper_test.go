package novelty

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func TestAShaperAgreesWithAWholeAddress(t *testing.T) {
	parts := strings.Fields("/ / .. ? & = . - : ; 7 2026 %2F %3F %25 % story Page é deadbeef12 aBcDeFgHiJ 1700000000")
	origins := []string{"http://www.valley.test/", "https://h7.valley.test:8443/", "http://127.0.0.1/", "http://anna@[::1]/"}
	random := rand.New(rand.NewPCG(1, 0))
	var s shaper
	var whole address
	base := origins[0]
	for range 20_000 {
		ref := strings.Join(each(0, random.IntN(7), func(int) string { return parts[random.IntN(len(parts))] }), "")
		url, err := weburl.Resolve(base, ref)
		if err != nil {
			continue
		}
		if whole.parse([]byte(url)); s.shapeOf([]byte(url)) != whole.shape {
			t.Fatalf("%s has another shape after %s", url, base)
		}
		if base = url; random.IntN(8) == 0 {
			base = origins[random.IntN(len(origins))]
		}
	}
}
