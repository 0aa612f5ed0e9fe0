package consent

import (
	"strings"
	"testing"
)

const banner = `<div><p>We use cookies.</p><button><span>Accept all</span></button><a href=/privacy>Privacy</a></div>`

var pages = map[string]bool{
	`<h1>Welcome</h1>` + banner + `<a href=/imprint>Imprint</a>`:                                                         true,
	`<p>` + strings.Repeat("Wir nutzen Cookies. ", 200) + `<form method=post><input type=submit value=Zustimmen></form>`: true,
	`<p>クッキーを使用します<a href=/ok>同意する</a>`:                                                                                  true,
	`<a href=/a>a</a><a href=/b>b</a><a href=/c>c</a>` + banner:                                                          false,
	`<p>` + strings.Repeat("A story. ", 30) + `</p>` + banner:                                                            false,
	`<input type=password>` + banner:                                                                                     false,
	`<p>A recipe for cookies.</p><button>Print</button>`:                                                                 false,
	`<script>document.cookie</script><p>Saved.</p><button>OK</button>`:                                                   false,
}

func TestOnlyAPageWithNothingButANoticeIsOne(t *testing.T) {
	for page, want := range pages {
		if IsNotice([]byte(page)) != want {
			t.Errorf("want %t of %.200s", want, page)
		}
	}
}

func FuzzIsNotice(f *testing.F) {
	for page := range pages {
		f.Add([]byte(page))
	}
	f.Fuzz(func(_ *testing.T, page []byte) { IsNotice(page) })
}

func TestEachWordOfPrivacyIsFoundAnywhereAndInAnyCase(t *testing.T) {
	for word := range strings.FieldsSeq(PrivacyWords) {
		for _, text := range []string{word, strings.ToUpper(word), "a" + word, word + "a", "<p>\xff" + word + "</p>"} {
			if !SpeaksOfPrivacy(text) {
				t.Errorf("it was not found in %q", text)
			}
		}
		if SpeaksOfPrivacy(word[:4] + " " + word[4:]) {
			t.Errorf("the beginning of %q was enough", word)
		}
	}
}
