package post

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"unicode/utf8"
)

// call reads a path, a space and a body, which is a form unless it begins like JSON.
func call(line string) Call {
	path, body, _ := strings.Cut(strings.TrimSpace(line), " ")
	kind := typeForm
	if strings.IndexAny(body, "{[") == 0 {
		kind = typeJSON
	}
	return Call{URL: "https://a.test" + path, Page: "https://a.test/stories", Header: http.Header{"Content-Type": {kind}}, Body: strings.ReplaceAll(body, "¶", "\n")}
}

const reading = `/graphql {"query": "{ a }"}
	/graphql {"operationName": "SavedVotes", "variables": {"email": "a"}, "query": "# a\n query SavedVotes($email: String) { me { id } subscription { id } }"}
	/api {"query": "fragment F on A { a } query { ...F }"}
	/graphql [{"query": "{ a }"}, {"query": "query B { b }", "operationName": "B"}]
	/graphql query=%7B+a+%7D&variables=%7B%7D
	/graphql {"operationName": "GetLikes", "extensions": {"persistedQuery": {"version": 1, "sha256Hash": "ab"}}}
	/graphql {"operationName": "ArticleBySlug", "extensions": {"persistedQuery": {"version": 1, "sha256Hash": "ab"}}}
	/graphql [{"operationName": "StoryComments", "extensions": {"persistedQuery": {"sha256Hash": "a"}}}, {"operationName": "Feed", "extensions": {"persistedQuery": {"sha256Hash": "b"}}}]
	/graphql {"id": "ab", "operationName": "HeaderQuery", "variables": {}}
	/1/indexes/*/queries {"requests": [{"indexName": "a", "params": "query=b"}]}
	/news/_search {"query": {"match": {"title": "how to delete a vote"}}}
	/news/_msearch {}¶{"size": 10}¶
	/multi_search {"searches": [{"q": "a"}]}
	/wp-admin/admin-ajax.php action=alm_get_posts&nonce=1
	/wp-admin/admin-ajax.php action=loadmore&query=%7B%22update_post_meta_cache%22%3Atrue%2C%22title%22%3A%22%22%7D&page=1
	/wp-admin/admin-ajax.php action=td_ajax_block&page=2
	/views/ajax?_wrapper_format=drupal_ajax view_name=news&page=1
	/rpc {"jsonrpc": "2.0", "id": 1, "method": "articles.list"}
	/rpc [{"method": "getVoteCount"}, {"method": "getStory"}]
	/twirp/news.Service/ListComments {}
	/Default.aspx/GetData {"id": 1}
	/api/v2/stories {"section": "a"}
	/api/comments {"story": 1, "cursor": null}
	/api/search {"text": "harbour", "publish_date": "2026"}
	/ajax/loadmoreposts.php
	/api/getStoriesAndAuthors {}
	/api/suche {"begriff": "a"}
	/api/things {"from": 10, "size": 10}
	/api/x {"q": "harbour"}
	/stories page=2`

const others = `/graphql {"query": "mutation { a }"}
	/graphql {"query": "query A { a } \u006dutation B { b }", "operationName": "B"}
	/graphql {"query": "mutation { a }", "query": "{ a }"}
	/graphql {"query": "{ a }", "Query": "mutation { a }"}
	/query {"query": "\"\"\"a\"\"\" mutation { a }"}
	/graphql?query=mutation%7Ba%7D {"query": "{ a }"}
	/graphql [{"query": "{ a }"}, {"query": "mutation { b }"}]
	/graphql [{"query": "{ a }"}, {"extensions": {"persistedQuery": {"sha256Hash": "ab"}}}]
	/graphql [{"query": "{ a }"}, {"id": "ab"}]
	/graphql {"query": "subscription { a }"}
	/query {"extensions": {"persistedQuery": {"sha256Hash": "ab"}}, "variables": {"page": 1}}
	/graphql {"operationName": "LikeStory", "variables": {"page": 1}, "extensions": {"persistedQuery": {"sha256Hash": "ab"}}}
	/graphql {"operationName": "ApplaudStory", "extensions": {"persistedQuery": {"sha256Hash": "ab"}}}
	/graphql {"operationName": "GetOrCreateCart", "extensions": {"persistedQuery": {"sha256Hash": "ab"}}}
	/rpc [{"method": "getStory"}, {"method": "frobnicate"}]
	/trpc/story.get,story.like?batch=1 {}
	/api/stories/12 {"pinned": true}
	/api/stories/12/archive
	/wp-admin/admin-ajax.php action=get_and_bump&id=3
	/api/fetchStoryThenFrobnicate {}
	/api/page-load {"url": "/"}
	/api/stories {"title": "a"}
	/api/stories?_method=DELETE {}
	/api/stories _method=put
	/api/comments {"story": 1, "page": 1, "text": "First!"}
	/api/comments comment[body]=a&page=1
	/api/comments {"page": 1, "comment": {"text": "First!"}}
	/api/vote {"page": 1}
	/api/views {"page": 12}
	/api/poll/results {"option": 2}
	/api/reading-list {"id": 1}
	/api/search/save {"q": "a"}
	/api/search {"q": "a", "email": "a@b.test"}
	/news/_delete_by_query {"query": {}}
	/api/listen
	/api/poll/results {"poll": 3, "answerId": 2}
	/api/carts/7/items {"sku": 3}
	/api/me/favorites/items {"id": 3}
	/wp-json/wordpress-popular-posts/v1/popular-posts wpp_id=3&sampling=0
	/api/list {"delete": true}
	/log/search {"q": "a"}
	/wp-admin/admin-ajax.php action=mark_as_read&page=1
	/e {"page": "/a", "ms": 12}
	/stories [12]
	/login user=a&password=b
	/form`

