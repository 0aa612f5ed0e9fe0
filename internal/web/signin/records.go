package signin

import (
	"cmp"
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
	// An ownField is one that a site has made up. It may repeat any secret, and no replay depends on it.
	ownField = regexp.MustCompile(`(?i)\n(?:x-[\w-]*|[\w-]*(?:token|key|session|auth)[\w-]*)[ \t]*:[^\r\n]*`)
)

// Redactor returns what takes the secrets out of the head of a request's response, its title, and each URL that it leads to.
// A site may repeat a credential anywhere, and any other secret if the URL or the body had its stand-in.
func (s *Session) Redactor(e crawl.Entry) func(string) string {
	standIns, repeated := s.standIns(), map[string]string{}
	hide := standIns.credentials
	if sent, reveal := e.URL+" "+e.Details.Get(crawl.Body), standIns.revealAt(e.URL); reveal != nil && reveal(sent) != sent {
		hide = standIns.hide
		for _, w := range anyWord.FindAllString(sent, -1) {
			if secret := reveal(w); secret != w {
				repeated[secret] = w
			}
		}
	}
	return func(text string) string {
		if strings.Contains(text, "\n") {
			text = ownField.ReplaceAllStringFunc(redact(text), standIns.hide.Replace)
		}
		if text = hide.Replace(text); len(repeated) == 0 {
			return text
		}
		return partOfURL.ReplaceAllStringFunc(text, func(part string) string { return part[:1] + cmp.Or(repeated[part[1:]], part[1:]) })
	}
}

// partOfURL matches a word of a path or a query, with the mark before it. It passes over hosts' names.
var partOfURL = regexp.MustCompile(`//[\w.-]+|[/?=][\w-]+`)

// Hide returns a URL as the crawl knows it, with stand-ins for any credentials that a site has written into it.
func (s *Session) Hide(url string) string {
	if !s.SignsIn() {
		return url
	}
	return s.standIns().credentials.Replace(url)
}

// HideInText returns what a page has shown, with stand-ins for all of the session's secrets.
func (s *Session) HideInText(text string) string {
	if s == nil {
		return text
	}
	return s.standIns().hide.Replace(text)
}

// redact returns a response's head without the values of the cookies and tokens that it sets.
func redact(head string) string {
	return credential.ReplaceAllString(setCookie.ReplaceAllString(head, "${1}"+crawl.Redacted), "${1}"+crawl.Redacted)
}

// Replays reports whether a browser is to get a recorded Set-Cookie. One that is redacted would spoil the session's, unless Sign can mend what comes of it.
func Replays(setCookie string) bool {
	name, value, _ := strings.Cut(setCookie, "=")
	return !strings.HasPrefix(value, crawl.Redacted) || ProvesCookie(name)
}

// Storage returns the WARC-JSON-Metadata from which ReplayWeb.page fills a page's localStorage, or "". Many pages show
// nothing to a visitor whose storage is empty. So it has the session's outline: keys, flags, times and settings, but no other text.
func (s *Session) Storage(url string) string { return s.standIns().stored[weburl.Origin(url)] }

// maxOutlineBytes bounds what is added to each page's record.
const maxOutlineBytes = 4 << 10

var (
	isFlagOrTime  = regexp.MustCompile(`^(?i:true|false|null|yes|no|on|off|bearer|\d?|1\d{9}|1\d{12}|\d{4}-\d\d-\d\dT[\d:.+Z-]+)$`).MatchString
	endsInSetting = regexp.MustCompile(`(?i)(role|plan|tier|typ|type|status|level|lang|language|lng|locale|theme|mode|edition|currency|consent|version)s?=([a-z_-]{1,16}|[\d.]{1,7})$`).MatchString
	webToken      = regexp.MustCompile(`^(eyJ[\w-]+)\.(eyJ[\w-]+)\.[\w-]+$`)
)

// isSetting takes a name and a value with "=" between them. It reads only their end, which is longer than any setting.
func isSetting(pair string) bool { return endsInSetting(pair[max(0, len(pair)-128):]) }

func (f finder) outline(items []crawl.StorageItem) string {
	local, room := [][2]string{}, maxOutlineBytes
	for _, item := range items {
		pair := [2]string{item.Name, blank(item.Name, item.Value).(string)}
		useful := pair[1] == item.Value || namesSecret(item.Name) || signsIn.MatchString(item.Name) // Otherwise a page copes better with no item than with a spoiled one.
		f.findSecrets(item.Name, item.Value, func(string) { useful = true })
		if size := len(encode(encode(pair))); useful && size <= room && !strings.Contains(item.Name, "@") {
			local, room = append(local, pair), room-size
		}
	}
	return encode(map[string]string{"storage": encode(map[string]any{"local": local, "session": []any{}})})
}

func encode(value any) string {
	text, _ := json.Marshal(value) // It came as JSON.
	return string(text)
}

// blank returns a value of the same form, in which every other text is redacted.
func blank(name string, value any) any {
	switch value := value.(type) {
	case map[string]any:
		for key, member := range value {
			if value[key] = blank(key, member); strings.Contains(key, "@") || len(key) >= 2*minSecretBytes && strings.ContainsAny(key, "0123456789") {
				delete(value, key)
			}
		}
	case []any:
		for i, member := range value {
			value[i] = blank(name, member)
		}
	case float64:
		if !isFlagOrTime(encode(value)) {
			return 1
		}
	case string:
		if inner, ok := decode(value); ok {
			return encode(blank(name, inner))
		} else if parts := webToken.FindStringSubmatch(value); parts != nil {
			return blankPart(parts[1]) + "." + blankPart(parts[2]) + ".redacted"
		} else if !isFlagOrTime(value) && (strings.Contains(value, "=") || !isSetting(name[max(0, len(name)-16):]+"="+value)) {
			return crawl.Redacted
		}
	}
	return value
}

func blankPart(encoded string) string {
	text, _ := base64.RawURLEncoding.DecodeString(encoded) // What is no JSON is redacted whole.
	return base64.RawURLEncoding.EncodeToString([]byte(blank("", string(text)).(string)))
}
