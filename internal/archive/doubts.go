package archive

import (
	"context"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Doubts are the URLs of one crawl whose responses may be other URLs', since their site has sent a surplus answer.
// The records stay in the WARC, but no lookup finds them, and no CDXJ lists them.
type Doubts map[string]bool

// Cover reports whether an entry of the crawl is in doubt.
func (d Doubts) Cover(e *index.Entry) bool { return len(d) > 0 && d[e.URL] }

// hasDoubts needs no index, since the commit that has a record of doubt has its warning too.
func hasDoubts(p *wire.Position) bool {
	return slices.ContainsFunc(p.GetWarnings(), func(w *wire.Warning) bool { return w.Code == string(crawl.WarnSurplusAnswer) })
}

type doubtsKey struct {
	crawl   string
	version int64
}

// Doubts reads the view's errors, but only if its crawl has warned of a surplus answer.
func (v *View) Doubts(ctx context.Context) (Doubts, error) {
	if !v.hasDoubts {
		return nil, nil
	}
	key := doubtsKey{v.crawl, v.Version}
	if known, ok := v.index.cache.Get(key).(Doubts); ok {
		return known, nil
	}
	doubts, bytes := Doubts{}, 0
	for row, err := range index.Each(v.Rows(ctx, index.Errors)) {
		if err != nil {
			return nil, err
		}
		if e := index.Decode(row.Value); e.Failure == string(crawl.FailInDoubt) {
			doubts[strings.Clone(e.URL)], bytes = true, bytes+len(e.URL)
		}
	}
	v.index.cache.Put(key, doubts, int64(bytes+64*len(doubts)))
	return doubts, nil
}
