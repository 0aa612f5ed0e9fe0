package server_test

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// A mutationCase is one changing route. Each call is "METHOD PATH BODY", in which ID stands for what the latest call has made, and NAME for a name of the case's own.
type mutationCase struct {
	before  []string
	call    string
	inverse []string // It undoes the call, or makes a thing anew that the call has deleted.
	look    string   // a GET, and what its answer must show (or with "!" must not) after the inverse, even if the call is then repeated
}

func mutationCases() map[string]mutationCase {
	const (
		crawl      = `POST /v1/crawls {"seeds": ["http://NAME.test/100000/1"], "headers": {"X-Secret": "s"}}`
		cancel     = "POST /v1/crawls/ID/cancel"
		collection = `POST /v1/collections {"name": "c"}`
		schedule   = `POST /v1/schedules {"cron": "@yearly", "crawl": {"seeds": ["http://a.test/"]}}`
		site       = `POST /v1/collections/c/sites {"url": "http://NAME.test/100000/1"}`
		block      = `POST /v1/blocks {"url": "http://a.test/", "reason": "an order"}`
		webhook    = `POST /v1/webhooks {"url": "http://hooks.test/"}`
		token      = `POST /v1/tokens {"name": "Ada", "role": "reader"}`
		list       = "POST /v1/seed-lists http://a.test/"
		upload     = "POST /v1/imports?collection=c&name=a.warc WARC/1.1"
		host       = `PUT /v1/hosts/NAME.test {"delay_ms": 7, "connections": 1}`
		signIn     = `PUT /v1/tenants/NAME/sign-in {"issuer": "http://login.test", "client_id": "first", "roles": {"staff": "reader"}}`
		tenant     = `POST /v1/tenants {"name": "NAME-2"}`
	)
	type calls = []string
	return map[string]mutationCase{
		"create-crawl":      {nil, crawl, calls{cancel, "DELETE /v1/crawls/ID"}, `/v1/crawls "crawls":[]`},
		"update-crawl":      {calls{crawl}, `PATCH /v1/crawls/ID {"weight": 2}`, calls{`PATCH /v1/crawls/ID {"weight": 3}`}, `/v1/crawls/ID "weight":3`},
		"suspend-crawl":     {calls{crawl}, "POST /v1/crawls/ID/suspend", calls{"POST /v1/crawls/ID/resume"}, `/v1/crawls/ID "running"`},
		"resume-crawl":      {calls{crawl}, "POST /v1/crawls/ID/resume", calls{"POST /v1/crawls/ID/suspend"}, `/v1/crawls/ID "suspended"`},
		"cancel-crawl":      {calls{crawl}, cancel, nil, `/v1/crawls/ID "cancelled"`},
		"delete-crawl":      {calls{crawl, cancel}, "DELETE /v1/crawls/ID", nil, `/v1/crawls "crawls":[]`},
		"verify-crawl":      {calls{crawl, cancel}, "POST /v1/crawls/ID/verify", nil, `/v1/crawls/ID "fixity"`},
		"add-seeds":         {calls{crawl, "POST /v1/crawls/ID/suspend"}, "POST /v1/crawls/ID/seeds http://NAME.test/9/1", nil, `/v1/crawls/ID "seed_count":2`},
		"release-crawl":     {calls{crawl}, "POST /v1/crawls/ID/release", calls{"DELETE /v1/crawls/ID/release"}, `/v1/crawls/ID "withheld":true`},
		"withhold-crawl":    {calls{crawl}, "DELETE /v1/crawls/ID/release", calls{"POST /v1/crawls/ID/release"}, "/v1/crawls/ID !withheld"},
		"create-collection": {nil, collection, calls{"DELETE /v1/collections/c"}, `/v1/collections "collections":[]`},
		"update-collection": {calls{collection}, `PATCH /v1/collections/c {"access": "public"}`, calls{`PATCH /v1/collections/c {"access": "private"}`}, `/v1/collections/c "private"`},
		"delete-collection": {calls{collection}, "DELETE /v1/collections/c", calls{collection}, `/v1/collections "name":"c"`},
		"create-schedule":   {nil, schedule, calls{"DELETE /v1/schedules/ID"}, `/v1/schedules "schedules":[]`},
		"update-schedule":   {calls{schedule}, `PATCH /v1/schedules/ID {"paused": false}`, calls{`PATCH /v1/schedules/ID {"paused": true}`}, `/v1/schedules/ID "paused":true`},
		"run-schedule":      {calls{strings.Replace(schedule, "a.test/", "NAME.test/100000/1", 1)}, "POST /v1/schedules/ID/run", calls{cancel, "DELETE /v1/crawls/ID"}, `/v1/crawls "crawls":[]`},
		"delete-schedule":   {calls{schedule}, "DELETE /v1/schedules/ID", nil, `/v1/schedules "schedules":[]`},
		"add-site":          {calls{collection}, site, calls{"DELETE /v1/collections/c/sites/ID"}, `/v1/collections/c/sites "sites":[]`},
		"import-sites":      {calls{collection}, "PUT /v1/collections/c/sites url\nhttp://first.test/", calls{"PUT /v1/collections/c/sites url\nhttp://second.test/"}, "/v1/collections/c/sites !first.test"},
		"update-site":       {calls{collection, site}, `PATCH /v1/collections/c/sites/ID {"every": "yearly"}`, calls{`PATCH /v1/collections/c/sites/ID {"every": "never"}`}, `/v1/collections/c/sites/ID "never"`},
		"remove-site":       {calls{collection, site}, "DELETE /v1/collections/c/sites/ID", nil, `/v1/collections/c/sites "sites":[]`},
		"crawl-site":        {calls{collection, site}, "POST /v1/collections/c/sites/ID/crawl", calls{cancel, "DELETE /v1/crawls/ID"}, `/v1/crawls "crawls":[]`},
		"create-block":      {nil, block, calls{"DELETE /v1/blocks/ID"}, `/v1/blocks "blocks":[]`},
		"delete-block":      {calls{block}, "DELETE /v1/blocks/ID", calls{block}, "/v1/blocks order"},
		"create-webhook":    {nil, webhook, calls{"DELETE /v1/webhooks/ID"}, `/v1/webhooks "webhooks":[]`},
		"delete-webhook":    {calls{webhook}, "DELETE /v1/webhooks/ID", calls{webhook}, "/v1/webhooks hooks.test"},
		"create-token":      {nil, token, calls{"DELETE /v1/tokens/ID"}, `/v1/tokens "tokens":[]`},
		"delete-token":      {calls{token}, "DELETE /v1/tokens/ID", calls{token}, "/v1/tokens Ada"},
		"create-seed-list":  {nil, list, calls{"DELETE /v1/seed-lists/ID"}, "/v1/seed-lists []"},
		"delete-seed-list":  {calls{list}, "DELETE /v1/seed-lists/ID", calls{list}, `/v1/seed-lists "seeds":1`},
		"create-import":     {calls{collection}, upload, calls{"DELETE /v1/imports/ID"}, `/v1/imports "imports":[]`},
		"delete-import":     {calls{collection, `POST /v1/imports {"collection": "c", "wasapi": "http://NAME.test/9/1"}`, cancel}, "DELETE /v1/imports/ID", nil, `/v1/imports "imports":[]`},
		"set-host":          {nil, host, calls{`PATCH /v1/hosts/NAME.test {"delay_ms": 8}`}, `/v1/hosts/NAME.test "delay_ms":8`},
		"update-host":       {calls{host}, `PATCH /v1/hosts/NAME.test {"delay_ms": 8}`, calls{host}, `/v1/hosts/NAME.test "delay_ms":7`},
		"delete-host":       {calls{host}, "DELETE /v1/hosts/NAME.test", calls{host}, `/v1/hosts/NAME.test "delay_ms":7`},
		"create-tenant":     {nil, tenant, calls{"DELETE /v1/tenants/NAME-2/token"}, `/v1/tenants/NAME-2 "revoked":true`},
		"update-tenant":     {nil, `PATCH /v1/tenants/NAME {"max_queued": 2}`, calls{`PATCH /v1/tenants/NAME {"max_queued": 3}`}, `/v1/tenants/NAME "max_queued":3`},
		"set-sign-in":       {nil, signIn, calls{strings.Replace(signIn, "first", "second", 1)}, `/v1/tenants/NAME/sign-in "second"`},
		"delete-sign-in":    {calls{signIn}, "DELETE /v1/tenants/NAME/sign-in", calls{signIn}, `/v1/tenants/NAME/sign-in "first"`},
		"delete-tenant":     {nil, "DELETE /v1/tenants/NAME?confirm=NAME", nil, `/v1/tenants/NAME "status":404`},
		"rotate-token":      {nil, "POST /v1/tenants/NAME/token", calls{"DELETE /v1/tenants/NAME/token"}, `/v1/tenants/NAME "revoked":true`},
		"revoke-token":      {nil, "DELETE /v1/tenants/NAME/token", calls{"POST /v1/tenants/NAME/token"}, `/v1/tenants/NAME "revoked":false`},
	}
}

