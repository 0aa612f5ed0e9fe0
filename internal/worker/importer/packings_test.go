package importer

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz/lzma"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

// by compresses each piece with one of the usual programs, since Go has no writer of bzip2, and ours none of xz.
func by(t testing.TB, command string, pieces ...[]byte) (all []byte) {
	words := strings.Fields(command)
	if _, err := exec.LookPath(words[0]); err != nil && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") != "1" {
		t.Skip(err)
	}
	for _, piece := range pieces {
		program := exec.Command(words[0], words[1:]...)
		program.Stdin = bytes.NewReader(piece)
		all = append(all, must(program.Output())...)
	}
	return all
}

func zstdOf(options []zstd.EOption, frames ...[]byte) (all []byte) {
	w := must(zstd.NewWriter(nil, append(options, zstd.WithEncoderConcurrency(1))...))
	for _, frame := range frames {
		all = w.EncodeAll(frame, all)
	}
	return all
}

// withWindow returns a frame of zstd that asks for a window of so many bits.
func withWindow(bits byte, content []byte) []byte {
	frame := []byte(zstdMagic + "\x00")
	frame = append(frame, (bits-10)<<3)
	for block := range slices.Chunk(content, 100_000) {
		frame = append(append(frame, binary.LittleEndian.AppendUint32(nil, uint32(len(block))<<3)[:3]...), block...)
	}
	return append(frame, 1, 0, 0)
}

func withDictionary(compressed bool, records [][]byte) []byte {
	dictionary := must(zstd.BuildDict(zstd.BuildDictOptions{ID: 77777, Contents: records, History: slices.Concat(records[:3]...), Offsets: [3]int{1, 4, 8}}))
	frames := zstdOf([]zstd.EOption{zstd.WithEncoderDict(dictionary)}, records...)
	if compressed {
		dictionary = zstdOf(nil, dictionary)
	}
	return slices.Concat(binary.LittleEndian.AppendUint32([]byte(dictionaryFrameMagic), uint32(len(dictionary))), dictionary, frames)
}

type member struct {
	name    string
	content []byte
}

func withOthers(members []member) []member {
	return slices.Concat([]member{{"bag/README", []byte("Dear reader")}, {"bag/._a.warc", []byte("Mac OS X")}, {"bag/a.cdx.gz", gzipped([]byte(" CDX N b a\n"))}}, members)
}

func tarOf(members ...member) []byte {
	var all bytes.Buffer
	w := tar.NewWriter(&all)
	w.WriteHeader(&tar.Header{Name: "WARC/", Typeflag: tar.TypeDir})
	w.WriteHeader(&tar.Header{Name: "link.warc", Typeflag: tar.TypeSymlink, Linkname: "a.warc"})
	for _, m := range withOthers(members) {
		must(0, w.WriteHeader(&tar.Header{Name: m.name, Size: int64(len(m.content))}))
		w.Write(m.content)
	}
	w.Close()
	return all.Bytes()
}

func zipOf(method uint16, members ...member) []byte {
	var all bytes.Buffer
	w := zip.NewWriter(&all)
	for _, m := range withOthers(members) {
		must(w.CreateHeader(&zip.FileHeader{Name: m.name, Method: method})).Write(m.content)
	}
	w.Close()
	return all.Bytes()
}

// arcOf returns the records of an ARC of either version with such pages.
func arcOf(version int, urls []string) [][]byte {
	more := []string{"", "200 - - 0 a.arc "}[version-1]
	record := func(url, kind, block string) []byte {
		return fmt.Appendf(nil, "%s 192.0.2.1 20060504030201 %s %s%d\n%s\n", url, kind, more, len(block), block)
	}
	records := [][]byte{record("filedesc://a.arc", "text/plain", fmt.Sprint(version, " 0 Library\nURL IP-address Archive-date Content-type Archive-length\n")), record("dns:a.test", "text/dns", "20060504030201")}
	for _, url := range urls {
		records = append(records, record(url, "text/html", "HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n<title>"+url+"</title>\n"))
	}
	return records
}

