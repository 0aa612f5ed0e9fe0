package web

import "fmt"

const sitemapPath = "/sitemap.xml"

// sitemapRef names the sitemap of a site's first host. It introduces no URL, since each that it names has a parent in the tree.
func sitemapRef() Ref { return otherRef(0, sitemapPath) }

func (g *Graph) isSitemap(r Ref) bool { return g.Sitemap > 0 && r == sitemapRef() }

// appendListed appends what the sitemap names: the first pages, each followed by its image if it has one.
func (g *Graph) appendListed(to []Ref) []Ref {
	for page := range min(int64(g.Sitemap), g.pagesOn(0)) {
		if to = append(to, g.entrance(0, page)); every(g.Images, page) && !every(g.Built, page) {
			to = append(to, NewRef(Image, 0, page))
		}
	}
	return to
}

func (g *Graph) appendSitemap(b []byte) []byte {
	b = append(b, `<urlset xmlns="http://www.sitemaps.org/schemas/sitemap/0.9" xmlns:image="http://www.google.com/schemas/sitemap-image/1.1">`...)
	for i, r := range g.appendListed(nil) {
		switch {
		case r.Class() == Image:
			b = fmt.Appendf(b, "<image:image><image:loc>%s</image:loc></image:image>", g.URL(r))
		case i > 0:
			b = append(b, "</url>\n"...)
			fallthrough
		default:
			b = fmt.Appendf(b, "<url><loc>%s</loc>", g.URL(r))
		}
	}
	return append(b, "</url></urlset>\n"...)
}
