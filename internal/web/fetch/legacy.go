//go:build !(darwin && arm64) || cgo

package fetch

// This file speaks TLS with the sites that crypto/tls cannot: those with only DHE ciphers, or with a certificate that it
// will not parse. zcrypto can, but it computes with numbers of whatever size a site sends, for minutes, and nothing cancels
// that. Up to TLS 1.2 those numbers come in the clear, so they are measured before it gets them. legacy13.go does that for TLS 1.3.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"io"
	"net"
	"reflect"
	"slices"
	"strings"

	ztls "github.com/zmap/zcrypto/tls"
	zx509 "github.com/zmap/zcrypto/x509"
	"golang.org/x/crypto/cryptobyte"
)

// These let keys and primes of 4,096 bits pass. The first two bind only keys that zcrypto computes with, and that are not cheap.
const (
	maxLegacyKeys       = 8
	maxLegacyKeyBytes   = 600
	maxLegacyPrimeBytes = 513
	maxLegacyIDBytes    = 1024
	maxLegacyChainBytes = 64 << 10 // It alone bounds the number of cheap keys. zcrypto takes no more either.

	maxCheapRSAExponent = 65537
)

// The types of records and of handshake messages, from RFC 5246.
const (
	alertRecord     = 21
	handshakeRecord = 22

	certificateMessage = 11
	keyExchangeMessage = 12
	helloDoneMessage   = 14
)

var (
	errCostlyHandshake = errors.New("the site's certificates or keys are too large, or too many")
	errOddHandshake    = errors.New("the site's handshake is malformed")
)

// needsLegacy reports whether zcrypto may succeed where a handshake has failed. crypto/tls exports none of these errors.
func needsLegacy(err error) bool {
	text := err.Error()
	return strings.Contains(text, "tls: failed to parse certificate from server") ||
		strings.HasSuffix(text, "remote error: tls: handshake failure") || strings.HasSuffix(text, "remote error: tls: insufficient security level")
}

func newLegacyConfig(host string, usual []uint16) *ztls.Config {
	dhe := []uint16{
		ztls.TLS_DHE_RSA_WITH_AES_128_GCM_SHA256, ztls.TLS_DHE_RSA_WITH_AES_256_GCM_SHA384, ztls.TLS_DHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
		ztls.TLS_DHE_RSA_WITH_AES_128_CBC_SHA256, ztls.TLS_DHE_RSA_WITH_AES_256_CBC_SHA256,
		ztls.TLS_DHE_RSA_WITH_AES_128_CBC_SHA, ztls.TLS_DHE_RSA_WITH_AES_256_CBC_SHA, ztls.TLS_DHE_RSA_WITH_3DES_EDE_CBC_SHA,
	}
	return &ztls.Config{
		ServerName:         host,
		InsecureSkipVerify: true,
		RootCAs:            zx509.NewCertPool(), // It verifies all the same: see screenChain.
		CurvePreferences:   []ztls.CurveID{ztls.X25519, ztls.CurveP256, ztls.CurveP384, ztls.CurveP521},
		MinVersion:         ztls.VersionTLS10,
		MaxVersion:         ztls.VersionTLS12,     // Later versions encrypt the certificates,
		Renegotiation:      ztls.RenegotiateNever, // and so does a second handshake.
		CipherSuites:       slices.Concat(usual, dhe),
		ForceSuites:        true, // Otherwise it offers no DHE.
		NextProtos:         []string{"http/1.1"},
	}
}

// secureLegacy is like secure, but uses zcrypto.
func (d *dialer) secureLegacy(ctx context.Context, c *conn, host string) error {
	return d.secureScreened(ctx, c, newLegacyConfig(host, d.tls.CipherSuites), nil)
}

// secureLegacy13 is secureLegacy for a site that speaks only TLS 1.3.
func (d *dialer) secureLegacy13(ctx context.Context, c *conn, host string) error {
	config := newLegacyConfig(host, nil)
	return d.secureScreened(ctx, c, config, newScreen13(config))
}

