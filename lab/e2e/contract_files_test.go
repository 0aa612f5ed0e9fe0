package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestContractOfFiles(t *testing.T) {
	t.Parallel()
	d := deploy(t, program(t), t.TempDir(), newInternet(t), "--workers", "2")
	together(t, d.operator, map[string]func(user){
		"linked files": linkedFiles, "linked files and a seed list": linkedFilesOfAList, "files in scope only": filesInScopeOnly,
		"the limit of linked files": limitOfLinkedFiles, "a file that is a page": fileThatIsAPage, "a retried file": retriedFile, "ftp": ftpLinks,
		"links that have expired": expiredLinks, "pictures in tiles": picturesInTiles, "the files of a watch": filesOfAWatch,
		"files without an ending": filesWithoutAnEnding, "redirects to files": redirectsToFiles, "tiles beyond a limit": tilesBeyondALimit,
	})
}

// linksLeftOut returns the left_out of a crawl's report, by "HOST REASON".
func (j job) linksLeftOut() map[string]int {
	report, rows := j.get("/report"), map[string]int{}
	for i := range report.number("left_out.#") {
		row := "left_out." + strconv.Itoa(i)
		rows[report.text(row+".host")+" "+report.text(row+".reason")] = report.number(row + ".links")
	}
	return rows
}

// siteWithFiles returns a seed, and the URLs that a crawl of it saves by default.
func siteWithFiles(u user, host string) (seed, saved string) {
	store, other := "http://store-of-"+host, "http://other-than-"+host
	file := typed("application/pdf", "%PDF-1.4\n1 0 obj <</S /URI /URI (http://"+host+"/named-in-a-file)>> endobj\n%%EOF\n")
	u.web.site("store-of-"+host, routes{
		"/robots.txt": respond(200, "User-agent: *\nDisallow: /private\nSitemap: http://"+host+"/sitemap.xml"),
		"/moved.pdf":  redirect(other + "/blob"),
		"/back.pdf":   redirect("http://" + host + "/only-by-redirect"),
		"/film.m3u8":  typed("application/x-mpegURL", "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n1.ts\n#EXT-X-ENDLIST\n"),
		"/k3?w=9":     typed("image/png", "small"),
		"/1.ts":       typed("video/mp2t", "piece"),
		"*":           file,
	})
	u.web.site("other-than-"+host, routes{"/blob": file, "/frame": html(`<a href=/advert.pdf></a>`)})
	seed = u.web.site(host, routes{
		"/": html(`<base href="` + store + `"><a href=/a.PDF></a> <a href=/moved.pdf></a> <a href=/back.pdf></a> <a href=/film.m3u8></a> <a href=/private.pdf></a>
			<a href="/get?name=b.docx"></a> <a href=/api/7/download></a> <a download href=/k1></a> <a href=/k2>Minutes (PDF)</a> <a href=/k3><img src="` + store + `/k3?w=9"></a> <a href=/>Download a reader</a>
			<a href=/about>About</a> <a href="` + other + `/share?u=http://x.test/a.pdf"></a> <iframe src="` + other + `/frame"></iframe>`),
		"/only-by-redirect": linksTo("/beyond"),
	})
	saved = "/ /only-by-redirect /beyond " + other + "/blob " + other + "/frame"
	for path := range strings.FieldsSeq("/a.PDF /moved.pdf /back.pdf /film.m3u8 /1.ts /get?name=b.docx /api/7/download /k1 /k2 /k3 /k3?w=9") {
		saved += " " + store + path
	}
	return seed, saved
}

const unrendered = `"render": "off"`

func linkedFiles(u user) {
	const host = "council.test"
	seed, saved := siteWithFiles(u, host)
	j := u.submit(seed, hasty, unrendered)
	j.finishes(host, saved, 1)
	j.get("").has(u.T, "scope.linked_files", "any_host", "limits.max_linked_files", 10000)
	j.warns(map[string]string{"url_blocked": "1 http://store-of-council.test/private.pdf"})
	same(u.T, "left out", j.linksLeftOut(), map[string]int{"store-of-council.test out_of_scope": 2, "other-than-council.test out_of_scope": 2})

	u.submit(seed, hasty, unrendered, `"scope": {"exclude": ["store-of"]}`).finishes(host, "/ http://other-than-council.test/frame", 0)
	single := u.submit(seed, hasty, unrendered, `"scope": {"kind": "page"}`)
	single.finishes(host, "/ http://store-of-council.test/k3?w=9 http://other-than-council.test/frame", 0)
	single.warns(nil)
}

