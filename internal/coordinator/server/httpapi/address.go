package httpapi

import (
	"net/http"
	"net/url"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// AddressOf returns the absolute URL that a client has asked for.
func AddressOf(r *http.Request) url.URL {
	address := url.URL{Scheme: "http", Host: r.Host, Path: r.URL.Path, RawQuery: r.URL.Query().Encode()}
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		address.Scheme = "https"
	}
	return address
}

// Address is a part of the input of a call that makes absolute links.
type Address struct{ asked url.URL }

// Resolve implements huma.Resolver.
func (a *Address) Resolve(ctx huma.Context) []error {
	r, _ := humago.Unwrap(ctx)
	a.asked = AddressOf(r)
	return nil
}

// Asked returns the call's own URL.
func (a *Address) Asked() url.URL { return a.asked }

// Origin returns its scheme and host. It is empty if the host is longer than any name.
func (a *Address) Origin() string {
	const mostBytes = 260
	if len(a.asked.Host) > mostBytes {
		return ""
	}
	return a.asked.Scheme + "://" + a.asked.Host
}