// otherPackings returns files that all have the same pages.
func otherPackings(t testing.TB, seed uint64) (files map[string][]byte, urls []string) {
	records, urls := site(rand.New(rand.NewPCG(seed, 3)), "a.test", 6, 20_000)
	plain, first, second := slices.Concat(records...), records[:8], records[8:]
	arc1, arc2 := arcOf(1, urls), arcOf(2, urls)
	halves := []member{{"a.warc.gz", gzipped(first...)}, {"/../" + strings.Repeat("long/", 40) + "b.warc", slices.Concat(second...)}}
	mixed := []member{{"a.arc.gz", gzipped(arcOf(1, urls[:3])...)}, {"data", zstdOf(nil, second...)}}
	waczs := []member{{"a.wacz", zipped(zip.Store, gzipped(first...))}, {"b.wacz", zipped(zip.Deflate, gzipped(second...))}}
	return map[string][]byte{
		"ARC 1": slices.Concat(arc1...), "ARC 1 by record": gzipped(arc1...), "ARC 1 whole": gzipped(slices.Concat(arc1...)),
		"ARC 2": slices.Concat(arc2...), "ARC 2 by record": gzipped(arc2...), "ARC 2 whole": gzipped(slices.Concat(arc2...)),
		"ARC in pieces": gzipped(slices.Collect(slices.Chunk(slices.Concat(arc1...), 100))...), "padded tar in gzip": append(gzipped(tarOf(halves...)), make([]byte, 999)...),
		"ARC without its version block": gzipped(arc1[2:]...),
		"two ARCs":                      slices.Concat(slices.Concat(arcOf(1, urls[:2]), arcOf(2, urls[2:]))...),

		"zstd": zstdOf(nil, plain), "zstd by record": zstdOf(nil, records...),
		"zstd with a dictionary": withDictionary(false, records), "zstd with a compressed dictionary": withDictionary(true, records),
		"zstd that widens": append(zstdOf(nil, first...), withWindow(25, slices.Concat(second...))...),
		"bzip2":            by(t, "bzip2", plain), "bzip2 in streams": by(t, "bzip2", slices.Concat(first...), slices.Concat(second...)),
		"xz": by(t, "xz -0", plain), "xz in streams": by(t, "xz -0", slices.Concat(first...), slices.Concat(second...)),
		"xz with a wide window": by(t, "xz --lzma2=preset=0,dict=16MiB", plain),
		"gzip twice":            gzipped(gzipped(records...)),

		"tar": tarOf(halves...), "tar of others": tarOf(mixed...), "tar of WACZs": tarOf(waczs...), "tar in a tar": tarOf(member{"a.tar", tarOf(halves...)}),
		"tar in gzip": gzipped(tarOf(halves...)), "tar in xz": by(t, "xz -0", tarOf(mixed...)), "tar of WACZs in gzip": gzipped(tarOf(waczs...)),
		"tar with a wide member": tarOf(halves[0], member{"b", withWindow(25, slices.Concat(second...))}),

		"ZIP of others": zipOf(zip.Deflate, mixed...), "stored ZIP of others": zipOf(zip.Store, mixed...),
		"ZIP of a tar": zipOf(zip.Deflate, member{"a.tgz", gzipped(tarOf(halves...))}), "WACZ in gzip": gzipped(zipped(zip.Store, gzipped(records...))),
		"ZIP of a WACZ of WACZs": nested(zip.Store, nested(zip.Store, waczs[0].content, waczs[1].content)),
	}, urls
}

func TestEveryCommonPackingIsReadWholeAndFromAnyCursor(t *testing.T) {
	for seed := range uint64(3) {
		files, urls := otherPackings(t, seed)
		for name, file := range files {
			_, cursors, _ := readFile(t, file, cursor{})
			for i, from := range append([]cursor{{}}, cursors...) {
				if entries, _, problems := readFile(t, file, from); i > len(urls) || !slices.Equal(urlsOf(entries), urls[i:]) || problems != nil {
					t.Errorf("seed %d, %s, from %+v: %v, with %q", seed, name, from, urlsOf(entries), problems)
					break
				}
			}
		}
	}
}

