package server_test

import (
	"fmt"
	"mime"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// named returns the holder of a new token, and that token's path.
func (u user) named(name, role string) (user, string) {
	u.t.Helper()
	made := u.want(201, "POST /v1/tokens", fmt.Sprintf(`{"name": %q, "role": %q, "expires_at": null}`, name, role))
	return u.as(made.json["token"]), fmt.Sprint("/v1/tokens/", made.json["id"])
}

// finished returns the path of a small crawl that has these further fields.
func (u user) finished(fields string) string {
	u.t.Helper()
	path := u.submit(fmt.Sprintf(`{"seeds": [%q], "politeness": {"delay_ms": 0}%s}`, localtest.Seed("a.test", 2), fields))
	localtest.Eventually(u.t, "it has finished", func() bool { return u.want(200, "GET "+path, "").json["state"] == "finished" })
	return path
}

func TestEachCallIsRefusedToExactlyTheRolesBelowItsOwn(t *testing.T) {
	cluster, operator := start(t)
	library := operator.as(cluster.Tenant(t, "library"))
	roles := []string{"anyone", "reader", "curator", "admin", "operator"}
	readsByPost := regexp.MustCompile(`/(download-link|replay-link|read-token)$`)
	forAdmins := regexp.MustCompile(`^DELETE |/v1/tokens|^POST /v1/(blocks|webhooks|.*/release)`)
	const ownOnly = "DELETE /v1/seed-lists/id" // See TestACuratorDeletesOnlyItsOwnSeedLists.
	for _, role := range roles[1:4] {
		holder, _ := library.named("Ada", role)
		for path, methods := range operator.want(200, "GET /openapi.json", "").json["paths"].(map[string]any) {
			for method, op := range methods.(map[string]any) {
				call := strings.ToUpper(method) + " " + strings.NewReplacer("{", "", "}", "").Replace(path)
				least := slices.Index(roles, op.(map[string]any)["x-role"].(string))
				if call == "POST /v1/sign-in" || call == "GET /v1/tenants/name/sign-in/attempt" { // They are for those who have no token yet.
					continue
				}
				isOwn := call == "POST /v1/sign-out" // It changes only the caller's own token.
				if least < 1 && path != "/healthz" || least < 2 && method != "get" && !readsByPost.MatchString(call) && !isOwn || least < 3 && forAdmins.MatchString(call) && call != ownOnly {
					t.Errorf("%s is open to %s", call, roles[least])
				}
				got, err := holder.try(call, "")
				if err != nil || (got.StatusCode == http.StatusForbidden) != (slices.Index(roles, role) < least) {
					t.Errorf("%s, for %s, answers a %s: %.200s %v", call, roles[least], role, got.raw, err)
				}
			}
		}
	}
}

func TestAllThatATokenOpensEndsWithIt(t *testing.T) {
	cluster, operator := start(t)
	library := operator.as(cluster.Tenant(t, "library"))
	crawl, stranger := library.finished(""), operator.as("")
	// opened returns a function that checks the status of every way in that a token's holder can make.
	opened := func(holder user) func(status int) {
		download := holder.want(200, "POST "+crawl+"/download-link", "").json["url"].(string)
		replay := holder.want(200, "POST "+crawl+"/replay-link", "").json["url"].(string)
		wacz := stranger.want(200, "GET "+replay, "").json["resources"].([]any)[0].(map[string]any)["path"].(string)
		pywb := holder.as(holder.want(200, "POST "+crawl+"/read-token", "").json["token"])
		return func(status int) {
			t.Helper()
			holder.want(status, "GET "+crawl, "")
			stranger.want(status, "GET /wasapi/v1/webdata", "", "Authorization", "Token "+holder.token)
			pywb.want(status, "GET "+crawl+"/warc", "")
			for _, link := range []string{download, replay, wacz} {
				stranger.want(status, "GET "+link, "")
			}
			stranger.want(401, "GET "+download[:strings.LastIndex(download, ".")], "") // as if the tenant's own token had made it
		}
	}
	student, token := library.named("Student", "reader")
	colleague, _ := library.named("Colleague", "admin")
	students, colleagues := opened(student), opened(colleague)
	operator.as(cluster.Tenant(t, "museum")).want(404, "DELETE "+token, "")
	students(200)
	library.want(204, "DELETE "+token, "")
	library.want(404, "DELETE "+token, "")
	students(401)
	colleagues(200)
	library = operator.as(operator.want(200, "POST /v1/tenants/library/token", "").json["token"])
	colleagues(401)
	library.want(200, "GET /v1/tokens", "").has(t, `{"tokens": []}`)
}

func TestATokenIsShownOnceAndCannotOutlastItsMaker(t *testing.T) {
	cluster, operator := start(t)
	library := operator.as(cluster.Tenant(t, "library"))
	for _, body := range []string{
		`{"name": "a"}`, `{"name": " ", "role": "reader"}`, `{"name": "a\nb", "role": "reader"}`, `{"name": "a", "role": "operator"}`,
		`{"name": "a", "role": "reader", "expires_at": "1970-01-01T00:00:00Z"}`, `{"name": "a", "role": "reader", "expires_at": "9999-12-31T23:00:00-10:00"}`,
	} {
		library.want(422, "POST /v1/tokens", body)
	}
	const guest = `{"name": "Guest", "role": "admin", "expires_at": "2400-01-01T00:00:00Z"}`
	made := library.want(201, "POST /v1/tokens", guest, "Idempotency-Key", "k")
	made.has(t, guest)
	library.want(201, "POST /v1/tokens", guest, "Idempotency-Key", "k").has(t, string(made.raw))
	if list := string(library.want(200, "GET /v1/tokens", "").raw); strings.Count(list, "Guest") != 1 || strings.Contains(list, `"token"`) {
		t.Errorf("the list is %s", list)
	}
	holder := library.as(made.json["token"])
	holder.want(422, "POST /v1/tokens", strings.Replace(guest, "2400", "2401", 1))
	holder.want(201, "POST /v1/tokens", `{"name": "Heir", "role": "admin"}`, "Idempotency-Key", "k").has(t, `{"name": "Heir", "created_by": "Guest", "expires_at": "2400-01-01T00:00:00Z"}`)
	library.want(204, fmt.Sprint("DELETE /v1/tokens/", made.json["id"]), "")
	library.want(409, "POST /v1/tokens", guest, "Idempotency-Key", "k") // a try that arrives late
	holder.want(401, "GET /v1/me", "")
}

func TestCrawlsAndSchedulesSayWhoMadeThem(t *testing.T) {
	cluster, operator := start(t)
	library := operator.as(cluster.Tenant(t, "Bücherei"))
	const crawl, schedule = `{"seeds": ["http://a.test/"]}`, `{"cron": "@yearly", "crawl": {"seeds": ["http://a.test/"]}}`
	library.want(201, "POST /v1/crawls", crawl).has(t, `{"created_by": "Bücherei"}`)
	for _, owner := range []user{library, operator} {
		ada, _ := owner.named("Ada", "curator")
		ada.want(200, "GET /v1/me", "").has(t, `{"name": "Ada", "role": "curator", "operator": false}`)
		ada.want(201, "POST /v1/crawls", crawl).has(t, `{"created_by": "Ada"}`)
		ada.want(201, "POST /v1/schedules", schedule).has(t, `{"created_by": "Ada"}`)
		ada.want(403, "GET /v1/crawls", "", "Fairshare-Tenant", "B%C3%BCcherei")
	}
	made := operator.want(201, "POST /v1/schedules", schedule, "Fairshare-Tenant", "B%C3%BCcherei")
	library.want(200, "GET "+made.Header.Get("Location"), "").has(t, `{"tenant": "Bücherei", "created_by": "operator"}`)
	operator.want(404, "POST /v1/schedules", schedule, "Fairshare-Tenant", "nobody")

	hook := library.want(201, "POST /v1/webhooks", `{"url": "http://hooks.test/secret-path"}`).Header.Get("Location")
	if ada, _ := library.named("Ada", "curator"); strings.Contains(string(ada.want(200, "GET "+hook, "").raw), "secret-path") {
		t.Error("a curator is shown where to post a webhook's events")
	}
}

func TestALinkGivesAPersonANamedFileOrAPage(t *testing.T) {
	_, operator := start(t)
	crawl, browser := operator.finished(`, "name": "../Köln: \"Wahl\" 2027\r\n"`), operator.as("")
	link := operator.want(200, "POST "+crawl+"/download-link?format=wacz", "").json["url"].(string)
	_, parts, _ := mime.ParseMediaType(browser.want(200, "GET "+link, "", "Accept", "text/html").Header.Get("Content-Disposition"))
	shown := operator.want(200, "GET "+crawl, "").json
	if want := fmt.Sprintf("köln-wahl-2027-%.*s-%s.wacz", len(time.DateOnly), shown["created_at"], shown["id"]); parts["filename"] != want {
		t.Errorf("the file is %q, want %q", parts["filename"], want)
	}
	operator.want(204, "DELETE "+crawl, "")
	for link, want := range map[string]string{strings.Replace(link, "signature=", "signature=x", 1): "This link has expired", link: "not found", "/<script>": "&lt;script&gt;"} {
		page, err := browser.try("GET "+link, "", "Accept", "text/html,*/*")
		if err != nil || page.StatusCode < 400 || !strings.HasPrefix(page.Header.Get("Content-Type"), "text/html") || !strings.Contains(string(page.raw), want) {
			t.Errorf("%s shows %s, %v", link, page.raw, err)
		}
	}
}

func TestACuratorCanNeitherPublishNorDeleteByAnotherWay(t *testing.T) {
	cluster, operator := start(t)
	admin := operator.as(cluster.Tenant(t, "library"))
	curator, _ := admin.named("Ada", "curator")
	admin.want(201, "POST /v1/collections", `{"name": "open", "access": "unlisted"}`)
	curator.want(201, "POST /v1/collections", `{"name": "closed"}`)
	private, published := curator.finished(`, "collection": "closed"`), admin.finished(`, "collection": "open", "limits": {"max_body_bytes": 100}`)
	const into = `{"seeds": ["http://a.test/100000/1"], "collection": "open"}`
	running := admin.submit(into)
	publishing := admin.want(201, "POST /v1/schedules", `{"cron": "@yearly", "crawl": `+into+`}`).Header.Get("Location")
	pruning := admin.want(201, "POST /v1/schedules", `{"cron": "@yearly", "keep_days": 30, "crawl": {"seeds": ["http://a.test/"], "collection": "closed"}}`).Header.Get("Location")
	own := curator.want(201, "POST /v1/schedules", `{"cron": "@yearly", "crawl": {"seeds": ["http://a.test/"], "collection": "closed"}}`).Header.Get("Location")

	for _, way := range [][2]string{
		{"POST /v1/collections", `{"name": "other", "access": "public"}`},
		{"PATCH /v1/collections/closed", `{"access": "unlisted"}`},
		{"PATCH /v1/collections/open", `{"access": "private"}`},
		{"POST /v1/crawls", into},
		{"PATCH " + private, `{"collection": "open"}`},
		{"PATCH " + published, `{"collection": null}`},
		{"POST " + published + "/retry", `{}`},
		{"POST " + running + "/seeds", `{"seeds": ["http://b.test/"]}`},
		{"PATCH " + running, `{"politeness": {"robots": "ignore"}}`},
		{"POST /v1/schedules", `{"cron": "@yearly", "crawl": ` + into + `}`},
		{"POST /v1/schedules", `{"cron": "@yearly", "keep_days": 1, "crawl": {"seeds": ["http://a.test/"]}}`},
		{"PATCH " + own, `{"crawl": {"collection": "open"}}`},
		{"PATCH " + own, `{"keep_days": 1}`},
		{"PATCH " + publishing, `{"crawl": {"seeds": ["http://b.test/"]}}`},
		{"PATCH " + pruning, `{"keep_days": 1}`},
		{"PATCH " + pruning, `{"crawl": {"collection": ""}}`},
	} {
		curator.want(403, way[0], way[1])
	}
	curator.want(200, "PATCH "+published, `{"name": "Gazette"}`)
	curator.want(200, "PATCH "+private, `{"collection": null}`)
	curator.want(200, "PATCH "+publishing, `{"paused": true}`)
	curator.want(200, "POST "+running+"/suspend", "")
}
