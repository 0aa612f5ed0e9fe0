package faulttest

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store/pack"
)

const htmlOK = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n"

func inYear(year int) string { return fmt.Sprintf("WARC-Date: %d-01-01T00:00:00Z\r\n", year) }

func gunzipped(data []byte) string {
	return string(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(data))))))
}

func TestAnImportedRevisitReplaysItsOwnVersionOrNothing(t *testing.T) {
	t.Parallel()
	const heritrix = "WARC-Profile: http://netpreserve.org/warc/1.0/revisit/server-not-modified\r\nWARC-Payload-Digest: sha1:3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ\r\n"
	var file strings.Builder
	add := func(path string, year int, kind, fields, block string) {
		file.WriteString(foreignRecord(kind, "http://old.test/"+path, inYear(year)+fields, block))
	}
	version := func(path string, year int, tag string) {
		add(path, year, "response", "", htmlOK+"ETag: \""+tag+"\"\r\n\r\n"+tag)
	}
	notModified := func(path, field string) {
		add(path, 2000, "response", "", "HTTP/1.1 304 Not Modified\r\n"+field+"\r\n\r\n")
	}
	want := map[string]string{"heritrix": "v1", "changed": "", "later": "v2", "weak": "v1", "dated": "", "touched": "v1", "latest": "answer"}
	for _, path := range []string{"heritrix", "changed", "later", "weak"} {
		version(path, 1990, "v1")
	}
	add("heritrix", 2000, "revisit", heritrix+"WARC-Etag: \"v1\"\r\n", "")
	notModified("changed", `ETag: "v2"`)
	notModified("later", `ETag: "v2"`)
	version("later", 2020, "v2")
	for year := range 9 {
		version("weak", 2001+year, "v2")
	}
	notModified("weak", `ETag: W/"v1-gzip"`)
	add("dated", 1990, "response", "", htmlOK+"Last-Modified: Mon, 01 Jan 1990 00:00:00 GMT\r\n\r\nv1")
	notModified("dated", "Last-Modified: Fri, 01 Jan 1999 00:00:00 GMT")
	add("touched", 1990, "response", "", htmlOK+"ETag: \"v1\"\r\nLast-Modified: Mon, 01 Jan 1990 00:00:00 GMT\r\n\r\nv1")
	notModified("touched", "ETag: \"v1\"\r\nLast-Modified: Fri, 01 Jan 1999 00:00:00 GMT")
	post := func(year int, kind, fields, body, answer string) {
		add("api?z=1", year, kind, fields+"WARC-Payload-Digest: test:1\r\nWARC-Record-ID: "+body+"\r\n", htmlOK+"\r\n"+answer)
		add("api?z=1", year, "request", "WARC-Record-ID: q\r\nWARC-Concurrent-To: "+body+"\r\n", "POST / HTTP/1.1\r\nContent-Type: application/json\r\n\r\n"+body)
	}
	post(1990, "response", "", `{"1st":1}`, "answer")
	post(2000, "revisit", "", `{"page":2}`, "")
	add("latest", 2000, "revisit", "WARC-Payload-Digest: test:1\r\nWARC-Refers-To-Target-URI: http://old.test/api?z=1\r\n", htmlOK+"\r\n")
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.imported("a.warc", file.String())
		for path, body := range want {
			got := n.ask(&n.public, "GET /library/news/20000101000000id_/http://old.test/"+path, "")
			if body == "" && got.Code != http.StatusNotFound || body != "" && got.Body.String() != body {
				n.Errorf("%s replays as %d %.100q", path, got.Code, got.Body)
			}
		}
		if got := n.ask(&n.public, "POST /library/news/20000101000000id_/http://old.test/api?z=1", `{"page":2}`); got.Body.String() != "answer" {
			n.Errorf("the POST replays as %d %.100q", got.Code, got.Body)
		}
	})
}