// A mutationUser plays one case, as a tenant of its own or as the operator.
type mutationUser struct {
	user
	name, id string
}

func (c mutationCase) begin(operator user, name string) *mutationUser {
	u := &mutationUser{user: operator, name: name}
	token := u.succeed(`POST /v1/tenants {"name": "NAME"}`).json["token"]
	if !c.isOperators() {
		u.user = operator.as(token)
	}
	for _, call := range c.before {
		u.succeed(call)
	}
	return u
}

func (c mutationCase) isOperators() bool {
	return strings.Contains(c.call, "/v1/tenants") || strings.Contains(c.call, "/v1/hosts")
}

func (u *mutationUser) spell(call string) (line, body string) {
	parts := append(strings.SplitN(strings.NewReplacer("ID", u.id, "NAME", u.name).Replace(call), " ", 3), "")
	return parts[0] + " " + parts[1], parts[2]
}

// insist repeats a call until it gets anything but a 503.
func (u *mutationUser) insist(line, body, key string) (a answer) {
	u.t.Helper()
	localtest.Eventually(u.t, line+" is answered", func() bool {
		var err error
		a, err = u.try(line, body, "Idempotency-Key", key)
		return err == nil && a.StatusCode != http.StatusServiceUnavailable
	})
	return a
}

func (u *mutationUser) succeed(call string) answer { return u.succeedWith(call, rand.Text()) }

