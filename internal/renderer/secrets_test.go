package renderer_test

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// Each secret is named for its kind and for the host that has given it out. The hosts are in each relation to the first seed.
func TestEachSecretGoesOnlyWhereItBelongsByAnyWayAndIsInNoOutput(t *testing.T) {
	const home, second, sibling, below, other = "app.news.test", "second.test", "people.news.test", "img.app.news.test", "mail.test"
	hosts := []string{home, second, sibling, below, other}
	secret := func(kind, host string) string { return "HIDDEN9" + kind + strings.ReplaceAll(host, ".", "") + "9" }
	ways := map[string]string{ // to the URL @, which is B in base64
		"link":     `<a href="@">more</a>`,
		"redirect": `<a href="/away?@">more</a>`,
		"refresh":  `<meta http-equiv=refresh content="60; url=@">`,
		"picture":  `<img src="@.png">`,
		"frame":    `<iframe src="@"></iframe>`,
		"script":   `<script>setTimeout(() => location = atob("B"), 100)</script>`,
		"call":     `<script>fetch(atob("B") + "?" + encodeURIComponent(document.cookie + localStorage.token), {credentials: "include"}).then(r => r.text())</script>`,
	}
	var mu sync.Mutex
	got := map[string]string{} // all that was sent, by host and way
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		switch parts := strings.Split(r.URL.Path, "/"); {
		case r.URL.Path == "/" && r.Host == home:
			for way := range ways {
				for _, host := range hosts {
					fmt.Fprintf(w, `<a href="/from/%s/%s/">way</a>`, way, host)
				}
			}
		case parts[1] == "from":
			url := "http://" + parts[3] + "/by/" + parts[2]
			fmt.Fprint(w, "<!DOCTYPE html>", strings.NewReplacer(`"B"`, string(must(json.Marshal([]byte(url)))), "@", url).Replace(ways[parts[2]]))
		case parts[1] == "away":
			http.Redirect(w, r, r.URL.RawQuery, http.StatusFound)
		case parts[1] == "by":
			mu.Lock()
			defer mu.Unlock()
			got[r.Host+" "+strings.TrimSuffix(parts[2], ".png")] += fmt.Sprint(r.URL, r.Header)
			w.Header().Set("Link", "</next?"+r.URL.RawQuery+">; rel=next")
			w.Header().Set("X-Echo", r.Header.Get("X-Key"))
			fmt.Fprint(w, `<script>if (localStorage.token) fetch("/by/`+parts[2]+`?" + localStorage.token)</script>`)
		}
	})
	session := crawl.Session{Cookies: []crawl.SessionCookie{{Name: "wide", Value: secret("wide", home), Domain: "." + home, Path: "/", Expires: -1}}}
	for _, host := range []string{home, second, sibling, other} {
		session.Cookies = append(session.Cookies, crawl.SessionCookie{Name: "sid", Value: secret("cookie", host), Domain: host, Path: "/", Expires: -1, SameSite: "Lax"})
		session.Origins = append(session.Origins, crawl.SessionOrigin{Origin: "http://" + host, LocalStorage: []crawl.StorageItem{{Name: "token", Value: secret("stored", host)}}})
	}
	request := localtest.Hasty("http://"+home+"/", "http://"+second+"/")
	request.Session, request.Headers, request.Render = must(json.Marshal(session)), map[string]string{"X-Key": secret("header", home)}, new(crawl.RenderAll)
	request.Scope.Include, request.Scope.SkipTraps = []string{"/by/"}, new(false)
	done := web.Finished(t, request)

	for way := range ways {
		for _, host := range hosts {
			// Each of may can be sent, and each of must has to be.
			var must, may []string
			switch isEmbed := way == "picture" || way == "frame" || way == "call"; {
			case host == home:
				must = []string{secret("cookie", home), secret("wide", home), secret("header", home)}
			case host == second && (!isEmbed || way == "call"):
				must = []string{secret("cookie", second), secret("header", home)}
			case host == second:
				must = []string{secret("header", home)}
			case host == below:
				must = []string{secret("wide", home)}
			case host == sibling && way == "call":
				may = []string{secret("cookie", sibling), secret("wide", home)}
			}
			if host == second { // Its own page's script calls it, unless that came as a picture.
				if way != "picture" {
					may = append(may, secret("cookie", second), secret("stored", second))
				}
			} else if host != other { // A seed's script may hand on what it can read, within its site.
				may = append(may, secret("stored", home))
				if way == "call" {
					may = append(may, secret("cookie", home))
				}
			}
			sent, wasAsked := got[host+" "+way]
			if !wasAsked {
				t.Errorf("%s was not asked by a %s", host, way)
			}
			for _, s := range must {
				if !strings.Contains(sent, s) {
					t.Errorf("by a %s, %s did not get %s", way, host, s)
				}
			}
			for _, s := range slices.Concat(must, may) {
				sent = strings.ReplaceAll(sent, s, "")
			}
			if strings.Contains(sent, "HIDDEN") {
				t.Errorf("by a %s, %s got %s", way, host, sent)
			}
		}
	}
	wantInNoOutput(t, web.Cluster, done, "HIDDEN")
}

