package signin_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// A campus is a cluster whose tenant "library" has set up a provider.
type campus struct {
	*testing.T
	*localtest.Cluster
	providers *localtest.Providers
	library   *localtest.Provider
	admin     *client.Client
}

func start(t *testing.T) *campus {
	t.Parallel()
	providers, connectTo := localtest.StartProviders(t)
	c := &campus{T: t, Cluster: localtest.StartWith(t, connectTo), providers: providers, library: providers.Add(t, "library")}
	c.admin = c.as(c.Tenant(t, "library"))
	must(c.admin.SetSignIn(t.Context(), "library", c.library.Request()))
	return c
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c *campus) as(token string) *client.Client {
	return must(client.New(client.Config{URLs: []string{c.URL}, Token: token}))
}

func (c *campus) begin(tenant string) api.SignInAttempt {
	return must(c.as("").BeginSignIn(c.Context(), tenant))
}

// answer has someone sign in at the library's provider.
func (c *campus) answer(name string, groups ...string) api.SignInAnswer {
	begun := c.begin("library")
	c.library.Expect(name, groups...)
	return api.SignInAnswer{Attempt: begun.Attempt, Answer: c.providers.Answer(c, begun.URL)}
}

func (c *campus) signIn(name string, groups ...string) api.Token {
	return must(c.as("").FinishSignIn(c.Context(), c.answer(name, groups...)))
}

func (c *campus) refuses(answer api.SignInAnswer, reason string) {
	c.Helper()
	token, err := c.as("").FinishSignIn(c.Context(), answer)
	if client.StatusOf(err) != http.StatusUnauthorized || !strings.Contains(err.Error(), reason) || strings.Contains(err.Error(), c.library.ClientSecret) {
		c.Errorf("got %+v and %v, want a refusal that says %q", token, err, reason)
	}
}

func (c *campus) wantStatus(err error, status int) {
	c.Helper()
	if client.StatusOf(err) != status {
		c.Errorf("got %v, want status %d", err, status)
	}
}

func (c *campus) opens(token api.Token) bool {
	c.Helper()
	_, err := c.as(token.Token).ListCrawls(c.Context(), api.CrawlQuery{Limit: 1})
	if err != nil {
		c.wantStatus(err, http.StatusUnauthorized)
	}
	return err == nil
}

func (c *campus) whoHas(token api.Token) (me api.Identity) {
	request := must(http.NewRequestWithContext(c.Context(), http.MethodGet, c.URL+"/v1/me", nil))
	request.Header.Set("Authorization", "Bearer "+token.Token)
	reply := must(http.DefaultClient.Do(request))
	defer reply.Body.Close()
	if err := json.NewDecoder(reply.Body).Decode(&me); err != nil {
		c.Fatal(err)
	}
	return me
}

func param(address, name string) string { return must(url.Parse(address)).Query().Get(name) }

// issue has the library's provider give out an ID token for any code, any number of times.
func (c *campus) issue(idToken string) {
	c.library.Handle(mockoidc.TokenEndpoint, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token": "a", "token_type": "bearer", "id_token": %q}`, idToken)
	})
}

// staged begins a sign-in, and returns an answer to it with the claims of a good ID token.
func (c *campus) staged() (api.SignInAnswer, jwt.MapClaims) {
	begun := c.begin("library")
	return api.SignInAnswer{Attempt: begun.Attempt, Answer: c.providers.Answer(c, begun.URL)}, jwt.MapClaims{
		"iss": c.library.Issuer(), "aud": c.library.ClientID, "sub": "7", "exp": time.Now().Add(time.Hour).Unix(),
		"nonce": param(begun.URL, "nonce"), "email": "ada@example.org", "groups": []string{"heads"},
	}
}

func TestAPersonGetsTheHighestRoleOfTheirGroupsForTwelveHours(t *testing.T) {
	c := start(t)
	for role, groups := range map[api.Role][]string{api.Reader: {"choir", "students"}, api.Curator: {"staff", "students"}, api.Admin: {"students", "heads", "staff"}} {
		token := c.signIn("ada", groups...)
		me := c.whoHas(token)
		if me.Tenant != "library" || me.Name != "ada@example.org" || me.Role != role || me.Operator {
			t.Errorf("a member of %v is %+v", groups, me)
		}
		if life := token.ExpiresAt.Sub(token.CreatedAt).Round(time.Second); life != 12*time.Hour {
			t.Errorf("the token lasts %v", life)
		}
	}
	c.refuses(c.answer("eve", "choir", "Staff", ""), "in no group that has a role")
	c.refuses(c.answer("eve"), `no claim "groups"`)
	if tokens := must(c.admin.ListTokens(t.Context())).Tokens; len(tokens) != 3 {
		t.Errorf("the tokens are %+v", tokens)
	}
	trail := must(c.admin.Audit(t.Context(), api.AuditQuery{Who: "ada@example.org", Limit: 10})).Events
	if len(trail) != 3 || trail[0].Path != "/v1/sign-in" {
		t.Errorf("the trail has %+v", trail)
	}
}

