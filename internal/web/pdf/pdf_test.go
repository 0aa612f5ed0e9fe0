package pdf

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/harborlight/fairshare/internal/sys/growth"
)

func file(objects ...string) string {
	var text strings.Builder
	text.WriteString("%PDF-1.7\n")
	for i, object := range objects {
		fmt.Fprintf(&text, "%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return text.String() + "trailer <</Root 1 0 R>>\n%%EOF\n"
}

func packed(objects ...string) string {
	var offsets, texts string
	for i, object := range objects {
		offsets += fmt.Sprintf("%d %d ", 100+i, len(texts))
		texts += object + " "
	}
	var stream bytes.Buffer
	w := zlib.NewWriter(&stream)
	io.WriteString(w, offsets+texts)
	w.Close()
	return fmt.Sprintf("<</Type/ObjStm/N %d/First %d/Length 9 0 R/Filter/FlateDecode>>\nstream\r\n%s\nendstream", len(objects), len(offsets), &stream)
}

func picture(size int) string {
	return "<</Subtype/Image>>stream\n/URI (no)" + strings.Repeat("x", size) + "\nendstream"
}

func linksIn(file io.Reader) (refs []string, all bool) {
	all = Links(file, func(int) bool { return true }, func(ref string) { refs = append(refs, ref) })
	return refs, all
}

func TestLinksAreFoundInEveryFormAndPlace(t *testing.T) {
	forms := [][2]string{
		{`<</Subtype/Link/A<</S/URI/URI(http://a.test/stream\(1\))>>>>`, "http://a.test/stream(1)"},
		{`<</Type/Page/Annots[<</A<< /S /URI /URI <2f622e68746d6c> >>>>]>>`, "/b.html"},
		{`<</S/URI/URI(\376\377\000/\000c)>>`, "/c"},
		{`<</S/URI/URI(www.a.test/d)>>`, "http://www.a.test/d"},
		{`<</S/URI/URI(é/endobj.html)>>`, "é/endobj.html"},
		{`<</S/URI/URI(\351)>>`, "é"},
		{`<</S/GoToE/F<</F(no)/UF<feff0065>>>>>`, "e"},
		{`<</S/Launch/Win<</F(f.doc)>>>>`, "f.doc"},
		{`<</S/MCD/D<</FS/URL/F(http://a.test/g.mp4)>>>>`, "http://a.test/g.mp4"},
		{`<</Subtype/Movie/Movie<</F(h.mov)>>>>`, "h.mov"},
		{`<</S/JavaScript/JS(app.launchURL\("i.html", true\))>>`, "i.html"},
		{`<</S/GoToR/D[0/Fit]/F(part 2.pdf)>>`, "part 2.pdf"},
		{`<</S/Launch/F<</Type/Filespec/F(table.xls)>>>>`, "table.xls"},
	}
	rapid.Check(t, func(t *rapid.T) {
		var objects, want []string
		for _, form := range rapid.SliceOf(rapid.SampledFrom(forms)).Draw(t, "links") {
			object := form[0]
			if rapid.Bool().Draw(t, "packed") {
				object = packed("<</Title(no)>>", object, "<</S/URI/URI 9999 0 R>>", "<</S/SubmitForm/F(no)>>", "<</S/GoToR/F<</F(no)/EF<<>>>>>>")
			}
			objects = append(objects, picture(rapid.IntRange(0, 99).Draw(t, "size")), object)
			want = append(want, form[1])
		}
		if got, all := linksIn(iotest.OneByteReader(strings.NewReader(file(objects...)))); !all || !slices.Equal(got, want) {
			t.Fatalf("found %q, want %q; all: %t", got, want, all)
		}
	})
}

func TestAnyPartOfALinkMayBeAnObjectOfItsOwn(t *testing.T) {
	for want, objects := range map[string][]string{
		"a":                 {"<</S/URI/URI 2 0 R>>", "% a comment\n(a)"},
		"b":                 {"<62>", "<</S/URI/URI 1 0 R>>"},
		"c.pdf":             {"<</S/GoToR/F 2 0 R>>", "<</Type/Filespec/F 101 0 R>>", packed("(no)", "(c.pdf)")},
		"d.pdf":             {packed("<</F(d.pdf)>>"), "<</S/GoToR/F 100 0 R>>"},
		"http://a.test/x/e": {"<</S/URI/URI(e)>>", "<</Type/Catalog/URI<</Base(http://a.test/x/)>>>>"},
		"http://a.test/y/f": {"<</Type/Catalog/URI 2 0 R>>", "<</Base 3 0 R>>", "(http://a.test/y/)", "<</S/URI/URI(f)>>"},
	} {
		for _, comment := range []string{"", "%% Original object ID: 5 0\n% was 7 0 obj\n"} {
			text := strings.ReplaceAll(file(objects...), "endobj\n", "endobj\n"+comment)
			if got, all := linksIn(strings.NewReader(text)); !all || !slices.Equal(got, []string{want}) {
				t.Errorf("found %q, want %s; all: %t", got, want, all)
			}
		}
	}
	strange := append(slices.Repeat([]string{"(" + strings.Repeat("x", 999) + ")"}, maxKeptBytes/1000), "(a)")
	if _, all := linksIn(strings.NewReader(file(append(strange, fmt.Sprintf("<</URI %d 0 R>>", len(strange)))...))); all {
		t.Error("a string that was not kept is not missed")
	}
}

func TestAHostileFileTakesBoundedWorkAndSaysWhatItHides(t *testing.T) {
	const last = "<</URI(/last)>>"
	const most = 8 * maxDecodedBytes
	bomb := packed(strings.Repeat(" ", 2*maxStreamBytes))
	for name, c := range map[string]struct {
		file string
		all  bool
	}{
		"a huge picture": {file(picture(5*maxStreamBytes), last), true},
		"bombs":          {file(append(slices.Repeat([]string{bomb}, 50), last)...), false},
		"deep":           {file("<</URI "+strings.Repeat("[", 1<<20), last), false},
		"wide":           {file(packed("[/URI"+strings.Repeat("<<>>", 1<<19)+"]"), last), false},
		"wrong offsets":  {file("<</Type/ObjStm/First 999>>stream\n1 0 \nendstream", last), false},
		"encrypted":      {file("<</URI(\x01\x9c\x80)>>", last) + "trailer <</Encrypt 9 0 R>>", false},
	} {
		allocated := growth.Meter()
		got, all := linksIn(strings.NewReader(c.file))
		if bytes := allocated(); all != c.all || !slices.Equal(got, []string{"/last"}) || bytes > most {
			t.Errorf("%s: found %q, all: %t, with %d bytes in all", name, got, all, bytes)
		}
	}
}

func FuzzNoFileBreaksTheReader(f *testing.F) {
	f.Add(file("<</A<</URI(a)>>>>", packed("<</S/GoToR/F<</F<61>>>>>"), "<</Type/ObjStm/First 8>>stream\n1 0 2 4 (a) <</URI(b)>>\nendstream"))
	f.Fuzz(func(t *testing.T, file string) {
		whole, _ := linksIn(strings.NewReader(file))
		if inPieces, _ := linksIn(iotest.OneByteReader(strings.NewReader(file))); !slices.Equal(whole, inPieces) {
			t.Errorf("found %q, but in pieces %q", whole, inPieces)
		}
	})
}

// qpdf wrote these. Each has an empty password, and the first and the last have streams of objects.
func TestLinksAreFoundInEncryptedFiles(t *testing.T) {
	for _, cipher := range []string{"rc4", "aes128", "aes256"} {
		file, err := os.ReadFile("testdata/" + cipher + ".pdf")
		if got, all := linksIn(bytes.NewReader(file)); err != nil || !all || !slices.Equal(got, []string{"http://a.test/0"}) {
			t.Errorf("%s: found %q, all: %t, %v", cipher, got, all, err)
		}
	}
}

// qpdf wrote this too, without streams of objects. Each link is a string of its own, relative to a base.
func TestAnEncryptedFileIsSearchedBeyondOneExcerpt(t *testing.T) {
	packed, err := os.ReadFile("testdata/many.pdf.gz")
	if err != nil {
		t.Fatal(err)
	}
	file, _ := gzip.NewReader(bytes.NewReader(packed))
	if got, all := linksIn(file); !all || len(got) != 2101 || !slices.Contains(got, "http://a.test/x/%C3%A92099") {
		t.Errorf("found %d, all: %t", len(got), all)
	}
}
