package fetch

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/fnv"
	"net"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

const (
	// ConnectTimeout is how long DNS may take, and then how long the connection may.
	ConnectTimeout = 10 * time.Second
	// fallbackTimeout is how long an address gets while there is another to try.
	fallbackTimeout = ConnectTimeout / 3
)

// errConnect marks an error that came before there was a connection.
var errConnect = errors.New("no connection")

// A dialer opens connections, and only to where it may.
type dialer struct {
	dials   dialWatch
	silent  silentAddresses
	routes  []route
	proxy   *proxy // nil for none
	policy  addressPolicy
	names   *nameCache
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	virtual bool // dial is not the real network

	tls      *tls.Config
	sessions *lru.Cache
	heavy    chan struct{} // holds a token while a heavy connection is open
	legacy   chan struct{} // holds a token while zcrypto computes a handshake
}

func newDialer(cfg Config) (*dialer, error) {
	if err := checkAddress(cfg.Resolver); cfg.Resolver != "" && err != nil {
		return nil, fmt.Errorf("--resolver: %w", err)
	}
	proxy, err := parseProxy(cfg.Proxy, cfg.ProxyGetsNames)
	if err != nil {
		return nil, err
	}
	d := &dialer{
		proxy:   proxy,
		policy:  newAddressPolicy(cfg.AllowNets),
		names:   newNameCache(byFamily(lookupAt(cfg.Resolver))),
		dial:    cfg.Dial,
		virtual: cfg.Dial != nil,

		tls:      newTLSConfig(),
		sessions: lru.New(sessionsBytes),
		heavy:    make(chan struct{}, 1),
		legacy:   make(chan struct{}, 1),
	}
	if !d.virtual {
		d.dial = systemDial()
	}
	for _, flag := range cfg.ConnectTo {
		route, err := parseRoute(flag)
		if err != nil {
			return nil, fmt.Errorf("--connect-to %q: %w", flag, err)
		}
		d.routes = append(d.routes, route)
	}
	return d, nil
}

// By these a site says that it speaks none of the versions of TLS that we offered, and none of those of HTTP.
const wrongVersionAlert, noProtocolAlert tls.AlertError = 70, 120

// connect opens a connection.
func (d *dialer) connect(ctx context.Context, to line, deadline time.Time) (*conn, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	to.origin = strings.Clone(to.origin) // The pool and the caches outlive the URL.
	c, err := d.connectWith(ctx, to, d.secure)
	if err != nil && !to.offersHTTP2 && strings.Contains(err.Error(), noProtocolAlert.Error()) { // Go does not export the type of a peer's alert.
		to.offersHTTP2 = true
		return d.connectWith(ctx, to, d.secure)
	}
	if usual := err; usual != nil && needsLegacy(usual) {
		if c, err = d.connectWith(ctx, to, d.secureLegacy); errors.Is(err, wrongVersionAlert) {
			c, err = d.connectWith(ctx, to, d.secureLegacy13)
		}
		if err != nil {
			err = fmt.Errorf("%w; and with older TLS: %w", usual, err)
		}
	}
	return c, err
}

// A handshake puts TLS on a new connection to a host.
type handshake func(ctx context.Context, c *conn, host string) error

func (d *dialer) connectWith(ctx context.Context, to line, secure handshake) (*conn, error) {
	c, err := d.connectOnce(ctx, to, secure, nil)
	if errors.Is(err, errHeavy) {
		return d.connectHeavy(ctx, to, secure)
	}
	return c, err
}

func (d *dialer) connectOnce(ctx context.Context, to line, secure handshake, releaseHeavy func()) (*conn, error) {
	host, _ := hostAndPort(to.origin)
	socket, err := d.openFor(ctx, to.origin)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errConnect, err)
	}
	c := &conn{socket: socket, line: to, proxied: d.proxy != nil, releaseHeavy: releaseHeavy}
	c.discardOnClose(true)
	if address, ok := socket.RemoteAddr().(*net.TCPAddr); ok && d.proxy == nil {
		c.ip = address.AddrPort().Addr().Unmap()
	}
	if system, ok := socket.(syscall.Conn); ok {
		c.raw, _ = system.SyscallConn() // Without it, a stale connection merely costs a try.
	}
	c.stamped = stamp(socket, c.raw)
	c.stream = c.source()
	if isHTTPS(to.origin) {
		if err := secure(ctx, c, host); err != nil {
			c.close()
			return nil, err
		}
	}
	c.line.offersHTTP2 = c.http2 != nil // A site that has declined it gets no further offer.
	return c, nil
}

func hostAndPort(origin string) (host, port string) {
	host = weburl.Host(origin)
	port, explicit := strings.CutPrefix(weburl.HostPort(origin), host+":")
	switch {
	case explicit:
	case isHTTPS(origin):
		port = "443"
	default:
		port = "80"
	}
	return strings.Trim(host, "[]"), port
}