// wantInNoOutput searches a crawl's status and downloads, and all the cluster's files, among which is its nodes' log.
func wantInNoOutput(t *testing.T, cluster *localtest.Cluster, done api.Crawl, secrets ...string) {
	t.Helper()
	outputs := map[string][]byte{}
	for _, name := range []string{"", "/warc", "/wacz", "/cdxj", "/log", "/text", "/report", "/activity"} {
		request := must(http.NewRequestWithContext(t.Context(), "GET", cluster.URL+"/v1/crawls/"+done.ID+name, nil))
		request.Header.Set("Authorization", "Bearer "+cluster.Token)
		answer := must(http.DefaultClient.Do(request))
		outputs[name] = must(io.ReadAll(answer.Body))
		if answer.Body.Close(); answer.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", name, answer.Status)
		}
	}
	for _, file := range must(zip.NewReader(bytes.NewReader(outputs["/wacz"]), int64(len(outputs["/wacz"])))).File {
		outputs[file.Name] = must(io.ReadAll(must(file.Open())))
	}
	filepath.WalkDir(cluster.Dir, func(path string, _ fs.DirEntry, _ error) error {
		outputs[path], _ = os.ReadFile(path) // It may be a folder, or gone.
		return nil
	})
	if len(outputs[filepath.Join(cluster.Dir, localtest.LogFile)]) == 0 {
		t.Error("the nodes have logged nothing")
	}
	for name, text := range outputs {
		if packed, err := gzip.NewReader(bytes.NewReader(text)); err == nil {
			unpacked, _ := io.ReadAll(packed) // A pack has other sections after its records.
			text = append(text, unpacked...)
		}
		for _, secret := range secrets {
			if at := bytes.Index(text, []byte(secret)); at >= 0 {
				t.Errorf("%s has %.60s", name, text[max(0, at-20):])
			}
		}
	}
}

func TestAnAddedSeedGetsTheSessionOnlyFromItsOwner(t *testing.T) {
	added := make(chan struct{})
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Host == "a.test" {
			select { // It keeps the crawl from finishing.
			case <-added:
			case <-r.Context().Done():
			}
		} else if r.URL.Path == "/" {
			fmt.Fprintf(w, `<!DOCTYPE html><img src="/%t.png">`, r.Header.Get("Cookie") != "")
		}
	})
	owner := must(client.New(client.Config{URLs: []string{web.URL}, Token: web.Tenant(t, "library")}))
	colleague := must(client.New(client.Config{URLs: []string{web.URL}, Token: must(owner.CreateToken(t.Context(), api.TokenRequest{Name: "colleague", Role: api.Admin})).Token}))
	request := localtest.Hasty("http://a.test/")
	request.Session = []byte(`{"cookies": [{"name": "sid", "value": "HIDDEN-1", "domain": "b.test", "path": "/"}, {"name": "sid", "value": "HIDDEN-2", "domain": "mail.test", "path": "/"}]}`)
	c := must(owner.CreateCrawl(t.Context(), request))
	own, others := must(owner.AddSeeds(t.Context(), c.ID, []byte("http://b.test/"))), must(colleague.AddSeeds(t.Context(), c.ID, []byte("http://mail.test/")))
	close(added)
	web.Await(t, c.ID)
	if got := web.take("GET"); !slices.Contains(got, "GET b.test/true.png") || !slices.Contains(got, "GET mail.test/false.png") || len(own.SeedNotes) != 0 || len(others.SeedNotes) != 1 {
		t.Errorf("it fetched %q, and noted %q and %q", got, own.SeedNotes, others.SeedNotes)
	}
}

