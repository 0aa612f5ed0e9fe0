package links

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/harborlight/fairshare/internal/crawl"
)

// zipOf takes names and contents in turn. Its headers state no sizes.
func zipOf(method uint16, members ...string) []byte {
	var file bytes.Buffer
	w := zip.NewWriter(&file)
	for member := range slices.Chunk(members, 2) {
		content, _ := w.CreateHeader(&zip.FileHeader{Name: member[0], Method: method}) // A bytes.Buffer does not fail.
		_, _ = io.WriteString(content, member[1])
	}
	_ = w.Close()
	return file.Bytes()
}

func linksOfFile(name, contentType string, file []byte, wrap func(io.Reader) io.Reader) (found []string, _ Summary) {
	doc := Document{URL: "http://a.test/d/" + name, Stream: func(limit int64, use func(io.Reader)) { use(wrap(io.LimitReader(bytes.NewReader(file), limit))) }}
	doc.ContentType = Sniff(contentType, func(size int64) []byte { return file[:min(int(size), len(file))] })
	summary := new(Finder).Find(doc, func(url []byte, hop crawl.Hop) {
		found = append(found, string(rune(hop))+strings.TrimPrefix(string(url), "http://a.test"))
	})
	return found, summary
}

func atOnce(r io.Reader) io.Reader { return r }

type officeCase struct {
	name, contentType string
	file              []byte
	want              string
}

func officeCases(method uint16) []officeCase {
	return []officeCase{
		{"b.epub", "application/epub+zip", zipOf(method, "mimetype", "application/epub+zip", "o/a.png", `<a href="http://a.test/no">`,
			"o/t/1.xhtml", `<html xmlns="http://www.w3.org/1999/xhtml"><a href="http://a.test/1?a&amp;b">x</a><a href='../2.xhtml#n'/><a href="#n"/><img src='http://a.test/2'/>`), "L/1?a&b L/2"},
		{"m.docx", "application/msword", zipOf(method, "word/_rels/document.xml.rels", `<Relationship Type="http://s.test/t" Target="../../../in.xml"/>`+
			`<Relationship Target="http://a.test/1" TargetMode="External"/><Relationship TargetMode="External" Target="b.pdf"/>`,
			"word/document.xml", `<w:instrText> HYPER</w:instrText><w:instrText xml:space="preserve">LINK "http://a.test/</w:instrText><w:instrText>2" </w:instrText><w:fldChar w:fldCharType="end"/>`+
				`<w:instrText> HYPERLINK \l "top"</w:instrText><w:fldChar w:fldCharType="end"/><w:fldSimple w:instr="HYPERLINK &quot;http://a.test/3&quot;">`), "L/1 L/d/b.pdf L/2 L/3"},
		{"7", "application/octet-stream", zipOf(method, "[Content_Types].xml", "", "xl/s.xml", `<f>HYPERLINK("http://a.test/1","x")</f><f>HYPERLINK("http://a.test/"&amp;A1)</f>`), "L/1"},
		{"7", "application/zip", zipOf(method, "mimetype", "x", "content.xml", `<text:a xlink:href="http://a.test/1"/><text:a xlink:href="../b.odt"/><draw:image xlink:href="Pictures/1.png"/>`), "L/1 L/d/b.odt"},
		{"site.zip", "application/zip", zipOf(method, "index.html", `<a href="http://a.test/no">`), ""},
		{"m.doc", "", []byte(compoundMagic + "\x00" + inUTF16("http://a.test/1") + "\x00\x00" + inUTF16(`httpd HYPERLINK "http://a.test/2"`)), "L/1 L/2"},
		{"s.xls", "", []byte(compoundMagic + "\x17\x0f\x00http://a.test/1B\x01g\x01" + "\x17\x10\x00http://a.test/2\xe9\x17\x06\x00ReportB\x02g\x01" +
			"\x17\x10\x01" + inUTF16("http://a.test/3") + "\x36\x04\x17\x06\x00ReportB\x02g\x01" + "\x17\x00\x00http://a.test/a-cell-2"), "L/3%D0%B6 L/1 L/2%C3%A9"},
		{"s.ods", "", zipOf(method, "mimetype", "x", "content.xml", `<table:table-cell table:formula="of:=HYPERLINK(&quot;http://a.test/1&quot;;[.A1])">`), "L/1"},
		{"m", "text/rtf", []byte(`{\rtf1{\field{\*\fldinst{HYPERLINK "http://a.test/1"}}{\fldrslt x}}{\*\fldinst HYPERLINK http://a.test/2}}`), "L/1 L/2"},
	}
}

