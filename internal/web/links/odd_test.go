package links

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/growth"
)

func encodeIn(t *testing.T, e encoding.Encoding, text string) string {
	encoded, err := e.NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestWhatBrowsersLoadIsFoundInOddDocuments(t *testing.T) {
	const (
		page  = `<html><a href="a"/>`
		xhtml = `<html xmlns="http://www.w3.org/1999/xhtml"><script src="a"/><a href="b"/>`
		sheet = `/* A sheet */ body, p.a { background: url(a) }`
	)
	for _, c := range []struct{ name, contentType, body, want string }{
		{"p", "text/html", `<noscript><iframe src="a"/></noscript><a href=b>`, "E:a L:b"},
		{"p", "text/html", `<noscript><!-- </noscript><a href=a><noframes><svg></noframes><title><a href=no></title>`, "L:a"},
		{"p", "text/html", `<template><base href=/no/></template><a href=a>`, "L:a"},
		{"p", "text/html", `<template></template><base href=b/><a href=a>`, "L:b/a"},
		{"p", "text/html", `<table><thead background=a><tbody background=b><tfoot background=c>`, "E:a E:b E:c"},
		{"p", "text/html", encodeIn(t, japanese.ISO2022JP, `<meta charset=iso-2022-jp>次<a href="あ?あ">`), "L:%E3%81%82?%1B$B$%22%1B(B"},
		{"p", "text/plain,text/html", page, "L:a"},
		{"p", `text/html; a="b,c/d", */*, nonsense`, page, "L:a"},
		{"p", "text/html, image/png", page, ""},
		{"p", "text/html charset=utf-8", page, "L:a"},
		{"p", "charset=utf-8", page, "L:a"},
		{"p", "html", page, "L:a"},
		{"p", "application/xml", xhtml, "E:a L:b"},
		{"p", "text/xml", `<?xml version="1.0"?><svg xmlns="http://www.w3.org/2000/svg"><image href="a"/></svg>`, "E:a"},
		{"p", "text/xml", `<?xml-stylesheet type="text/css" href="a?b&amp;c"?><data/>`, "E:a?b&c"},
		{"p", "image/svg+xml", `<svg><style>p{b:url(&quot;a?b&amp;c&quot;)}</style><style><![CDATA[p{b:url(d&amp;)}]]></style></svg>`, "E:a?b&c E:d&amp;"},
		{"s.css", "", `a[b="c"]{d:url(a)}`, "E:a"},
		{"s", "", sheet, "E:a"},
		{"s", "text/plain", sheet, "E:a"},
		{"s", "text/plain", `try { new URL(no) } finally {}`, ""},
		{"s", "text/css", `@\69mport "a"; p{b:u\72l(b);c:\75 rl("c")}`, "E:a E:b E:c"},
		{"s", "text/css", `p{b:image-set("a" 1x, url("b") type("no/no"), url(c) 2x, "d" 3x) "no"}`, "E:a E:b E:c E:d"},
		{"s", "text/css", encodeIn(t, japanese.ShiftJIS, `p{font:"表";b:url("写真")}`), "E:%E5%86%99%E7%9C%9F E:%E5%B9%A8%E6%81%80"},
		{"s", "text/css", "/* \x93a\x94 */ p{b:url(caf\xe9)}", "E:caf%C3%A9"},
	} {
		if got, _ := findIn(Document{URL: dir + c.name, ContentType: c.contentType, Body: []byte(c.body)}); got != c.want {
			t.Errorf("%q as %q\n got %s\nwant %s", c.body, c.contentType, got, c.want)
		}
	}
}

func TestASheetThatNamesNoEncodingIsReadInItsPages(t *testing.T) {
	const want = "E:%EC%82%AC%EC%A7%84"
	_, page := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(`<meta charset=ks_c_5601-1987><link rel=stylesheet href=a.css>`)})
	got, sheet := findIn(Document{URL: dir, ContentType: "text/css", Body: []byte(encodeIn(t, korean.EUCKR, `p{b:url(사진)}`)), Inherited: page.Charset})
	if got != want || sheet.Charset != "euc-kr" {
		t.Errorf("found %s, and its imports inherit %q", got, sheet.Charset)
	}
	got, sheet = findIn(Document{URL: dir, ContentType: "text/css", Body: []byte(`@charset "utf-8";p{b:url(사진)}`), Inherited: page.Charset})
	if got != want || sheet.Charset != "" {
		t.Errorf("with an encoding of its own: found %s, and its imports inherit %q", got, sheet.Charset)
	}
}

