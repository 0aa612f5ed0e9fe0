package cli

import "testing"

func TestAnOutputsEndingNamesItsFormatInCapitalsToo(t *testing.T) {
	for name, want := range map[string]string{
		"site.wacz": "wacz", "SITE.WACZ": "wacz", "Site.Cdxj": "cdxj", "SITE.LOG": "log",
		"SITE.JSONL": "text", "SITE.JSON": "report", "SITE.WARC.GZ": "warc",
		"": "warc", "-": "warc", "/dev/stdout": "warc", "a.b/site": "warc", "site.gz": "warc", "site-1.2027": "warc", "a.org.warc.gz": "warc",
		"report.csv": "", "a.ZIP": "", "a.txt": "", "a.7z": "", "a.parquet": "", "a.tar.gz": "", "a.json.gz": "", "a.cdx": "", "a.warc.zst": "",
	} {
		if got := formatOf(name); got != want {
			t.Errorf("%s gets the format %s, and not %s", name, got, want)
		}
	}
}
