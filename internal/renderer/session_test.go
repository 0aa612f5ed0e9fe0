package renderer_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestASignedInPageReadsPublicDataAsAStrangerAndGetsItsSettings(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/":
			fmt.Fprint(w, `<!DOCTYPE html><p>News<script src=/app.js></script>`)
		case "/app.js":
			w.Header().Set("Content-Type", "text/javascript")
			fmt.Fprint(w, `for (const host of {central: ["cdn.test", "api.a.test"]}[document.cookie.split("=")[1]])
				fetch("//" + host + "/da" + "ta").then(r => r.text()).then(whose => new Image().src = "/got/" + host + whose)`)
		case "/data":
			w.Header().Set("Access-Control-Allow-Origin", "*")
			fmt.Fprint(w, map[bool]string{true: "/public", false: "/private"}[r.Header.Get("Cookie") == ""])
		}
	})
	request := localtest.Hasty("http://www.a.test/")
	request.Session = []byte(`{"cookies": [{"name": "sid", "value": "HIDDEN-1", "domain": "www.a.test", "path": "/", "httpOnly": true},
		{"name": "branch", "value": "central", "domain": "www.a.test", "path": "/"}, {"name": "AWSALB", "value": "HIDDEN-2", "domain": "api.a.test", "path": "/"},
		{"name": "_cfuvid", "value": "HIDDEN-3", "domain": ".cdn.test", "path": "/", "sameSite": "None"}]}`)
	done := web.Finished(t, request)
	if got := web.take("GET www.a.test/got/"); !slices.Equal(got, []string{"GET www.a.test/got/api.a.test/public", "GET www.a.test/got/cdn.test/public"}) || len(done.Warnings) > 0 {
		t.Errorf("it fetched %q, and warned of %+v", got, done.Warnings)
	}
}

func TestACredentialInALinkThatTheBrowserFindsGetsItsStandIn(t *testing.T) {
	const secret = "60bad1849b3b85b1569a193c5a041fc9"
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			fmt.Fprintf(w, `<!DOCTYPE html><body><script>const s = "?s=" + %q
				document.write('<a href=/own' + s + '>Own</a> <a href=//cdn.test/report.pdf' + s + '>Report</a>')</script>`, secret)
		}
	})
	request := localtest.Hasty("http://www.a.test/")
	request.Session = []byte(`{"cookies": [{"name": "sid", "value": "` + secret + `", "domain": "www.a.test", "path": "/", "httpOnly": true}]}`)
	web.Finished(t, request)
	got := web.take("GET ")
	wasAsked := func(start string) bool {
		return slices.ContainsFunc(got, func(line string) bool { return strings.HasPrefix(line, "GET "+start) })
	}
	if !wasAsked("www.a.test/own?s="+secret) || !wasAsked("cdn.test/report.pdf?s=") || wasAsked("cdn.test/report.pdf?s="+secret) {
		t.Errorf("the requests were %q", got)
	}
}
