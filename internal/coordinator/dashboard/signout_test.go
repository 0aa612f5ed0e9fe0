package dashboard_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/oauth2-proxy/mockoidc"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// A desk is a browser that several people of one library use in turn.
type desk struct {
	*tab
	cluster  *localtest.Cluster
	provider *localtest.Provider
	own      string // the library's token
}

func sitDown(t *testing.T) desk {
	needChromium(t)
	providers, connectTo := localtest.StartProviders(t)
	d := desk{provider: providers.Add(t, "login"), cluster: localtest.StartWith(t, connectTo)}
	d.own = d.cluster.Tenant(t, "library")
	if _, err := d.cluster.Operator.SetSignIn(t.Context(), "library", d.provider.Request()); err != nil {
		t.Fatal(err)
	}
	d.tab = browse(t, d.cluster.URL)
	return d
}

func (d desk) newTab() *tab {
	ctx, closeTab := chromedp.NewContext(d.ctx)
	d.t.Cleanup(closeTab)
	b := &tab{t: d.t, ctx: ctx}
	b.do(chromedp.Navigate(d.cluster.URL))
	return b
}

// signOn returns the token that a person gets.
func (d desk) signOn(b *tab, name, group string) string {
	d.provider.Expect(name, group)
	b.do(chromedp.Navigate(d.cluster.URL + "/sign-in/library"))
	b.press("Continue with your institution’s account")
	b.arrivesAt(name + "@example.org · library")
	return b.js(`sessionStorage.getItem("token")`)
}

// away returns a tab that was signed in, and now shows another site. It hears nothing there.
func (d desk) away() *tab {
	b := d.newTab()
	b.sees("Sign out")
	b.do(chromedp.Navigate(d.provider.Issuer() + "/elsewhere"))
	return b
}

func (b *tab) goesBackTo(text string) {
	b.t.Helper()
	b.js(`void setTimeout(() => history.back())`)
	b.arrivesAt(text)
}

func (d desk) statusFor(token string) int {
	request, _ := http.NewRequestWithContext(d.t.Context(), http.MethodGet, d.cluster.URL+"/v1/me", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		d.t.Fatal(err)
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

func (d desk) ends(token string) {
	d.t.Helper()
	localtest.Eventually(d.t, "the token has ended", func() bool { return d.statusFor(token) == http.StatusUnauthorized })
}

func (b *tab) hasForgotten(token string) {
	b.t.Helper()
	b.arrivesAt("Stay signed in")
	if kept := b.js(`JSON.stringify([sessionStorage, localStorage])`); strings.Contains(kept, token) {
		b.t.Errorf("a tab has kept %s", kept)
	}
}

func TestSigningOutEndsASignInAndLeavesNoTabAToken(t *testing.T) {
	d := sitDown(t)
	for _, way := range []string{"single sign-on", "pasted", "pasted to stay"} {
		token := d.own
		switch way {
		case "single sign-on":
			token = d.signOn(d.tab, "ada", "heads")
		case "pasted to stay":
			d.js(`document.querySelector("[name=stay]").click()`)
			fallthrough
		default:
			d.signIn(token)
		}
		away, beside := d.away(), d.newTab()
		beside.press("Sign out")
		beside.hasForgotten(token)
		away.goesBackTo("Stay signed in")
		for _, b := range []*tab{away, d.newTab(), beside, d.tab} {
			b.hasForgotten(token)
		}
		if token != d.own {
			d.ends(token)
		}
	}
	if status := d.statusFor(d.own); status != http.StatusOK {
		t.Errorf("the library's own token gets %d", status)
	}
}

func TestABrowsersNextUserNeverGetsTheLastOnesRole(t *testing.T) {
	d := sitDown(t)
	d.focus("Token")
	d.js(`document.querySelector("[name=stay]").checked = true`)
	d.fill("Token", d.own+kb.Enter)
	d.sees("Tokens")
	away := d.away()
	first := d.signOn(d.newTab(), "bob", "students")
	away.goesBackTo("bob@example.org")
	for _, b := range []*tab{d.tab, away, d.newTab()} {
		b.arrivesAt("bob@example.org")
		b.offersNo("Tokens", "New crawl")
	}

	d.signOn(d.tab, "ada", "heads")
	d.ends(first)

	// The provider still has Ada's session, so it must be told to ask who is there.
	asked := make(chan url.Values, 1)
	d.provider.Handle(mockoidc.AuthorizationEndpoint, func(w http.ResponseWriter, r *http.Request) {
		asked <- r.URL.Query()
		d.provider.Authorize(w, r)
	})
	d.press("Sign out")
	d.sees("Stay signed in")
	d.signOn(d.tab, "eve", "students")
	if query := <-asked; query.Get("prompt") != "login" {
		t.Errorf("the provider is asked with %v", query)
	}
}
