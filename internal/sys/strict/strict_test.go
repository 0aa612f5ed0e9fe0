package strict

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"
	"time"
)

// issue returns a certificate for loopback, which signs itself if issuer is nil.
func issue(t *testing.T, bits int, issuer *tls.Certificate) *tls.Certificate {
	key, err := rsa.GenerateKey(rand.Reader, bits)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(0x7766554433), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		IsCA: issuer == nil, BasicConstraintsValid: true,
	}
	if issuer == nil {
		template.Subject.CommonName, issuer = "root", &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	return parsed(t, der, key)
}

func parsed(t *testing.T, der []byte, key any) *tls.Certificate {
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}
}

type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) { return iotest.OneByteReader(c.Conn).Read(p) }

func TestWhatCrawlsAcceptIsRefusedWhereThePeerIsVerified(t *testing.T) {
	root, shortRoot := issue(t, 1024, nil), issue(t, 512, nil)
	sha1 := issue(t, 1024, root)
	sha1.SupportedSignatureAlgorithms = []tls.SignatureScheme{tls.PKCS1WithSHA1}
	negative := parsed(t, bytes.Replace(root.Certificate[0], []byte("\x77\x66\x55\x44\x33"), []byte("\xf7\x66\x55\x44\x33"), 1), root.PrivateKey)
	for name, c := range map[string]struct {
		server, root *tls.Certificate
		version      uint16
		want         error
	}{
		"sound":                    {issue(t, 1024, root), root, tls.VersionTLS12, nil},
		"sound in TLS 1.3":         {issue(t, 1024, root), root, tls.VersionTLS13, nil},
		"a short key":              {issue(t, 512, root), root, tls.VersionTLS12, ErrWeak},
		"an issuer's short key":    {issue(t, 1024, shortRoot), shortRoot, tls.VersionTLS13, ErrWeak},
		"a negative serial number": {negative, negative, tls.VersionTLS13, ErrWeak},
		"SHA-1":                    {sha1, root, tls.VersionTLS12, ErrWeak},
	} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*c.server}, MaxVersion: c.version}
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		defer server.Close()
		get := func(change func(*http.Transport) *http.Transport, slow bool) error {
			transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, DisableKeepAlives: true}
			transport.TLSClientConfig.RootCAs.AddCert(c.root.Leaf)
			transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
				conn, err := net.Dial(network, address)
				if slow {
					conn = slowConn{conn}
				}
				return conn, err
			}
			response, err := (&http.Client{Transport: change(transport)}).Get(server.URL)
			if err == nil {
				response.Body.Close()
			}
			return err
		}
		if err := get((*http.Transport).Clone, false); err != nil {
			t.Errorf("%s is refused anyway: %v", name, err)
		}
		for _, slow := range []bool{false, true} {
			if err := get(Transport, slow); !errors.Is(err, c.want) {
				t.Errorf("%s: %v, want %v", name, err, c.want)
			}
		}
	}
}

func TestAServerDoesNotLoadAShortKey(t *testing.T) {
	for bits, want := range map[int]error{512: ErrWeak, 1024: nil} {
		pair, file := issue(t, bits, nil), filepath.Join(t.TempDir(), "pair.pem")
		text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}),
			pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(pair.PrivateKey.(*rsa.PrivateKey))})...)
		if err := os.WriteFile(file, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadKeyPair(file, file); !errors.Is(err, want) {
			t.Errorf("%d bits: %v, want %v", bits, err, want)
		}
	}
}
