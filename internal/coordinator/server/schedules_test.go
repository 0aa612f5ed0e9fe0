package server_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestScheduleIsItsTenantsAloneAndShowsNoSecret(t *testing.T) {
	cluster, operator := start(t)
	owner, neighbour := operator.as(cluster.Tenant(t, "owner")), operator.as(cluster.Tenant(t, "neighbour"))
	const body = `{"cron": "0 3 29 2 *", "timezone": "Asia/Tokyo", "dedup": true, "crawl": {"seeds": ["http://a.test/"], "headers": {"X-Key": "hush"}}}`
	made := owner.want(201, "POST /v1/schedules", body, "Idempotency-Key", "k")
	made.has(t, `{"cron": "0 3 29 2 *", "timezone": "Asia/Tokyo", "dedup": true, "tenant": "owner", "last_crawl": null}`)
	if next := made.json["next_run_at"].(string); !strings.HasSuffix(next, "-02-28T18:00:00Z") {
		t.Errorf("the next run is at %s", next)
	}
	path := made.Header.Get("Location")
	owner.want(201, "POST /v1/schedules", body, "Idempotency-Key", "k").has(t, fmt.Sprintf(`{"id": %q}`, made.json["id"]))
	owner.want(201, "POST /v1/crawls", endless, "Idempotency-Key", "k").has(t, `{"state": "running"}`)

	many := strings.Repeat(`"http://b.test/", `, 1500)
	owner.want(201, "POST /v1/schedules", `{"cron": "@yearly", "crawl": {"seeds": [`+many+`"http://c.test/"]}}`).has(t, `{"timezone": "UTC", "dedup": false}`)
	second := owner.want(200, "GET /v1/schedules?limit=1&cursor="+owner.want(200, "GET /v1/schedules?limit=1", "").json["next"].(string), "")
	second.has(t, `{"next": null}`)
	for _, a := range []answer{made, second, owner.want(200, "GET "+path, ""), operator.want(200, "GET /v1/schedules", "")} {
		if bytes.Contains(a.raw, []byte("hush")) || !bytes.Contains(a.raw, []byte("X-Key")) {
			t.Errorf("the headers are shown as in %s", a.raw)
		}
	}

	neighbour.want(200, "GET /v1/schedules?tenant=owner", "").has(t, `{"schedules": []}`)
	neighbour.want(404, "GET "+path, "")
	neighbour.want(404, "DELETE "+path, "")
	owner.want(204, "DELETE "+path, "")
	owner.want(404, "GET "+path, "")
}

func TestBadScheduleNamesItsField(t *testing.T) {
	_, operator := start(t)
	const crawl = `"crawl": {"seeds": ["http://a.test/"]}`
	for body, blames := range map[string]string{
		`"cron": "0 25 * * *", ` + crawl:                                                    `body.cron: "0 25 * * *"`,
		`"cron": "0 0 31 4 *", ` + crawl:                                                    `body.cron: "0 0 31 4 *"`,
		`"cron": "@daily", "timezone": "Europe/Berlim", ` + crawl:                           `body.timezone: "Europe/Berlim"`,
		`"cron": "@daily"`:                                                                  "crawl",
		`"cron": "@daily", "crawl": {"seeds": ["ftp://a.test/"]}`:                           `body.crawl.seeds[0]: "ftp://a.test/"`,
		`"cron": "@daily", "crawl": {"seed_list": "none"}`:                                  "body.crawl.seed_list",
		`"cron": "@daily", "crawl": {"seeds": ["http://a.test/"], "dedup_against": "none"}`: "body.crawl.dedup_against",
	} {
		if detail := operator.want(422, "POST /v1/schedules", "{"+body+"}").json["detail"].(string); !strings.Contains(detail, blames) {
			t.Errorf("%s: %s", body, detail)
		}
	}
	operator.want(200, "GET /v1/schedules", "").has(t, `{"schedules": []}`)
}

func TestAScheduleIsRunNowOnceAndKeepsItsTimes(t *testing.T) {
	cluster, operator := start(t)
	owner, neighbour := operator.as(cluster.Tenant(t, "owner")), operator.as(cluster.Tenant(t, "neighbour"))
	as := func(role string) user {
		return operator.as(owner.want(201, "POST /v1/tokens", fmt.Sprintf(`{"name": %q, "role": %[1]q}`, role)).json["token"])
	}
	curator, reader := as("curator"), as("reader")
	owner.want(201, "POST /v1/collections", `{"name": "news"}`)
	made := owner.want(201, "POST /v1/schedules", `{"cron": "0 3 29 2 *", "crawl": `+strings.Replace(endless, "{", `{"collection": "news", `, 1)+`}`)
	path := made.Header.Get("Location")
	neighbour.want(404, "POST "+path+"/run", "")
	reader.want(403, "POST "+path+"/run", "")

	run := curator.want(201, "POST "+path+"/run", "", "Idempotency-Key", "k")
	run.has(t, fmt.Sprintf(`{"schedule": %q, "state": "running", "collection": "news", "created_by": "curator"}`, made.json["id"]))
	curator.want(201, "POST "+path+"/run", "", "Idempotency-Key", "k").has(t, fmt.Sprintf(`{"id": %q}`, run.json["id"]))
	curator.want(409, "POST "+path+"/run", "")
	owner.want(200, "GET "+path, "").has(t, fmt.Sprintf(`{"last_crawl": %q, "next_run_at": %q}`, run.json["id"], made.json["next_run_at"]))

	owner.want(200, "POST "+run.Header.Get("Location")+"/cancel", "")
	localtest.Eventually(t, "the run has ended", func() bool {
		return owner.want(200, "GET "+run.Header.Get("Location"), "").json["state"] == "cancelled"
	})
	owner.want(200, "PATCH "+path, `{"paused": true}`)
	owner.want(200, "PATCH /v1/collections/news", `{"access": "public"}`)
	curator.want(403, "POST "+path+"/run", "")
	operator.want(201, "POST "+path+"/run", "").has(t, `{"tenant": "owner"}`)
	owner.want(200, "GET "+path, "").has(t, `{"paused": true}`)
}
