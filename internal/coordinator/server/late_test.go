package server_test

import (
	"fmt"
	"testing"
)

func TestAKeyMakesNoSecondCrawlAfterTheFirstIsDeleted(t *testing.T) {
	_, operator := start(t)
	path := operator.want(201, "POST /v1/crawls", endless, "Idempotency-Key", "k").Header.Get("Location")
	operator.want(200, "POST "+path+"/cancel", "")
	operator.want(204, "DELETE "+path, "")
	operator.want(404, "POST /v1/crawls", endless, "Idempotency-Key", "k")
	operator.want(200, "GET /v1/crawls", "").has(t, `{"crawls": []}`)
}

func TestALateCopyOfAnOperatorsOrderUndoesNothing(t *testing.T) {
	_, operator := start(t)
	const key, tenant, host = "Idempotency-Key", " /v1/tenants/library", " /v1/hosts/news.test"
	operator.want(201, "POST /v1/tenants", `{"name": "library"}`)

	operator.want(200, "PATCH"+tenant, `{"max_running": 1}`, key, "a")
	operator.want(200, "PATCH"+tenant, `{"max_running": 2}`, key, "a") // A key that is used again by mistake loses no change.
	operator.want(200, "PATCH"+tenant, `{"max_running": 1}`, key, "a").has(t, `{"max_running": 2}`)

	operator.want(200, "POST"+tenant+"/token", "", key, "b")
	operator.want(204, "DELETE"+tenant+"/token", "", key, "c")
	library := operator.as(operator.want(200, "POST"+tenant+"/token", "", key, "d").json["token"])
	operator.want(409, "POST"+tenant+"/token", "", key, "b")
	operator.want(204, "DELETE"+tenant+"/token", "", key, "c")
	library.want(200, "GET /v1/me", "")

	operator.want(404, "DELETE"+host, "", key, "e")
	operator.want(200, "PUT"+host, `{"delay_ms": 1, "connections": 1}`, key, "f")
	operator.want(200, "PUT"+host, `{"delay_ms": 2, "connections": 1}`, key, "g")
	operator.want(404, "DELETE"+host, "", key, "e")
	operator.want(200, "PUT"+host, `{"delay_ms": 1, "connections": 1}`, key, "f")
	operator.want(200, "GET"+host, "").has(t, `{"delay_ms": 2}`)
}

func TestARepeatedKeyFindsWhatItMadeAlthoughItsBaseHasBeenDeleted(t *testing.T) {
	_, operator := start(t)
	for call, format := range map[string]string{"POST /v1/crawls": "%s", "POST /v1/schedules": `{"cron": "0 0 1 1 *", "crawl": %s}`} {
		base := operator.want(201, "POST /v1/crawls", endless).json["id"]
		operator.want(200, fmt.Sprint("POST /v1/crawls/", base, "/cancel"), "")
		body := fmt.Sprintf(format, fmt.Sprintf(`{"seeds": ["http://a.test/"], "dedup_against": %q}`, base))
		made := operator.want(201, call, body, "Idempotency-Key", "k").json["id"]
		patch := "PATCH " + operator.want(201, "POST /v1/schedules", `{"cron": "0 3 29 2 *", "crawl": {"seeds": ["http://a.test/"]}}`).Header.Get("Location")
		change := fmt.Sprintf(`{"crawl": {"dedup_against": %q}}`, base)
		operator.want(200, patch, change, "Idempotency-Key", "k")
		operator.want(204, fmt.Sprint("DELETE /v1/crawls/", base), "")
		operator.want(200, patch, change, "Idempotency-Key", "k")
		operator.want(422, patch, change, "Idempotency-Key", "another")
		operator.want(201, call, body, "Idempotency-Key", "k").has(t, fmt.Sprintf(`{"id": %q}`, made))
		operator.want(422, call, body, "Idempotency-Key", "another")
	}
}
