package httpapi

import (
	"net/http"
)

// allowOtherOrigins lets a replay tool on any site read a download. It must bring
// a signature or a token of its own: for "*", browsers add no credentials.
func allowOtherOrigins(h http.Header) {
	h.Set("Access-Control-Allow-Origin", "*")
	h.Set("Access-Control-Expose-Headers",
		"Accept-Ranges, Content-Disposition, Content-Length, Content-Location, Content-Range, ETag, Location, Retry-After")
}

func answerPreflight(w http.ResponseWriter, _ *http.Request) {
	allowOtherOrigins(w.Header())
	w.Header().Set("Access-Control-Allow-Methods", "GET, HEAD")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, If-Range, Prefer, Range")
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
}
