package site_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/sys/growth"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestNoTableOutgrowsItsSize(t *testing.T) {
	if long.Only(t); !growth.Counting(t) {
		return
	}
	growth.Parser{
		Starts:    "|url,|url,type\n|url,exclude\na.test,\"|url,title\na.test,",
		Fragments: "a|,|;|\"|\n|#\n|type,|subject,|s\x01.test\n|s\x01.test,Map\n|a.test\n|url,type\n",
		Drawn:     40, Most: 1 << 18,
		Parse: func(text string, _ func() bool) {
			for range site.NewTable([]byte(text)).Sites(func(url string) (site.Site, error) { return site.New(url), nil }) {
			}
		},
	}.Check(t)
}
