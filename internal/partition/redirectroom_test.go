package partition

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestNoLimitSavesAPageAsTheRedirectToItsCheck(t *testing.T) {
	for name, limit := range map[string]func(*crawl.Limits, int64){
		"pages":  func(l *crawl.Limits, n int64) { l.MaxPages = &n },
		"host":   func(l *crawl.Limits, n int64) { l.MaxPagesPerHost = &n },
		"domain": func(l *crawl.Limits, n int64) { l.MaxPagesPerDomain = &n },
		"bytes":  func(l *crawl.Limits, n int64) { l.MaxBytes = new(100 * n) },
	} {
		for n := int64(2); n < 14; n++ {
			b := newBench(t, func(s *crawl.Spec) { limit(&s.Limits, n) })
			b.site = func(task *wire.Task) (result *wire.Result) {
				back, isCheck := strings.CutPrefix(task.Url, "http://h0.test/check?")
				switch {
				case task.Robots:
					return &wire.Result{Status: 404}
				case task.Url == homePage:
					result = linking(crawl.HopLink, articles(30)...)
				case isCheck:
					result = b.redirecting(task, "http://h0.test/article"+back, "ok=1; Path=/")
				case cookieOf(task, "ok") == "":
					result = b.redirecting(task, "http://h0.test/check?"+strings.TrimPrefix(task.Url, "http://h0.test/article"))
				default:
					result = &wire.Result{Status: 200}
				}
				result.RecordBytes = 100
				return result
			}
			b.runToEnd()
			if records := fmt.Sprint(b.records()); strings.Contains(records, "redirects") {
				t.Errorf("%s %d: the archive has %s", name, n, records)
			}
			if saved := b.head.Position.GetSaved(); saved != n && name != "bytes" || saved < 2 || saved > 30 {
				t.Errorf("%s %d: %d are saved", name, n, saved)
			}
		}
	}
}
