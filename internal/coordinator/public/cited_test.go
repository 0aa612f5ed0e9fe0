package public_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/coordinator/public"
)

func TestABlockTakesEveryLinkOfTheArchiveForItsPageAndNoSitesURL(t *testing.T) {
	l := open(t)
	p, other := l.publish("news", api.AccessPublic), l.neighbour("other")
	other.publish("open", api.AccessUnlisted)
	other.publish("closed", api.AccessPublic)
	must(other.UpdateCollection(t.Context(), "closed", api.CollectionPatch{Access: new(api.AccessPrivate)}))
	host, captures := public.ViewersPlace("City Library", "news")
	viewer := func(kind string) string { return "http://" + host + strings.Replace(captures, "captures", kind, 1) }
	const page, refused, asGiven = "http://a.test/story?id=1", "refused", "as given"
	for _, c := range [][2]string{
		{p + "/2020/" + page, page},
		{viewer("w") + "20200101000000mp_/" + page, page},
		{viewer("w") + "20200101000000im_/" + page, page},
		{viewer("captures") + "20200101000000id_/" + page, page},
		{"http://" + host + "/City%20Library/news/2020/" + page, page},
		{"http://localhost:1/City%20Library/news/2020/a.test/story?id=1", page},
		{"https://second.test/City%20Library/news/20200101000000/" + page, page},
		{"https://second.test/City%20Library/news/*/" + page, page},
		{"https://second.test/City%20Library/news/20200101000000/a.test/story?id=1", page},
		{"https://second.test/City%20Library/news/2020/a.test/story?id=1", page},
		{"https://second.test/City%20Library/news/*/a.test", "http://a.test/"},
		{"https://second.test/City%20Library/news/20200101000000123456789/a.test", "http://a.test/"},
		{viewer("loader"), refused},
		{"http://localhost:1/City%20Library/news/", refused},
		{"https://second.test/other/open/2020/" + page, refused},
		{"https://second.test/other/closed/2020/" + page, asGiven},
		{"https://second.test/City%20Library/none/2020/" + page, asGiven},
		{"https://a.test/City%20Library/news/2020/story.html", asGiven},
		{"http://localhost:1/story", asGiven},
	} {
		block, err := l.CreateBlock(t.Context(), api.BlockRequest{URL: c[0]})
		got := strings.Replace(block.URL, c[0], asGiven, 1)
		if client.StatusOf(err) == 422 {
			got = refused
		}
		if got != c[1] {
			t.Errorf("%s: got %q (%v), want %q", c[0], got, err, c[1])
		}
	}
}
