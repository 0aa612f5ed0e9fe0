package web

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/miekg/dns"
	"github.com/zeebo/xxh3"
	"golang.org/x/net/html"
)

type rig struct {
	testing.TB
	server *Server
	client *http.Client
	epoch  time.Time
}

func newRig(t testing.TB) rig {
	epoch := time.Now().Add(-time.Second)
	server, err := Listen("127.0.0.1:0", fstest.MapFS{"a b/index.html": {Data: []byte("real")}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return rig{t, server, &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DisableCompression: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
			DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", server.Address()) },
		},
	}, epoch}
}

func (r rig) open(ctx context.Context, url string) (*http.Response, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	request.Header.Set("User-Agent", "fairshare/1 crawl/c7")
	return r.client.Do(request)
}

// get checks the receipt too.
func (r rig) get(url string) (*http.Response, []byte) {
	r.Helper()
	response, err := r.open(r.Context(), url)
	if err != nil {
		r.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if receipt, ok := ParseReceipt(response.Header.Get(ReceiptHeader)); err != nil || !ok || receipt.Digest != xxh3.Hash(body) {
		r.Fatalf("%s: error %v, receipt %v", url, err, receipt)
	}
	return response, body
}

// log waits until the log has n requests.
func (r rig) log(n int) *Log {
	for {
		log, err := FetchLogs(r.Context(), []string{r.server.Address()}, r.epoch)
		if err != nil {
			r.Fatal(err)
		}
		if len(log.Requests) >= n {
			return log
		}
	}
}

func linksOf(response *http.Response, body []byte) []string {
	var links []string
	add := func(href string) {
		ref, _ := url.Parse(href)
		links = append(links, response.Request.URL.ResolveReference(ref).String())
	}
	if to := response.Header.Get("Location"); to != "" {
		add(to)
	}
	for _, loc := range regexp.MustCompile(`loc>(http[^<]+)<`).FindAllSubmatch(body, -1) {
		add(string(loc[1]))
	}
	tokens := html.NewTokenizer(bytes.NewReader(body))
	for strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") && tokens.Next() != html.ErrorToken {
		token := tokens.Token()
		for _, attribute := range token.Attr {
			if token.Data == "a" && strings.HasSuffix(attribute.Val, ".png") { // The image inside it has the same URL.
				continue
			}
			if attribute.Key == "href" || attribute.Key == "src" {
				add(attribute.Val)
			}
		}
	}
	return links
}

func TestPagesLinkToExactlyWhatTheGraphSays(t *testing.T) {
	for _, secure := range []int{0, 1} {
		r := newRig(t)
		g := Site{Name: "all", Pages: 60, Hosts: 25, Uneven: 1, Redirects: 4, Private: 5, Images: 3, Sitemap: 40, TLS: secure}.Graph()
		seen, parents := map[Ref]bool{Seed: true}, map[Ref]int{Seed: 1}
		for queue := []Ref{Seed}; len(queue) > 0; queue = queue[1:] {
			response, body := r.get(g.URL(queue[0]))
			var found []Ref
			for _, link := range linksOf(response, body) {
				if found = append(found, g.Locate(link)); !seen[g.Locate(link)] {
					seen[g.Locate(link)], queue = true, append(queue, g.Locate(link))
				}
			}
			if want := g.Outlinks(nil, queue[0]); response.StatusCode != g.Status(queue[0]) || response.StatusCode == 404 || !slices.Equal(found, want) {
				t.Fatalf("%s: status %d, links %v, want %v", g.URL(queue[0]), response.StatusCode, found, want)
			}
			for _, child := range g.Children(nil, queue[0]) {
				parents[child]++
			}
		}
		log := r.log(len(seen))
		for _, request := range log.Requests {
			if parents[request.Ref] != 1 || log.Crawls[request.Crawl] != "c7" || log.Sites[request.Site] != g.Domain() || request.Aborted {
				t.Fatalf("%s has %d parents, and is logged as %+v", g.URL(request.Ref), parents[request.Ref], request)
			}
		}
		if len(log.Requests) != len(parents) || len(seen) < 300 {
			t.Errorf("%d requests for %d URLs, of %d in the tree", len(log.Requests), len(seen), len(parents))
		}
	}
}

