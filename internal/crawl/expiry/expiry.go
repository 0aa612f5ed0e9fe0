// Package expiry reads the time at which a signed URL says that it stops working.
//
// It knows the forms of S3 and its imitators, CloudFront, Google Cloud, Azure, Akamai, Fastly, Swift and nginx's secure_link, and
// JSON Web Tokens. A wrong guess only changes the order of a crawl's requests, and what a retry asks for.
package expiry

import (
	"bytes"
	"encoding/base64"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// A number is taken for a time if it has ten digits and lies before the year 2128.
	earliest, latest = 1_000_000_000, 5_000_000_000
	// maxNameBytes is more than any name that is looked for has.
	maxNameBytes = 24
)

// Of returns the time at which a normalised URL expires, and whether the URL states one.
func Of(link []byte) (time.Time, bool) {
	if bytes.IndexByte(link, '=') < 0 {
		return time.Time{}, false
	}
	path, query, _ := bytes.Cut(link, []byte("?"))
	var signed, lifetime []byte
	for parameter := range bytes.SplitSeq(query, []byte("&")) {
		name, value, _ := bytes.Cut(parameter, []byte("="))
		var buffer [maxNameBytes]byte
		var end int64
		switch string(lower(buffer[:0], name)) {
		case "x-amz-date", "x-goog-date", "x-oss-date":
			signed = value
		case "x-amz-expires", "x-goog-expires", "x-oss-expires":
			lifetime = value
		case "expires", "expire", "expiry", "expiration", "expires_at", "expiresat", "x-expires", "exp", "e", "se", "temp_url_expires", "validto", "valid_until", "deadline":
			end = timeIn(value)
		case "ex", "oe": // Discord's and Facebook's
			end = secondsIn(value, 16)
		case "policy": // CloudFront's
			_, condition, _ := bytes.Cut(decoded(value, "~/_=-+"), []byte(`"DateLessThan"`))
			end = numberAfter(condition, `"AWS:EpochTime"`)
		case "q-sign-time": // Tencent's, which has a start and an end
			end = secondsIn(value[max(0, len(value)-10):], 10)
		default:
			end = inToken(name, value)
		}
		if end != 0 {
			return time.Unix(end, 0), true
		}
	}
	if signed != nil && lifetime != nil {
		start, err := time.Parse("20060102T150405Z", string(signed))
		if seconds, bad := strconv.ParseUint(string(lifetime), 10, 31); err == nil && bad == nil && start.Unix() >= earliest {
			return start.Add(time.Duration(seconds) * time.Second), true
		}
	}
	if end := inAkamaiToken(path); end != 0 {
		return time.Unix(end, 0), true
	}
	return time.Time{}, false
}

// lower appends a short name in lower case, and nothing for a long one.
func lower(buffer, name []byte) []byte {
	if len(name) > cap(buffer) {
		return nil
	}
	for _, c := range name {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		buffer = append(buffer, c)
	}
	return buffer
}

// The functions below return Unix seconds, or zero if their text has no time.

// timeIn reads seconds, milliseconds, or a time as ISO 8601 writes it.
func timeIn(value []byte) int64 {
	if len(value) < 10 {
		return 0
	} else if len(value) == 13 {
		return secondsIn(value[:10], 10)
	}
	text, _ := url.PathUnescape(string(value)) // What is malformed is no time.
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", time.DateOnly} {
		if t, err := time.Parse(layout, text); err == nil && t.Unix() >= earliest {
			return t.Unix()
		}
	}
	return secondsIn(value, 10)
}

func secondsIn(digits []byte, base int) int64 {
	if len(digits) < 8 || len(digits) > 10 {
		return 0
	}
	if n, err := strconv.ParseInt(string(digits), base, 64); err == nil && earliest <= n && n < latest {
		return n
	}
	return 0
}

// inToken reads a parameter that has the time and the signature in one.
func inToken(name, value []byte) int64 {
	switch {
	case len(value) <= 11:
		return 0
	case bytes.HasPrefix(value, []byte("eyJ")): // a JSON Web Token
		_, claims, _ := bytes.Cut(value, []byte("."))
		claims, _, _ = bytes.Cut(claims, []byte("."))
		return numberAfter(decoded(claims, "_/-+"), `"exp"`)
	case (value[10] == '_' || value[10] == '-') && (string(name) == "token" || string(name) == "auth_key"): // Fastly's and Alibaba's
		return secondsIn(value[:10], 10)
	}
	return inAkamaiToken(value)
}

// inAkamaiToken reads one such as st=1700000000~exp=1700000300~hmac=ab12.
func inAkamaiToken(text []byte) int64 {
	for _, mark := range []string{"exp=", "exp%3D", "exp%3d"} {
		if _, rest, found := bytes.Cut(text, []byte(mark)); found && bytes.Contains(rest, []byte("hmac")) {
			return secondsIn(rest[:min(len(rest), 10)], 10)
		}
	}
	return 0
}

// decoded undoes a variant of base64. Each pair of characters in the alphabet is one of the variant's and the usual one.
func decoded(value []byte, alphabet string) []byte {
	text, _ := url.PathUnescape(string(value))
	text = strings.TrimRight(strings.NewReplacer(strings.Split(alphabet, "")...).Replace(text), "=")
	plain, _ := base64.RawStdEncoding.DecodeString(text) // The part before a mistake may have the time.
	return plain
}

// numberAfter reads the value of a key in JSON.
func numberAfter(json []byte, key string) int64 {
	_, rest, _ := bytes.Cut(json, []byte(key))
	rest = bytes.TrimLeft(rest, ": \t\r\n")
	return secondsIn(rest[:min(len(rest), 10)], 10)
}
