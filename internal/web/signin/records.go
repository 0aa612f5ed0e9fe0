package signin

import (
	"encoding/base64"
	"encoding/json"
	"regexp"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

var (
	setCookie  = regexp.MustCompile(`(?i)(\nset-cookie2?[ \t]*:\s*?(?:[^=;\r\n]*=)?)(?:[^;\r\n]|\r?\n[ \t])*`)
	credential = regexp.MustCompile(`(?i)(\n(?:x-|set-)?(?:authorization|(?:access|auth|refresh|session)-?(?:token|id))[ \t]*:[ \t]*)[^\r\n]*`)
)

// Redact returns a response's head without the values of the cookies and tokens that it sets.
func Redact(head string) string {
	return credential.ReplaceAllString(setCookie.ReplaceAllString(head, "${1}"+crawl.Redacted), "${1}"+crawl.Redacted)
}

// Replays reports whether a browser is to get a recorded Set-Cookie. One that is redacted would spoil the session's, unless Sign can mend what comes of it.
func Replays(setCookie string) bool {
	name, value, _ := strings.Cut(setCookie, "=")
	return !strings.HasPrefix(value, crawl.Redacted) || csrf.MatchString(name)
}

// Storage returns the WARC-JSON-Metadata from which ReplayWeb.page fills a page's localStorage, or "". Many pages show
// nothing to a visitor whose storage is empty. So it has the session's outline: keys, flags and times, but none of its texts.
func (s *Session) Storage(url string) string { return s.standIns().stored[weburl.Origin(url)] }

// maxOutlineBytes bounds what is added to each page's record.
const maxOutlineBytes = 4 << 10

var (
	isFlagOrTime = regexp.MustCompile(`^(?i:true|false|null|yes|no|on|off|bearer|\d?|1\d{9}|1\d{12}|\d{4}-\d\d-\d\dT[\d:.+Z-]+)$`).MatchString
	webToken     = regexp.MustCompile(`^(eyJ[\w-]+)\.(eyJ[\w-]+)\.[\w-]+$`)
)

func outline(items []crawl.StorageItem) string {
	local, room := [][2]string{}, maxOutlineBytes
	for _, item := range items {
		pair := [2]string{item.Name, blank(item.Value).(string)}
		if size := len(encode(encode(pair))); size <= room && !strings.Contains(item.Name, "@") {
			local, room = append(local, pair), room-size
		}
	}
	return encode(map[string]string{"storage": encode(map[string]any{"local": local, "session": []any{}})})
}

func encode(value any) string {
	text, _ := json.Marshal(value) // It came as JSON.
	return string(text)
}

// blank returns a value of the same form, in which every text is redacted.
func blank(value any) any {
	switch value := value.(type) {
	case map[string]any:
		for key, member := range value {
			if value[key] = blank(member); strings.Contains(key, "@") || len(key) >= 2*minSecretBytes && strings.ContainsAny(key, "0123456789") {
				delete(value, key)
			}
		}
	case []any:
		for i, member := range value {
			value[i] = blank(member)
		}
	case float64:
		if !isFlagOrTime(encode(value)) {
			return 1
		}
	case string:
		if inner, ok := decode(value); ok {
			return encode(blank(inner))
		} else if parts := webToken.FindStringSubmatch(value); parts != nil {
			return blankPart(parts[1]) + "." + blankPart(parts[2]) + ".redacted"
		} else if !isFlagOrTime(value) {
			return crawl.Redacted
		}
	}
	return value
}

func blankPart(encoded string) string {
	text, _ := base64.RawURLEncoding.DecodeString(encoded) // What is no JSON is redacted whole.
	return base64.RawURLEncoding.EncodeToString([]byte(blank(string(text)).(string)))
}
