package public

// The dashboard shows a single crawl in ReplayWeb.page itself. That keeps each link that it has opened in its origin's storage,
// and runs archived scripts at that origin. At the viewer's own address, one crawl's scripts would so get the links of all others.
//
// So /.view/NAME/ has the viewer at an origin that belongs to that name alone. The dashboard makes up a name for each link.

import "net/http"

// viewTenant stands in such a path where a tenant's name would.
const viewTenant = ".view"

func (r *request) serveCrawlViewer(name, rest string) error {
	own, ok := r.cfg.Origin.replaying(viewTenant, name)
	switch {
	case !ok || name == "" || r.cfg.ViewerURL == "":
		return errNoSuchPage
	case label(r.Host) != label(own.host): // At another's origin, it could be told to open an archive whose scripts read that one's.
		r.redirect(http.StatusFound, own.URL(viewTenant, name)+"/"+rest)
		return nil
	case r.URL.Path == pathOf(viewTenant, name)+"/sw.js":
		return r.serveWorker("")
	case r.URL.Path != pathOf(viewTenant, name)+"/":
		return errNoSuchPage
	}
	r.reply.Header().Set("Content-Type", "text/html; charset=utf-8")
	r.reply.Header().Set("Referrer-Policy", "same-origin")
	r.reply.Header().Set("Origin-Agent-Cluster", "?1")
	return templates.ExecuteTemplate(r.reply, "viewer", r.viewersFile("ui.js"))
}
