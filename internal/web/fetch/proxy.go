package fetch

// With a proxy, names are still looked up here, since the refusal of private addresses and the politeness for an address
// need that. Requests go through a tunnel (tunnels.go). Only if the proxy gets names does http go to the proxy itself (RFC 9112, 3.2.2).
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

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// errProxyRefuses marks an answer by which the proxy shows that it works, and will not do what was asked.
var errProxyRefuses = errors.New("the proxy refuses it")

var errProxyHangsUp = errors.New("the proxy has hung up")

// A proxyStatus is what the proxy has answered in place of the site.
type proxyStatus int

func (s proxyStatus) Error() string {
	if s == http.StatusProxyAuthRequired {
		return "the proxy wants a user and a password that it knows (407)"
	}
	return fmt.Sprintf("the proxy answered %d", int(s))
}

// A proxy is the operator's way to the web. It is dialled whatever its address.
type proxy struct {
	url           *url.URL
	authorization string // a whole field with its line's end, or empty
	getsNames     bool   // see Config.ProxyGetsNames
}

// parseProxy returns nil for an empty text. Its errors never quote the text, which may have a password.
func parseProxy(text string, getsNames bool) (*proxy, error) {
	if text == "" && getsNames {
		return nil, errors.New("--proxy-gets-names needs --proxy")
	} else if text == "" {
		return nil, nil
	}
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" || u.Hostname() == "" || strings.Trim(u.Path, "/") != "" {
		return nil, errors.New("--proxy: expected http://[USER[:PASSWORD]@]HOST:PORT")
	}
	u.Host = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "80"))
	p := &proxy{url: u, getsNames: getsNames}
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
	if d.proxy == nil || !d.proxy.getsNames || isHTTPS(origin) {
		return false
	}
	_, routed := d.routed(hostAndPort(origin))
	return !routed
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
		return errProxyHangsUp
	}
	var head bytes.Buffer
	var piece [512]byte
	for rest := io.LimitReader(socket, mostBytes); headSize(head.Bytes(), 0) == 0; {
		n, err := rest.Read(piece[:])
		if head.Write(piece[:n]); err != nil {
			return errProxyHangsUp
		}
	}
	switch _, status := warc.StatusLine(head.String()); {
	case status/100 == 2:
		return nil
	case refusesTunnel(status):
		return fmt.Errorf("%w: %w", errProxyRefuses, proxyStatus(status))
	default:
		return proxyStatus(status)
	}
}

// refusesTunnel is false of each answer that a site can cause by taking no connection.
func refusesTunnel(status int) bool {
	switch status {
	case http.StatusProxyAuthRequired, http.StatusRequestTimeout, http.StatusTooManyRequests:
		return false
	}
	return status/100 == 3 || status/100 == 4 || status == http.StatusNotImplemented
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
	isGatewayError := x.Status == http.StatusBadGateway || x.Status == http.StatusGatewayTimeout
	switch status := x.Status; {
	case status == http.StatusProxyAuthRequired, isGatewayError: // A proxy and a site can give these with the very same bytes.
		return fmt.Errorf("%w: %s %d %s", errConnect, crawl.ProxyOrSite, status, http.StatusText(status))
	case isSigned && status >= 500:
		return fmt.Errorf("%w: %w", errConnect, proxyStatus(status))
	case isSigned:
		return fmt.Errorf("%w with %d", errProxyRefuses, status)
	case !isForwarded && (status == http.StatusForbidden || status >= 500):
		return fmt.Errorf("%s %d, and no Via says which", crawl.ProxyOrSite, status)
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