func linkedFilesOfAList(u user) {
	const host = "parish.test"
	seed, saved := siteWithFiles(u, host)
	list := u.call(201, "POST", "/v1/seed-lists", seed, "Content-Type", "text/plain").text("id")
	submit := func(scope string) job {
		return job{u, u.call(201, "POST", "/v1/crawls", `{"seed_list": "`+list+`", "scope": `+scope+`, `+hasty+`, `+unrendered+`}`).text("id")}
	}
	submit(`{}`).finishes(host, saved, 1)
	narrow := submit(`{"linked_files": "in_scope"}`)
	narrow.finishes(host, "/ http://store-of-parish.test/k3?w=9 http://other-than-parish.test/frame", 0)
	same(u.T, "files left out", narrow.linksLeftOut()["store-of-parish.test file_out_of_scope"], 10)
}

func filesInScopeOnly(u user) {
	const host = "narrow.test"
	u.web.site("bucket.test", routes{"*": typed("image/png", "picture")})
	seed := u.web.site(host, routes{"/": linksTo("/a /moves"), "/a": linksTo("http://bucket.test/1.png http://bucket.test/2.png"), "/moves": redirect("http://bucket.test/3.png")})
	narrow := u.submit(seed, hasty, `"scope": {"linked_files": "in_scope"}`)
	narrow.finishes(host, "/ /a /moves http://bucket.test/3.png", 0)
	narrow.warns(map[string]string{"linked_files_left_out": "2 http://narrow.test/a"})
	narrow.get("").has(u.T, "skips.out_of_scope", 2)

	advised := u.submit(seed, hasty, `"scope": {"linked_files": "any_host", "embeds": false}`)
	advised.finishes(host, "/ /a /moves "+numbered("http://bucket.test/%d.png", 3), 0)
	advised.warns(nil)
}

func limitOfLinkedFiles(u user) {
	const host = "many.test"
	u.web.site("shelf.test", routes{"*": typed("application/zip", "PK")})
	files := numbered("http://shelf.test/%d.zip", 5)
	seed := u.web.site(host, routes{"/": linksTo(files + " /again"), "/again": linksTo(files)})
	cut := u.submit(seed, hasty, `"limits": {"max_linked_files": 3}`)
	cut.finishes(host, "/ /again "+numbered("http://shelf.test/%d.zip", 3), 2)
	cut.warns(map[string]string{"linked_files_limit_reached": "2 http://shelf.test/4.zip"})
	same(u.T, "left out", cut.linksLeftOut(), map[string]int{"shelf.test max_linked_files": 2})

	advised := u.submit(seed, hasty, `"limits": {"max_linked_files": 5}`)
	advised.finishes(host, "/ /again "+files, 0)
	advised.warns(nil)
	u.submit(seed, hasty, `"limits": {"max_pages_per_host": 2}`).finishes(host, "/ /again "+numbered("http://shelf.test/%d.zip", 2), 3)
}

func fileThatIsAPage(u user) {
	const preview = "http://previews.test/report.pdf"
	u.web.site("previews.test", routes{"/report.pdf": html(`<img src=/logo><a href=/raw>Get it</a><script src=/app.js></script>`), "/raw": typed("application/pdf", "%PDF-")})
	j := u.submit(u.web.site("shares.test", routes{"/": linksTo(preview)}), hasty)
	j.finishes("shares.test", "/ "+preview, 0)
	j.warns(map[string]string{"linked_file_is_page": "1 " + preview})
	u.submit(preview, hasty, unrendered, `"scope": {"max_depth": 1}`).finishes("previews.test", "/report.pdf /logo /raw /app.js", 0)
}

func retriedFile(u user) {
	var mended atomic.Bool
	u.web.site("banning.test", routes{"/download/1": until(&mended, respond(http.StatusForbidden, ""), html(`<img src=/logo><a href=/2.pdf></a>`))})
	j := u.submit(u.web.site("banned.test", routes{"/": linksTo("http://banning.test/download/1")}), hasty)
	j.until("finished")
	mended.Store(true)
	job{u, u.call(201, "POST", "/v1/crawls/"+j.id+"/retry", "").text("id")}.finishes("banning.test", "/download/1", 0)
}

