package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"
)

const maxProfileSeconds = 600

// ProfileQuery names a profile as net/http/pprof does.
type ProfileQuery struct {
	Name     string        // "profile" for the CPU, "heap", "allocs" or "goroutine"
	Duration time.Duration // of a CPU profile
	Debug    int           // above zero: as text
}

// profileWorker is /debug/pprof for workers, which have no HTTP port.
func (s *server) profileWorker(w http.ResponseWriter, r *http.Request) {
	seconds, err := strconv.Atoi(cmp.Or(r.FormValue("seconds"), "30"))
	if err != nil || seconds < 1 || seconds > maxProfileSeconds {
		writeProblem(w, s.problemFor(r.Pattern, Invalid("query.seconds", "expected 1 to %d", maxProfileSeconds)))
		return
	}
	query := ProfileQuery{Name: r.PathValue("profile"), Duration: time.Duration(seconds) * time.Second}
	query.Debug, _ = strconv.Atoi(r.FormValue("debug"))
	ctx, cancel := context.WithTimeout(r.Context(), query.Duration+backendTimeout)
	defer cancel()
	data, err := s.backend.ProfileWorker(ctx, r.PathValue("name"), query)
	if err != nil {
		writeProblem(w, s.problemFor(r.Pattern, err))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(data) // it fails only if the client has gone
}