func TestTheLinksOfBooksAndOfficeFilesAreFound(t *testing.T) {
	for _, c := range append(officeCases(zip.Deflate), officeCases(zip.Store)...) {
		for _, wrap := range []func(io.Reader) io.Reader{atOnce, iotest.OneByteReader} {
			if got, summary := linksOfFile(c.name, c.contentType, c.file, wrap); !slices.Equal(got, strings.Fields(c.want)) || summary.CutShort {
				t.Errorf("%s as %s gives %v, want %s; cut short: %t", c.name, c.contentType, got, c.want, summary.CutShort)
			}
		}
	}
}

func TestAllLinksOfABookAreFoundWhereverTheyLie(t *testing.T) {
	for seed := range uint64(10) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var members, want []string
		for i := range 8 {
			picture := make([]byte, dice.IntN(2*officeWindowBytes))
			_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(i)}).Read(picture)
			members = append(members, fmt.Sprint(i, ".jpg"), string(picture), fmt.Sprint(i, ".html"), strings.Repeat("w", dice.IntN(2*officeWindowBytes))+fmt.Sprintf(`<a href="http://a.test/%d">`, i))
			want = append(want, fmt.Sprint("L/", i))
		}
		if got, summary := linksOfFile("b.epub", "", zipOf(uint16(seed%2)*zip.Deflate, members...), atOnce); !slices.Equal(got, want) || summary.CutShort {
			t.Errorf("seed %d gives %v; cut short: %t", seed, got, summary.CutShort)
		}
	}
}

func TestABookThatUnpacksToTooMuchOrIsDamagedSaysSoAndTakesLittleMemory(t *testing.T) {
	const link = `<a href="http://a.test/1">`
	bomb := zipOf(zip.Deflate, "1.html", link, "2.html", strings.Repeat(" ", 8<<20))
	long := zipOf(zip.Deflate, "1.html", link, "2.html", fmt.Sprint(rand.New(rand.NewPCG(1, 1)).Perm(2000)))
	for name, file := range map[string][]byte{"a bomb": bytes.Repeat(bomb, 1000), "a half": long[:len(long)/2]} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got, summary := linksOfFile("b.epub", "", file, atOnce)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; len(got) == 0 || len(got) > 17 || !summary.CutShort || used > 16<<20 {
			t.Errorf("%s gives %d links, and takes %d bytes; cut short: %t", name, len(got), used, summary.CutShort)
		}
	}
}

func TestAnEncryptedFileSaysThatItWasNotSearched(t *testing.T) {
	for name, file := range map[string][]byte{
		"b.epub": zipOf(zip.Store, "1.xhtml", "\x8f\xc3\x01<\xfe"), "m.docx": []byte(compoundMagic + inUTF16("EncryptedPackage")),
	} {
		if _, summary := linksOfFile(name, "", file, atOnce); !summary.CutShort {
			t.Errorf("%s passes for searched", name)
		}
	}
}

func FuzzOfficeFile(f *testing.F) {
	for _, c := range append(officeCases(zip.Deflate), officeCases(zip.Store)...) {
		f.Add(c.file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		whole, _ := linksOfFile("m.docx", "", file, atOnce)
		if inPieces, _ := linksOfFile("m.docx", "", file, iotest.HalfReader); slices.CompareFunc(whole, inPieces, cmp.Compare) != 0 {
			t.Errorf("it has %v, or in pieces %v", whole, inPieces)
		}
	})
}
