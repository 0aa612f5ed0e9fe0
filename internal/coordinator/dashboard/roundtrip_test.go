package dashboard_test

// With every setting in use, sending back what was read changes nothing, whether a form does it or a program.

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// No value is the default, and no number is round in the unit of its field.
const (
	everyElement = `{"description": "Two\r\nlines ", "subject": ["a\nb", " c"], "creator": "Ann", "rights": "CC0", "title": "T", "contributor": "B", "publisher": "P",
		"coverage": "C", "date": "2001", "language": "de", "type": "t", "format": "f", "identifier": "i", "source": "s", "relation": "r"}`
	everySetting = `{"name": " Gazette", "seeds": ["http://ann:hunter2hunter2@a.test/100000/1", "b.test/100000/1#/news"], "weight": 3,
		"scope": {"kind": "prefix", "include": ["^x ", "a\\.b"], "exclude": ["(?i)y$", "z"], "max_depth": 70, "embeds": false, "skip_traps": false, "try_sitemap": true, "www": "apart", "linked_files": "in_scope"},
		"limits": {"max_pages": 5001, "max_frontier": 5002, "max_slots": 7, "fetch_timeout_ms": 12345, "max_body_bytes": 1000001, "host_patience_s": 1001, "embed_wait_s": 0,
			"max_bytes": 1000000007, "max_seconds": 100003, "max_pages_per_host": 5003, "max_bytes_per_host": 100000007, "max_pages_per_domain": 5004, "max_linked_files": 77, "max_bytes_per_domain": 200000007},
		"politeness": {"delay_ms": 60001, "embed_delay_ms": 7, "connections": 2, "robots": "links", "nofollow": "ignore"},
		"render": "off", "posts": "all", "clicks": "none", "ads": "none", "cookies": "all", "user_agent": "Ours/1.0", "headers": {"X-Key": "0123456789abcdef"},
		"session": {"cookies": [{"name": "sid", "value": "fedcba9876543210", "domain": "a.test", "path": "/"}, {"name": "theme", "value": "dark", "domain": "a.test", "path": "/"}]}, "verify_tls": false, "keep_alive": false,
		"only_new": {"pages_s": 0, "embeds_s": null}, "collection": "news", "metadata": ` + everyElement + `, "dedup_against": "collection"}`
)

type object = map[string]any

// A resource is something that a PATCH of some type can change.
type resource struct {
	path  string
	patch reflect.Type
}

type furnished struct {
	*testing.T
	*localtest.Cluster
	crawl, schedule resource
	all             []resource
}

func furnish(t *testing.T, cluster *localtest.Cluster) *furnished {
	f := &furnished{T: t, Cluster: cluster}
	create := func(call, key, body string, request, patch any) resource {
		var sent object
		if err := json.Unmarshal([]byte(body), &sent); err != nil {
			t.Fatal(err)
		}
		fieldsOf(reflect.TypeOf(request), sent, func(name string) {
			if name != "seed_list" && name != "keep_embed_delay" { // The first excludes seeds and secrets, and the second is no setting.
				t.Errorf("%s does not use %s", call, name)
			}
		})
		r := resource{strings.Fields(call)[1], reflect.TypeOf(patch)}
		if made := f.call(call, sent); key != "" {
			r.path += "/" + made[key].(string)
		}
		f.all = append(f.all, r)
		return r
	}
	create("POST /v1/tenants", "name", `{"name": "library", "max_running": 0, "max_queued": 9, "max_weight": 8, "total_weight": null, "max_bytes": 500,
		"min_delay_ms": 5, "max_connections": 4, "may_ignore_robots": false, "may_send_changes": true}`, api.TenantRequest{}, api.TenantPatch{})
	create("PUT /v1/hosts/big.test", "", `{"delay_ms": 0, "connections": 100, "widen": true}`, api.HostRequest{}, api.HostPatch{})
	create("POST /v1/collections", "name", `{"name": "news", "title": "News ", "access": "unlisted", "search": "always", "metadata_was": {}, "watch_was": {"within": "", "ignore": [], "sites": []},
		"watch": {"within": "main", "ignore": [" ^a "], "sites": [{"site": "a.test", "within": "p", "ignore": ["b"]}]}, "metadata": `+everyElement+`}`,
		api.CollectionRequest{}, api.CollectionPatch{})
	f.schedule = create("POST /v1/schedules", "id", `{"cron": "30 14 * * 1", "timezone": "Asia/Kathmandu", "dedup": true, "paused": true, "keep_days": 0.25, "crawl": `+everySetting+`}`,
		api.ScheduleRequest{}, api.SchedulePatch{})
	f.crawl = create("POST /v1/crawls", "id", everySetting, api.CrawlRequest{}, api.CrawlPatch{})
	return f
}

func (f *furnished) call(call string, body any) (answer object) {
	f.Helper()
	method, path, _ := strings.Cut(call, " ")
	var text []byte
	if body != nil {
		text = must(json.Marshal(body))
	}
	request := must(http.NewRequestWithContext(f.Context(), method, f.URL+path, bytes.NewReader(text)))
	request.Header.Set("Authorization", "Bearer "+f.Token)
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	if text = must(io.ReadAll(response.Body)); response.StatusCode/100 != 2 || json.Unmarshal(text, &answer) != nil {
		f.Fatalf("%s: %d %s", call, response.StatusCode, text)
	}
	return answer
}

