package fetch

import (
	"context"
	"crypto/tls"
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

	"github.com/harborlight/fairshare/internal/weburl"
)

const (
	maxAddressesTried = 3
	// fallbackTimeout is how long an address gets while there is another to try.
	fallbackTimeout = 5 * time.Second
	tlsSessions     = 1024
)

// A dialer opens connections, and only to where it may.
type dialer struct {
	routes  []route
	policy  addressPolicy
	names   *nameCache
	tls     *tls.Config
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	virtual bool // dial is not the real network
}

func newDialer(cfg Config) (*dialer, error) {
	// Go's own resolver can be cancelled, and has no threads for dead names to use up.
	resolver := &net.Resolver{PreferGo: true}
	d := &dialer{
		policy:  newAddressPolicy(cfg.AllowNets),
		names:   newNameCache(resolver.LookupNetIP),
		tls:     newTLSConfig(),
		dial:    cfg.Dial,
		virtual: cfg.Dial != nil,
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

// newTLSConfig accepts any certificate, and old protocols and ciphers: the
// neglected sites are the ones most in need of archiving (journal/fetch-client.md).
func newTLSConfig() *tls.Config {
	var suites []uint16
	for _, suite := range slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites()) {
		suites = append(suites, suite.ID)
	}
	return &tls.Config{
		InsecureSkipVerify: true,
		MinVersion:         tls.VersionTLS10,
		CipherSuites:       suites,
		// A post-quantum exchange buys nothing with a peer that is not authenticated.
		CurvePreferences:   []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521},
		Renegotiation:      tls.RenegotiateOnceAsClient,
		NextProtos:         []string{"http/1.1"},
		ClientSessionCache: tls.NewLRUClientSessionCache(tlsSessions),
	}
}

// connect opens a connection to url's origin.
func (d *dialer) connect(ctx context.Context, url string, deadline time.Time) (*conn, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	origin := strings.Clone(weburl.Origin(url)) // The pool and the caches outlive the URL.
	host, port := hostAndPort(origin)
	socket, err := d.open(ctx, host, port)
	if err != nil {
		return nil, err
	}
	c := &conn{stream: socket, socket: socket, origin: origin}
	c.discardOnClose(true)
	if address, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
		c.ip = address.AddrPort().Addr().Unmap()
	}
	if system, ok := socket.(syscall.Conn); ok {
		c.raw, _ = system.SyscallConn() // Without it, a stale connection merely costs a try.
	}
	if isHTTPS(url) {
		config := d.tls.Clone()
		config.ServerName = host
		secure := tls.Client(socket, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			c.close()
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
		c.stream = secure
	}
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

func (d *dialer) open(ctx context.Context, host, port string) (net.Conn, error) {
	for _, route := range d.routes {
		if address, ok := route.lookup(host); ok {
			return d.dial(ctx, "tcp", address)
		}
	}
	if d.virtual {
		return d.dial(ctx, "tcp", net.JoinHostPort(host, port))
	}
	addresses, err := d.names.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	// The very address that is checked is dialled, so DNS cannot change its mind in between.
	allowed := slices.DeleteFunc(slices.Clone(addresses), d.policy.refuses)
	if len(allowed) == 0 {
		return nil, fmt.Errorf("%s is at %v: %w (--allow-net allows it)", host, addresses, ErrRefused)
	}
	return d.openFirst(ctx, allowed[:min(len(allowed), maxAddressesTried)], port)
}

// openFirst connects to the first of addresses that answers.
func (d *dialer) openFirst(ctx context.Context, addresses []netip.Addr, port string) (net.Conn, error) {
	last := len(addresses) - 1
	for _, address := range addresses[:last] {
		ctx, cancel := context.WithTimeout(ctx, fallbackTimeout)
		socket, err := d.dial(ctx, "tcp", net.JoinHostPort(address.String(), port))
		cancel()
		if err == nil {
			return socket, nil
		}
	}
	return d.dial(ctx, "tcp", net.JoinHostPort(addresses[last].String(), port))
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
		_, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return route{}, fmt.Errorf("%q is not HOST:PORT", address)
		}
	}
	return r, nil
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
