package e2e

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestContractOfDetails has the sentences of the documents that no other clause holds the program to.
func TestContractOfDetails(t *testing.T) {
	t.Parallel()
	binary := program(t)
	d := deploy(t, binary, t.TempDir(), newInternet(t), "--workers", "2", "--seal-size", "20KB")
	together(t, d.operator, map[string]func(user){
		"what a new holder knows": whatIsHandedOver, "redirects of robots.txt": robotsRedirects, "Retry-After as a date": retryAfterDate,
		"a tenant is tightened": tenantTightened, "max_pages is lowered": maxPagesLowered, "fixed versions": fixedVersions, "WASAPI's filters": wasapiFilters,
		"late copies": lateCopies,
	})
	together(t, func(t *testing.T) *installation { return plan(t, binary) }, map[string]func(*installation){
		"no disk for outputs": noDiskForOutputs, "download": downloadCommand, "large WACZ": largeWACZ, "small print": smallPrint,
	})
}

// whatIsHandedOver has a scope that a redirect widened, depths, and rules that the site will not tell twice.
func whatIsHandedOver(u user) {
	u.web.site("new.test", routes{
		"/robots.txt": inTurn(respond(200, "User-agent: *\nDisallow: /x/20"), respond(503, "")),
		"/x/":         linksTo(numbered("/x/%d", 20) + "/y"),
		"*":           func(w http.ResponseWriter, r *http.Request) { linksTo(r.URL.Path+"b")(w, r) },
	})
	j := u.submit(u.web.site("old.test", routes{"/": redirect("http://new.test/x/")}), `"politeness": {"delay_ms": 500}, "scope": {"kind": "prefix", "max_depth": 2}`)
	j.saves(2)
	j.do("suspend")
	j.awaitRelease()
	j.patch("{" + hasty + "}")
	j.do("resume")
	j.finishes("new.test", "http://old.test/ /x/ "+numbered("/x/%[1]d /x/%[1]db", 19), 1)
}

func robotsRedirects(u user) {
	u.call(200, "PUT", "/v1/hosts/hub.test", `{"delay_ms": 300, "connections": 1}`)
	u.web.site("hub.test", routes{"/robots.txt": respond(200, "User-agent: *\nDisallow: /")})
	for i := range 6 {
		u.web.site(fmt.Sprintf("spoke%d.test", i+1), routes{"/robots.txt": redirect("http://hub.test/robots.txt")})
	}
	u.submit(numbered("http://spoke%d.test/", 6), hasty).finishes("", "", 6)
	same(u.T, "requests in 300 ms at the host that they lead to", mostAtOnce(u.web.requests("hub.test", ""), 300*time.Millisecond), 1)
}

func retryAfterDate(u user) {
	refuse := func(w http.ResponseWriter, r *http.Request) {
		respond(503, "", "Retry-After", time.Now().Add(7*time.Second).UTC().Format(http.TimeFormat))(w, r)
	}
	u.submit(u.web.site("dated.test", routes{"/": inTurn(refuse, html(""))}), hasty).finishes("dated.test", "/", 0)
	same(u.T, "requests in 5 s", mostAtOnce(u.web.requests("dated.test", "/"), 5*time.Second), 1)
}

func tenantTightened(u user) {
	owner := u.tenant("tightened", `, "max_running": 1`)
	hosts := []string{"running.test", "waiting.test"}
	var jobs []job
	for _, host := range hosts {
		jobs = append(jobs, owner.submit(u.web.site(host, broad(20000, 20*time.Millisecond)), `"politeness": {"delay_ms": 0, "connections": 4}`))
	}
	jobs[0].saves(1)
	u.call(200, "PATCH", "/v1/tenants/tightened", `{"min_delay_ms": 300, "max_connections": 1}`)
	owner.call(200, "GET", "/v1/me", "").has(u.T, "tenant", "tightened", "operator", false, "limits.min_delay_ms", 300, "limits.max_running", 1)
	for i, host := range hosts {
		jobs[i].saves(1)
		same(u.T, host+" keeps to the new bounds", mostAtOnce(u.soon(host), 300*time.Millisecond) <= 1, true)
		jobs[i].do("cancel")
	}
}

