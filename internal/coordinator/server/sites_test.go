package server_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

const (
	allSites = "/v1/collections/news/sites"
	// leapDay is a frequency at which no test sees a run.
	leapDay = "0 3 29 2 *"
)

func startWithCollection(t *testing.T) (cluster *localtest.Cluster, operator, owner user) {
	cluster, operator = start(t)
	owner = operator.as(cluster.Tenant(t, "owner"))
	owner.want(201, "POST /v1/collections", `{"name": "news"}`)
	return cluster, operator, owner
}

// members returns the objects of one of an answer's lists.
func (a answer) members(list string) (all []answer) {
	for _, member := range a.json[list].([]any) {
		all = append(all, answer{json: member.(map[string]any)})
	}
	return all
}

func (u user) siteAt(seed string) answer {
	u.t.Helper()
	found := u.want(200, "GET "+allSites+"?url="+url.QueryEscape(seed), "").members("sites")
	if len(found) != 1 {
		u.t.Fatalf("%d sites have the URL %s", len(found), seed)
	}
	return found[0]
}

func (a answer) sitePath() string { return allSites + "/" + a.json["id"].(string) }

func TestATableChangesOnlyWhatDiffers(t *testing.T) {
	_, _, owner := startWithCollection(t)
	const table = "Seed URL,Title,Seed Type,Frequency,Group\nhttp://www.b.test/news/,Bee,Standard,One-Time,x\nhttp://a.test/,=Ay,One Page,One-Time,x\nhttp://c.test/,,,,\n"
	owner.want(200, "PUT "+allSites+"?preview=true", table).has(t, `{"preview": true, "added": 3}`)
	for _, query := range []string{"?preview=", "?preview", "?others="} {
		owner.want(422, "PUT "+allSites+query, table)
	}
	owner.want(200, "GET "+allSites, "").has(t, `{"sites": [], "total": 0, "next": null}`)
	owner.want(200, "PUT "+allSites, table).has(t, `{"preview": false, "added": 3, "notes": ["These columns mean nothing here, and were passed over: \"Group\"."]}`)
	bee := owner.siteAt("http://www.b.test/news/")
	owner.want(200, "PATCH "+bee.sitePath(), `{"limits": {"max_pages_per_host": 7}, "metadata": {"title": "Bee", "subject": ["x", "y"]}}`)
	owner.want(200, "PUT "+allSites, table).has(t, `{"added": 0, "changed": 0, "removed": 0, "unchanged": 3, "changes": []}`)

	exported := owner.want(200, "GET "+allSites, "", "Accept", "text/csv")
	if text := string(exported.raw); !strings.Contains(text, "http://a.test/,'=Ay,page,never") || !strings.HasPrefix(exported.Header.Get("Content-Type"), "text/csv") {
		t.Errorf("the export is %s", text)
	}
	owner.want(200, "PUT "+allSites, string(exported.raw)).has(t, `{"changed": 0, "unchanged": 3}`)

	if detail := owner.want(422, "PUT "+allSites, "url,exclude\nhttp://d.test/,\nhttp://e.test/,*.pdf\n").json["detail"].(string); !strings.Contains(detail, "line 3: exclude") {
		t.Errorf("the refusal says %s", detail)
	}
	const part = "URL;TITLE\nhttp://www.b.test/news/;Wasp\nhttp://d.test/;Dee\n"
	owner.want(200, "PUT "+allSites+"?others=keep", part).has(t, `{"added": 1, "changed": 1, "removed": 0}`)
	owner.want(200, "GET "+bee.sitePath(), "").has(t, `{"metadata": {"title": "Wasp", "subject": ["x", "y"]}}`)
	if limits := owner.siteAt("http://www.b.test/news/").json["limits"].(map[string]any); limits["max_pages_per_host"] != 7.0 {
		t.Errorf("a table without that column has left the limits %v", limits)
	}

	var listed []string
	for cursor, more := "", true; more; {
		page := owner.want(200, "GET "+allSites+"?limit=3&cursor="+url.QueryEscape(cursor), "")
		for _, s := range page.members("sites") {
			listed = append(listed, s.json["url"].(string))
		}
		cursor, more = page.json["next"].(string)
	}
	if want := []string{"http://a.test/", "http://www.b.test/news/", "http://c.test/", "http://d.test/"}; !slices.Equal(listed, want) {
		t.Errorf("the list has %v", listed)
	}
	for words, want := range map[string]int{"WASP+news": 1, "title": 0, "test": 4} {
		if found := owner.want(200, "GET "+allSites+"?q="+words, "").members("sites"); len(found) != want {
			t.Errorf("%s finds %d sites", words, len(found))
		}
	}
	owner.want(200, "PUT "+allSites, part).has(t, `{"removed": 2, "unchanged": 2}`)
	owner.want(200, "GET "+allSites, "").has(t, `{"total": 2}`)
}

