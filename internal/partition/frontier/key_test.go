package frontier

import (
	"fmt"
	"testing"
)

// BenchmarkFingerprint shows what buckets cost a link to the host of the link before, and to another host.
func BenchmarkFingerprint(b *testing.B) {
	for _, hosts := range []int{1, 1024} {
		urls := make([][]byte, 1024)
		for i := range urls {
			urls[i] = fmt.Appendf(nil, "https://www.site%d.co.uk/news/2027/story-%d.html", i%hosts, i)
		}
		for _, bucketed := range []bool{false, true} {
			b.Run(fmt.Sprintf("hosts=%d/buckets=%v", hosts, bucketed), func(b *testing.B) {
				h := keying{bucketed: bucketed}.newHasher()
				for i := 0; b.Loop(); i++ {
					h.fingerprint(urls[i%len(urls)])
				}
			})
		}
	}
}
