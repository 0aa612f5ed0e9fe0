package fetch

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"reflect"
	"slices"
	"sync"

	"github.com/harborlight/fairshare/internal/sys/lru"
)

// A site may send 256 KiB of certificates, which take up to 80 times as much once they are parsed, and
// which its connection holds until it is closed. Beyond the first two bounds a connection is heavy. A worker
// has one such at a time, and keeps none idle. Real sites stay far below them, even with a thousand names.
const (
	maxHandshakeBytes = 64 << 10
	maxChainBytes     = 256 << 10 // parsed

	// maxBufferBytes is the most that TLS keeps for the messages of a handshake, which may also come later.
	maxBufferBytes = 512 << 10

	sessionsBytes   = 8 << 20
	maxSessionBytes = 16 << 10
)

var (
	errHeavy = errors.New("the site's certificates are very large")
	// errHeavyWait is no fault of the site's.
	errHeavyWait = errors.New("another site with very costly certificates kept this one waiting")
)

// newTLSConfig accepts any certificate, and old protocols and ciphers: the neglected sites are
// the ones most in need of archiving (journal/19-the-http-client.md). The settings in go.mod add to this.
// Only a connection that is to carry secrets is checked: see verify.go.
func newTLSConfig() *tls.Config {
	var suites []uint16
	for _, suite := range slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites()) {
		suites = append(suites, suite.ID)
	}
	return &tls.Config{
		InsecureSkipVerify: true,
		MinVersion:         tls.VersionTLS10,
		CipherSuites:       suites,
		// A post-quantum exchange buys nothing with a peer that is not authenticated.
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521},
		Renegotiation:    tls.RenegotiateOnceAsClient,
		NextProtos:       []string{"http/1.1"},
	}
}

// connectHeavy waits until the worker has no heavy connection, and opens one.
func (d *dialer) connectHeavy(ctx context.Context, to line, secure handshake) (*conn, error) {
	select {
	case d.heavy <- struct{}{}:
	case <-ctx.Done():
		return nil, errHeavyWait
	}
	release := sync.OnceFunc(func() { <-d.heavy })
	c, err := d.connectOnce(ctx, to, secure, release)
	if err != nil {
		release()
	}
	return c, err
}

// secure puts TLS on a new connection. It fails with errHeavy if that would be heavy, and may not be.
func (d *dialer) secure(ctx context.Context, c *conn, host string) error {
	config, records := d.tls.Clone(), &recordReader{Conn: c.source()}
	eitherProtocol := c.line
	eitherProtocol.offersHTTP2 = false
	config.ServerName, config.ClientSessionCache = host, sessions{d.sessions, eitherProtocol}
	if c.line.offersHTTP2 {
		config.NextProtos = []string{ProtocolHTTP2, "http/1.1"}
	}
	if c.releaseHeavy == nil {
		records.limit = maxHandshakeBytes
	}
	config.VerifyConnection = func(state tls.ConnectionState) error { // It is called for a resumed session too.
		if c.chainBytes = chainBytes(state.PeerCertificates); c.chainBytes > maxChainBytes && c.releaseHeavy == nil {
			return errHeavy
		}
		if c.line.verified {
			return d.verify(state.PeerCertificates, host)
		}
		return nil
	}
	secure := tls.Client(records, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	c.stream, c.records, records.limit = secure, records, 0
	if secure.ConnectionState().NegotiatedProtocol == ProtocolHTTP2 {
		c.http2 = newHTTP2Conn(secure)
		c.stream = c.http2
	}
	return nil
}

// chainBytes returns about how much memory parsed certificates take.
func chainBytes(chain []*x509.Certificate) (bytes int64) {
	for _, certificate := range chain {
		bytes += int64(len(certificate.Raw)) + heldBy(reflect.ValueOf(certificate), 6)
	}
	return bytes
}

// heldBy returns the memory that v points to, up to so many pointers away. It goes by reflection, so that no
// field which a site can fill is forgotten. Bytes do not count, since most are parts of the raw certificate.
func heldBy(v reflect.Value, pointers int) (bytes int64) {
	switch v.Kind() {
	case reflect.String:
		return int64(v.Len())
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() && pointers > 0 {
			return int64(v.Elem().Type().Size()) + heldBy(v.Elem(), pointers-1)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += heldBy(v.Field(i), pointers)
		}
	case reflect.Slice:
		if element := v.Type().Elem(); element.Kind() != reflect.Uint8 {
			bytes = int64(v.Cap()) * int64(element.Size())
			for i := range v.Len() {
				bytes += heldBy(v.Index(i), pointers)
			}
		}
	}
	return bytes
}

// sessions are the TLS sessions of one line. A site may take a resumed session for the client that it
// knew, so no other crawl gets them. They are kept encoded, since then their size is known.
type sessions struct {
	all  *lru.Cache
	line line
}

type session struct{ ticket, state []byte }

func (s sessions) Put(_ string, resumable *tls.ClientSessionState) {
	var kept session
	if ticket, state, err := resumable.ResumptionState(); err == nil && state != nil {
		if encoded, err := state.Bytes(); err == nil && len(ticket)+len(encoded) <= maxSessionBytes {
			kept = session{slices.Clone(ticket), slices.Clone(encoded)}
		}
	}
	s.all.Put(s.line, kept, s.line.size()+int64(len(kept.ticket)+len(kept.state)))
}

func (s sessions) Get(string) (*tls.ClientSessionState, bool) {
	kept, _ := s.all.Get(s.line).(session)
	state, err := tls.ParseSessionState(kept.state)
	if err != nil {
		return nil, false
	}
	resumable, err := tls.NewResumptionState(kept.ticket, state)
	return resumable, err == nil
}

// A recordReader lies between TLS and its socket. TLS reads ahead, and does not tell what
// it holds, so this follows the lengths of the records that pass.
type recordReader struct {
	net.Conn
	limit    int64 // of received; zero means none
	received int64
	ended    bool                      // the socket has, so TLS has got no close_notify
	poll     func([]byte) (int, error) // if set, it reads in place of the socket, and nothing is written

	header [5]byte
	filled int // of header
	left   int // of the record that the last header began
}

func (r *recordReader) Read(p []byte) (n int, err error) {
	switch {
	case r.limit > 0 && r.received > r.limit:
		return 0, errHeavy
	case r.poll != nil:
		n, err = r.poll(p)
	default:
		n, err = r.Conn.Read(p)
	}
	r.received, r.ended = r.received+int64(n), err == io.EOF
	for rest := p[:n]; len(rest) > 0; {
		skipped := min(r.left, len(rest))
		copied := copy(r.header[r.filled:], rest[skipped:])
		r.left, r.filled, rest = r.left-skipped, r.filled+copied, rest[skipped+copied:]
		if r.filled == len(r.header) {
			r.left, r.filled = int(r.header[3])<<8|int(r.header[4]), 0
		}
	}
	return n, err
}

func (r *recordReader) Write(p []byte) (int, error) {
	if r.poll != nil {
		return 0, os.ErrInvalid
	}
	return r.Conn.Write(p)
}

func (r *recordReader) inRecord() bool { return r.filled > 0 || r.left > 0 }