// maxPagesLowered goes below what has been fetched and is not yet committed.
func maxPagesLowered(u user) {
	j := u.submit(u.web.site("lowered.test", broad(20000, 20*time.Millisecond)), hasty)
	j.saves(10)
	j.call(422, "PATCH", "/v1/crawls/"+j.id, `{"limits": {"max_pages": 1}}`)
	var limit int
	eventually(u.T, "a limit is taken", func() bool {
		time.Sleep(300 * time.Millisecond)
		limit = j.get("").number("progress.saved") + 1
		return ask(u.API[0], u.token, "PATCH", "/v1/crawls/"+j.id, fmt.Sprintf(`{"limits": {"max_pages": %d}}`, limit)).status == 200
	})
	j.until("finished").has(u.T, "reason", "max_pages", "progress.saved", limit)
	urls, _ := j.archive()
	same(u.T, "records", len(urls), limit)
}

// lateCopies repeats orders that would be refused by now, if they were new.
func lateCopies(u user) {
	owner := u.tenant("repetitive", `, "max_running": 1, "max_queued": 0`)
	j, finish := owner.lasting("copied.test")
	orders := [][]string{{"PATCH", "", `{"weight": 9}`}, {"PATCH", "", `{"limits": {"max_pages": 900}}`}, {"POST", "/suspend", ""}, {"POST", "/resume", ""}}
	repeat := func(when string) {
		for i, order := range orders {
			r := ask(u.API[0], owner.token, order[0], "/v1/crawls/"+j.id+order[1], order[2], "Idempotency-Key", fmt.Sprint(i))
			same(u.T, fmt.Sprintf("%v %s: %.200s", order, when, r.body), r.status, 200)
		}
	}
	repeat("at first")
	j.patch(`{"weight": 2, "limits": {"max_pages": null}}`)
	for i := range 64 - len(orders) - 2 { // two more changes have no key
		owner.call(200, "PATCH", "/v1/crawls/"+j.id, fmt.Sprintf(`{"name": "%d"}`, i), "Idempotency-Key", fmt.Sprint("name", i))
	}
	j.do("suspend")
	rival := owner.submit(u.web.site("rival.test", broad(1000, 0)))
	u.call(200, "PATCH", "/v1/tenants/repetitive", `{"max_weight": 2}`)
	repeat("with a lower limit and a full queue")
	j.get("").has(u.T, "state", "suspended", "weight", 2, "limits.max_pages", nil)
	rival.do("cancel")
	j.do("resume")
	finish()
}

func fixedVersions(u user) {
	j, finish := u.lasting("versioned.test")
	nobody, link := user{u.T, u.deployment, ""}, j.link("?format=wacz")
	first, linked := j.get("/wacz"), nobody.call(200, "GET", link, "", "Origin", "https://replay.test")
	same(u.T, "who may read a link", linked.header.Get("Access-Control-Allow-Origin"), "*")
	finish()
	same(u.T, "Content-Location stays", bytes.Equal(u.call(200, "GET", first.header.Get("Content-Location"), "").body, first.body), true)
	same(u.T, "a link stays", bytes.Equal(nobody.call(206, "GET", link, "", "Range", "bytes=9-").body, linked.body[9:]), true)
}

func wasapiFilters(u user) {
	owner := u.tenant("preserver", "")
	var jobs []job
	var between string
	for _, name := range []string{"early", "late"} {
		time.Sleep(1100 * time.Millisecond) // times are whole seconds
		between = time.Now().UTC().Format(time.RFC3339)
		j := owner.submit(u.web.site(name+".test", routes{"/": linksTo(numbered("/%d", 20)), "*": noise(20000)}), `"name": "`+name+`", "politeness": {"delay_ms": 200}`)
		eventually(u.T, "all is sealed", func() bool { return len(j.sealed()) == 21 })
		jobs = append(jobs, j)
	}
	names := func(query string) (all []string) {
		for page := u.API[0] + "/wasapi/v1/webdata?" + query; page != "<nil>"; {
			list := owner.call(200, "GET", page[len(u.API[0]):], "")
			for i := range list.number("files.#") {
				all = append(all, list.text(fmt.Sprintf("files.%d.filename", i)))
			}
			page = list.text("next")
		}
		slices.Sort(all)
		return all
	}
	early, late := names("crawl="+jobs[0].id), names("crawl="+jobs[1].id)
	for query, want := range map[string][]string{
		"page_size=1": slices.Concat(early, late), "filetype=warc": slices.Concat(early, late), "filetype=wat": nil, "collection=late": late,
		"filename=" + url.QueryEscape(early[0]): early[:1], "crawl-start-after=" + between: late, "crawl-start-before=" + between: early,
		"crawl-time-after=" + between: late, "crawl-time-before=" + between: early, "collection=early&crawl-time-after=" + between: nil,
	} {
		same(u.T, query, names(query), want)
	}
}

