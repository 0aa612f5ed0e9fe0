package importer

// This file is a client of WASAPI's data transfer API.

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/sys/strict"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

const (
	maxLocations = 3
	// A request is tried again after pauses that double: for a minute if the server is in trouble, and less often if it sends a wrong file.
	troubleTries, wrongTries = 7, 3
	firstPause, longestPause = time.Second, 10 * time.Minute
	stallTimeout             = 2 * time.Minute
)

// A sourceError is the server's fault, and not ours.
type sourceError struct {
	error
	tries int // that such a request is worth
}

func blameSource(format string, args ...any) error {
	return sourceError{fmt.Errorf(format, args...), 1}
}

func troubleUnless(final bool, err error) error {
	if final {
		return sourceError{err, 1}
	}
	return sourceError{err, troubleTries}
}

// A source makes one request at a time, with the crawl's delay in between.
type source struct {
	list, userAgent string
	headers         crawl.Headers // see RoundTrip
	delay           time.Duration
	transport       http.RoundTripper
	turns           turns // the transport
	notBefore       time.Time

	settings crawl.Import
	seat     *bulkhead.Seat
	large    *semaphore.Weighted // its tenant's: see grow
	isLarge  bool

	pages map[identity]string   // the URL of the page on which each of this part's files was last seen
	fresh map[identity][]string // the locations on the page that was last read again

	listed, unlisted int // the different files of all parts, and how many more the list counts
}

// newSource returns a source whose table the caller must close.
func (j *job) newSource(spec *crawl.Spec) *source {
	s := &source{
		settings: spec.Import, seat: j.CPU.Seat(&j.tenant.queue), large: j.tenant.large,
		list: spec.Seeds[0], userAgent: j.UserAgent(j.Crawl), headers: spec.Headers.At(weburl.Host(spec.Seeds[0])), delay: spec.Politeness.Delay(),
	}
	reserve := func(ctx context.Context, cuts int, cut func()) func() {
		release, began := j.Reserve(ctx, j.Owner.GetTenant(), cuts, cut), time.Now()
		if release == nil {
			return nil
		}
		return func() { release(); j.slotUs.Add(time.Since(began).Microseconds()) }
	}
	observe := func(url string, err error) { j.Observe(j.Owner.GetTenant(), j.Crawl, url, new(fetch.Exchange), err) }
	s.turns = turns{wake: wait.NewSignal(), permit: j.lease.Permit, locate: j.Dialer.Locate, reserve: reserve, observe: observe, next: strict.Transport(&http.Transport{
		Proxy: j.Dialer.Proxy, DialContext: j.Dialer.DialContext, TLSHandshakeTimeout: fetch.ConnectTimeout,
		DisableCompression: true, DisableKeepAlives: true, MaxResponseHeaderBytes: 64 << 10,
	})}
	// Each part of a list has a connection, so together they ask for up to that many.
	policy := gate.Policy{Weight: spec.Weight, Connections: max(spec.Import.Parts, 1), Delay: s.delay}
	s.transport, s.turns.table = &s.turns, j.lease.Agent.Open(j.Crawl, j.Head.Token, policy, s.turns.wake.Raise)
	s.turns.table.SetOwner(j.Owner)
	s.turns.table.Pool()
	return s
}

// RoundTrip sees each redirect too, so that no stranger gets the password.
func (s *source) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header = http.Header{"User-Agent": {s.userAgent}}
	if url, err := weburl.Normalize(r.URL.String()); err == nil && weburl.Origin(url) == weburl.Origin(s.list) || isSibling(r.URL, s.list) {
		for name, value := range s.headers {
			r.Header.Set(name, value)
		}
	}
	return s.transport.RoundTrip(r)
}

// isSibling reports whether two https URLs are of one registered domain. Archive-It lists files at one of its hosts, and serves them at another.
func isSibling(u *url.URL, list string) bool {
	return u.Scheme == "https" && u.Port() == "" && strings.HasPrefix(list, "https:") &&
		crawl.RegisteredDomain(strings.ToLower(u.Hostname())) == crawl.RegisteredDomain(weburl.Host(list))
}

// get calls use with a body, and again with another if the failure may pass.
func (s *source) get(ctx context.Context, url string, use func(body io.Reader) error) error {
	return s.getWithin(ctx, troubleTries, url, use)
}

func (s *source) getWithin(ctx context.Context, tries int, url string, use func(body io.Reader) error) (err error) {
	s.turns.cuts = 0
	for try := 0; try < tries; try++ {
		if !wait.Sleep(ctx, time.Until(s.notBefore)) {
			break
		}
		var rest time.Duration
		rest, err = s.try(ctx, url, use)
		failure, failed := errors.AsType[sourceError](err)
		if s.notBefore = time.Now().Add(max(s.delay, rest)); failed && errors.Is(failure.error, errCut) {
			try--
			continue
		} else if !failed || try+1 >= failure.tries {
			break
		}
		s.notBefore = s.notBefore.Add(wait.Backoff(try, firstPause, longestPause))
	}
	return cmp.Or(ctx.Err(), err)
}

func (s *source) try(ctx context.Context, address string, use func(io.Reader) error) (rest time.Duration, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return 0, blameSource("its URL is not valid")
	}
	response, err := (&http.Client{Transport: s}).Do(request)
	if err != nil { // Its URL may be signed, and is not shown.
		return 0, troubleUnless(errors.Is(err, fetch.ErrRefused) || errors.Is(err, fetch.ErrTunnelRefused), explain(cmp.Or(errors.Unwrap(err), err)))
	}
	defer response.Body.Close()
	if status := response.StatusCode; status != http.StatusOK {
		return retryAfter(response),
			troubleUnless(status < 500 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout, fmt.Errorf("the server answered %d %s", status, http.StatusText(status)))
	}
	body := &counter{Reader: response.Body}
	if err = use(body); err != nil && unlessEOF(body.err) != nil {
		err = sourceError{fmt.Errorf("it broke off after %d bytes: %w", body.n, explain(body.err)), troubleTries}
	}
	return 0, err
}

// explain leaves the worker's addresses out of an error that a tenant may read.
func explain(err error) error {
	if errors.Is(err, errCut) {
		return err
	}
	return fetch.Explain(err)
}

// retryAfter is for how long a refusal asks us to stay away.
func retryAfter(r *http.Response) time.Duration {
	if r.StatusCode < http.StatusBadRequest {
		return 0
	}
	return fetch.RetryAfter(r.Header.Get, time.Now())
}

// checksumsOf takes {"md5": "HEX"}, as Archive-It writes them, and also "md5:HEX; sha1:HEX" or a list of such.
func checksumsOf(text string) map[string]string {
	sums := map[string]string{}
	words := strings.FieldsFunc(text[:min(len(text), 2<<10)], func(c rune) bool { return strings.ContainsRune("{}[]\",:; \t\r\n", c) })
	for i := 1; i < len(words); i++ {
		if name := strings.ReplaceAll(strings.ToLower(words[i-1]), "-", ""); newHash(name) != nil && len(words[i]) >= 20 {
			sums[name] = index.Printable(words[i], "")
		}
	}
	return sums
}

func newHash(name string) hash.Hash {
	if create := map[string]func() hash.Hash{"md5": md5.New, "sha1": sha1.New, "sha256": sha256.New, "sha512": sha512.New}[name]; create != nil {
		return create()
	}
	return nil
}
