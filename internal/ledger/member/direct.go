package member

import (
	"net/http"
	"net/url"
	"os"
)

// IgnoreProxies keeps raft away from the proxy that the environment names for the store. etcd offers no setting for that, but
// asks http.ProxyFromEnvironment, which reads the environment only once. So call this before the process makes any request.
func IgnoreProxies() {
	for _, name := range []string{"NO_PROXY", "no_proxy"} {
		if old, ok := os.LookupEnv(name); ok {
			defer os.Setenv(name, old)
		} else {
			defer os.Unsetenv(name)
		}
		os.Setenv(name, "*")
	}
	_, _ = http.ProxyFromEnvironment(&http.Request{URL: new(url.URL)})
}
