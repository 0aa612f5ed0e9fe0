package archive

import (
	"context"
	"errors"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// Originals returns those among some crawls in which a complete archive's revisits have their originals.
// It reads the whole index, unless it has found them all.
func (x *Index) Originals(ctx context.Context, m Manifest, among map[string]bool) (named []string, _ error) {
	if !pack.AllSealed(m.Head) {
		return nil, errors.New("the archive is not complete")
	} else if len(among) == 0 || m.Head.GetSealedBytes() == 0 {
		return nil, nil
	}
	v, err := x.View(ctx, func(context.Context) (Manifest, error) { return m, nil }, m.Size(), nil, nil)
	if err != nil {
		return nil, err
	}
	found := map[string]bool{}
	for row, err := range index.Each(v.Rows(ctx, index.ByURL)) {
		if err != nil {
			return nil, err
		}
		e := index.Decode(row.Value)
		if crawl := e.Payload(m.Crawl).Crawl; among[crawl] && !found[crawl] {
			if found[crawl], named = true, append(named, crawl); len(named) == len(among) {
				break
			}
		}
	}
	return named, nil
}
