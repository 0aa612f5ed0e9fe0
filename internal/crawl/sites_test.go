package crawl

import "testing"

func TestAScopeTakesBothNamesUnlessTheyAreApart(t *testing.T) {
	for _, kind := range []string{ScopeHost, ScopeDomain, ScopePrefix} {
		for seed, twin := range map[string]string{"http://a.test/d/": "https://www.a.test/d/x", "http://www.a.test/d/": "http://a.test/d/x"} {
			for www, want := range map[string]Skip{WWWTogether: "", WWWApart: SkipScope, "": SkipScope} {
				if kind == ScopeDomain && seed == "http://a.test/d/" {
					want = "" // Its twin is a subdomain.
				}
				scope := todaysScope(t, seed, func(r *ScopeRules) { r.Kind, r.WWW = kind, www })
				wantLinks(t, scope, Entry{URL: seed}, twin, want)
				wantLinks(t, scope, Entry{URL: seed}, "http://wwwa.test/d/x http://www.b.test/d/x", SkipScope)
				// A frontier with seed lists has only the seeds' keys.
				if listed := scope.CoveredBy([]byte(twin), func(key []byte) bool { return string(key) == scope.SeedKey(seed) }); listed != (want == "") {
					t.Errorf("%s, %q: the key of %s covers %s: %t", kind, www, seed, twin, listed)
				}
			}
		}
	}
	const seed = "http://www.gov.uk/"
	wantLinks(t, todaysScope(t, seed, func(r *ScopeRules) { r.Kind = ScopeDomain }), Entry{URL: seed}, "http://york.gov.uk/", SkipScope)
}

func TestASeedThatMovesToAMembersFolderKeepsToIt(t *testing.T) {
	const seed = "http://choir.test/"
	scope := todaysScope(t, seed, nil)
	for target, want := range map[string]bool{
		"big.test/singers/": true, "big.test/singers": true, "big.test/~ann/index.html": true, "big.test/sites/singers/home": true,
		"big.test/": false, "big.test/index.php": false, "big.test/en/home.aspx": false, "big.test/en-GB/": false, "big.test/portal/start": false,
		"www.choir.test/singers/": false, "choir.example/singers/": false, "cms.choir.test/singers/": false,
	} {
		if scope.MovesToFolder(seed, "http://"+target) != want || todaysScope(t, seed, storedEarlier).MovesToFolder(seed, "http://"+target) {
			t.Errorf("%s: want %t, and false for a stored crawl", target, want)
		}
	}
	page := Entry{URL: "http://big.test/sites/singers/home", Path: "RL"}
	wantLinks(t, scope, page, "concerts /sites/singers /sites/singers?p=2 a/b/c", "")
	wantLinks(t, scope, page, "/ /sites/ /sites/singers2/ /sites/band/ http://other.test/sites/singers/", SkipScope)
	page.Path = "LE"
	wantLinks(t, scope, page, "concerts", SkipScope)
}
