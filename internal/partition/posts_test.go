package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAPostThatIsOpenWhenItsCrawlLeavesIsNotSentAgainAndTheOthersAreSent(t *testing.T) {
	const posts = 4
	for name, leave := range map[string]func(*bench){
		"a suspension": func(b *bench) {
			a := b.assignment()
			if a.Run = false; b.p.Update(b.now, a) != nil {
				t.Fatal("it cannot be suspended")
			}
		},
		"a hand-over": func(b *bench) { b.p.HandOver(b.now, "") },
	} {
		b := newBench(t, func(spec *crawl.Spec) {
			spec.Posts, spec.Politeness = crawl.PostsAll, crawl.Politeness{Connections: 1, Robots: crawl.RobotsIgnore}
		})
		sent := map[string]int{}
		b.site = func(task *wire.Task) *wire.Result {
			var links crawl.LinksBuilder
			for n := 0; n < posts && task.Path == ""; n++ {
				links.AddLink(crawl.Link{URL: fmt.Append(nil, "http://h0.test/vote/", n), Hop: crawl.HopEmbed, Details: crawl.Details("").With(crawl.Method, "POST")})
			}
			sent[task.Url]++
			return &wire.Result{Outcome: wire.Outcome_CAPTURED, Status: 200, Links: links.Links()}
		}
		for open := false; !open; b.commit() {
			b.advance(100 * time.Millisecond)
			if v, _, _ := b.p.Lend(b.now); v != nil && v.Tasks[0].Path == "" {
				b.run(v)
			} else if v != nil {
				sent[v.Tasks[0].Url]++
				open = true
			}
		}
		leave(b)
		b.runToEnd()
		b.ending = nil
		b.takeOver()
		b.runToEnd()
		for n := range posts {
			if url := fmt.Sprint("http://h0.test/vote/", n); sent[url] != 1 {
				t.Errorf("after %s, %s was sent %d times", name, url, sent[url])
			}
		}
		b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnURLFailed: 1})
	}
}
