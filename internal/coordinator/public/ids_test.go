package public_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/public"
)

func TestAURLNeverGetsTheBodyOfAnotherButIsOfferedIt(t *testing.T) {
	url := func(name, digit string) string { return "http://a.test/show?" + name + "=" + strings.Repeat(digit, 32) }
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", url("newsid", "a"), "01-01", "200 OK", "the first"},
		[5]string{"response", url("newsid", "b"), "01-02", "200 OK", "the second"},
		[5]string{"response", url("campusid", "a"), "01-02", "200 OK", "a campus"},
		[5]string{"response", url("sid", "a"), "01-02", "200 OK", "a forum"},
		[5]string{"response", url("XTCsid", "a"), "01-02", "200 OK", "a shop"},
		[5]string{"response", "http://a.test/cart;jsessionid=1A", "01-02", "200 OK", "a cart"},
		[5]string{"response", "http://a.test/story?utm_source=feed", "01-02", "200 OK", "a story"},
		[5]string{"response", "http://a.test/find?q=a+b", "01-02", "200 OK", "two words"},
		[5]string{"response", "http://www2.a.test/old", "01-02", "200 OK", "another server's"},
		[5]string{"response", "http://a.test/watch?v=AbC&t=1", "01-02", "200 OK", "a film"})
	host, captures := public.ViewersPlace("City Library", "news")
	viewer := p[:strings.Index(p, "/City")] + captures + "2020id_/"
	for asked, similar := range map[string]string{
		url("newsid", "c"): url("newsid", "")[:20], url("campusid", "c"): url("campusid", "a"), url("XTCsid", "c"): url("XTCsid", "a"),
		"http://a.test/story?utm_source=mail": "story?utm_source=feed", "http://a.test/watch?v=abc&t=1": "watch?v=AbC",
		"http://www.a.test/old": "www2.a.test/old", "http://www3.a.test/old": "www2.a.test/old", "http://a.test/find?q=a%2Bb": "/find?q=a",
	} {
		for _, way := range []string{"/2020id_/", "/2020/", "/timemap/link/", "/*/", "/"} {
			get(t, 404, p+way+asked).says(similar, 1).has("Memento-Datetime", "")
		}
		get(t, 404, viewer+asked, "Host", host)
	}
	get(t, 200, p+"/timemap/link/"+url("newsid", "a")).says(url("newsid", "b"), 0)
	get(t, 200, p+"/2020id_/"+url("sid", "c")).says("a forum", 1)
	get(t, 200, p+"/2020id_/http://a.test/cart;jsessionid=2B").says("a cart", 1)
	get(t, 200, p+"/2020id_/https://www.a.test/w%61tch/?t=1&v=AbC").says("a film", 1)

	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: url("newsid", "a"), Match: "exact"}))
	get(t, 451, p+"/2020id_/"+url("newsid", "a"))
	get(t, 451, p+"/2020id_/"+url("NewsID", "A"))
	get(t, 200, p+"/2020id_/"+url("newsid", "b")).says("the second", 1)
}