func TestAPostThatMayChangeASiteIsSentOnceAlthoughItGetsAnError(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.WriteHeader(http.StatusInternalServerError)
		} else if r.URL.Path == "/" {
			fmt.Fprint(w, `<script>fetch("/vote", {method: "POST"})</script>`)
		}
	})
	request := localtest.Hasty("http://a.test/")
	request.Posts = new(crawl.PostsAll)
	web.Finished(t, request)
	if got := web.take("POST"); len(got) != 1 {
		t.Errorf("it sent %q", got)
	}
}

func TestNeitherARetryNorANameMakesAColleagueTheOwnerOfASession(t *testing.T) {
	var again atomic.Bool
	added := make(chan struct{})
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/":
		case r.Host != "a.test":
			fmt.Fprintf(w, `<!DOCTYPE html><img src="/%t.png">`, r.Header.Get("Cookie") != "")
		case !again.Load():
			w.WriteHeader(http.StatusForbidden)
		default:
			select { // It keeps the retry from finishing.
			case <-added:
			case <-r.Context().Done():
			}
		}
	})
	admin := must(client.New(client.Config{URLs: []string{web.URL}, Token: web.Tenant(t, "library")}))
	named := func() *client.Client {
		return must(client.New(client.Config{URLs: []string{web.URL}, Token: must(admin.CreateToken(t.Context(), api.TokenRequest{Name: "desk", Role: api.Admin})).Token}))
	}
	owner, colleague, request := named(), named(), localtest.Hasty("http://a.test/")
	request.Session = []byte(`{"cookies": [{"name": "sid", "value": "HIDDEN-1", "domain": "b.test", "path": "/"}, {"name": "sid", "value": "HIDDEN-2", "domain": "mail.test", "path": "/"}]}`)
	first := web.Await(t, must(owner.CreateCrawl(t.Context(), request)).ID)
	again.Store(true)
	retry := must(colleague.RetryCrawl(t.Context(), first.ID, api.CrawlPatch{}))
	must(owner.AddSeeds(t.Context(), retry.ID, []byte("http://b.test/")))
	must(colleague.AddSeeds(t.Context(), retry.ID, []byte("http://mail.test/")))
	close(added)
	web.Await(t, retry.ID)
	if got := web.take("GET"); !slices.Contains(got, "GET b.test/true.png") || !slices.Contains(got, "GET mail.test/false.png") {
		t.Errorf("it fetched %q", got)
	}
}

func TestAnotherSitesFrameCannotReadASignedInAnswerThatIsOpenToAll(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.Host + r.URL.Path {
		case "a.test/":
			w.Header().Set("Access-Control-Allow-Origin", "*")
			fmt.Fprint(w, `<!DOCTYPE html><iframe src="http://ads.test/"></iframe><script>document.title = 1</script>`)
		case "ads.test/":
			fmt.Fprint(w, `<!DOCTYPE html><script>fetch("http://a.test/").then(r => r.text()).then(() => "read", () => "refused").then(how => new Image().src = "/" + how + ".png")</script>`)
		}
	})
	request := localtest.Hasty("http://a.test/")
	request.Session, request.Render = []byte(`{"cookies": [{"name": "sid", "value": "HIDDEN-1", "domain": "a.test", "path": "/"}]}`), new(crawl.RenderAll)
	done := web.Finished(t, request)
	if got := web.take("GET ads.test/re"); !slices.Equal(got, []string{"GET ads.test/refused.png"}) || !warns(done, crawl.WarnNotCaptured) {
		t.Errorf("it fetched %q, and warned of %+v", got, done.Warnings)
	}
}
