package e2e

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"slices"
	"strings"
)

// leaveImports imports a list with a sound, a broken and an ARC file, and an upload with a revisit, and lets both leave the ledger.
func leaveImports(in *installation, u user, format int) (check func()) {
	record := func(kind, name, body string) string {
		block := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + body
		year := map[string]int{"response": 2001, "revisit": 2002}[kind]
		return fmt.Sprintf("WARC/1.0\r\nWARC-Type: %s\r\nWARC-Target-URI: http://old.test/%s\r\nWARC-Date: %d-01-01T00:00:00Z\r\nWARC-Payload-Digest: test:%[2]s\r\n"+
			"Content-Length: %[4]d\r\n\r\n%[5]s\r\n\r\n", kind, name, year, len(block), block)
	}
	names := []string{"sound.warc", "broken.warc", "old.arc"}
	files := []string{
		record("response", "a", "The council met."), record("response", "b", "Agenda") + strings.Repeat("\x00", 999) + "lost",
		"filedesc://old.arc 0.0.0.0 20050101000000 text/plain 0\n",
	}
	site, entries := routes{}, []string{}
	for i, name := range names {
		site["/"+name] = respond(200, files[i])
		entries = append(entries, fmt.Sprintf(`{"filename": %q, "checksums": {"md5": "%x"}, "locations": ["/%[1]s"]}`, name, md5.Sum([]byte(files[i]))))
	}
	site["/"] = respond(200, `{"files": [`+strings.Join(entries, ",")+`]}`)
	request := fmt.Sprintf(`{"wasapi": %q, "delay_ms": 0}`, u.web.site("webdata.test", site))
	bring := func(query, body string, headers ...string) job {
		j := job{u, u.call(201, "POST", "/v1/imports?collection=old"+query, body, headers...).text("id")}
		j.until("finished")
		return j
	}
	u.call(201, "POST", "/v1/collections", `{"name": "old"}`)
	retired := len(objects(in.dir, "store/ended"))
	list, upload := bring("", request), bring("&name=later.warc", record("revisit", "a", ""), "Content-Type", "application/warc")
	eventually(u.T, "the import is sealed", func() bool { return u.poll("/wasapi/v1/webdata?crawl="+list.id).number("count") > 0 })
	if in.store == "" {
		eventually(u.T, "an import's record is in the store", func() bool { return len(objects(in.dir, "store/ended")) > retired })
	}
	archive := list.get("/warc").body
	return func() {
		same(u.T, "the import's archive is as it was", bytes.Equal(list.get("/warc").body, archive), true)
		for i, file := range files {
			same(u.T, names[i], string(u.poll(fmt.Sprintf("/v1/imports/%s/files/%d", list.id, i)).body), file)
		}
		eventually(u.T, "a backup has the files that were not indexed whole", func() bool {
			var backup []string
			page := u.poll("/wasapi/v1/webdata?filename=*-imported-*")
			for i := range page.number("files.#") {
				backup = append(backup, string(u.poll(page.text(fmt.Sprintf("files.%d.locations.0", i))[len(u.API[0]):]).body))
			}
			return slices.Equal(backup, files[1:])
		})
		known := len(files)
		if format < 12 { // Only now can the ARC be read.
			known--
		}
		bring("", request).get("").has(u.T, "progress.saved", 0, "files.known", known, "warnings.#", 0)
		bring("", request).get("").has(u.T, "progress.saved", 0, "files.known", len(files))
		eventually(u.T, "the revisit has its original's text", func() bool {
			return bytes.Contains(u.poll("/v1/crawls/"+upload.id+"/text").body, []byte("The council met."))
		})
		eventually(u.T, "the page is found by its words, with the dates of both its captures", func() bool {
			found := u.poll("/v1/collections/old/search?q=council")
			return found.text("total") == "1" && found.text("hits.0.first")[:4] == "2001" && found.text("hits.0.last")[:4] == "2002"
		})
		same(u.T, "captures in the collection", bytes.Count(u.poll("/v1/collections/old/cdx?url=old.test/*").body, []byte("\n")), 3)
	}
}