func TestACodeIsOfNoUseToAnotherAttempt(t *testing.T) {
	c := start(t)
	victim, thief := c.answer("ada", "heads"), c.begin("library")
	if param(thief.URL, "code_challenge_method") != "S256" {
		t.Errorf("%s has no PKCE", thief.URL)
	}
	c.refuses(api.SignInAnswer{Attempt: thief.Attempt, Answer: victim.Answer}, "belongs to another sign-in")
	disguised := strings.Replace(victim.Answer, param(victim.Answer, "state"), param(thief.URL, "state"), 1)
	c.refuses(api.SignInAnswer{Attempt: thief.Attempt, Answer: disguised}, "does not accept the answer's code")
}

func TestAnAnswerWorksOnceEvenIfTheProviderTakesItAgain(t *testing.T) {
	c := start(t)
	answer := c.answer("ada", "staff")
	must(c.as("").FinishSignIn(t.Context(), answer))
	c.refuses(answer, "does not accept the answer's code")

	answer, claims := c.staged()
	c.issue(must(c.library.Keypair.SignJWT(claims)))
	token := must(c.as("").FinishSignIn(t.Context(), answer))
	if err := c.admin.DeleteToken(t.Context(), token.ID); err != nil {
		t.Fatal(err)
	}
	c.refuses(answer, "has been used")
}

func TestAForgedAnswerIsRefused(t *testing.T) {
	c := start(t)
	other := c.providers.Add(t, "other")
	const unsigned, foreign = "no key that its provider serves", "belongs to another sign-in"
	for _, wrong := range []struct {
		claim  string
		value  any
		reason string
	}{
		{"iss", other.Issuer(), unsigned}, {"aud", "another client", unsigned}, {"sub", "", unsigned}, {"exp", 1, "has expired"},
		{"nonce", "another", foreign}, {"nonce", "", foreign}, {"azp", "another client", foreign},
	} {
		answer, claims := c.staged()
		claims[wrong.claim] = wrong.value
		c.issue(must(c.library.Keypair.SignJWT(claims)))
		c.refuses(answer, wrong.reason)
	}
	answer, claims := c.staged()
	for _, forged := range []string{
		"", must(other.Keypair.SignJWT(claims)),
		must(jwt.NewWithClaims(jwt.SigningMethodNone, claims).SignedString(jwt.UnsafeAllowNoneSignatureType)),
		must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(c.library.ClientSecret))),
	} {
		c.issue(forged)
		c.refuses(answer, unsigned)
	}
	c.issue(must(c.library.Keypair.SignJWT(claims)))
	for _, attempt := range []string{"", answer.Attempt[1:], answer.Attempt[:len(answer.Attempt)/2], `{"Tenant": "library"}`} {
		c.refuses(api.SignInAnswer{Attempt: attempt, Answer: answer.Answer}, "has not begun it")
	}
	c.refuses(api.SignInAnswer{Attempt: answer.Attempt, Answer: answer.Answer + "&iss=" + other.Issuer()}, "another provider's")
	c.refuses(api.SignInAnswer{Attempt: answer.Attempt, Answer: answer.Answer + "&error=access_denied"}, "access_denied")
	must(c.as("").FinishSignIn(t.Context(), answer)) // so each of those was refused for what was wrong with it
	if tokens := must(c.admin.ListTokens(t.Context())).Tokens; len(tokens) != 1 {
		t.Errorf("the tokens are %+v", tokens)
	}
}

func TestOneTenantsProviderSignsNobodyInToAnother(t *testing.T) {
	c := start(t)
	hostile, museum := c.providers.Add(t, "museum"), c.as(c.Tenant(t, "museum"))
	must(museum.SetSignIn(t.Context(), "museum", hostile.Request()))
	_, err := museum.SetSignIn(t.Context(), "library", hostile.Request())
	c.wantStatus(err, http.StatusNotFound)

	// The museum's provider answers the library's attempt.
	own, begun := c.begin("museum"), c.begin("library")
	hostile.Expect("mallory", "heads")
	answer := c.providers.Answer(t, strings.NewReplacer(c.library.Issuer(), hostile.Issuer(), url.QueryEscape(c.library.ClientID), url.QueryEscape(hostile.ClientID)).Replace(begun.URL))
	c.refuses(api.SignInAnswer{Attempt: begun.Attempt, Answer: answer}, "does not accept the answer's code")

	// It passes a visitor on to the library's provider, and hopes to be sent the code from there.
	var asked atomic.Bool
	hostile.Handle(mockoidc.TokenEndpoint, func(http.ResponseWriter, *http.Request) { asked.Store(true) })
	c.library.Expect("ada", "heads")
	answer = c.providers.Answer(t, strings.Replace(begun.URL, param(begun.URL, "state"), param(own.URL, "state"), 1))
	if c.refuses(api.SignInAnswer{Attempt: own.Attempt, Answer: answer}, "has not come to"); asked.Load() {
		t.Error("the museum's provider was sent the library's code")
	}
}

