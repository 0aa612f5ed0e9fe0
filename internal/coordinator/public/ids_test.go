package public_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
)

func TestAnIDWhoseNameEndsInSidTellsPagesApart(t *testing.T) {
	url := func(name, digit string) string { return "http://a.test/show?" + name + "=" + strings.Repeat(digit, 32) }
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", url("newsid", "a"), "01-01", "200 OK", "the first"},
		[5]string{"response", url("newsid", "b"), "01-02", "200 OK", "the second"},
		[5]string{"response", url("sid", "a"), "01-02", "200 OK", "a forum"},
		[5]string{"response", url("XTCsid", "a"), "01-02", "200 OK", "a shop"})
	for _, way := range []string{"/2020id_/", "/timemap/link/", "/*/", "/"} {
		get(t, 404, p+way+url("newsid", "c"))
	}
	get(t, 200, p+"/timemap/link/"+url("newsid", "a")).says(url("newsid", "b"), 0)
	get(t, 200, p+"/2021id_/"+url("NewsID", "A")).says("the first", 1)
	get(t, 200, p+"/2020id_/"+url("sid", "c")).says("a forum", 1)
	get(t, 200, p+"/2020id_/"+url("XTCsid", "c")).says("a shop", 1)

	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: url("newsid", "a"), Match: "exact"}))
	get(t, 451, p+"/2020id_/"+url("newsid", "a"))
	get(t, 451, p+"/2020id_/"+url("NewsID", "A"))
	get(t, 200, p+"/2020id_/"+url("newsid", "b")).says("the second", 1)
}