func ftpLinks(u user) {
	const host = "tables.test"
	seed := u.web.site(host, routes{
		"/":      linksTo("mailto:a@tables.test tel:123 javascript:void(0) whatsapp://send /more"),
		"/more":  linksTo("FTP://user:secret@ftp.tables.test:21/1.csv ftp://ftp.tables.test/2.csv rtsp://films.test/1 /3.csv"),
		"/3.csv": redirect("ftp://ftp.tables.test/3.csv"),
	})
	j := u.submit(seed, hasty)
	j.finishes(host, "/ /more /3.csv", 0)
	j.warns(map[string]string{"unsupported_scheme": "4 http://tables.test/more"})
	same(u.T, "left out", j.linksLeftOut(), map[string]int{"ftp.tables.test unsupported_scheme": 3, "films.test unsupported_scheme": 1})
	u.submit("http://ftp.tables.test/1.csv", hasty).finishes("ftp.tables.test", "/1.csv", 0)
}

// expiredLinks has a site whose links are all stale until it is mended. One of them lies in a playlist, whose own link still worked.
func expiredLinks(u user) {
	var mended atomic.Bool
	stale, fresh := time.Now().Add(-time.Minute).Unix(), time.Now().Add(time.Minute).Unix()
	signed := func(answer func(query string) http.HandlerFunc) http.HandlerFunc {
		return until(&mended, answer(fmt.Sprint("?md5=x&expires=", stale)), answer(fmt.Sprint("?md5=y&expires=", fresh)))
	}
	playlist := signed(func(query string) http.HandlerFunc {
		return typed("application/x-mpegURL", "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n1.ts"+query+"\n#EXT-X-ENDLIST\n")
	})
	u.web.site("signed.test", routes{"*": func(w http.ResponseWriter, r *http.Request) {
		switch isStale := r.URL.Query().Get("md5") == "x"; {
		case isStale && (mended.Load() || r.URL.Path != "/film.m3u8"):
			w.WriteHeader(http.StatusGone)
		case r.URL.Path == "/film.m3u8":
			playlist(w, r)
		}
	}})
	j := u.submit(u.web.site("repository.test", routes{
		"/":       linksTo("/record /moves /cinema /other"),
		"/record": signed(func(query string) http.HandlerFunc { return linksTo("http://signed.test/a.pdf" + query) }),
		"/moves":  signed(func(query string) http.HandlerFunc { return redirect("http://signed.test/b" + query) }),
		"/cinema": signed(func(query string) http.HandlerFunc {
			return html(`<video src="http://signed.test/film.m3u8` + query + `">`)
		}),
	}), hasty, unrendered)
	j.until("finished").has(u.T, "warnings.#", 1, "warnings.0.code", "link_expired", "warnings.0.count", 3)

	mended.Store(true)
	saved := "/record /moves /cinema"
	for name := range strings.FieldsSeq("a.pdf b film.m3u8 1.ts") {
		saved += fmt.Sprintf(" http://signed.test/%s?md5=y&expires=%d", name, fresh)
	}
	retry := job{u, u.call(201, "POST", "/v1/crawls/"+j.id+"/retry", "").text("id")}
	retry.finishes("repository.test", saved, 0)
	retry.warns(nil)
}

func picturesInTiles(u user) {
	const host = "codex.test"
	info := func(name string, side int) http.HandlerFunc {
		return typed("application/ld+json", fmt.Sprintf(`{"@context": "http://iiif.io/api/image/2/context.json", "@id": "http://%s/%s", "width": %d, "height": %[3]d,
			"tiles": [{"width": 100, "scaleFactors": [1, 2]}]}`, host, name, side))
	}
	// The manifest has so many pictures that each may have 20 tiles. The crawl excludes all but one of them.
	canvases := strings.Join(strings.Fields(numbered(`{"service":{"@id":"/leaf%d","profile":"level1"}}`, 10_000)), ",")
	seed := u.web.site(host, routes{
		"/":                html(`<a href=/manifest></a><script>OpenSeadragon({tileSources: ["/map.dzi", "/" + name + "/info.json"]})</script><div data-zoom=/z/ImageProperties.xml>`),
		"/manifest":        typed("application/json", `{"@context": "http://iiif.io/api/presentation/2/context.json", "canvases": [`+canvases+`]}`),
		"/leaf1/info.json": info("leaf1", 500),
		"/map.dzi":         typed("application/octet-stream", `<Image xmlns="http://schemas.microsoft.com/deepzoom/2008" TileSize="254" Format="png"><Size Width="2" Height="2"/></Image>`),

		"/z/ImageProperties.xml": typed("text/xml", `<IMAGE_PROPERTIES WIDTH="9" HEIGHT="9" NUMTILES="1" TILESIZE="256"/>`),
	})
	tiles := func(scale int) (urls string) {
		for x := 0; x < 500; x += 100 * scale {
			for y := 0; y < 500; y += 100 * scale {
				w := min(100*scale, 500-x)
				urls += fmt.Sprintf(" /leaf1/%d,%d,%d,%d/%d,/0/default.jpg", x, y, w, min(100*scale, 500-y), w/scale)
			}
		}
		return urls
	}
	j := u.submit(seed, hasty, unrendered, `"scope": {"exclude": ["/leaf(1\\d|[2-9])"]}`)
	j.finishes(host, "/ /manifest /map.dzi /map_files/0/0_0.png /map_files/1/0_0.png /z/ImageProperties.xml /z/TileGroup0/0-0-0.jpg /leaf1/info.json"+tiles(2), 0)
	j.warns(map[string]string{"tiles_left_out": "1 http://codex.test/leaf1/info.json"})

	advised := u.submit(seed+"leaf1/info.json", hasty)
	advised.finishes(host, "/leaf1/info.json"+tiles(2)+tiles(1), 0)
	advised.warns(nil)
}

