package server_test

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	fmt.Fprint(w, text)
	w.Close()
	return packed.String()
}

func (u user) awaitEnd(path string) map[string]any {
	for {
		if c := u.want(200, "GET "+path, "").json; c["state"] != "running" {
			return c
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestBadSeedListIsRefusedWithItsLine(t *testing.T) {
	_, u := start(t)
	good := strings.Repeat("http://a.test/\n", 400_000)
	for text, want := range map[string]string{
		"# none\n": "no seeds",
		"\ufeffhttp://a.test/\r\n\n# a comment\nftp://a.test/\n" + good: `line 4: "ftp://a.test/"`,
		gzipped(good + "nonsense"):                                      "line 400001",
		gzipped(good)[:5000]:                                            "unexpected EOF",
		"http://a.test/" + strings.Repeat("x", 100_000):                 "line 1: longer than 2048",
	} {
		if detail := u.want(422, "POST /v1/seed-lists", text).json["detail"].(string); !strings.Contains(detail, want) {
			t.Errorf("the answer is %q, want %q in it", detail, want)
		}
	}
	if lists := u.want(200, "GET /v1/seed-lists", "").json["seed_lists"].([]any); len(lists) != 0 {
		t.Errorf("they left %v", lists)
	}
}

func TestEveryWayInReadsATableAndSaysWhatItTook(t *testing.T) {
	_, u := start(t)
	const table = "Title,URL\rThe Gazette,http://b.test/\rThe Post,c.test\r"
	const notes = `["took the seeds from column 2, and passed over the other columns: \"Title\"", "passed over the heading \"URL\""]`
	u.want(200, "POST /v1/seed-lists/preview", table).has(t, `{"count": 2, "seeds": ["http://b.test/", "c.test/"], "notes": `+notes+`}`)
	u.want(201, "POST /v1/seed-lists", table).has(t, `{"seeds": 2, "notes": `+notes+`}`)
	id := u.want(201, "POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q]}`, localtest.Seed("a.test", 100_000))).json["id"].(string)
	u.want(200, "POST /v1/crawls/"+id+"/seeds", table).has(t, `{"seed_count": 3, "seed_notes": `+notes+`}`)
}

func TestSeedListBelongsToItsTenant(t *testing.T) {
	_, operator := start(t)
	owner := operator.as(operator.want(201, "POST /v1/tenants", `{"name": "owner"}`).json["token"])
	other := operator.as(operator.want(201, "POST /v1/tenants", `{"name": "other"}`).json["token"])
	list := owner.want(201, "POST /v1/seed-lists", gzipped(localtest.Seed("a.test", 3)+"\n"+localtest.Seed("b.test", 4))).json
	if use := owner.want(200, "GET /v1/me", "").json["use"].(map[string]any); list["seeds"] != 2.0 || use["bytes"] != list["bytes"] {
		t.Errorf("the list is %v, and its tenant's use %v", list, use)
	}
	request, remove := fmt.Sprintf(`{"seed_list": %q, "politeness": {"delay_ms": 0}}`, list["id"]), fmt.Sprint("DELETE /v1/seed-lists/", list["id"])
	other.want(422, "POST /v1/crawls", request)
	other.want(404, remove, "")
	owner.want(422, "POST /v1/crawls", strings.Replace(request, "{", `{"seeds": ["http://a.test/"], `, 1))

	path := owner.want(201, "POST /v1/crawls", request).Header.Get("Location")
	owner.want(204, remove, "")
	owner.want(422, "POST /v1/crawls", request)
	if c := owner.awaitEnd(path); c["seed_list"] != list["id"] || c["seed_count"] != 2.0 || c["progress"].(map[string]any)["saved"] != 7.0 {
		t.Errorf("the crawl ended as %v", c)
	}
}

func TestSeedsAreAddedOnceAndOnlyBeforeTheEnd(t *testing.T) {
	_, u := start(t)
	many := strings.Repeat(fmt.Sprintf("%q,", localtest.Seed("a.test", 3)), 1500) + fmt.Sprintf("%q", localtest.Seed("b.test", 3))
	path := u.want(201, "POST /v1/crawls", `{"seeds": [`+many+`], "politeness": {"delay_ms": 1000}}`).Header.Get("Location")
	u.want(200, "POST "+path+"/suspend", "")
	list := u.want(201, "POST /v1/seed-lists", localtest.Seed("c.test", 3)).json["id"]
	bodies := []string{fmt.Sprintf(`{"seed_list": %q}`, list), fmt.Sprintf(` {"seeds": [%q]}`, localtest.Seed("d.test", 3)), localtest.Seed("e.test", 3)}
	addAll := func() {
		for _, body := range bodies {
			u.want(200, "POST "+path+"/seeds", body, "Idempotency-Key", "same")
		}
	}
	addAll()
	addAll()
	u.want(422, "POST "+path+"/seeds", `{"seeds": ["nonsense"]}`)
	u.want(200, "PATCH "+path, `{"politeness": {"delay_ms": 0}, "limits": {"max_pages_per_host": 2}}`)
	u.want(200, "POST "+path+"/resume", "")
	c := u.awaitEnd(path)
	if c["seed_count"] != 1504.0 || len(c["seeds"].([]any)) != 1 || c["progress"].(map[string]any)["saved"] != 10.0 {
		t.Errorf("the crawl ended as %v", c)
	}
	addAll()
	u.want(409, "POST "+path+"/seeds", bodies[2])
}

func TestASeedListMustFitIntoItsTenantsRoomAndItsRepeatNeedNot(t *testing.T) {
	_, operator := start(t)
	tenant := operator.as(operator.want(201, "POST /v1/tenants", `{"name": "small", "max_bytes": 100000}`).json["token"])
	text := func(lines int) (text string) {
		for range lines {
			text += "http://site.test/" + rand.Text() + rand.Text() + rand.Text() + rand.Text() + "\n"
		}
		return text
	}
	tenant.want(429, "POST /v1/seed-lists", text(5000), "Content-Type", "text/plain")
	operator.want(200, "GET /v1/tenants/small", "").has(t, `{"bytes": 0}`)
	fits := text(1000)
	first := tenant.want(201, "POST /v1/seed-lists", fits, "Content-Type", "text/plain", "Idempotency-Key", "key")
	if again := tenant.want(201, "POST /v1/seed-lists", fits, "Content-Type", "text/plain", "Idempotency-Key", "key"); again.json["id"] != first.json["id"] {
		t.Errorf("the repeat has made %s", again.raw)
	}
	tenant.want(429, "POST /v1/seed-lists", fits, "Content-Type", "text/plain", "Idempotency-Key", "another")
}

func TestACuratorDeletesOnlyItsOwnSeedLists(t *testing.T) {
	cluster, operator := start(t)
	admin := operator.as(cluster.Tenant(t, "library"))
	ada, _ := admin.named("Ada", "curator")
	bob, _ := admin.named("Bob", "curator")
	removal := func(u user) string {
		return fmt.Sprint("DELETE /v1/seed-lists/", u.want(201, "POST /v1/seed-lists", "http://a.test/").json["id"])
	}
	ada.want(204, removal(ada), "")
	ada.want(403, removal(bob), "")
	ada.want(403, removal(admin), "")
	admin.want(204, removal(ada), "")
}
