package cookies

// A cookie is bytes, but a wire.Cookie has strings, which must be UTF-8. This file fits the one into the other.

import (
	"encoding/base64"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/wire"
)

// packedMark begins a name or a value that is in base64. No cookie has a control character of its own.
const packedMark = "\x00"

// pack returns a copy of a name or a value that is UTF-8. Only equal texts have equal copies.
func pack(text string) string {
	if utf8.ValidString(text) {
		return strings.Clone(text)
	}
	return packedMark + base64.RawStdEncoding.EncodeToString([]byte(text))
}

func unpack(text string) string {
	encoded, packed := strings.CutPrefix(text, packedMark)
	if !packed {
		return text
	}
	decoded, _ := base64.RawStdEncoding.DecodeString(encoded) // Only pack writes these.
	return string(decoded)
}

// expired goes by the absolute value, since format 6 negated the expiry of a packed cookie.
func expired(c *wire.Cookie, now time.Time) bool {
	return max(c.ExpiresUnix, -c.ExpiresUnix) <= now.Unix()
}
