package renderer_test

import (
	"bufio"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// bothSchemes serves http and https on one port.
type bothSchemes struct {
	net.Listener
	tls *tls.Config
}

type peeked struct {
	net.Conn
	*bufio.Reader
}

func (c peeked) Read(p []byte) (int, error) { return c.Reader.Read(p) }

func (l bothSchemes) Accept() (net.Conn, error) {
	const handshake = 22
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := peeked{conn, bufio.NewReader(conn)}
	if first, _ := c.Peek(1); len(first) > 0 && first[0] == handshake { // The server's read meets any error again.
		return tls.Server(c, l.tls), nil
	}
	return c, nil
}

// Each way begins at a seed, so that a redirect, a refresh, a frame or a script makes its target a seed too.
func TestNoWayFromASeedTakesItsSecretsToAnotherOrigin(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	const host, secret = "app.news.test", "HIDDEN9given9secret9"
	basic := base64.StdEncoding.EncodeToString([]byte("ann:" + secret))
	origins := []string{"https://" + host, "http://" + host, "https://www." + host, "https://img." + host, "https://people.news.test", "https://mail.test"}
	ways := map[string]string{
		"link": `<a href="@">more</a>`, "redirect": "", "refresh": `<meta http-equiv=refresh content="0; url=@">`, "picture": `<img src="@">`, "frame": `<iframe src="@"></iframe>`,
		"script": `<p>Moved<script>onload = () => location = atob("B")</script>`,
		"call":   `<p>Data<script>fetch(atob("B"), {credentials: "include"}).then(r => r.text())</script>`,
	}
	var sent sync.Map // all headers, by URL
	sites := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		way, isSeed := strings.CutPrefix(r.URL.Path, "/from/")
		if !isSeed {
			url := map[bool]string{true: "https://", false: "http://"}[r.TLS != nil] + r.Host + r.URL.Path
			earlier, _ := sent.Load(url)
			sent.Store(url, fmt.Sprint(earlier, r.Header))
			return
		}
		url := r.URL.RawQuery + "/by/" + way
		if w.Header().Set("Set-Cookie", "fresh=HIDDEN9set9by9site; Path=/"); way == "redirect" {
			http.Redirect(w, r, url, http.StatusFound)
		}
		fmt.Fprint(w, strings.NewReplacer("B", base64.StdEncoding.EncodeToString([]byte(url)), "@", url).Replace(ways[way]))
	}))
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	sites.Listener = bothSchemes{sites.Listener, certified.TLS}
	sites.Start()
	t.Cleanup(sites.Close)
	cluster := localtest.StartRendering(t, "*.test="+sites.Listener.Addr().String())

	for kind, give := range map[string]func(*api.CrawlRequest){
		"a password":    func(r *api.CrawlRequest) { r.Seeds = append(r.Seeds, "https://ann:"+secret+"@"+host+"/") },
		"Authorization": func(r *api.CrawlRequest) { r.Headers = map[string]string{"Authorization": "Bearer " + secret} },
		"Cookie":        func(r *api.CrawlRequest) { r.Headers = map[string]string{"Cookie": "sid=" + secret} },
		"a session": func(r *api.CrawlRequest) {
			r.Session = fmt.Appendf(nil, `{"cookies": [{"name": "sid", "value": %q, "domain": %q, "path": "/"}]}`, secret, host)
		},
	} {
		request := localtest.Hasty()
		for way := range ways {
			for _, origin := range origins {
				request.Seeds = append(request.Seeds, origins[0]+"/from/"+way+"?"+origin)
			}
		}
		request.VerifyTLS, request.Render, request.Scope.Include, request.Scope.SkipTraps = new(false), new(crawl.RenderAll), []string{"/by/"}, new(false)
		give(&request)
		sent.Clear()
		wantInNoOutput(t, cluster, cluster.Finished(t, request), "HIDDEN", basic)
		for way := range ways {
			for _, origin := range origins {
				headers, wasAsked := sent.Load(origin + "/by/" + way)
				got, isHome := fmt.Sprint(headers), origin == origins[0]
				isMixed := way == "call" && strings.HasPrefix(origin, "http:") // No browser sends that.
				if wasAsked == isMixed || (strings.Contains(got, secret) || strings.Contains(got, basic)) != isHome || !isHome && strings.Contains(got, "HIDDEN") {
					t.Errorf("with %s, by a %s, %s got %s", kind, way, origin, got)
				}
			}
		}
	}
}
