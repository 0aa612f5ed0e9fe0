//go:build !(darwin && arm64) || cgo

package fetch

import (
	"bufio"
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"io"
	"math/big"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	ztls "github.com/zmap/zcrypto/tls"
	zx509 "github.com/zmap/zcrypto/x509"
)

func withOddName(t *testing.T, key crypto.Signer) tls.Certificate {
	certificate := selfSigned(t, x509.Certificate{DNSNames: []string{"bucher.test"}}, key)
	certificate.Certificate[0] = bytes.Replace(certificate.Certificate[0], []byte("bucher"), []byte("b\xfccher"), 1)
	return certificate
}

func newRSAKey(t *testing.T) *rsa.PrivateKey {
	key, err := rsa.GenerateKey(rand.Reader, 1024)
	if err != nil {
		t.Fatal(err)
	}
	return key
}

// crypto/tls parses a chain that it does not verify, and has no setting for this.
func TestACertificateWithANameThatIsNotASCIIIsAccepted(t *testing.T) {
	curved, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []crypto.Signer{nil, curved, newRSAKey(t)} {
		client := secureClient(t, Config{}, presenting(withOddName(t, key)), echoPath)
		if got := text(mustFetch(t, client, Request{URL: "https://a.test/page"}).Payload()); got != "/page" {
			t.Errorf("with %T, got %q", key, got)
		}
	}
}

func onlyTLS13(config *tls.Config) *tls.Config {
	config.MinVersion = tls.VersionTLS13
	return config
}

// With the curve P-384 the site has to ask for a second hello. The longer chain takes several records.
func TestAnOddCertificateIsAcceptedFromASiteWithOnlyTLS13(t *testing.T) {
	large := selfSigned(t, x509.Certificate{DNSNames: slices.Repeat([]string{"many.test"}, 2000)}, nil)
	for _, curve := range []tls.CurveID{tls.X25519, tls.CurveP384} {
		for _, issuers := range [][][]byte{nil, large.Certificate} {
			certificate := withOddName(t, nil)
			certificate.Certificate = append(certificate.Certificate, issuers...)
			config := onlyTLS13(presenting(certificate))
			config.CurvePreferences = []tls.CurveID{curve}
			client := secureClient(t, Config{}, config, echoPath)
			for _, path := range []string{"/1", "/2"} {
				if got := text(mustFetch(t, client, Request{URL: "https://a.test" + path}).Payload()); got != path {
					t.Errorf("with %v and %d issuers, got %q for %s", curve, len(issuers), got, path)
				}
			}
		}
	}
}

func TestAnOddCertificateIsAcceptedWithEachCipherOfTLS13(t *testing.T) {
	for _, only := range []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256} {
		config := onlyTLS13(presenting(withOddName(t, nil)))
		// crypto/tls has no setting for these ciphers, but it chooses from the very list that it shows here.
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			for i, offered := range hello.CipherSuites {
				if offered != only {
					hello.CipherSuites[i] = 0
				}
			}
			return nil, nil
		}
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if state.CipherSuite != only {
				return errors.New("the site has chosen another cipher")
			}
			return nil
		}
		if _, err := secureClient(t, Config{}, config, echoPath).Do(t.Context(), Request{URL: "https://a.test/"}); err != nil {
			t.Errorf("%s: %v", tls.CipherSuiteName(only), err)
		}
	}
}

// forKey returns a certificate for a key whose private part nobody needs. Its signature is wrong.
func forKey(t *testing.T, key crypto.PublicKey, subject, issuer string) []byte {
	named := func(name string) *x509.Certificate {
		return &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}}
	}
	der, err := x509.CreateCertificate(rand.Reader, named(subject), named(issuer), key, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	return der
}

func rsaKeyOf(bits uint, exponent int) *rsa.PublicKey {
	return &rsa.PublicKey{N: new(big.Int).Lsh(big.NewInt(1), bits-1), E: exponent}
}

func keyOn(t *testing.T, curve elliptic.Curve) crypto.PublicKey {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return key.Public()
}

