package public

// This file finds the sizes in which a collection has a picture. A size may come early in a URL, so a site's other pictures
// lie between them in the index. The search therefore goes part by part, and leaps from each size that it meets to the next.

import (
	"cmp"
	"context"
	"image"
	_ "image/gif" // These tell image.DecodeConfig their formats.
	_ "image/jpeg"
	_ "image/png"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	_ "golang.org/x/image/webp"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// One search leaps so often, and compares so many sizes. Its reader pays for each leap.
	maxLeaps, maxSizes = 1000, 32
	leapCost           = 20 * time.Microsecond
	parseCost          = 200 * time.Nanosecond // of each byte of a URL, each time that its sizes are looked for
	// maxPictureBytes is the length of the longest URL for which other sizes are looked for.
	maxPictureBytes = 2 << 10
	// A picture's size is looked for in its first pictureHeadBytes.
	pictureHeadBytes = 256 << 10
)

// otherSize returns the picture of a URL in the nearest size that the same visit has saved, or else any other. If a block covers
// that URL or any size that is found, it fails with errBlocked: whoever took one size down meant the picture.
func (r *request) otherSize(ctx context.Context, url string, at time.Time) (*collection.Capture, error) {
	if len(url) > maxPictureBytes {
		return nil, errNotArchived
	}
	key := strings.TrimSuffix(index.URLPrefix(url), " ")
	s := sizeSearch{ctx: ctx, captures: r.captures, account: r.account}
	for _, tried := range append([]bareNumber{{}}, pictureOf(key, bareNumber{}).bareNumbers()...) {
		r.account.owed.Add(int64(len(url)) * int64(parseCost))
		wanted := pictureOf(index.PageOf(url), tried)
		if pixels, density := wanted.size(); pixels+density == 0 {
			continue
		}
		s.key, s.name, s.urls = pictureOf(key, tried), wanted.name(), nil
		if err := s.walk(s.key.host, 0); err != nil {
			return nil, err
		}
		found, err := r.picturesAt(ctx, s.urls, at, tried)
		if err != nil {
			return nil, err
		} else if len(found) == 0 {
			continue
		}
		if same, err := r.sameAs(ctx, found, url, wanted, at); err != nil {
			return nil, err
		} else if len(same) > 0 {
			return nearestSize(same, wanted, at), r.checkUnblocked(found, url)
		}
	}
	return nil, errNotArchived
}

// picturesAt returns the nearest whole picture of each URL that has one. It returns none unless each fits the size in its URL.
// So the pictures of a gallery that are named 799, 800 and 801 never stand for each other.
func (r *request) picturesAt(ctx context.Context, urls []string, at time.Time, tried bareNumber) ([]*collection.Capture, error) {
	var found []*collection.Capture
	for _, other := range urls {
		c, err := r.nearest(ctx, index.Named(other), at, func(c *collection.Capture) (bool, error) {
			exists, err := r.exists(c)
			return exists && c.Status == http.StatusOK && c.Truncated == "" && strings.HasPrefix(strings.ToLower(c.MIME), "image/"), err
		})
		if err == errNotArchived {
			continue
		} else if err != nil {
			return nil, err
		} else if fits, err := r.fitsItsURL(c, pictureOf(index.PageOf(c.URL), tried)); !fits {
			return nil, err
		}
		found = append(found, c)
	}
	return found, nil
}

// fitsItsURL reports whether what was taken for a size in a saved picture's URL can be one.
//
// A bare number must be the picture's real width or height, or that of the crawl's window. A number that is marked as a size
// is believed, unless the picture is larger in both directions. Then it names something else, as in /cars/w123/a.jpg or shoe.jpg?size=42.
func (r *request) fitsItsURL(c *collection.Capture, named picture) (bool, error) {
	sides := named.sides()
	if slices.Equal(sides, []int{crawl.WindowWidth}) || slices.Equal(sides, []int{crawl.WindowWidth, crawl.WindowHeight}) {
		return true, nil
	}
	pixels, density := named.size()
	if named.tried.nth == 0 && pixels == 0 {
		return true, nil
	}
	saved, _, err := r.resolve(c)
	if err != nil {
		return false, err
	}
	real, _, err := image.DecodeConfig(io.LimitReader(saved.Payload, pictureHeadBytes))
	if named.tried.nth == 0 { // AVIF and SVG cannot be measured here.
		return err != nil || float64(min(real.Width, real.Height)) <= pixels*max(density, 1), nil
	}
	return err == nil && len(sides) > 0 && !slices.ContainsFunc(sides, func(side int) bool { return side != real.Width && side != real.Height }), nil
}

