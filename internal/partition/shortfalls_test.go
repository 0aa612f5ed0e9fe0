package partition

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestHostsThatShareARateLimitArePacedTogether(t *testing.T) {
	w := newTroubledWeb(t, 16, 0, nil)
	var urls []string
	for host := range 8 {
		urls = append(urls, numbered(fmt.Sprint("http://h", host, ".test/%d"), 15)...)
	}
	w.site = index(crawl.HopLink, urls...)
	served, refused := -3*time.Second, 0
	w.status = func(url string, at time.Duration) int {
		if isRobots(url) {
			return 200
		} else if at < served+3*time.Second {
			refused++
			return 429
		}
		served = at
		return 200
	}
	var breach error
	if took := w.crawl(3 * time.Hour); refused > len(urls)/2 {
		breach = fmt.Errorf("%d pages took %v and %d refusals", len(urls), took, refused)
	}
	knownbug.MayShow(t, "169", breach) // Rests are drawn at random.
}

func TestAnEmbedAtADeadSiteDelaysNoSmallCrawl(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopEmbed, "http://dead.test/a.png")
	w.status = func(url string, _ time.Duration) int {
		return statusIf(strings.HasPrefix(url, "http://dead.test"), hang)
	}
	var breach error
	if took := w.crawl(time.Hour); took > 5*time.Second {
		breach = errors.New("it took " + took.String())
	}
	knownbug.Shows(t, "170", breach)
}
