package warc

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// StatusLine reads the line that an HTTP response begins with, as leniently as browsers do: it takes "http/2 200OK", and
// a line without a code for 200. A version that is not like "1.1" counts as "1.0". The status is zero if head is no response.
func StatusLine(head string) (version string, status int) {
	line, _, _ := strings.Cut(head, "\n")
	if rest, ok := strings.CutPrefix(line, "ICY "); ok { // Old Shoutcast servers speak HTTP under that name.
		line = "HTTP/1.0 " + rest
	}
	if len(line) <= len("HTTP/") || !strings.EqualFold(line[:len("HTTP/")], "HTTP/") || !isDigit(line[len("HTTP/")]) {
		return "", 0
	}
	line = line[len("HTTP/"):]
	rest := strings.TrimLeft(line, "0123456789.")
	if version = line[:len(line)-len(rest)]; len(version) != len("1.1") || version[1] != '.' || !isDigit(version[2]) {
		version = "1.0"
	}
	rest = strings.TrimLeft(rest, " \t\r")
	code := rest[:len(rest)-len(strings.TrimLeft(rest, "0123456789"))]
	if code == "" && !strings.ContainsAny(rest, "0123456789") {
		return version, 200
	}
	if status, _ = strconv.Atoi(code); len(code) != 3 || status < 100 {
		return "", 0
	}
	return version, status
}

// MendStatusLine returns head as a record must hold it. Readers of archives give up on a status line that only
// browsers accept, and lose its page. Such a line is put into its usual form, and returned as odd.
func MendStatusLine(head string) (mended, odd string) {
	line, rest, _ := strings.Cut(head, "\n")
	line = strings.TrimRight(line, "\r")
	version, status := StatusLine(head)
	protocol, after, _ := strings.Cut(line, " ")
	code, reason, _ := strings.Cut(strings.TrimLeft(after, " "), " ")
	given, _ := strings.CutPrefix(protocol, "HTTP/")
	isControl := func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f }
	if number, _ := strconv.Atoi(code); given == version && number == status && !strings.ContainsFunc(reason, isControl) {
		return head, ""
	}
	return fmt.Sprintf("HTTP/%s %d \r\n%s", version, status, rest), line
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

const maxInterimBytes = 4096

// InterimBytes is the size of the heads, such as "103 Early Hints", that other programs keep before a response.
func InterimBytes(block []byte) (size int) {
	end := 0
	for line := range bytes.Lines(block[:min(len(block), maxInterimBytes)]) {
		if end == size {
			if _, status := StatusLine(string(line)); status/100 != 1 || status == 101 {
				break
			}
		}
		if end += len(line); string(line) == "\r\n" || string(line) == "\n" {
			size = end
		}
	}
	return size
}
