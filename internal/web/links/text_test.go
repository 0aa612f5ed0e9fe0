package links

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

type textLog []string

func (l *textLog) Text(text []byte)    { *l = append(*l, string(text)) }
func (l *textLog) Script(text []byte)  { *l = append(*l, "script "+string(text)) }
func (l *textLog) Drawing(part []byte) { *l = append(*l, "drawing "+string(part)) }

func TestAReaderGetsInlinePicturesButNotTheirIDs(t *testing.T) {
	var got textLog
	body := `<img src="data:image/png;base64,AA" width=3><img src=/a><svg><path id=x7 d="M0 1" fill="url(#g1)"/><circle r=2 /></svg><p width=4>`
	new(Finder).Find(Document{URL: "http://a.test/", ContentType: "text/html", Body: []byte(body), Reader: &got}, func([]byte, crawl.Hop) {})
	if want := (textLog{"drawing data:image/png;base64,AA", "drawing M0 1", "drawing 2"}); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAReaderGetsEachTextButNoStyleOrComment(t *testing.T) {
	var got textLog
	body := `<title>a<b</title><style>p{}</style><!-- no --><p>one<b>two</b><script>x=1</script><noscript>three</noscript>four`
	new(Finder).Find(Document{URL: "http://a.test/", ContentType: "text/html", Body: []byte(body), Reader: &got}, func([]byte, crawl.Hop) {})
	if want := (textLog{"a<b", "one", "two", "script x=1", "three", "four"}); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestALinksLabelIsItsFirstText(t *testing.T) {
	body := `<a href="/1" class=x> <i></i> D&eacute;connexion </a><a href=/2><img src=/3></a>after<a href=/4>last`
	var f Finder
	var got []string
	f.Find(Document{URL: "http://a.test/", ContentType: "text/html", Body: []byte(body)}, func([]byte, crawl.Hop) { got = append(got, string(f.Label())) })
	if want := []string{"Déconnexion", "", "", "last"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestALabelIsNotSoughtInTheNextLink(t *testing.T) {
	var f Finder
	var labels string
	f.Find(Document{URL: dir, ContentType: "text/html", Body: []byte(`<a href=a><a href=b>B</a>`)}, func([]byte, crawl.Hop) { labels += "[" + string(f.Label()) + "]" })
	if labels != "[][B]" {
		t.Errorf("the labels are %s", labels)
	}
}