func TestAFileThatIsCutShortLosesNoPageInSilence(t *testing.T) {
	files, urls := otherPackings(t, 1)
	random := rand.New(rand.NewPCG(4, 4))
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file := files[name]
		if strings.Contains(name, "ARC") && !strings.Contains(name, "whole") || strings.Contains(name, "wide") {
			continue // A cut between two records leaves a sound file, and wide windows are costly.
		}
		for range 10 {
			size := 1 + random.IntN(len(file)-1)
			if strings.HasPrefix(string(file[size:]), zstdMagic) {
				size++ // So does a cut between two frames.
			}
			entries, _, problems := readFile(t, file[:size], cursor{})
			if got := urlsOf(entries); !slices.Equal(got, urls[:len(got)]) || len(got) > 0 && len(got) < len(urls) && problems == nil {
				t.Errorf("%s, cut to %d of %d bytes: %v, with %q", name, size, len(file), got, problems)
			}
		}
	}
}

func TestOtherPackingsKeepWhatIsSoundAndHaveBounds(t *testing.T) {
	page := func(n int) []byte {
		return record("response", fmt.Sprint("http://a.test/", n), "", "HTTP/1.1 200 OK\r\n\r\nhello")
	}
	arc := arcOf(1, []string{"http://a.test/1", "http://a.test/2"})
	endless := slices.Concat(page(1), bytes.Replace(page(2), []byte("length: "), []byte("length: 99999999"), 1))
	zeros, onion := make([]byte, 1<<20), page(1)
	for range maxLayers + 1 {
		onion = zstdOf(nil, onion)
	}
	dictionaryOf := func(content []byte) []byte {
		return append(binary.LittleEndian.AppendUint32([]byte(dictionaryFrameMagic), uint32(len(content))), content...)
	}
	for i, c := range []struct {
		file          []byte
		kept, problem string
	}{
		{gzipped(arc[0], bytes.Replace(arc[2], []byte("<title>"), []byte("<title>more"), 1), arc[3]), "2", "does not have the length"},
		{gzipped(arc[0], bytes.Replace(arc[2], []byte("<title>"), nil, 1), arc[3]), "2", "cut short"},
		{gzipped(arc[0], []byte("Dear reader\n"), arc[3]), "2", "no ARC record"},
		{gzipped(arc...)[:len(gzipped(arc...))-40], "1", "cut short"},
		{slices.Concat(slices.Concat(arc[:3]...), bytes.Replace(arc[3], []byte("<title>"), []byte("<title>more"), 1)), "1", "does not have the length"},
		{slices.Concat(slices.Concat(arc[:3]...), []byte("Dear reader\n")), "1", "no ARC record"},
		{slices.Concat(slices.Concat(arc[:2]...), bytes.Replace(arc[2], []byte("20060504"), []byte("20069999"), 1), arc[3]), "2", "a capture lacks"},
		{append(zstdOf(nil, page(1)), zstdOf(nil, page(2))[:30]...), "1", "cut short"},
		{tarOf(member{"a.warc", []byte("Dear reader")}, member{"b.warc", page(2)}), "2", "of a.warc: no WARC record"},
		{gzipped(tarOf(member{"a.warc.gz", gzipped(page(1))[:40]}, member{"b.warc", page(2)})), "2", "of a.warc.gz"},
		{append(zstdOf(nil, endless), bytes.Repeat(zstdOf(nil, zeros), 1000)...), "1", "unpacks to more than"},
		{append(by(t, "bzip2", endless), bytes.Repeat(by(t, "bzip2", zeros), 1000)...), "1", "unpacks to more than"},
		{append(by(t, "xz -0", endless), bytes.Repeat(by(t, "xz -0", zeros), 1000)...), "1", "unpacks to more than"},
		{withWindow(31, page(1)), "", "smaller window"},
		{withWindow(24, withWindow(24, page(1))), "", "smaller window"},
		{dictionaryOf(bytes.Repeat(zstdOf(nil, zeros), 100)), "", "dictionary has more"},
		{[]byte(dictionaryFrameMagic + "\xff\xff\xff\xff"), "", "dictionary has more"},
		{onion, "", "too deep"},
	} {
		entries, _, problems := readFile(t, c.file, cursor{})
		if kept := strings.ReplaceAll(strings.Join(urlsOf(entries), ""), "http://a.test/", ""); kept != c.kept || len(problems) == 0 || !strings.Contains(problems[0], c.problem) {
			t.Errorf("%d: kept %q with %q, and not %q with %q", i, kept, problems, c.kept, c.problem)
		}
	}
}

