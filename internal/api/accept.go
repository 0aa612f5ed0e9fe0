package api

import (
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2/negotiation"
)

// FormatByAccept gives a request for a list the parameter format, if it has none and its header Accept prefers Atom or CSV to JSON.
func FormatByAccept(r *http.Request) {
	accepted := strings.ToLower(strings.Join(r.Header.Values("Accept"), ","))
	best := negotiation.SelectQValue(accepted, []string{"application/json", "application/atom+xml", "text/csv"})
	if format := map[string]string{"application/atom+xml": "atom", "text/csv": "csv"}[best]; format != "" && !r.URL.Query().Has("format") {
		r.URL.RawQuery = strings.TrimPrefix(r.URL.RawQuery+"&format="+format, "&")
	}
}
