package server

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// heldBytes is how much of a download is read before its status is sent. A client that
// resumes where a download broke is thus told why, even if it asks for a few bytes again.
const heldBytes = 32 << 10

// damageReporter returns what gives a crawl the warning damaged.
func (s *Server) damageReporter(id string) archive.DamageReporter {
	return s.cfg.Catalog.DamageReporter(id, s.cfg.Log)
}

// damageWarning tells of the gaps that sealing has left, and of the objects in which readers have met damage.
func (s *Server) damageWarning(c ledger.Crawl) []api.Warning {
	gaps := c.Head.Gaps
	w := api.Warning{Code: crawl.WarnDamaged, Count: int64(len(gaps)), Example: "the next try to seal them will name an object", Advice: crawl.WarnDamaged.Advice()}
	if i := pack.NamedGap(gaps); i >= 0 {
		w.Example = gaps[i].Object
	}
	for _, place := range slices.Backward(s.cfg.Ledger.Damage(c.ID)) {
		sealedSince := strings.HasPrefix(place.Object, pack.Prefix) && pack.AllSealed(c.Head)
		if !sealedSince && !slices.ContainsFunc(gaps, func(g *wire.Gap) bool { return g.Object == place.Object }) {
			w.Count, w.Example = w.Count+1, place.Object
		}
	}
	if s.cfg.Ledger.IsPrunedRun(c) {
		w.Advice = "keep_days has deleted this run, and some of what it keeps is damaged or missing. Ask the operator to restore that. WASAPI has its other files. Deleting the run takes all its pages out of its collection."
	}
	if w.Count == 0 {
		return nil
	}
	return []api.Warning{w}
}

// explainDamage fills in the problem of a call that has met damage.
func explainDamage(p *huma.ErrorModel, err error) {
	where := "some of this crawl's data in the store"
	if damage, ok := errors.AsType[*pack.Damage](err); ok {
		where = "the store's object " + damage.Place.Object
	}
	if errors.Is(err, archive.ErrIndexDamaged) {
		p.Detail = fmt.Sprintf("%s is damaged or missing; it is only an index, which is made anew, so try again", where)
		return
	}
	p.Type, p.Detail = api.ProblemDamaged, fmt.Sprintf("%s is damaged or missing; tell the operator", where)
}

// explainCold fills in the problem of a call that needs an object in cold storage.
func explainCold(p *huma.ErrorModel, object string) {
	p.Type = api.ProblemCold
	p.Detail = fmt.Sprintf("the store's object %s is in cold storage, and nothing is lost; ask the operator to restore the objects under %s/ "+
		"(at Amazon with `aws s3api restore-object`, which can take up to two days), and then try again", object, path.Dir(object))
}

// deliver has send write a download. If that fails at once the client gets a problem, and if it fails later, a transport error.
func (s *Server) deliver(w http.ResponseWriter, r *http.Request, send func(http.ResponseWriter) error) {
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
		err = s.unlessDeleted(r.Context(), Caller{Operator: true}, &CrawlPath{ID: r.PathValue("id")}, err)
		writeProblem(w, s.problemFor(r.URL.Path, err))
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
