package client

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestTriesNeverShareAConnection(t *testing.T) {
	balancer := httptest.NewUnstartedServer(http.NotFoundHandler())
	balancer.EnableHTTP2 = true
	balancer.StartTLS()
	defer balancer.Close()
	transport := newTransport()
	defer transport.CloseIdleConnections()
	transport.TLSClientConfig.RootCAs = x509.NewCertPool()
	transport.TLSClientConfig.RootCAs.AddCert(balancer.Certificate())
	resp, err := (&http.Client{Transport: transport}).Get(balancer.URL)
	if err != nil {
		t.Fatal(err)
	}
	if resp.Body.Close(); resp.ProtoMajor != 1 {
		t.Errorf("it speaks %s", resp.Proto)
	}
}
