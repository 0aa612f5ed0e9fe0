// Package strict gives Go's usual rules back to the connections that verify their peer.
//
// Crawls accept short RSA keys, negative serial numbers and handshakes signed with SHA-1, and Go
// allows those only for a whole program (go.mod). Nodes need nothing from here: they speak only
// TLS 1.3, and trust only their own Ed25519 key.
package strict

import (
	"context"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
)

const minRSABits = 1024

// ErrWeak means that a certificate or a handshake proves too little.
var ErrWeak = errors.New("TLS is too weak")

// Transport changes t, which must have a DialContext, so that it refuses weak servers. It returns t.
func Transport(t *http.Transport) *http.Transport {
	if t.TLSClientConfig == nil {
		t.TLSClientConfig = new(tls.Config)
	}
	t.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error { return CheckChains(state.VerifiedChains) }
	dial := t.DialContext
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &watchedConn{Conn: conn}, nil
	}
	return t
}

// CheckChains fails with ErrWeak unless one of the verified chains is sound.
func CheckChains(verified [][]*x509.Certificate) (err error) {
	for _, chain := range verified {
		if err = check(chain...); err == nil {
			break
		}
	}
	return err
}

func check(chain ...*x509.Certificate) error {
	for _, certificate := range chain {
		if key, ok := certificate.PublicKey.(*rsa.PublicKey); ok && key.N.BitLen() < minRSABits {
			return fmt.Errorf("%w: a certificate has an RSA key of %d bits", ErrWeak, key.N.BitLen())
		}
		if certificate.SerialNumber.Sign() < 0 {
			return fmt.Errorf("%w: a certificate has a negative serial number", ErrWeak)
		}
	}
	return nil
}

// LoadKeyPair is tls.LoadX509KeyPair for a server. It refuses a weak certificate, and the result never signs with SHA-1.
func LoadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return pair, err
	}
	pair.SupportedSignatureAlgorithms = []tls.SignatureScheme{
		tls.Ed25519, tls.ECDSAWithP256AndSHA256, tls.ECDSAWithP384AndSHA384, tls.ECDSAWithP521AndSHA512,
		tls.PSSWithSHA256, tls.PSSWithSHA384, tls.PSSWithSHA512, tls.PKCS1WithSHA256, tls.PKCS1WithSHA384, tls.PKCS1WithSHA512,
	}
	leaf, err := x509.ParseCertificate(pair.Certificate[0])
	if err != nil {
		return pair, err
	}
	return pair, check(leaf)
}
