package crawl

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// todaysScope has the defaults, but for what change does to them.
func todaysScope(t testing.TB, seed string, change func(*ScopeRules)) *Scope {
	rules := DefaultSpec().Scope
	if change != nil {
		change(&rules)
	}
	scope, err := NewScope(rules, []string{seed})
	if err != nil {
		t.Fatal(err)
	}
	return scope
}

func storedEarlier(r *ScopeRules) { r.WWW = "" }

// wantLinks checks the verdict on each of a page's references.
func wantLinks(t *testing.T, scope *Scope, from Entry, refs string, want Skip) {
	t.Helper()
	for ref := range strings.FieldsSeq(refs) {
		url, _ := weburl.Resolve(from.URL, ref)
		if _, skip := scope.Admit(from, Link{URL: []byte(url), Hop: HopLink}); skip != want {
			t.Errorf("%s: %q, want %q", ref, skip, want)
		}
	}
}

func TestActionsAreLeftOutAndArticlesAboutThemAreNot(t *testing.T) {
	const actions = `/logout /logout/ /Log-Out /sign_out /users/sign_out /Account/LogOff /de/abmelden /déconnexion /se-deconnecter /cerrar-sesion
		/uitloggen /wyloguj /ВЫХОД /ログアウト /forum/logout.php /app/Logout.do;jsessionid=1 /logout/index.php /logout/5f3a9c /?logout /x.php?logoff=1
		/wp-login.php?action=logout&_wpnonce=1a /ucp.php?mode=logout /index.php?option=com_users&task=user.logout /?q=user/logout
		/index.php?route=account/logout /index.php?action=logout;sesc=1
		/?add-to-cart=3 /p/?add_to_wishlist=3 /cart/add/7 /basket/remove?item=2 /addToCart.aspx?sku=a /shop/add2cart/9 /cart.php?a=add&pid=1 /cart?add=1
		/in-den-warenkorb/3 /panier/ajouter/3 /post/5/delete /comment/delete/5 /delete.php?id=5 /x?do=vote&n=1 /list?remove=3 /unsubscribe?u=9f3e`
	const doubtful = "/intranet/logout /logout.html /logout/all /account/exit /quit.php /index.php?page=logout /?do=leave"
	const pages = `/ /blog/logout/ /wiki/Logout /help/account/sign-out /how-to-log-out /logout-considered-harmful /sign-out-sheet.pdf /2019/05/logout/
		/man/logout.3.html /docs/logout.html /?q=logout /w/index.php?title=Logout /search?term=delete /tag/add-to-cart /blog/add-to-cart/ /catalogo /exit /abmeldung
		/sql-delete.html /api/delete.html /v/2/delete.html /delete /vote /vote/2024 /vote?page=2 /2024/11/vote/ /subscribe /cart /cart/ /add/5 /like/a-rolling-stone /news/follow/12`
	page := Entry{URL: "http://a.test/", Path: "L"}
	stranger := todaysScope(t, page.URL, nil)
	wantLinks(t, stranger, page, actions, SkipAction)
	wantLinks(t, stranger, page, doubtful+" "+pages, "")
	wantLinks(t, stranger.SignedIn(), page, actions+" "+doubtful, SkipAction)
	wantLinks(t, stranger.SignedIn(), page, pages, "")
	wantLinks(t, todaysScope(t, page.URL, storedEarlier).SignedIn(), page, actions, "")
	wantLinks(t, todaysScope(t, page.URL, func(r *ScopeRules) { r.Include = []string{`a\.test`} }), page, actions, "")

	redirect := Link{URL: []byte("http://a.test/logout"), Hop: HopRedirect}
	if _, skip := stranger.Admit(page, redirect); skip != SkipAction {
		t.Errorf("a redirect that signs out: %q", skip)
	}
}

func TestALabelThatSignsOutCountsOnlyForACrawlThatIsSignedIn(t *testing.T) {
	scope, says := todaysScope(t, "http://a.test/", nil), func(label string) func() []byte { return func() []byte { return []byte(label) } }
	opaque := []byte("http://a.test/s/9")
	if !scope.SignedIn().SignsOut(opaque, says("Se déconnecter")) || scope.SignsOut(opaque, says("Log out")) {
		t.Error("credentials do not decide")
	}
	if scope.SignedIn().SignsOut(opaque, says("Why we log out")) || scope.SignedIn().SignsOut([]byte("http://a.test/help/7"), says("Log out")) {
		t.Error("an article is left out")
	}
}

