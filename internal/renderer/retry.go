package renderer

// When a retry saves a script or data that had failed, the old crawl's pages that lacked it must be fetched and
// rendered again. The holder asks for a render of that file, which uses no browser and only names those pages.
//
// An archive knows just the first page that asked for a file, and how many pages were rendered incompletely.
// If that was one, it is that page. If more, any page of its host may be among them, or be one that they stood for.
// If the file lies on another host, so may any page of the crawl.

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// namingTime is how long a task takes for each page that it names. That is far cheaper for us than it is for the
// holder to take the page in, which no share of its CPU pays for. So the task waits, and pays with its turn.
const namingTime = 100 * time.Microsecond

func (j *task) findSpoiled(ctx context.Context, retried []string) error {
	var views []*archive.View // oldest first, and the retry's own last
	var incomplete int64
	for _, id := range append(slices.Clip(retried), j.archive.job.Crawl) {
		source := j.archive.coordinators.Archive(id)
		if id == j.archive.job.Crawl {
			source = j.archive.locate
		}
		m, err := source(ctx)
		if isGone(err) {
			continue
		} else if err != nil {
			return err
		}
		view, err := j.archive.index.View(ctx, source, m.Size(), nil, nil)
		if err != nil {
			return err
		}
		views = append(views, view)
		for _, w := range m.Head.GetPosition().GetWarnings() {
			if w.Code == string(crawl.WarnRenderIncomplete) && id != j.archive.job.Crawl {
				incomplete += w.Count
			}
		}
	}
	first, err := firstPage(ctx, views, j.from.URL)
	if err != nil || incomplete == 0 || first.URL == "" {
		return err
	}
	j.again(first, first)
	if incomplete == 1 {
		return nil
	}
	host := strings.TrimSuffix(index.URLPrefix(weburl.Origin(first.URL)+"/"), " ")
	old := views[:len(views)-1]
	err = j.namePages(ctx, old, first, host, "")
	if err == nil && weburl.Host(j.from.URL) != weburl.Host(first.URL) {
		err = j.namePages(ctx, old, first, index.ByURL, host)
	}
	wait.Sleep(ctx, time.Duration(len(j.Again))*namingTime)
	return err
}

// namePages names those whose keys have a prefix, except for those that have the other, unless that is empty.
func (j *task) namePages(ctx context.Context, views []*archive.View, first index.Entry, prefix, except string) error {
	for _, view := range views {
		for row, err := range index.Each(view.Rows(ctx, prefix)) {
			if err != nil {
				return err
			} else if j.Incomplete || !strings.HasPrefix(row.Key, prefix) {
				break
			} else if e := index.Decode(row.Value); isPage(&e) && (except == "" || !strings.HasPrefix(row.Key, except)) {
				j.again(e, first)
			}
		}
	}
	return nil
}

func isPage(e *index.Entry) bool { return e.IsPage() && e.IsHTML() }

// again names a page. The first lies as deep as the file, so its depth counts from there.
func (j *task) again(page, first index.Entry) {
	depth := int(j.from.Depth) + strings.Count(page.Hops, string(crawl.HopLink)) - strings.Count(first.Hops, string(crawl.HopLink))
	if j.againBytes > maxFoundBytes {
		j.Incomplete = true
	} else if _, skip := j.admit(crawl.Link{URL: []byte(page.URL), Hop: crawl.HopLink}); skip != crawl.SkipExcluded { // It was in the old scope.
		j.Again, j.againBytes = append(j.Again, &wire.RenderPage{Url: strings.Clone(page.URL), Depth: uint32(max(0, depth))}), j.againBytes+len(page.URL)
	}
}

// firstPage goes back along the way to a URL, through redirects and other scripts, until it comes to a page. It returns an empty entry if there is none.
func firstPage(ctx context.Context, views []*archive.View, url string) (e index.Entry, err error) {
	for seen := map[string]bool{"": true}; !seen[url]; url = e.Via {
		seen[url] = true
		for _, view := range views {
			if e, err = view.Find(ctx, url); err != nil || e.URL != "" {
				break
			}
		}
		if err != nil || isPage(&e) {
			return e, err
		}
	}
	return index.Entry{}, nil
}

// isGone takes an error of locating a crawl. Its owner may have deleted it, or its record may be damaged.
func isGone(err error) bool {
	return status.Code(err) == codes.NotFound || status.Code(err) == codes.DataLoss
}