func TestAnOddCertificateIsAcceptedWithAnyNumberOfIssuers(t *testing.T) {
	odd := withOddName(t, nil)
	for name, issuers := range map[string][][]byte{
		"eight copies of itself":  slices.Repeat(odd.Certificate, 8),
		"200 copies of itself":    slices.Repeat(odd.Certificate, 200),
		"roots with large keys":   slices.Repeat([][]byte{forKey(t, rsaKeyOf(8192, 65537), "root", "root")}, 40),
		"roots on P-256":          slices.Repeat([][]byte{forKey(t, keyOn(t, elliptic.P256()), "root", "root")}, 40),
		"eight roots on P-384":    slices.Repeat([][]byte{forKey(t, keyOn(t, elliptic.P384()), "root", "root")}, 8),
		"intermediates on P-521":  slices.Repeat([][]byte{forKey(t, keyOn(t, elliptic.P521()), "intermediate", "root")}, 40),
		"intermediates, any size": slices.Repeat([][]byte{forKey(t, rsaKeyOf(16384, 65539), "intermediate", "root")}, 20),
	} {
		certificate := tls.Certificate{Certificate: slices.Concat(odd.Certificate, issuers), PrivateKey: odd.PrivateKey}
		for _, config := range []*tls.Config{presenting(certificate), onlyTLS13(presenting(certificate))} {
			if _, err := secureClient(t, Config{}, config, echoPath).Do(t.Context(), Request{URL: "https://a.test/"}); err != nil {
				t.Errorf("%s, from version %x on: %v", name, config.MinVersion, err)
			}
		}
	}
}

// zcrypto would compute with each of these keys, and nothing can cancel that.
func TestAnOddCertificateWithTooManyCostlyRootsIsRefused(t *testing.T) {
	odd := withOddName(t, nil)
	odd.Certificate = slices.Concat(odd.Certificate, slices.Repeat([][]byte{forKey(t, keyOn(t, elliptic.P521()), "root", "root")}, maxLegacyKeys+1))
	_, err := secureClient(t, Config{}, presenting(odd), echoPath).Do(t.Context(), Request{URL: "https://a.test/"})
	if !errors.Is(err, errCostlyHandshake) {
		t.Errorf("got %v", err)
	}
}

// zcrypto would take such a certificate for one that was encrypted.
func TestNothingButAHelloPassesInTheClearUnderTLS13(t *testing.T) {
	hello, certificate := []byte{serverHelloMessage, 0, 0, 1, 0}, []byte{certificateMessage, 0, 0, 1, 0}
	for _, c := range []struct {
		messages []byte
		want     error
	}{{hello, nil}, {certificate, errOddHandshake}, {slices.Concat(hello, certificate), errOddHandshake}, {slices.Concat(hello, certificate[:1]), errOddHandshake}} {
		record := slices.Concat([]byte{handshakeRecord, 3, 3, 0, byte(len(c.messages))}, c.messages)
		if last, err := new(screen13).next(bytes.NewReader(record), nil); last || err != c.want {
			t.Errorf("%v: %v, %v", c.messages, last, err)
		}
	}
}

// dheClient returns a client whose every host has only a DHE cipher, and the count of its connections.
func dheClient(t *testing.T, certificate tls.Certificate, key *rsa.PrivateKey) (*Client, *atomic.Int32) {
	theirKey, err := zx509.ParsePKCS1PrivateKey(x509.MarshalPKCS1PrivateKey(key))
	if err != nil {
		t.Fatal(err)
	}
	listener, err := ztls.Listen("tcp", "127.0.0.1:0", &ztls.Config{
		Certificates: []ztls.Certificate{{Certificate: certificate.Certificate, PrivateKey: theirKey}},
		CipherSuites: []uint16{ztls.TLS_DHE_RSA_WITH_AES_128_GCM_SHA256}, MaxVersion: ztls.VersionTLS12,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	connections := new(atomic.Int32)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			connections.Add(1)
			go func() {
				defer conn.Close()
				in := bufio.NewReader(conn)
				for request, err := http.ReadRequest(in); err == nil; request, err = http.ReadRequest(in) {
					io.WriteString(conn, responseWith(request.URL.Path))
				}
			}()
		}
	}()
	return newClient(t, Config{ConnectTo: []string{"*.test=" + listener.Addr().String()}}), connections
}

func TestUnderDHEHeadersGoOnlyToTheOwnerOfAValidCertificate(t *testing.T) {
	key := newRSAKey(t)
	certificate := selfSigned(t, x509.Certificate{DNSNames: []string{"a.test"}}, key)
	client, _ := dheClient(t, certificate, key)
	if _, err := client.Do(t.Context(), withPassword()); !errors.Is(err, ErrCertificate) {
		t.Errorf("an unknown authority: %v", err)
	}
	trust(t, client, certificate)
	mustFetch(t, client, withPassword())

	client, _ = dheClient(t, certificate, newRSAKey(t))
	trust(t, client, certificate)
	if _, err := client.Do(t.Context(), withPassword()); err == nil {
		t.Error("the password went to a site that has the certificate, but not its key")
	}
}

