package cli

import "testing"

func TestAnOutputsEndingNamesItsFormatInCapitalsToo(t *testing.T) {
	for name, want := range map[string]string{
		"site.wacz": "wacz", "SITE.WACZ": "wacz", "Site.Cdxj": "cdxj", "SITE.LOG": "log",
		"SITE.JSONL": "text", "SITE.JSON": "report", "SITE.WARC.GZ": "warc",
	} {
		if got := formatOf(name); got != want {
			t.Errorf("%s gets the format %s, and not %s", name, got, want)
		}
	}
}