func TestTheOdditiesOfOldARCsAreRead(t *testing.T) {
	const version, block = "1 0 Alexa Internet\nURL IP-address Archive-date Content-type Archive-length\n", "HTTP/1.0 404 Gone\nContent-Type: text/plain\n\nhello"
	for _, off := range []int{-len(version), -1, 0, 1, 2, 5} {
		file := fmt.Sprintf("filedesc://a.arc 0 19960923142103 text/plain %d\n%s\n", len(version)+off, version) +
			fmt.Sprintf("http://a.test:80/a b 192.0.2.1 199611041421 text/html; charset=x %d\n%s\n", len(block), block) +
			"http://a.test/old  19961104142103 text/html 5\nhello\n\n" +
			"http://a.test/failed 0.0.0.0 19961104142103 no-type 0\n\n" +
			"ftp://a.test/file 192.0.2.1 19961104142103 no-type 2\nhi\n" +
			fmt.Sprintf("http://a.test/last - 19961104142103123 %d\r\n%s", len(block), block)
		entries, _, problems := readFile(t, []byte(file), cursor{})
		first, rest, _ := strings.Cut(file, "\n\nhttp:")
		if same, _, flaws := readFile(t, gzipped([]byte(first+"\n\n"), []byte("http:"+rest)), cursor{}); len(same) != len(entries) || flaws != nil {
			t.Errorf("in gzip, with a length that is off by %d: %v, with %q", off, urlsOf(same), flaws)
		}
		var got []string
		for _, e := range entries {
			got = append(got, fmt.Sprint(e.URL, " ", e.Time.Format(index.TimeLayout)[:14], " ", e.Status, " ", e.MIME, " ", e.Bytes))
		}
		want := []string{"http://a.test/a%20b 19961104142100 404 text/plain 5", "http://a.test/old 19961104142103 200 text/html 5", "http://a.test/last 19961104142103 404 text/plain 5"}
		if !slices.Equal(got, want) || problems != nil {
			t.Errorf("with a length that is off by %d: %q, with %q", off, got, problems)
		}
	}
}

func TestTheRecordsOfAPlainTarAreNotCopied(t *testing.T) {
	records, urls := site(rand.New(rand.NewPCG(5, 5)), "a.test", 4, 100)
	file := tarOf(member{"a.warc.gz", gzipped(records[:4]...)}, member{"b.wacz", zipped(zip.Store, gzipped(records[4:]...))})
	var copies bytes.Buffer
	found := 0
	r := reader{
		file: io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), copies: &copies, pace: func(int) error { return nil },
		found: func(stretch, *index.Entry, cursor) error { found++; return nil },
	}
	if must(0, r.read()); found != len(records) || copies.Len() > 0 {
		t.Errorf("of %d pages, %d records were found, and %d bytes copied", len(urls), found, copies.Len())
	}
}

// An import that runs at the upgrade goes on from a cursor that counted only the members which its release could read.
func TestMembersOfNewKindsDoNotMoveTheCursorsOfOthers(t *testing.T) {
	page := func(n int) []byte {
		return record("response", fmt.Sprint("http://a.test/", n), "", "HTTP/1.1 200 OK\r\n\r\nhello")
	}
	file := zipOf(zip.Store, member{"a.tar", tarOf(member{"c.warc", page(3)})}, member{"a.warc", page(1)}, member{"b.warc", page(2)})
	if entries, _, _ := readFile(t, file, cursor{offset: int64(len(page(1)))}); !slices.Equal(urlsOf(entries), []string{"http://a.test/2", "http://a.test/3"}) {
		t.Errorf("got %v", urlsOf(entries))
	}
}

