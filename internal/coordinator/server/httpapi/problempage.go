package httpapi

import (
	"encoding/json"
	"html/template"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"
)

// isPerson reports whether a request comes from a browser that follows a link. Such a one has no token.
func isPerson(r *http.Request) bool {
	return r.Header.Get("Authorization") == "" && strings.Contains(r.Header.Get("Accept"), "text/html")
}

// A pageWriter turns a problem document, which is written in one piece, into a page.
type pageWriter struct {
	http.ResponseWriter
	page      *template.Template
	isProblem bool
}

func problemPage() *template.Template {
	return template.Must(template.New("").Parse(`<!doctype html>
<html lang="en"><meta name="viewport" content="width=device-width, initial-scale=1"><title>fairshare</title>
<link rel="stylesheet" href="/static/style.css">
<main><div class="card empty">
{{if eq .Status 401}}<h1>This link has expired</h1>
<p>Or it was not copied whole. A download link lasts for 15 minutes, and a link to a replay for 12 hours. Ask whoever sent it for a new one.
Only the links of a published collection last for good.</p>
{{else}}<h1>{{.Title}}</h1><p>{{.Detail}}</p>{{end}}
<a class="button" href="/">Open the dashboard</a></div></main></html>
`))
}

func (w *pageWriter) WriteHeader(status int) {
	if w.isProblem = w.Header().Get("Content-Type") == ProblemType; w.isProblem {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; frame-ancestors 'none'")
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *pageWriter) Write(p []byte) (int, error) {
	var problem huma.ErrorModel
	if !w.isProblem || json.Unmarshal(p, &problem) != nil {
		return w.ResponseWriter.Write(p)
	}
	return len(p), w.page.Execute(w.ResponseWriter, problem)
}

// Unwrap lets http.ResponseController reach the connection.
func (w *pageWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