func (u *mutationUser) succeedWith(call, key string) answer {
	u.t.Helper()
	line, body := u.spell(call)
	a := u.insist(line, body, key)
	if a.StatusCode/100 != 2 {
		u.t.Fatalf("%s: %s got %s", u.name, line, a.raw)
	}
	if id, ok := a.json["id"].(string); ok {
		u.id = id
	}
	return a
}

func TestEveryChangingRouteTakesAKeyAndHasACase(t *testing.T) {
	_, operator := start(t)
	harmless := regexp.MustCompile(`-link$|^create-read-token$|^preview-`)
	for _, methods := range operator.want(200, "GET /openapi.json", "").json["paths"].(map[string]any) {
		for method, op := range methods.(map[string]any) {
			id := op.(map[string]any)["operationId"].(string)
			_, hasCase := mutationCases()[id]
			hasCase = hasCase || id == "retry-crawl"    // It needs a site that fails, as in retry_test.go, and then is create-crawl.
			hasCase = hasCase || id == "finish-sign-in" // It has no token, and is never repeated: see package signin.
			hasCase = hasCase || id == "sign-out"       // It ends the token that a repeat would need: see there too.
			changes, takesKey := method != "get" && !harmless.MatchString(id), strings.Contains(fmt.Sprint(op), "name:Idempotency-Key")
			if takesKey != changes || hasCase != changes {
				t.Errorf("%s: changes something: %t, takes a key: %t, has a case: %t", id, changes, takesKey, hasCase)
			}
		}
	}
}

func TestNoRepeatUndoesALaterChange(t *testing.T) {
	_, operator := start(t)
	for id, c := range mutationCases() {
		u := c.begin(operator, id)
		line, body := u.spell(c.call)
		u.succeedWith(c.call, "key")
		for _, call := range c.inverse {
			u.succeed(call)
		}
		if again := u.insist(line, body, "key"); again.StatusCode/100 != 2 && again.StatusCode != 404 && again.StatusCode != 409 {
			t.Errorf("%s: its repeat got %s", id, again.raw)
		}
		look, want := u.spell("GET " + c.look)
		text, absent := strings.CutPrefix(want, "!")
		if got := u.insist(look, "", "").raw; strings.Contains(string(got), text) == absent {
			t.Errorf("%s: after its repeat, %s should show %s: %s", id, look, want, got)
		}
	}
}

func TestNoChangeOutlivesItsToken(t *testing.T) {
	_, operator := start(t)
	for id, c := range mutationCases() {
		if c.isOperators() || strings.Count(c.call, " ") == 1 { // Nothing can hold up a call without a body.
			continue
		}
		u := c.begin(operator, id)
		line, body := u.spell(c.call)
		token := u.succeed(`POST /v1/tokens {"name": "Eve", "role": "admin"}`).json["token"]
		if status := u.as(token).during(line, body, func() { u.succeed("DELETE /v1/tokens/ID") }); status != http.StatusUnauthorized {
			t.Errorf("%s got %d", id, status)
		}
	}
}

func TestTheOperatorsCallForATenantMakesNoTokenAfterItsDeletion(t *testing.T) {
	cluster, operator := start(t)
	cluster.Tenant(t, "library")
	remove := func() { operator.want(204, "DELETE /v1/tenants/library?confirm=library", "") }
	if status := operator.during("POST /v1/tokens", `{"name": "Ada", "role": "admin"}`, remove, api.TenantHeader+": library"); status != http.StatusNotFound {
		t.Errorf("it got %d", status)
	}
}

