package crawl

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxSessionBytes bounds a session, which lies in the ledger and goes with every call to a renderer.
// One that is larger first loses the items of over minCacheBytes, in which applications keep their caches.
const maxSessionBytes, minCacheBytes = 256 << 10, 16 << 10

// A Session is what a signed-in browser has stored, in the form of Playwright's storage state. All of it is
// a secret. An empty one stands for one that is encrypted or not shown, and is written as Redacted.
type Session struct {
	Cookies []SessionCookie `json:"cookies"`
	Origins []SessionOrigin `json:"origins"`

	// The names of values that are to be hidden from pages, or shown to them, whatever they look like. See package signin.
	Secret []string `json:"secret,omitempty"`
	Public []string `json:"public,omitempty"`
}

// Values yields the name and the value of each cookie, and of each item of localStorage.
func (s Session) Values() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for _, c := range s.Cookies {
			if !yield(c.Name, c.Value) {
				return
			}
		}
		for _, o := range s.Origins {
			for _, item := range o.LocalStorage {
				if !yield(item.Name, item.Value) {
					return
				}
			}
		}
	}
}

// A SessionCookie also goes to the subdomains of its Domain, if that begins with a dot.
type SessionCookie struct {
	Name     string  `json:"name"`
	Value    string  `json:"value"`
	Domain   string  `json:"domain"`
	Path     string  `json:"path"`
	Expires  float64 `json:"expires,omitzero"` // in Unix seconds; zero for never
	Secure   bool    `json:"secure,omitzero"`
	HTTPOnly bool    `json:"httpOnly,omitzero"`
	SameSite string  `json:"sameSite,omitzero"` // None if other sites' pages may have it sent, and Strict if not even their redirects may
}

// A SessionOrigin is the localStorage of one origin, such as https://example.org.
type SessionOrigin struct {
	Origin       string        `json:"origin"`
	LocalStorage []StorageItem `json:"localStorage"`
}

// A StorageItem is one key of localStorage.
type StorageItem struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// HasSession reports whether the crawl was given one, also if that is encrypted.
func (s *Spec) HasSession() bool { return s.Session != nil }

// HasSecrets reports whether the crawl has headers or a session, also if they are encrypted.
func (s *Spec) HasSecrets() bool { return len(s.Headers) > 0 || s.HasSession() }

// Redacted returns the spec without its secrets, in the clear or encrypted. It still shows which it had.
func (s Spec) Redacted() Spec {
	if s.Headers, s.Encrypted = s.Headers.Redacted(), ""; s.HasSession() {
		s.Session = &Session{}
	}
	return s
}

// MarshalJSON implements json.Marshaler.
func (s Session) MarshalJSON() ([]byte, error) {
	if len(s.Cookies)+len(s.Origins) == 0 {
		return json.Marshal(Redacted)
	}
	type plain Session
	return json.Marshal(plain(s))
}

// UnmarshalJSON reads what MarshalJSON wrote. A user's file needs ParseSession.
func (s *Session) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		return nil
	}
	type plain Session
	return json.Unmarshal(data, (*plain)(s))
}

// A savedCookie also has the fields that other tools write.
type savedCookie struct {
	SessionCookie
	Host                   *string `json:"domain"` // nil if the field is missing
	URL                    string
	Key                    string  // tough-cookie's Name
	HostOnly               *bool   // browsers' extensions
	ExpirationDate, Expiry float64 // those, and Selenium

	place string // in its file, for messages
}

// isNeverSent is true of what a whole browser's cookies have besides: empty ones, and those of local files.
func (c savedCookie) isNeverSent() bool {
	return c.Host != nil && (c.Name+c.Key+c.Value == "" || *c.Host+c.URL == "")
}

type savedSession struct {
	Cookies        []savedCookie
	Origins        []SessionOrigin
	File           *string // the text of a file, in place of those two
	Secret, Public []string
}

// ParseSession reads a session as people save it: Playwright's storage state, a list of cookies in JSON, or a
// cookies.txt, with or without a byte order mark. Its errors are for the user, and quote nothing of the file.
func ParseSession(file []byte) (*Session, error) {
	saved, err := decodeSession(file)
	if err == nil && saved.File != nil {
		saved, err = saved.withFile()
	}
	if err != nil {
		return nil, err
	}
	s := &Session{Secret: saved.Secret, Public: saved.Public}
	for i, c := range saved.Cookies {
		if c.isNeverSent() {
			continue
		}
		cookie, err := c.normalize()
		if err != nil {
			return nil, fmt.Errorf("%s %w; correct it, or take it out", cmp.Or(c.place, fmt.Sprint("cookie ", i+1)), err)
		}
		s.Cookies = append(s.Cookies, cookie)
	}
	for _, o := range saved.Origins {
		// A browser also has origins that no crawl can visit, such as those of its extensions.
		if url, err := weburl.Normalize(o.Origin); err == nil && len(o.LocalStorage) > 0 {
			s.Origins = append(s.Origins, SessionOrigin{weburl.Origin(url), o.LocalStorage})
		}
	}
	if s.isTooLarge() {
		for i, o := range s.Origins {
			s.Origins[i].LocalStorage = slices.DeleteFunc(o.LocalStorage, func(item StorageItem) bool { return len(item.Value) > minCacheBytes })
		}
		s.Origins = slices.DeleteFunc(s.Origins, func(o SessionOrigin) bool { return len(o.LocalStorage) == 0 })
	}
	if len(s.Cookies)+len(s.Origins) == 0 {
		return nil, errors.New("it has no cookies and no localStorage; sign in before you save it")
	}
	if s.isTooLarge() {
		return nil, fmt.Errorf("its cookies and localStorage take more than %d KiB; save it from a new browser profile, right after signing in", maxSessionBytes>>10)
	}
	return s, nil
}