// The last name of each is what Chromium 156 asks for. Other readings may follow.
func TestASheetIsReadAsChromiumDoesThoughNothingNamesItsEncoding(t *testing.T) {
	const markup = `<link rel=stylesheet href=a.css>`
	_, page := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(markup + "фон")})
	for name, want := range map[string]string{
		encodeIn(t, charmap.Windows1251, "фон"): "E:%C3%B4%C3%AE%C3%AD",
		"фон":                               "E:%D1%84%D0%BE%D0%BD E:%C3%91%E2%80%9E%C3%90%C2%BE%C3%90%C2%BD",
		encodeIn(t, japanese.ShiftJIS, "写"): "E:%E5%86%99 E:%C5%BD%C3%8A",
	} {
		if got, _ := findIn(Document{URL: dir, ContentType: "text/css", Body: []byte("p{b:url(" + name + ")}"), Inherited: page.Charset}); !strings.HasPrefix(got+" ", want+" ") {
			t.Errorf("found %s, want %s", got, want)
		}
	}
	_, legacy := findIn(Document{URL: dir, ContentType: "text/html", Body: []byte(encodeIn(t, charmap.Windows1251, "фон"+markup))})
	if page.Scripts != 0 || legacy.Scripts == 0 {
		t.Error("only the page whose encoding Chromium would detect should be rendered")
	}
}

// The value reads just like a srcset of one image, and the name does not say which it is.
func TestAnImageWhoseQueryEndsLikeASetIsFollowedInBothReadings(t *testing.T) {
	if got := find("text/html", `<p data-a="./a.jpg?text=Zoom 2x">`); got != "E:a.jpg?text=Zoom E:a.jpg?text=Zoom%202x" {
		t.Errorf("found %q", got)
	}
}

func TestNoDocumentSwellsWhileItIsSearched(t *testing.T) {
	for _, c := range [][2]string{
		{"text/html;charset=shift_jis", `<a href="?`}, {"text/html;charset=utf-8", `<a href="`}, {"text/html", `<base href="`}, {"text/html", `<img srcset="&`},
		{"text/html", `<meta name=robots content="`}, {"text/html", `<meta charset="`}, {"text/css", `p{b:url("`}, {"audio/mpegurl", "#EXTM3U\n#EXT-X-\n"},
	} {
		doc := Document{URL: dir, ContentType: c[0], Body: []byte(c[1] + strings.Repeat("\x80\xff", MaxBytes/2-50) + `">`)}
		allocated := growth.Meter() // No test of this package runs beside another.
		new(Finder).Find(doc, func(url []byte, _ crawl.Hop) {
			if len(url) <= crawl.MaxURLBytes {
				t.Errorf("%q: found %s", c, url)
			}
		})
		if allocated() > 2*MaxBytes {
			t.Errorf("%q: %d MiB were allocated", c, allocated()>>20)
		}
	}
}

func TestAnyNumberOfDataAttributesOfOneElementAreEmbeds(t *testing.T) {
	for _, images := range []int{9, maxRefs, MaxBytes / 32} {
		body := []byte("<p")
		for n := range images {
			body = fmt.Appendf(body, " data-size%d=./%d.jpg", n, n)
		}
		doc, found := Document{URL: dir, ContentType: "text/html", Body: append(body, '>')}, 0
		var want []byte
		allocated := growth.Meter()
		new(Finder).Find(doc, func(url []byte, hop crawl.Hop) {
			want = append(strconv.AppendInt(append(want[:0], dir...), int64(found), 10), ".jpg"...)
			if hop == crawl.HopEmbed && bytes.Equal(url, want) {
				found++
			}
		})
		if found != images || allocated() > MaxBytes/2 {
			t.Errorf("it finds %d images of %d, and allocates %d KiB", found, images, allocated()>>10)
		}
	}
}
