package importer

// This file has an import's requests take their turns at the gate, so that its server gets no more from imports and crawls together than from the boldest.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A Permit is a lease's right to make requests.
type Permit interface {
	MayBegin() bool
	Context() context.Context // it ends when no request may be open
}

var (
	errCut     = errors.New("the request had to give way")
	errStalled = errors.New("the server stopped sending")
)

// turns is a transport that makes each request in a turn of its own. It is for one request at a time.
type turns struct {
	next    http.RoundTripper
	table   *gate.Table
	wake    wait.Signal
	permit  Permit
	locate  func(ctx context.Context, url string) (address string)
	reserve func(_ context.Context, cuts int, cut func()) (release func()) // nil if the worker has no place
	observe func(url string, err error)                                    // takes the outcome of a request that was not cut short

	cuts int // of the present file
}

// RoundTrip fails with errCut, as its body may, if the request has been cut short through no fault of the server's.
func (t *turns) RoundTrip(r *http.Request) (*http.Response, error) {
	url, err := weburl.Normalize(r.URL.Scheme + "://" + r.URL.Host + "/")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	turn, release, err := t.await(ctx, url, func() { cancel(errCut) })
	if err != nil {
		cancel(nil)
		return nil, err
	}
	t.table.Prolong(turn, t.cuts)
	body := &turnBody{ctx: ctx, cancel: cancel, ended: make(chan struct{})}
	body.watchdog = time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	go t.watch(turn, release, body, t.permit.Context())
	response, err := t.next.RoundTrip(r.WithContext(ctx))
	if cause := context.Cause(ctx); cause == nil || cause == errStalled {
		t.observe(url, err)
	}
	if err != nil {
		err = body.explain(err)
		body.end()
		return nil, err
	}
	if rest := retryAfter(response); rest > 0 {
		t.table.RetryAfter(time.Now(), turn.Host, time.Now().Add(rest))
	}
	body.ReadCloser, response.Body = response.Body, body
	return response, nil
}

func (t *turns) await(ctx context.Context, url string, cut func()) (_ *gate.Turn, release func(), _ error) {
	host := weburl.Host(url)
	address := t.locate(ctx, url)
	defer func() { t.table.Want(time.Now(), host, 0, 0) }()
	for ctx.Err() == nil {
		if !t.permit.MayBegin() {
			t.table.Want(time.Now(), host, 0, 0)
			wait.Sleep(ctx, timing.RenewEvery)
			continue
		}
		t.table.Want(time.Now(), host, 1, 0)
		switch turn, next := t.table.Next(time.Now()); {
		case turn == nil:
			t.wake.Await(ctx, next)
		case turn.Locate && address != "":
			t.table.Located(time.Now(), host, address)
			t.table.End(time.Now(), turn, time.Time{})
		default:
			if release = t.reserve(ctx, t.cuts, cut); release != nil && t.permit.MayBegin() {
				return turn, release, nil
			} else if release != nil {
				release()
			}
			t.table.Want(time.Now(), host, 0, 0)
			t.table.End(time.Now(), turn, time.Time{})
			wait.Sleep(ctx, timing.RenewEvery)
		}
	}
	return nil, nil, context.Cause(ctx)
}

// watch ends the turn with its request, also while nobody reads the body.
func (t *turns) watch(turn *gate.Turn, release func(), body *turnBody, permitted context.Context) {
	defer close(body.ended)
	defer release()
	began := time.Now()
	for body.ctx.Err() == nil {
		select {
		case <-body.ctx.Done():
		case <-permitted.Done():
			body.cancel(errCut)
		case <-t.wake:
			if t.table.Recalled(); turn.Cut {
				t.cuts++
				body.cancel(errCut)
			}
		}
	}
	body.watchdog.Stop()
	t.table.Observe(time.Now(), turn.Host, time.Since(began))
	t.table.End(time.Now(), turn, time.Now())
}

// A turnBody is a response's body, with which a turn ends.
type turnBody struct {
	io.ReadCloser
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
	ended    chan struct{}
}

func (b *turnBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == nil {
		b.watchdog.Reset(stallTimeout)
	} else if err != io.EOF {
		err = b.explain(err)
	}
	return n, err
}

func (b *turnBody) explain(err error) error {
	if cause := context.Cause(b.ctx); cause != nil {
		return cause
	}
	return err
}

func (b *turnBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}

func (b *turnBody) end() {
	b.cancel(nil)
	<-b.ended
}
