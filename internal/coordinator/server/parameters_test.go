package server_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestEveryCallRefusesAParameterThatItDoesNotKnow(t *testing.T) {
	_, operator := start(t)
	calls := []string{"GET /v1/crawls?state=running&state=finished", "GET /v1/crawls?name=100%", "GET /v1/crawls?limit=1;state=paused"}
	for path, methods := range operator.want(200, "GET /openapi.json", "").json["paths"].(map[string]any) {
		for method := range methods.(map[string]any) {
			if strings.HasPrefix(path, "/v1/") && path != "/v1/sign-in" { // That takes no token, and its proof is checked first.
				calls = append(calls, strings.ToUpper(method)+" "+regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "x")+"?colour=red")
			}
		}
	}
	if len(calls) < 40 {
		t.Fatalf("only %d calls are described", len(calls))
	}
	for _, call := range calls {
		if detail := operator.want(422, call, "").json["detail"].(string); !strings.HasPrefix(detail, "query") {
			t.Errorf("%s: %s", call, detail)
		}
	}
}

func TestCrawlsAreFoundByNameScheduleAndWarning(t *testing.T) {
	cluster, operator := start(t)
	for _, name := range []string{"News 1", "Sport", "news 2, cut"} {
		request := localtest.Hasty(localtest.Seed("a.test", 1))
		if request.Name = &name; strings.HasSuffix(name, "cut") {
			request.Limits.MaxBodyBytes = new(int64(2000))
		}
		cluster.Finished(t, request)
	}
	for query, want := range map[string][]string{
		"name=NEWS": {"news 2, cut", "News 1"}, "name=weather": nil, "name=news&state=running": nil, "schedule=none": nil,
		"warning=truncated": {"news 2, cut"}, "warning=any&name=news": {"news 2, cut"}, "warning=seed_failed": nil,
	} {
		var got []string
		for cursor, more := "", true; more; {
			page := operator.want(200, "GET /v1/crawls?limit=1&"+query+"&cursor="+cursor, "").json
			for _, c := range page["crawls"].([]any) {
				got = append(got, c.(map[string]any)["name"].(string))
			}
			cursor, more = page["next"].(string)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s finds %q", query, got)
		}
	}
	operator.want(422, "GET /v1/crawls?warning=truncted", "")
}
