package novelty

// An MD5 is spelt as the id of a request is, but it stays the same when its page is asked for again. So now and then
// a page of a chain that seems barren is asked for twice before it is saved. The pages after it inherit what that shows.

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	md5sShift      = 16 // The places of a page's steady ones are the upper half of its sketch's flags.
	testedRun      = 16 // barren pages come before each one that is tested
	maxTestedBytes = 256 << 10
	maxTested      = 16
)

var shownMD5 = regexp.MustCompile(`>[^<]*?\b([0-9A-Fa-f]{32})\b`)

// MD5sToTest returns the crawl.MD5s with which a page is to be asked for again, or "".
func MD5sToTest(e crawl.Entry, page func() []byte) string {
	if t := decodeTrail(e.Details.Get(crawl.Trail)); t.grade != barren || t.run%testedRun != 0 || e.Details.Get(crawl.MD5s) != "" {
		return ""
	}
	var at address
	if at.parse([]byte(e.URL)); at.tokens == 0 {
		return ""
	}
	return strings.Join(md5sOf(page()), " ")
}

// steadyMD5s returns a bit for the place of each that stays the same, and their hash.
func (o Outline) steadyMD5s() (places uint32, hash uint64) {
	earlier, inherited := strings.Fields(o.Request.Get(crawl.MD5s)), decodeTrail(o.Request.Get(crawl.Trail)).md5s
	if len(earlier) == 0 && inherited == 0 {
		return 0, 0
	}
	for i, shown := range md5sOf(o.Body) {
		if inherited&(1<<i) != 0 || slices.Contains(earlier, shown) {
			places, hash = places|1<<i, hash+xxh3.HashString(shown)
		}
	}
	return places, hash
}

// md5sOf returns the hashes of those that a page may show. They may as well be secrets.
func md5sOf(page []byte) (hashes []string) {
	for _, found := range shownMD5.FindAllSubmatch(page[:min(len(page), maxTestedBytes)], maxTested) {
		hashes = append(hashes, strconv.FormatUint(xxh3.Hash(found[1]), 36))
	}
	return hashes
}
