package renderer_test

// These tests follow the further steps of some warnings' advice.

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestAPostToAnotherHostIsSentOnceThatHostHasASeed(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		io.WriteString(w, map[string]string{
			"a.test/":           `<!DOCTYPE html><script>fetch("//api.a.test/search", {method: "POST", body: "q"}).then((r) => r.text()).then(fetch)</script>`,
			"api.a.test/search": "/goal",
		}[r.Host+r.URL.Path])
	})
	request := localtest.Hasty("http://a.test/")
	request.Posts = new(crawl.PostsAll)
	if done := web.Finished(t, request); len(web.take("POST")) > 0 || !strings.Contains(adviceOf(done, crawl.WarnNotCaptured), "give a seed at that host") {
		t.Errorf("it has sent the POST, or warned of %+v", done.Warnings)
	}
	request.Seeds = append(request.Seeds, "http://api.a.test/")
	done := web.Finished(t, request)
	if got := web.take(""); !slices.Contains(got, "GET a.test/goal") {
		t.Errorf("the advice has not helped: it sent %q, and warned of %+v", got, done.Warnings)
	}
}

func TestTheSiteForWhichASeedLeavesAfterAnErrorIsSavedAsASeed(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, map[string]string{
			"a.test/": `<!DOCTYPE html><script>fetch("/who", {method: "POST"}).then((r) => r.json()).catch(() => location = "//b." + "test/")</script>`,
			"b.test/": `<!DOCTYPE html><a href="/goal">more</a>`,
		}[r.Host+r.URL.Path])
	})
	if done := web.Finished(t, localtest.Hasty("http://a.test/")); len(web.take("GET b.test/goal")) > 0 || !strings.Contains(adviceOf(done, crawl.WarnRenderIncomplete), "add that site as a seed") {
		t.Errorf("it has the page, or warned of %+v", done.Warnings)
	}
	if web.Finished(t, localtest.Hasty("http://a.test/", "http://b.test/")); len(web.take("GET b.test/goal")) != 1 {
		t.Error("the advice has not helped")
	}
}