func TestHeadersGoToNoSiteWhoseOwnCertificateIsOdd(t *testing.T) {
	valid := selfSigned(t, x509.Certificate{DNSNames: []string{"a.test"}}, newRSAKey(t))
	valid.Certificate = append(valid.Certificate, withOddName(t, nil).Certificate...)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		showing := func(certificate tls.Certificate) *Client {
			client := secureClient(t, Config{}, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: version}, echoPath)
			trust(t, client, valid)
			return client
		}
		if _, err := showing(withOddName(t, nil)).Do(t.Context(), withPassword()); !errors.Is(err, ErrCertificate) {
			t.Errorf("%s: %v", tls.VersionName(version), err)
		}
		mustFetch(t, showing(valid), withPassword())
	}
}

func TestASiteWithOnlyDHECiphersIsFetched(t *testing.T) {
	key := newRSAKey(t)
	client, connections := dheClient(t, selfSigned(t, x509.Certificate{}, key), key)
	for _, path := range []string{"/1", "/2", "/3"} {
		if got := text(mustFetch(t, client, Request{URL: "https://a.test" + path}).Payload()); got != path {
			t.Errorf("got %q for %s", got, path)
		}
	}
	if n := connections.Load(); n != 2 {
		t.Errorf("%d connections, want one that failed and one that was kept", n)
	}
}

// rootWith returns a root for a key that crypto/x509 would not write.
func rootWith(t *testing.T, algorithm asn1.ObjectIdentifier, parameters, key any) []byte {
	encoded := func(value any) []byte {
		der, err := asn1.Marshal(value)
		if err != nil {
			t.Fatal(err)
		}
		return der
	}
	var root struct {
		Signed struct {
			Version, Serial, Algorithm, Issuer, Validity, Subject, Key asn1.RawValue
		}
		Algorithm, Signature asn1.RawValue
	}
	if _, err := asn1.Unmarshal(forKey(t, rsaKeyOf(1024, 3), "root", "root"), &root); err != nil {
		t.Fatal(err)
	}
	bits := encoded(key)
	root.Signed.Key.FullBytes = encoded([]any{[]any{algorithm, parameters}, asn1.BitString{Bytes: bits, BitLength: 8 * len(bits)}})
	return encoded(root)
}

func TestCostlyCertificatesNeverReachZcrypto(t *testing.T) {
	oidRSA, oidDSA := asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 1, 1}, asn1.ObjectIdentifier{1, 2, 840, 10040, 4, 1}
	huge := new(big.Int).Lsh(big.NewInt(1), 8*maxLegacyKeyBytes)
	odd := withOddName(t, nil)
	longID := selfSigned(t, x509.Certificate{UnknownExtKeyUsage: []asn1.ObjectIdentifier{slices.Repeat([]int{1}, 2*maxLegacyIDBytes)}}, nil)
	for name, chain := range map[string][][]byte{
		"a large key":            {odd.Certificate[0], forKey(t, rsaKeyOf(maxRSABits+1, 3), "root", "root")},
		"a large exponent":       {odd.Certificate[0], forKey(t, rsaKeyOf(8*maxLegacyKeyBytes+1, maxCheapRSAExponent+2), "root", "root")},
		"a large key of its own": {forKey(t, rsaKeyOf(8*maxLegacyKeyBytes+1, maxCheapRSAExponent+2), "site", "root"), odd.Certificate[0]},
		"a huge exponent":        {odd.Certificate[0], rootWith(t, oidRSA, asn1.NullRawValue, []*big.Int{huge, huge})},
		"a large key for DSA":    {odd.Certificate[0], rootWith(t, oidDSA, []*big.Int{huge, huge, huge}, huge)},
		"many large exponents":   slices.Concat(odd.Certificate, slices.Repeat([][]byte{forKey(t, rsaKeyOf(2048, maxCheapRSAExponent+2), "root", "root")}, maxLegacyKeys+1)),
		"many slow curves":       slices.Concat(odd.Certificate, slices.Repeat([][]byte{forKey(t, keyOn(t, elliptic.P384()), "root", "root")}, maxLegacyKeys+1)),
		"a long chain":           slices.Repeat(odd.Certificate, maxLegacyChainBytes/(3+len(odd.Certificate[0]))+1),
		"a long identifier":      {odd.Certificate[0], longID.Certificate[0]},
	} {
		certificate := tls.Certificate{Certificate: chain, PrivateKey: odd.PrivateKey}
		for _, config := range []*tls.Config{presenting(certificate), onlyTLS13(presenting(certificate))} {
			client := secureClient(t, Config{}, config, echoPath)
			if _, err := client.Do(t.Context(), Request{URL: "https://a.test/"}); !errors.Is(err, errCostlyHandshake) || CauseOf(err) != BadAnswer {
				t.Errorf("%s, from version %x on: %v", name, config.MinVersion, err)
			}
		}
	}
}

