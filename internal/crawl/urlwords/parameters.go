package urlwords

import (
	"iter"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxParameters of one URL are looked at.
const maxParameters = 16

var idleNames = strings.Fields(`phpsessid jsessionid cfid cftoken oscsid zenid
	fbclid gclid gbraid wbraid dclid msclkid yclid twclid ttclid igshid srsltid mc_cid mc_eid _ga _gl _hsenc _hsmi mkt_tok`)

var idlePrefixes = []string{"utm_", "mtm_", "pk_campaign", "pk_kwd", "pk_source", "pk_medium", "aspsessionid", cookieless}

// cookieless begins the segment in which ASP.NET keeps a session.
const cookieless = "(s("

// A Parameter is a part of a URL that may be idle. It begins with the mark that sets it apart.
type Parameter struct {
	Start, End  int
	Name, Value string
}

// Parameters yields those of a URL's query, those that follow a semicolon in its path, and ASP.NET's segment.
func Parameters(url string) iter.Seq[Parameter] {
	return func(yield func(Parameter) bool) {
		at, ends := len(url)-len(weburl.RequestURI(url)), "/;?"
		for count := 0; at < len(url) && count < maxParameters; {
			if url[at] == '?' {
				ends = "&;"
			}
			end := len(url)
			if i := strings.IndexAny(url[at+1:], ends); i >= 0 {
				end = at + 1 + i
			}
			name, value, _ := strings.Cut(url[at+1:end], "=")
			if url[at] != '/' || strings.HasPrefix(name, "(S(") && strings.HasPrefix(url[end:], "/") {
				if count++; !yield(Parameter{at, end, strings.ToLower(name), value}) {
					return
				}
			}
			at = end
		}
	}
}

// IsIdleEverywhere reports whether it is a well-known name for a session's id, or for the source of a click.
func (p Parameter) IsIdleEverywhere() bool {
	return slices.Contains(idleNames, p.Name) || slices.ContainsFunc(idlePrefixes, func(prefix string) bool { return strings.HasPrefix(p.Name, prefix) })
}

// Without returns a URL without the parameters that drop accepts.
func Without(url string, drop func(Parameter) bool) string {
	if !strings.Contains(url, "?") && !strings.Contains(url, ";") && !strings.Contains(url, "(") {
		return url
	}
	var kept strings.Builder
	at, needsMark := 0, false
	for p := range Parameters(url) {
		switch {
		case drop(p):
			kept.WriteString(url[at:p.Start])
			at, needsMark = p.End, needsMark || url[p.Start] == '?'
		case needsMark:
			kept.WriteByte('?')
			at, needsMark = p.Start+1, false
		}
	}
	return kept.String() + url[at:]
}

// Bare returns a URL without the parameters that are idle everywhere.
func Bare(url string) string { return Without(url, Parameter.IsIdleEverywhere) }
