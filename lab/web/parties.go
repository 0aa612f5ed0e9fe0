package web

import (
	"fmt"
	"slices"
	"sync"
)

// A party is a third party: a host whose files other sites embed. In a site's graph the
// parties are further hosts, numbered from firstParty, so that all sites agree on their numbers.
type party struct {
	*Graph
	sites float64 // the part of all sites that embed it
	files float64 // how many of its files a front page has, on average
}

const (
	firstParty = maxHosts - 1024

	// A party with so many files on a page keeps a site's pictures, and has a new one for every few pages.
	// The others serve the same scripts and fonts to every page of a site.
	galleryFiles = 8
	galleryEvery = 4
)

var parties = sync.OnceValue(func() []party {
	var all []party
	add := func(s Site, sites, files float64) {
		s.Kind = Party
		all = append(all, party{s.graph(), sites, files})
	}
	for _, s := range namedParties() {
		add(s, 0, 0)
	}
	for _, p := range popularParties() {
		add(Site{Name: p.name, TLS: 1, LatencyMS: 50}, p.sites, p.files)
	}
	for rank := len(popularParties()); rank < 1000; rank++ {
		add(tailParty(rank), 0.55/float64(rank), 1.2)
	}
	return all
})

// namedParties are for workloads to choose, and are no part of the real web's mix.
func namedParties() []Site {
	return []Site{
		{Name: "resets", Trouble: Resets},
		{Name: "unavailable", Trouble: Answers503},
		{Name: "hangs", Trouble: Hangs},
		{Name: "drops-packets", Trouble: DropsPackets},
		{Name: "name-fails", Trouble: NameFails},
		{Name: "name-times-out", Trouble: NameTimesOut},
		{Name: "name-is-missing", Trouble: NameIsMissing},
		{Name: "small", LatencyMS: 50},
		{Name: "strong", LatencyMS: 50},
		{Name: "crawl-delay", LatencyMS: 50, CrawlDelayS: 2},
		{Name: "weak", LatencyMS: 250, Cores: 1},
		{Name: "limited", LatencyMS: 50, LimitPerSecond: 12},
	}
}

type popularity struct {
	name         string
	sites, files float64
}

// popularParties follows a survey of 892 real sites, and the HTTP Archive for the platforms.
// The journal's page on the lab's web gives the sources.
func popularParties() []popularity {
	return []popularity{
		{"tag-manager", .367, 1.1}, {fontStyles, .26, 1.3}, {fontFiles, 0, 0}, {"ads", .105, 1.1}, {"search", .10, 1.1},
		{"pixel", .084, 1.1}, {"libraries", .08, 1.3}, {"blog-stats", .078, 1.1}, {"avatars", .075, 8.1}, {"scripts", .074, 1.9},
		{"ad-library", .072, 1.1}, {"videos", .055, 1.2}, {"social", .054, 1}, {"styles", .043, 1.2}, {"query", .033, 1.1},
		{"blog-pictures", .021, 26}, {"shops", .040, 19}, {"site-builder", .029, 19}, {"portfolios", .016, 19}, {"blogs", .013, 19},
	}
}

// The style sheets of one party name the font files of another.
const fontStyles, fontFiles = "font-styles", "font-files"

// tailParty is one of the many that few sites embed. One in fifty is dead, and one in ten is slow to look up.
func tailParty(rank int) Site {
	s := Site{Name: fmt.Sprint("party", rank), TLS: 1, LatencyMS: 50 + rank%7*40}
	if rank%50 == 0 {
		s.Trouble = []Trouble{NameIsMissing, DropsPackets, Resets, NameFails}[rank/50%4]
	}
	if rank%10 == 1 {
		s.NameMS = 1500
	}
	return s
}

// PartyNamed returns the value for Site.Embeds. The empty name is zero.
func PartyNamed(name string) (int, bool) {
	i := slices.IndexFunc(parties(), func(p party) bool { return p.Name == name })
	return i + 1, i >= 0 || name == ""
}

var partyHosts = sync.OnceValue(func() map[string]int {
	hosts := map[string]int{}
	for i, p := range parties() {
		hosts[p.domain] = firstParty + i
	}
	return hosts
})

// ThirdParty reports whether r is on a third party's host.
func (r Ref) ThirdParty() bool { return r.Host() >= firstParty }

// SiteOf returns the site that serves r: g itself, or a third party.
func (g *Graph) SiteOf(r Ref) *Graph {
	if r.ThirdParty() {
		return parties()[r.Host()-firstParty].Graph
	}
	return g
}

// Parties returns the third parties that the pages of one of the site's hosts lead to, by their hosts' numbers.
func (g *Graph) Parties(host int) map[int]*Graph {
	found := map[int]*Graph{}
	for _, file := range g.embedsOf(host).appendNew(nil, 0) {
		for _, r := range g.Children([]Ref{file}, file) {
			found[r.Host()] = g.SiteOf(r)
		}
	}
	return found
}

// embeds are the third parties' files on the pages of one host.
type embeds struct {
	everywhere []Ref // on every page
	front      []Ref // on the front page alone
	galleries  []Ref // the last of those from each party that keeps the site's pictures
	oneOfMany  bool  // its host is a registry's, whose galleries end
}

// embedsOf has none but for a site's first host, and the domains of a registry.
func (g *Graph) embedsOf(host int) embeds {
	switch {
	case host == 0:
		return g.embeds
	case g.Registry == 0 || host >= g.Hosts:
		return embeds{}
	}
	return g.drawEmbeds(host)
}

// drawEmbeds picks a host's third parties. Its files there are its own, as nine in ten are on the real web.
func (g *Graph) drawEmbeds(host int) (e embeds) {
	first := int64(g.salt%(1<<9)) << 24
	if g.Registry != 0 {
		first, e.oneOfMany = int64(host)<<fileBits, true
	}
	files := func(party, count int) (refs []Ref) {
		class := Image
		if parties()[party].Name == fontStyles {
			class = Style
		}
		for n := range int64(count) {
			refs = append(refs, NewRef(class, firstParty+party, first+n))
		}
		return refs
	}
	if g.Embeds > 0 {
		e.front = files(g.Embeds-1, max(1, g.EmbeddedFiles))
	}
	if g.ThirdParties == 0 {
		return e
	}
	random := stream(g.salt + uint64(host)<<32)
	for i, p := range parties() {
		if random.fraction() >= p.sites {
			continue
		}
		refs := files(i, int(p.files+random.fraction()))
		if p.files < galleryFiles {
			e.everywhere = append(e.everywhere, refs...)
		} else {
			e.front, e.galleries = append(e.front, refs...), append(e.galleries, refs[len(refs)-1])
		}
	}
	return e
}

// appendNew appends the files that a page introduces.
func (e embeds) appendNew(to []Ref, page int64) []Ref {
	if page == 0 {
		return append(append(to, e.everywhere...), e.front...)
	}
	if page%galleryEvery == 0 && (!e.oneOfMany || page/galleryEvery < 1<<(fileBits-1)) {
		for _, last := range e.galleries {
			to = append(to, last+Ref(page/galleryEvery))
		}
	}
	return to
}

// appendFonts appends the three or four files that a style sheet names.
func appendFonts(to []Ref, style Ref) []Ref {
	party, _ := PartyNamed(fontFiles)
	for i := range 3 + style.Number()>>24%2 {
		to = append(to, NewRef(Image, firstParty+party-1, 4*style.Number()+i))
	}
	return to
}
