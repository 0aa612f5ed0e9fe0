package crawl

import "testing"

func TestACrawlThatIsItsUsersBrowserLeavesSwitchesOutUnlessTheyAreIncluded(t *testing.T) {
	const (
		switches = `/?lang=cy /other?a=1&lang=cy /?l=cy /?sprache=welsh /?language_id=2 /?cur=EUR /lang/cy /setlang.php?id=2 /switch/mobile /?theme=dark`
		pages    = `/files/lang.pdf /?cur=2 /?hl=budget /?lng=12 /?language=python /?view=full /languages/welsh /news/uk /other?currency=CHF`
	)
	page := Entry{URL: "http://a.test/a?currency=CHF", Path: "L"}
	stranger := todaysScope(t, "http://a.test/", nil)
	wantLinks(t, stranger, page, switches+" "+pages, "")
	wantLinks(t, stranger.ForOneVisitor(), page, switches, "")
	wantLinks(t, stranger.ForOneUser(), page, switches, SkipSwitch)
	wantLinks(t, stranger.ForOneUser(), page, pages, "")
	included := todaysScope(t, "http://a.test/", func(r *ScopeRules) { r.Include = []string{"a.test"} })
	wantLinks(t, included.ForOneUser(), page, switches, "")

	for scope, want := range map[*Scope]Skip{stranger: "", stranger.ForOneUser(): SkipSwitch, stranger.ForOneVisitor(): SkipSwitch, included.ForOneUser(): ""} {
		if _, skip := scope.Admit(page, Link{URL: []byte("http://a.test/cy/a"), Hop: HopLink, Details: scope.DetailsOfTranslation()}); skip != want {
			t.Errorf("a translation is left out as %q, want %q", skip, want)
		}
	}
}

func TestASignedInCrawlLeavesOutARedirectThatChoosesANewLanguage(t *testing.T) {
	user := todaysScope(t, "http://a.test/", nil).ForOneUser()
	link := Entry{URL: "http://a.test/go", Path: "L", Via: "http://a.test/?lang=en"}
	embed := Entry{URL: link.URL, Path: "E", Via: link.Via}
	for _, c := range []struct {
		from Entry
		to   string
		want Skip
	}{
		{link, "http://a.test/?lang=cy", SkipSwitch},
		{link, "http://a.test/setlang.php?id=2", SkipSwitch},
		{embed, "http://a.test/?lang=cy", SkipSwitch},
		{link, "http://a.test/news?lang=en", ""},
		{link, "http://a.test/go/?lang=cy", ""},
		{link, "http://a.test/report.pdf?lang=cy", ""},
		{embed, "http://maps.test/?lang=cy", ""},
		{Entry{URL: "http://a.test/"}, "http://a.test/home?lang=cy", ""},
	} {
		if _, skip := user.Admit(c.from, Link{URL: []byte(c.to), Hop: HopRedirect}); skip != c.want {
			t.Errorf("from %+v to %s: %q, want %q", c.from, c.to, skip, c.want)
		}
	}
}