// during makes a call, and does something after it has been let in and before its body is sent.
func (u user) during(line, body string, meanwhile func(), header ...string) (status int) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(u.url, "http://"))
	if err != nil {
		u.t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n%s\r\n", line, u.token, len(body), strings.Join(append(header, ""), "\r\n"))
	for answers := bufio.NewReader(conn); ; {
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			u.t.Fatal(err)
		} else if answer.StatusCode != http.StatusContinue {
			return answer.StatusCode
		}
		meanwhile()
		_, _ = io.WriteString(conn, body) // if this fails, so does the read
	}
}

func TestNoChangeIsConfirmedUntilTheStoreHasIt(t *testing.T) {
	cluster, operator := start(t)
	users := map[string]*mutationUser{}
	for id, c := range mutationCases() {
		if !slices.Contains([]string{"create-seed-list", "add-seeds", "create-import"}, id) { // They cannot even begin without it.
			users[id] = c.begin(operator, id)
		}
	}
	folder := filepath.Join(cluster.Dir, "store")
	if err := os.Rename(folder, folder+"-away"); err != nil {
		t.Fatal(err)
	}
	var calls sync.WaitGroup
	for id, u := range users {
		calls.Go(func() {
			line, body := u.spell(mutationCases()[id].call)
			for try := range 2 { // The second may find its work done.
				a, err := u.try(line, body, "Idempotency-Key", "key")
				if err != nil || a.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("%s, try %d: %s %v", id, try, a.raw, err)
				} else if id == "create-block" && a.json["type"] == api.ProblemUnconfirmed && (a.json["instance"] == nil || a.json["result"] == nil) {
					t.Errorf("the problem does not name the block: %s", a.raw)
				}
			}
		})
	}
	calls.Wait()
	blocker := users["create-block"]
	localtest.Eventually(t, "the block is said to be in force", func() bool {
		line, body := blocker.spell(mutationCases()["create-block"].call)
		return blocker.want(503, line, body, "Idempotency-Key", "key").json["type"] == api.ProblemUnconfirmed
	})
	if blocks := blocker.want(503, "GET /v1/blocks", "").json["result"].(map[string]any)["blocks"].([]any); len(blocks) != 1 {
		t.Errorf("the blocks are %v", blocks)
	}
	if err := os.Rename(folder+"-away", folder); err != nil {
		t.Fatal(err)
	}
	blocker.succeedWith(mutationCases()["create-block"].call, "key")
}

func TestACuratorNeitherPublishesNorPrunesByWhatAnAdminHasStopped(t *testing.T) {
	cluster, operator := start(t)
	admin := operator.as(cluster.Tenant(t, "library"))
	curator, _ := admin.named("Student", "curator")
	admin.want(201, "POST /v1/collections", `{"name": "news", "access": "public"}`)
	const published = `{"seeds": ["http://slow.test/100000/1"], "collection": "news"}`
	crawl := admin.submit(published)
	curator.want(200, "POST "+crawl+"/suspend", "")
	curator.want(403, "POST "+crawl+"/resume", "")
	curator.want(403, "POST "+crawl+"/cancel", "")
	public := admin.want(201, "POST /v1/schedules", `{"cron": "@yearly", "crawl": `+published+`}`).Header.Get("Location")
	pruning := admin.want(201, "POST /v1/schedules", `{"cron": "@yearly", "keep_days": 1, "crawl": `+endless+`}`).Header.Get("Location")
	curator.want(403, "PATCH "+public, `{"cron": "* * * * *"}`)
	for _, schedule := range []string{public, pruning} {
		curator.want(200, "PATCH "+schedule, `{"paused": true}`)
		curator.want(403, "PATCH "+schedule, `{"paused": false}`)
	}
}

func TestARepeatedDeletionGetsTheAnswerOfTheFirst(t *testing.T) {
	_, operator := start(t)
	operator.want(404, "DELETE /v1/collections/c", "", "Idempotency-Key", "early")
	operator.want(201, "POST /v1/collections", `{"name": "c"}`)
	operator.want(404, "DELETE /v1/collections/c", "", "Idempotency-Key", "early")
	for range 2 {
		operator.want(204, "DELETE /v1/collections/c", "", "Idempotency-Key", "timely")
	}
	operator.want(404, "DELETE /v1/collections/c", "", "Idempotency-Key", "late")
}

func TestACallAboutAnotherTenantsCollectionSparesOnesOwn(t *testing.T) {
	cluster, operator := start(t)
	library := operator.as(cluster.Tenant(t, "library"))
	library.want(201, "POST /v1/collections", `{"name": "c"}`)
	library.want(404, "PATCH /v1/collections/c?tenant=museum", `{"access": "public"}`)
	library.want(404, "DELETE /v1/collections/c?tenant=museum", "")
}