func TestClaimsMayComeFromUserInfoButOnlyOfTheSamePerson(t *testing.T) {
	c := start(t)
	describe := func(info string) api.SignInAnswer {
		answer, claims := c.staged()
		maps.DeleteFunc(claims, func(name string, _ any) bool { return name == "groups" || name == "email" })
		c.issue(must(c.library.Keypair.SignJWT(claims)))
		c.library.Handle(mockoidc.UserinfoEndpoint, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, info) })
		return answer
	}
	c.refuses(describe(`{"sub": "8", "groups": ["heads"]}`), "does not describe")
	c.refuses(describe(`{"sub": "7", "groups": ["heads"], "more": "`+strings.Repeat("x", 1<<20)+`"}`), "does not describe")
	token := must(c.as("").FinishSignIn(t.Context(), describe(`{"sub": "7", "groups": "staff", "email": "head@example.org", "email_verified": false, "preferred_username": "a\u001bda\n"}`)))
	if token.Name != "ada #7902699b" || token.Role != api.Curator {
		t.Errorf("the token is %+v", token)
	}
}

func TestTheClientsSecretIsNeverShownOrStoredInTheClear(t *testing.T) {
	c := start(t)
	request := c.library.Request()
	request.ClientSecret = ""
	shown := must(c.admin.SetSignIn(t.Context(), "library", request))
	if text := must(json.Marshal(shown)); !shown.HasClientSecret || bytes.Contains(text, []byte(c.library.ClientSecret)) || shown.RedirectURI != c.URL+"/sign-in/library" {
		t.Errorf("it shows %s", text)
	}
	c.signIn("ada", "staff") // with the secret that was kept
	files := 0
	_ = filepath.WalkDir(c.Dir, func(name string, _ fs.DirEntry, _ error) error { // Files come and go meanwhile.
		data, _ := os.ReadFile(name)
		if bytes.Contains(data, []byte(c.library.ClientID)) {
			files++
		}
		if bytes.Contains(data, []byte(c.library.ClientSecret)) {
			t.Errorf("%s has the secret", name)
		}
		return nil
	})
	if files == 0 {
		t.Error("no file has the client's id either, so the search proves nothing")
	}

	request.ClientSecret = c.library.ClientSecret + "-mistyped" // This provider repeats it in its error.
	must(c.admin.SetSignIn(t.Context(), "library", request))
	c.refuses(c.answer("ada", "staff"), "client_secret")
	request.Issuer, request.ClientSecret = c.providers.Add(t, "other").Issuer(), ""
	if must(c.admin.SetSignIn(t.Context(), "library", request)).HasClientSecret {
		t.Error("another issuer would be sent the secret")
	}
}

func TestAChangeOfTheProviderEndsItsSignInsAndNoOtherToken(t *testing.T) {
	c := start(t)
	named := must(c.admin.CreateToken(t.Context(), api.TokenRequest{Name: "backup", Role: api.Reader}))
	head, late := c.signIn("ada", "heads"), c.answer("bob", "staff")
	_, err := c.as(head.Token).SetSignIn(t.Context(), "library", c.library.Request())
	c.wantStatus(err, http.StatusForbidden) // or it could outlast its expiry
	c.wantStatus(c.as(head.Token).DeleteSignIn(t.Context(), "library"), http.StatusForbidden)

	must(c.admin.SetSignIn(t.Context(), "library", c.library.Request()))
	c.refuses(late, "has changed")
	again := c.signIn("ada", "heads")
	if c.opens(head) || !c.opens(again) {
		t.Error("only the new sign-in should count")
	}
	if err := c.admin.DeleteSignIn(t.Context(), "library"); err != nil || c.opens(again) || !c.opens(named) {
		t.Errorf("only the named token should be left: %v", err)
	}
	_, err = c.as("").BeginSignIn(t.Context(), "library")
	c.wantStatus(err, http.StatusNotFound)
}