func noDiskForOutputs(in *installation) {
	in.start(coordinators)
	in.start(workers)
	in.awaitService()
	j := in.tenant("large", "").submit(in.web.site("large.test", broad(12000, 0)), `"politeness": {"delay_ms": 0, "connections": 8}`)
	j.finishes("large.test", "/ "+numbered("/%d", 12000), 0)
	same(in.T, "its index", bytes.Count(j.get("/cdxj").body, []byte("\n")), 12002)
	small := in.tenant("small", "").submit("http://small.test/", hasty)
	small.until("finished")
	same(in.T, "another tenant's index", bytes.Count(small.get("/cdxj").body, []byte("\n")), 2)
}

// downloadCommand loses the coordinator that it reads from, while it is held up by its own output.
func downloadCommand(in *installation) {
	in.open()
	j := in.submit(in.web.site("long.test", routes{"/": linksTo(numbered("/%d", 40)), "*": noise(1 << 20)}), hasty)
	j.until("finished")
	whole := j.get("/warc").body
	command := in.command("download", j.id, "-o", "-")
	output, err := command.StdoutPipe()
	noError(in.T, err)
	noError(in.T, command.Start())
	got := bytes.NewBuffer(make([]byte, 1))
	_, err = output.Read(got.Bytes())
	noError(in.T, err)
	in.signal(coordinators, syscall.SIGKILL)
	in.start(coordinators)
	_, err = got.ReadFrom(output)
	noError(in.T, err)
	noError(in.T, command.Wait())
	same(in.T, "it is the archive", bytes.Equal(got.Bytes(), whole), true)
}

func smallPrint(in *installation) {
	in.start(coordinators)
	in.start(workers, "--log-json")
	in.awaitService()
	in.call(200, "GET", "/v1/cluster", "").has(in.T, "max_running", 16*128, "lease_ttl_ms", 3000)
	eventually(in.T, "w1 has logged", func() bool { return strings.Contains(in.log("w1"), "\n") })
	reply{body: []byte(in.log("w1"))}.has(in.T, "node", "w1")
	if output, code := in.cli("profile", "w1", "--kind", "heap", "-o", in.path("heap")); code != 0 {
		in.Errorf("profile ended with %d: %s", code, output)
	}
	profile, _ := os.ReadFile(in.path("heap"))
	same(in.T, "a profile is gzipped", bytes.HasPrefix(profile, []byte{0x1f, 0x8b}), true)
	owner := in.tenant("secretive", "")
	owner.submit("http://secretive.test/", hasty).until("finished")
	for _, path := range objects(in.dir, "") {
		data, _ := os.ReadFile(path) // it may have been collected
		same(in.T, "a tenant's token is in "+path, bytes.Contains(data, []byte(owner.token)), false)
	}
	in.signal("w2", syscall.SIGTERM)
	in.start("w2", "--memory", "147MiB")
	eventually(in.T, "a worker refuses too little memory", func() bool { return !alive(in.running["w2"].Process.Pid) })
}

// largeWACZ is over 256 MiB, so that it is sent before its length is known.
func largeWACZ(in *installation) {
	in.open()
	j := in.tenant("library", "").submit(in.web.site("long.test", routes{"/": linksTo(numbered("/%d", 33)), "*": noise(8 << 20)}), hasty)
	j.until("finished")
	whole := j.get("/wacz")
	same(in.T, "its Content-Length", whole.header.Get("Content-Length"), "")
	end := j.call(206, "GET", "/v1/crawls/"+j.id+"/wacz", "", "Range", "bytes=-100000", "If-Range", whole.header.Get("ETag"))
	same(in.T, "a range is a part of it", len(end.body) == 100_000 && bytes.HasSuffix(whole.body, end.body), true)

	wacz, err := zip.NewReader(bytes.NewReader(whole.body), int64(len(whole.body)))
	noError(in.T, err)
	warc, err := fs.ReadFile(wacz, "archive/"+j.id+".warc.gz") // it checks the CRC
	noError(in.T, err)
	manifest, err := fs.ReadFile(wacz, "datapackage.json")
	noError(in.T, err)
	same(in.T, "the manifest has the WARC's digest", bytes.Contains(manifest, fmt.Appendf(nil, "sha256:%x", sha256.Sum256(warc))), true)
	for _, field := range []string{"operator: library\r\n", "isPartOf: " + j.id, "seeds: http://long.test/", `politeness: {"delay_ms":0`} {
		same(in.T, "warcinfo has "+field, bytes.Contains(warc[:2000], []byte(field)), true) // it is not compressed
	}
}
