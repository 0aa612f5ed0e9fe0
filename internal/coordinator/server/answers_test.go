package server

// This file tries every kind of change against every read and every repeat, while the store takes no change of the ledger.
// The reads come from the OpenAPI document, and each changing route there must be among everyChange.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http/httptest"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A step is one call, as "METHOD PATH BODY". If it makes something, later steps have that one's id as {makes}.
// {n} is the same in all steps of one furnishing, and different in each.
type step struct {
	route, who, call, makes string
	key                     string // tells equal calls apart
}

const (
	signedInCrawl = `{"seeds": ["http://a.test/"], "collection": "c{n}", "headers": {"X-Secret": "s"}}`
	yearly        = `{"cron": "@yearly", "crawl": {"seeds": ["http://a.test/"], "politeness": {"delay_ms": {n}0}}}`
)

// furniture is what everyChange works on.
func furniture() []step {
	return []step{
		{call: `POST /v1/collections {"name": "c{n}", "access": "public"}`},
		{call: `POST /v1/collections {"name": "spare{n}"}`},
		{call: "POST /v1/crawls " + signedInCrawl, makes: "running"},
		{call: "POST /v1/crawls " + signedInCrawl, makes: "suspended"},
		{call: "POST /v1/crawls/{suspended}/suspend"},
		{call: "POST /v1/crawls/{suspended}/release"},
		{call: "POST /v1/crawls " + signedInCrawl, makes: "ended"},
		{call: "POST /v1/crawls/{ended}/cancel"},
		{call: `POST /v1/imports {"collection": "c{n}", "wasapi": "http://a.test/list"}`, makes: "import"},
		{call: "POST /v1/schedules " + yearly, makes: "schedule"},
		{call: `POST /v1/collections/c{n}/sites {"url": "http://site.test/"}`, makes: "site"},
		{call: `POST /v1/blocks {"url": "http://blocked.test/"}`, makes: "block"},
		{call: `POST /v1/webhooks {"url": "http://hooks.test/"}`, makes: "webhook"},
		{call: `POST /v1/tokens {"name": "Ada{n}", "role": "reader"}`, makes: "token"},
		{call: "POST /v1/seed-lists http://listed.test/", makes: "list"},
		{call: `POST /v1/collections {"name": "empty{n}"}`},
		{who: "operator", call: `PUT /v1/hosts/host{n}.test {"delay_ms": 7, "connections": 1}`},
	}
}

