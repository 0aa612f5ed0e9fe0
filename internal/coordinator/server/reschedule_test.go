package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAChangeOfAScheduleLeavesWhatItDoesNotName(t *testing.T) {
	cluster, operator := start(t)
	owner := operator.as(cluster.Tenant(t, "owner"))
	curator := owner.as(owner.want(201, "POST /v1/tokens", `{"name": "c", "role": "curator"}`).json["token"])
	owner.want(201, "POST /v1/collections", `{"name": "news"}`)
	patch := "PATCH " + owner.want(201, "POST /v1/schedules",
		`{"cron": "0 3 29 2 *", "keep_days": null, "crawl": {"seeds": ["http://a.test/"], "name": "A", "headers": {"X-Key": "hush"}}}`).Header.Get("Location")
	crawlOf := func(a answer) answer { return answer{json: a.json["crawl"].(map[string]any), raw: a.raw} }

	curator.want(200, patch, `{"paused": true}`, "Idempotency-Key", "k").has(t, `{"paused": true, "next_run_at": null, "keep_days": null}`)
	if next := owner.want(200, patch, `{"paused": false, "cron": "0 4 29 2 *"}`).json["next_run_at"].(string); !strings.HasSuffix(next, "-02-29T04:00:00Z") {
		t.Errorf("the next run is at %s", next)
	}
	curator.want(200, patch, `{"paused": true}`, "Idempotency-Key", "k").has(t, `{"paused": false}`)
	changed := curator.want(200, patch, `{"dedup": true, "crawl": {"seeds": ["http://a.test/b"], "collection": "news", "only_new": {"pages_s": 5}}}`)
	crawlOf(changed).has(t, `{"name": "A", "seeds": ["http://a.test/b"], "dedup_against": "collection", "only_new": {"pages_s": 5, "embeds_s": 86400}}`)
	if text := string(changed.raw); !strings.Contains(text, "X-Key") || strings.Contains(text, "hush") {
		t.Errorf("the headers are shown as in %s", text)
	}
	for body, blames := range map[string]string{
		`{"cron": "often"}`:                                   "body.cron",
		`{"keep_days": 0}`:                                    "body.keep_days",
		`{"crawl": {"collection": "none"}}`:                   "body.crawl.collection",
		`{"crawl": {"only_new": {"pages_s": -1}}}`:            "body.crawl.only_new.pages_s",
		`{"crawl": {"only_new": {"pages": 1}}}`:               "body.crawl.only_new.pages",
		`{"crawl": {"scope": {"exclude": ["("]}}}`:            "body.crawl.scope.exclude",
		`{"crawl": {"verify_tls": false}}`:                    "again",
		`{"paused": true, "crawl": {"seeds": ["b.example"]}}`: "again",
	} {
		if detail := owner.want(422, patch, body).json["detail"].(string); !strings.Contains(detail, blames) {
			t.Errorf("%s: %s", body, detail)
		}
	}
	moved := owner.want(200, patch, `{"dedup": false, "crawl": {"seeds": ["http://b.test/"], "headers": {}, "only_new": null}}`)
	moved.has(t, `{"paused": false}`)
	for _, gone := range []string{"X-Key", "only_new", "dedup_against"} {
		if strings.Contains(string(moved.raw), gone) {
			t.Errorf("%s is still in %s", gone, moved.raw)
		}
	}
	if a := owner.want(200, patch, `{"crawl": {"seeds": ["http://me:hush@b.test/"]}}`); strings.Contains(string(a.raw), "hush") {
		t.Errorf("a seed's password is shown in %s", a.raw)
	}
	owner.want(422, "POST /v1/crawls", `{"seeds": ["http://a.test/"], "only_new": {}}`)
	many := strings.Repeat(`"http://c.test/", `, 1500)
	owner.want(200, patch, `{"crawl": {"headers": {}, "seeds": [`+many+`"http://d.test/"]}}`)
	crawlOf(owner.want(200, patch, `{"crawl": {"weight": 2}}`)).has(t, `{"seeds": ["http://c.test/"], "weight": 2}`)
	owner.want(422, patch, `{"crawl": {"session": {"cookies": [{"name": "sid", "value": "hush", "domain": "c.test", "path": "/"}]}}}`)
	for _, was := range []string{`{"seeds": ["http://a.test/"]}`, `{"include": ["a"]}`, `{"exclude": ["a"]}`, `{"metadata": {"title": "a"}}`} {
		owner.want(409, patch, `{"crawl": {"weight": 3}, "crawl_was": `+was+`}`)
	}
	if a := owner.want(200, patch, `{"crawl": {"collection": null}, "crawl_was": {"seeds": ["http://c.test/"], "exclude": [], "metadata": {}}}`); strings.Contains(string(a.raw), `"news"`) {
		t.Errorf("it is still in its collection: %s", a.raw)
	}

	curator.want(403, patch, `{"keep_days": 1}`)
	curator.want(403, "POST /v1/schedules", `{"cron": "@yearly", "keep_days": 1, "crawl": {"seeds": ["http://a.test/"]}}`)
	owner.want(200, patch, `{"keep_days": 30}`).has(t, `{"keep_days": 30}`)
	curator.want(403, patch, `{"crawl": {"name": "B"}}`)
	owner.want(200, patch, `{"keep_days": null}`).has(t, `{"keep_days": null}`)
	operator.as(cluster.Tenant(t, "neighbour")).want(404, patch, `{"paused": true}`)
}

