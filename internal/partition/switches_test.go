package partition

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestASwitchDoesNotChangeThePageToWhichItReturns(t *testing.T) {
	const site = "http://h0.test"
	for _, c := range []struct{ link, sets, want string }{
		{"/lang?next=%2Fa", "l=fr", ""},
		{"/a?locale=pt", "l=pt_BR", ""},
		{"/money?back=" + site + "/a", "c=chf", ""},
		{"/a?key=4711", "pass=f00d4711", "pass=f00d4711"},
		{"/agree?next=/a", "agreed=yes", "agreed=yes"},
		{"/enter/fr", "l=fr", "l=fr"},
	} {
		b, got := newBench(t, func(*crawl.Spec) {}), "no request"
		b.site = func(task *wire.Task) *wire.Result {
			switch task.Url {
			case homePage:
				return linking(crawl.HopLink, site+c.link)
			case site + c.link:
				return b.redirecting(task, site+"/a", c.sets+"; Path=/")
			case site + "/a":
				got = string(task.Cookie)
			}
			return &wire.Result{Status: 200}
		}
		if b.runWithCrashes(1); got != c.want {
			t.Errorf("after %s the page got %q, want %q", c.link, got, c.want)
		}
	}
}
