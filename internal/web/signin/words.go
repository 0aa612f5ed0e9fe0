package signin

// This file finds the words of a session that must be kept from pages and records.

import (
	"cmp"
	"encoding/json"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// A secret is a word of some value. Words need no escapes, so a stand-in is the same in a header, a URL, a form and JSON.
// What is no secret stays, since scripts go by it: flags, dates, settings, and the claims of a JSON Web Token.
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

// walk visits a text, or if that is JSON, each text and whole number within it.
func walk(name string, value any, isMember bool, visit func(name, value string, isMember bool)) {
	switch value := value.(type) {
	case map[string]any:
		for key, member := range value {
			walk(key, member, true, visit)
		}
	case []any:
		for _, member := range value {
			walk(name, member, true, visit)
		}
	case json.Number:
		if isNumber(string(value)) && !isFlagOrTime(string(value)) {
			visit(name, string(value), isMember)
		}
	case string:
		if inner, ok := decodeExactly(value); ok {
			walk(name, inner, isMember, visit)
			return
		}
		visit(name, value, isMember)
	}
}

// decodeExactly is decode for a text that may be escaped. It keeps each number as it is written.
func decodeExactly(value string) (inner any, ok bool) {
	for _, text := range []string{value, unescaped(value)} {
		if _, ok := decode(text); ok {
			decoder := json.NewDecoder(strings.NewReader(text))
			decoder.UseNumber()
			_ = decoder.Decode(&inner) // It is valid.
			return inner, true
		}
	}
	return nil, false
}

var isNumber = regexp.MustCompile(`^\d+$`).MatchString

func unescaped(value string) string {
	plain, _ := url.PathUnescape(value) // If that fails, it was not escaped.
	return cmp.Or(plain, value)
}

// A finder has the secrets of each text that it has searched. Four rules ask for those, and the patterns are slow on long texts.
type finder map[searched][]string

type searched struct {
	text  string
	named bool // as a secret
}

// findSecrets finds the words that look like secrets, or are named so.
func (f finder) findSecrets(name, value string, found func(string)) {
	walk(name, value, false, func(name, value string, _ bool) {
		key := searched{value, len(value) >= minSecretBytes && namesSecret(name[max(0, len(name)-16):])}
		if _, known := f[key]; !known {
			f[key] = secretsIn(key.text, key.named)
		}
		for _, secret := range f[key] {
			found(secret)
		}
	})
}

func secretsIn(text string, named bool) (secrets []string) {
	findBase64(text, named, func(secret string) { secrets = append(secrets, secret) })
	for _, m := range word.FindAllStringSubmatch(text, -1) {
		if signature, other := m[1], m[2]; len(signature) >= minSecretBytes || other != "" && !isDate(other) && (named || isRandom(other)) {
			secrets = append(secrets, signature+other)
		}
	}
	return secrets
}

// decode reads a text that is an object, a list or a string in JSON.
func decode(text string) (value any, ok bool) {
	if strings.IndexAny(text, `{["`) != 0 {
		return nil, false
	}
	err := json.Unmarshal([]byte(text), &value)
	return value, err == nil
}

// A shorter word than minWordBytes is taken for a secret only by its name.
const minWordBytes = 4

var (
	anyWord = regexp.MustCompile(`%[0-9A-Fa-f]{2}|\\u[0-9A-Fa-f]{4}|\\.|[\w-]+`)
	// namesCode takes the names of short secrets, which people choose or type.
	namesCode = regexp.MustCompile(`(?i)((^|[^a-z])(pw|pin|otp|pass)|pwd|passwd|pass(phrase|code)|(access|secret|login|auth).?code)$`).MatchString
	// isPhrase is true of words with spaces between them, and false of what scripts parse: paths, zones and dates.
	isPhrase      = regexp.MustCompile(`^[\pL\pN_.'-]+( [\pL_.'-]+)+$`).MatchString
	namesID       = regexp.MustCompile(`^(id|uid|(?i:(user|account|member|org|team).?id))$`).MatchString
	namedField    = regexp.MustCompile(`([\w-]{1,32})[=:]([\w-]{4,})`)
	isUnspeakable = regexp.MustCompile(`(?i)[b-df-hj-np-tv-xz]{5}`).MatchString
	// isTerm is true of what programs use for their states and kinds within JSON.
	isTerm = regexp.MustCompile(`^(\d{1,5}|[A-Za-z][a-z]{0,12}([A-Z_-][a-z]{2,12})*|[A-Z]{2,13}(_[A-Z]{2,13})*)$`).MatchString
)

// findWords finds what may be a secret although it does not look like one. That is every word of a value, unless the value is
// known to be something else: a flag, a time, a setting or a path. Scripts go by the short parts of a value, by ids, and by
// the plain words that they have stored, so those are secrets only by their names.
func findWords(name, value string, isCookie bool, found func(string)) {
	walk(name, value, false, func(name, value string, isMember bool) {
		name = name[max(0, len(name)-16):]
		named, isPhrase := namesSecret(name) || namesCode(name), isPhrase(unescaped(value))
		if isFlagOrTime(value) || isSetting(name+"="+value) || strings.Contains(value, "eyJ") || !named && (isLocale(value) || !isPhrase && strings.ContainsAny(unescaped(value), " /")) {
			return
		}
		isSecret := func(w string) bool {
			switch {
			case named:
				return len(w) >= minWordBytes || w == value
			case isNumber(w) && namesID(name) && isMember:
				return false
			case isMember || w != value && !isPhrase:
				return len(w) >= minSecretBytes && !isTerm(w)
			}
			return len(w) >= minWordBytes && !isAnswer(w) && (isCookie || isPhrase || !isTerm(w) || isNumber(w) || isUnspeakable(w))
		}
		for _, w := range anyWord.FindAllString(value, -1) {
			if w[0] != '\\' && w[0] != '%' && !isFlagOrTime(w) && !isDate(w) && isSecret(w) {
				found(w)
			}
		}
		for _, field := range namedField.FindAllStringSubmatch(unescaped(value), -1) {
			if key, w := field[1], field[2]; (namesSecret(key) || namesCode(key)) && !isFlagOrTime(w) {
				found(w)
			}
		}
	})
}

// isAnswer is true of what sites store once their visitor has closed a notice or chosen a view.
var isAnswer = regexp.MustCompile(`^(?i:accept(ed)?|agreed?|allow(ed)?|granted|den(y|ied)|declined?|reject(ed)?|dismiss(ed)?|closed|done|seen|shown|hidden|(en|dis)abled|` +
	`none|undefined|default|auto|system|dark|light|list|grid|mobile|desktop|active|member|subscriber|premium)$`).MatchString

// findCredentials finds the secrets that are long and have telling names, so that they are the user's wherever a site repeats them.
// A short word is one only if it is the longest of its value. Another may be the user's name, which is in many a URL.
func (f finder) findCredentials(name, value string, found func(string)) {
	walk(name, value, false, func(name, value string, _ bool) {
		name = name[max(0, len(name)-64):]
		if !namesCredential(name) || strings.HasPrefix(unescaped(value), "/") || strings.Contains(unescaped(value), "://") {
			return
		}
		var secrets []string
		longest := 0
		f.findSecrets(name, value, func(secret string) { secrets, longest = append(secrets, secret), max(longest, len(secret)) })
		for _, secret := range secrets {
			if len(secret) >= 2*minSecretBytes || isRandom(secret) && len(secret) == longest && !namesUser(name) {
				found(secret)
			}
		}
	})
}

// namesCredential is false for the id of a member or an author, which sites write into the URLs of what is theirs.
func namesCredential(name string) bool {
	return !namesThing(name) && (namesSecret(name) || signsIn.MatchString(name))
}

// namesThing reports whether a name is that of an id, and has no word that speaks of signing in.
func namesThing(name string) bool {
	return endsInID(name) && !speaksOfAccess(name)
}

var (
	endsInID       = regexp.MustCompile(`([_.-](?i:(uu|gu)?ids?)|[a-z](Ids?|ID|Uuid|Guid)|(?i:memberid|authorid|author))$`).MatchString
	speaksOfAccess = regexp.MustCompile(`(?i)sess|token|jwt|log(in|ged)|remember|access|secret|key|ticket|auth($|[^o])|authori[sz]`).MatchString
)

// namesPlace is true of the cookies that only say in which part of a site its member has last been.
var namesPlace = regexp.MustCompile(`(?i)^((current|active|last|selected|default)[_.-]?)*` +
	`(workspace|space|project|team|org|organi[sz]ation|company|tenant|group|community|channel|board|course|collection|library|branch|store|shop|site|edition|publication|author)([_.-]?(uu|gu)?id)?$`).MatchString

var namesUser = regexp.MustCompile(`(?i)(user|name|e?mail)$`).MatchString
