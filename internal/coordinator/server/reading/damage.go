package reading

import (
	"errors"
	"maps"
	"net/http"
	"path"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// heldBytes is how much of a download is read before its status is sent. A client that
// resumes where a download broke is thus told why, even if it asks for a few bytes again.
const heldBytes = 32 << 10

// damageReporter returns what gives a crawl the warning damaged.
func (s *Service) damageReporter(id string) archive.DamageReporter {
	return s.cfg.Catalog.DamageReporter(id, s.cfg.Log)
}

// deliver has send write a download. If that fails at once the client gets a problem, and if it fails later, a transport error.
func (s *Service) deliver(w http.ResponseWriter, r *http.Request, send func(http.ResponseWriter) error) {
	held := &heldWriter{ResponseWriter: patientWriter{w}, status: http.StatusOK}
	err := send(held)
	if len(held.first) > 0 && givesSoundBeginning(w, r, err) {
		_ = held.release() // it fails only if the client has gone
	}
	switch {
	case err == nil:
		_ = held.release() // it fails only if the client has gone
	case !held.released:
		maps.DeleteFunc(w.Header(), func(name string, _ []string) bool {
			return slices.Contains([]string{"Content-Disposition", "Content-Length", "Content-Location", "Content-Range", "Etag"}, name)
		})
		err = s.cfg.Problems.UnlessDeleted(r.Context(), httpapi.ReaderOfAll(), &httpapi.CrawlPath{ID: r.PathValue("id")}, err)
		httpapi.WriteProblem(w, s.cfg.Problems.For(r.URL.Path, err))
	default:
		if r.Context().Err() == nil {
			s.cfg.Log.Warn("a download broke", "path", r.URL.Path, "error", err)
			_ = http.NewResponseController(w).Flush() // so that the client resumes at the very place
		}
		panic(http.ErrAbortHandler) // the way to make net/http reset the stream
	}
}

// givesSoundBeginning reports whether a download has met damage, and what lies before that is of use, however little it is.
// That is so for a crawl's WARC, if the client can resume it and thus learn why it broke off.
func givesSoundBeginning(w http.ResponseWriter, r *http.Request, err error) bool {
	isWhole, canResume := r.Header.Get("Range") == "", w.Header().Get("ETag") != ""
	return pack.IsDamage(err) && !errors.Is(err, archive.ErrIndexDamaged) && path.Base(r.URL.Path) == "warc" && isWhole && canResume
}

// A heldWriter sends nothing until it has heldBytes, or is released.
type heldWriter struct {
	http.ResponseWriter
	status   int
	first    []byte
	released bool
}

func (w *heldWriter) WriteHeader(status int) { w.status = status }

func (w *heldWriter) Write(p []byte) (int, error) {
	if !w.released && len(w.first)+len(p) < heldBytes {
		w.first = append(w.first, p...)
		return len(p), nil
	}
	if err := w.release(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

func (w *heldWriter) release() (err error) {
	if !w.released {
		w.ResponseWriter.WriteHeader(w.status)
		_, err = w.ResponseWriter.Write(w.first)
		w.first, w.released = nil, true
	}
	return err
}
