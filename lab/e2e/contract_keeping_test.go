package e2e

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// TestContractOfKeeping is about where an archive lies, and what it says of itself.
func TestContractOfKeeping(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"sealed files": sealedFiles, "delete": deleting, "resumed downloads": resumedDownloads, "our fields": ourFields,
		"folders vanish": foldersVanish, "no ledger": noLedger,
	})
}

func noise(bytes int64) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { io.CopyN(w, rand.Reader, bytes) }
}

func sealedFiles(s shell) {
	u := s.up("--workers", "2", "--seal-size", "100KB", "--keep-ended", "1s")
	u.submit("http://other.test/", hasty).until("finished")
	j := u.submit(s.web.site("sealed.test", routes{"/": linksTo(numbered("/%d", 60)), "*": noise(20000)}), `"name": "mine", "politeness": {"delay_ms": 50}`)
	whole := j.finishes("sealed.test", "/ "+numbered("/%d", 60), 0)
	var urls []string
	sealed := map[string]capture{}
	eventually(s.T, "all is sealed", func() bool {
		list := u.call(200, "GET", "/wasapi/v1/webdata?collection=mine", "")
		urls = nil
		for i := range list.number("files.#") {
			more, pages := readWARC(s.T, ask(list.text(fmt.Sprintf("files.%d.locations.0", i)), u.token, "GET", "", "").body)
			urls = append(urls, more...)
			maps.Copy(sealed, pages)
		}
		return len(urls) >= 61
	})
	same(s.T, "responses in the sealed files", len(urls), 61)
	same(s.T, "they are the archive's", fmt.Sprint(sealed) == fmt.Sprint(whole), true)
	u.call(200, "GET", "/wasapi/v1/webdata?crawl-time-after="+time.Now().UTC().Add(time.Hour).Format(time.RFC3339), "").has(s.T, "files.#", 0)
}

func deleting(s shell) {
	u := s.up("--workers", "1", "--gc-grace", "2s", "--gc-period", "200ms")
	megabytes := func() (sum int64) {
		filepath.Walk(filepath.Join(s.dir, "store"), func(_ string, info fs.FileInfo, err error) error {
			if err == nil { // or it has just been collected
				sum += info.Size()
			}
			return nil
		})
		return sum >> 20
	}
	kept := u.submit("http://kept.test/", hasty)
	j := u.submit(s.web.site("deleted.test", routes{"/": linksTo("/1 /2 /3 /4"), "*": noise(1 << 20)}), hasty)
	j.until("finished")
	eventually(s.T, "the store holds the archive once", func() bool { return megabytes() == 4 })
	u.call(204, "DELETE", "/v1/crawls/"+j.id, "")
	eventually(s.T, "the store is rid of it", func() bool { return megabytes() == 0 })
	kept.finishes("kept.test", "/", 0)
}

func resumedDownloads(s shell) {
	u := s.up("--workers", "1", "--coordinators", "3", "--seal-size", "2KB")
	j, _ := u.lasting("growing.test")
	for _, suffix := range []string{"/warc", "/wacz"} {
		first := j.get(suffix)
		j.saves(3)
		rest := ask(u.API[1], u.token, "GET", "/v1/crawls/"+j.id+suffix, "", "Range", "bytes=500-", "If-Range", first.header.Get("ETag"))
		same(s.T, "the rest of "+suffix+", from another coordinator", rest.status == 206 && bytes.Equal(rest.body, first.body[500:]), true)
	}
}

func ourFields(s shell) {
	u := s.up("--workers", "1", "--contact", "https://library.test/crawler")
	seed := s.web.site("fields.test", routes{
		"/robots.txt": respond(200, "User-agent: *\nDisallow: /no", "Set-Cookie", "a=b"),
		"/":           linksTo("/link /no"), "/link": html(`<img src="/embed">`), "/embed": redirect("/end"),
	})
	j := u.submit("http://first.test/ "+seed, hasty, `"cookies": "all"`)
	pages := j.finishes("fields.test", "http://first.test/ / /link /embed /end", 1)
	for field, want := range map[string]string{"Seed": "1", "Hops": "LER", "Via": seed + "embed", "Robots": ""} {
		same(s.T, field, pages[seed+"end"].header.Get("Fairshare-"+field), want)
	}
	same(s.T, "Robots", pages[seed+"robots.txt"].header.Get("Fairshare-Robots"), "true")
	plain, err := gzip.NewReader(bytes.NewReader(j.get("/warc").body))
	noError(s.T, err)
	text, err := io.ReadAll(plain)
	noError(s.T, err)
	for line, want := range map[string]int{"WARC-Type: warcinfo": 1, "WARC-Type: request": 7, "WARC-Type: metadata": 1, "Fairshare-Failure:": 1, "Cookie: a=b": 4,
		"User-Agent: fairshare/1.0 (+https://library.test/crawler) crawl/" + j.id: 7} {
		same(s.T, "lines with "+line, strings.Count(string(text), "\n"+line), want)
	}
}

// foldersVanish takes them from under processes that go on running.
func foldersVanish(s shell) {
	u := s.up("--workers", "1", "--no-restart")
	j, finish := u.lasting("homeless.test")
	noError(s.T, os.RemoveAll(u.Nodes[1].Data))
	u.submit(s.web.site("spooled.test", routes{"/": noise(20 << 20)}), hasty).finishes("spooled.test", "/", 0)
	store := filepath.Join(s.dir, "store")
	noError(s.T, os.Rename(store, store+".away"))
	fetched := len(s.web.requests("homeless.test", ""))
	eventually(s.T, "it fetches on", func() bool { return len(s.web.requests("homeless.test", "")) > fetched+10 })
	same(s.T, "pages count that were never stored", j.get("").number("progress.saved") > fetched, false)
	noError(s.T, os.Rename(store+".away", store))
	finish()
}

func noLedger(s shell) {
	u := s.up("--workers", "1", "--no-restart")
	u.lasting("orphan.test")
	lease := time.Duration(u.call(200, "GET", "/v1/cluster", "").number("lease_ttl_ms")) * time.Millisecond
	u.kill(u.Nodes[0])
	time.Sleep(lease - takesEffect + time.Second) // a second for a request that is on its way
	same(s.T, "requests without a lease", len(u.soon("orphan.test")), 0)
}