// openFor returns the connection on which to speak to an origin, or to the proxy about it.
func (d *dialer) openFor(ctx context.Context, origin string) (net.Conn, error) {
	host, port := hostAndPort(origin)
	if !d.forwards(origin) {
		return d.open(ctx, host, port)
	}
	if _, err := d.resolve(ctx, host); err != nil {
		return nil, err
	}
	return d.openProxy(ctx)
}

// open returns a connection whose other end is the host.
func (d *dialer) open(ctx context.Context, host, port string) (net.Conn, error) {
	switch address, routed := d.routed(host, port); {
	case strings.Contains(host, ".."): // A proxy might take it for another host, whose politeness it would escape.
		return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	case routed && d.proxy != nil:
		return d.tunnel(ctx, address)
	case routed:
		return d.dialWithin(ctx, ConnectTimeout, address)
	}
	allowed, err := d.resolve(ctx, host)
	switch {
	case err != nil:
		return nil, err
	case d.proxy != nil:
		return d.tunnelToHost(ctx, host, allowed, port)
	}
	return d.openFirst(ctx, allowed, port)
}

// locate returns Located or why the lookup failed, or nil if origin's host needs no lookup.
func (d *dialer) locate(ctx context.Context, origin string, deadline time.Time) error {
	host, port := hostAndPort(origin)
	if _, ok := d.routed(host, port); ok {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	allowed, err := d.resolve(ctx, strings.Clone(host)) // The cache outlives the URL.
	if err != nil {
		return fmt.Errorf("%w: %w", errConnect, err)
	}
	return Located{slices.MinFunc(allowed, netip.Addr.Compare)}
}

// routed returns what to dial for a host that DNS is not asked about.
func (d *dialer) routed(host, port string) (string, bool) {
	for _, route := range d.routes {
		if address, ok := route.lookup(host); ok {
			return address, true
		}
	}
	if d.virtual {
		return net.JoinHostPort(host, port), true
	}
	return "", false
}

// resolve returns those of a host's addresses that may be dialled. The very addresses that are
// checked are dialled, so DNS cannot change its mind in between.
func (d *dialer) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	addresses, err := d.names.resolve(ctx, host)
	switch allowed := slices.DeleteFunc(slices.Clone(addresses), d.policy.refuses); {
	case d.proxy != nil && d.proxy.getsNames && len(allowed) < len(addresses): // The proxy may choose among them.
	case len(allowed) > 0:
		return allowed, nil
	case err != nil:
		return nil, err
	}
	// A tenant reads this, and is not to learn where the names of an inner network lead.
	return nil, fmt.Errorf("%s: %w (--allow-net allows it)", host, ErrRefused)
}

// openFirst connects to the first of addresses that answers. Only time bounds its tries, so one that fails at once costs nothing.
// The error is that of the first address to which this machine has a route.
func (d *dialer) openFirst(ctx context.Context, addresses []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	var failure error
	for i, address := range addresses {
		timeout := fallbackTimeout
		if i == len(addresses)-1 {
			timeout = ConnectTimeout
		}
		target := net.JoinHostPort(address.String(), port)
		socket, err := d.silent.dial(target, func() (net.Conn, error) { return d.dialWithin(ctx, timeout, target) })
		if err == nil {
			return socket, nil
		}
		if failure == nil || lacksRoute(failure) && !lacksRoute(err) {
			failure = err
		}
		if ctx.Err() != nil {
			break
		}
	}
	return nil, failure
}

// lacksRoute reports whether a dial failed as it does on a machine without that family of addresses.
func lacksRoute(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENETUNREACH, syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT}, errno) && !OutOfSockets(err)
}

func (d *dialer) dialWithin(ctx context.Context, timeout time.Duration, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer d.dials.watch(ctx)()
	return d.dial(ctx, "tcp", address)
}

// A route sends the hosts that match a pattern to addresses of the operator's choice.
type route struct {
	pattern   string
	addresses []string
}

func parseRoute(flag string) (route, error) {
	pattern, list, _ := strings.Cut(flag, "=")
	r := route{pattern: strings.ToLower(pattern), addresses: strings.Split(list, ",")}
	if _, err := path.Match(pattern, ""); err != nil || pattern == "" {
		return route{}, fmt.Errorf("%q is not a pattern such as *.test", pattern)
	}
	for _, address := range r.addresses {
		if err := checkAddress(address); err != nil {
			return route{}, err
		}
	}
	return r, nil
}

func checkAddress(address string) error {
	_, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("%q is not HOST:PORT", address)
	}
	return nil
}

// lookup gives a host the same address on every worker.
func (r route) lookup(host string) (string, bool) {
	if ok, _ := path.Match(r.pattern, host); !ok {
		return "", false
	}
	hash := fnv.New32a()
	hash.Write([]byte(host))
	return r.addresses[hash.Sum32()%uint32(len(r.addresses))], true
}