// everyChange can be made one by one on new furniture, or all in this order. Those from lastOfTheTenant on end the library's token.
func everyChange() []step {
	many := `"http://a.test/0"`
	for i := range 1001 {
		many += fmt.Sprintf(`, "http://a.test/%d"`, i)
	}
	return []step{
		{route: "create-crawl", call: "POST /v1/crawls " + signedInCrawl},
		{route: "create-crawl", call: `POST /v1/crawls {"seeds": [` + many + `]}`},
		{route: "update-crawl", call: `PATCH /v1/crawls/{running} {"weight": 2}`},
		{route: "update-crawl", call: `PATCH /v1/crawls/{ended} {"name": "renamed", "collection": "spare{n}"}`},
		{route: "add-seeds", call: "POST /v1/crawls/{running}/seeds http://a.test/more"},
		{route: "suspend-crawl", call: "POST /v1/crawls/{running}/suspend"},
		{route: "suspend-crawl", who: "operator", call: "POST /v1/crawls/{running}/suspend"},
		{route: "resume-crawl", call: "POST /v1/crawls/{suspended}/resume"},
		{route: "cancel-crawl", call: "POST /v1/crawls/{running}/cancel"},
		{route: "verify-crawl", who: "operator", call: "POST /v1/crawls/{ended}/verify"},
		{route: "release-crawl", who: "operator", call: "POST /v1/crawls/{ended}/release"},
		{route: "withhold-crawl", call: "DELETE /v1/crawls/{suspended}/release"},
		{route: "delete-crawl", call: "DELETE /v1/crawls/{ended}"},
		{route: "create-import", call: "POST /v1/imports?collection=c{n}&name=a.warc WARC/1.1"},
		{route: "create-import", call: `POST /v1/imports {"collection": "c{n}", "wasapi": "http://a.test/other"}`},
		{route: "delete-import", call: "DELETE /v1/imports/{import}"},
		{route: "create-seed-list", call: "POST /v1/seed-lists http://b.test/"},
		{route: "create-seed-list", who: "operator", key: ownOfTheOperator, call: "POST /v1/seed-lists http://b.test/"},
		{route: "create-crawl", who: "operator", key: ownOfTheOperator, call: "POST /v1/crawls " + someCrawl},
		{route: "create-token", who: "operator", key: ownOfTheOperator, call: `POST /v1/tokens {"name": "Ops{n}", "role": "reader"}`},
		{route: "delete-seed-list", call: "DELETE /v1/seed-lists/{list}"},
		{route: "create-schedule", call: "POST /v1/schedules " + yearly},
		{route: "create-schedule", call: `POST /v1/schedules {"cron": "@yearly", "crawl": {"seeds": [` + many + `]}}`},
		{route: "update-schedule", call: `PATCH /v1/schedules/{schedule} {"crawl": {"seeds": [` + many + `]}}`},
		{route: "run-schedule", call: "POST /v1/schedules/{schedule}/run"},
		{route: "delete-schedule", who: "operator", call: "DELETE /v1/schedules/{schedule}"},
		{route: "create-collection", call: `POST /v1/collections {"name": "new{n}"}`},
		{route: "update-collection", call: `PATCH /v1/collections/c{n} {"title": "Renamed"}`},
		{route: "update-collection", call: `PATCH /v1/collections/c{n} {"access": "private"}`},
		{route: "add-site", call: `POST /v1/collections/spare{n}/sites {"url": "http://new.test/", "every": "yearly"}`},
		{route: "update-site", call: `PATCH /v1/collections/c{n}/sites/{site} {"every": "yearly"}`},
		{route: "crawl-site", call: "POST /v1/collections/c{n}/sites/{site}/crawl"},
		{route: "remove-site", call: "DELETE /v1/collections/c{n}/sites/{site}"},
		{route: "import-sites", call: "PUT /v1/collections/c{n}/sites url\nhttp://table.test/"},
		{route: "delete-collection", call: "DELETE /v1/collections/empty{n}"},
		{route: "create-block", call: `POST /v1/blocks {"url": "http://a.test/"}`},
		{route: "create-block", who: "operator", call: `POST /v1/blocks {"url": "http://a.test/", "tenant": "library"}`},
		{route: "delete-block", call: "DELETE /v1/blocks/{block}"},
		{route: "create-webhook", call: `POST /v1/webhooks {"url": "http://hooks.test/new"}`},
		{route: "delete-webhook", call: "DELETE /v1/webhooks/{webhook}"},
		{route: "create-token", call: `POST /v1/tokens {"name": "Eve{n}", "role": "admin"}`},
		{route: "delete-token", call: "DELETE /v1/tokens/{token}"},
		{route: "delete-sign-in", call: "DELETE /v1/tenants/library/sign-in"},
		{route: "set-host", who: "operator", call: `PUT /v1/hosts/new{n}.test {"delay_ms": 7, "connections": 1}`},
		{route: "update-host", who: "operator", call: `PATCH /v1/hosts/host{n}.test {"delay_ms": 8}`},
		{route: "delete-host", who: "operator", call: "DELETE /v1/hosts/host{n}.test"},
		{route: "create-tenant", who: "operator", call: `POST /v1/tenants {"name": "new{n}"}`},
		{route: "update-tenant", who: "operator", call: `PATCH /v1/tenants/library {"min_delay_ms": {n}5}`},
		{route: lastOfTheTenant, who: "operator", call: "POST /v1/tenants/library/token"},
		{route: "revoke-token", who: "operator", call: "DELETE /v1/tenants/library/token"},
		{route: "delete-tenant", who: "operator", call: "DELETE /v1/tenants/library?confirm=library"},
	}
}

const lastOfTheTenant, ownOfTheOperator = "rotate-token", "it concerns no tenant"

// needsTheWeb lists the changes that need a provider's answer, or a site's. They write the same kinds of key as
// delete-sign-in, create-token, delete-token and create-crawl. TestACrawlDoesNotListARetryThatTheStoreLacks has what a retry adds.
func needsTheWeb() []string {
	return []string{"set-sign-in", "finish-sign-in", "sign-out", "retry-crawl"}
}

// mayNarrow matches the reads that may be answered while the store lacks a change of their tenant: a crawl's status, downloads and replay.
var mayNarrow = regexp.MustCompile(`^(health|get-crawl|get-import|list-partitions|list-problems|list-webdata|get-replay|create-read-token|download-.*|lookup-.*cdx|create-.*-link)$`)

