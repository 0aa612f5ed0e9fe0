package web

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// A Server serves every site, over HTTP and HTTPS on one port. It speaks HTTP itself:
// net/http can neither misbehave on purpose nor tell when the last byte is about to leave.
type Server struct {
	address string
	port    int // in its sites' URLs
	folder  fs.FS
	tls     *tls.Config
	prose   *prose
	bomb    func() []byte
	epoch   time.Time

	descriptors uint64       // that the process may have
	open        atomic.Int64 // connections

	pausedUntil atomic.Int64

	journal journal
	serial  atomic.Uint32
	sites   sync.Map // domain to *liveSite
	weak    sync.Map // address to *cores
	scratch sync.Pool

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Listen starts a server. Sites of kind Folder serve folder, which may be nil.
func Listen(address string, folder fs.FS) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return start(listener, folder, 0)
}

func start(listener net.Listener, folder fs.FS, port int) (*Server, error) {
	var files syscall.Rlimit
	certificate, err := selfSigned()
	if err := errors.Join(err, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	s := &Server{address: listener.Addr().String(), port: port, folder: folder, prose: newProse(), bomb: sync.OnceValue(newBomb), epoch: time.Now()}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.descriptors = files.Cur
	s.scratch.New = func() any { return new(scratch) }
	s.tls = &tls.Config{
		Certificates: []tls.Certificate{certificate},
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if strings.HasPrefix(hello.ServerName, string(BadTLS)) {
				hello.Conn.Write(appendNoise([]byte{22, 3, 3, 0, 64}, 1, 64))
				return nil, errors.New("this site's TLS is broken")
			}
			return nil, nil
		},
	}
	s.running.Go(func() { s.watchStalls(s.ctx) })
	s.Serve(listener)
	return s, nil
}

// Serve also serves the sites at another listener, until Close.
func (s *Server) Serve(listener net.Listener) {
	context.AfterFunc(s.ctx, func() { listener.Close() })
	s.running.Go(func() { s.accept(s.ctx, listener) })
}

// Address is where the server listens.
func (s *Server) Address() string { return s.address }

// Close ends every connection and waits for them.
func (s *Server) Close() {
	s.stop()
	s.running.Wait()
}

func (s *Server) now() time.Duration { return time.Since(s.epoch) }

func (s *Server) accept(ctx context.Context, listener net.Listener) {
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // closed, or out of descriptors for now
			continue
		}
		s.running.Go(func() {
			s.open.Add(1)
			defer s.open.Add(-1)
			defer socket.Close()
			defer context.AfterFunc(ctx, func() { socket.Close() })()
			s.serve(socket.(*net.TCPConn))
		})
	}
}

// idleTimeout closes unused connections, as real servers do.
const idleTimeout = 30 * time.Second

// keepAlive is short once half of the process's descriptors are in use. One server
// stands for thousands, and the idle connections to them all must not keep new ones out.
func (s *Server) keepAlive() time.Duration {
	if uint64(s.open.Load()) > s.descriptors/2 {
		return time.Second
	}
	return idleTimeout
}

func (s *Server) serve(socket *net.TCPConn) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	c := &connection{Conn: socket, socket: socket, raw: raw}
	roundTrip := roundTripUS(raw)
	socket.SetReadDeadline(time.Now().Add(idleTimeout))
	const tlsHandshake = 22
	if first, _ := c.peek(true); first == tlsHandshake {
		c.Conn = tls.Server(socket, s.tls)
	}
	c.reader = bufio.NewReaderSize(c.Conn, 4096)
	for keepAlive := idleTimeout; ; keepAlive = s.keepAlive() {
		socket.SetReadDeadline(time.Now().Add(keepAlive))
		head, err := c.readRequest()
		if err != nil {
			return
		}
		site, number := s.find(head.host)
		if site == nil {
			if !s.control(c, head.path) {
				return
			}
			continue
		}
		s.sitOutPause()
		x := exchange{server: s, conn: c, site: site, head: head}
		x.Request = Request{Start: s.now(), Ref: site.locate(number, &head), Serial: s.serial.Add(1), Head: head.withoutBody}
		x.RoundTripUS = roundTrip
		if !x.answer() {
			return
		}
	}
}

