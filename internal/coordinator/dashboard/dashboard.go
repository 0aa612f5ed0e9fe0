// Package dashboard serves the pages that people use in a browser.
//
// They are a client of the public API like any other, so they can show nobody
// more than their token allows. The files are plain modules embedded in the
// program: there is no build step, and nothing is loaded from elsewhere.
//
// Names and URLs on these pages are hostile text. The scripts build elements and
// text nodes, never markup, and the content security policy makes the browser
// enforce that. The token lives in the tab's session storage and travels in a
// header; with no cookie, another site has no request to forge.
package dashboard

import (
	"embed"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
)

//go:embed static
var files embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Register serves the dashboard at /, its files under /static/, and the page to which a provider sends whoever has signed in.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		serve(w, r, "index.html")
	})
	mux.HandleFunc("GET "+api.SignInPage+"{tenant}", func(w http.ResponseWriter, r *http.Request) {
		serve(w, r, "signedin.html")
	})
	mux.HandleFunc("GET /static/{name}", func(w http.ResponseWriter, r *http.Request) {
		serve(w, r, r.PathValue("name"))
	})
}

func serve(w http.ResponseWriter, r *http.Request, name string) {
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
	r.Header.Del("Range") // Anyone may ask, and thousands of ranges would make a small file a large answer.
	http.ServeFileFS(w, r, files, "static/"+name)
}
