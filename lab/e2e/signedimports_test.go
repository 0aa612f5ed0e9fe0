package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnImportOfASignedInCrawlIsWithheldUntilItIsReleased(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1")
	seed := s.web.site("club.test", routes{"/": html("Our home addresses")})
	// No request has a header to redact, so only the records' mark tells.
	j := u.submit(seed, hasty, `"session": {"origins": [{"origin": "http://club.test", "localStorage": [{"name": "theme", "value": "dark"}]}]}`)
	j.finishes("club.test", "/", 0)

	record := func(kind, block string) string {
		return fmt.Sprintf("WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nWARC-Date: 1999-01-01T00:00:00Z\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", kind, seed, len(block), block)
	}
	askedWith := func(header string) string {
		return record("response", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\nOur home addresses") + record("request", "GET / HTTP/1.1\r\n"+header+"\r\n\r\n")
	}
	for name, file := range map[string]string{
		"ours": string(j.get("/warc").body), "older": askedWith("Cookie: [redacted]"), "others": askedWith("authorization: Basic YTpi"), "plain": askedWith("Cookie: a=b"),
		"stored": strings.Replace(askedWith("Accept: */*"), "WARC-Date", `WARC-JSON-Metadata: {"storage":"{\"local\":[[\"token\",\"[redacted]\"]]}"}`+"\r\nWARC-Date", 1),
	} {
		u.call(201, "POST", "/v1/collections", `{"name": "`+name+`", "access": "public"}`)
		imported := job{u, u.call(201, "POST", "/v1/imports?name=a.warc&collection="+name, file, "Content-Type", "application/octet-stream").text("id")}
		isShown := func() bool { return strings.Contains(string(u.cited(name, "/2999id_/"+seed).body), "home addresses") }
		imported.until("finished")
		if name == "plain" {
			eventually(t, "a plain import is shown", isShown)
			continue
		}
		imported.get("").has(t, "withheld", true, "files.signed_in", true)
		same(t, name+" is shown", isShown(), false)
		u.call(200, "POST", "/v1/crawls/"+imported.id+"/release", "")
		eventually(t, name+" is shown once it is released", isShown)
		u.call(200, "DELETE", "/v1/crawls/"+imported.id+"/release", "")
		eventually(t, name+" is withheld again", func() bool { return !isShown() })
	}
}

func TestTheAPITakesNamesBesideTheTextOfASessionsFile(t *testing.T) {
	long(t)
	t.Parallel()
	u := shell{t, program(t), newInternet(t), t.TempDir()}.up("--workers", "1")
	crawl := func(names string) string {
		return `{"seeds": ["http://a.test/"], "session": {"file": "a.test\tFALSE\t/\tFALSE\t0\ttheme\tdark\na.test\tFALSE\t/\tFALSE\t0\tlang\ten"` + names + `}}`
	}
	u.call(201, "POST", "/v1/crawls", crawl(`, "secret": ["lang"]`)).has(t, "session_in_clear.#", 1, "session_in_clear.0", "theme", "session", "[redacted]")
	u.call(422, "POST", "/v1/crawls", crawl(`, "secret": ["language"]`))
	schedule := u.call(201, "POST", "/v1/schedules", `{"cron": "@yearly", "crawl": `+crawl("")+`}`)
	schedule.has(t, "crawl.session_in_clear.#", 2)
	u.call(200, "PATCH", "/v1/schedules/"+schedule.text("id"), `{"crawl": `+crawl(`, "secret": ["theme"]`)+`}`).has(t, "crawl.session_in_clear.0", "lang")
}