// A reply is an answer without what changes by itself.
type reply struct {
	status int
	body   any
}

func (r reply) isFinal() bool { return r.status/100 == 2 || r.status == 404 || r.status == 409 }

// steady drops what depends on the time of the call.
func steady(value any) any {
	switch value := value.(type) {
	case map[string]any:
		maps.DeleteFunc(value, func(name string, member any) bool {
			text, _ := member.(string)
			return name == "expires_at" || name == "attempt" || strings.Contains(text, "signature") || strings.Contains(text, "nonce=")
		})
		for _, member := range value {
			steady(member)
		}
	case []any:
		for _, element := range value {
			steady(element)
		}
	}
	return value
}

func (o *outage) take(s step) reply {
	parts := append(strings.SplitN(s.call, " ", 3), "")
	r, w := httptest.NewRequestWithContext(o.ctx, parts[0], parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+o.tokens[cmp.Or(s.who, "library")])
	r.Header.Set("Idempotency-Key", fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, s))))
	o.api.ServeHTTP(w, r)
	var body any
	if json.Unmarshal(w.Body.Bytes(), &body) != nil {
		body = w.Body.String()
	}
	return reply{w.Code, steady(body)}
}

// A furnishing has the ids of one set of furniture.
type furnishing map[string]string

func (f furnishing) spell(s step) step {
	for name, id := range f {
		s.call = strings.ReplaceAll(s.call, "{"+name+"}", id)
	}
	return s
}

// furnish returns the calls that it has made.
func (o *outage) furnish(n string, steps []step) (f furnishing, made []step) {
	f = furnishing{"n": n}
	provider := &wire.SignIn{Issuer: "http://login.test", ClientId: "client", Roles: map[string]string{"staff": "reader"}}
	if err := o.ledger.SetSignIn(o.ctx, ledger.OwnWork, "library", provider, ""); err != nil {
		o.Fatal(err)
	}
	for _, s := range steps {
		s = f.spell(s)
		s.key = n + s.makes
		got := o.take(s)
		if made = append(made, s); got.status/100 != 2 {
			o.Fatalf("%.100s: %v", s.call, got)
		} else if s.makes != "" {
			f[s.makes] = got.body.(map[string]any)["id"].(string)
		}
	}
	return f, made
}

// routes returns the API's reads, each on all the furniture that fits, and the ids of its changes.
func (o *outage) routes() (reads []step, changes []string) {
	things := map[string][]string{
		"/v1/crawls/{id}": {"{running}", "{suspended}", "{ended}"}, "/wasapi/v1/webdata/{id}": {"{ended}"}, "/v1/imports/{id}": {"{import}"},
		"/v1/collections/{name}": {"c{n}", "spare{n}"}, "/v1/schedules/{id}": {"{schedule}"}, "/v1/blocks/{id}": {"{block}"},
		"/v1/webhooks/{id}": {"{webhook}"}, "/v1/tenants/{name}": {"library"}, "/v1/hosts/{host}": {"host{n}.test"},
	}
	inputs := map[string]string{
		"lookup-cdx": "?url=a.test", "lookup-collection-cdx": "?url=a.test", "search": "?q=a", "search-collection": "?q=a", "search-pages": "?q=a",
		"diff": "?url=a.test", "preview-seed-list": " http://a.test/", "preview-exclusion": ` {"exclude": ["a"]}`,
	}
	first := regexp.MustCompile(`^([^{]*)\{\w+\}`)
	for path, methods := range o.want(200, "operator", "GET /openapi.json", "")["paths"].(map[string]any) {
		for method, op := range methods.(map[string]any) {
			id := op.(map[string]any)["operationId"].(string)
			if strings.Contains(fmt.Sprint(op), "name:Idempotency-Key") {
				changes = append(changes, id)
				continue
			}
			paths := []string{path}
			if found := first.FindStringSubmatch(path); found != nil {
				if paths = nil; things[found[0]] == nil {
					o.Errorf("there is no furniture for %s", path)
				}
				for _, thing := range things[found[0]] {
					paths = append(paths, found[1]+thing+strings.NewReplacer("{number}", "0", "{filename}", "none").Replace(path[len(found[0]):]))
				}
			}
			for _, path := range paths {
				reads = append(reads, step{route: id, call: strings.ToUpper(method) + " " + path + inputs[id]})
			}
		}
	}
	slices.SortFunc(reads, func(a, b step) int { return strings.Compare(a.call, b.call) })
	return reads, changes
}

