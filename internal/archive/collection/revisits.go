package collection

import (
	"context"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// OriginalOf returns the capture that has the payload of an imported revisit, among those that a filter keeps.
// It may be one of an import that has left, which no other lookup finds.
func (r *Reader) OriginalOf(ctx context.Context, revisit *Capture, filter Filter) (_ Capture, found bool, _ error) {
	url, at, dated := revisit.Referent()
	wanted := index.UsualDigest(revisit.Digest)
	isOriginal := func(c *Capture) bool {
		switch {
		case c.Kind == index.KindRevisit:
			return false
		case index.UsualDigest(c.Digest) == wanted:
			return true
		case len(c.Digest) == len(revisit.Digest): // Otherwise one lacks it, or has it by another algorithm or in another base.
			return false
		case dated:
			return c.Time.Unix() == at.Unix() && c.Status == revisit.Status
		}
		return revisit.Digest == "" && c.URL == url && c.Status == revisit.Status && !c.Time.After(at) // The server said that it was not modified.
	}
	fits := func(c *Capture) (bool, error) {
		keep, err := filter.keeps(c)
		return keep && isOriginal(c), err
	}
	if listed, found, err := r.Nearest(ctx, url, at, fits); found || err != nil {
		return listed, found, err
	}
	return r.nearest(ctx, spanOf(url).in(originals), url, at, fits)
}
