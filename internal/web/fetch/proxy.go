package fetch

// With a proxy, names are still looked up here, since the refusal of private addresses and the politeness for an address
// need that. Requests go through a tunnel (tunnels.go). Where that is refused, http goes to the proxy itself (RFC 9112, 3.2.2).
// The proxy gets one such request on a connection. Tinyproxy hangs up after it without notice, or passes the next one on to the site, with its password.
// A tunnel without TLS carries only one too, since not every proxy passes on the half-close that surplus.go needs.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

// errProxyRefuses marks an answer by which the proxy shows that it works, and will not do what was asked.
var errProxyRefuses = errors.New("the proxy refuses it")

var errProxyWantsPassword = errors.New("the proxy wants a user and a password that it knows (407)")

// A proxy is the operator's way to the web. It is dialled whatever its address.
type proxy struct {
	url           *url.URL
	refusals      *lru.Cache             // of tunnels, by HOST:PORT
	authorization string                 // a whole field with its line's end, or empty
	server        atomic.Pointer[string] // as it has called itself in the latest of those

	hasGranted, hasGranted80 atomic.Bool // see grantedLike
}

// parseProxy returns nil for an empty text. Its errors never quote the text, which may have a password.
func parseProxy(text string) (*proxy, error) {
	if text == "" {
		return nil, nil
	}
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" || u.Hostname() == "" || strings.Trim(u.Path, "/") != "" {
		return nil, errors.New("--proxy: expected http://[USER[:PASSWORD]@]HOST:PORT")
	}
	u.Host = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "80"))
	p := &proxy{url: u, refusals: lru.New(refusalsBytes)}
	if u.User != nil {
		password, _ := u.User.Password()
		password = cmp.Or(password, os.Getenv("FAIRSHARE_PROXY_PASSWORD"))
		u.User = url.UserPassword(u.User.Username(), password)
		p.authorization = "Proxy-Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(u.User.Username()+":"+password)) + "\r\n"
	}
	return p, nil
}

// forwards reports whether requests to an origin are sent to the proxy, and not through a tunnel.
func (d *dialer) forwards(origin string) bool {
	if d.proxy == nil || isHTTPS(origin) {
		return false
	}
	_, routed := d.routed(hostAndPort(origin))
	return !routed && d.proxy.getsRequestsFor(hostAndPort(origin))
}

// address turns a request for a site into one for the proxy.
func (p *proxy) address(request []byte, origin string) []byte {
	method, rest, _ := bytes.Cut(request, []byte(" "))
	target, fields, _ := bytes.Cut(rest, []byte("\r\n"))
	return fmt.Appendf(nil, "%s http://%s%s\r\n%s%s", method, weburl.HostPort(origin), target, p.authorization, fields)
}

func (d *dialer) openProxy(ctx context.Context) (net.Conn, error) {
	socket, err := d.dialWithin(ctx, ConnectTimeout, d.proxy.url.Host)
	if OutOfSockets(err) {
		return nil, err
	} else if err != nil { // A tenant reads this, and a failure of the proxy's own name says nothing of the site's.
		return nil, errors.New("the proxy cannot be reached")
	}
	return socket, nil
}

// tunnel connects to HOST:PORT through the proxy.
func (d *dialer) tunnel(ctx context.Context, target string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	socket, err := d.openProxy(ctx)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	err = d.proxy.askForTunnel(socket, target)
	if !stop() {
		err = fmt.Errorf("the proxy has opened no tunnel: %w", ctx.Err())
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

// askForTunnel cannot read too much, since neither TLS nor HTTP has a server speak first.
func (p *proxy) askForTunnel(socket net.Conn, target string) error {
	const mostBytes = 16 << 10
	if _, err := fmt.Fprintf(socket, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n%s\r\n", target, p.authorization); err != nil {
		return tunnelFailure(0)
	}
	var head bytes.Buffer
	var piece [512]byte
	for rest := io.LimitReader(socket, mostBytes); headSize(head.Bytes(), 0) == 0; {
		n, err := rest.Read(piece[:])
		if head.Write(piece[:n]); err != nil {
			return tunnelFailure(0)
		}
	}
	switch _, status := warc.StatusLine(head.String()); {
	case status/100 == 2:
		return nil
	case refusesTunnel(status):
		p.server.Store(new((&Exchange{head: head.String()}).Header("Server")))
		return fmt.Errorf("%w with %d", errProxyRefuses, status)
	case status/100 == 5:
		return tunnelFailure(status)
	default:
		return proxyAnswered(status)
	}
}

// refusesTunnel is false of each answer that a site can cause by taking no connection. The proxy would then get the site's name.
func refusesTunnel(status int) bool {
	switch status {
	case http.StatusProxyAuthRequired, http.StatusRequestTimeout, http.StatusTooManyRequests:
		return false
	}
	return status/100 == 3 || status/100 == 4 || status == http.StatusNotImplemented
}

// hasPassedOn reports whether a response has a Via, and lacks the Server that the proxy's own pages have.
func (p *proxy) hasPassedOn(x *Exchange) bool {
	own, server := p.server.Load(), x.Header("Server")
	return own != nil && server != *own && x.Header("Via") != ""
}

func proxyAnswered(status int) error {
	if status == http.StatusProxyAuthRequired {
		return errProxyWantsPassword
	}
	return fmt.Errorf("the proxy answered %d", status)
}

// checkForwarded fails unless a response that has come from the proxy is the site's. No standard makes a proxy sign its own
// pages, but each must sign what it forwards (RFC 9110, 7.6.3). So an error that shows neither is not saved.
func (x *Exchange) checkForwarded() error {
	if x.Status < http.StatusBadRequest {
		// Squid can deny by a redirect to a notice. One from a site's own Squid has passed two proxies.
		if x.Status/100 == 3 && x.Header("X-Squid-Error") != "" && !strings.Contains(strings.Join(slices.Collect(x.Headers("Via")), ","), ",") {
			return fmt.Errorf("%w with %d", errProxyRefuses, x.Status)
		}
		return nil
	}
	server := strings.ToLower(x.Header("Server"))
	isSigned := x.Header("X-Squid-Error") != "" || strings.HasPrefix(server, "tinyproxy") || x.proxyReportsError()
	isForwarded := x.Header("Via") != "" || x.Header("Retry-After") != ""
	isGatewayError := x.Status == http.StatusBadGateway || x.Status == http.StatusGatewayTimeout // Some proxies put a Via on their own.
	switch status := x.Status; {
	case status == http.StatusProxyAuthRequired, isGatewayError && !x.proxy.hasPassedOn(x), isSigned && status >= 500:
		return fmt.Errorf("%w: %w", errConnect, proxyAnswered(status))
	case isSigned:
		return fmt.Errorf("%w with %d", errProxyRefuses, status)
	case !isForwarded && (status == http.StatusForbidden || status >= 500):
		return fmt.Errorf("the proxy or the site answered %d, and no Via says which", status)
	}
	return nil
}

// proxyReportsError reads Proxy-Status, whose last member is the nearest to us (RFC 9209, 2). If our proxy adds none, that may be a CDN's.
func (x *Exchange) proxyReportsError() bool {
	last := func(field string) string {
		members := strings.Join(slices.Collect(x.Headers(field)), ",")
		return members[strings.LastIndexByte(members, ',')+1:]
	}
	name, parameters, _ := strings.Cut(last("Proxy-Status"), ";")
	via := last("Via")
	return strings.Contains(parameters, "error=") && (via == "" || strings.Contains(via, strings.Trim(name, `" `)))
}
