package fetch

import (
	"bufio"
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"
)

func responseWith(body string) string {
	return fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", ok, len(body), body)
}

func selfSigned(t *testing.T, template x509.Certificate, key crypto.Signer) tls.Certificate {
	if key == nil {
		key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	}
	template.SerialNumber, template.NotAfter = big.NewInt(0x7766554433), time.Now().Add(time.Hour)
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// A corked connection sends what was written to it in one piece, when it is told to.
type corked struct {
	net.Conn
	held *bytes.Buffer // nil while it is not corked
}

func (c *corked) Write(p []byte) (int, error) {
	if c.held != nil {
		return c.held.Write(p)
	}
	return c.Conn.Write(p)
}

// secureClient returns a client whose every host is a site on loopback that speaks TLS.
func secureClient(t *testing.T, cfg Config, config *tls.Config, answer func(conn *tls.Conn, path string)) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				conn := tls.Server(&corked{Conn: socket}, config)
				in := bufio.NewReader(conn)
				for request, err := http.ReadRequest(in); err == nil; request, err = http.ReadRequest(in) {
					answer(conn, request.URL.Path)
				}
			}()
		}
	}()
	cfg.ConnectTo = []string{"*.test=" + listener.Addr().String()}
	return newClient(t, cfg)
}

func presenting(certificate tls.Certificate) *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{certificate}}
}

func echoPath(conn *tls.Conn, path string) { io.WriteString(conn, responseWith(path)) }

func TestWhatTLSHasReadAheadIsNotTakenForTheNextResponse(t *testing.T) {
	for name, withheld := range map[string]int{"a whole record": 0, "most of a record": 10} {
		t.Run(name, func(t *testing.T) {
			client := secureClient(t, Config{}, presenting(selfSigned(t, x509.Certificate{}, nil)), func(conn *tls.Conn, path string) {
				socket := conn.NetConn().(*corked)
				if socket.held == nil {
					socket.held = new(bytes.Buffer)
				}
				echoPath(conn, path)
				size := socket.held.Len()
				if path == "/twice" {
					echoPath(conn, "/forged")
					size = socket.held.Len() - withheld
				}
				socket.Conn.Write(socket.held.Next(size))
			})
			for _, path := range []string{"/twice", "/news", "/more"} {
				if got := text(mustFetch(t, client, Request{URL: "https://a.test" + path}).Payload()); got != path {
					t.Errorf("%s got the response for %s", path, got)
				}
			}
		})
	}
}

func TestAConnectionServesOneCrawl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := saying(hello)
		client := newClient(t, Config{Dial: s.dial})
		for i, want := range []int32{1, 2, 2, 2} {
			if mustFetch(t, client, Request{URL: "http://a.test/", UserAgent: fmt.Sprint("crawl/", i%2)}); s.opened.Load() != want {
				t.Fatalf("%d connections after request %d, want %d", s.opened.Load(), i, want)
			}
		}
	})
}

func TestATLSSessionServesOneCrawl(t *testing.T) {
	client := secureClient(t, Config{}, presenting(selfSigned(t, x509.Certificate{}, nil)), func(conn *tls.Conn, _ string) {
		io.WriteString(conn, responseWith(fmt.Sprint(conn.ConnectionState().DidResume)))
	})
	for i, want := range []string{"false", "false", "true", "true"} {
		x := mustFetch(t, client, Request{URL: "https://a.test/", UserAgent: fmt.Sprint("crawl/", i%2), NewConnection: true})
		if got := text(x.Payload()); got != want {
			t.Errorf("request %d resumed a session: %s", i, got)
		}
	}
}

func TestASiteThatHasAnsweredTwiceGetsANewConnectionForEachRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{}
		s.answer = func(conn net.Conn) {
			if s.asked.Load() == 1 {
				io.WriteString(conn, hello+hello)
			} else {
				io.WriteString(conn, hello)
			}
		}
		client := newClient(t, Config{Dial: s.dial})
		for _, want := range []int32{3, 4} {
			for range 3 {
				mustFetch(t, client, Request{URL: "http://a.test/"})
			}
			if s.opened.Load() != want {
				t.Errorf("%d connections, want %d", s.opened.Load(), want)
			}
			time.Sleep(time.Hour)
		}
	})
}

func TestASiteThatDropsKeptConnectionsCostsOneTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t, Config{Dial: func(context.Context, string, string) (net.Conn, error) {
			s := &site{}
			s.answer = func(conn net.Conn) {
				if s.asked.Load() > 1 {
					conn.Close()
				}
				io.WriteString(conn, hello)
			}
			return s.dial(t.Context(), "", "")
		}})
		dropped := 0
		for range 20 {
			if x, err := client.Do(t.Context(), Request{URL: "http://a.test/"}); err == nil {
				x.Close()
			} else if dropped++; !errors.Is(err, ErrDropped) {
				t.Fatal(err)
			}
		}
		if dropped != 1 {
			t.Errorf("%d requests were dropped", dropped)
		}
	})
}