func FuzzAnyPackingIsReadAlikeFromItsCursors(f *testing.F) {
	files, _ := otherPackings(f, 1)
	for name, file := range files {
		if !strings.Contains(name, "wide") {
			f.Add(file)
		}
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		entries, cursors, _ := readFile(t, file, cursor{})
		if len(cursors) > 0 {
			if rest, _, _ := readFile(t, file, cursors[0]); len(rest) != len(entries)-1 {
				t.Errorf("%d captures, and %d after the first", len(entries), len(rest))
			}
		}
	})
}

func TestAFileThatAnEarlierReleaseCouldNotReadIsTakenOnlyOnceMore(t *testing.T) {
	for _, problem := range []string{"at byte 0: no WARC record begins there", "at byte 0 of a.arc: no WARC record begins there", "it is no whole WACZ: it holds no WARC file"} {
		if !wasOfUnknownKind(&wire.ImportFile{Problem: problem}) {
			t.Errorf("a file with %q is not taken again", problem)
		}
	}
	junk := []byte("Dear reader")
	for _, file := range [][]byte{junk, gzipped(junk), zipped(zip.Deflate, junk), tarOf(member{"a.arc", junk}), append(record("warcinfo", "", "", ""), junk...)} {
		if _, _, problems := readFile(t, file, cursor{}); len(problems) == 0 || wasOfUnknownKind(&wire.ImportFile{Problem: problems[0]}) {
			t.Errorf("a file with %q would be taken again and again", problems)
		}
	}
}

func TestEachUnpackedByteCountsOnceAgainstTheBound(t *testing.T) {
	large := record("resource", "http://a.test/", "", strings.Repeat("\x00", freeBytes*3/4))
	for _, file := range [][]byte{zstdOf(nil, large), zstdOf(nil, tarOf(member{"a.warc", large}))} {
		if entries, _, problems := readFile(t, file, cursor{}); len(entries) != 1 || problems != nil {
			t.Errorf("%d captures, with %q", len(entries), problems)
		}
	}
}

func TestManyWACZsInOneCompressedFileAreUnpackedOnlyAFewTimes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var waczs []member
	for i := range 60 {
		body := make([]byte, 20_000+i/59*3*maxDirectoryBytes)
		random.Read(body)
		waczs = append(waczs, member{fmt.Sprint(i, ".wacz"), zipped(zip.Store, gzipped(record("resource", fmt.Sprint("http://a.test/", i), "", string(body))))})
	}
	slices.Reverse(waczs)
	for name, file := range map[string][]byte{
		"tar in gzip": gzipped(tarOf(waczs...)), "ZIP": zipOf(zip.Deflate, waczs...), "ZIP in gzip": gzipped(zipOf(zip.Deflate, waczs...)),
		"WACZ of WACZs in a tar in gzip": gzipped(tarOf(member{"all.wacz", zipOf(zip.Store, waczs...)})),
	} {
		var problems []string
		found, work := 0, 0
		r := reader{
			file: io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), copies: io.Discard,
			pace:   func(bytes int) error { work += bytes; return nil },
			found:  func(stretch, *index.Entry, cursor) error { found++; return nil },
			broken: func(problem string) error { problems = append(problems, problem); return nil },
		}
		if must(0, r.read()); found != len(waczs) || problems != nil || work > 10*len(file) {
			t.Errorf("%s: %d records for %d times its size, with %q", name, found, work/len(file), problems)
		}
	}
}

func TestAMemberWithoutRecordsIsNotBroken(t *testing.T) {
	members := []member{{"a.warc.gz", gzipped([]byte{})}, {"b.warc", record("resource", "http://a.test/", "", "hello")}}
	for i, file := range [][]byte{tarOf(members...), gzipped(tarOf(members...)), zipOf(zip.Store, members...)} {
		if entries, _, problems := readFile(t, file, cursor{}); len(entries) != 1 || problems != nil {
			t.Errorf("%d: %d captures, with %q", i, len(entries), problems)
		}
	}
}

