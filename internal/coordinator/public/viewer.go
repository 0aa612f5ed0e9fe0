package public

// Pages are rewritten in the reader's browser, by the service worker of ReplayWeb.page. That is under the AGPL, so
// the browser gets it from the operator's --replay-url. It asks us for one capture at a time, so the size of a
// collection costs the reader nothing, and it keeps nothing that a block would have to reach.
//
// The link to cite is a frame with the date and the URL. In that, at the collection's own origin, lies a loader, which
// starts the service worker. In that lies the page. No tenant's name begins with a dot, as the paths at that origin do.

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

const workerPath, loaderPath, capturesPath, rewrittenPath = "/.sw.js", "/.loader/", "/.captures/", "/.w/"

// slugOf names a collection without any character that the viewer might take for something else.
func slugOf(tenant, name string) string {
	return "c" + base64.RawURLEncoding.EncodeToString([]byte(tenant+"/"+name))
}

// namesOf undoes slugOf.
func namesOf(slug string) (tenant, name string) {
	names, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(slug, "c"))
	tenant, name, _ = strings.Cut(string(names), "/")
	return tenant, name
}

// withoutModifier turns the viewer's TIMESTAMPmp_/URL and the like into the end of a link to cite.
func withoutModifier(rest string) string {
	stamp, page, _ := strings.Cut(rest, "/")
	return strings.TrimRight(stamp, "abcdefghijklmnopqrstuvwxyz_") + "/" + page
}

// loaderURL returns nothing if the cluster has no viewer.
func (r *request) loaderURL(in booth) string {
	origin, ok := r.cfg.Origin.replaying(r.replayedAs(in))
	if !ok || r.cfg.ViewerURL == "" {
		return ""
	}
	return origin.String() + loaderPath + slugOf(r.replayedAs(in))
}

// needsOwnSite reports whether a browser must get the frame from the collection's own origin too. Each name
// below localhost is a site of its own, and browsers may deny a service worker to one site in another's frame.
func (r *request) needsOwnSite() bool {
	return r.secret == "" && r.cfg.Origin.isLocal() && r.loaderURL(booth{}) != "" && !r.cfg.Origin.isReplayingAt(r.Host) && r.Header.Get("Sec-Fetch-Dest") == "document"
}

// viewersFile returns the URL of a file of the operator's ReplayWeb.page.
func (r *request) viewersFile(name string) string {
	viewer, _ := url.Parse(r.cfg.ViewerURL) // It was checked.
	viewer.Path, viewer.RawQuery = strings.TrimSuffix(viewer.Path, "index.html"), ""
	return viewer.JoinPath(name).String()
}

// serveWorker answers with the viewer's service worker, after a script of our own.
func (r *request) serveWorker(own string) error {
	script, _ := json.Marshal(r.viewersFile("sw.js"))
	r.reply.Header().Set("Content-Type", "text/javascript")
	_, err := fmt.Fprintf(r.reply, "%simportScripts(%s);\n", own, script)
	return err
}

// serveViewer answers at the origins that replay. Each has one collection, and knows of no other.
func (r *request) serveViewer(target string) error {
	if r.URL.Path == workerPath && r.cfg.ViewerURL != "" {
		return r.serveWorker(static("worker.js"))
	}
	kind, slug, rest := splitPath(target)
	r.tenant, r.name = namesOf(slug)
	if label(r.Host) != labelOf(r.tenant, r.name) {
		return errNoSuchPage
	}
	switch "/" + kind + "/" {
	case loaderPath: // It must lie in our frame, which keeps its cookies apart.
		if r.Header.Get("Sec-Fetch-Dest") == "document" {
			break
		} else if r.tenant == linkTenant { // It clears no cookies, since one of them may have signed its user in.
			r.reply.Header().Set("Content-Security-Policy", "frame-ancestors "+r.cfg.Origin.framing(r.name).String())
			return r.show(http.StatusOK, "loader", fields{"Slug": slug, "Captures": relayedPath + slug + "/", "Home": r.home() + "/"})
		} else if !r.cfg.Origin.isLocal() {
			r.reply.Header().Set("Content-Security-Policy", "frame-ancestors "+r.cfg.Origin.String())
		}
		if !r.URL.Query().Has("apart") && !r.cfg.Origin.isLocal() { // It shares the domain's jar, where another collection's page may have left some.
			r.reply.Header().Set("Clear-Site-Data", `"cookies"`)
		}
		return r.show(http.StatusOK, "loader", fields{"Slug": slug, "Captures": capturesPath + slug + "/", "Home": r.home() + "/"})
	case rewrittenPath: // A link was opened in a new tab, where the browser keeps another service worker.
		r.redirect(http.StatusFound, r.home()+"/"+withoutModifier(rest))
		return nil
	case capturesPath:
		if l, err := parseLink(rest); err == nil && l.view == asServed {
			r.forViewer = true
			return r.serveLink(l)
		}
	}
	return errNoSuchPage
}
