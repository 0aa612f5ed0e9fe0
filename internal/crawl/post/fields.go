// Package post reads the bodies of scripts' POSTs: to tell whether one only reads (reads.go), and to
// write it as the query by which replay tools find its answer (query.go).
package post

import (
	"cmp"
	"encoding/json"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/url"
	"strconv"
	"strings"
)

// MaxBodyBytes bounds a body. It lies in the frontier, and as a query in the index.
const MaxBodyBytes = 32 << 10

// The types of body that have fields.
const (
	typeForm      = "application/x-www-form-urlencoded"
	typeMultipart = "multipart/form-data"
	typeJSON      = "application/json"
	typeText      = "text/plain"
)

// A field is a value of a form, or a scalar in JSON under the nearest key above it. Names may repeat.
type field struct {
	name, value string
	within      string // the outermost key above it, if it lies in a second object
	isNumber    bool
}

func mediaType(contentType string) string {
	kind, _, _ := strings.Cut(contentType, ";")
	return strings.TrimSpace(kind)
}

func formFields(form string) (fields []field) {
	for pair := range strings.FieldsFuncSeq(form, func(r rune) bool { return r == '&' }) {
		name, value, _ := strings.Cut(pair, "=")
		fields = append(fields, field{name: unescape(name), value: unescape(value)})
	}
	return fields
}

func unescape(text string) string {
	if plain, err := url.QueryUnescape(text); err == nil {
		return plain
	}
	return text
}

func boundaryOf(contentType string) string {
	_, parameters, _ := mime.ParseMediaType(contentType) // One that is malformed has none.
	return parameters["boundary"]
}

// multipartFields fails for a form that uploads a file.
func multipartFields(contentType, body string) (fields []field, ok bool) {
	for parts := multipart.NewReader(strings.NewReader(body), boundaryOf(contentType)); ; {
		part, err := parts.NextPart()
		if err != nil || part.FileName() != "" {
			return fields, err == io.EOF
		}
		value, _ := io.ReadAll(part) // NextPart meets the same error.
		fields = append(fields, field{name: part.FormName(), value: string(value)})
	}
}

// Repeatable replaces the boundary of a multipart form, which a browser draws anew for each request.
func Repeatable(contentType, body string) (string, string) {
	const fixed = "----WebKitFormBoundaryFairshare0000000"
	boundary := boundaryOf(contentType)
	if mediaType(contentType) != typeMultipart || len(boundary) != len(fixed) || strings.Contains(body, fixed) {
		return contentType, body
	}
	return strings.Replace(contentType, boundary, fixed, 1), strings.ReplaceAll(body, boundary, fixed)
}

// jsonFields keeps the order of the text, and every value of a key that repeats: servers differ in which they take.
func jsonFields(text string) (fields []field, ok bool) {
	if !json.Valid([]byte(text)) { // This also bounds the depth.
		return nil, false
	}
	d := json.NewDecoder(strings.NewReader(text))
	d.UseNumber()
	next := func() json.Token {
		token, _ := d.Token() // The text is valid.
		return token
	}
	var walk func(name, within string)
	walk = func(name, within string) {
		value, isNumber := "null", false
		switch token := next().(type) {
		case json.Delim:
			for d.More() {
				if token == '{' {
					walk(next().(string), cmp.Or(within, name))
				} else {
					walk(name, within)
				}
			}
			next()
			return
		case string:
			value = token
		case bool:
			value = strconv.FormatBool(token)
		case json.Number:
			value, isNumber = token.String(), true
			if n, _ := token.Float64(); n == math.Trunc(n) && math.Abs(n) < 1<<53 {
				value = strconv.FormatInt(int64(n), 10)
			}
		}
		fields = append(fields, field{name, value, within, isNumber})
	}
	walk("", "")
	return fields, true
}