func TestEveryChangingRouteIsTriedAgainstTheAnswers(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		_, changes := o.routes()
		for _, id := range changes {
			if !slices.ContainsFunc(everyChange(), func(s step) bool { return s.route == id }) && !slices.Contains(needsTheWeb(), id) {
				t.Errorf("add %s to everyChange", id)
			}
		}
	})
}

func TestNoAnswerShowsAChangeThatTheStoreLacks(t *testing.T) {
	all := everyChange()
	repeatable := all[:slices.IndexFunc(all, func(s step) bool { return s.route == lastOfTheTenant })]
	for _, change := range all {
		t.Run(change.route, func(t *testing.T) {
			t.Parallel()
			simulateWithoutWorker(t, func(o *outage) {
				other, earlier := o.furnish("2", slices.Concat(furniture(), repeatable))
				f, made := o.furnish("3", furniture())
				f["untouched"] = other["running"]
				o.tryAgainst(f.spell(change), f, slices.Concat(earlier, made))
			})
		})
	}
}

// tryAgainst makes a change that the store does not get, and compares each answer with the one before it.
func (o *outage) tryAgainst(change step, f furnishing, repeats []step) {
	routes, _ := o.routes()
	var reads []step
	for _, s := range routes {
		for _, s.who = range []string{"library", "museum", "operator"} {
			isOfTheCluster := s.route == "get-cluster" || s.route == "get-promises" // The operator sees these as they are.
			isOpen := s.route == "begin-sign-in"                                    // It is the library's read, whoever makes it.
			if !isOfTheCluster && (!isOpen || s.who == "library") {
				reads = append(reads, f.spell(s))
			}
		}
	}
	before := map[step]reply{}
	for _, s := range slices.Concat(repeats, reads) {
		before[s] = o.take(s)
		time.Sleep(time.Second / 10) // for the limiters
	}
	o.failPuts(store.LedgerPrefix)
	if got := o.take(change); got.status != 503 || got.body.(map[string]any)["type"] != api.ProblemUnconfirmed {
		o.Fatalf("the change got %v", got)
	} else if made, _ := got.body.(map[string]any)["instance"].(string); made != "" {
		o.wantUnseen(routes, path.Base(made))
	}
	isTheLibrarys := !strings.Contains(change.route, "-host") && change.route != "create-tenant" && change.key != ownOfTheOperator
	for _, s := range reads {
		switch got := o.take(s); {
		case s.route == "get-usage" && got.status == 503: // It also shows commits, so it waits for all that the ledger has.
		case (got.isFinal() || s.who == "museum") && !reflect.DeepEqual(got, before[s]):
			o.Errorf("%s, by the %s, has gone from\n%.1500v to\n%.1500v", s.call, s.who, fmt.Sprint(before[s]), fmt.Sprint(got))
		case got.isFinal() && s.who == "library" && isTheLibrarys && !mayNarrow.MatchString(s.route):
			o.Errorf("%s has not waited for its tenant's change", s.call)
		case got.status != before[s].status && s.who == "library" && !isTheLibrarys:
			o.Errorf("%s has waited for a change that is not its tenant's", s.call)
		}
		time.Sleep(time.Second / 10)
	}
	altersAccess := regexp.MustCompile(`block|token|release|withhold|sign-in|tenant$`).MatchString(change.route) || strings.Contains(change.call, "private")
	if got := o.take(f.spell(step{call: "GET /v1/crawls/{untouched}/warc"})); got.status != 200 && !altersAccess {
		o.Errorf("the download of another crawl got %v", got)
	}
	o.failPuts("")
	for _, s := range repeats {
		time.Sleep(time.Second / 10)
		o.checkRepeat(s, before[s], change)
	}
}

// wantUnseen tries each read on the thing that an unconfirmed change has made, whatever its kind.
func (o *outage) wantUnseen(routes []step, made string) {
	thing := regexp.MustCompile(`\{(running|import|schedule|block|webhook)\}|c\{n\}`)
	for _, s := range routes {
		if thing.MatchString(s.call) {
			s.call = thing.ReplaceAllString(s.call, made)
			if got := o.take(s); got.status/100 == 2 {
				o.Errorf("%s got %d", s.call, got.status)
			}
			time.Sleep(time.Second / 10)
		}
	}
}

