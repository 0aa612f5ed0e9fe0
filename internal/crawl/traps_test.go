package crawl

import (
	"regexp"
	"testing"
)

func TestKnownTrapsAreToldFromPagesWithSimilarQueries(t *testing.T) {
	for query, want := range map[string]bool{
		"title=A&action=edit": true, "diff=3&title=A": true, "title=Special:WhatLinksHere/A&limit=9": true, "id=a&do=diff": true, "replytocom=7": true,
		"title=A": false, "action=editorial": false, "action=history": false, "diff=hard": false, "todo=edit": false, "title=Special:Logs": false,
	} {
		if got := isKnownTrap([]byte("http://a.test/index.php?" + query)); got != want {
			t.Errorf("%s: got %t", query, got)
		}
	}
	for path, want := range map[string]bool{
		"Special:WhatLinksHere/A": true, "Special:RecentChanges?days=7": true, "Special:UserLogin?returnto=A": true, "Special:AllPages": false,
	} {
		if got := isKnownTrap([]byte("http://a.test/wiki/" + path)); got != want {
			t.Errorf("%s: got %t", path, got)
		}
	}
}

func TestATrapsPatternCoversItsKindAndNotTheSitesPages(t *testing.T) {
	const site = "http://h1.test:80"
	for _, c := range []struct{ url, like, unlike string }{
		{"/cal/2031/05", "/cal/1999/12", "/cal/2031/05/party"},
		{"/cal?date=2031-05-04", "/cal?date=1-1-1", "/cal?event=4"},
		{"/item/7?session=41", "/item/8?sort=2", "/item/7"},
		{"/index.php?title=A&from=1", "/index.php?b&c", "/index.php?title=A"},
	} {
		pattern := TrapPattern(site + c.url)
		re := regexp.MustCompile(pattern)
		if TrapPattern(site+c.like) != pattern || !re.MatchString(site+c.url) || !re.MatchString(site+c.like) || re.MatchString(site+c.unlike) {
			t.Errorf("%s has the pattern %s", c.url, pattern)
		}
	}
	for _, path := range []string{"/story/23.html", "/?p=23", "/caf%C3%A9%20au%20lait"} {
		if pattern := TrapPattern(site + path); pattern != "" {
			t.Errorf("%s has the pattern %s", path, pattern)
		}
	}
}