func TestMetadataThatHasChangedSinceItWasReadIsNotReplaced(t *testing.T) {
	_, operator := start(t)
	made := func(what, body string) string {
		return operator.want(201, "POST /v1/"+what, body).Header.Get("Location")
	}
	ended := made("crawls", `{"seeds": ["`+localtest.Seed("a.test", 100_000)+`"]}`)
	operator.want(200, "POST "+ended+"/cancel", "")
	for _, path := range []string{ended, made("collections", `{"name": "news"}`)} {
		operator.want(200, "PATCH "+path, `{"metadata": {"title": "A"}, "metadata_was": {}}`)
		operator.want(409, "PATCH "+path, `{"metadata": {"rights": "B"}, "metadata_was": {}}`)
		operator.want(200, "PATCH "+path, `{"metadata": {}, "metadata_was": {"title": ["A"]}}`)
	}
}

func TestAllSeedsOfAScheduleCanBeReadAndAreNotReplacedOnceTheyHaveChanged(t *testing.T) {
	cluster, operator := start(t)
	var seeds []string
	for i := range 9000 {
		seeds = append(seeds, fmt.Sprintf("http://a.test/a-page-with-a-long-name/%d", i))
	}
	body := func(seeds []string) string { return `{"seeds": ["` + strings.Join(seeds, `", "`) + `"]}` }
	made := operator.want(201, "POST /v1/schedules", `{"cron": "@quarterly", "crawl": `+body(seeds)+`}`)
	path, version := made.Header.Get("Location"), made.json["seeds_version"].(string)
	var read, cursors []string
	for cursor, more := "", true; more; cursors = append(cursors, cursor) {
		page := operator.want(200, "GET "+path+"/seeds?cursor="+cursor, "").json
		for _, seed := range page["seeds"].([]any) {
			read = append(read, seed.(string))
		}
		cursor, more = page["next"].(string)
	}
	if !slices.Equal(read, seeds) || len(cursors) < 2 {
		t.Fatalf("%d pages have %d seeds", len(cursors), len(read))
	}
	was := `, "crawl_was": {"seeds_version": "` + version + `"}}`
	operator.want(200, "PATCH "+path, `{"crawl": `+body(append(seeds, "b.test/"))+was).has(t, `{"seed_count": 9001}`)
	operator.want(409, "PATCH "+path, `{"crawl": `+body(append(seeds, "c.test/"))+was)
	operator.want(409, "GET "+path+"/seeds?cursor="+cursors[0], "")
	operator.want(422, "GET "+path+"/seeds?cursor=x", "")
	operator.want(409, "PATCH "+path, `{"cron": "@daily", "cron_was": "@weekly"}`)
	operator.as(cluster.Tenant(t, "neighbour")).want(404, "GET "+path+"/seeds", "")
}

func TestAScheduleShowsWhatLowerLimitsLeaveAndKeepsWhatWasAskedFor(t *testing.T) {
	cluster, operator := start(t)
	owner := operator.as(cluster.Tenant(t, "owner"))
	path := owner.want(201, "POST /v1/schedules",
		`{"cron": "0 3 29 2 *", "crawl": {"seeds": ["http://a.test/"], "politeness": {"delay_ms": 100, "embed_delay_ms": 50, "connections": 8, "robots": "ignore"}}}`).Header.Get("Location")
	shows := func(a answer, want string) {
		t.Helper()
		answer{json: a.json["crawl"].(map[string]any)["politeness"].(map[string]any), raw: a.raw}.has(t, want)
	}
	operator.want(200, "PATCH /v1/tenants/owner", `{"min_delay_ms": 3000, "max_connections": 2, "may_ignore_robots": false}`)
	const lowered = `{"delay_ms": 3000, "embed_delay_ms": 3000, "connections": 2, "robots": "obey"}`
	shows(owner.want(200, "GET "+path, ""), lowered)
	shows(owner.want(200, "PATCH "+path, `{"crawl": {"seeds": ["http://b.test/"]}}`), lowered)
	owner.want(422, "PATCH "+path, `{"crawl": {"politeness": {"connections": 8}}}`)
	operator.want(200, "PATCH /v1/tenants/owner", `{"min_delay_ms": null, "max_connections": 64, "may_ignore_robots": true}`)
	shows(owner.want(200, "GET "+path, ""), `{"delay_ms": 100, "embed_delay_ms": 50, "connections": 8, "robots": "ignore"}`)
	shows(owner.want(200, "PATCH "+path, `{"crawl": {"politeness": {"delay_ms": 900, "keep_embed_delay": true}}}`), `{"delay_ms": 900, "embed_delay_ms": 50}`)
	shows(owner.want(200, "PATCH "+path, `{"crawl": {"politeness": {"delay_ms": 20, "keep_embed_delay": true}}}`), `{"delay_ms": 20, "embed_delay_ms": 20}`)
	owner.want(422, "PATCH "+path, `{"crawl": {"politeness": {"embed_delay_ms": 21}}}`)
}

func TestATextThatReadsBothWaysNeedsItsFormat(t *testing.T) {
	_, operator := start(t)
	const text = "http://a.test/news,weekly\nhttp://a.test/sport,daily\n"
	running := operator.want(201, "POST /v1/crawls", `{"seeds": ["`+localtest.Seed("a.test", 100_000)+`"]}`).Header.Get("Location")
	for path, status := range map[string]int{"/v1/seed-lists/preview": 200, "/v1/seed-lists": 201, running + "/seeds": 200} {
		operator.want(422, "POST "+path, text)
		operator.want(422, "POST "+path+"?format=json", text)
		operator.want(status, "POST "+path+"?format=list", text)
		if a := operator.want(status, "POST "+path+"?format=table", text); !strings.Contains(string(a.raw), "column 2") {
			t.Errorf("%s answers %s", path, a.raw)
		}
	}
	operator.want(200, "POST /v1/seed-lists/preview?format=list", text).has(t, `{"seeds": ["http://a.test/news,weekly", "http://a.test/sport,daily"]}`)
}
