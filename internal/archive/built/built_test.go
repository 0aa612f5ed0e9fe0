package built

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

func TestBeyondKeepsOnlyNewLinesWithinItsRoom(t *testing.T) {
	for _, c := range []struct {
		known, text string
		room        int
		want        string
	}{
		{"Menu\nLoading", "Menu\nMore\nA story\nMore\n", 99, "More\nA story\nMore"},
		{"a\nb", "b\na", 99, ""},
		{"", "one\nzwölf", 8, "one\nzw"},
		{"", "one", 0, ""},
	} {
		if got := Beyond(c.known, c.text, c.room); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

func FuzzATextIsReadBackAndForgesNoField(f *testing.F) {
	random, parts := rand.New(rand.NewPCG(1, 2)), []string{"text: ", "title: x", "\n", "\r\n", "ö", " ", "WARC/1.1", "\x00"}
	for range 200 {
		var lines string
		for range random.IntN(12) {
			lines += parts[random.IntN(len(parts))]
		}
		f.Add(lines)
	}
	f.Fuzz(func(t *testing.T, lines string) {
		_, _ = Parse([]byte(lines)) // It must not panic.
		if !utf8.ValidString(lines) {
			return
		}
		var record bytes.Buffer
		var header warc.Header
		header.Begin(warc.TypeMetadata, warc.NewID(), time.Unix(0, 0))
		w := warc.NewWriter(&record)
		w.Write(&header, Text{Title: "T", Lines: lines, Sources: "a\nb", Links: "c\nd", NoLines: lines == "", Lacked: "e\nf"}.Block())
		if err := w.Flush(); err != nil {
			t.Fatal(err)
		}
		want := strings.Map(func(r rune) rune {
			if r < ' ' && r != '\n' || r == 0x7f {
				return ' '
			}
			return r
		}, strings.Join(strings.FieldsFunc(lines, func(r rune) bool { return r == '\n' }), "\n"))
		if got, err := Parse(record.Bytes()); err != nil || got != (Text{"T", want, "a\nb", "c\nd", lines == "", "e\nf"}) {
			t.Errorf("%q: %#v, %v", lines, got, err)
		}
	})
}

func TestARunLacksNoMoreThanAnotherUnlessThatHadWhatItLacks(t *testing.T) {
	other := Text{Lacked: "/ajax?count\n/c.js?r=1\n/graph POST 1", Sources: "/ajax?alert\n/ajax?count\n/c.js?r=1\n/graph"}
	for lacked, want := range map[Sources]bool{
		"/ajax?count": true, "/c.js?r=2": true, "/graph POST 1": true,
		"/ajax?alert\n/ajax?count": false, "/graph POST 2": false, "/other.js": false, AnySource: false,
	} {
		if got := (Text{Lacked: lacked}).LacksNoMoreThan(other); got != want {
			t.Errorf("%q: got %t", lacked, got)
		}
	}
}
