package server

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// An operation is a route as the OpenAPI document describes it.
type operation struct {
	OperationID string
	Role        string `json:"x-role"`
	Parameters  []struct{ Name, In string }
}

func (op operation) takes(query string) bool {
	return slices.Contains(op.Parameters, struct{ Name, In string }{query, "query"})
}

func (o *outage) call(who, method, path, body string) (status int, answer string) {
	r, w := httptest.NewRequestWithContext(o.ctx, strings.ToUpper(method), path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+o.tokens[who])
	o.api.ServeHTTP(w, r)
	return w.Code, w.Body.String()
}

// oneOfEach has the library make a thing of each kind, and returns their names by the folder of their paths.
func (o *outage) oneOfEach() map[string]string {
	names := map[string]string{"/v1/collections": "letters", "/v1/tenants": "library", "/v1/hosts": "a.test"}
	o.want(201, "library", "POST /v1/collections", `{"name": "letters"}`)
	for folder, body := range map[string]string{
		"/v1/crawls":     someCrawl,
		"/v1/imports":    `{"collection": "letters", "wasapi": "http://a.test/webdata"}`,
		"/v1/schedules":  `{"cron": "@yearly", "crawl": ` + someCrawl + `}`,
		"/v1/seed-lists": "http://a.test/",
		"/v1/blocks":     `{"url": "http://a.test/", "reason": "an order"}`,
		"/v1/webhooks":   `{"url": "http://hooks.test/"}`,
		"/v1/tokens":     `{"name": "Ada", "role": "reader"}`,
	} {
		names[folder] = o.want(201, "library", "POST "+folder, body)["id"].(string)
	}
	names["/wasapi/v1/webdata"] = names["/v1/crawls"]
	return names
}

// The routes come from the OpenAPI document, so this test fails for a new kind of thing until oneOfEach makes one.
func TestNoRoleOfAnotherTenantFindsOrChangesAnything(t *testing.T) {
	roles := []string{"anyone", "reader", "curator", "admin", "operator"}
	parameter := regexp.MustCompile(`\{\w+\}`)
	simulateOutage(t, func(o *outage) {
		names := o.oneOfEach()
		holdings := func() (lists []string) {
			for _, list := range strings.Fields("crawls imports collections schedules seed-lists blocks webhooks tokens") {
				_, answer := o.call("library", "GET", "/v1/"+list, "")
				if !strings.Contains(answer, names["/v1/"+list]) {
					o.Fatalf("the library's own list of %s is %s", list, answer)
				}
				lists = append(lists, answer)
			}
			return lists
		}
		before := holdings()
		var document struct {
			Paths map[string]map[string]operation
		}
		if _, text := o.call("", "GET", "/openapi.json", ""); json.Unmarshal([]byte(text), &document) != nil || len(document.Paths) < 40 {
			o.Fatalf("the document is %.200s", text)
		}
		for _, role := range roles[1:4] {
			o.tokens[role] = o.want(201, "museum", "POST /v1/tokens", `{"name": "`+role+`", "role": "`+role+`"}`)["token"].(string)
			for template, methods := range document.Paths {
				for method, op := range methods {
					folder, _, named := strings.Cut(template, "/{")
					if named && names[folder] == "" {
						o.Fatalf("oneOfEach makes nothing for %s", template)
					}
					path := strings.NewReplacer("{number}", "1", "{filename}", names[folder]+"-00000.warc.gz").Replace(template)
					path = parameter.ReplaceAllString(path, names[folder]) + "?"
					for query, value := range map[string]string{"tenant": "library", "url": "http://a.test/", "q": "page"} {
						if op.takes(query) {
							path += query + "=" + value + "&"
						}
					}
					body := "{}"
					if op.OperationID == "preview-exclusion" {
						body = `{"pattern": "x"}`
					} else if op.OperationID == "add-site" {
						body = `{"url": "http://a.test/"}`
					} else if op.OperationID == "set-sign-in" {
						body = `{"issuer": "http://login.test", "client_id": "c", "roles": {"staff": "admin"}}`
					}
					status, answer := o.call(role, method, path, body)
					switch {
					case slices.Index(roles, role) < slices.Index(roles, op.Role):
						if status != http.StatusForbidden {
							o.Errorf("%s %s is for %s, and answers a %s with %d", method, template, op.Role, role, status)
						}
					case named && status != http.StatusNotFound:
						o.Errorf("%s %s answers another tenant's %s with %d: %s", method, template, role, status, answer)
					case !named && method == "get":
						for _, name := range names {
							if status != http.StatusOK || strings.Contains(answer, name) {
								o.Errorf("%s answers another tenant's %s with %d: %s", template, role, status, answer)
							}
						}
					}
				}
			}
		}
		if after := holdings(); !slices.Equal(before, after) {
			o.Errorf("the library had %s, and now has %s", before, after)
		}
	})
}