func (d *dialer) secureScreened(ctx context.Context, c *conn, config *ztls.Config, tls13 *screen13) (err error) {
	records := &recordReader{Conn: c.source(), limit: maxHandshakeBytes}
	if c.releaseHeavy != nil {
		records.limit = maxBufferBytes
	} else {
		config.VerifyConnection = func(state ztls.ConnectionState) error {
			// zcrypto keeps a log of the handshake too.
			if c.chainBytes = 2*records.received + heldBy(reflect.ValueOf(state.PeerCertificates), 6); c.chainBytes > maxChainBytes {
				return errHeavy
			}
			return nil
		}
	}
	screened := &screenedConn{Conn: records, turn: d.legacy, cancelled: ctx.Done(), roots: config.RootCAs, tls13: tls13}
	stop := context.AfterFunc(ctx, func() { c.socket.Close() })
	defer func() {
		if screened.endTurn(); recover() != nil { // It is a library for research, and the site may be hostile.
			err = errOddHandshake
		}
		if !stop() && !errors.Is(err, errHeavyWait) {
			err = ctx.Err()
		}
		if err != nil {
			err = fmt.Errorf("TLS handshake: %w", err)
		}
	}()
	// While zcrypto skips verification it also ignores a wrong signature under DHE, so anyone could show the site's certificate.
	config.InsecureSkipVerify = !c.line.verified
	secure := ztls.Client(screened, config)
	err = secure.Handshake()
	if c.line.verified {
		err = d.verifyLegacy(secure.GetHandshakeLog(), config.ServerName, err)
	}
	if err != nil {
		return err
	}
	c.stream, c.records = secure, records
	records.limit = 0
	return nil
}

// verifyLegacy checks the certificates of a handshake, which may have failed. zcrypto has looked for no authority: see screenChain.
func (d *dialer) verifyLegacy(log *ztls.ServerHandshake, host string, failure error) error {
	if log == nil || log.ServerCertificates == nil {
		return cmp.Or(failure, ErrCertificate)
	}
	own, err := x509.ParseCertificate(log.ServerCertificates.Certificate.Raw)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCertificate, err)
	}
	chain := []*x509.Certificate{own}
	for _, sent := range log.ServerCertificates.Chain {
		if issuer, err := x509.ParseCertificate(sent.Raw); err == nil { // A site may send more than its chain needs.
			chain = append(chain, issuer)
		}
	}
	return cmp.Or(d.verify(chain, host), failure)
}

// A screenedConn gives out nothing of a site's hello until all of it has been checked. A worker then computes one
// answer at a time. That turn ends before the answer is written, so no site can make it last by being slow.
type screenedConn struct {
	net.Conn
	turn      chan struct{}
	cancelled <-chan struct{}
	roots     *zx509.CertPool
	tls13     *screen13 // nil for earlier versions
	hasTurn   bool
	checked   bytes.Buffer // and not yet given out
	passed    bool         // all of the hello has been checked
}

func (s *screenedConn) Read(p []byte) (int, error) {
	if !s.passed && s.checked.Len() == 0 {
		s.endTurn()
		var flight bytes.Buffer
		last, err := s.screen(io.TeeReader(s.Conn, &flight))
		if err != nil {
			return 0, err
		}
		select {
		case s.turn <- struct{}{}:
		case <-s.cancelled:
			return 0, errHeavyWait
		}
		s.hasTurn, s.checked, s.passed = true, flight, last
	}
	if n, _ := s.checked.Read(p); n > 0 {
		return n, nil
	}
	s.endTurn()
	return s.Conn.Read(p)
}

func (s *screenedConn) screen(r io.Reader) (last bool, _ error) {
	if s.tls13 != nil {
		return s.tls13.next(r, s.roots)
	}
	return true, screenHandshake(r, s.roots)
}

func (s *screenedConn) Write(p []byte) (int, error) {
	s.endTurn()
	return s.Conn.Write(p)
}

func (s *screenedConn) endTurn() {
	if s.hasTurn {
		<-s.turn
		s.hasTurn = false
	}
}

// screenHandshake reads records up to the message that ends the site's hello. No certificate or key is accepted after that.
func screenHandshake(r io.Reader, roots *zx509.CertPool) error {
	var messages cryptobyte.String
	var suite uint16 // of the first message, which zcrypto takes for the site's hello or else refuses
	for first := true; ; {
		header, record, err := readRecord(r)
		if err != nil {
			return err
		}
		switch {
		case header[0] == handshakeRecord:
			messages = append(messages, record...)
		case header[0] != alertRecord || len(record) != 2:
			return errOddHandshake
		case record[0] != 1: // It is no mere warning.
			return tls.AlertError(record[1])
		}
		var kind uint8
		var body cryptobyte.String
		for rest := messages; rest.ReadUint8(&kind) && rest.ReadUint24LengthPrefixed(&body); messages = rest {
			if first {
				suite, first = suiteOf(body), false
			}
			if err := screenMessage(kind, body, suite, roots); err != nil || kind == helloDoneMessage {
				return err
			}
		}
	}
}

