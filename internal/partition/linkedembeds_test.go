package partition

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// A blog has posts with a picture each, which is first met as a link. Its home page lists the posts.
type blog struct {
	posts    int
	picture  string        // the format of its URL
	inList   bool          // the home page names each picture before its post, as a sitemap or a feed may. Otherwise the post links to it
	details  crawl.Details // of that link
	redirect bool          // the picture has moved
}

func (g blog) post(n int) string { return fmt.Sprint("http://h0.test/post/", n) }

func (g blog) file(n int) string {
	if g.redirect {
		return fmt.Sprint("http://h0.test/moved/", n)
	}
	return fmt.Sprintf(g.picture, n)
}

// serve returns how often pictures are asked for as links, which costs a page's delay.
func (g blog) serve(b *bench) (asLinks *int) {
	asLinks = new(int)
	b.site = func(task *wire.Task) *wire.Result {
		var links crawl.LinksBuilder
		var n int
		scan := func(format string) bool { _, err := fmt.Sscanf(task.Url, format, &n); return err == nil }
		switch {
		case task.Url == homePage:
			for n := range g.posts {
				if g.inList {
					links.AddLink(crawl.Link{URL: fmt.Appendf(nil, g.picture, n), Hop: crawl.HopLink, Details: g.details})
				}
				links.Add([]byte(g.post(n)), crawl.HopLink)
			}
		case scan("http://h0.test/post/%d"):
			links.Add(fmt.Appendf(nil, g.picture, n), crawl.HopLink)
			links.Add(fmt.Appendf(nil, g.picture, n), crawl.HopEmbed)
		case scan(g.picture):
			if task.Id != 0 && !EntryOf(task).IsEmbed() { // A page that is only read again has no id.
				*asLinks++
			}
			if g.redirect {
				return b.redirecting(task, g.file(n))
			}
		}
		return &wire.Result{Status: 200, Links: links.Links()}
	}
	return asLinks
}

func TestAPictureThatIsFirstMetAsALinkIsFetchedAsAnEmbed(t *testing.T) {
	const named, unnamed = "http://h0.test/uploads/%d.jpg", "http://h0.test/picture?id=%d"
	for name, g := range map[string]blog{
		"on its page":                 {posts: 300, picture: named},
		"on its page, without a name": {posts: 300, picture: unnamed},
		"on its page, and moved":      {posts: 300, picture: named, redirect: true},
		"in a list":                   {posts: 300, picture: named, inList: true},
		"as a flushed list's media":   {posts: 5000, picture: unnamed, inList: true, details: crawl.Details("").With(crawl.Media, "1")},
		"in a list that is flushed":   {posts: 5000, picture: named, inList: true},
	} {
		for limit, set := range map[string]func(*crawl.Limits){
			"max_pages":          func(l *crawl.Limits) { l.MaxPages = new(int64(100)) },
			"max_pages_per_host": func(l *crawl.Limits) { l.MaxPagesPerHost = new(int64(31)) },
		} {
			t.Run(name+", "+limit, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, func(s *crawl.Spec) { set(&s.Limits) })
					b.setMemory(4 << 20)
					b.takeOver()
					asLinks := g.serve(b)
					b.stepUntil(b.hasEnded)
					archived, posts, bare := b.archived(), 0, 0
					for n := range g.posts {
						posts += archived[g.post(n)]
						if archived[g.post(n)] > archived[g.file(n)] {
							bare++
						}
					}
					isWarnedOf := bare == 1 && limit == "max_pages" && hasWarned(b.head.Position, crawl.WarnEmbedsLeft)
					if posts < 30 || bare > 0 && !isWarnedOf || *asLinks > 0 || b.p.frontier.Stats().Spilled != (g.posts > 1000) {
						t.Errorf("%d of %d posts lack their picture, and %d were fetched as links: %v", bare, posts, *asLinks, b.head.Position)
					}
				})
			})
		}
	}
}

func TestMaxPagesWarnsOfAnEmbedThatWaitsAsASeed(t *testing.T) {
	const picture = "http://h0.test/picture"
	b := newBench(t, func(s *crawl.Spec) {
		s.Seeds, s.Limits.MaxPages = append(append(s.Seeds, articles(10)...), picture), new(int64(5))
	})
	b.site = gallery(map[string]string{"/0": "+/picture"})
	b.runToEnd()
	if w := b.head.Position.Warnings; len(w) != 1 || w[0].Code != string(crawl.WarnEmbedsLeft) || w[0].Count != 1 || w[0].Example != picture {
		t.Errorf("it has saved %v, and warns %v", b.archived(), w)
	}
}

func TestMaxPagesDoesNotWarnOfEmbedsThatWereSavedAsLinks(t *testing.T) {
	for _, delayMS := range []int64{0, 1000} {
		b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxPages, s.Politeness.DelayMS = new(int64(101)), delayMS })
		blog{posts: 300, picture: "http://h0.test/picture?id=%d", inList: true}.serve(b)
		for b.ending == nil { // It runs without any commit, and so without any reading.
			if b.advance(100 * time.Millisecond); !b.visit() && b.p.counts.Saved == 101 {
				b.commit()
			}
		}
		b.wantWarningCounts(nil)
	}
}

func TestWithADelayOnlyAFewPagesWaitForTheirEmbedsAtAnyTime(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS = 5 })
	blog{posts: 300, picture: "http://h0.test/uploads/%d.jpg"}.serve(b)
	for most := int64(0); b.ending == nil; b.commit() {
		b.advance(100 * time.Millisecond)
		b.visit()
		if waiting := b.p.frontier.PendingEmbeds(); b.p.counts.Saved > 100 { // The first visits come before any embed.
			most = max(most, waiting)
		}
		if most > maxPagesBeforeEmbeds {
			t.Fatalf("%d embeds wait after %d URLs", most, b.p.counts.Saved)
		}
	}
}