func TestASiteIsCrawledInItsOwnScopeAndItsCapturesOutliveIt(t *testing.T) {
	_, _, owner := startWithCollection(t)
	owner.want(200, "PUT "+allSites, "Seed URL,Type,Title\nhttp://one.test/9/1,One Page,Alone\nhttp://two.test/3/1,host,\n")
	for seed, pages := range map[string]int{"http://one.test/9/1": 1, "http://two.test/3/1": 3} {
		path := owner.siteAt(seed).sitePath()
		owner.want(200, "PATCH "+path, `{"politeness": {"delay_ms": 0}}`)
		made := owner.want(201, "POST "+path+"/crawl", "")
		made.has(t, `{"collection": "news"}`)
		localtest.Eventually(t, "the site's crawl has finished", func() bool { return owner.want(200, "GET "+path, "").json["state"] == "finished" })
		owner.want(200, "GET "+path, "").has(t, fmt.Sprintf(`{"last_crawl": %q, "last_good_crawl": %[1]q, "pages": %d, "schedule": null, "next_run_at": null}`, made.json["id"], pages))
		owner.want(204, "DELETE "+path, "")
		owner.want(404, "GET "+path, "")
		owner.want(404, "POST "+path+"/crawl", "")
		localtest.Eventually(t, "the capture is found", func() bool {
			return strings.Contains(string(owner.want(200, "GET /v1/collections/news/cdx?url="+seed, "").raw), seed)
		})
	}
}

func TestSitesAreTheirTenantsAloneAndOnlyAnAdminPublishesThem(t *testing.T) {
	cluster, operator, owner := startWithCollection(t)
	neighbour := operator.as(cluster.Tenant(t, "neighbour"))
	neighbour.want(201, "POST /v1/collections", `{"name": "news"}`)
	curator, _ := owner.named("Student", "curator")
	path := curator.want(201, "POST "+allSites, `{"url": "http://a.test/", "every": "`+leapDay+`"}`).Header.Get("Location")
	changes := map[string]string{"PATCH " + path: "{}", "DELETE " + path: "", "POST " + path + "/crawl": ""}
	neighbour.want(404, "GET "+path, "")
	neighbour.want(404, "GET "+allSites+"?tenant=owner", "")
	neighbour.want(404, "PUT "+allSites+"?tenant=owner", "url\nhttp://b.test/")
	for call, body := range changes {
		neighbour.want(404, call, body)
	}
	operator.want(200, "GET "+path+"?tenant=owner", "")
	curator.want(403, "DELETE "+path, "")
	curator.want(403, "PUT "+allSites, "url\nhttp://b.test/")
	curator.want(200, "PUT "+allSites, "url,title\nhttp://a.test/,Ay").has(t, `{"changed": 1}`)

	owner.want(200, "PATCH /v1/collections/news", `{"access": "public"}`)
	changes["POST "+allSites], changes["PUT "+allSites+"?others=keep"] = `{"url": "http://b.test/"}`, "url\nhttp://b.test/"
	changes["POST /v1/schedules/"+owner.siteAt("http://a.test/").json["schedule"].(string)+"/run"] = ""
	for call, body := range changes {
		curator.want(403, call, body)
	}
	curator.want(200, "PUT "+allSites+"?preview=true", "url\nhttp://b.test/").has(t, `{"added": 1, "removed": 1}`)
}

func TestBadSiteNamesItsField(t *testing.T) {
	_, operator, owner := startWithCollection(t)
	operator.want(200, "PATCH /v1/tenants/owner", `{"may_ignore_robots": false, "min_delay_ms": 2000}`)
	for body, blames := range map[string]string{
		`"url": "ftp://a.test/"`:                                        "body.url",
		`"url": "http://me:hush@a.test/"`:                               "body.url",
		`"url": "a.test", "every": "fortnightly"`:                       "body.every",
		`"url": "a.test", "every": "0 0 31 4 *"`:                        "body.every",
		`"url": "a.test", "metadata": {"colour": "red"}`:                "body.metadata",
		`"url": "a.test", "scope": {"exclude": ["("]}`:                  "body.scope.exclude[0]",
		`"url": "a.test", "politeness": {"robots": "ignore"}`:           "body.politeness.robots",
		`"url": "a.test", "watch": {"within": "main", "ignore": ["("]}`: "body.watch",
	} {
		if detail := owner.want(422, "POST "+allSites, "{"+body+"}").json["detail"].(string); !strings.Contains(detail, blames) || strings.Contains(detail, "hush") {
			t.Errorf("%s: %s", body, detail)
		}
	}
	if shown := owner.want(201, "POST "+allSites, `{"url": "a.test"}`).json["politeness"].(map[string]any); shown["delay_ms"] != 2000.0 {
		t.Errorf("its politeness is shown as %v", shown)
	}
	owner.want(409, "POST "+allSites, `{"url": "A.test/"}`)
	other := owner.want(201, "POST "+allSites, `{"url": "b.test", "metadata": {"title": "B"}}`).Header.Get("Location")
	owner.want(409, "PATCH "+other, `{"url": "a.test"}`)
	owner.want(409, "PATCH "+other, `{"metadata": {}, "metadata_was": {"title": "A"}}`)
	owner.want(200, "GET "+allSites, "").has(t, `{"total": 2}`)
}

