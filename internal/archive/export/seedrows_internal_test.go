package export

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestASeedsRowShowsOnlyRedirectsThatItsSiteSent(t *testing.T) {
	const secure, plain = "https://a.test/", "http://a.test/"
	seed := func(status int64, failure crawl.Skip) index.Entry {
		return index.Entry{URL: secure, Status: status, Failure: string(failure)}
	}
	twin := func(status int64, failure crawl.Skip) index.Entry {
		return index.Entry{URL: plain, Via: secure, Hops: "R", Status: status, Failure: string(failure)}
	}
	for want, entries := range map[string][]index.Entry{
		`http://a.test/ 200 "" 0 failed`:                   {twin(200, ""), seed(-2, crawl.FailScheme)},
		`http://a.test/ 301 "http://www.a.test/" 0 failed`: {twin(301, ""), {URL: "http://www.a.test/", Via: plain, Hops: "RR", Status: 200}},
		`http://a.test/ -9998 "" 1 failed`:                 {seed(-2, crawl.FailScheme), twin(-9998, crawl.FailRobots)},
		`https://a.test/ 200 "" 0 failed`:                  {twin(301, ""), seed(200, "")},
		`https://a.test/ 302 "http://a.test/" 0 failed`:    {seed(302, ""), twin(200, "")},
		`https://a.test/ -2 "" 2 failed`:                   {twin(-2, "fetch_failed"), seed(-2, "fetch_failed")},
	} {
		tally, key := index.Tally{}, index.NumberKey(index.Seeds, 0)
		for _, e := range entries {
			tally.Count(&e)
		}
		row := Crawl{}.seedRow(index.Keyed{Key: key, Total: *tally[key]})
		if got := fmt.Sprintf("%s %d %q %d failed", row.Name, row.Status, row.Redirect, row.Failed); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