func TestStandardPage(t *testing.T) {
	const pages = 500
	g, p := Site{Name: "news1-1", LatencyMS: 20}.Graph(), newProse()
	var size, compressed, links int
	seen := map[Ref]bool{Seed: true}
	for i := range int64(pages) {
		outlinks := g.Outlinks(nil, NewRef(Page, 0, i))
		page := p.appendPage(nil, g, NewRef(Page, 0, i), outlinks)
		var buffer bytes.Buffer
		w := gzip.NewWriter(&buffer)
		w.Write(page)
		w.Close()
		size, compressed, links = size+len(page), compressed+buffer.Len(), links+len(outlinks)
		for _, link := range outlinks {
			seen[link] = true
		}
	}
	ratio, fresh := float64(size)/float64(compressed), float64(len(seen)-1)/float64(links)
	t.Logf("%d bytes, compresses %.2f times, %d links, %.1f%% of them new", size/pages, ratio, links/pages, 100*fresh)
	if size/pages < 29_500 || size/pages > 30_500 || ratio < 4 || ratio > 5 || links != 50*pages || fresh != 0.1 {
		t.Error("that is not the standard page")
	}
}

func TestThirdPartiesFollowTheSurvey(t *testing.T) {
	const sites = 4000
	var embedding, tags, fonts float64
	for i := range sites {
		found := Site{Name: fmt.Sprint("s", i), ThirdParties: 1}.Graph().Parties(0)
		embedding += float64(min(1, len(found))) / sites
		for _, party := range found {
			switch party.Name {
			case "tag-manager":
				tags += 1.0 / sites
			case fontFiles:
				fonts += 1.0 / sites
			}
		}
	}
	if embedding < 0.89 || tags < 0.34 || tags > 0.40 || fonts < 0.23 || fonts > 0.29 {
		t.Errorf("%.2f of sites embed anything, %.2f the tag manager and %.2f fonts", embedding, tags, fonts)
	}
}

func TestWeakServerQueues(t *testing.T) {
	c := &cores{freeAt: make([]time.Duration, 2)}
	if got := []time.Duration{c.latency(0, 10), c.latency(0, 10), c.latency(4, 10), c.latency(50, 10)}; !slices.Equal(got, []time.Duration{10, 10, 16, 10}) {
		t.Errorf("latencies %d", got)
	}
}

func TestNamesRoundTrip(t *testing.T) {
	site := Site{Name: "a-1", Kind: Huge, Pages: 3, KB: 9, SlowAfterMS: 5, SlowMS: 7, LatencyMS: 2, LimitConnections: 4, LimitDelayMS: 8}
	if got, err := ParseSite(site.Domain()); err != nil || got != site {
		t.Errorf("%s is read as %+v, %v", site.Domain(), got, err)
	}
	for _, name := range []string{"example.test", "www-y1.a.test", "www-p01.a.test", "nasty.a.test", "www.a.org"} {
		if _, err := ParseSite(name); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
	g := Site{Name: "a"}.Graph()
	page := g.URL(NewRef(Page, 0, 7))
	for _, other := range []string{page + "?x", strings.Replace(page, "http", "https", 1), strings.Replace(page, ".a.", ".b.", 1), strings.Replace(page, "/7-", "/8-", 1)} {
		if g.Locate(other).Class() != Other {
			t.Errorf("%s is taken for a page", other)
		}
	}
}

func TestLoggedRequestLiesWithinTheClients(t *testing.T) {
	r := newRig(t)
	sent := time.Since(r.epoch)
	r.get(Site{Name: "a", LatencyMS: 30}.Graph().URL(Seed))
	received, log := time.Since(r.epoch), r.log(1)
	if got := log.Requests[0]; got.Start < sent-log.ClockError || got.End > received+log.ClockError || got.End-got.Start < 30*time.Millisecond {
		t.Errorf("sent %v, received %v, logged %+v", sent, received, got)
	}
}

func TestHangUpEndsTheRequest(t *testing.T) {
	r := newRig(t)
	for i, site := range []Site{{LatencyMS: 3_600_000}, {LatencyMS: 3_600_000, TLS: 1}, {Kind: Tarpit}, {Kind: Drip}, {Kind: Endless}} {
		site.Name = "a"
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			for r.server.serial.Load() <= uint32(i) {
				time.Sleep(time.Millisecond)
			}
			cancel()
		}()
		if response, err := r.open(ctx, site.Graph().URL(Seed)+"bad/0"); err == nil {
			io.Copy(io.Discard, response.Body)
		}
		if got := r.log(i + 1).Requests[i]; !got.Aborted {
			t.Errorf("%s: logged %+v", site.Domain(), got)
		}
	}
}

