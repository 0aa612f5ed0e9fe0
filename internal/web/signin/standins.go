package signin

import (
	"crypto/sha3"
	"encoding/hex"
	"encoding/json"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A secret is a word of some value. Words need no escapes, so a stand-in is the same in a header, a URL, a form and JSON.
// What is no secret stays, since scripts go by it: flags, dates, plain words, and the claims of a JSON Web Token.
var (
	word     = regexp.MustCompile(`%[0-9A-Fa-f]{2}|eyJ[\w-]+\.eyJ[\w-]+\.([\w-]+)|([\w-]{8,})`)
	isDate   = regexp.MustCompile(`^\d{4}-\d\d-\d\d(T\d\d)?$`).MatchString
	isRandom = regexp.MustCompile(`\d.*[A-Za-z]|[A-Za-z].*\d|[^_-]{20}|(?i:secret|token)`).MatchString
	// namesSecret takes the name of a cookie, an item, a key in JSON or a header.
	namesSecret = regexp.MustCompile(`(?i)(token|jwt|secret|key|sid|session|session.?id|auth|authorization|bearer|credentials?|password|ticket)$`).MatchString
)

const minSecretBytes = 8

// Base64 has marks that divide it into words, some too short to tell from others. So it is replaced whole, and keeps its marks.
var (
	base64Text    = regexp.MustCompile(`%[0-9A-Fa-f]{2}|([A-Za-z0-9+/]{16,})(=|%3[Dd])?`)
	piece         = regexp.MustCompile(`%2[BbFf]|\w+`)
	hasPlainWord  = regexp.MustCompile(`(^|[+/])[A-Z]?[a-z]{4,}($|[+/])`).MatchString
	unescapeMarks = strings.NewReplacer("%2B", "+", "%2b", "+", "%2F", "/", "%2f", "/")
)

// spellings returns the ways in which a secret may be written in a cookie or a URL.
func spellings(secret string) []string {
	escaped := func(plus, slash string) string {
		return strings.ReplaceAll(strings.ReplaceAll(secret, "+", plus), "/", slash)
	}
	return slices.Compact([]string{secret, escaped("%2B", "%2F"), escaped("%2b", "%2f"), escaped("%2B", "/")})
}

// findBase64 spares paths and the texts of forms.
func findBase64(value string, named bool, found func(string)) {
	for _, m := range base64Text.FindAllStringSubmatch(unescapeMarks.Replace(value), -1) {
		text, padded := m[1], m[2] != ""
		if strings.ContainsAny(text, "+/") && text != strings.ToLower(text) && (named || padded || isRandom(text) && !hasPlainWord(text)) {
			found(text)
		}
	}
}

type standIns struct {
	hide   *strings.Replacer
	reveal map[string]*strings.Replacer // by site
	stored map[string]string            // by origin: see Storage
}

func (s *Session) makeStandIns() *standIns {
	all, bySite := map[string]string{}, map[string]map[string]string{}
	note := func(host, name, value string) {
		site := crawl.RegisteredDomain(host)
		if bySite[site] == nil {
			bySite[site] = map[string]string{}
		}
		findSecrets(name, value, func(secret string) {
			for _, written := range spellings(secret) {
				all[written] = s.standIn(written)
				bySite[site][all[written]] = written
			}
		})
	}
	made := &standIns{reveal: map[string]*strings.Replacer{}, stored: map[string]string{}}
	for _, c := range s.given.Cookies {
		if c.HTTPOnly { // No page has it, so none can have it revealed.
			findSecrets(c.Name, c.Value, func(secret string) {
				for _, written := range spellings(secret) {
					all[written] = s.standIn(written)
				}
			})
		} else {
			note(strings.TrimPrefix(c.Domain, "."), c.Name, c.Value)
		}
	}
	for _, o := range s.given.Origins {
		made.stored[o.Origin] = outline(o.LocalStorage)
		for _, item := range o.LocalStorage {
			note(weburl.Host(o.Origin+"/"), item.Name, item.Value)
		}
	}
	made.hide = replacer(all)
	for site, secrets := range bySite {
		made.reveal[site] = replacer(secrets)
	}
	return made
}

// replacer prefers the longer of two words that begin alike.
func replacer(words map[string]string) *strings.Replacer {
	var pairs []string
	for _, old := range slices.Backward(slices.Sorted(maps.Keys(words))) {
		pairs = append(pairs, old, words[old])
	}
	return strings.NewReplacer(pairs...)
}

// standIn has the secret's length and dashes, and passes for hexadecimal, base64 or a UUID.
func (s *Session) standIn(secret string) string {
	if whole := unescapeMarks.Replace(secret); strings.ContainsAny(whole, "+/") {
		return piece.ReplaceAllStringFunc(secret, func(part string) string {
			if part[0] == '%' {
				return part
			} else if len(part) >= minSecretBytes { // A script may use it alone.
				return s.standIn(part)
			}
			return s.standIn(hex.EncodeToString([]byte(part + whole)))[:len(part)]
		})
	}
	digits := hex.AppendEncode(nil, sha3.SumSHAKE256(append(s.key[:], secret...), len(secret)))[:len(secret)]
	for i := range digits {
		if secret[i] == '-' && i >= minSecretBytes {
			digits[i] = '-'
		}
	}
	return string(digits)
}

// findSecrets takes a text, or what JSON in a text decodes to.
func findSecrets(name string, value any, found func(string)) {
	switch value := value.(type) {
	case map[string]any:
		for key, member := range value {
			findSecrets(key, member, found)
		}
	case []any:
		for _, member := range value {
			findSecrets(name, member, found)
		}
	case string:
		plain, _ := url.PathUnescape(value) // If that fails, it was no JSON in a cookie.
		for _, text := range []string{value, plain} {
			if inner, ok := decode(text); ok {
				findSecrets(name, inner, found)
				return
			}
		}
		named := len(value) >= minSecretBytes && namesSecret(name[max(0, len(name)-16):])
		findBase64(value, named, found)
		for _, m := range word.FindAllStringSubmatch(value, -1) {
			if signature, other := m[1], m[2]; len(signature) >= minSecretBytes || other != "" && !isDate(other) && (named || isRandom(other)) {
				found(signature + other)
			}
		}
	}
}

// decode reads a text that is an object, a list or a string in JSON.
func decode(text string) (value any, ok bool) {
	if strings.IndexAny(text, `{["`) != 0 {
		return nil, false
	}
	err := json.Unmarshal([]byte(text), &value)
	return value, err == nil
}

func (s *standIns) revealAt(url string) func(string) string {
	if r := s.reveal[crawl.RegisteredDomain(weburl.Host(url))]; r != nil {
		return r.Replace
	}
	return nil
}

// ForPages returns what scripts can read of the session, with stand-ins for its secrets.
func (s *Session) ForPages() (shown crawl.Session) {
	if s == nil {
		return shown
	}
	hide := s.standIns().hide.Replace
	for _, c := range s.given.Cookies {
		if c.Value = hide(c.Value); !c.HTTPOnly {
			shown.Cookies = append(shown.Cookies, c)
		}
	}
	for _, o := range s.given.Origins {
		o.LocalStorage = slices.Clone(o.LocalStorage)
		for i, item := range o.LocalStorage {
			o.LocalStorage[i].Value = hide(item.Value)
		}
		shown.Origins = append(shown.Origins, o)
	}
	return shown
}
