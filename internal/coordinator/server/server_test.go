package server_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// These tests speak plain HTTP and untyped JSON to a real cluster, as a client
// written from the contract would, so renaming a field in Go cannot go unnoticed.

type user struct {
	t          *testing.T
	url, token string
}

type answer struct {
	*http.Response
	raw  []byte
	json map[string]any
}

func start(t *testing.T) (*localtest.Cluster, user) {
	t.Parallel()
	cluster := localtest.Start(t)
	return cluster, user{t, cluster.URL, cluster.Token}
}

func (u user) as(token any) user { return user{u.t, u.url, token.(string)} }

func (u user) try(call, body string, header ...string) (answer, error) {
	method, path, _ := strings.Cut(call, " ")
	req, err := http.NewRequestWithContext(u.t.Context(), method, u.url+path, strings.NewReader(body))
	if err != nil {
		u.t.Fatal(err)
	}
	if u.token != "" {
		req.Header.Set("Authorization", "Bearer "+u.token)
	}
	for pair := range slices.Chunk(header, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	a := answer{Response: resp}
	if a.raw, err = io.ReadAll(resp.Body); err == nil && resp.StatusCode != http.StatusPartialContent && strings.HasSuffix(resp.Header.Get("Content-Type"), "json") {
		err = json.Unmarshal(a.raw, &a.json)
	}
	return a, err
}

// want makes a call such as "GET /v1/me", and checks that any error is a problem document.
func (u user) want(status int, call, body string, header ...string) answer {
	u.t.Helper()
	a, err := u.try(call, body, header...)
	if err != nil {
		u.t.Fatalf("%s: %v", call, err)
	}
	if a.StatusCode != status {
		u.t.Fatalf("%s %.200s: status %d, want %d: %.300s", call, body, a.StatusCode, status, a.raw)
	}
	if status >= 400 && (a.Header.Get("Content-Type") != "application/problem+json" || a.json["status"] != float64(status) || a.json["detail"] == nil) {
		u.t.Fatalf("%s: not a problem document: %s: %s", call, a.Header.Get("Content-Type"), a.raw)
	}
	return a
}

// submit returns the new crawl's path.
func (u user) submit(body string) string {
	u.t.Helper()
	return u.want(201, "POST /v1/crawls", body).Header.Get("Location")
}

// has checks the members that want names, nulls included.
func (a answer) has(t *testing.T, want string) {
	t.Helper()
	var members map[string]any
	if err := json.Unmarshal([]byte(want), &members); err != nil {
		t.Fatal(err)
	}
	for name, value := range members {
		if got, ok := a.json[name]; !ok || !reflect.DeepEqual(got, value) {
			t.Errorf("%s is %v (present: %t), want %v", name, got, ok, value)
		}
	}
}

// endless never finishes within a test.
const endless = `{"seeds": ["http://slow.test/100000/1"]}`

func TestLeftOutFieldsGetTheContractsDefaults(t *testing.T) {
	_, operator := start(t)
	a := operator.want(201, "POST /v1/crawls", `{"seeds": ["HTTP://News.test:80/9/1#top"]}`)
	a.has(t, `{"name": "", "seeds": ["HTTP://News.test:80/9/1#top"], "weight": 1, "tenant": "operator",
		"scope": {"kind": "host", "include": [], "exclude": [], "max_depth": null, "embeds": true, "skip_traps": true, "www": "together", "linked_files": "any_host"},
		"limits": {"max_pages": null, "max_frontier": null, "max_slots": null, "fetch_timeout_ms": null, "max_body_bytes": 1073741824, "host_patience_s": 3600, "embed_wait_s": 600,
			"max_bytes": null, "max_seconds": null, "max_pages_per_host": null, "max_bytes_per_host": null, "max_pages_per_domain": null, "max_linked_files": 10000, "max_bytes_per_domain": null},
		"politeness": {"delay_ms": 1000, "embed_delay_ms": 30, "connections": 1, "robots": "obey"},
		"state": "running", "reason": null, "queue_position": null, "finished_at": null}`)
	if _, noisy := a.json["$schema"]; noisy {
		t.Error("the reply has a $schema")
	}
}

func TestZeroAndFalseAreNotMistakenForLeftOut(t *testing.T) {
	_, operator := start(t)
	operator.want(201, "POST /v1/crawls", `{"seeds": ["http://a.test/9/1"], "scope": {"max_depth": 0, "embeds": false, "skip_traps": false}, "politeness": {"delay_ms": 0}}`).
		has(t, `{"scope": {"kind": "host", "include": [], "exclude": [], "max_depth": 0, "embeds": false, "skip_traps": false, "www": "together", "linked_files": "any_host"},
			"politeness": {"delay_ms": 0, "embed_delay_ms": 0, "connections": 1, "robots": "obey"}}`)
}

func TestPatchChangesOnlyWhatItNames(t *testing.T) {
	_, operator := start(t)
	path := operator.submit(`{"seeds": ["http://a.test/100000/1"], "weight": 3, "scope": {"exclude": ["x"]},
		"limits": {"max_pages": 5000, "max_slots": 2}, "politeness": {"connections": 2}}`)
	operator.want(200, "PATCH "+path, `{"limits": {"max_pages": null, "max_frontier": 1e6}, "politeness": {"delay_ms": 0}}`)
	operator.want(200, "GET "+path, "").has(t, `{"weight": 3,
		"scope": {"kind": "host", "include": [], "exclude": ["x"], "max_depth": null, "embeds": true, "skip_traps": true, "www": "together", "linked_files": "any_host"},
		"limits": {"max_pages": null, "max_frontier": 1000000, "max_slots": 2, "fetch_timeout_ms": null, "max_body_bytes": 1073741824, "host_patience_s": 3600, "embed_wait_s": 600,
			"max_bytes": null, "max_seconds": null, "max_pages_per_host": null, "max_bytes_per_host": null, "max_pages_per_domain": null, "max_linked_files": 10000, "max_bytes_per_domain": null},
		"politeness": {"delay_ms": 0, "embed_delay_ms": 0, "connections": 2, "robots": "obey"}}`)
	operator.want(200, "PATCH "+path, `{"scope": {"exclude": []}}`).
		has(t, `{"scope": {"kind": "host", "include": [], "exclude": [], "max_depth": null, "embeds": true, "skip_traps": true, "www": "together", "linked_files": "any_host"}}`)

	operator.want(422, "PATCH "+path, `{"weight": 9, "scope": {"exclude": ["("]}}`)
	operator.want(422, "PATCH "+path, `{"weight": 9, "scope": {"kind": "any"}}`)
	operator.want(200, "GET "+path, "").has(t, `{"weight": 3}`)
}

func TestBadInputNamesItsFieldAndChangesNothing(t *testing.T) {
	_, operator := start(t)
	with := func(member string) string { return `{"seeds": ["http://a.test/"], ` + member + `}` }
	for _, c := range []struct {
		body   string
		status int
		blames string
	}{
		{``, 400, "body"},
		{`{"seeds": [`, 400, "body"},
		{`[]`, 422, "body"},
		{`{}`, 422, "seeds"},
		{`{"seeds": []}`, 422, "body.seeds"},
		{`{"seeds": null}`, 422, "body.seeds"},
		{`{"seeds": ["http://a.test/", "ftp://a.test/"]}`, 422, "body.seeds[1]"},
		{`{"seeds": ["nonsense"]}`, 422, "body.seeds[0]"},
		{`{"seeds": ["http://a.test/` + strings.Repeat("a", 2048) + `"]}`, 422, "body.seeds[0]"},
		{with(`"wieght": 1`), 422, "body.wieght"},
		{with(`"weight": "1"`), 422, "body.weight"},
		{with(`"weight": 0`), 422, "body.weight"},
		{with(`"weight": 1001`), 422, "body.weight"},
		{with(`"weight": 1.5`), 422, "body.weight"},
		{with(`"weight": 1, "Weight": -1`), 400, "Weight"},
		{with(`"ſeeds": []`), 400, "ſeeds"},
		{with(`"scope": {"kind": "world"}`), 422, "body.scope.kind"},
		{with(`"scope": {"max_depth": -1}`), 422, "body.scope.max_depth"},
		{with(`"scope": {"include": ["(?=a)"]}`), 422, "body.scope.include[0]"},
		{with(`"scope": {"exclude": ["a", "["]}`), 422, "body.scope.exclude[1]"},
		{with(`"scope": {"exclude": ["` + strings.Repeat("x{1000}", 60) + `"]}`), 422, "body.scope.exclude[0]"},
		{with(`"limits": {"max_pages": 0}`), 422, "body.limits.max_pages"},
		{with(`"limits": {"max_pages": 1e30}`), 422, "body.limits.max_pages"},
		{with(`"politeness": {"connections": 65}`), 422, "body.politeness.connections"},
		{with(`"politeness": {"delay_ms": -1}`), 422, "body.politeness.delay_ms"},
		{with(`"name": "` + strings.Repeat("a", 1<<20) + `"`), 413, "body"},
	} {
		a := operator.want(c.status, "POST /v1/crawls", c.body)
		if detail := a.json["detail"].(string); !strings.Contains(detail, c.blames) || len(a.raw) > 1000 {
			t.Errorf("%.80s: the problem should briefly blame %s: %.1000s", c.body, c.blames, a.raw)
		}
	}
	operator.want(200, "GET /v1/crawls", "").has(t, `{"crawls": [], "next": null}`)

	// encoding/json would merge the two, and let through what was never validated.
	operator.want(201, "POST /v1/crawls", with(`"politeness": {"connections": 9999}, "politeness": {}`)).
		has(t, `{"politeness": {"delay_ms": 1000, "embed_delay_ms": 30, "connections": 1, "robots": "obey"}}`)
}

func TestEveryErrorIsAProblemDocument(t *testing.T) {
	cluster, operator := start(t)
	operator.want(404, "GET /v1/nothing", "")
	operator.want(404, "GET /static/nothing.js", "")
	operator.want(404, "GET /v1/crawls/nothing", "")
	operator.want(422, "GET /v1/crawls?limit=1001", "")
	operator.want(422, "GET /v1/crawls?state=asleep", "")
	if allow := operator.want(405, "PUT /v1/crawls", "").Header.Get("Allow"); !strings.Contains(allow, "POST") {
		t.Errorf("Allow: %q", allow)
	}
	cluster.Tenant(t, "taken")
	operator.want(409, "POST /v1/tenants", `{"name": "taken"}`)
	operator.want(409, "POST /v1/tenants", `{"name": "operator"}`)
	operator.want(409, "DELETE "+operator.submit(endless), "")
}

// The routes come from the OpenAPI document, so one added later is covered too.
func TestNoRouteServesAStrangerOrAnotherTenant(t *testing.T) {
	cluster, operator := start(t)
	owner, neighbour := operator.as(cluster.Tenant(t, "owner")), operator.as(cluster.Tenant(t, "neighbour"))
	path := owner.submit(endless)
	owner.want(200, "PUT /v1/tenants/owner/sign-in", `{"issuer": "http://login.test", "client_id": "c", "roles": {"staff": "admin"}}`)
	fill := strings.NewReplacer("/v1/crawls/{id}", path, "{name}", "owner", "{host}", "a.test")

	calls := []string{"GET /metrics", "GET /debug/pprof/", "GET /debug/pprof/heap", "GET /debug/pprof/profile", "GET /debug/pprof/trace"}
	for template, item := range operator.as("").want(200, "GET /openapi.json", "").json["paths"].(map[string]any) {
		for method := range item.(map[string]any) {
			if template != "/healthz" && template != "/v1/tenants/{name}/sign-in/attempt" {
				calls = append(calls, strings.ToUpper(method)+" "+fill.Replace(template))
			}
		}
	}
	if len(calls) < 25 {
		t.Fatalf("found only these routes: %v", calls)
	}
	for _, call := range calls {
		operator.as("").want(401, call, "{}")
		operator.as("wrong").want(401, call, "{}")
		switch {
		case strings.HasSuffix(call, "/exclusion-preview"):
			neighbour.want(404, call, `{"pattern": "."}`)
		case strings.HasSuffix(call, "/owner/sign-in"):
			neighbour.want(404, call, `{"issuer": "http://login.test", "client_id": "c", "roles": {"staff": "admin"}}`)
		case strings.Contains(call, path):
			neighbour.want(404, call, "{}")
		case slices.ContainsFunc([]string{"/v1/tenants", "/v1/hosts", "/v1/cluster", "/metrics", "/debug"},
			func(prefix string) bool { return strings.Contains(call, " "+prefix) }):
			neighbour.want(403, call, "{}")
		}
	}
	neighbour.want(200, "GET /v1/crawls?tenant=owner", "").has(t, `{"crawls": []}`)
	owner.want(200, "GET "+path, "").has(t, `{"state": "running", "tenant": "owner"}`)
	operator.want(200, "GET "+path, "")
	operator.as("").want(200, "GET /healthz", "")
	if metrics := operator.want(200, "GET /metrics", "").raw; !bytes.Contains(metrics, []byte(`fairshare_api_calls_total{operation="get-cluster",status="403"} 1`)) {
		t.Errorf("the refusals were not counted:\n%s", metrics)
	}
}

func TestTenantIsQueuedThenRefused(t *testing.T) {
	_, operator := start(t)
	tenant := operator.as(operator.want(201, "POST /v1/tenants",
		`{"name": "City Library", "max_running": 1, "max_queued": 1, "max_weight": 5, "min_delay_ms": 500}`).json["token"])
	tenant.want(422, "POST /v1/crawls", `{"seeds": ["http://a.test/"], "weight": 6}`)
	tenant.want(422, "POST /v1/crawls", `{"seeds": ["http://a.test/"], "politeness": {"delay_ms": 499}}`)

	first := tenant.want(201, "POST /v1/crawls", endless, "Idempotency-Key", "k")
	tenant.want(201, "POST /v1/crawls", endless, "Idempotency-Key", "k").has(t, fmt.Sprintf(`{"id": %q}`, first.json["id"]))
	tenant.want(201, "POST /v1/crawls", endless).has(t, `{"state": "queued", "queue_position": 1, "started_at": null}`)
	if tenant.want(429, "POST /v1/crawls", endless).Header.Get("Retry-After") == "" {
		t.Error("a refusal without Retry-After")
	}

	operator.want(200, "PATCH /v1/tenants/City%20Library", `{"max_queued": null, "may_ignore_robots": false}`)
	tenant.want(201, "POST /v1/crawls", endless).has(t, `{"queue_position": 2}`)
	tenant.want(200, "GET /v1/me", "").has(t, `{"tenant": "City Library", "operator": false, "limits":
		{"max_running": 1, "max_queued": null, "max_weight": 5, "total_weight": 10, "max_bytes": null, "min_delay_ms": 500, "max_connections": null, "may_ignore_robots": false, "may_send_changes": false}}`)
}

func TestFieldLeftOutGetsTheTenantsBound(t *testing.T) {
	_, operator := start(t)
	tenant := operator.as(operator.want(201, "POST /v1/tenants", `{"name": "gentle", "min_delay_ms": 5000}`).json["token"])
	tenant.want(201, "POST /v1/crawls", `{"seeds": ["http://a.test/"]}`).
		has(t, `{"politeness": {"delay_ms": 5000, "embed_delay_ms": 5000, "connections": 1, "robots": "obey"}}`)
	tenant.want(422, "POST /v1/crawls", `{"seeds": ["http://a.test/"], "politeness": {"delay_ms": 1000}}`)
}

func TestADelayThatIsNamedAloneSetsBoth(t *testing.T) {
	_, operator := start(t)
	tenant := operator.as(operator.want(201, "POST /v1/tenants", `{"name": "gentle", "min_delay_ms": 100}`).json["token"])
	shown := func(delay, embedDelay int) string {
		return fmt.Sprintf(`{"politeness": {"delay_ms": %d, "embed_delay_ms": %d, "connections": 1, "robots": "obey"}}`, delay, embedDelay)
	}
	path := tenant.submit(`{"seeds": ["http://a.test/100000/1"]}`)
	tenant.want(200, "GET "+path, "").has(t, shown(1000, 100))
	tenant.want(200, "PATCH "+path, `{"politeness": {"delay_ms": 2000}}`).has(t, shown(2000, 2000))
	tenant.want(200, "PATCH "+path, `{"politeness": {"embed_delay_ms": 200}}`).has(t, shown(2000, 200))
	tenant.want(200, "PATCH "+path, `{"politeness": {"connections": 1}}`).has(t, shown(2000, 200))
	for _, refused := range []string{`{"embed_delay_ms": 99}`, `{"embed_delay_ms": 2001}`, `{"delay_ms": 500, "embed_delay_ms": 501}`} {
		tenant.want(422, "PATCH "+path, `{"politeness": `+refused+`}`)
		tenant.want(422, "POST /v1/crawls", `{"seeds": ["http://a.test/"], "politeness": `+refused+`}`)
		tenant.want(422, "POST /v1/schedules", `{"cron": "0 0 1 1 *", "crawl": {"seeds": ["http://a.test/"], "politeness": `+refused+`}}`)
	}
	operator.want(200, "PATCH /v1/tenants/gentle", `{"min_delay_ms": 300}`)
	tenant.want(200, "GET "+path, "").has(t, shown(2000, 300))
}

func TestOldTokensStopWorking(t *testing.T) {
	cluster, operator := start(t)
	old := operator.as(cluster.Tenant(t, "a"))
	fresh := operator.as(operator.want(200, "POST /v1/tenants/a/token", "").json["token"])
	old.want(401, "GET /v1/me", "")
	fresh.want(200, "GET /v1/me", "")
	operator.want(204, "DELETE /v1/tenants/a/token", "")
	fresh.want(401, "GET /v1/me", "")
	operator.want(200, "GET /v1/tenants/a", "").has(t, `{"revoked": true}`)
}

// Its page would lack the crawls that only the store has.
func TestACursorThatNoPageGaveIsRefused(t *testing.T) {
	_, operator := start(t)
	id := strings.TrimPrefix(operator.submit(endless), "/v1/crawls/")
	operator.want(200, "GET /v1/crawls?cursor="+id, "")
	for _, cursor := range []string{"null", id[:9], id + "0", id + "%0A", strings.Repeat("Z", len(id))} {
		operator.want(422, "GET /v1/crawls?cursor="+cursor, "")
	}
}

func TestPagesListEveryCrawlOnce(t *testing.T) {
	_, operator := start(t)
	var want, got []string
	for range 7 {
		want = append(want, operator.submit(endless))
	}
	operator.want(200, "POST "+operator.submit(endless)+"/cancel", "").has(t, `{"state": "cancelled"}`)
	for cursor := any(""); cursor != nil; {
		page := operator.want(200, fmt.Sprint("GET /v1/crawls?state=running&limit=3&cursor=", cursor), "").json
		for _, c := range page["crawls"].([]any) {
			got = append(got, fmt.Sprint("/v1/crawls/", c.(map[string]any)["id"]))
		}
		cursor = page["next"]
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		t.Errorf("listed %v, want %v", got, want)
	}
}

func TestHostsAreSpeltAsInURLs(t *testing.T) {
	_, operator := start(t)
	operator.want(200, "PUT /v1/hosts/B%C3%BCcher.TEST", `{"delay_ms": 0, "connections": 2}`)
	operator.want(200, "GET /v1/hosts", "").has(t, `{"hosts": [{"host": "xn--bcher-kva.test", "delay_ms": 0, "connections": 2}]}`)
	operator.want(422, "PUT /v1/hosts/a.test:8080", `{"delay_ms": 0, "connections": 2}`)
	operator.want(204, "DELETE /v1/hosts/xn--bcher-kva.test", "")
	operator.want(404, "GET /v1/hosts/xn--bcher-kva.test", "")
	operator.want(200, "PUT /v1/hosts/a.test.", `{"delay_ms": 0, "connections": 2}`)
	operator.want(200, "GET /v1/hosts/a.test", "").has(t, `{"host": "a.test", "connections": 2}`)
	operator.want(204, "DELETE /v1/hosts/a.test.", "")
	operator.want(404, "GET /v1/hosts/a.test", "")
}

func TestDownloadResumesTheVersionThatItBegan(t *testing.T) {
	cluster, operator := start(t)
	path := operator.submit(`{"seeds": ["http://a.test/40/1"], "politeness": {"delay_ms": 3600000}}`)
	early := operator.want(200, "GET "+path+"/warc", "")
	operator.want(200, "PATCH "+path, `{"politeness": {"delay_ms": 0}}`)
	cluster.Await(t, filepath.Base(path))

	whole := operator.want(200, "GET "+path+"/warc", "").raw
	if pages := localtest.Pages(t, whole); pages != 40 || !bytes.HasPrefix(whole, early.raw) {
		t.Fatalf("%d pages, want 40 and the earlier download at their start", pages)
	}
	if rest := operator.want(206, "GET "+path+"/warc", "", "Range", "bytes=100-").raw; !bytes.Equal(rest, whole[100:]) {
		t.Error("a range differs from the whole")
	}
	if rest := operator.want(206, "GET "+path+"/warc", "", "Range", "bytes=100-", "If-Range", early.Header.Get("ETag")).raw; !bytes.Equal(rest, early.raw[100:]) {
		t.Errorf("resuming the earlier version gave %d bytes, want its last %d", len(rest), len(early.raw)-100)
	}
	operator.want(416, "GET "+path+"/warc", "", "Range", fmt.Sprintf("bytes=%d-", len(whole)))

	operator.want(204, "DELETE "+path, "")
	operator.want(404, "GET "+path+"/warc", "")
}

func TestDamagedArchiveNeverLooksWhole(t *testing.T) {
	cluster, operator := start(t)
	path := operator.submit(`{"seeds": ["http://a.test/100000/1"], "politeness": {"delay_ms": 10}}`)
	localtest.Eventually(t, "pages are saved", func() bool {
		return operator.want(200, "GET "+path, "").json["progress"].(map[string]any)["saved"].(float64) > 5
	})
	// No sound copy may be made behind the test's back. A running crawl is repacked from its holder's
	// memory, and one that has stopped is sealed at once, unless a file lies where the folder for that should.
	if err := os.WriteFile(filepath.Join(cluster.Dir, "store", "warc"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	operator.want(200, "POST "+path+"/suspend", "")
	damaged := 0
	err := filepath.WalkDir(filepath.Join(cluster.Dir, "store", "data"), func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(name)
		if at := bytes.LastIndex(data, []byte("\x1f\x8b\x08\x00")); err == nil && at >= 0 {
			data[at] ^= 0xff // within a record, so the log that lists the records still reads
			damaged++
			return os.WriteFile(name, data, 0o600)
		}
		return nil
	})
	if err != nil || damaged == 0 {
		t.Fatalf("damaged %d objects: %v", damaged, err)
	}
	if a := operator.fetch(path + "/warc"); a.json["type"] != damagedType || !operator.warnsOfDamage(path) {
		t.Errorf("the download ended with status %d and %d bytes, or left no warning", a.StatusCode, len(a.raw))
	}
}

func TestDownloadLinkOpensOneArchiveAndNothingElse(t *testing.T) {
	cluster, operator := start(t)
	owner, stranger := operator.as(cluster.Tenant(t, "owner")), operator.as("")
	path, other := owner.submit(endless), owner.submit(endless)
	link := owner.want(200, "POST "+path+"/download-link", "").json["url"].(string)
	_, signature, _ := strings.Cut(link, "?")

	if a := stranger.want(200, "GET "+link, ""); !strings.HasPrefix(a.Header.Get("Content-Disposition"), "attachment") {
		t.Errorf("a browser might show the archive: %v", a.Header)
	}
	stranger.want(401, "GET "+link+"x", "")
	stranger.want(401, "GET "+other+"/warc?"+signature, "")
	stranger.want(401, "GET "+path+"?"+signature, "")
	stranger.want(401, "POST "+path+"/download-link?"+signature, "")
}