func TestAZIPInBzip2IsReadAndAnotherMethodIsExplained(t *testing.T) {
	content := record("resource", "http://a.test/", "", "hello")
	var file bytes.Buffer
	w, packed := zip.NewWriter(&file), by(t, "bzip2", content)
	for _, method := range []uint16{bzip2Method, 98} {
		header := &zip.FileHeader{Name: fmt.Sprint(method, ".warc"), Method: method, CompressedSize64: uint64(len(packed)), UncompressedSize64: uint64(len(content))}
		must(w.CreateRaw(header)).Write(packed)
	}
	w.Close()
	if entries, _, problems := readFile(t, file.Bytes(), cursor{}); len(entries) != 1 || len(problems) != 1 || !strings.Contains(problems[0], "unzip it") {
		t.Errorf("%d captures, with %q", len(entries), problems)
	}
}

func rawZip(name string, method uint16, content, packed []byte) []byte {
	var file bytes.Buffer
	w := zip.NewWriter(&file)
	header := &zip.FileHeader{Name: name, Method: method, CRC32: crc32.ChecksumIEEE(content), CompressedSize64: uint64(len(packed)), UncompressedSize64: uint64(len(content))}
	must(w.CreateRaw(header)).Write(packed)
	w.Close()
	return file.Bytes()
}

func TestAZIPInAnyCommonMethodIsRead(t *testing.T) {
	inLZMA := func(marksEnd bool) func([]byte) []byte {
		return func(content []byte) []byte {
			var packed bytes.Buffer
			w := must(lzma.WriterConfig{DictCap: 16 << 20, Size: int64(len(content)), EOSMarker: marksEnd}.NewWriter(&packed))
			w.Write(content)
			w.Close()
			return slices.Concat([]byte{9, 20, 5, 0}, packed.Bytes()[:5], packed.Bytes()[lzma.HeaderLen:])
		}
	}
	inOneBlock := func(content []byte) []byte { // A block without compression is the same in Deflate and in Deflate64.
		size := uint16(len(content))
		return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16([]byte{1}, size), ^size), content...)
	}
	small, large := record("resource", "http://a.test/", "", "hello"), record("resource", "http://a.test/", "", strings.Repeat("a", usualWindowBytes+1))
	files := [][]byte{rawZip("a.warc", lzmaMethod, large, inLZMA(true)(large))}
	for _, c := range []struct {
		method uint16
		pack   func([]byte) []byte
	}{
		{deflate64Method, inOneBlock}, {lzmaMethod, inLZMA(true)}, {lzmaMethod, inLZMA(false)},
		{zstdMethod, func(content []byte) []byte { return must(zstd.NewWriter(nil)).EncodeAll(content, nil) }},
		{xzMethod, func(content []byte) []byte { return by(t, "xz", content) }},
	} {
		file := rawZip("a.warc", c.method, small, c.pack(small))
		files = append(files, file, gzipped(tarOf(member{"a.zip", file})), rawZip("a.wacz", c.method, file, c.pack(file)))
	}
	for i, file := range files {
		if entries, _, problems := readFile(t, file, cursor{}); len(entries) != 1 || problems != nil {
			t.Errorf("file %d has %d captures, with %q", i, len(entries), problems)
		}
	}
}

func TestACompressedTarOfManyWACZsOfWACZsIsRead(t *testing.T) {
	var members []member
	for i := range 300 {
		noise := make([]byte, 10_000)
		rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(noise)
		inner := zipOf(zip.Store, member{"archive/a.warc", record("resource", fmt.Sprint("http://a.test/", i), "", string(noise))})
		members = append(members, member{fmt.Sprint(i, ".wacz"), zipOf(zip.Store, member{"a.wacz", inner})})
	}
	if entries, _, problems := readFile(t, gzipped(tarOf(members...)), cursor{}); len(entries) != len(members) || problems != nil {
		t.Errorf("%d captures, with %.200q", len(entries), problems)
	}
}