func TestAnImportsOutputsHaveTheOriginalsOfItsRevisits(t *testing.T) {
	t.Parallel()
	page := func(kind, path string, year int, of string) string {
		fields, block := fmt.Sprintf("%sWARC-Payload-Digest: test:%s\r\nWARC-Refers-To-Target-URI: http://old.test/%[2]s\r\n", inYear(year), of), htmlOK+"\r\n"
		if kind == "response" {
			block += "<title>Title " + of + "</title>Text " + of
		}
		return foreignRecord(kind, "http://old.test/"+path, fields, block)
	}
	originals := []string{page("response", "a", 1990, "a"), page("response", "z", 1990, "z")}
	own := page("revisit", "a", 2000, "a") + page("revisit", "a", 2001, "a") + page("revisit", "b", 2000, "z") + page("response", "c", 2000, "c") + page("revisit", "d", 2000, "c")
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := "GET /v1/crawls/" + n.imported("later.warc", own).ID
		before := n.ask(&n.api, c+"/wacz?originals=true", "").Header().Get("ETag")
		n.imported("first.warc", strings.Join(originals, ""))

		var texts []string
		for line := range strings.Lines(n.ask(&n.api, c+"/text", "").Body.String()) {
			var page struct{ Title, Text string }
			check(json.Unmarshal([]byte(line), &page))
			texts = append(texts, page.Title+", "+page.Text)
		}
		if want := []string{"Title a, Text a", "Title a, Text a", "Title z, Text z", "Title c, Text c", "Title c, Text c"}; !slices.Equal(texts, want) {
			n.Errorf("the texts are %q", texts)
		}

		warc := n.ask(&n.api, c+"/warc?originals=true", "").Body.Bytes()
		if got := gunzipped(warc); !strings.HasSuffix(got, own+strings.Join(originals, "")) {
			n.Errorf("the WARC is %q", got)
		}
		var link api.DownloadLink
		if n.call("POST"+c[len("GET"):]+"/download-link?originals=true", "", &link); !strings.Contains(link.URL, "&version=") || !bytes.Equal(n.ask(&n.api, "GET "+link.URL, "").Body.Bytes(), warc) {
			n.Errorf("%s names no version, or gives another WARC", link.URL)
		}
		index := n.ask(&n.api, c+"/cdxj?originals=true", "").Body.String()
		lines := slices.Collect(strings.Lines(index))
		if len(lines) != 7 || !slices.IsSorted(lines) {
			n.Errorf("the index is\n%s", index)
		}
		for _, line := range lines {
			var e struct {
				URL            string
				Offset, Length int `json:",string"`
			}
			check(json.Unmarshal([]byte(line[strings.Index(line, "{"):]), &e))
			if record := gunzipped(warc[e.Offset:][:e.Length]); !strings.Contains(record, "WARC-Target-URI: "+e.URL+"\r\n") {
				n.Errorf("%s names %q", line, record)
			}
		}
		wacz := n.ask(&n.api, c+"/wacz?originals=true", "")
		members := map[string][]byte{}
		for _, f := range must(zip.NewReader(bytes.NewReader(wacz.Body.Bytes()), int64(wacz.Body.Len()))).File {
			kind, _, _ := strings.Cut(f.Name, "/")
			if !strings.HasSuffix(f.Name, ".idx") {
				members[kind] = must(io.ReadAll(must(f.Open())))
			}
		}
		if !bytes.Equal(members["archive"], warc) || gunzipped(members["indexes"]) != index || wacz.Header().Get("ETag") == before {
			n.Errorf("the WACZ differs from its parts, or still has the tag %s", before)
		}
	})
}

// backUp returns the files that WASAPI lists.
func (n *newsroom) backUp(query string) (files []string) {
	n.Helper()
	var page api.WebdataPage
	n.call("GET /wasapi/v1/webdata"+query, "", &page)
	for _, f := range page.Files {
		data := n.ask(&n.api, "GET "+must(url.Parse(f.Locations[0])).Path, "").Body.String()
		if files = append(files, data); int64(len(data)) != f.Size || fmt.Sprintf("%x", md5.Sum([]byte(data))) != f.Checksums["md5"] {
			n.Errorf("%+v is %.100q", f, data)
		}
	}
	return files
}

func TestWASAPIHasAllThatWasImportedUnderItsPresentName(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = time.Minute
	sound := foreignRecord("response", "http://old.test/", "", htmlOK+"\r\npage")
	files := map[string]string{
		"a.arc": "filedesc://a.arc 0.0.0.0 20050101000000 text/plain 0\n", "broken.warc": sound + strings.Repeat("\x00", 999) + sound,
		"page.arc":  "http://old.test/arc 0.0.0.0 20050101000000 text/html 4\npage\n",
		"logs.warc": foreignRecord("resource", "metadata://log", "", "Done."), "sound.warc": sound,
	}
	inNewsroom(t, policy, func(n *newsroom) {
		list := n.importList(n.offer(files), "")
		n.awaitImport(&list, "finished")
		for range 2 { // in the ledger, and in the catalog
			backup := n.backUp("")
			for name, content := range files {
				if slices.Contains(backup, content) == (name == "sound.warc") {
					n.Errorf("of %s, the backup has %.60q", name, backup)
				}
			}
			time.Sleep(10 * time.Minute)
		}
		all := len(n.backUp(""))
		for _, names := range [][2]string{{"", "one"}, {"one", "two"}} {
			n.call("PATCH /v1/crawls/"+list.ID, fmt.Sprintf(`{"name": %q}`, names[1]), nil)
			if now, old, listed := len(n.backUp("?collection="+names[1])), len(n.backUp("?collection=x&collection="+names[0]+"&filename=imported")), len(n.backUp("")); now != all || listed != all || names[0] != "" && old != 0 {
				n.Errorf("of %d files, %d are listed under the new name, %d under the old, and %d under any", all, now, old, listed)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestOneWrongBitCostsAnImportsSalvageOnePage(t *testing.T) {
	t.Parallel()
	var file bytes.Buffer
	sizes := slices.Repeat([]int{300_000}, 30)
	sizes[20] = pack.SpanBytes + 1 // It begins in the damaged piece.
	w := must(gzip.NewWriterLevel(nil, gzip.NoCompression))
	for i, size := range sizes {
		body := make([]byte, size)
		rand.NewChaCha8([32]byte{byte(i)}).Read(body)
		w.Reset(&file)
		must(io.WriteString(w, foreignRecord("response", fmt.Sprint("http://old.test/", i), "", htmlOK+"\r\n"+string(body))))
		check(w.Close())
	}
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.imported("a.warc.gz", file.String())
		n.await("all is sealed", func() bool { time.Sleep(10 * second); return n.storedBytes("data/") == 0 })
		for _, object := range n.store.Objects() {
			if strings.HasSuffix(object.Name, "upload.00001") {
				n.store.Corrupt(object.Name, 1_000_000)
			}
		}
		warc := n.unpacked("GET /v1/crawls/" + c.ID + "/warc?skip_damaged=true")
		if pages, holes := strings.Count(warc, "WARC-Type: response"), strings.Count(warc, "damaged-bytes: "); pages != len(sizes)-1 || holes != 1 {
			n.Errorf("it has %d pages and %d holes", pages, holes)
		}
	})
}
