package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/harborlight/fairshare/internal/crawl/seedfile"
)

// Upload is a body that is too large to read at once. It is exported because huma reads only such embedded fields.
type Upload struct {
	body     io.Reader
	request  *http.Request
	deadline *http.ResponseController
	opaque   bool // see TakeAsItIs

	pay      func(work time.Duration) error
	idle     *atomic.Int64 // since the last read: see NoWork
	workFrom time.Time     // when the work on the last read began; zero if there is none
}

// Resolve implements huma.Resolver.
func (u *Upload) Resolve(ctx huma.Context) []error {
	r, w := humago.Unwrap(ctx)
	u.body = bufio.NewReaderSize(io.LimitReader(r.Body, 2*seedfile.MaxBytes), 8*httpBufferBytes) // a connection cuts small reads short
	u.request, u.deadline = r, http.NewResponseController(w)
	admitted := ctx.Context().Value(admissionKey{}).(admission)
	u.pay, u.idle = admitted.pay, admitted.idle
	return nil
}

// NoWork returns a function by which the reader of a call's Upload says that it has only waited for so long. Its tenant
// does not pay for that. Otherwise a slow store or a busy coordinator would use up its savings, and then count tenfold.
func NoWork(ctx context.Context) func(time.Duration) {
	admitted, isCall := ctx.Value(admissionKey{}).(admission)
	return func(waited time.Duration) {
		if isCall {
			admitted.idle.Add(int64(waited))
		}
	}
}

// TakeAsItIs is for a body that is only stored, and has a bound of its own. The time between
// reads goes into waiting for the store, so its tenant pays by the byte.
func (u *Upload) TakeAsItIs() { u.opaque, u.body = true, u.request.Body }

// Read lets the client take as long as it keeps sending. Its tenant first pays for the time
// since the last read, which went into unpacking and checking what that returned.
func (u *Upload) Read(p []byte) (int, error) {
	var work time.Duration
	if !u.workFrom.IsZero() {
		work = time.Since(u.workFrom)
	}
	if u.idle != nil {
		work = max(0, work-time.Duration(u.idle.Swap(0)))
	}
	if err := u.pay(work); err != nil {
		return 0, err
	}
	_ = u.deadline.SetReadDeadline(time.Now().Add(ClientTimeout)) // not every writer has deadlines
	n, err := u.body.Read(p)
	u.workFrom = time.Now().Add(-time.Duration(n)) // Receiving a byte takes about a nanosecond.
	if u.opaque {
		u.workFrom, err = time.Time{}, cmp.Or(u.pay(time.Duration(3*n)), err)
	} else if n == 0 {
		u.workFrom = time.Time{}
	} else if err == io.EOF {
		return n, nil // so that these bytes are paid for too, by the read that finds none
	}
	if err == io.EOF {
		_ = u.deadline.SetReadDeadline(time.Time{})
	}
	return n, err
}

// Drain comes before a refusal. Many clients see only a broken connection if they get an answer while they are sending.
func (u *Upload) Drain() { _, _ = io.Copy(io.Discard, u) }

// ContentLength is the length that the request states, or -1.
func (u *Upload) ContentLength() int64 { return u.request.ContentLength }
