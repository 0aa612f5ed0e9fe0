//go:build linux

package main

// These scripts judge what a crawl finds, where it stops, and what the API says of that.

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
)

func typed(mime, body string) reply {
	return reply{status: 200, headers: "Content-Type: " + mime + "\r\n", body: body}
}

// links has a seed that redirects to another host, where there is one of each kind of link and embed that the documents name.
func (s *scene) links() {
	outside := s.site(func(visit) reply { return reply{} })
	minutes := s.site(func(v visit) reply {
		if isRobots(v.URL) {
			return reply{}
		}
		return typed("application/pdf", "%PDF-1.4\n1 0 obj <</S /URI /URI ("+outside+"/c.pdf)>> endobj\n")
	}) + "/minutes.pdf" // a linked file, whose own link leads nowhere
	var site string
	known := map[string]reply{}
	site = s.site(func(v visit) reply {
		if r, ok := known[v.path]; ok {
			return r
		} else if isRobots(v.URL) {
			return typed("text/plain", "Sitemap: "+site+"/sitemaps.xml\nUser-agent: *\nDisallow: /secret\n")
		}
		return page(v.path)
	})
	seed := s.site(func(v visit) reply {
		if v.path == "/" {
			return redirect(site + "/")
		}
		return reply{}
	}) + "/"
	home := page(`<link rel=next href=/next><link rel=prev href=/prev><link rel=alternate type=application/rss+xml href=/feed.xml>
		<link rel=stylesheet href=/style.css><link rel=icon href=/icon><link rel=preload href=/preload><link rel=manifest href=/app.json>
		<meta property=og:image content=/og><meta name=twitter:image content=/twitter><map><area href=/area></map><a rel=nofollow href=/followed></a>
		<img src=/img srcset="/small 1x, /large 2x" data-src=/lazy><script type=module src=/app.js></script><iframe src=/frame></iframe>
		<video src=/video><source src=/list.m3u8><track src=/track></video><audio src=/audio></audio><object data=/object></object>
		<script>var looksLikeOne = "/never.html"</script>`,
		"/refresh", "/meta-refresh", "/meta-nofollow", "/header-nofollow", "/secret", outside+"/a", outside+"/b", minutes, "ftp://ftp.test/table.csv", "mailto:a@b.test",
		"/w?action=edit", "/post?replytocom=7", "/a/a/a/a/a", "/"+strings.Repeat("x", 2100))
	home.headers += "Link: </header.css>; rel=stylesheet\r\n"
	refresh, nofollow := page("soon"), page(`<img src=/kept2>`, "/never2")
	refresh.headers += "Refresh: 5; url=/refreshed\r\n"
	nofollow.headers += "X-Robots-Tag: nofollow\r\n"
	maps.Copy(known, map[string]reply{
		"/": home, "/refresh": refresh, "/header-nofollow": nofollow,
		"/meta-refresh":  page(`<meta http-equiv=refresh content="0; url=/meta-refreshed">`),
		"/meta-nofollow": page(`<meta name=robots content=nofollow><img src=/kept1>`, "/never1"),
		"/style.css":     typed("text/css", `@import "/imported.css"; p { background: url(/background), image-set("/set" 1x) }`),
		"/app.js":        typed("text/javascript", `import "/a.js"; export * from "/b.js"; import("/c.js"); new URL("/d.png", import.meta.url); f("/never.js")`),
		"/app.json":      typed("application/manifest+json", `{"icons": [{"src": "/app-icon"}]}`),
		"/list.m3u8":     typed("application/vnd.apple.mpegurl", "#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI=\"/key\"\n#EXTINF:4,\n/segment\n"),
		"/feed.xml":      typed("application/rss+xml", `<?xml-stylesheet href="/feed.xsl"?><rss><channel><item><link>`+site+`/item</link><enclosure url="`+site+`/enclosure"/></item></channel></rss>`),
		"/sitemaps.xml":  typed("text/xml", `<sitemapindex><sitemap><loc>`+site+`/sitemap1.xml</loc></sitemap></sitemapindex>`),
		"/sitemap1.xml":  typed("text/xml", `<urlset><url><loc>`+site+`/orphan</loc></url></urlset>`),
	})
	due := []string{seed, minutes}
	for _, path := range slices.AppendSeq(strings.Fields(`/next /prev /icon /preload /og /twitter /area /followed /img /small /large /lazy /frame /video /track /audio /object
		/header.css /refreshed /meta-refreshed /kept1 /kept2 /imported.css /background /set /a.js /b.js /c.js /d.png /app-icon /key /segment /feed.xsl /item /enclosure /orphan`), maps.Keys(known)) {
		due = append(due, site+path)
	}
	id := s.submit(89, spec(fields{"name": "of every kind", "render": "off", "politeness": fields{"delay_ms": 200}}, seed))
	sleep(s.between(0, 6))
	s.handOver(id)
	s.finish(89, id, due...)
	s.check(89, len(s.web.hitsAt(outside+"/")) == 0, "crawl %s went to %s, which its pages only link to", id, outside)
	sleep(pick(s.Rand, 0, s.between(13, 22))) // before, while or after its record moves to the store
	s.described(id, seed, outside)
	s.replayed(id, due)
	s.remove(29, "/v1/crawls/"+id)
}