func TestStatuses(t *testing.T) {
	r := newRig(t)
	statuses := func(site Site, paths ...string) string {
		var got []int
		site.Name = "a"
		for _, path := range paths {
			response, _ := r.get(site.Graph().URL(Seed) + path)
			got = append(got, response.StatusCode)
		}
		return fmt.Sprint(got)
	}
	for want, got := range map[string]string{
		"[503 200 200]": statuses(Site{Flaky: 1}, "", "", ""),
		"[200 429]":     statuses(Site{LimitConnections: 1, LimitDelayMS: 3_600_000}, "", ""),
		"[200 200 429]": statuses(Site{LimitConnections: 2, LimitDelayMS: 3_600_000}, "", "", ""),
		"[200 404 404]": statuses(Site{Kind: Folder}, "a%20b/", "nothing", "../a%20b/"),
		"[301 301]":     statuses(Site{Kind: Loop}, "bad/0", "bad/7"),
		"[500 500]":     statuses(Site{Trouble: Answers500}, "robots.txt", ""),
		"[200 200]":     statuses(Site{Trouble: Answers503, TroubleAfterS: 3600}, "robots.txt", ""),
		"[200]":         statuses(Site{Kind: Huge, KB: 2500}, "bad/0"),
	} {
		if got != want {
			t.Errorf("statuses %s, want %s", got, want)
		}
	}
}

func TestResolverFailsAsASiteNameSays(t *testing.T) {
	r, err := ListenWithDNS()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	dialer := net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", r.Address())
	}}}
	client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	for trouble, want := range map[Trouble]string{Well: "<nil>", Resets: "reset", NameFails: "misbehaving", NameIsMissing: "no such host"} {
		response, err := client.Get(Site{Name: "a", Trouble: trouble, Port: r.Port}.Graph().URL(Seed))
		if err == nil {
			response.Body.Close()
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("trouble %d gives %v, want %q", trouble, err, want)
		}
	}
}

func TestServersThatShareTheWebAgreeOnAddressesAndOutages(t *testing.T) {
	var servers []string
	for n := range 3 {
		// Nothing else listens at these addresses, so the port stays free.
		free, err := net.Listen("tcp", fmt.Sprintf("127.0.9.%d:0", n+1))
		if err != nil {
			t.Skip(err)
		}
		servers = append(servers, free.Addr().String())
		free.Close()
	}
	var resolvers []*Resolver
	for _, address := range servers {
		r, err := ListenAmong(address, servers)
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		resolvers = append(resolvers, r)
	}
	// blockOf asks every resolver, and returns the block of the address that they all give.
	blockOf := func(s Site) int {
		var first net.IP
		for _, server := range servers {
			reply, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(s.Domain()+".", dns.TypeA), server)
			if err != nil || len(reply.Answer) != 1 {
				t.Fatalf("%s gives %v, %v for %s", server, reply, err, s.Domain())
			}
			if ip := reply.Answer[0].(*dns.A).A.To4(); first == nil {
				first = ip
			} else if !ip.Equal(first) {
				t.Errorf("%s is at both %v and %v", s.Domain(), first, ip)
			}
		}
		return int(first[0]-240)<<4 | int(first[1]>>4)
	}
	if block := blockOf(Site{Name: "a", Trouble: DropsPackets}); block != blackHoleBlock {
		t.Errorf("a host that drops packets is in block %d", block)
	}
	used := map[int]bool{}
	for n := range 20 {
		site := Site{Name: fmt.Sprint("s", n), Trouble: Resets}
		block := blockOf(site)
		used[block] = true
		for i, r := range resolvers {
			if _, timed := r.Sites.sites.Load(site.Domain()); timed != (i == block) {
				t.Errorf("%s is served by %d, but whether %d times its outage is %v", site.Domain(), block, i, timed)
			}
		}
	}
	party, _ := PartyNamed("tag-manager")
	if block := blockOf(parties()[party-1].Site); block != 0 || used[0] || len(used) != len(servers)-1 {
		t.Errorf("a third party is in block %d, and the sites are in %v", block, used)
	}
}

// BenchmarkStandardPage reports the CPU of server and client together, so it overstates the server's.
func BenchmarkStandardPage(b *testing.B) {
	r, g := newRig(b), Site{Name: "a"}.Graph()
	conn, err := net.Dial("tcp", r.server.Address())
	if err != nil {
		b.Fatal(err)
	}
	cpu := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	buffer, before := make([]byte, 1<<16), cpu()
	for page := int64(1); b.Loop(); page++ {
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: crawl/c\r\n\r\n", appendPath(nil, NewRef(Page, 0, page)), g.domain)
		for total := 0; !bytes.HasSuffix(buffer[:total], []byte("</html>\n")); {
			n, err := conn.Read(buffer[total:])
			if total += n; err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64((cpu()-before).Microseconds())/float64(b.N), "CPU-µs/page")
}
