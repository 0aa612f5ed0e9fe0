package server_test

import (
	"net/url"
	"testing"
)

func TestAHostPatternThatCanMatchNothingIsRefused(t *testing.T) {
	_, operator := start(t)
	const limit = `{"delay_ms": 1000, "connections": 1}`
	for _, name := range []string{"*", "*.", "*.*", "*a.test", "a*.test", "www.*.test", "a.*", "*.*.a.test", "**.a.test",
		".a.test", "a..test", "a.test,b.test", "{a,b}.test", "*.0.0.1", "10.0.0.*", "*.[::1]"} {
		operator.want(422, "PUT /v1/hosts/"+url.PathEscape(name), limit)
	}
	for name, spelt := range map[string]string{"*.Bücher.TEST.": "*.xn--bcher-kva.test", "*.test": "*.test", "a_b.test": "a_b.test", "10.0.0.1": "10.0.0.1"} {
		operator.want(200, "PUT /v1/hosts/"+url.PathEscape(name), limit).has(t, `{"host": "`+spelt+`"}`)
	}
	operator.want(200, "PUT /v1/hosts/"+url.PathEscape("[2001:db8::1]"), limit)
}
