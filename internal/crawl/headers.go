package crawl

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// Redacted stands for the value of one of a crawl's headers, wherever that would be shown or archived.
const Redacted = "[redacted]"

// InvalidCertificate is in the detail of a URL that was not requested, because its site was not to get the crawl's headers.
const InvalidCertificate = "the crawl's headers need a valid certificate"

// VerifiesTLS reports whether the crawl's headers go over https only to a site whose certificate is valid.
func (s *Spec) VerifiesTLS() bool { return s.VerifyTLS == nil || *s.VerifyTLS }

const maxHeadersBytes = 8 << 10

// Headers are what a crawl adds to its requests at its seeds' hosts, by name. Their values are secrets.
type Headers map[string]string

// Redacted returns the headers without their values.
func (h Headers) Redacted() Headers {
	shown := Headers{}
	for name := range h {
		shown[name] = Redacted
	}
	return shown
}

// Get returns the value of a header, however its name is spelt, or "".
func (h Headers) Get(name string) string {
	for other, value := range h {
		if strings.EqualFold(name, other) {
			return value
		}
	}
	return ""
}

// Unconditional returns the headers without those such as If-Modified-Since. The 304 or 412
// that they bring would pass for a robots.txt that allows everything.
func (h Headers) Unconditional() Headers {
	kept := maps.Clone(h)
	maps.DeleteFunc(kept, func(name, _ string) bool { return strings.HasPrefix(strings.ToLower(name), "if-") })
	return kept
}

// Check says what is wrong with the headers, if anything. Its errors are for the user, and quote no value.
func (h Headers) Check() error {
	// These would change how a message is framed, hide who asks, or make the archive hold less than the page.
	reserved := strings.Fields("host user-agent connection keep-alive upgrade te expect content-length transfer-encoding accept-encoding range")
	size := 0
	for name, value := range h {
		size += len(name) + len(": \r\n") + len(value)
		switch {
		case size > maxHeadersBytes:
			return fmt.Errorf("longer than %d bytes in all", maxHeadersBytes)
		case !httpguts.ValidHeaderFieldName(name):
			return errors.New("a name is empty, or has a character that HTTP does not allow")
		case slices.Contains(reserved, strings.ToLower(name)):
			return fmt.Errorf("%s cannot be set here", name)
		case value == Redacted:
			return fmt.Errorf("the value of %s is %s, which only stands for a secret in our answers; give the secret itself", name, Redacted)
		case !httpguts.ValidHeaderFieldValue(value):
			return fmt.Errorf("the value of %s has a control character", name)
		}
	}
	return nil
}
