package crawl

// A page that another site frames is fetched once, as an embed, although links may lead to it later. So its record must say whether it
// lies in the crawl's scope. With seed lists only the frontier knows that. Such a link therefore goes there unchecked, and with the
// detail Listed, which it loses if no seed covers it.

import "github.com/harborlight/fairshare/internal/crawl/weburl"

// Listed is set in an embed that a seed in one of the crawl's lists covers.
const Listed Detail = 87

// HasFrame reports whether an embed is of another site than its page, and lies in the scope all the same.
func (s *Scope) HasFrame(embed Entry) bool {
	return areOfTwoSites(embed.URL, embed.Via) && (embed.Details.Get(Listed) != "" || s.Covers(embed.URL))
}

// askLists marks a link of which HasFrame will need to know more than a worker does.
func (s *Scope) askLists(from Entry, link Link) Link {
	if !s.listed || !from.embeds(link.Hop) || string(weburl.HostBytes(link.URL)) == weburl.Host(from.URL) {
		return link
	}
	if url := string(link.URL); !IsNamedLikeAFile(url) && areOfTwoSites(url, from.URL) {
		link.Unchecked, link.Details = true, link.Details.With(Listed, "1")
	}
	return link
}

// MayLose reports whether the frontier may yet find one of the entry's links to be out of scope. An embed stays in any case.
func (e Entry) MayLose(link Link) bool { return link.Unchecked && !e.embeds(link.Hop) }

func areOfTwoSites(a, b string) bool {
	return RegisteredDomain(weburl.Host(a)) != RegisteredDomain(weburl.Host(b))
}