func TestOnlyWhatPlainlyReadsIsTakenForARead(t *testing.T) {
	for want, lines := range map[bool]string{true: reading, false: others} {
		for line := range strings.Lines(lines) {
			if call(line).Judge() != MayChange != want {
				t.Errorf("%s: want %v", strings.TrimSpace(line), want)
			}
		}
	}
	c := call(`/search {"q": "a"}`)
	if c.Header.Set("X-HTTP-Method-Override", "DELETE"); c.Judge() != MayChange || !c.IsDisguised() {
		t.Error("a DELETE passed for a read")
	}
}

func TestBodiesBecomeTheQueriesOfReplayTools(t *testing.T) {
	const boundary = "----WebKitFormBoundary0123456789abcdef"
	kind, form := Repeatable(typeMultipart+"; boundary="+boundary, "--"+boundary+"\r\nContent-Disposition: form-data; name=\"a\"\r\n\r\nb c\r\n--"+boundary+"--\r\n")
	if strings.Contains(kind+form, boundary) {
		t.Error("the boundary stayed")
	}
	for _, c := range [][4]string{
		{typeJSON + ";charset=UTF-8", `{"a": [1.0, "~* "], "b": {"a": null, "c": "", "d": true}}`, "a=1&a.2_=~%2A+&a.3_=null&c=&d=true", "a=1&a.2_=%7E*+&a.3_=null&d=true"},
		{typeJSON, "{", "", ""},
		{typeText, "[1]", "", "=1"},
		{typeForm, "a=b+%26", "a=b &", "a=b+%26"},
		{"", "abc", "__wb_post_data=YWJj", "__wb_post_data=YWJj"},
		{kind, form, "a=b+c", "a=b+c"},
	} {
		if pywbs, viewers := Query(c[0], c[1]), ViewerQuery(c[0], c[1]); pywbs != c[2] || viewers != c[3] {
			t.Errorf("%q: got %q and %q", c, pywbs, viewers)
		}
	}
}

func FuzzNoBodyHidesAMutationOrMakesALargeQuery(f *testing.F) {
	for line := range strings.Lines(reading + "\n" + others) {
		f.Add(call(line).URL[len("https://a.test/"):], call(line).Body)
	}
	f.Add("search", `{"`+strings.Repeat("é", 8000)+`":[`+strings.Repeat("1,", 8000)+"1]}")
	f.Fuzz(func(t *testing.T, path, body string) {
		body = body[:min(len(body), MaxBodyBytes)]
		for _, kind := range []string{typeJSON, typeText, typeForm, typeMultipart + "; boundary=a", ""} {
			if utf8.RuneCountInString(Query(kind, body)) > maxQueryLength || len(ViewerQuery(kind, body)) > 12*MaxBodyBytes {
				t.Errorf("as %s it makes a query that is too long", kind)
			}
			c := Call{URL: "https://a.test/" + path, Header: http.Header{"Content-Type": {kind}}, Body: body}
			c.Judge()
			if c.Body = "[" + body + `, {"query": "mutation { a }"}]`; json.Valid([]byte(body)) && c.Judge() != MayChange {
				t.Errorf("as %s it hides a mutation", kind)
			}
		}
	})
}