// checkRepeat demands the earlier answer, or a part of it, unless the change has ended the caller or deleted what the call is about.
func (o *outage) checkRepeat(s step, before reply, change step) {
	got := o.take(s)
	if members, _ := got.body.(map[string]any); members["partial"] == true {
		whole := before.body.(map[string]any)
		if there := o.take(step{who: s.who, call: fmt.Sprint("GET ", members["location"])}); there.status != 503 || whole["id"] != members["id"] {
			o.Errorf("the repeat of %.100s is %v, and its location has %v", s.call, got, there)
		}
		delete(members, "partial")
		delete(members, "location")
		before.body = maps.Clone(whole)
		maps.DeleteFunc(before.body.(map[string]any), func(name string, _ any) bool { _, kept := members[name]; return !kept })
	}
	mayBeGone := strings.HasPrefix(change.call, "DELETE") || change.route == lastOfTheTenant || change.route == "import-sites"
	isDoubted := got.status == 503 && strings.Contains(fmt.Sprint(got.body), "not final")
	if isDoubted && (mayBeGone || before.status/100 != 2) {
		return
	} else if !reflect.DeepEqual(got, before) {
		o.Errorf("the repeat of %.100s has gone from\n%.1500v to\n%.1500v", s.call, fmt.Sprint(before), fmt.Sprint(got))
	}
}

func (o *outage) failPuts(prefix string) {
	o.objects.SetHook(func(call storetest.Call) (fault storetest.Fault) {
		if call.Op == storetest.Put && strings.HasPrefix(call.Name, prefix) {
			fault.Err = storetest.ErrInjected
		}
		return fault
	})
}

func TestACrawlDoesNotListARetryThatTheStoreLacks(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		id := o.submit()
		o.want(200, "library", "POST /v1/crawls/"+id+"/cancel", "")
		spec := crawl.DefaultSpec()
		spec.Seeds, spec.Retry.Of = []string{"http://a.test/"}, []string{id}
		o.failPuts("")
		retry, err := o.ledger.SubmitListed(o.ctx, ledger.Latest, ledger.NewCall(ledger.Request{Tenant: "library"}), "library", "library", spec, "", "")
		if result := o.unconfirmed("library", "GET /v1/crawls/"+id, ""); err != nil || !strings.Contains(result, retry.ID) {
			t.Fatal(result, err)
		}
		o.setStore(nil)
		time.Sleep(2 * time.Second)
		o.want(200, "library", "POST /v1/crawls/"+retry.ID+"/cancel", "")
		o.failPuts("")
		o.unconfirmed("library", "DELETE /v1/crawls/"+retry.ID, "")
		o.unconfirmed("library", "GET /v1/crawls/"+id, "")
	})
}

func TestASlowStoreConfirmsEveryChangeOfABusyTenant(t *testing.T) {
	for _, change := range everyChange() {
		if change.route == lastOfTheTenant {
			break
		}
		t.Run(change.route, func(t *testing.T) {
			t.Parallel()
			simulateWithoutWorker(t, func(o *outage) {
				f, _ := o.furnish("2", furniture())
				o.objects.SetHook(func(call storetest.Call) (fault storetest.Fault) {
					if call.Op == storetest.Put && strings.HasPrefix(call.Name, store.LedgerPrefix) {
						fault.Delay = 5 * time.Second
					}
					return fault
				})
				o.tasks.Go(func() { // Each of these changes alters what all answers may show.
					for i := 0; wait.Sleep(o.ctx, time.Second); i++ {
						o.tasks.Go(func() {
							o.take(step{who: "operator", call: fmt.Sprintf(`PATCH /v1/tenants/library {"max_queued": %d}`, 1000+i)})
						})
					}
				})
				time.Sleep(10 * time.Second)
				got := o.take(f.spell(change))
				for began := time.Now(); got.status == 503 && time.Since(began) < time.Minute; {
					got = o.take(f.spell(change))
				}
				if got.status/100 != 2 {
					t.Errorf("after a minute of repeats it got %v", got)
				}
			})
		})
	}
}

func tableOf(sites int) step {
	text := []byte("PUT /v1/collections/c/sites url")
	for i := range sites {
		text = fmt.Appendf(text, "\nhttp://site%d.test/", i)
	}
	return step{call: string(text)}
}

