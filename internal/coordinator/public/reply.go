package public

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
)

// clientTimeout is how long a reader may take to send a body, or to take each piece of an answer.
const clientTimeout, pieceBytes = time.Minute, 64 << 10

// A reply is the connection to a reader, who may stall. It knows how long it has waited for that, and can be aborted meanwhile.
type reply struct {
	http.ResponseWriter
	control *http.ResponseController // Its errors are ignored, since only writers in tests have no deadlines.
	proxied bool

	mu             sync.Mutex
	begun, aborted bool
	waited         time.Duration
	waitingSince   time.Time
}

func newReply(w http.ResponseWriter, in *http.Request) *reply {
	w.Header().Set("Cache-Control", "private, no-cache")
	r := &reply{ResponseWriter: w, control: http.NewResponseController(w), proxied: in.Header.Get("X-Forwarded-For") != ""}
	if in.ContentLength != 0 {
		_ = r.control.SetReadDeadline(time.Now().Add(clientTimeout))
		w.Header().Set("Connection", "close") // or net/http would wait for the rest of the body before it answers
	}
	return r
}

func (r *reply) WriteHeader(status int) {
	_ = r.await(true, func() error { r.ResponseWriter.WriteHeader(status); return nil }) // The body will fail too.
}

func (r *reply) Write(p []byte) (n int, err error) {
	for len(p) > n && err == nil {
		err = r.await(true, func() error {
			written, err := r.ResponseWriter.Write(p[n:min(len(p), n+pieceBytes)])
			n += written
			return err
		})
	}
	return n, err
}

// receive reads the request's body, up to one byte beyond a limit.
func (r *reply) receive(body io.Reader, limit int64) (data []byte, _ error) {
	err := r.await(false, func() (err error) {
		data, err = io.ReadAll(io.LimitReader(body, limit+1))
		return err
	})
	return data, err
}

func (r *reply) await(writes bool, client func() error) error {
	r.mu.Lock()
	if r.aborted {
		r.mu.Unlock()
		return context.Canceled
	}
	if r.proxied && writes && !r.begun {
		fitHead(r.Header())
	}
	r.begun, r.waitingSince = r.begun || writes, time.Now()
	_ = r.control.SetWriteDeadline(time.Now().Add(clientTimeout))
	r.mu.Unlock()
	err := client()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waited, r.waitingSince = r.waited+time.Since(r.waitingSince), time.Time{}
	return err
}

func (r *reply) hasBegun() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.begun || r.aborted
}

func (r *reply) clientTime() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waitingSince.IsZero() {
		return r.waited
	}
	return r.waited + time.Since(r.waitingSince)
}

// abort does nothing while the reader can still be told why.
func (r *reply) abort() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.aborted = r.begun || !r.waitingSince.IsZero(); r.aborted {
		_, _ = r.control.SetReadDeadline(time.Now()), r.control.SetWriteDeadline(time.Now())
	}
}

// A problem is an error that a reader is shown.
type problem struct {
	status        int
	Title, Detail string
	Similar       string // a link, if any
}

func (p *problem) Error() string { return p.Detail }

var (
	errNoSuchPage  = &problem{status: http.StatusNotFound, Title: "Not found", Detail: "There is no public collection or page at this address."}
	errNotArchived = &problem{status: http.StatusNotFound, Title: "Not in this collection", Detail: "This collection has no capture of that page."}
	errBlocked     = &problem{status: http.StatusUnavailableForLegalReasons, Title: "Taken down", Detail: "The keepers of this collection have withdrawn this page from the public."}
	errMethod      = &problem{status: http.StatusMethodNotAllowed, Title: "Not allowed", Detail: "An archive can only be read."}
	errBusy        = &problem{status: http.StatusTooManyRequests, Title: "Too busy", Detail: "The archive has no time for this now. Ask again soon, or for less."}
	errCold        = &problem{status: http.StatusServiceUnavailable, Title: "In cold storage", Detail: "This capture is kept in cold storage. Ask the keepers of this collection to have it brought back."}
	errUnavailable = &problem{status: http.StatusServiceUnavailable, Title: "Not available", Detail: "The archive cannot be read now. Ask again soon."}
)

func badRequest(detail string) error {
	return &problem{status: http.StatusBadRequest, Title: "Not understood", Detail: detail}
}

// problemFor tells a stranger nothing of an unexpected error, which goes to the log.
func (r *request) problemFor(err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	switch {
	case errors.Is(err, ledger.ErrNotFound), errors.Is(err, archive.ErrThinned): // It has just been deleted.
		return errNotArchived
	case store.ColdObject(err) != "":
		return errCold
	case r.account.refused.Load():
		return errBusy
	case !errors.Is(err, ledger.ErrUnavailable) && !errors.Is(err, context.Canceled):
		r.complaints.Do(func() { r.cfg.Log.Warn("a public link failed", "tenant", r.tenant, "collection", r.name, "error", err) })
	}
	return errUnavailable
}
