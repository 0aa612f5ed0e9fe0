package public

// The banners sale-300x250.png and sale-728x90.png are named like two sizes of one picture, and are two pictures.
// So the look of a name only finds candidates. This file has the evidence without which none is shown:
//
//   - The saved size follows from the crawl's window, so the page has most likely made the wanted one from the reader's.
//   - The page lists both URLs as the choices of one picture.

import (
	"bytes"
	"context"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/html"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

// A length is a number of pixels in a picture's URL.
type length struct {
	pixels   float64
	isHeight bool
}

// beforeHeight matches the end of what precedes a height, as in 800x600, w_800,h_600 and ?height=600.
var beforeHeight = regexp.MustCompile(`(?i)(?:\d[x,:]|^[!^]*,|(?:^|[^t])h[-_=:]?|hei(?:ght)?[-_=:]?)$`)

// extent returns the width and the height in a picture's URL. Either is 0 if that does not say.
func (p picture) extent() (width, height float64) {
	for _, each := range p.parts {
		for _, l := range each.lengths {
			if l.isHeight || p.tried.paired && width > 0 {
				height = l.pixels
			} else {
				width = l.pixels
			}
		}
	}
	return width, height
}

// A window is the size of a browser's window or screen.
type window struct{ width, height float64 }

// crawlsScreen is what headless Chromium reports as its screen, whatever its window.
var crawlsWindow, crawlsScreen = window{crawl.WindowWidth, crawl.WindowHeight}, window{800, 600}

// windowsOf returns the windows that a capture's crawl may have had. An import does not say, so it gets the usual ones.
func windowsOf(c *collection.Capture) []window {
	if c.IsImported() {
		return []window{crawlsWindow, {1360, 1020}, {1366, 768}, {1400, 900}, {1440, 900}, {1920, 1080}}
	}
	return []window{crawlsWindow}
}

// A leeway says what a page may have made of a side of the window.
type leeway struct {
	least  float64 // the share that its margins leave
	shares []float64
}

var (
	// A size in a file's name is mostly fixed, and many fixed sizes lie near a window's by chance.
	narrow = leeway{0.9, []float64{1. / 4, 1. / 3, 1. / 2, 2. / 3, 3. / 4}}
	// A size in a folder or a query goes to a service that makes any. This allows for a sidebar, and for tenths.
	wide = leeway{0.765, append([]float64{0.3, 0.4, 0.6, 0.7}, narrow.shares...)}
)

// allows reports whether a page can have made a length from a window's side: all of it but for its margins,
// that rounded up to a hundred, twice that for a sharper screen, or the share of some columns.
func (l leeway) allows(side, length float64) bool {
	fills := func(length float64) bool { return l.least*side <= length && length <= 100*math.Ceil(side/100) }
	isShare := func(share float64) bool { return math.Abs(length-share*side) < 1 }
	return fills(length) || fills(length/2) || slices.ContainsFunc(l.shares, isShare)
}

// followsWindow reports whether a saved picture's URL has the crawl's window where the wanted one has something else.
func followsWindow(c *collection.Capture, wanted picture) bool {
	saved := pictureOf(index.PageOf(c.URL), wanted.tried)
	width, height := saved.extent()
	newWidth, newHeight := wanted.extent()
	_, density := saved.size()
	_, newDensity := wanted.size()
	isMade, room := !saved.hasSizeInFileName(), narrow
	if isMade {
		room = wide
	}
	var widthFollows, heightFollows bool
	for _, w := range windowsOf(c) {
		follows := room.allows(w.width, width)
		widthFollows = widthFollows || follows
		heightFollows = heightFollows || (follows || width == 0) && (height == crawl.WindowHeight || isMade && room.allows(w.height, height))
	}
	if isMade && width == crawlsScreen.width {
		widthFollows, heightFollows = true, heightFollows || height == crawlsScreen.height
	}
	switch {
	case width == newWidth && height == newHeight: // Only the screens differ.
		return density != newDensity && (max(density, 1) == 1 || c.IsImported())
	case width == newWidth:
		return heightFollows && newHeight > 0 && (wanted.tried.nth == 0 || height == crawl.WindowHeight)
	case newWidth == 0, wanted.tried.nth > 0 && width != crawl.WindowWidth: // Nothing marks that number as a size.
		return false
	case width == crawl.WindowWidth && isMade:
		return true
	}
	// Many fixed pictures have such a width by chance. Those that follow a window do so in their height too, or keep that, or their shape.
	keepsShape := height == newHeight || math.Abs(height*newWidth-newHeight*width) <= max(width, newWidth)
	return widthFollows && (heightFollows || keepsShape)
}

// hasSizeInFileName is false of the URLs by which services make a picture in any size, and which have that in a folder or the query.
func (p picture) hasSizeInFileName() bool {
	path := slices.DeleteFunc(slices.Clone(p.parts), func(each part) bool { return each.inQuery })
	last := path[len(path)-1]
	return last.hasSize && !strings.Contains(last.text, "=")
}

// sameAs returns those of some pictures that are known to be the one at a URL.
func (r *request) sameAs(ctx context.Context, found []*collection.Capture, url string, wanted picture, at time.Time) ([]*collection.Capture, error) {
	same := slices.DeleteFunc(slices.Clone(found), func(c *collection.Capture) bool { return !followsWindow(c, wanted) })
	if len(same) > 0 {
		return same, nil
	}
	// The viewer names the page that asks, unless that page forbids it. An index names the first that has led to a picture.
	for _, page := range slices.Compact([]string{r.Header.Get("X-Proxy-Referer"), found[0].Via}) {
		choices, err := r.choicesBeside(ctx, page, url, at)
		same = slices.DeleteFunc(slices.Clone(found), func(c *collection.Capture) bool { return !choices[index.PageOf(c.URL)] })
		if err != nil || len(same) > 0 {
			return same, err
		}
	}
	return nil, nil
}

// maxListingBytes of a page are searched for a picture's choices.
const maxListingBytes = 2 << 20

// choicesBeside returns the other URLs of each picture of a page that lists a URL, as index.PageOf spells them.
func (r *request) choicesBeside(ctx context.Context, page, url string, at time.Time) (map[string]bool, error) {
	page, err := weburl.Normalize(page)
	if err != nil {
		return nil, nil
	}
	c, err := r.nearest(ctx, index.Named(page), at, r.isListed)
	if err == errNotArchived {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var choices map[string]bool
	err = r.readPage(ctx, c, func(text []byte, _ string) { choices = choicesIn(text, c.URL, index.PageOf(url)) })
	return choices, err
}

// readPage calls read with the start of a capture's HTML, if it has any, and charges the reader for that.
func (r *request) readPage(ctx context.Context, c *collection.Capture, read func(text []byte, contentType string)) error {
	if !c.IsHTML() {
		return nil
	}
	saved, _, err := r.resolve(c)
	if err == errNotArchived {
		return nil
	} else if err != nil {
		return err
	}
	response := bytes.NewBufferString("HTTP/1.1 200 OK\r\nContent-Encoding: " + saved.Header.Get("Content-Encoding") + "\r\n\r\n")
	_, _ = response.ReadFrom(io.LimitReader(saved.Payload, maxListingBytes)) // What came before a failure still counts.
	began := time.Now()
	_, _, text := fetch.ParseSaved(response.Bytes(), maxListingBytes)
	read(text, saved.Header.Get("Content-Type"))
	return r.account.pay(ctx, min(time.Since(began), 100*turn))
}

// afterDescriptor matches what stands before a URL in a srcset that has no space after its commas.
var afterDescriptor = regexp.MustCompile(`^[\d.]+[wxh](?:,|$)`)

// choicesIn goes by single elements. The sources of a picture element do not count together, since they may be different drawings.
func choicesIn(page []byte, base, wanted string) map[string]bool {
	choices := map[string]bool{}
	for tokens := html.NewTokenizer(bytes.NewReader(page)); tokens.Next() != html.ErrorToken; {
		var urls []string
		token := tokens.Token()
		for _, a := range token.Attr {
			if token.Data == "base" && a.Key == "href" {
				base, _ = weburl.Resolve(base, a.Val) // Without a base, only whole URLs count.
			} else if len(base) <= maxPictureBytes && (a.Key == "src" || a.Key == "data-src" || strings.HasSuffix(a.Key, "srcset")) {
				for field := range strings.FieldsSeq(a.Val) {
					ref := strings.TrimRight(afterDescriptor.ReplaceAllString(field, ""), ",")
					if url, err := weburl.Resolve(base, ref); err == nil && ref != "" {
						urls = append(urls, index.PageOf(url))
					}
				}
			}
		}
		if slices.Contains(urls, wanted) {
			for _, url := range urls {
				choices[url] = true
			}
		}
	}
	return choices
}
