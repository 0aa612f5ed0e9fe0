package dashboard_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// arrivesAt is sees for a page that comes after others, between which no script can be run.
func (b *tab) arrivesAt(text string) {
	b.t.Helper()
	localtest.Eventually(b.t, "a page says "+text, func() bool {
		shown, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.body?.innerText ?? ""`))
		return err == nil && strings.Contains(shown, text)
	})
}

func TestAnAdminSetsUpSingleSignOnAndPeopleSignInWithIt(t *testing.T) {
	needChromium(t)
	providers, connectTo := localtest.StartProviders(t)
	provider, cluster := providers.Add(t, "login"), localtest.StartWith(t, connectTo)
	const tenant = "Bücherei #1 (Q&A's) <b>"
	b := browse(t, cluster.URL)
	b.signIn(cluster.Tenant(t, tenant))
	b.press("Tokens")
	b.press("Set up single sign-on")
	b.fill("Issuer", provider.Issuer())
	b.fill("Client ID", provider.ClientID)
	b.fill("Client secret", provider.ClientSecret)
	b.fill("Groups of curators", "staff")
	b.look("sign-on-form")
	b.press("Save")
	b.sees("People sign in at")
	b.look("sign-on")
	shown, err := cluster.Operator.SignIn(t.Context(), tenant)
	if err != nil {
		t.Fatal(err)
	}
	b.sees(shown.RedirectURI)
	b.press("Sign out")

	provider.Expect("eve", "choir")
	b.press("Sign in with your institution’s account")
	b.look("sign-on-institution")
	b.fill("Institution", "museum"+kb.Enter)
	b.sees("there is no such tenant")
	b.fill("Institution", tenant+kb.Enter)
	b.arrivesAt("eve@example.org is in no group that has a role")
	provider.Expect("ada", "staff")
	b.press("Try again")
	b.arrivesAt("ada@example.org · " + tenant)
	b.sees("New crawl")
	b.offersNo("Tokens")
	b.press("Sign out")

	// An answer that this tab has not asked for signs nobody in. It is for whoever has the attempt.
	begun, err := cluster.Operator.BeginSignIn(t.Context(), tenant)
	if err != nil {
		t.Fatal(err)
	}
	provider.Expect("bob", "staff")
	b.do(chromedp.Navigate(begun.URL))
	b.arrivesAt("This tab has not begun a sign-in")
	b.look("sign-on-answer")
	if kept := b.js(`sessionStorage.getItem("token")`) + b.js(`location.search`); kept != "" {
		t.Errorf("the tab has %q", kept)
	}
	token, err := cluster.Operator.FinishSignIn(t.Context(), api.SignInAnswer{Attempt: begun.Attempt, Answer: b.js(`document.querySelector("input").value`)})
	if err != nil || token.Name != "bob@example.org" {
		t.Errorf("the answer gives %+v: %v", token, err)
	}
}

func TestTheOperatorDeletesATenantOnlyByTypingItsName(t *testing.T) {
	cluster, b := open(t)
	cluster.Tenant(t, "Q&A #1")
	b.signIn(cluster.Token)
	b.press("Tenants")
	b.press("Delete")
	b.fill("Type the tenant’s name", "Q&A"+kb.Enter)
	b.sees("That is not this tenant’s name")
	b.look("delete-tenant")
	b.fill("Type the tenant’s name", "Q&A #1"+kb.Enter)
	b.sees("No tenants yet")
}