func (r *request) checkUnblocked(found []*collection.Capture, url string) error {
	for _, c := range found {
		if blocked, err := r.isBlocked(r.blocks, c); blocked || r.blocks.covers(url, c.Time) {
			return cmp.Or[error](err, errBlocked)
		}
	}
	return nil
}

func nearestSize(found []*collection.Capture, wanted picture, at time.Time) *collection.Capture {
	visit := slices.MinFunc(found, func(a, b *collection.Capture) int {
		return cmp.Compare(secondsApart(a.Time, at), secondsApart(b.Time, at))
	}).Time
	found = slices.DeleteFunc(found, func(c *collection.Capture) bool { return c.Time.Sub(visit).Abs() > sameVisit })
	distance := func(c *collection.Capture) float64 {
		return wanted.distanceTo(pictureOf(index.PageOf(c.URL), wanted.tried))
	}
	return slices.MinFunc(found, func(a, b *collection.Capture) int { return cmp.Compare(distance(a), distance(b)) })
}

// A sizeSearch collects the URLs that differ from one picture's only in their sizes.
type sizeSearch struct {
	ctx      context.Context
	captures *collection.Reader
	account  *account
	key      picture // of the URL that is wanted
	name     string  // of the picture, with its upper case

	leaps int
	urls  []string
}

// walk looks at the keys that begin with a text, which stands for the parts before one.
func (s *sizeSearch) walk(start string, i int) error {
	if i == len(s.key.parts) {
		return s.collect(start + " ")
	}
	own := s.key.parts[i]
	if !own.hasSize {
		return s.walk(own.after(start, own.text), i+1)
	}
	unsized := start
	if own.bare != "" {
		unsized = own.after(start, own.bare)
	}
	if err := s.walk(unsized, i+1); err != nil {
		return err
	}
	ends := "/? "
	if own.inQuery {
		ends = "& "
	}
	before, last := len(own.after(start, "")), ""
	for from, until := own.after(start, own.head+"0"), own.after(start, own.head+":"); ; { // A digit follows the head.
		c, err := s.first(from, until)
		if c == nil {
			return err
		}
		end := before + strings.IndexAny(c.Key[before:], ends)
		if other := s.key.partAt(i, c.Key[before:end]); other.hasSize && other.bare == own.bare && other.text != last {
			if err := s.walk(c.Key[:end], i+1); err != nil {
				return err
			}
			last = other.text
		}
		from = c.Key[:end+1] + "\x7f"
	}
}

// first returns nil if the range is empty, or the search has gone on long enough.
func (s *sizeSearch) first(from, until string) (*collection.Capture, error) {
	if s.leaps++; s.leaps > maxLeaps || len(s.urls) >= maxSizes {
		return nil, nil
	} else if err := s.account.pay(s.ctx, leapCost+time.Duration(len(from))*parseCost); err != nil {
		return nil, err
	}
	for c, err := range s.captures.Scan(s.ctx, from, until, false) {
		if err != nil {
			return nil, err
		}
		return &c, nil
	}
	return nil, nil
}

// collect notes the URL of a key, unless that differs in its upper case.
func (s *sizeSearch) collect(prefix string) error {
	c, err := s.first(prefix, prefix+"~")
	if c != nil && c.Method == "" && pictureOf(index.PageOf(c.URL), s.key.tried).name() == s.name {
		s.urls = append(s.urls, c.URL)
	}
	return err
}
