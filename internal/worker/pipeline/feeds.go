package pipeline

import (
	"regexp"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

// readListsAgain adds the feeds and sitemaps of skipped pages. They would pile up, so it lets go of one that lists
// only its own page, as that of an article's comments does, and of one to whose page the seed has ceased to link.
func (s *sifter) readListsAgain(seed crawl.Entry, runs []*earlierRun, ofSeed crawl.Links) {
	var linked map[string]bool
	met := map[string]bool{}
	for _, run := range runs {
		if run == nil || len(run.Lists) == 0 {
			continue
		} else if linked == nil {
			linked = map[string]bool{}
			for link := range ofSeed.Each() {
				linked[string(link.URL)] = true
			}
		}
		for _, row := range run.Lists {
			e := index.Decode(row)
			if met[e.URL] || linked[e.URL] || strings.TrimLeft(e.Hops, "R") == "LL" && !linked[e.Via] {
				continue
			}
			met[e.URL] = true
			if way := wayUnder(seed, &e); mayListNews(&e, s.search(run.Crawl, &e, way).GetLinks()) {
				s.tryAgain(way, "", asNews)
			}
		}
	}
}

// mayListNews is true of an empty feed, and of one that leads elsewhere than to its own page.
func mayListNews(feed *index.Entry, listed crawl.Links) bool {
	hasIcon := false
	others := listed.Without(func(link crawl.Link) bool {
		if link.Hop != crawl.HopLink || isAround(feed, string(link.URL)) {
			return true
		}
		isIcon := !hasIcon && namesPicture.Match(link.URL) // One picture is no news.
		hasIcon = hasIcon || isIcon
		return isIcon
	})
	return len(listed) == 0 || len(others) > 0
}

// isAround reports whether a feed's link leads only to itself, to the page that names it, to that page's comments, or up towards the home page.
func isAround(feed *index.Entry, url string) bool {
	rest, isBelow := strings.CutPrefix(url, feed.Via)
	return url == feed.URL || url == feed.Via || strings.HasPrefix(feed.Via, strings.TrimSuffix(url, "/")+"/") ||
		isBelow && namesComments.MatchString(rest)
}

var (
	namesComments = regexp.MustCompile(`(?i)comments?([^a-z]|$)`)
	namesPicture  = regexp.MustCompile(`(?i)^[^?]*\.(png|jpe?g|gif|webp|avif|svg|ico|bmp)($|\?)`)
)
