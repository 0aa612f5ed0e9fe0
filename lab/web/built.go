package web

import (
	"encoding/json"
	"fmt"
)

// appendBuilt writes a page that shows its markup only once its script has fetched its image.
// Its requests that would change something go to no URL of the site, so an audit finds any that is sent.
func appendBuilt(b []byte, g *Graph, page Ref, markup string) []byte {
	image, options, onLoad := NewRef(Image, page.Host(), page.Number()), "{}", "build()"
	b = append(b, "<!DOCTYPE html><body>"...)
	if every(g.Clicked, page.Number()) {
		b, onLoad = append(b, `<button onclick="fetch('/other/up')">Like</button> <button onclick="build()">Load more</button>`...), ""
	}
	if body := g.bodyFor(image); body != "" {
		options = fmt.Sprintf(`{method: "POST", headers: {"X-Api-Key": %q}, body: %q}`, apiKey, body)
		onLoad += `; fetch("/other/graphql", {method: "POST", body: '{"query": "mutation { seen }"}'})`
	}
	quoted, _ := json.Marshal(markup) // which escapes every <
	return fmt.Appendf(b, `<script>const build = () => fetch("%s", %s).then((r) => r.ok && (document.body.innerHTML = %s)); %s</script>`,
		appendPath(nil, image), options, quoted, onLoad)
}

const apiKey = "lab"

// bodyFor returns the body of the POST that r must be asked for with, or "" if it takes a GET.
func (g *Graph) bodyFor(r Ref) string {
	if r.Class() != Image || !every(g.Built, r.Number()) || !every(g.Posted, r.Number()) {
		return ""
	}
	return fmt.Sprintf(`{"query": "{ image(id: %d) }"}`, r.Number())
}

// locate takes a request that lacks its body or its header for one of another URL.
func (g *Graph) locate(host int, h *head) Ref {
	r := locatePath(host, h.path)
	if body := g.bodyFor(r); h.body != body || body != "" && h.apiKey != apiKey {
		return otherRef(host, h.path)
	}
	return r
}
