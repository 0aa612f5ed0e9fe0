package fetch

// This file checks the certificates of the sites that are to get a crawl's secrets.

import (
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/strict"
)

// ErrCertificate means that a request with secret headers was not sent, because the site has not proved its name.
var ErrCertificate = errors.New(crawl.InvalidCertificate)

// maxRSABits is the bound of crypto/tls, beyond which a key takes too long to compute with.
const maxRSABits = 8192

func (r Request) line() line {
	return line{owner: r.UserAgent, origin: weburl.Origin(r.URL), verified: (len(r.Headers) > 0 || r.Secret) && !r.AnyCertificate}
}

// verify fails with ErrCertificate unless a chain leads from one of our authorities to the host.
func (d *dialer) verify(chain []*x509.Certificate, host string) error {
	options := x509.VerifyOptions{DNSName: strings.TrimSuffix(host, "."), Roots: d.tls.RootCAs, Intermediates: x509.NewCertPool()}
	for _, issuer := range chain[1:] {
		if key, ok := issuer.PublicKey.(*rsa.PublicKey); !ok || key.N.BitLen() <= maxRSABits {
			options.Intermediates.AddCert(issuer)
		}
	}
	chains, err := chain[0].Verify(options)
	if err == nil {
		err = strict.CheckChains(chains)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCertificate, err)
	}
	return nil
}
