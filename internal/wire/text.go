package wire

import "strings"

// ErrorText makes an error, which may quote a hostile site, fit for a message:
// one short line of valid UTF-8.
func ErrorText(err error) string {
	text, _, _ := strings.Cut(err.Error(), "\n")
	return strings.ToValidUTF8(text[:min(len(text), 300)], "?")
}
