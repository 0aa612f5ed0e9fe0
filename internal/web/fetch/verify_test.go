package fetch

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

func withPassword() Request {
	return Request{URL: "https://a.test/", Headers: map[string]string{"Authorization": "Basic c2VjcmV0"}}
}

// trust makes a certificate the client's only authority.
func trust(t *testing.T, client *Client, authority tls.Certificate) {
	root, err := x509.ParseCertificate(authority.Certificate[0])
	if err != nil {
		t.Fatal(err)
	}
	client.dialer.tls.RootCAs = x509.NewCertPool()
	client.dialer.tls.RootCAs.AddCert(root)
}

func TestACrawlsHeadersGoOnlyToASiteThatProvesItsName(t *testing.T) {
	for name, site := range map[string]struct {
		certificate    x509.Certificate
		trusted, valid bool
	}{
		"a valid certificate":  {x509.Certificate{DNSNames: []string{"a.test"}}, true, true},
		"another name":         {x509.Certificate{DNSNames: []string{"impostor.test"}}, true, false},
		"an unknown authority": {x509.Certificate{DNSNames: []string{"a.test"}}, false, false},
		"another time":         {x509.Certificate{DNSNames: []string{"a.test"}, NotBefore: time.Now().Add(30 * time.Minute)}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			certificate := selfSigned(t, site.certificate, nil)
			var requests atomic.Int32
			client := secureClient(t, Config{}, presenting(certificate), func(conn *tls.Conn, path string) {
				requests.Add(1)
				echoPath(conn, path)
			})
			if site.trusted {
				trust(t, client, certificate)
			}
			// These leave a connection and a session for which nothing was checked.
			unchecked := withPassword()
			unchecked.AnyCertificate = true
			mustFetch(t, client, Request{URL: "https://a.test/"})
			mustFetch(t, client, unchecked)

			for _, anew := range []bool{false, true} {
				request := withPassword()
				request.NewConnection = anew
				if site.valid {
					mustFetch(t, client, request)
				} else if _, err := client.Do(t.Context(), request); !errors.Is(err, ErrCertificate) || requests.Load() != 2 {
					t.Errorf("got %v, and the site got %d requests", err, requests.Load())
				}
			}
		})
	}
}