func FuzzActionsAndFolders(f *testing.F) {
	f.Add("/user/logout/?a=%f&do=x;y")
	scope := todaysScope(f, "http://a.test/", nil).SignedIn()
	f.Fuzz(func(t *testing.T, ref string) {
		if url, err := weburl.Resolve("http://b.test/x/", ref); err == nil {
			if (urlwords.ActionRule{}).Matches([]byte(url)) && !scope.actions.Matches([]byte(url)) {
				t.Errorf("%s is an action only without credentials", url)
			}
			if folder := urlwords.MemberFolder([]byte(url)); !strings.HasPrefix(weburl.RequestURI(url), string(folder)) {
				t.Errorf("%s is not in %s", url, folder)
			}
		}
	})
}

func TestAVoteIsARecordOnlyIfItIsAnAssemblys(t *testing.T) {
	page := Entry{URL: "http://a.test/", Path: "L"}
	scope := todaysScope(t, page.URL, nil)
	admits := func(scope *Scope, ref, label string) bool {
		url := []byte(page.URL + ref)
		_, skip := scope.Admit(page, Link{URL: url, Hop: HopLink, Details: DetailsByLabel(url, func() []byte { return []byte(label) })})
		return skip == ""
	}
	wantRecord := func(ref, labels string, isRecord bool) {
		for label := range strings.SplitSeq(labels, "|") {
			if admits(scope, ref, label) != isRecord || admits(scope.SignedIn(), ref, label) {
				t.Errorf("%s, labelled %q", ref, label)
			}
		}
	}
	for ref, isAssemblys := range map[string]bool{
		"roll_call.cfm?session=3&vote=00012": true, "senate/vote/12": true, "vote/12": false, "vote/12/": false, "Vote.aspx?id=12": false, "contest?vote=12": false,
	} {
		wantRecord(ref, "On the motion to adjourn|Budget Act|Roll call 12|Second reading", !strings.Contains(ref, "contest"))
		wantRecord(ref, "12|Vote 12|Vote on the budget|Clean rivers", isAssemblys)
		wantRecord(ref, "|Vote|Vote for this|Pizza|▲|+12|7 votes|12 stars|Click here to vote|Cast your vote|▲ Upvote|Vote up (12)|Vote for entry 12|"+
			"Vote on this photo|Thumbs up|I support the Budget Act", false)
	}
	for _, ref := range []string{"x?do=vote&n=1", "post/5/vote", "?vote=3&delete=4", "notes?delete=4"} {
		if admits(scope, ref, "Budget Act") {
			t.Errorf("%s is followed", ref)
		}
	}
}

func TestNoItemIsRemovedWhateverItIsCalled(t *testing.T) {
	page := Entry{URL: "http://a.test/", Path: "L"}
	scope := todaysScope(t, page.URL, nil)
	wantLinks(t, scope, page, "/api/remove-item/ /api/removeItem /api/remove-item/index.html", "")
	wantLinks(t, scope.SignedIn(), page, "/shop/mug/removeitem /removeitem/mug", SkipAction)
	for _, scope := range []*Scope{scope, scope.SignedIn()} {
		wantLinks(t, scope, page, `/remove-item/4 /4/remove-item /cart/remove-item /removeitem.php?id=4 /cart?removeitem=mug /basket.php?remove_item=teapot
			/shop/removeItem?sku=BLUE /RemoveItem.aspx?code=ABC /cart/items/scarf/removeitem /cart?remove=mug /cart/items/scarf/delete`, SkipAction)
	}
}

func TestACategoryWithoutATextIsNoTrap(t *testing.T) {
	page := Entry{URL: "http://a.test/", Path: "L"}
	scope := todaysScope(t, page.URL, nil)
	wantLinks(t, scope, page, "/index.php?title=Category:Mills&action=edit&redlink=1 /index.php?title=Cat%C3%A9gorie%3AMoulins&action=edit&redlink=1", "")
	wantLinks(t, scope, page, `/index.php?title=Category:Mills&action=edit /index.php?title=Category_talk:Mills&action=edit&redlink=1
		/index.php?title=Cats&action=edit&redlink=1`, SkipKnownTrap)
}

func TestAPageThatIsNamedLikeACommandIsFetched(t *testing.T) {
	page := Entry{URL: "http://a.test/", Path: "L"}
	stranger := todaysScope(t, page.URL, nil)
	wantLinks(t, stranger, page, "/341/Trash /215/Vote/", "")
	wantLinks(t, stranger, page, "/341/trash /Posts/215/Vote", SkipAction)
	wantLinks(t, stranger.SignedIn(), page, "/341/Trash", SkipAction)
	wantLinks(t, stranger, page, "/sport/eishockey/del/12345", SkipAction) // It is spelt as /comment/del/12345 is.
}