func (saved savedSession) withFile() (savedSession, error) {
	if len(saved.Cookies)+len(saved.Origins) > 0 {
		return saved, errors.New("it has a file, and also cookies or origins; give only one of those")
	}
	inner, err := decodeSession([]byte(*saved.File))
	inner.Secret, inner.Public = append(inner.Secret, saved.Secret...), append(inner.Public, saved.Public...)
	return inner, err
}

func (s *Session) isTooLarge() bool {
	encoded, _ := json.Marshal(s) // It came as JSON.
	return len(encoded) > maxSessionBytes
}

func decodeSession(file []byte) (saved savedSession, err error) {
	file, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), file) // Windows' tools write UTF-16.
	text := string(file)
	switch file = bytes.TrimSpace(file); {
	case string(file) == Redacted:
		return saved, fmt.Errorf("%s only stands for a secret in our answers; give the session itself", Redacted)
	case bytes.HasPrefix(file, []byte("{")):
		err = json.Unmarshal(file, &saved)
	case bytes.HasPrefix(file, []byte("[")):
		err = json.Unmarshal(file, &saved.Cookies)
	default:
		saved.Cookies, err = parseCookiesTxt(text)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		err = fmt.Errorf("the value that ends at byte %d has the wrong type for a storage state", wrong.Offset)
	} else if wrong, ok := errors.AsType[*json.SyntaxError](err); ok {
		err = fmt.Errorf("it is no JSON from byte %d on", wrong.Offset)
	}
	return saved, err
}

// parseCookiesTxt reads Netscape's format, which curl and wget write.
func parseCookiesTxt(text string) (cookies []savedCookie, _ error) {
	number := 0
	for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(text)) {
		number++
		f := strings.Split(strings.TrimFunc(line, isPadding), "\t")
		if !areCookiesFields(f) { // An editor has added tabs, or taken that of an empty value.
			f = strings.SplitN(strings.TrimSpace(line), "\t", 7)
			f = append(f, "")[:min(7, len(f)+1)]
		}
		domain, httpOnly := strings.CutPrefix(strings.TrimSpace(f[0]), "#HttpOnly_")
		if strings.TrimSpace(line) == "" || strings.HasPrefix(domain, "#") {
			continue
		}
		if !areCookiesFields(f) {
			return nil, fmt.Errorf("it is neither JSON nor a cookies.txt: line %d lacks the seven fields of one, with tabs between them", number)
		}
		expires, _ := strconv.ParseFloat(f[4], 64) // Some tools leave it empty for never, or write NaN.
		if math.IsNaN(expires) || math.IsInf(expires, 0) {
			expires = 0
		}
		cookies = append(cookies, savedCookie{place: fmt.Sprint("the cookie in line ", number), Host: &domain, HostOnly: new(!strings.EqualFold(f[1], "true")), SessionCookie: SessionCookie{
			Path: f[2], Secure: strings.EqualFold(f[3], "true"), Expires: expires, Name: f[5], Value: f[6], HTTPOnly: httpOnly,
		}})
	}
	return cookies, nil
}

func isPadding(r rune) bool { return r != '\t' && strings.TrimSpace(string(r)) == "" }

// areCookiesFields is false of a table from a browser's tools, which has other columns.
func areCookiesFields(f []string) bool {
	return len(f) == 7 && (strings.EqualFold(f[1], "true") || strings.EqualFold(f[1], "false"))
}

func (saved savedCookie) normalize() (SessionCookie, error) {
	c := saved.SessionCookie
	c.Name = cmp.Or(c.Name, saved.Key)
	if saved.Host != nil {
		c.Domain = *saved.Host
	}
	name, wide := strings.CutPrefix(c.Domain, ".")
	if name != "" {
		saved.URL = "https://" + name + "/"
	}
	url, err := weburl.Normalize(saved.URL)
	switch {
	case err != nil || strings.Contains(name, "/"):
		return c, errors.New("has no valid domain")
	case strings.Contains(c.Name, "=") || strings.ContainsFunc(c.Name+c.Value, func(r rune) bool { return r < ' ' || r == 0x7f || r == ';' }):
		return c, errors.New("has a character that no cookie may have")
	}
	if saved.HostOnly != nil {
		wide = !*saved.HostOnly
	}
	if c.Domain = weburl.Host(url); wide {
		c.Domain = "." + c.Domain
	}
	if sameSite := strings.ToLower(c.SameSite); sameSite == "none" || sameSite == "no_restriction" {
		c.SameSite = "None"
	} else if sameSite == "strict" {
		c.SameSite = "Strict"
	} else {
		c.SameSite = ""
	}
	c.Path, c.Expires = cmp.Or(c.Path, "/"), min(max(0, cmp.Or(c.Expires, saved.ExpirationDate, saved.Expiry)), 1<<53)
	return c, nil
}