// find returns the site that has a host name, or nil, and the host's number.
func (s *Server) find(name string) (*liveSite, int) {
	domain, host := splitHost(name)
	if known, ok := s.sites.Load(domain); ok {
		return known.(*liveSite), host
	}
	site, err := ParseSite(domain)
	if err != nil {
		return nil, 0
	}
	site.Port = s.port
	live := &liveSite{Graph: site.Graph(), born: s.now()}
	if site.LimitPerSecond > 0 {
		live.limiter = rate.NewLimiter(rate.Limit(site.LimitPerSecond), site.LimitPerSecond)
	}
	if site.Cores > 0 {
		shared, _ := s.weak.LoadOrStore(live.address(domain).String(), &cores{freeAt: make([]time.Duration, site.Cores)})
		live.cores = shared.(*cores)
	}
	known, _ := s.sites.LoadOrStore(domain, live)
	return known.(*liveSite), host
}

// control answers a request that is for no site, and reports whether the connection can go on.
func (s *Server) control(c *connection, path string) bool {
	switch path {
	case clockPath:
		now := strconv.FormatInt(int64(s.now()), 10)
		_, err := fmt.Fprintf(c, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(now), now)
		return err == nil
	case logPath:
		fmt.Fprint(c, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
		s.journal.encode(c) // the reader notices a log that breaks off
	default:
		fmt.Fprint(c, "HTTP/1.1 404 Not Found\r\nConnection: close\r\n\r\nNo such site.\n")
	}
	return false
}

type connection struct {
	net.Conn
	socket *net.TCPConn
	raw    syscall.RawConn
	reader *bufio.Reader
}

// head is what matters of a request.
type head struct {
	path, host, crawl, encodings string
	apiKey, body                 string
	withoutBody                  bool // it is a HEAD
}

func (c *connection) readRequest() (h head, err error) {
	for length := 0; ; {
		line, err := c.reader.ReadSlice('\n')
		if err != nil {
			return h, err
		}
		line = bytes.TrimSpace(line)
		name, value, _ := bytes.Cut(line, []byte(" "))
		switch {
		case len(line) == 0:
			body, err := c.reader.Peek(length) // No page of ours sends more than fits.
			h.body = string(body)
			c.reader.Discard(len(body))
			return h, err
		case h.path == "":
			target, _, _ := bytes.Cut(value, []byte(" "))
			h.path, h.withoutBody = string(target), string(name) == "HEAD"
		case bytes.EqualFold(name, []byte("Host:")):
			withoutPort, _, _ := bytes.Cut(value, []byte(":"))
			h.host = string(withoutPort)
		case bytes.EqualFold(name, []byte("Accept-Encoding:")):
			h.encodings = string(value)
		case bytes.EqualFold(name, []byte("Content-Length:")):
			length, _ = strconv.Atoi(string(value))
		case bytes.EqualFold(name, []byte("X-Api-Key:")):
			h.apiKey = string(value)
		case bytes.EqualFold(name, []byte("User-Agent:")):
			if i := bytes.LastIndex(value, []byte("crawl/")); i >= 0 {
				h.crawl = string(value[i+len("crawl/"):])
			}
		}
	}
}

// peek looks at the socket without consuming anything. It is readable if it has data or is closed.
func (c *connection) peek(wait bool) (first byte, readable bool) {
	look := func(fd uintptr) bool {
		var b [1]byte
		_, _, err := syscall.Recvfrom(int(fd), b[:], syscall.MSG_PEEK)
		first, readable = b[0], err != syscall.EAGAIN && err != syscall.EINTR
		return readable
	}
	if wait {
		c.raw.Read(look)
	} else if c.raw.Control(func(fd uintptr) { look(fd) }) != nil {
		return 0, true
	}
	return first, readable
}

// gone reports whether the client has given up. Crawlers do not pipeline, so anything
// to read in the middle of an exchange is the end of the connection or TLS's notice of it.
func (c *connection) gone() bool {
	_, readable := c.peek(false)
	return readable
}

// linger waits for d, and returns false as soon as the client gives up.
func (c *connection) linger(d time.Duration) bool {
	if d <= 0 {
		return true
	}
	c.SetReadDeadline(time.Now().Add(d))
	_, err := c.reader.Peek(1)
	var timeout net.Error
	return errors.As(err, &timeout) && timeout.Timeout()
}

func selfSigned() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{DNSNames: []string{"*.test"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}
