package crawl

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

const (
	filesElsewhere = `http://b.test/a.PDF http://b.test/a.jpg?w=200 http://b.test/a.docx;jsessionid=1 http://b.test/a.pdf/raw http://b.test/get.php?f=a.xlsx
		http://b.test/DocumentCenter/View/7 http://b.test/View.ashx?ID=7 http://b.test/mgConvert2PDF.aspx?ID=7 http://b.test/cgi/viewcontent.cgi?article=7
		http://b.test/download.php?id=7 http://b.test/api/files/7 http://b.test/uc?export=download&id=7 http://b.test/photo-7?fm=jpg http://b.test/7?X-Amz-Signature=ab
		http://council.s3.eu-west-1.amazonaws.com/7f3a http://d1.cloudfront.net/7f3a http://cdn2.b.test/7f3a`
	pagesElsewhere = `http://b.test/ http://cdn.b.test/ http://b.test/about http://b.test/download http://b.test/files/index.html http://b.test/a.php?id=7
		http://b.test/pin?media=https%3A%2F%2Fa.test%2Fa.jpg http://b.test/sitemap.xml.gz http://b.test/a.js http://notcloudfront.net/7 http://b.zip/`
)

func TestOnlyLinksToFilesLeaveTheScope(t *testing.T) {
	scope, page := todaysScope(t, "http://a.test/", nil), Entry{URL: "http://a.test/"}
	for url := range strings.FieldsSeq(filesElsewhere) {
		link, skip := scope.Admit(page, Link{URL: []byte(url), Hop: HopLink})
		if file := page.Follow(link); skip != "" || file.Path != "F" || file.Depth != 1 || file.Details != "" || !scope.IsLeaf(file) {
			t.Errorf("%s: %q, %+v", url, skip, file)
		} else if scope.Widen(url).IsLeaf(file) {
			t.Errorf("%s is a leaf in a scope that has it", url)
		}
	}
	wantLinks(t, scope, page, pagesElsewhere, SkipScope)
	wantLinks(t, scope, page.Child("http://c.test/advert", HopEmbed), filesElsewhere, SkipScope)
	wantLinks(t, scope, page.Child("http://a.test/frame", HopEmbed), filesElsewhere, "")
	wantLinks(t, todaysScope(t, page.URL, func(r *ScopeRules) { r.MaxDepth = new(0) }), page, filesElsewhere, SkipDepth)
}

func TestAFrameThatRedirectsWithinItsHostIsAsMuchTheCrawlsOwnAsBefore(t *testing.T) {
	scope, page := todaysScope(t, "http://a.test/news/", func(r *ScopeRules) { r.Kind = ScopePrefix }), Entry{URL: "http://a.test/news/"}
	for url, want := range map[string]Skip{"http://a.test/frame": "", "http://c.test/advert": SkipScope} {
		frame := page.Child(url, HopEmbed)
		for range 2 {
			link, _ := scope.Admit(frame, Link{URL: []byte(frame.URL + "/on"), Hop: HopRedirect})
			frame = frame.Follow(link)
			wantLinks(t, scope, frame, filesElsewhere, want)
		}
	}
}

func TestAnotherSitesFrameBringsNoLinkedFilesWhenItIsReadAgain(t *testing.T) {
	record := Entry{URL: "http://c.test/advert/on", Via: "http://c.test/advert", Path: "ER"}
	var breach error
	if _, skip := todaysScope(t, "http://a.test/", nil).Admit(record, Link{URL: []byte("http://b.test/a.pdf"), Hop: HopLink}); skip != SkipScope {
		breach = errors.New("the frame's file is fetched")
	}
	knownbug.Shows(t, "3096", breach)
}

func TestACrawlFromBeforeLinkedFilesLeavesThemOutAndSaysSo(t *testing.T) {
	scope, page := todaysScope(t, "http://a.test/", func(r *ScopeRules) { r.LinkedFiles = "" }), Entry{URL: "http://a.test/"}
	for urls, want := range map[string]string{filesElsewhere: LeftOutFile, pagesElsewhere: string(SkipScope)} {
		for url := range strings.FieldsSeq(urls) {
			if link, skip := scope.Admit(page, Link{URL: []byte(url), Hop: HopLink}); skip != SkipScope || scope.ReasonToList(page, link, skip) != want {
				t.Errorf("%s: %q, listed as %s", url, skip, scope.ReasonToList(page, link, skip))
			}
		}
	}
}

func TestTheLimitOfLinkedFilesGrowsWithTheSeeds(t *testing.T) {
	if few, many := (Limits{}).LinkedFiles(100), (Limits{}).LinkedFiles(101); few != 10_000 || many != 10_100 {
		t.Errorf("100 seeds get %d, and 101 get %d", few, many)
	}
}