// fieldsOf returns those members of a value that a type has, at every depth, and reports those that it lacks.
func fieldsOf(kind reflect.Type, value any, lacks func(name string)) any {
	if kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	members, isObject := value.(object)
	if !isObject || kind.Kind() != reflect.Struct {
		return value
	} else if inner, isNullable := kind.FieldByName("Value"); isNullable {
		return fieldsOf(inner.Type, value, lacks)
	}
	known := object{}
	for _, field := range reflect.VisibleFields(kind) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if member, has := members[name]; has {
			known[name] = fieldsOf(field.Type, member, lacks)
		} else if name != "" {
			lacks(name)
		}
	}
	return known
}

func (f *furnished) read(r resource) any {
	if strings.HasPrefix(r.path, "/v1/hosts/") {
		return fieldsOf(r.patch, f.call("GET /v1/hosts", nil)["hosts"].([]any)[0], func(string) {})
	}
	return fieldsOf(r.patch, f.call("GET "+r.path, nil), func(string) {})
}

func (f *furnished) settingsOf(crawlPath string) any {
	return f.read(resource{crawlPath, reflect.TypeFor[api.CrawlRequest]()})
}

func (f *furnished) wantSame(what string, got, want any) {
	f.Helper()
	if !reflect.DeepEqual(got, want) {
		f.Errorf("%s gives\n%s\nin place of\n%s", what, must(json.Marshal(got)), must(json.Marshal(want)))
	}
}

func (f *furnished) changesNothing(what string, action func()) {
	f.Helper()
	readAll := func() (all []any) {
		for _, r := range f.all {
			all = append(all, f.read(r))
		}
		return append(all, f.settingsOf(f.crawl.path))
	}
	before := readAll()
	action()
	for i, after := range readAll() {
		f.wantSame(what, after, before[i])
	}
}

// withoutSecrets leaves out what stands for a crawl's secrets. The API refuses to take that for them.
func withoutSecrets(shown any) object {
	members := shown.(object)
	if crawl, has := members["crawl"]; has {
		withoutSecrets(crawl)
	}
	delete(members, "headers")
	delete(members, "session")
	return members
}

func TestPatchingEachResourceWithWhatWasReadChangesNothing(t *testing.T) {
	f := furnish(t, localtest.Start(t))
	patch := func(r resource, body object) {
		f.changesNothing(r.path+" with "+string(must(json.Marshal(body))), func() { f.call("PATCH "+r.path, body) })
	}
	for _, r := range f.all {
		whole := withoutSecrets(f.read(r))
		patch(r, object{})
		patch(r, whole)
		for name, value := range whole {
			patch(r, object{name: value})
		}
	}
	// Alone, a dedup of false would remove dedup_against.
	f.call("PATCH "+f.schedule.path, object{"dedup": false, "crawl": object{"dedup_against": "collection"}})
	patch(f.schedule, withoutSecrets(f.read(f.schedule)))
}

func TestSavingEachFormAsItOpensChangesNothing(t *testing.T) {
	cluster, b := open(t)
	f := furnish(t, cluster)
	b.signIn(cluster.Token)
	for _, way := range []string{"Tenants>Limits", "Hosts>Change", "Collections>News >Change", "Schedules> Gazette>Change", "Crawls> Gazette>Change settings", "Describe…"} {
		f.changesNothing(way, func() {
			for label := range strings.SplitSeq(way, ">") {
				b.press(label)
			}
			b.save()
		})
	}
}

func TestCrawlingAgainAndSchedulingKeepEverySettingButTheSecrets(t *testing.T) {
	cluster, b := open(t)
	f := furnish(t, cluster)
	want := withoutSecrets(f.settingsOf(f.crawl.path))
	f.call("POST "+f.crawl.path+"/cancel", nil)
	made := func(kind string, labels ...string) (path string) {
		b.js(`location.hash = %q`, strings.TrimPrefix(f.crawl.path, "/v1"))
		for _, label := range labels {
			b.press(label)
		}
		localtest.Eventually(t, "the new one is shown", func() bool {
			path = "/v1" + b.js(`location.hash.slice(1)`)
			return strings.HasPrefix(path, kind) && path != f.crawl.path
		})
		return path
	}
	b.signIn(cluster.Token)
	f.wantSame("crawling again", f.settingsOf(made("/v1/crawls/", "Crawl again…", "Start crawl")), want)
	f.wantSame("scheduling", f.read(resource{made("/v1/schedules/", "Schedule", "Make schedule"), f.schedule.patch}).(object)["crawl"], want)
}

func TestAScheduleKeepsItsBaseInAnotherCollection(t *testing.T) {
	cluster, b := open(t)
	base := cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 1))).ID
	must(cluster.Operator.CreateCollection(t.Context(), api.CollectionRequest{Name: "news"}))
	s := must(cluster.Operator.CreateSchedule(t.Context(), api.ScheduleRequest{
		Cron: "@weekly", Paused: true, Crawl: api.CrawlRequest{Name: new("Gazette"), Seeds: []string{"a.test"}, DedupAgainst: base},
	}))
	b.signIn(cluster.Token)
	for _, label := range []string{"Schedules", "Gazette", "Change", "Seeds and settings"} {
		b.press(label)
	}
	b.choose("Collection", "news")
	b.save()
	if s = must(cluster.Operator.Schedule(t.Context(), s.ID)); s.Crawl.Collection != "news" || s.Crawl.DedupAgainst != base {
		t.Errorf("its runs go to %q, and are compared with %q", s.Crawl.Collection, s.Crawl.DedupAgainst)
	}
}
