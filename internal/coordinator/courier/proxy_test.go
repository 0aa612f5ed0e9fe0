package courier

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/harborlight/fairshare/internal/web/fetch"
)

// Some proxies pass a connection's second request on to the receiver as it is, with their own password.
func TestAProxyGetsOneRequestOnAConnection(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer proxy.Close()
	dialer, err := fetch.NewDialer(fetch.Config{Proxy: proxy.URL, ProxyGetsNames: true, AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.2/32")}})
	if err != nil {
		t.Fatal(err)
	}
	client := newClient(dialer)
	response, err := client.Get("http://127.0.0.2/hook")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if !response.Close {
		t.Error("the connection is kept")
	}
}
