package cookies

// A site may keep what its visitor has chosen or read under the id in a cookie, which then never changes.
// All of a crawl's requests share the id that its seed got. This file knows those that must go without it.

import (
	"bytes"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// minIDBytes is the least that can tell one visitor from all others.
const minIDBytes = 6

// WithoutIDs returns the cookies but those by which a site may know its visitor again.
func (l List) WithoutIDs() List {
	return slices.DeleteFunc(slices.Clone(l), func(c *wire.Cookie) bool { return Pair{c.Name, c.Value}.IsID() })
}

// IsID reports whether a site may know its visitor again by a cookie.
func (p Pair) IsID() bool {
	return namesSession(p.Name) || len(p.Value) >= minIDBytes && !isWord(p.Value)
}

// MayHoldState takes the name of an id. It is false for those of counters and bot filters, which begin with an underscore.
func MayHoldState(name string) bool {
	return namesSession(name) || !strings.HasPrefix(strings.TrimPrefix(strings.TrimPrefix(name, "__Host-"), "__Secure-"), "_")
}

// IsSitesOwnID reports whether a site may keep anything of its visitor under a cookie.
func IsSitesOwnID(c *wire.Cookie) bool { return Pair{c.Name, c.Value}.IsID() && MayHoldState(c.Name) }

const (
	plainWords    = `lang|language|locale|langue|sprache|idioma|lingua|taal|iaith|currency|waehrung|moneda`
	languageWords = plainWords + `|lng|hl|culture|curr|cur|devise` // These may also be a longitude, a highlight or a cursor.
	choiceWords   = languageWords + `|theme|skin|style|layout|mode|view|mobile|desktop|contrast|fontsize|textsize|units|region|country|edition|store|timezone`
	verbs         = `set|switch|change|choose|select|toggle`
)

var (
	namesSession = regexp.MustCompile(`(?i)sess|sid$`).MatchString
	isWord       = regexp.MustCompile(`^[a-z]{1,10}$`).MatchString
	// These mostly say which page a link leads to.
	namesView      = regexp.MustCompile(`(?i)^(view|mode|layout|style|edition|store|region|country)$`).MatchString
	isStyle        = regexp.MustCompile(`(?i)mobile|desktop|dark|light|contrast`).MatchString
	namesLanguage  = regexp.MustCompile(`(?i)(^|[_.-]|` + verbs + `)(` + languageWords + `)(_?(id|code))?$`).MatchString
	namesItPlainly = regexp.MustCompile(`(?i)(^|[_.-]|` + verbs + `)(` + plainWords + `)(_?(id|code))?$`).MatchString
	namesChoice    = regexp.MustCompile(`(?i)(^|[_.-]|` + verbs + `)(` + choiceWords + `)(_?(id|code))?$`).MatchString
	// isSwitchsPath is true of /lang/cy, /setlang.php and /switch/mobile.
	isSwitchsPath = regexp.MustCompile(`(?i)/((` + verbs + `)[/_-]?(` + choiceWords + `)(\.\w+|/[\w-]+)?|(` + languageWords + `)[/_-]?(` + verbs + `)(\.\w+|/[\w-]+)?|` +
		`(lang|language|locale)/[a-z]{2}([_-][a-z]{2})?|lang(\.\w+)?)/?$`).MatchString
	hasVerb = regexp.MustCompile(`(?i)/(` + verbs + `)[/_-]?(` + choiceWords + `)\b|/(` + languageWords + `)[/_-]?(` + verbs + `)\b`).MatchString
	// setsLanguage is true of those that can hardly be anything else, if they come with a choice.
	setsLanguage = regexp.MustCompile(`(?i)/(` + verbs + `)[/_-]?(` + languageWords + `)|/(` + languageWords + `)[/_-]?(` + verbs + `)|^/(lang|language|locale)\b`).MatchString
	// isLanguagesID is true of what sites call a language, beside its code of two letters.
	isLanguagesID = regexp.MustCompile(`(?i)^(\d{1,4}|[a-z]{3}|[a-z]+(ish|sch|lsh|nch|tch|ese|ian|man|bic|eek)|cymraeg|gaeilge|fran.ais|espa.ol|italiano|nederlands|svenska|polski)$`).MatchString
)

// MaySwitch reports whether a link may choose how the site shows its other pages.
func MaySwitch(link string) bool { return pathMaySwitch(link) || hasParameter(link, mayChoose) }

// KeepsChoice reports whether a link chooses nothing but what its page's URL has chosen.
func KeepsChoice(link, page string) bool {
	return !pathMaySwitch(link) && !hasParameter(link, func(name, value string) bool { return mayChoose(name, value) && lacks(page, name, value) })
}

func pathMaySwitch(link string) bool {
	name := path.Base(pathOf(link))
	return isSwitchsPath(pathOf(link)) || len(name) == len("cy") && isLanguageOrCurrency(name)
}

func mayChoose(name, value string) bool {
	return namesChoice(name) && (!namesView(name) || isStyle(value))
}

func lacks(page, name, value string) bool {
	return !strings.Contains(page+"&", name+"="+url.QueryEscape(value)+"&")
}

// OnlySwitches reports whether a link of a page is named as if it did no more than choose a language or the like.
func OnlySwitches(link, page string) bool {
	if pathOf(link) != pathOf(page) {
		return isSwitchsPath(pathOf(link)) && !crawl.IsNamedLikeAFile(link)
	}
	isNew := func(name, value string) bool { return lacks(page, name, value) }
	return hasParameter(link, isNew) && !hasParameter(link, func(name, value string) bool { return isNew(name, value) && !choosesLanguage(name, value) })
}

func choosesLanguage(name, value string) bool {
	return namesLanguage(name) && isLanguageOrCurrency(value) || namesItPlainly(name) && isLanguagesID(value)
}

// MayBePage reports whether a link that is named like a switch may be a page after all, as /docs/language/de may.
func MayBePage(link, page string) bool {
	at := pathOf(link)
	hasChoice := strings.Contains(link, "?") || isLanguageOrCurrency(path.Base(at)) || isLanguagesID(path.Base(at))
	return at != pathOf(page) && !(setsLanguage(at) && hasChoice)
}

// SwitchesBack reports whether a link that may switch has done so, and redirects to where its visitor was.
func SwitchesBack(link, page, target string) bool {
	return namesTarget(link, target) || OnlySwitches(link, page) && LeadsBack(page, target)
}

// LeadsBack reports whether the target of a link's redirect is the link's own page, or the front page.
func LeadsBack(page, target string) bool { return target == page || pathOf(target) == "/" }

// NotesChoice reports whether a cookie may itself say what a link has chosen. A bare flag cannot, nor an id.
func NotesChoice(c *wire.Cookie) bool {
	isFlag := slices.Contains([]string{"1", "true", "yes"}, c.Value)
	return namesChoice(c.Name) || !isFlag && !Pair{c.Name, c.Value}.IsID()
}

// MayTurnAway reports whether a redirect that SwitchesBack may as well be that of a page for members, which sends strangers away.
func MayTurnAway(link, page, target string) bool {
	return MayBePage(link, page) && !namesTarget(link, target) && !hasVerb(pathOf(link))
}

// maxQueryBytes is how much of a query is searched for a choice. The holder's time is not charged to the crawl.
const maxQueryBytes = 256

func hasParameter(link string, is func(name, value string) bool) bool {
	_, query, _ := strings.Cut(link, "?")
	parameters, _ := url.ParseQuery(query[:min(len(query), maxQueryBytes)]) // It returns those that are well formed.
	for name, values := range parameters {
		if is(name, values[0]) {
			return true
		}
	}
	return false
}

var usedUp = regexp.MustCompile(`(reached|exceeded|hit) (your|the)[a-z ]{0,30} limit|limit (is |has been )?reached|(used|read) (up |all )+[a-z0-9 ]{0,20}free (article|stor)|\b(no|0) (more )?free (articles|stories)`)

// IsUsedUp reports whether a page plainly says that its visitor has read all the articles that are free.
func IsUsedUp(page []byte) bool { return usedUp.Match(bytes.ToLower(page)) }

// MayBeCounted reports whether a response speaks of such a limit, if only in its footer.
func MayBeCounted(status int, content func() []byte) bool {
	if status != http.StatusOK && status != http.StatusForbidden {
		return status == http.StatusPaymentRequired
	}
	return speaksOfLimit(bytes.ToLower(content()))
}

func speaksOfLimit(page []byte) bool {
	return slices.ContainsFunc([]string{
		"free article", "free story", "free stories", "article limit", "monthly limit", "reached your limit", "subscribe to continue", "subscribe to keep reading", "subscribe to read",
		"kostenlosen artikel", "freien artikel", "articles gratuits", "artículos gratuitos", "articoli gratuiti", "gratis artikelen",
	}, func(notice string) bool { return bytes.Contains(page, []byte(notice)) })
}