func TestTheTokensThatASignInHasMadeEndWithTheProvider(t *testing.T) {
	c := start(t)
	makeWith := func(maker api.Token) api.Token {
		return must(c.as(maker.Token).CreateToken(t.Context(), api.TokenRequest{Name: "script", Role: api.Admin}))
	}
	expires := time.Now().Add(time.Hour)
	byGuest := makeWith(must(c.admin.CreateToken(t.Context(), api.TokenRequest{Name: "guest", Role: api.Admin, ExpiresAt: &expires})))
	child := makeWith(c.signIn("ada", "heads"))
	grandchild := makeWith(child)
	must(c.admin.SetSignIn(t.Context(), "library", c.library.Request()))
	if c.opens(child) || c.opens(grandchild) {
		t.Error("a token has outlasted a change of the provider")
	}
	child = makeWith(c.signIn("ada", "heads"))
	if err := c.admin.DeleteSignIn(t.Context(), "library"); err != nil || c.opens(child) || !c.opens(byGuest) {
		t.Errorf("only the guest's token should be left: %v", err)
	}
}

func TestAUserNameGivesNobodyTheNameOfAnother(t *testing.T) {
	c := start(t)
	signInAs := func(subject, userName string) string {
		answer, claims := c.staged()
		claims["sub"], claims["email_verified"], claims["preferred_username"] = subject, false, userName
		c.issue(must(c.library.Keypair.SignJWT(claims)))
		return must(c.as("").FinishSignIn(t.Context(), answer)).Name
	}
	taken := map[string]bool{c.signIn("ada", "heads").Name: true, "operator": true, "library": true}
	long := strings.Repeat("é", 200)
	for i, userName := range []string{"ada@example.org", "operator", "library", "bob", "bob", long, long} {
		name := signInAs(fmt.Sprint(i), userName)
		if taken[name] || len([]rune(name)) > 100 || name != signInAs(fmt.Sprint(i), userName) || name == signInAs("copies", name) {
			t.Errorf("%.20s has the name %q, which should be theirs alone, and the same each time", userName, name)
		}
		taken[name] = true
	}
}

func TestWhoeverHadATenantsTokenCannotStayInByAProvider(t *testing.T) {
	c := start(t)
	must(c.Operator.RotateToken(t.Context(), "library"))
	_, err := c.Operator.SignIn(t.Context(), "library")
	c.wantStatus(err, http.StatusNotFound)

	must(c.Operator.SetSignIn(t.Context(), "library", c.library.Request()))
	late := c.answer("ada", "heads")
	if err := c.Operator.RevokeToken(t.Context(), "library"); err != nil {
		t.Fatal(err)
	}
	c.refuses(late, "has changed")
	must(c.Operator.RotateToken(t.Context(), "library"))
	c.signIn("ada", "heads") // The operator's choice has stayed.
}

func TestOnePersonsSignInsTakeTenTokensAtMost(t *testing.T) {
	c := start(t)
	colleague := c.signIn("bob", "staff")
	var own []api.Token
	for range 12 {
		own = append(own, c.signIn("ada", "staff"))
	}
	if ended := slices.DeleteFunc(slices.Clone(own), c.opens); len(ended) != 2 || !c.opens(own[11]) || !c.opens(colleague) {
		t.Errorf("these have ended: %+v", ended)
	}
}

func TestAProviderMustBeWhereAWebhookMayBe(t *testing.T) {
	c := start(t)
	refused := func(change func(*api.SignInRequest), reason string) {
		t.Helper()
		request := c.library.Request()
		change(&request)
		if _, err := c.admin.SetSignIn(t.Context(), "library", request); client.StatusOf(err) != http.StatusUnprocessableEntity || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want a 422 that says %q", err, reason)
		}
	}
	for issuer, reason := range map[string]string{
		c.URL: "not at a public address", "login.example.org": "must begin with", "": "must begin with",
		c.library.Issuer() + "/": "calls itself", c.library.Issuer() + "/other": "is no discovery document",
	} {
		refused(func(r *api.SignInRequest) { r.Issuer = issuer }, reason)
	}
	refused(func(r *api.SignInRequest) { r.Roles["heads"] = "operator" }, "must be reader, curator or admin")
	refused(func(r *api.SignInRequest) { r.Scopes = []string{"two words"} }, "not one word")

	// The cluster's own API is on loopback, which its operator has not opened.
	for member, address := range map[string]string{"token_endpoint": c.URL, "jwks_uri": c.URL, "userinfo_endpoint": c.URL, "authorization_endpoint": "javascript:alert(1)"} {
		document := map[string]string{"issuer": c.library.Issuer(), "authorization_endpoint": c.library.AuthorizationEndpoint(), "token_endpoint": c.library.TokenEndpoint(), "jwks_uri": c.library.JWKSEndpoint()}
		document[member] = address
		c.library.Handle(mockoidc.DiscoveryEndpoint, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.Copy(w, bytes.NewReader(must(json.Marshal(document))))
		})
		refused(func(*api.SignInRequest) {}, "in its discovery document")
	}
	c.signIn("ada", "staff") // None of that has changed anything.
}