// described holds what is said of the crawl of links against its site.
func (s *scene) described(id, seed, outside string) {
	var c struct {
		Skips     map[string]int
		SeedSaved bool `json:"seed_saved"`
		Outside   []struct {
			URL   string
			Pages int
		} `json:"outside_hosts"`
	}
	json.Unmarshal(s.want(21, s.api("GET", "/v1/crawls/"+id, nil), 200).data, &c)
	skips := map[string]int{"robots": 1, "out_of_scope": 2, "nofollow": 2, "known_trap": 2, "trap_repeated_segment": 1, "trap_url_length": 1, "unsupported_scheme": 1}
	s.check(104, maps.Equal(c.Skips, skips), "crawl %s has the skips %v, and not %v", id, c.Skips, skips)
	s.check(104, c.SeedSaved, "crawl %s has saved its seed's target, and denies it", id)
	s.check(104, len(c.Outside) == 1 && hostOf(c.Outside[0].URL) == hostOf(outside) && c.Outside[0].Pages == 1, "one page of crawl %s links to %s, and its outside_hosts are %v", id, outside, c.Outside)

	_, info := s.download(id, "")
	if z, err := gzip.NewReader(bytes.NewReader(info)); err == nil {
		z.Multistream(false)
		info, _ = io.ReadAll(z)
	}
	for _, text := range []string{"WARC-Type: warcinfo", "isPartOf: " + id, "operator: " + s.tenant, "description: of every kind", seed} {
		s.check(104, bytes.Contains(info, []byte(text)), "the first record of crawl %s lacks %q", id, text)
	}
}

// replayed reads a crawl through a replay link, which must open nothing else.
func (s *scene) replayed(id string, urls []string) {
	var link struct{ URL string }
	var list struct{ Resources []struct{ Path string } }
	open := func(path string, read func(*exchange)) *exchange {
		x := s.request("GET", path, nil)
		x.bearer, x.Crawl, x.read = "none", id, read
		return s.ask(x)
	}
	json.Unmarshal(s.want(92, s.api("POST", "/v1/crawls/"+id+"/replay-link", nil), 200, 201).data, &link)
	listed := s.want(92, open(link.URL, nil), 200).data
	json.Unmarshal(listed, &list)
	s.check(92, !strings.Contains(link.URL+string(listed), s.tokens[s.tenant]), "the replay link of crawl %s gives the token away", id)
	s.must(92, len(list.Resources) == 1, "the replay link of crawl %s lists %s", id, listed)
	got := s.want(92, open(list.Resources[0].Path, s.readWACZ), 200)
	recs := s.recordsOf(got)
	missing := slices.DeleteFunc(slices.Clone(urls), func(url string) bool {
		return slices.ContainsFunc(recs, func(r *Rec) bool { return r.Type == "response" && r.URL == url })
	})
	s.check(92, got.Flaw == "" && len(missing) == 0, "the replay of crawl %s lacks %v %s", id, few(missing), got.Flaw)
	for _, other := range []string{"", "/activity", "/partitions"} {
		s.want(92, open(strings.Replace(link.URL, "/replay.json", other, 1), nil), 401, 403, 404)
	}
}

