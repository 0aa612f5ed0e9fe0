package post

// Replay tools look a POST up as a GET that has its body in its query. Webrecorder's "Request Body
// Canonicalization" describes that, but pywb and ReplayWeb.page each depart from it in their own way.

import (
	"encoding/base64"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxQueryLength is where pywb cuts a query, in characters.
const maxQueryLength = 4096

// Query returns a body as pywb puts it into a key.
func Query(contentType, body string) string {
	query := encode(contentType, body, url.QueryEscape, func(f field) bool { return f.name == "" })
	if mediaType(contentType) == typeForm && utf8.ValidString(body) {
		query = unescape(body)
	}
	length := 0
	for i := range query {
		if length++; length > maxQueryLength {
			return query[:i]
		}
	}
	return query
}

// ViewerQuery returns a body as ReplayWeb.page expects it in the requestBody of an index.
func ViewerQuery(contentType, body string) string {
	asBrowsers := strings.NewReplacer("~", "%7E", "%2A", "*")
	escape := func(text string) string { return asBrowsers.Replace(url.QueryEscape(text)) }
	return encode(contentType, body, escape, func(f field) bool { return f.value == "" })
}

// encode leaves out the fields of JSON that ignored accepts.
func encode(contentType, body string, escape func(string) string, ignored func(field) bool) string {
	var fields []field
	var ok bool
	switch kind := mediaType(contentType); {
	case kind == typeForm && utf8.ValidString(body), body == "":
		return body
	case kind == typeMultipart:
		fields, ok = multipartFields(contentType, body)
	case kind == typeJSON, kind == typeText:
		fields, ok = jsonFields(body)
		fields, ok = numbered(slices.DeleteFunc(fields, ignored)), ok || kind == typeJSON
	}
	if !ok {
		return "__wb_post_data=" + base64.StdEncoding.EncodeToString([]byte(body))
	}
	var query strings.Builder
	for i := 0; i < len(fields) && query.Len() < 3*MaxBodyBytes; i++ { // A long key above a long list would be repeated without bound.
		query.WriteString("&" + escape(fields[i].name) + "=" + escape(fields[i].value))
	}
	return strings.TrimPrefix(query.String(), "&")
}

// numbered turns the repeats of a name into name.2_, name.3_ and so on, as far as a query has room for them.
func numbered(fields []field) []field {
	seen, bytes := map[string]int{}, 0
	for i, f := range fields {
		if bytes += len(f.name); bytes > 3*MaxBodyBytes {
			return fields[:i]
		}
		if seen[f.name]++; seen[f.name] > 1 {
			fields[i].name += "." + strconv.Itoa(seen[f.name]) + "_"
		}
	}
	return fields
}
