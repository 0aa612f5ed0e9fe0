package crawl

// Seeds are shown and archived, so the user and the password in one must leave it before it is stored.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// ErrListedPassword refuses a seed that is to go into a list. A crawl keeps secrets only for the seeds of its own request.
var ErrListedPassword = fmt.Errorf("it has a user or a password, which can be kept secret only among the seeds of a new crawl that has at most %d; give that site a crawl of its own", MaxInlineSeeds)

// HasPassword reports whether a seed has a user or a password.
func HasPassword(seed string) bool {
	if !strings.Contains(seed, "@") {
		return false
	}
	url, _ := ParseSeed(seed)
	return weburl.Userinfo(url) != ""
}

// HidePassword moves the user and the password of the seeds, which must be valid, into a header for each of their hosts.
// Its errors are for the user.
func (s *Spec) HidePassword() error {
	if !slices.ContainsFunc(s.Seeds, HasPassword) {
		return nil
	}
	if len(s.Seeds) > MaxInlineSeeds {
		return fmt.Errorf("seed %d: %w", slices.IndexFunc(s.Seeds, HasPassword), ErrListedPassword)
	}
	seeds, headers := slices.Clone(s.Seeds), Headers{}
	maps.Copy(headers, s.Headers)
	for i, seed := range seeds {
		url, _ := ParseSeed(seed)
		name, secret := authorizationAt+weburl.Host(url), weburl.Authorization(url)
		if secret == "" {
			continue
		} else if cmp.Or(headers[name], secret) != secret {
			return fmt.Errorf("seed %d has another user or password than an earlier one of its host; give it a crawl of its own", i)
		}
		_, route := SplitRoute(seed)
		seeds[i], headers[name] = weburl.Origin(url)+weburl.RequestURI(url)+route, secret
	}
	s.Seeds, s.Headers = seeds, headers
	return nil
}

// authorizationAt and a host's name make that of a header which goes only there. No user can give such a name.
const authorizationAt = "Authorization@"

// At returns the headers that go to one of the seeds' hosts.
func (h Headers) At(host string) Headers {
	sent := Headers{}
	if secret, ok := h[authorizationAt+host]; ok {
		sent["Authorization"] = secret
	}
	for name, value := range h {
		if !strings.HasPrefix(name, authorizationAt) {
			sent[name] = value
		}
	}
	return sent
}
