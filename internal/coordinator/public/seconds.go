package public

// A timestamp names a second, and its link means the first capture in that. Any other has a link with nine more digits.

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
)

const markDigits = 9

// markedStampOf depends on no other capture, so a cited link keeps its meaning when those come or go.
func markedStampOf(c *collection.Capture) string {
	return fmt.Sprintf("%s%0*d", stampOf(c.Time), markDigits, crc32.ChecksumIEEE(fmt.Append(nil, c.Status, c.Digest))%1e9)
}

// marked returns the capture that a link's mark names, or errNotArchived. A page's embeds are asked for with the page's mark.
func (r *request) marked(ctx context.Context, l link) (*collection.Capture, error) {
	if len(l.stamp) != len(stampLayout)+markDigits || r.Method == http.MethodPost {
		return nil, errNotArchived
	}
	key := index.URLPrefix(l.url) + l.stamp[:len(stampLayout)]
	for twin, err := range r.captures.Scan(ctx, key, key+"~", false) {
		if err != nil {
			return nil, err
		} else if inLink(twin.URL) != inLink(l.url) || markedStampOf(&twin) != l.stamp {
			continue
		}
		if exists, err := r.exists(&twin); exists || err != nil {
			return &twin, err
		}
	}
	return nil, errNotArchived
}

// eachOfSecond calls see with the captures of one key and their links' stamps. It passes over those that repeat another.
func eachOfSecond(captures []collection.Capture, see func(c *collection.Capture, stamp string) error) error {
	slices.SortFunc(captures, func(a, b collection.Capture) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Crawl, b.Crawl), cmp.Compare(a.Offset, b.Offset))
	})
	hasLink, listed := map[string]bool{}, map[[2]string]bool{}
	for i := range captures {
		c := &captures[i]
		stamp := markedStampOf(c)
		if listed[[2]string{c.URL, stamp}] {
			continue
		}
		if listed[[2]string{c.URL, stamp}] = true; !hasLink[c.URL] {
			hasLink[c.URL], stamp = true, stampOf(c.Time)
		}
		if err := see(c, stamp); err != nil {
			return err
		}
	}
	return nil
}
