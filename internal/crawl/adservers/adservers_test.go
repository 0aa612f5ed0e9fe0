package adservers

import "testing"

func TestAListHasWholeDomainsAndNoLookAlikes(t *testing.T) {
	var list List
	if err := list.Add("Banners.Example.NET"); err != nil {
		t.Fatal(err)
	}
	for host, want := range map[string]bool{
		"doubleclick.net": true, "securepubads.g.doubleclick.net": true, "adservice.google.de": true, "eu.banners.example.net": true,
		"notdoubleclick.net": false, "doubleclick.net.example.org": false, "example.net": false, "www.linkedin.com": false, "adserver": false, "": false,
	} {
		if list.Has(host) != want {
			t.Errorf("Has(%q) is %t", host, !want)
		}
	}
	for _, bad := range []string{"", "com", ".com", ".a.com", "*.a.com", "http://a.com", "a.com/ads", "a.com:80", "a.com,b.com"} {
		if list.Add(bad) == nil {
			t.Errorf("%q was taken for a domain", bad)
		}
	}
}