// linkLimits stops a crawl by its bytes, by its host's bytes, or by its time. Each page that is saved must be whole.
func (s *scene) linkLimits() {
	const pages, pageBytes = 300, 5000
	site := s.site(func(v visit) reply {
		if strings.HasPrefix(v.path, "/image") {
			return typed("image/png", v.path)
		} else if isRobots(v.URL) {
			return reply{}
		}
		return page(fmt.Sprintf(`<img src="/image%d">%x`, v.number, noise(pageBytes)), numbered("/p", pages)...)
	})
	limit, most := pick(s.Rand, "max_bytes", "max_bytes_per_host", "max_seconds"), 50_000+s.IntN(100_000)
	if limit == "max_seconds" {
		most = 5 + s.IntN(10)
	}
	id := s.submit(70, spec(fields{"limits": fields{limit: most}, "politeness": fields{"delay_ms": 300}}, site+"/p0"))
	sleep(s.between(0, 4))
	s.handOver(id)
	c, saved := s.await(70, id, "finished"), s.pages(id)
	s.check(32, c.Progress.Saved == int64(len(saved)), "crawl %s finished with %+v, and has %d pages", id, c.Progress, len(saved))
	whole := slices.DeleteFunc(numbered("", pages), func(n string) bool { return saved[site+"/p"+n] == nil || saved[site+"/image"+n] == nil })
	s.check(70, len(whole) < pages && len(saved) == 2*len(whole), "crawl %s has %s of %d, and %d pages with their images, in %d records", id, limit, most, len(whole), len(saved))
	reason, warning := limit, "crawl_limit_reached"
	switch limit {
	case "max_bytes_per_host":
		reason, warning = "", "host_limit_reached"
		s.check(70, (len(whole)-1)*pageBytes < most, "crawl %s may pass %d bytes by one page, and has %d of over %d each", id, most, len(whole), pageBytes)
		fallthrough
	case "max_bytes":
		s.check(70, c.Progress.Bytes >= int64(most), "crawl %s has %s of %d, and stopped at %d", id, limit, most, c.Progress.Bytes)
	case "max_seconds":
		s.check(70, c.Finished.Sub(c.Created).Seconds() >= float64(most), "crawl %s may run for %d s, and finished after %v", id, most, c.Finished.Sub(c.Created))
	}
	s.check(70, c.Reason == reason, "crawl %s has reached %s, and gives the reason %q", id, limit, c.Reason)
	left := int(c.Progress.Discovered - c.Progress.Saved)
	s.check(67, c.warnings()[warning] == left && (len(whole) == 0 || left == pages-len(whole)), "crawl %s saved %d of %d pages, has %+v, and warns %v", id, len(whole), pages, c.Progress, c.warnings())
	s.remove(29, "/v1/crawls/"+id)
}

// preview asks what a pattern would take from a suspended crawl's queue, and then excludes it.
func (s *scene) preview() {
	const pages, pattern = 60, `/p\d*[05]$`
	site := s.site(func(v visit) reply {
		if isRobots(v.URL) {
			return reply{}
		}
		return page(v.path, numbered("/p", pages)...)
	})
	id := s.submit(60, spec(fields{"politeness": fields{"delay_ms": 400}}, site+"/p1"))
	path := "/v1/crawls/" + id
	s.must(12, s.until(func() bool { return s.api("GET", path, nil).status().Progress.Saved > 0 }), "crawl %s has saved nothing", id)
	if s.want(28, s.api("POST", path+"/suspend", nil), 200, 409).status().State != "suspended" {
		return // It has finished meanwhile.
	}
	// The last commit of its holder comes after the answer.
	s.must(28, s.until(func() bool {
		x := s.request("GET", path+"/partitions", nil)
		x.read = readParts
		return !slices.ContainsFunc(s.want(21, s.ask(x), 200).Parts, func(p Part) bool { return p.Worker != "" })
	}), "crawl %s is suspended, and still has a holder", id)
	before := s.pages(id)
	var due []string
	var preview struct{ Pending, Examined, Matching int }
	matching := 0
	for i := range pages {
		if url := site + "/p" + strconv.Itoa(i); i%5 != 0 || before[url] != nil {
			due = append(due, url)
		} else {
			matching++
		}
	}
	json.Unmarshal(s.want(60, s.api("POST", path+"/exclusion-preview", fields{"pattern": pattern}), 200).data, &preview)
	s.check(60, preview.Pending == pages-len(before) && preview.Examined == preview.Pending && preview.Matching == matching,
		"crawl %s has %d URLs pending, of which %d match, and its preview says %+v", id, pages-len(before), matching, preview)
	var activity struct{ Entries []struct{ URL string } }
	json.Unmarshal(s.want(60, s.api("GET", path+"/activity", nil), 200).data, &activity)
	s.check(60, len(activity.Entries) > 0 && !slices.ContainsFunc(activity.Entries, func(e struct{ URL string }) bool { return before[e.URL] == nil && !isRobots(e.URL) }),
		"crawl %s has %d pages, and its activity shows %v", id, len(before), activity.Entries)

	s.want(26, s.api("PATCH", path, fields{"scope": fields{"exclude": []string{pattern}}, "politeness": fields{"delay_ms": 50}}), 200)
	s.want(28, s.api("POST", path+"/resume", nil), 200, 409)
	s.finish(26, id, due...)
	s.remove(29, path)
}