// helloWithPrime returns a key exchange and the end of a hello, in records of that size.
func helloWithPrime(primeBytes, recordBytes int) (records []byte) {
	size := 2 + primeBytes
	messages := slices.Concat([]byte{keyExchangeMessage, 0, byte(size >> 8), byte(size), byte(primeBytes >> 8), byte(primeBytes)}, make([]byte, primeBytes), []byte{helloDoneMessage, 0, 0, 0})
	for part := range slices.Chunk(messages, recordBytes) {
		records = slices.Concat(records, []byte{handshakeRecord, 3, 3, byte(len(part) >> 8), byte(len(part))}, part)
	}
	return records
}

func TestACostlyPrimeIsFoundHoweverItIsSplit(t *testing.T) {
	warning := []byte{alertRecord, 3, 3, 0, 2, 1, 112}
	for _, recordBytes := range []int{1, 5, 16 << 10} {
		for primeBytes, want := range map[int]error{maxLegacyPrimeBytes: nil, maxLegacyPrimeBytes + 1: errCostlyHandshake, 3 << 8: errCostlyHandshake} {
			if err := screenHandshake(bytes.NewReader(slices.Concat(warning, helloWithPrime(primeBytes, recordBytes))), nil); err != want {
				t.Errorf("a prime of %d bytes in records of %d: %v", primeBytes, recordBytes, err)
			}
		}
	}
}

// A curve's name reads as a length of 768, and the signature by a key of 6,144 bits or more makes the message that long.
func TestACurveIsNotTakenForACostlyPrime(t *testing.T) {
	choosing := func(suite uint16) []byte {
		hello := slices.Concat(make([]byte, 2+32+1), []byte{byte(suite >> 8), byte(suite), 0})
		return slices.Concat([]byte{handshakeRecord, 3, 3, 0, byte(4 + len(hello)), serverHelloMessage, 0, 0, byte(len(hello))}, hello)
	}
	curve, prime := choosing(ztls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256), choosing(ztls.TLS_DHE_RSA_WITH_AES_128_GCM_SHA256)
	for i, c := range []struct {
		hellos []byte
		want   error
	}{{curve, nil}, {prime, errCostlyHandshake}, {slices.Concat(prime, curve), errCostlyHandshake}} {
		if err := screenHandshake(bytes.NewReader(slices.Concat(c.hellos, helloWithPrime(3<<8, 16<<10))), nil); err != c.want {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestASlowSiteDoesNotKeepTheTurnAtOldHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer ours.Close()
		hello := helloWithPrime(1, 100)
		screened := &screenedConn{Conn: ours, turn: make(chan struct{}, 1)}
		want := func(turns int, when string) {
			if synctest.Wait(); len(screened.turn) != turns {
				t.Errorf("it has %d turns %s", len(screened.turn), when)
			}
		}
		go io.ReadFull(screened, make([]byte, len(hello)))
		theirs.Write(hello[:len(hello)-1])
		want(0, "before the hello is whole")
		theirs.Write(hello[len(hello)-1:])
		want(1, "while it computes")
		go screened.Write([]byte("answer"))
		want(0, "while the site does not read")
	})
}

func TestAnOldHandshakeThatHangsEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		go io.Copy(io.Discard, theirs)
		ctx, cancel := context.WithTimeout(t.Context(), ConnectTimeout)
		defer cancel()
		if err := newClient(t, Config{}).dialer.secureLegacy(ctx, &conn{socket: ours}, "a.test"); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}

// A site can have each of its certificates checked against all the others, which takes far longer than the rest of the handshake.
func TestZcryptoBuildsNoChain(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	issuer := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "issuer"}, IsCA: true, BasicConstraintsValid: true}
	certificate := tls.Certificate{PrivateKey: key}
	for _, template := range []*x509.Certificate{{SerialNumber: big.NewInt(2)}, issuer} {
		der, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		certificate.Certificate = append(certificate.Certificate, der)
	}
	ours, theirs := net.Pipe()
	defer ours.Close()
	go tls.Server(theirs, presenting(certificate)).Handshake()
	c := &conn{socket: ours}
	if err := newClient(t, Config{}).dialer.secureLegacy(t.Context(), c, "a.test"); err != nil {
		t.Fatal(err)
	}
	if c.stream.(*ztls.Conn).ConnectionState().PeerCertificates[0].ValidSignature {
		t.Error("the site's certificate was checked against its issuer's")
	}
}