// filesOfAWatch follows the advice of linked_files_left_out in a crawl that takes only what its collection lacks.
func filesOfAWatch(u user) {
	const file = "http://attic.test/1.pdf"
	u.call(201, "POST", "/v1/collections", `{"name": "files"}`)
	seed := u.web.site("watched.test", routes{"/": linksTo("/old"), "/old": linksTo(file)})
	for _, setting := range []string{"in_scope", "any_host", "any_host"} {
		u.submit(seed, hasty, `"collection": "files", "only_new": {}, "scope": {"linked_files": "`+setting+`"}`).until("finished")
	}
	same(u.T, "requests for the file", len(u.web.requests("attic.test", "/1.pdf")), 1)
}

func filesWithoutAnEnding(u user) {
	const host, store = "folder.test", "http://keeper.test"
	const id, preview = store + "/9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d", store + "/file/d/1m8/view"
	signed := fmt.Sprint(store, "/o/1?token=x&exp=", time.Now().Add(time.Hour).Unix())
	u.web.site("keeper.test", routes{"/file/d/1m8/view": html("<p>A preview"), "*": typed("image/png", "picture")})
	seed := u.web.site(host, routes{
		"/part/":     html(`<a href=/get/1 download></a> <a href=/about>About</a> <a href=feed></a> <a href="` + signed + `"></a> <a href=` + id + `></a> <a href=` + preview + `></a>`),
		"/part/feed": typed("application/rss+xml", `<rss><itunes:image href="`+store+`/art"/><link>`+store+`/home</link></rss>`),
	})
	j := u.submit(seed+"part/", hasty, unrendered, `"scope": {"kind": "prefix"}`)
	j.finishes(host, "/part/ /part/feed /get/1 "+store+"/art "+id+" "+signed+" "+preview, 0)
	j.get("").has(u.T, "warnings.0.code", "linked_file_is_page", "warnings.0.example", preview)
}

func redirectsToFiles(u user) {
	const host = "handout.test"
	u.web.site("depot.test", routes{"*": typed("application/zip", "PK")})
	seed := u.web.site(host, routes{"/": linksTo("/1 /2"), "/1": redirect("http://depot.test/1.zip"), "/2": redirect("http://depot.test/2.zip")})
	cut := u.submit(seed, hasty, `"limits": {"max_linked_files": 1}`)
	cut.until("finished").has(u.T, "progress.saved", 4, "warnings.#", 1, "warnings.0.code", "linked_files_limit_reached", "warnings.0.count", 1)
	u.submit(seed, hasty, `"limits": {"max_linked_files": 2}`).finishes(host, "/ /1 /2 "+numbered("http://depot.test/%d.zip", 2), 0)
}

func tilesBeyondALimit(u user) {
	const host = "atlas.test"
	seed := u.web.site(host, routes{
		"/":        html(`<div data-zoom=/map.dzi>` + numbered("%d", 20_000)),
		"/map.dzi": typed("text/xml", `<Image TileSize="254" Format="png"><Size Width="2" Height="2"/></Image>`),
	})
	cut := u.submit(seed, hasty, unrendered, `"limits": {"max_bytes": 10000}`)
	cut.until("finished").has(u.T, "progress.saved", 2, "progress.failed", 2, "reason", "max_bytes")
	cut.warns(map[string]string{"tiles_limit_reached": "2 http://atlas.test/map_files/0/0_0.png"})
	u.submit(seed, hasty, unrendered, `"limits": {"max_bytes": 1000000}`).finishes(host, "/ /map.dzi /map_files/0/0_0.png /map_files/1/0_0.png", 0)
}
