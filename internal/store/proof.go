package store

// A gateway proves to be the cluster's by serving its claim. It must do so before its first call, for each new
// connection, and after any failure. Behind a proxy it can be replaced without either, so it must do so after each answer that
// nothing else checks: "stored", "deleted", "missing", "full", or a listing. Bytes that are read have
// checksums, and a name that is deleted is one that no other cluster has. Amazon itself cannot be replaced, so its successes need no proof.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

// noClaim is the name of an object that no store has.
const noClaim = OwnerPrefix + "none"

var (
	errNotS3   = errors.New("what answers there is no S3 gateway")
	errRefused = errors.New("it refuses to show the cluster's claim")
)

// marks says which of its answers a gateway marks with a request's id. Most mark all, but some only their
// errors, or all but the objects that they serve. Where a mark is due, an answer without one comes from something in its place.
type marks struct {
	objects atomic.Bool // and so all others
	denials atomic.Bool // of status 404
}

// marksKey gives a request other marks than its gateway's.
type marksKey struct{}

// marked is the way to one gateway.
type marked struct {
	http.RoundTripper
	*marks
}

func (m marked) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := m.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if fresh, ok := r.Context().Value(marksKey{}).(*marks); ok {
		m.marks = fresh
	}
	status, isMarked := response.StatusCode, response.Header.Get("X-Amz-Request-Id") != ""
	var foreign bool
	switch {
	case status == http.StatusNoContent && r.Method != http.MethodDelete:
		foreign = true // the library would return neither a result nor an error
	case status == http.StatusNotFound && isMarked:
		m.denials.Store(true)
	case status == http.StatusNotFound:
		foreign = m.denials.Load()
	case isMarked:
		if status == http.StatusOK && r.Method == http.MethodGet && r.URL.RawQuery == "" {
			m.objects.Store(true)
		}
	case r.Method == http.MethodPut && status >= 400: // a proxy may keep a quota
	default:
		foreign = m.objects.Load()
	}
	if !foreign {
		return response, nil
	}
	response.Body.Close()
	return nil, fmt.Errorf("%w: it said %d", errNotS3, status)
}

type addressKey struct{}

// guardDials returns two transports. The first opens a connection only once the address that it has reached has served the
// claim, since a gateway that is replaced between two calls, or during a dial, fails none. The second is for that proof, and keeps no connection.
func (s *s3) guardDials(gw *gateway, transport http.RoundTripper) (guarded, direct http.RoundTripper) {
	shared, ok := transport.(*http.Transport)
	if !ok {
		return transport, transport
	}
	own, once := shared.Clone(), shared.Clone()
	once.DisableKeepAlives = true
	once.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		reached, _ := ctx.Value(addressKey{}).(string)
		return shared.DialContext(ctx, network, cmp.Or(reached, address))
	}
	own.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if gw.overdueProofs.Load() == 0 && gw.isSilent() {
			done, err := gw.awaitTurn(ctx, "dial", silentDials)
			if err != nil {
				return nil, err
			}
			defer done()
		}
		if gw.overdueProofs.Load() > 0 {
			return nil, errBacklog
		}
		conn, err := shared.DialContext(ctx, network, address)
		o := s.owner.Load()
		if err != nil || o == nil {
			return conn, err
		}
		// Not of ctx, whose values would trace this request as the one that is waiting.
		proving, cancel := context.WithTimeout(context.WithValue(context.Background(), addressKey{}, conn.RemoteAddr().String()), stallAfter)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		defer gw.awaitProof()()
		if err := gw.patiently(proving, func() error { return s.findClaim(proving, gw, gw.direct, o) }); err != nil {
			conn.Close()
			return nil, gw.unproved(o, err)
		}
		return conn, nil
	}
	return own, once
}

// saysAbsent reports whether err is an S3 error document that denies an object. The library gives the same codes to any 404.
func saysAbsent(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.XMLName.Local != "" && (response.Code == minio.NoSuchKey || response.Code == minio.NoSuchBucket)
}

// proved makes a try that counts only at a gateway of the cluster's store. With confirm, so does its success.
func proved[T any](s *s3, confirm bool, f func(try) (T, error)) func(try) (T, error) {
	return func(t try) (T, error) {
		var none, value T
		request := func() (err error) { value, err = f(t); return err }
		o := s.owner.Load()
		if o == nil {
			err := t.patiently(t.ctx, request)
			return value, err
		}
		if !t.proven.Load() {
			if err := s.proveFirst(t, o); err != nil {
				return none, err
			}
		}
		err := t.patiently(t.ctx, request)
		if err == nil && confirm && !s.unswappable || isFinal(err) {
			if err := s.prove(t, o); err != nil {
				return none, err
			}
		} else if err != nil && t.ctx.Err() == nil {
			t.doubt(o, err)
		}
		return value, err
	}
}

