package post

// Replay tools look a POST up as a GET that has its body in its query. Webrecorder's "Request Body
// Canonicalization" describes that, but pywb and ReplayWeb.page each depart from it in their own way.

import (
	"encoding/base64"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxQueryLength is where pywb cuts a query, in characters.
const maxQueryLength = 4096

// MaxKeyedBytes of a body that another program has saved, or that a reader sends, make its query.
const MaxKeyedBytes = 256 << 10

// typeForPywb goes by the start of a type, as pywb does.
func typeForPywb(contentType string) string {
	for _, kind := range []string{typeForm, typeJSON, typeText} {
		if strings.HasPrefix(contentType, kind) {
			return kind
		}
	}
	if strings.HasPrefix(contentType, "multipart/") {
		return typeMultipart
	}
	return mediaType(contentType)
}

// asInPython writes a number of JSON as Python does, but a whole one without a point.
func asInPython(number string) string {
	n, err := strconv.ParseFloat(number, 64)
	switch {
	case err != nil, !strings.ContainsAny(number, ".eE"):
		return number
	case n == math.Trunc(n):
		return strconv.FormatFloat(n, 'f', 0, 64)
	case math.Abs(n) < 1e-4:
		return strconv.FormatFloat(n, 'e', -1, 64)
	}
	return strconv.FormatFloat(n, 'f', -1, 64)
}

// Query returns a body as pywb puts it into a key.
func Query(contentType, body string) string {
	return keyQuery(typeForPywb(contentType), contentType, body, asInPython)
}

// EarlierQuery is Query as the indexes of formats before 9 have it.
func EarlierQuery(contentType, body string) string {
	return keyQuery(mediaType(contentType), contentType, body, strings.Clone)
}

func keyQuery(kind, contentType, body string, number func(string) string) string {
	query := encode(kind, contentType, body, url.QueryEscape, number, func(f field) bool { return f.name == "" })
	if kind == typeForm && utf8.ValidString(body) {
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
	return encode(mediaType(contentType), contentType, body, escape, strings.Clone, func(f field) bool { return f.value == "" })
}

// encode leaves out the fields of JSON that ignored accepts.
func encode(kind, contentType, body string, escape, number func(string) string, ignored func(field) bool) string {
	var fields []field
	var ok bool
	switch {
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
		if fields[i].isNumber {
			fields[i].value = number(fields[i].value)
		}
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
