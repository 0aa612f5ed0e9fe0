package server_test

import "testing"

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