// proveFirst is prove for a gateway without a proof. A hurried try makes do with another's, as one that began later would.
// It has a connection of its own, so none is lost by giving up.
func (s *s3) proveFirst(t try, o *owner) error {
	const pollInterval = 5 * time.Millisecond
	if !isHurried(t.ctx) {
		return s.prove(t, o)
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	own := make(chan error, 1)
	go func() { own <- s.prove(try{ctx, t.gateway, t.progress}, o) }()
	for !t.proven.Load() {
		select {
		case err := <-own:
			return err
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// prove returns nil if a gateway serves the claim. Its error is never final.
func (s *s3) prove(t try, o *owner) error {
	t.progress()
	err := t.patiently(t.ctx, func() error { return s.findClaim(t.ctx, t.gateway, t.reader(), o) })
	switch {
	case err == nil:
		t.proven.Store(true)
		return nil
	case t.ctx.Err() != nil:
		return t.ctx.Err()
	}
	return t.unproved(o, err)
}

// unproved takes in why a gateway did not serve the claim, and says so in an error that is not final.
func (gw *gateway) unproved(o *owner, err error) error {
	switch {
	case saysAbsent(err):
		err = fmt.Errorf("gateway %s: %w", gw.name(), errLacks(o.claim))
	case errorCode(err) == "RequestTimeTooSkewed":
		err = fmt.Errorf("gateway %s: %w: this machine's clock is far from the store's", gw.name(), errRefused)
	case errorCode(err) == minio.AccessDenied:
		err = fmt.Errorf("gateway %s: %w: AccessDenied: the key needs s3:GetObject, and s3:ListBucket to be told that an object is absent", gw.name(), errRefused)
	case isFinal(err):
		err = fmt.Errorf("gateway %s: %w: %s: %v", gw.name(), errRefused, errorCode(err), err)
	}
	gw.doubt(o, err)
	return err
}

// doubt takes a gateway's proof away. Calls go on without it, so only the log shows that it leads elsewhere.
func (gw *gateway) doubt(o *owner, why error) {
	if IsThrottled(why) {
		return
	}
	gw.proven.Store(false)
	if !errors.Is(why, ErrForeign) && !errors.Is(why, errNotS3) && !errors.Is(why, errRefused) {
		return
	}
	gw.logMu.Lock()
	defer gw.logMu.Unlock()
	if gw.reminder.Due() {
		o.log.Warn("a gateway has not proved to be this cluster's store, and is not used", "gateway", gw.name(), "error", why)
	}
}

// findClaim returns nil if a gateway serves the claim. That is enough if it has a proof, and its answer has the mark or
// the version that it had then. Otherwise it must also deny an object, since a web server may say yes to everything. Its marks
// are learnt afresh from that, or those of whatever was in its place for a while would lock it out.
func (s *s3) findClaim(ctx context.Context, gw *gateway, client *minio.Core, o *owner) error {
	if gw.proven.Load() {
		version, err := s.findClaimOrCopy(ctx, gw, client, o.claim)
		if err != nil || gw.marks.objects.Load() || gw.claimVersion.Load() == version {
			return err
		}
	}
	fresh := new(marks)
	ctx = context.WithValue(ctx, marksKey{}, fresh)
	version, err := s.findClaimOrCopy(ctx, gw, client, o.claim)
	if err == nil {
		err = s.checkS3(ctx, gw, client)
	}
	if err == nil {
		gw.claimVersion.Store(version)
		gw.marks.objects.Store(fresh.objects.Load())
		gw.marks.denials.Store(fresh.denials.Load())
	}
	return err
}

// find fails unless a gateway has an empty object.
func (s *s3) find(ctx context.Context, client *minio.Core, name string) (version string, _ error) {
	content, info, _, err := client.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	s.noteVersion(info.VersionID)
	if err != nil {
		return "", err
	}
	defer content.Close()
	if info.Size != 0 {
		return "", errNotS3
	}
	return fmt.Sprint(info.ETag, " ", info.LastModified.Unix()), nil
}

// checkS3 returns nil if a gateway denies an object as S3 does.
func (s *s3) checkS3(ctx context.Context, gw *gateway, client *minio.Core) error {
	_, err := s.findAny(ctx, gw, client, readingOf(noClaim), s.find)
	if saysAbsent(err) {
		return nil
	}
	if err == nil || errorCode(err) == minio.NoSuchKey {
		return errNotS3
	}
	return err
}

// askAll runs f at every gateway, proven or not. It fails unless that succeeds at one, and then waits only briefly for the others.
func askAll[T any](ctx context.Context, g *gateways, f func(try) (T, error)) (answers []T, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, gw := range g.all {
		asking.Go(func() {
			answer, err := watch(ctx, &gateway{client: gw.direct}, 0, f)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failure = fmt.Errorf("gateway %s: %w", gw.name(), err)
				g.blame(gw)
			} else if answers = append(answers, answer); len(answers) == 1 {
				time.AfterFunc(hedgeAfter, cancel)
			}
		})
	}
	if asking.Wait(); len(answers) > 0 {
		return answers, nil
	}
	return nil, failure
}

func (s *s3) claims(ctx context.Context) ([]Object, error) {
	lists, err := askAll(ctx, s.gateways, func(t try) ([]Object, error) {
		if err := s.checkS3(t.ctx, t.gateway, t.client); err != nil { // any web page would pass for an empty listing
			return nil, err
		}
		objects, err := s.page(t, OwnerPrefix, "", listPage)
		if errorCode(err) == minio.NoSuchBucket {
			return nil, nil
		}
		return objects, err
	})
	return slices.Compact(slices.Concat(lists...)), s3Error("list", OwnerPrefix, err)
}

// prepare makes sure that all gateways lead to one store. Coordinators that
// claim at the same time might otherwise claim two, and both would pass.
func (s *s3) prepare(ctx context.Context) error {
	name := "probe-" + rand.Text()
	if err := Write(ctx, s, name, nil); err != nil {
		return err
	}
	found, err := askAll(ctx, s.gateways, func(t try) (bool, error) {
		_, err := s.find(t.ctx, t.client, name)
		if saysAbsent(err) {
			return false, nil
		}
		return true, err
	})
	_ = s.Delete(ctx, name) // it is empty, and harms nothing if it stays
	if slices.Contains(found, false) {
		return fmt.Errorf("%w: its gateways lead to different stores", ErrForeign)
	}
	return err
}
