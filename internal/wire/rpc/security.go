package rpc

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// domain ends the name in every node's certificate. Addresses play no part in trust.
const domain = "node.fairshare.invalid"

// workerTokenPrefix tells a workers' token from the cluster's secret.
const workerTokenPrefix = "fairshare-worker-"

// ErrWorkerToken means that the workers' token was given where only the cluster's secret will do.
var ErrWorkerToken = errors.New("FAIRSHARE_TOKEN is the workers' token, and this needs the cluster's secret")

// TenantTokenPrefix begins every tenant's token.
const TenantTokenPrefix = "fs_"

// isTenantToken looks at the whole shape, which is that of rand.Text, since an operator's own secret may begin alike.
func isTenantToken(text string) bool {
	random, found := strings.CutPrefix(strings.TrimSpace(text), TenantTokenPrefix)
	return found && len(random) == len(rand.Text()) && strings.Trim(random, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

// MinSecretBytes of random letters and digits are about 100 bits. Whoever overhears nodes, or has a link, the workers'
// token or the store, can test guesses of the secret as fast as they can compute, so only its length protects it.
const MinSecretBytes = 20

// CheckSecret refuses the tokens that others hold too, and which would make them operators.
// All of them come in one variable, so it takes only a shell in which another was tried.
func CheckSecret(secret string) error {
	switch {
	case secret == "":
		return errNoSecret
	case strings.HasPrefix(secret, workerTokenPrefix):
		return ErrWorkerToken
	case isTenantToken(secret):
		return errors.New("FAIRSHARE_TOKEN has the form of a tenant's token, and this needs the cluster's secret")
	}
	return nil
}

var errNoSecret = errors.New("the cluster's secret is empty: set FAIRSHARE_TOKEN")

// WorkerToken returns the token that workers are given in place of the cluster's secret.
// It does not give the secret away, and is the same in every release. Given that token, it returns it.
func WorkerToken(secret string) string {
	if strings.HasPrefix(secret, workerTokenPrefix) {
		return secret
	}
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("fairshare worker token"))
	return workerTokenPrefix + hex.EncodeToString(mac.Sum(nil))
}

// Security is a credential that all who may use a port share.
type Security struct {
	certificate tls.Certificate
	keyDER      []byte
	decoy       tls.Certificate // of a random key
}

// NewSecurity returns the credential for calls between nodes, from the cluster's secret or the workers' token.
func NewSecurity(token string) (*Security, error) {
	if err := CheckSecret(token); err != nil && !errors.Is(err, ErrWorkerToken) {
		return nil, err
	}
	return derive(WorkerToken(token), "fairshare node key ")
}

// NewLedgerSecurity returns the credential for the ledger's own ports, which no worker has.
func NewLedgerSecurity(secret string) (*Security, error) {
	if err := CheckSecret(secret); err != nil {
		return nil, err
	}
	return derive(secret, "fairshare ledger key ")
}

// derive makes a credential for one purpose. The key does not give the token away.
//
// wire.Format goes into the key too, so nodes that differ in it cannot connect at
// all: no call has to remember to check, and etcd's peers are covered as well.
func derive(token, purpose string) (*Security, error) {
	seed, err := hkdf.Key(sha256.New, []byte(token), nil, fmt.Sprint(purpose, wire.Format), ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive node key: %w", err)
	}
	genuine, err := certify(seed)
	decoy, decoyErr := certify([]byte(rand.Text() + rand.Text())[:ed25519.SeedSize])
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(genuine.PrivateKey)
	if err := cmp.Or(err, decoyErr, keyErr); err != nil {
		return nil, fmt.Errorf("make node certificate: %w", err)
	}
	return &Security{genuine, keyDER, decoy}, nil
}

func certify(seed []byte) (tls.Certificate, error) {
	key, name := ed25519.NewKeyFromSeed(seed), sha256.Sum256(seed)
	// Ed25519 signs deterministically, so every node makes the very same
	// certificate, and can take its own as the only root. No clock falls outside it.
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: domain},
		DNSNames:     []string{hex.EncodeToString(name[:16]) + "." + domain},
		NotBefore:    time.Date(1960, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

// ServerName is the name for which a caller must ask. Only those who have the key can know it.
func (s *Security) ServerName() string { return s.certificate.Leaf.DNSNames[0] }

// TLS returns a configuration for either end of a connection between nodes.
//
// A server shows its certificate before it sees the caller's, and guesses of the secret could be
// tested against that offline. So whoever asks for another name is shown the decoy.
func (s *Security) TLS() *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(s.certificate.Leaf)
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if !hmac.Equal([]byte(hello.ServerName), []byte(s.ServerName())) {
				return &s.decoy, nil
			}
			return &s.certificate, nil
		},
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &s.certificate, nil },
		ServerName:             s.ServerName(),
		RootCAs:                roots,
		ClientCAs:              roots,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
	}
}

// KeyRefused reports whether a call failed because the other node has another secret, or another wire.Format.
// gRPC passes on nothing of a handshake's error but its text.
func KeyRefused(err error) bool {
	return err != nil && strings.Contains(err.Error(), "tls: failed to verify certificate")
}

// PEM returns the certificate and its key, for etcd, which reads them from files.
func (s *Security) PEM() (certificate, key []byte) {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.certificate.Leaf.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: s.keyDER})
}
