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
)

// A Server serves every site, over HTTP and HTTPS on one port. It speaks HTTP itself:
// net/http can neither misbehave on purpose nor tell when the last byte is about to leave.
type Server struct {
	listener net.Listener
	folder   fs.FS
	tls      *tls.Config
	prose    *prose
	bomb     func() []byte
	epoch    time.Time

	descriptors uint64       // that the process may have
	open        atomic.Int64 // connections

	journal journal
	serial  atomic.Uint32
	sites   sync.Map // domain to *liveSite
	scratch sync.Pool

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Listen starts a server. Sites of kind Folder serve folder, which may be nil.
func Listen(address string, folder fs.FS) (*Server, error) {
	certificate, err := selfSigned()
	if err != nil {
		return nil, fmt.Errorf("make a certificate: %w", err)
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Server{listener: listener, folder: folder, prose: newProse(), bomb: sync.OnceValue(newBomb), epoch: time.Now(), stop: stop}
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
	s.running.Go(func() { s.accept(ctx) })
	return s, nil
}

// Address is where the server listens.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Close ends every connection and waits for them.
func (s *Server) Close() {
	s.stop()
	s.listener.Close()
	s.running.Wait()
}

func (s *Server) now() time.Duration { return time.Since(s.epoch) }

func (s *Server) accept(ctx context.Context) {
	for ctx.Err() == nil {
		socket, err := s.listener.Accept()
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
	c := &connection{Conn: socket, raw: raw}
	socket.SetReadDeadline(time.Now().Add(idleTimeout))
	const tlsHandshake = 22
	if first, _ := c.peek(true); first == tlsHandshake {
		c.Conn = tls.Server(socket, s.tls)
	}
	c.reader = bufio.NewReaderSize(c.Conn, 4096)
	for keepAlive := idleTimeout; ; keepAlive = s.keepAlive() {
		socket.SetReadDeadline(time.Now().Add(keepAlive))
		path, host, crawl, err := c.readRequest()
		if err != nil {
			return
		}
		domain, number := SplitHost(host)
		site := s.site(domain)
		if site == nil {
			if !s.control(c, path) {
				return
			}
			continue
		}
		x := exchange{server: s, conn: c, site: site, path: path, crawl: crawl}
		x.Request = Request{Start: s.now(), Ref: site.locatePath(number, path), Serial: s.serial.Add(1)}
		if !x.answer() {
			return
		}
	}
}

func (s *Server) site(domain string) *liveSite {
	if known, ok := s.sites.Load(domain); ok {
		return known.(*liveSite)
	}
	site, err := ParseSite(domain)
	if err != nil {
		return nil
	}
	known, _ := s.sites.LoadOrStore(domain, &liveSite{Graph: site.Graph(), born: s.now()})
	return known.(*liveSite)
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
	raw    syscall.RawConn
	reader *bufio.Reader
}

func (c *connection) readRequest() (path, host, crawl string, err error) {
	for {
		line, err := c.reader.ReadSlice('\n')
		if err != nil {
			return "", "", "", err
		}
		line = bytes.TrimSpace(line)
		name, value, _ := bytes.Cut(line, []byte(" "))
		switch {
		case len(line) == 0:
			return path, host, crawl, nil
		case path == "":
			target, _, _ := bytes.Cut(value, []byte(" "))
			path = string(target)
		case bytes.EqualFold(name, []byte("Host:")):
			withoutPort, _, _ := bytes.Cut(value, []byte(":"))
			host = string(withoutPort)
		case bytes.EqualFold(name, []byte("User-Agent:")):
			if i := bytes.LastIndex(value, []byte("crawl/")); i >= 0 {
				crawl = string(value[i+len("crawl/"):])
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
