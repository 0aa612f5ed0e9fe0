package browser

// A click reaches no site, but the crawl would fetch what it makes the page miss, and that could be a vote.
// So such a miss is doubtful until it is shown to be content. Its answer is not to be had, but we can make one up, a
// decoy, and see what the page does with that: content is shown, and a receipt is hardly read.

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// decoyMark begins the word by which decoy.js knows a decoy.
const decoyMark = "fairsharedecoy"

var decoyMarks = regexp.MustCompile(decoyMark + `\d{0,9}x?`)

// A use is what a page did with an answer.
type use string

const (
	ignored use = ""
	wasRead use = "read"
	counted use = "counted" // It has only taken the place of a number.
	quoted  use = "quoted"  // One field of it is shown, which may be a word of thanks.
	taken   use = "taken"   // as text, of which nothing is seen again
	shown   use = "shown"
	pasted  use = "pasted" // It is shown whatever it is, as a receipt would be too.
)

var (
	names = regexp.MustCompile(`[\w-]*\d[\w-]*`)
	// A file is what servers hand out without running a program. Counters hide behind pictures with a query.
	file = regexp.MustCompile(`(?i)^[^?]*\.((m?js|css|wasm|woff2?|ttf|otf|jpe?g|webp|avif|m3u8|mpd|ts|m4[asv]|mp[34]|aac|webm|og[agv]|vtt|pdf)($|\?)|(png|svg|[ct]sv|(geo|topo)json|pbf|md)$)`)
)

// shape is the same for URLs that ask one program for the same kind of thing.
func shape(address string) string {
	path, query, _ := strings.Cut(weburl.RequestURI(address), "?")
	values, _ := url.ParseQuery(query)
	var parameters []string
	for name := range values {
		if sense := codeWords.senseOf(name); sense.has(command) {
			parameters = append(parameters, name+"="+values.Get(name))
		} else if !sense.has(paging) {
			parameters = append(parameters, name)
		}
	}
	slices.Sort(parameters)
	return weburl.Origin(address) + names.ReplaceAllString(path, "*") + "?" + strings.Join(parameters, "&")
}

// senseOfURL reads the places in which programs put commands. A long name is a title, which may have any word.
func senseOfURL(address string) (s sense) {
	path, query, _ := strings.Cut(weburl.RequestURI(address), "?")
	places := strings.Split(path, "/")
	values, _ := url.ParseQuery(query)
	for name := range values {
		if places = append(places, name); codeWords.senseOf(name).has(command) {
			places = append(places, values.Get(name))
		}
	}
	for _, place := range places {
		if place, _ = url.PathUnescape(place); len(words(place)) <= 3 {
			s |= (codeWords.senseOf(place) | labelWords.senseOf(place)) & (change | onward | paging)
		}
	}
	if (urlwords.ActionRule{SignedIn: true}).Matches([]byte(address)) {
		s |= change
	}
	return s
}

// proofOf returns what the page must do with the answer to a want, for that to be content. If nothing would do, ok is false.
func (r *requests) proofOf(w want, c *control, p purpose) (least use, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	address := w.URL
	sense, familiar := senseOfURL(address), r.shapes[shape(address)]
	mayAgreeForUser := c.rank == rankAssent && r.page.Session != nil // No setting allows that.
	switch {
	case !w.doubtful || r.page.maySendAll(address) && !mayAgreeForUser:
		return ignored, true
	case p == changesSite:
		return "", false
	case w.request.Request.Method == "POST" && c.rank == rankAssent && r.page.sendsFormOf(c):
		return wasRead, true
	case w.request.Request.Method == "POST":
		careful := Page{URL: r.page.URL, Posts: crawl.PostsReads}
		_, reads := careful.details(w.request, address)
		if careful.seemsToRead(w.request, address) {
			return wasRead, reads
		}
		return ignored, reads
	case file.MatchString(address):
		return ignored, true
	case w.ResourceType == "Image" || w.ResourceType == "Document" && !sense.has(change):
		return shown, true
	case sense.has(change) && !familiar: // A tab may show a file about votes.
		return shown, c.isTab() && strings.HasSuffix(address, ".json")
	case mayAgreeForUser && w.isCall() && !familiar:
		return shown, true
	case c.isRouted(address), !w.Again && w.isCall() && routerData.MatchString(address):
		return ignored, true
	case !w.isCall():
		return ignored, p == showsContent || familiar || w.ResourceType == "Stylesheet" || w.ResourceType == "Font" || w.ResourceType == "Media"
	case p == showsContent || familiar || c.followed && path(address) == path(c.Link) || sense.has(paging|onward):
		return wasRead, true
	}
	return shown, true
}

func (u use) reaches(least use) bool {
	return u == least || u == shown || u == pasted || u == quoted || least == ignored || (u == counted || u == taken) && least == wasRead
}

// leadsToPage reports whether a control that goes to a URL is as good as a link. A headline in a list is.
func (c *control) leadsToPage(p purpose, address string) bool {
	sense := senseOfURL(address)
	return p != changesSite && !sense.has(change) && (p == showsContent || c.followed || sense.has(paging) || file.MatchString(address) || c.Peers > 1 && len(words(c.Label)) > 3 && path(address) == address)
}

// routerData matches what Next.js, Remix, SvelteKit, Nuxt, Gatsby and Qwik add to the URL of a page, to get its data.
var routerData = regexp.MustCompile(`[?&]_(rsc|data)=|^/_next/data/|(\.data|/(__data|_payload|page-data|q-data)\.json)($|\?)`)

// isRouted reports whether a URL is the page that a followed link leads to, or is that page's data.
func (c *control) isRouted(address string) bool {
	if c == nil || !c.followed || weburl.Origin(address) != weburl.Origin(c.Link) {
		return false
	}
	data := weburl.RequestURI(address)
	return address == c.Link || routerData.MatchString(data) && strings.Contains(data, strings.TrimSuffix(path(weburl.RequestURI(c.Link)), "/"))
}

func (p Page) isClicked() bool { return p.Clicks == crawl.ClicksSafe || p.Clicks == crawl.ClicksAll }

func (p Page) maySendAll(url string) bool { return p.Clicks == crawl.ClicksAll && p.AtSeeds(url) }