func TestASitesWatchIsItsCollectionsRuleForItsPages(t *testing.T) {
	_, _, owner := startWithCollection(t)
	made := owner.want(201, "POST "+allSites, `{"url": "http://a.test/news/index.html", "scope": {"kind": "prefix"}, "watch": {"within": "main"}}`)
	made.has(t, `{"watch": {"within": "main"}}`)
	owner.want(200, "GET /v1/collections/news", "").has(t, `{"watch": {"sites": [{"site": "http://a.test/news/", "within": "main"}]}}`)
	owner.want(200, "PATCH "+made.sitePath(), `{"url": "http://www.b.test/"}`).has(t, `{"watch": {"within": "main"}}`)
	owner.want(200, "PATCH "+made.sitePath(), `{"watch": {}}`).has(t, `{"watch": {}}`)
	owner.want(200, "GET /v1/collections/news", "").has(t, `{"watch": {"sites": [{"site": "http://a.test/news/", "within": "main"}]}}`)
}

func TestNoChangeOfASiteLosesARule(t *testing.T) {
	_, _, owner := startWithCollection(t)
	front := owner.want(201, "POST "+allSites, `{"url": "http://a.test/", "watch": {"within": "main", "ignore": ["one"]}}`).sitePath()
	wantRule := func(path, rule string) {
		t.Helper()
		owner.want(200, "GET "+path, "").has(t, `{"watch": `+rule+`}`)
	}
	owner.want(409, "PATCH "+front, `{"watch": {"ignore": ["late"]}, "watch_was": {}}`)
	owner.want(409, "POST "+allSites, `{"url": "http://a.test/other", "watch": {"within": "article"}}`)
	owner.want(201, "POST "+allSites, `{"url": "http://a.test/empty", "watch": {}}`)
	owner.want(201, "POST "+allSites, `{"url": "http://a.test/news", "watch": {"ignore": ["two"]}}`)
	moved := owner.want(201, "POST "+allSites, `{"url": "http://b.test/"}`).sitePath()
	owner.want(200, "PATCH "+moved, `{"url": "http://a.test/moved", "watch": {"ignore": ["three"]}, "watch_was": {}}`)
	wantRule(front, `{"within": "main", "ignore": ["one", "two", "three"]}`)

	page := owner.want(201, "POST "+allSites, `{"url": "http://c.test/", "scope": {"kind": "page"}, "watch": {"within": "h1"}}`).sitePath()
	wantRule(owner.want(201, "POST "+allSites, `{"url": "http://c.test/all"}`).sitePath(), `{}`)
	owner.want(200, "PUT "+allSites+"?others=keep", "url,scope\nhttp://c.test/,host\n").has(t, `{"changed": 1}`)
	wantRule(page, `{"within": "h1"}`)
}

func TestTheSchedulesOfSitesCanOnlyBePausedAndGoWithTheirCollection(t *testing.T) {
	_, _, owner := startWithCollection(t)
	owner.want(200, "PUT "+allSites, strings.ReplaceAll("url,scope,every\nhttp://a.test/,page,@\nhttp://b.test/,page,@\nhttp://c.test/,host,@\nhttp://d.test/,host,\n", "@", leapDay))
	if listed := owner.want(200, "GET /v1/schedules", "").members("schedules"); len(listed) != 2 {
		t.Fatalf("the schedules are %v", listed)
	}
	pages, own := "/v1/schedules/"+owner.siteAt("http://a.test/").json["schedule"].(string), owner.siteAt("http://c.test/")
	owner.want(200, "GET "+pages, "").has(t, `{"site": "pages", "seed_count": 2, "cron": "`+leapDay+`"}`)
	schedule := "/v1/schedules/" + own.json["schedule"].(string)
	owner.want(409, "PATCH "+schedule, `{"cron": "@daily"}`)
	owner.want(409, "PATCH "+schedule, `{"crawl": {"weight": 1}}`)
	owner.want(409, "DELETE "+schedule, "")
	owner.want(200, "PATCH "+schedule, `{"paused": true}`)
	owner.want(200, "GET "+own.sitePath(), "").has(t, `{"paused": true, "next_run_at": null}`)
	owner.want(200, "PATCH "+own.sitePath(), `{"paused": false}`).has(t, fmt.Sprintf(`{"next_run_at": %q}`, own.json["next_run_at"]))
	owner.want(200, "PATCH "+pages, `{"paused": true}`)
	page := owner.siteAt("http://b.test/")
	page.has(t, `{"paused": true, "next_run_at": null}`)
	owner.want(409, "PATCH "+page.sitePath(), `{"paused": false}`)
	owner.want(200, "PATCH "+pages, `{"paused": false}`)
	owner.want(200, "PATCH "+page.sitePath(), `{"paused": false}`).has(t, `{"paused": false}`)

	owner.want(204, "DELETE /v1/collections/news", "")
	owner.want(201, "POST /v1/collections", `{"name": "news"}`)
	owner.want(200, "GET /v1/schedules", "").has(t, `{"schedules": []}`)
	owner.want(200, "GET "+allSites, "").has(t, `{"sites": []}`)
	owner.want(404, "POST "+schedule+"/run", "")
}