// withNames returns a certificate in which each name takes 4 bytes, and 150 once it is parsed.
func withNames(t *testing.T, host string, names int) tls.Certificate {
	return selfSigned(t, x509.Certificate{DNSNames: []string{host}, URIs: slices.Repeat([]*url.URL{{Scheme: "a"}}, names)}, nil)
}

func TestLargeCertificatesAreAcceptedButNotKept(t *testing.T) {
	const maxIdle, hosts = 10, 8
	for _, names := range []int{1000, 3000, 30_000} {
		config := &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return new(withNames(t, hello.ServerName, names)), nil
		}}
		client := secureClient(t, Config{MaxIdle: maxIdle}, config, echoPath)
		parsed := map[string]weak.Pointer[x509.Certificate]{}
		for i := range hosts {
			host := fmt.Sprintf("h%d.test", i)
			mustFetch(t, client, Request{URL: "https://" + host + "/"})
			for e := client.idle.byAge.Front(); e != nil; e = e.Next() {
				certificate := e.Value.(*conn).stream.(*tls.Conn).ConnectionState().PeerCertificates[0]
				parsed[certificate.DNSNames[0]] = weak.Make(certificate)
			}
		}
		runtime.GC()
		kept := 0
		for _, certificate := range parsed {
			if certificate.Value() != nil {
				kept += 150 * names
			}
		}
		if kept > maxIdle*48<<10 {
			t.Errorf("with %d names each, %d bytes of certificates are kept", names, kept)
		}
	}
}

func TestOneConnectionAtATimeHasVeryLargeCertificates(t *testing.T) {
	heavy, light := withNames(t, "", 3000), withNames(t, "", 0)
	config := &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName == "light.test" {
			return &light, nil
		}
		return &heavy, nil
	}}
	asked, answer, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	var early atomic.Bool
	client := secureClient(t, Config{}, config, func(conn *tls.Conn, path string) {
		switch path {
		case "/slow":
			close(asked)
			<-answer
		case "/early":
			early.Store(true)
		}
		echoPath(conn, path)
	})
	go func() {
		_, err := client.Do(t.Context(), Request{URL: "https://a.test/slow"})
		ended <- err
	}()
	<-asked
	mustFetch(t, client, Request{URL: "https://light.test/"})
	if _, err := client.Do(t.Context(), Request{URL: "https://b.test/early", Timeout: 300 * time.Millisecond}); err == nil || early.Load() {
		t.Errorf("a second connection was used: %v", err)
	}
	close(answer)
	if err := <-ended; err != nil {
		t.Error(err)
	}
	mustFetch(t, client, Request{URL: "https://b.test/"})
}

func TestTheCertificatesOfNeglectedSitesAreAccepted(t *testing.T) {
	negative := selfSigned(t, x509.Certificate{}, nil)
	negative.Certificate[0] = bytes.Replace(negative.Certificate[0], []byte("\x77\x66\x55\x44\x33"), []byte("\xf7\x66\x55\x44\x33"), 1)
	key, err := rsa.GenerateKey(rand.Reader, 512)
	if err != nil {
		t.Fatal(err)
	}
	short := selfSigned(t, x509.Certificate{}, key)
	sha1 := short
	sha1.SupportedSignatureAlgorithms = []tls.SignatureScheme{tls.PKCS1WithSHA1}
	for name, certificate := range map[string]tls.Certificate{"a negative serial number": negative, "a short key": short, "only SHA-1": sha1} {
		config := presenting(certificate)
		config.MaxVersion = tls.VersionTLS12
		if _, err := secureClient(t, Config{}, config, echoPath).Do(t.Context(), Request{URL: "https://a.test/"}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOfTwoResponsesOnAKeptConnectionNeitherIsBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{}
		s.answer = func(conn net.Conn) {
			if s.asked.Load() == 2 {
				io.WriteString(conn, responseWith("extra")+hello)
			} else {
				io.WriteString(conn, hello)
			}
		}
		client := newClient(t, Config{Dial: s.dial})
		mustFetch(t, client, Request{URL: "http://a.test/twice"})
		if _, err := client.Do(t.Context(), Request{URL: "http://a.test/news"}); !errors.Is(err, ErrDropped) {
			t.Errorf("got %v", err)
		}
	})
}

// BenchmarkHandshake includes the site's own work.
func BenchmarkHandshake(b *testing.B) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	for _, how := range []string{"kept", "resumed", "another crawl"} {
		b.Run(how, func(b *testing.B) {
			client, req := newClient(b, Config{}), Request{URL: server.URL + "/", NewConnection: how == "resumed"}
			for i := 0; b.Loop(); i++ {
				if how == "another crawl" {
					req.UserAgent = fmt.Sprint(i)
				}
				x, err := client.Do(b.Context(), req)
				if err != nil {
					b.Fatal(err)
				}
				x.Close()
			}
		})
	}
}
