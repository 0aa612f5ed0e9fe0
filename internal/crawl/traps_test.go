package crawl

import (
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
