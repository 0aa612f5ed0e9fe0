package urlwords

// A switch is a link that chooses how a site shows its other pages: their language, currency or style.

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
	"golang.org/x/text/language"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	plainWords    = `lang|language|locale|langue|sprache|idioma|lingua|taal|iaith|currency|waehrung|moneda`
	languageWords = plainWords + `|l|lng|hl|culture|curr|cur|devise` // These may also be a longitude, a highlight or a cursor.
	choiceWords   = languageWords + `|theme|skin|style|layout|mode|view|mobile|desktop|contrast|fontsize|textsize|units|region|country|edition|store|timezone`
	switchVerbs   = `set|switch|change|choose|select|toggle`

	// A longer parameter, or a longer end of a path, is no switch's.
	maxSwitchBytes = 64
)

func endsIn(words string) func(string) bool {
	return regexp.MustCompile(`(?i)(^|[_.-]|` + switchVerbs + `)(` + words + `)(_?(id|code))?$`).MatchString
}

var (
	namesLanguage, namesItPlainly, namesChoice = endsIn(languageWords), endsIn(plainWords), endsIn(choiceWords)

	isStyle = regexp.MustCompile(`(?i)^(mobile|desktop|dark|light|(high.?)?contrast)$`).MatchString
	// isLanguagesID is true of what sites call a language, beside its code of two letters.
	isLanguagesID = regexp.MustCompile(`(?i)^(\d{1,4}|[a-z]{3}|[a-z]+(ish|sch|lsh|nch|tch|ese|ian|man|bic|eek)|cymraeg|gaeilge|fran.ais|espa.ol|italiano|nederlands|svenska|polski)$`).MatchString
	// isSwitchsPath is true of /lang/cy, /setlang.php and /switch/mobile.
	isSwitchsPath = regexp.MustCompile(`(?i)/((` + switchVerbs + `)[/_-]?(` + choiceWords + `)(\.(php|aspx?|jsp|do|cfm|html?)|/[\w-]+)?|(` + languageWords + `)[/_-]?(` + switchVerbs + `)(\.\w+|/[\w-]+)?|` +
		`(lang|language|locale)/[a-z]{2}([_-][a-z]{2})?|lang(\.(php|aspx?|jsp|do|cfm))?)/?$`).MatchString
)

// IsSwitch reports whether a link is named like a switch. A parameter that the link's own page has too chooses nothing new.
func IsSwitch(link, page string) bool {
	path, query, _ := strings.Cut(weburl.RequestURI(link), "?")
	if isSwitchsPath(path[max(0, len(path)-maxSwitchBytes):]) {
		return true
	}
	_, chosen, _ := strings.Cut(page, "?")
	var old map[string]bool
	for parameter := range strings.SplitSeq(query, "&") {
		if !chooses(parameter) {
			continue
		} else if old == nil {
			old = map[string]bool{}
			for parameter := range strings.SplitSeq(chosen, "&") {
				old[parameter] = true
			}
		}
		if !old[parameter] {
			return true
		}
	}
	return false
}

var namesConsent = regexp.MustCompile(`(?i)[/?&=](agree|zustimmen|(accept|allow|agree|set)[/_-]?(all|(all[_-]?)?cookies?|consent)|` +
	`(cookies?|consent|gdpr)([_-]?consent)?[/_=-]?(accept(ed)?([_-]?all)?|allow|agreed?|yes|ok|true|1))($|[/?&=.])`).MatchString

// GivesConsent reports whether a link is named like the answer to a notice, as /agree and /?cookies=accept are.
func GivesConsent(link string) bool { return namesConsent(weburl.RequestURI(link)) }

func chooses(parameter string) bool {
	if len(parameter) < len("l=cy") || len(parameter) > maxSwitchBytes {
		return false
	}
	plain, _ := url.QueryUnescape(parameter) // One that is malformed chooses nothing.
	name, value, _ := strings.Cut(plain, "=")
	return namesChoice(name) && (isStyle(value) || namesLanguage(name) && IsLanguageOrCurrency(value) || namesItPlainly(name) && isLanguagesID(value))
}

// MayChoose reports whether a seed may tell its site how to show other pages: it has a query, is a switch, or lies in a language's folder.
func MayChoose(seed string) bool {
	path, query, _ := strings.Cut(weburl.RequestURI(Bare(seed)), "?")
	isCode := func(folder string) bool { return len(folder) != len("eur") && IsLanguageOrCurrency(folder) }
	return query != "" || IsSwitch(seed, "") || slices.ContainsFunc(strings.SplitN(path, "/", 8), isCode)
}

// IsLanguageOrCurrency is true of codes such as cy, pt_BR and EUR.
func IsLanguageOrCurrency(value string) bool {
	if _, err := currency.ParseISO(value); err == nil {
		return true
	}
	// Nearly any three letters are some language's code.
	hasShortCode := strings.IndexAny(value+"-", "-_") == len("en")
	_, err := language.Parse(value)
	return hasShortCode && err == nil
}
