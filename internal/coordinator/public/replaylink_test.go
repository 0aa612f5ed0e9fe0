package public_test

import (
	"fmt"
	"html"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// private makes a private collection, and returns a link to it.
func (l library) private(name string) string {
	must(l.CreateCollection(l.t.Context(), api.CollectionRequest{Name: name}))
	return l.link(name)
}

func (l library) link(name string) string { return must(l.ReplayLink(l.t.Context(), name, false)).URL }

// reader returns a colleague, and the id of their token.
func (l library) reader(expiry *time.Time) (library, string) {
	made := must(l.CreateToken(l.t.Context(), api.TokenRequest{Name: "Ada", Role: api.Reader, ExpiresAt: expiry}))
	l.token = made.Token
	l.Client = must(client.New(client.Config{URLs: []string{l.cluster.URL}, Token: l.token, Patience: time.Minute}))
	return l, made.ID
}

func TestAReplayLinkShowsAPrivateWatchWithItsEmbedsAndObeysBlocks(t *testing.T) {
	l := open(t)
	const article, picture = frontPage + "illustrated", frontPage + "picture"
	p := l.private("gov")
	l.save("gov", article, onlyNew)
	stamp := l.stamp(l.save("gov", article+"?2", onlyNew), article+"?2")
	get(t, 200, p+"/"+stamp+"id_/"+picture).says("GIF89a", 1).has("X-Robots-Tag", "noindex", "Referrer-Policy", "no-referrer")
	get(t, 200, p+"/").says(must(url.Parse(p)).Path+"/"+stamp, 1)
	get(t, 302, p+"/"+article+"?2").has("Location", p+"/"+stamp+"/"+article+"?2")
	get(t, 200, p+"/cdx?url=news.test/*&filter==status:200").says("\n", 3)
	get(t, 404, p[:strings.Index(p, "/.link")]+"/City%20Library/gov/")

	if block := must(l.CreateBlock(t.Context(), api.BlockRequest{URL: p + "/" + stamp + "/" + picture})); block.URL != picture {
		t.Errorf("a block of the link covers %s", block.URL)
	}
	get(t, 451, p+"/"+stamp+"id_/"+picture)
}

func TestAReplayLinkEndsWithItsTimeItsTokenAndItsCollection(t *testing.T) {
	l := open(t)
	own := l.private("gov")
	ada, id := l.reader(nil)
	adas := ada.link("gov")
	get(t, 200, adas+"/")
	must(0, l.DeleteToken(t.Context(), id))
	get(t, 401, adas+"/")
	get(t, 401, adas+"/cdx?url=news.test").has("Content-Type", "application/problem+json")

	end := time.Now().Add(5 * time.Second)
	brief, _ := l.reader(&end)
	if link, err := brief.ReplayLink(t.Context(), "gov", false); err == nil { // unless the machine was too busy
		if link.ExpiresAt.After(end) || link.SignedInURL != "" {
			t.Errorf("a token that ends at %v has made %+v", end, link)
		}
		localtest.Eventually(t, "the link has expired", func() bool { return must(noRetry(link.URL+"/")).StatusCode == 401 })
	}

	other := l.neighbour("other")
	if _, err := other.ReplayLink(t.Context(), "gov", false); client.StatusOf(err) != 404 {
		t.Errorf("another tenant asks for a link: %v", err)
	}
	theirs := other.private("gov")
	get(t, 401, theirs[:strings.LastIndex(theirs, ".")]+own[strings.LastIndex(own, "."):]+"/")
	must(0, other.DeleteCollection(t.Context(), "gov"))
	get(t, 200, other.private("gov")+"/")
	get(t, 401, theirs+"/")

	get(t, 200, own+"/")
	must(l.cluster.Operator.RotateToken(t.Context(), "City Library"))
	get(t, 401, own+"/")
}

func TestAReplayLinkShowsAWithheldRunOnlyToAUserWhoIsSignedIn(t *testing.T) {
	l := open(t)
	unrelated := l.private("other")
	l.private("gov")
	l.save("gov", trial, func(r *api.CrawlRequest) { r.Headers = crawl.Headers{"Authorization": "secret"} })
	link := must(l.ReplayLink(t.Context(), "gov", true))
	const page = "/2027id_/" + trial
	get(t, 404, link.URL+page)
	get(t, 200, link.URL+"/").says("court", 0)
	get(t, 404, link.URL+page, "Authorization", "Bearer "+l.neighbour("other").token)
	get(t, 404, link.URL+page, "Cookie", "signed-in=true")
	get(t, 200, link.URL+page, "Authorization", "Bearer "+l.token)

	get(t, 302, link.SignedInURL+"x"+page).has("Set-Cookie", "")
	get(t, 302, unrelated+strings.TrimPrefix(link.SignedInURL, link.URL)+page).has("Set-Cookie", "")
	cookie := get(t, 302, link.SignedInURL+page).has("Location", link.URL+page).Cookies()[0]
	if !cookie.HttpOnly || cookie.Path != must(url.Parse(link.URL)).Path {
		t.Errorf("the cookie is %v", cookie)
	}
	get(t, 200, link.URL+page, "Cookie", cookie.Name+"="+cookie.Value)
}

// What the frame hands to the service worker can be read by archived scripts.
func TestNothingThatTheViewerIsToldHasTheLinksSecret(t *testing.T) {
	l := open(t)
	p := l.private("gov")
	l.save("gov", frontPage+"moved "+frontPage+"Case")
	secret := p[strings.LastIndex(p, ".")+1:]
	for path, status := range map[string]int{"Case": 200, "moved": 200, "case": 404, "never": 404} {
		if a := get(t, status, p+"/.captures/2027id_/"+frontPage+path); strings.Contains(fmt.Sprint(a.Header, a.body), secret) || a.Header.Get("Fairshare-Relayable") == "" {
			t.Errorf("/%s is answered with %v %s", path, a.Header, a.body)
		}
	}
	for _, list := range []string{"", "cdx?url=news.test/*", "*/" + trial, "2027/" + trial} {
		get(t, 404, p+"/.captures/"+list)
	}
	for _, withSecret := range []string{"", "*/" + frontPage + "Case", "2027id_/" + frontPage + "Case"} {
		get(t, 200, p+"/"+withSecret).has("Fairshare-Relayable", "")
	}
}

func TestAFeedBelowAReplayLinkDoesNotHaveTheLink(t *testing.T) {
	l := open(t)
	p := l.private("gov")
	for _, page := range []string{"Case", "illustrated", "illustrated?2"} {
		l.save("gov", frontPage+page)
	}
	secret := p[strings.LastIndex(p, ".")+1:]
	localtest.Eventually(t, "two pages are new", func() bool { return strings.Count(get(t, 200, p+"/changes?format=atom").body, "<entry>") == 2 })
	get(t, 200, p+"/changes?format=csv").says(secret, 0)
	first := get(t, 200, p+"/changes?format=atom&limit=1")
	first.says(secret, 0).says("<entry>", 1).says("<link", 1)
	_, next, _ := strings.Cut(first.body, `rel="next" href="`)
	next, _, _ = strings.Cut(next, `"`)
	get(t, 200, p+"/"+html.UnescapeString(next)).says(secret, 0).says("<entry>", 1)
}

func TestADownloadLinkDoesNotOpenALaterCollectionOfItsName(t *testing.T) {
	l := open(t)
	makeLink := func() string {
		l.private("gov")
		link := l.downloadLink("/v1/collections/gov/download-link")
		get(t, 200, link)
		return link
	}
	earlier := makeLink()
	must(0, l.DeleteCollection(t.Context(), "gov"))
	later := makeLink()
	get(t, 401, earlier)
	_, signature, _ := strings.Cut(earlier, "~")
	laterID, _, _ := strings.Cut(later, "~")
	get(t, 401, laterID+"~"+signature)
}
