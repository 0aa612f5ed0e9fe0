package server_test

import (
	"net/http/httptest"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestARepeatedUploadMakesOneSeedList(t *testing.T) {
	_, operator := start(t)
	upload := func(text string) string {
		return operator.want(201, "POST /v1/seed-lists", text, "Idempotency-Key", "k").json["id"].(string)
	}
	first := upload("http://a.test/\n")
	if upload("http://a.test/\n") != first || upload("http://b.test/\n") == first {
		t.Error("the list does not go by the key and the text")
	}
	if lists := operator.want(200, "GET /v1/seed-lists", "").json["seed_lists"].([]any); len(lists) != 2 {
		t.Errorf("there are %d lists", len(lists))
	}
	operator.want(204, "DELETE /v1/seed-lists/"+first, "")
	operator.want(404, "POST /v1/seed-lists", "http://a.test/\n", "Idempotency-Key", "k")
}

func TestARepeatedCallGivesANewTenantsTokenUntilThatIsReplaced(t *testing.T) {
	_, operator := start(t)
	const call, body = "POST /v1/tenants", `{"name": "library"}`
	token := operator.want(201, call, body, "Idempotency-Key", "k").json["token"]
	if again := operator.want(201, call, body, "Idempotency-Key", "k").json["token"]; again != token {
		t.Errorf("the tokens are %s and %s", token, again)
	}
	operator.want(409, call, body, "Idempotency-Key", "other")
	operator.want(204, "DELETE /v1/tenants/library/token", "")
	operator.want(409, call, body, "Idempotency-Key", "k")
	operator.as(token).want(401, "GET /v1/me", "")
}

func TestARefusedChangeIsRefusedAgainOnceItCouldBeMade(t *testing.T) {
	_, operator := start(t)
	const (
		crawl      = `POST /v1/crawls {"seeds": ["http://NAME.test/100000/1"]}`
		collection = `POST /v1/collections {"name": "c"}`
		schedule   = `POST /v1/schedules {"cron": "@yearly", "crawl": {"seeds": ["http://a.test/"], "collection": "c"}}`
	)
	for name, c := range map[string]mutationCase{
		"running": {before: []string{crawl}, call: "DELETE /v1/crawls/ID", inverse: []string{"POST /v1/crawls/ID/cancel"}},
		"named":   {before: []string{collection, schedule}, call: "DELETE /v1/collections/c", inverse: []string{"DELETE /v1/schedules/ID"}},
		"absent":  {call: `PATCH /v1/collections/c {"access": "public"}`, inverse: []string{collection}},
	} {
		u := c.begin(operator, name)
		line, body := u.spell(c.call)
		first := u.insist(line, body, "key").StatusCode
		u.succeed(c.inverse[0])
		if again := u.insist(line, body, "key").StatusCode; again != first || first != 404 && first != 409 {
			t.Errorf("%s got %d, and then %d", line, first, again)
		}
		u.succeed(c.call)
	}
}

func TestARepeatedDeletionOfAnImportSucceeds(t *testing.T) {
	_, operator := start(t)
	c := mutationCases()["delete-import"]
	c.before = c.before[:2] // The deletion cancels it too.
	u := c.begin(operator, "library")
	for range 2 {
		u.succeedWith(c.call, "key")
	}
	if a := u.insist("GET /v1/imports/"+u.id, "", ""); a.StatusCode != 404 {
		t.Errorf("it is still there: %s", a.raw)
	}
}

func TestARepeatedRetryOutlastsItsCrawl(t *testing.T) {
	site := httptest.NewServer(&mendingSite{pages: map[string]string{"news.test/": `<a href=/broken></a>`}, broken: map[string]int{"news.test/broken": 1}})
	defer site.Close()
	cluster := localtest.StartWith(t, "*="+site.Listener.Addr().String())
	u := &mutationUser{user: user{t, cluster.URL, cluster.Token}}
	old := "/v1/crawls/" + cluster.Finished(t, localtest.Hasty("http://news.test/")).ID
	first := u.succeedWith("POST "+old+"/retry {}", "key").json["id"]
	u.succeed("DELETE " + old)
	if again := u.succeedWith("POST "+old+"/retry {}", "key").json["id"]; again != first {
		t.Errorf("the retries are %s and %s", first, again)
	}
}