func readRecord(r io.Reader) (header [5]byte, content []byte, err error) {
	if _, err = io.ReadFull(r, header[:]); err == nil {
		content = make([]byte, int(header[3])<<8|int(header[4]))
		_, err = io.ReadFull(r, content)
	}
	return header, content, err
}

func screenMessage(kind uint8, body cryptobyte.String, suite uint16, roots *zx509.CertPool) error {
	var first cryptobyte.String
	switch kind {
	case certificateMessage:
		if !body.ReadUint24LengthPrefixed(&first) {
			return errOddHandshake
		}
		return screenChain(first, roots)
	case keyExchangeMessage:
		// With DHE it begins with the prime. With a curve its first bytes look like the length of a large one.
		if !strings.HasPrefix(tls.CipherSuiteName(suite), "TLS_ECDHE_") && body.ReadUint16LengthPrefixed(&first) && len(first) > maxLegacyPrimeBytes {
			return errCostlyHandshake
		}
	}
	return nil
}

// screenChain also makes the site's own certificate a root. Otherwise zcrypto looks for a chain, and checks each certificate against all the others.
func screenChain(chain cryptobyte.String, roots *zx509.CertPool) error {
	if len(chain) > maxLegacyChainBytes {
		return errCostlyHandshake
	}
	costlyKeys := 0
	for n := 1; !chain.Empty(); n++ {
		var der cryptobyte.String
		var certificate struct {
			Signed struct {
				Version                                           int `asn1:"optional,explicit,default:0,tag:0"`
				Serial, Algorithm, Issuer, Validity, Subject, Key asn1.RawValue
			}
		}
		if !chain.ReadUint24LengthPrefixed(&der) {
			return errOddHandshake
		}
		if _, err := asn1.Unmarshal(der, &certificate); err != nil {
			return errOddHandshake
		}
		if hasLongIdentifier(der) {
			return errCostlyHandshake
		}
		// zcrypto computes with the site's own key, and checks a certificate that is its own issuer against itself. Other keys it only parses.
		signed := &certificate.Signed
		if used := n == 1 || bytes.Equal(signed.Issuer.FullBytes, signed.Subject.FullBytes); used && !isCheap(signed.Key.FullBytes) {
			if costlyKeys++; costlyKeys > maxLegacyKeys || len(signed.Key.Bytes) > maxLegacyKeyBytes {
				return errCostlyHandshake
			}
		}
		if n == 1 {
			fingerprint := sha256.Sum256(der)
			roots.AddCert(&zx509.Certificate{FingerprintSHA256: fingerprint[:]})
		}
	}
	return nil
}

// isCheap reports whether signatures by a key are so quickly checked that a chain may be full of them.
func isCheap(der []byte) bool {
	key, err := x509.ParsePKIXPublicKey(der)
	if err != nil {
		return false
	}
	switch key := key.(type) {
	case *rsa.PublicKey:
		return key.N.BitLen() <= maxRSABits && key.E <= maxCheapRSAExponent
	case *ecdsa.PublicKey:
		return key.Curve == elliptic.P256()
	case ed25519.PublicKey:
		return true
	}
	return false
}

// hasLongIdentifier reports whether an object identifier of over maxLegacyIDBytes may begin anywhere in a certificate. The time that
// zcrypto takes for one grows with the square of its length. This ignores the nesting, which a site could make two parsers see differently.
func hasLongIdentifier(der []byte) bool {
	for rest, found := der, true; found; {
		_, rest, found = bytes.Cut(rest, []byte{asn1.TagOID, 0x82}) // Two bytes of length follow.
		var id cryptobyte.String
		if s := cryptobyte.String(rest); s.ReadUint16LengthPrefixed(&id) && len(id) > maxLegacyIDBytes {
			return true
		}
	}
	return false
}
