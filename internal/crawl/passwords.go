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
	all := Headers{}
	maps.Copy(all, s.Headers)
	maps.Copy(all, headers) // A host's new password replaces the one that it had.
	s.Seeds, s.Headers = seeds, all
	return nil
}

// KeepPasswords gives changed settings those of the old headers' passwords whose hosts still have a seed, and no others. It reports whether
// any will stay after HidePassword. Headers that are empty, or have an Authorization of their own, end all passwords.
func (s *Spec) KeepPasswords(old Headers) (keepsSome bool) {
	if len(s.Headers) == 0 {
		return false
	}
	headers, renewed := maps.Clone(s.Headers), map[string]bool{}
	maps.DeleteFunc(headers, func(name, _ string) bool { return strings.HasPrefix(name, authorizationAt) })
	for _, seed := range s.Seeds {
		if url, err := ParseSeed(seed); err == nil {
			name := authorizationAt + weburl.Host(url)
			renewed[name] = renewed[name] || HasPassword(seed)
		}
	}
	for name, isRenewed := range renewed {
		if secret, had := old[name]; had && !isRenewed && s.Headers.Get("Authorization") == "" {
			headers[name], keepsSome = secret, true
		}
	}
	s.Headers = headers
	return keepsSome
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

// HasOwn reports whether the user gave headers as such, and not only passwords in seeds.
func (h Headers) HasOwn() bool { return len(h.At("")) > 0 }

// WithoutPassword returns a seed that has no user and no password.
func WithoutPassword(seed string) string {
	if !HasPassword(seed) {
		return seed
	}
	url, _ := ParseSeed(seed)
	_, route := SplitRoute(seed)
	return weburl.Origin(url) + weburl.RequestURI(url) + route
}

// Passwords returns the headers that stand for the passwords of seeds.
func (h Headers) Passwords() Headers {
	passwords := Headers{}
	for name, value := range h {
		if strings.HasPrefix(name, authorizationAt) {
			passwords[name] = value
		}
	}
	return passwords
}