func TestATableThatARepeatFinishesHasOneRowInTheAuditTrail(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		o.want(201, "library", "POST /v1/collections", `{"name": "c"}`)
		table := tableOf(1000)
		whole := o.ctx
		o.client.SetFaults(ledgertest.Faults{Delay: 100 * time.Millisecond})
		short, hangUp := context.WithTimeout(whole, time.Second)
		defer hangUp()
		o.ctx = short
		first := o.take(table)
		o.ctx = whole
		again := o.take(table)
		if added, _ := again.body.(map[string]any)["added"].(float64); first.status != 503 || added == 0 || added == 1000 {
			t.Fatalf("the first try has not broken off: %.200s, and then %.200s", fmt.Sprint(first), fmt.Sprint(again))
		}
		if trail := fmt.Sprint(o.want(200, "library", "GET /v1/audit", "")); strings.Count(trail, "/c/sites") != 1 {
			t.Errorf("the trail is %s", trail)
		}
	})
}

func TestARepeatedChangeSucceedsAfterItsCrawlHasEnded(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		path := "/v1/crawls/" + o.submit()
		changes := []step{{call: "PATCH " + path + ` {"weight": 2}`}, {call: "POST " + path + "/suspend"}, {call: "POST " + path + "/resume"}}
		for _, s := range slices.Concat(changes, []step{{call: "POST " + path + "/cancel"}}, changes) {
			if got := o.take(s); got.status != 200 {
				t.Errorf("%s got %v", s.call, got)
			}
		}
		o.want(409, "library", "PATCH "+path, `{"weight": 2}`)
	})
}

func TestATableIsWholeAlthoughARestoreHasUndoneItsFirstSteps(t *testing.T) {
	simulateWithoutWorker(t, func(o *outage) {
		o.want(201, "library", "POST /v1/collections", `{"name": "c"}`)
		sites := func() int {
			return ledger.View(o.ledger, func(s *rules.State) int {
				c, _ := s.Collections.Get("library", "c")
				n, _ := s.Sites.Count(c.Record.GetId())
				return n
			})
		}
		old, imported := o.kv.Disk(), make(chan reply)
		o.failPuts(store.LedgerPrefix)
		o.client.SetFaults(ledgertest.Faults{Delay: 20 * time.Millisecond})
		go func() { imported <- o.take(tableOf(3000)) }()
		for sites() < 500 {
			time.Sleep(time.Millisecond)
		}
		o.kv.Bootstrap(old)
		o.setStore(nil)
		if got := <-imported; got.status != 200 || sites() != 3000 {
			t.Errorf("the collection has %d sites after %.200s", sites(), fmt.Sprint(got))
		}
	})
}

func TestATableThatBeginsAgainRemovesNoSiteThatWasAddedMeanwhile(t *testing.T) {
	simulateWithoutWorker(t, func(o *outage) {
		o.want(201, "library", "POST /v1/collections", `{"name": "c"}`)
		imported := make(chan reply)
		o.client.SetFaults(ledgertest.Faults{Delay: 200 * time.Millisecond})
		go func() { imported <- o.take(tableOf(6000)) }()
		time.Sleep(2 * time.Second)
		site := o.want(201, "library", "POST /v1/collections/c/sites", `{"url": "http://colleague.test/"}`)["id"].(string)
		o.kv.Bootstrap(o.kv.Disk())
		if got := <-imported; got.status != 503 {
			t.Errorf("the table got %.200s", fmt.Sprint(got))
		}
		time.Sleep(10 * time.Second)
		o.want(200, "library", "GET /v1/collections/c/sites/"+site, "")
	})
}

func TestARepeatThatHasWaitedForACancelHasTheFinalCounts(t *testing.T) {
	simulateOutage(t, func(o *outage) {
		submit := step{call: "POST /v1/crawls " + someCrawl}
		id := o.take(submit).body.(map[string]any)["id"].(string)
		o.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 800 * time.Millisecond} })
		o.commitOnePage(id)
		o.tasks.Go(func() { o.take(step{call: "POST /v1/crawls/" + id + "/cancel"}) })
		time.Sleep(50 * time.Millisecond)
		if got := fmt.Sprint(o.take(submit)); !strings.Contains(got, "state:cancelled") || !strings.Contains(got, "saved:1") {
			t.Errorf("the repeat got %s", got)
		}
	})
}
