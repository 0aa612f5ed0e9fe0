package public

// A timestamp of 14 digits means the nearest good capture (choose.go). Each capture also has an exact timestamp, with nine
// more digits. That always gives the capture's own record, even if that is an error. All lists link to those.

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// exactly returns the capture that a link's exact timestamp names, or errNotArchived. A page's embeds are asked for with the page's timestamp.
func (r *request) exactly(ctx context.Context, l link) (*collection.Capture, error) {
	if len(l.stamp) != index.ExactDigits || r.Method == http.MethodPost {
		return nil, errNotArchived
	}
	c, err := r.exactlyUnder(ctx, l, l.url)
	if page, form, isPost := strings.Cut(l.url, postMark); err == errNotArchived && isPost && strings.Contains(page, "?") {
		// A line's requestBody has a form as it was sent, with + for a space. The key has it decoded.
		sent := index.Named(page[:len(page)-1])
		sent.SetPost("application/x-www-form-urlencoded", form)
		return r.exactlyUnder(ctx, l, sent.ReplayURL())
	}
	return c, err
}

// postMark stands between a POST's URL, with a ? or an &, and its body.
const postMark = "__wb_method=POST&"

// exactlyUnder looks among the captures that have the key of a URL.
func (r *request) exactlyUnder(ctx context.Context, l link, url string) (*collection.Capture, error) {
	var named []collection.Capture
	key := index.URLPrefix(url) + l.stamp[:len(stampLayout)]
	for c, err := range r.captures.Scan(ctx, key, key+"~", false) {
		if err != nil {
			return nil, err
		} else if !c.HasTimestamp(l.stamp) || !isAt(&c, l.url) {
			continue
		}
		if exists, err := r.exists(&c); err != nil {
			return nil, err
		} else if exists {
			named = append(named, c)
		}
	}
	if len(named) == 0 {
		return nil, errNotArchived
	}
	return new(slices.MinFunc(named, inOrder)), nil
}

// isAt takes the URL of a link that has the capture's key. That of a POST goes on with its method and its body.
func isAt(c *collection.Capture, url string) bool {
	if c.Method != "" {
		return strings.HasPrefix(inLink(url), inLink(index.WithMethod(c.URL, c.Method)))
	}
	return inLink(url) == inLink(c.URL)
}

func inOrder(a, b collection.Capture) int {
	return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Crawl, b.Crawl), cmp.Compare(a.Offset, b.Offset))
}

// eachOfSecond calls see with the captures of one key. It passes over those that repeat another.
func eachOfSecond(captures []collection.Capture, see func(*collection.Capture) error) error {
	slices.SortFunc(captures, inOrder)
	listed := map[[2]string]bool{}
	for i := range captures {
		c := &captures[i]
		if address := [2]string{c.URL, c.ExactTimestamp()}; !listed[address] {
			listed[address] = true
			if err := see(c); err != nil {
				return err
			}
		}
	}
	return nil
}
