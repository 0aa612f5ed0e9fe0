package urlwords

import (
	"iter"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxParameters of one URL are looked at.
const maxParameters = 16

var (
	sessionNames, sessionPrefixes = strings.Fields("phpsessid jsessionid cftoken oscsid zenid"), []string{"aspsessionid", cookieless}

	trackingNames    = strings.Fields("fbclid gclid gbraid wbraid dclid msclkid yclid twclid ttclid igshid srsltid mc_cid mc_eid _ga _gl _hsenc _hsmi mkt_tok")
	trackingPrefixes = strings.Fields(`utm_source utm_medium utm_campaign utm_term utm_content utm_id utm_name utm_referrer utm_creative utm_marketing utm_brand utm_social
		mtm_source mtm_medium mtm_campaign mtm_keyword mtm_kwd mtm_content mtm_cid mtm_group mtm_placement pk_campaign pk_kwd pk_source pk_medium`)
)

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

func (p Parameter) isAmong(names, prefixes []string) bool {
	return slices.Contains(names, p.Name) || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(p.Name, prefix) })
}

// tracks goes by more than "utm_", with which a map's utm_zone begins too.
func (p Parameter) tracks() bool { return p.isAmong(trackingNames, trackingPrefixes) }

// namesSession takes cfid for ColdFusion's only in a URL that has its other half.
func (p Parameter) namesSession(url string) bool {
	return p.isAmong(sessionNames, sessionPrefixes) || p.Name == "cfid" && strings.Contains(strings.ToLower(url), "cftoken=")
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

// Untracked returns a URL without the well-known parameters for the source of a click.
func Untracked(url string) string { return Without(url, Parameter.tracks) }

// TrackingDifference returns the names of the tracking parameters that two URLs do not have alike.
func TrackingDifference(a, b string) (names []string) {
	values := map[string][2]string{}
	for i, url := range []string{a, b} {
		for p := range Parameters(url) {
			if both := values[p.Name]; p.tracks() {
				both[i] += url[p.Start+1:p.End] + "&"
				values[p.Name] = both
			}
		}
	}
	for name, both := range values {
		if both[0] != both[1] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Bare is Untracked, and also leaves out the well-known parameters for a session's id.
func Bare(url string) string {
	return Without(url, func(p Parameter) bool { return p.tracks() || p.namesSession(url) })
}

// Barest is Bare, and also leaves out what is only likely to be idle. It may serve to hide a page, but never to show one for another.
func Barest(url string) string {
	return Without(url, func(p Parameter) bool {
		return p.tracks() || p.namesSession(url) || p.isAmong([]string{"cfid"}, []string{"utm_", "mtm_"})
	})
}

// Sessionless is Bare, and also leaves out long random values under names that sites give to sessions. That alone proves
// nothing, but it bears out an earlier release which has seen such a parameter make no difference.
func Sessionless(url string) string {
	return Without(Bare(url), func(p Parameter) bool {
		const leastIDBytes = 16
		named := p.Name == "s" || strings.HasSuffix(p.Name, "sid") || strings.Contains(p.Name, "sess")
		return named && len(p.Value) >= leastIDBytes && strings.ContainsAny(p.Value, "0123456789") && !strings.ContainsAny(p.Value, "+%")
	})
}
