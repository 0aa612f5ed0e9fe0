//go:build linux

package main

import (
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// records leaves out warcinfo, which belongs to a file and not to the crawl.
func (j *judge) records(call *Call) (recs []*Rec) {
	for _, run := range call.Recs {
		for id := run[0]; id <= run[1]; id++ {
			if rec := j.Recs[id]; rec != nil && rec.Type != "warcinfo" {
				recs = append(recs, rec)
			}
		}
	}
	return recs
}

func pagesOf(recs []*Rec) []*Rec {
	return slices.DeleteFunc(slices.Clone(recs), func(r *Rec) bool { return r.Type != "response" || isRobots(r.URL) })
}

// links are the URLs in scope that a saved page adds to the frontier.
func (c *life) links(url string) (urls []string) {
	site, name, i := split(url)
	if _, refs := c.resource(name, i); site == c.Site {
		for _, r := range refs {
			if r.inScope {
				urls = append(urls, r.url)
			}
		}
	}
	return urls
}

// scope is every URL that a finite crawl can find.
func (c *life) scope() map[string]bool {
	found := map[string]bool{c.seed(): true}
	for queue := []string{c.seed()}; len(queue) > 0; queue = queue[1:] {
		for _, url := range c.links(queue[0]) {
			if !found[url] {
				found[url], queue = true, append(queue, url)
			}
		}
	}
	return found
}

// excludedLater reports whether a PATCH of this crawl may have excluded the URL.
func (c *life) excludedLater(url string) bool {
	_, name, i := split(url)
	return len(c.writes["exclude"]) > 1 && (name == "late" || c.Pages == endless && i%1000 != 0)
}

// An archive is a crawl's last whole download.
type archive struct {
	*Call
	recs, pages []*Rec
	// growing says that the crawl had one partition, and that every download began with the records of the earlier ones.
	// Then saved = n means the first n pages, which tells when each was committed.
	growing bool
	// seen is when a client first knew each page to be saved.
	seen map[string]float64
}

func (j *judge) judgeArchive(c *life) {
	var outputs []*Call
	a := &archive{growing: true, seen: map[string]float64{}}
	for _, call := range c.calls {
		if slices.Contains([]string{"warc", "resumed", "wacz", "cdxj", "log", "report"}, call.Op) && call.Status/100 == 2 {
			outputs = append(outputs, call)
		}
		if call.Op == "warc" && call.ok() && call.Flaw == "" && (a.Call == nil || call.T0 > a.T0) {
			a.Call = call
		}
	}
	if c.doomed == never && j.phases["end"] > 0 {
		j.check(30, a.Call != nil && a.T0 > j.phases["audit"], "%v could not be downloaded after the faults", c)
	}
	if a.Call == nil {
		return
	}
	a.recs = j.records(a.Call)
	a.pages = pagesOf(a.recs)
	j.judgeDownloads(c, a, outputs)
	j.judgeRecords(c, a)
	j.judgeFencing(c, a, outputs)
	j.judgeProgress(c, a)
	j.judgeSealed(c, a)
	if c.end.State == "finished" && c.endedAt < a.T0 && (c.doomed == never || j.current(a.Call)) {
		j.judgeComplete(c, a)
	}
}

func (j *judge) judgeDownloads(c *life, a *archive, outputs []*Call) {
	had := map[string]*Rec{}
	offsets := map[Line]bool{}
	for _, page := range a.pages {
		offsets[Line{page.URL, page.Offset}] = true
	}
	inOrder(outputs, itself, func(call *Call) {
		for _, rec := range j.records(call) {
			had[rec.Hash] = rec
		}
	}, func(call *Call) {
		recs := j.records(call)
		pages := pagesOf(recs)
		urls := map[string]bool{}
		for _, page := range pages {
			j.check(1, !urls[page.URL], "%v: %v has %s twice", c, call, page.URL)
			if urls[page.URL] = true; a.seen[page.URL] == 0 || call.T1 < a.seen[page.URL] {
				a.seen[page.URL] = call.T1
			}
		}
		for i, rec := range recs[:min(len(recs), len(a.recs))] {
			a.growing = a.growing && rec.Hash == a.recs[i].Hash
		}
		if !call.Whole || call.Flaw != "" || call.Op == "resumed" {
			return
		}
		var most read
		for _, r := range c.reads {
			if r.T1 < call.T0 && r.Saved > most.Saved {
				most = r
			}
		}
		n := int64(len(pages) + len(call.Lines) + call.Value)
		j.check(map[bool]int{true: 30, false: 46}[call.Op == "warc"], n >= most.Saved, "%v had %d saved in %v, but %v has %d pages", c, most.Saved, most.Call, call, n)
		if call.Op == "warc" || call.Op == "wacz" {
			missing := maps.Clone(had)
			for _, rec := range recs {
				delete(missing, rec.Hash)
			}
			example := &Rec{}
			for _, example = range missing {
				break
			}
			j.check(30, len(missing) == 0, "%v: %v lacks %d records of earlier downloads, such as the %s of %s", c, call, len(missing), example.Type, example.URL)
			j.check(1, len(pagesOf(slices.Collect(maps.Values(missing)))) == 0, "%v: %v lacks pages that had been saved and downloaded", c, call)
		} else if call.T1 < a.T0 {
			unused := maps.Clone(offsets)
			wrong := slices.IndexFunc(call.Lines, func(l Line) bool { defer delete(unused, l); return !unused[l] })
			j.check(46, wrong < 0 && int(n) <= len(a.pages), "%v: %v has %d pages of the WARC's %d, and line %d names none of them", c, call, n, len(a.pages), wrong)
		}
	})
}

func (j *judge) judgeRecords(c *life, a *archive) {
	requests := map[string]int{}
	for _, rec := range a.recs {
		j.check(17, rec.Flaw == "", "%v: the %s of %s: %s", c, rec.Type, rec.URL, rec.Flaw)
		if hit := j.nonces[rec.Nonce]; rec.Type == "response" {
			j.check(17, hit != nil && !hit.Head && hit.Crawl == c.id && hit.URL == rec.URL && hit.Sum == rec.Sum, "%v: the record of %s, with nonce %d, is not what the site sent it: %v", c, rec.URL, rec.Nonce, hit)
		} else if rec.Type == "request" {
			requests[rec.URL]++
		}
	}
	for _, page := range a.pages {
		j.check(32, requests[page.URL] == 1, "%v: %s has %d request records", c, page.URL, requests[page.URL])
		_, name, i := split(page.URL)
		status, _ := c.resource(name, i)
		j.check(16, page.Status == status, "%v: %s is archived as %d, and is %d when the site is well", c, page.URL, page.Status, status)
	}
}

func lease(rec *Rec) (partition string, token int64) {
	at := strings.LastIndex(rec.Lease, "/")
	token, _ = strconv.ParseInt(rec.Lease[at+1:], 10, 64)
	return rec.Lease[:max(at, 0)], token
}

func (j *judge) judgeFencing(c *life, a *archive, outputs []*Call) {
	polls := slices.DeleteFunc(slices.Clone(c.calls), func(call *Call) bool { return call.Parts == nil })
	highest, holders := map[string]int64{}, map[Part]string{}
	inOrder(polls, itself, func(call *Call) {
		for _, p := range call.Parts {
			highest[p.ID] = max(highest[p.ID], p.Token)
		}
	}, func(call *Call) {
		for _, p := range call.Parts {
			j.check(4, p.Token >= highest[p.ID], "%v: the token was %d, and is %d in %v", c, highest[p.ID], p.Token, call)
			if key := (Part{ID: p.ID, Token: p.Token}); p.Worker != "" {
				j.check(4, holders[key] == "" || holders[key] == p.Worker, "%v: token %d was %s's, and is %s's in %v", c, p.Token, holders[key], p.Worker, call)
				holders[key] = p.Worker
			}
		}
	})
	last, latest := map[Part]int{}, map[string]int64{} // each lease's last page; each partition's latest token
	for i, page := range a.pages {
		partition, token := lease(page)
		j.check(5, token > 0 && token >= latest[partition], "%v: %s was committed under %q, after a page under token %d", c, page.URL, page.Lease, latest[partition])
		last[Part{ID: partition, Token: token}], latest[partition] = i, max(latest[partition], token)
	}
	a.growing = a.growing && len(latest) <= 1
	replaced := map[Part]float64{}
	for held, i := range last {
		replaced[held] = never
		for _, call := range polls {
			if slices.ContainsFunc(call.Parts, func(p Part) bool { return p.ID == held.ID && p.Token > held.Token }) {
				replaced[held] = min(replaced[held], call.T1)
			}
		}
		for _, r := range c.reads {
			if a.growing && r.T0 > replaced[held] && (r.Saved > int64(i) || j.current(r.Call)) {
				j.check(5, r.Saved > int64(i), "%v: token %d was replaced by %.3f, and %v had %d saved, but page %d was committed under it", c, held.Token, replaced[held], r.Call, r.Saved, i+1)
			}
		}
		for _, call := range outputs {
			if call.Op == "warc" && call.Whole && call.T0 > replaced[held] && j.current(call) {
				has := slices.ContainsFunc(j.records(call), func(r *Rec) bool { return r.Hash == a.pages[i].Hash })
				j.check(5, has, "%v: token %d was replaced by %.3f, but %s was committed under it after %v", c, held.Token, replaced[held], a.pages[i].URL, call)
			}
		}
	}
	for _, page := range a.pages {
		partition, token := lease(page)
		if hit, at := j.nonces[page.Nonce], replaced[Part{ID: partition, Token: token}]; hit != nil && at != never {
			j.check(5, hit.T1 < at, "%v: token %d was replaced by %.3f, but %v was committed under it", c, token, at, hit)
		}
	}
}

// judgeProgress holds each count against the pages that were in the end committed, and those against the sites' log.
func (j *judge) judgeProgress(c *life, a *archive) {
	found := map[string]bool{c.seed(): true}
	discovered, sent := []int64{1}, []float64(nil) // after so many pages; when the site sent each
	for _, page := range a.pages {
		for _, url := range c.links(page.URL) {
			found[url] = true
		}
		discovered = append(discovered, int64(len(found)))
		if hit := j.nonces[page.Nonce]; hit != nil {
			sent = append(sent, hit.T1)
		}
	}
	for _, page := range a.pages {
		j.check(1, found[page.URL], "%v: %s is saved, but no page that leads to it is", c, page.URL)
	}
	for i := 1; i < len(sent) && a.growing; i++ {
		sent[i] = max(sent[i], sent[i-1])
	}
	slices.Sort(sent)
	known := 0
	for _, r := range sortedBy(c.reads, func(r read) float64 { return r.T1 }) {
		if r.T1 > a.T0 || !j.check(11, r.Saved <= int64(sort.SearchFloat64s(sent, r.T1)), "%v had %d saved in %v, but the archive has only %d pages from before then",
			c, r.Saved, r.Call, sort.SearchFloat64s(sent, r.T1)) {
			continue
		}
		most := discovered[len(a.pages)]
		if a.growing {
			most = discovered[r.Saved]
			for ; known < int(r.Saved); known++ {
				a.seen[a.pages[known].URL] = min(a.seen[a.pages[known].URL], r.T1)
			}
		}
		j.check(11, r.Discovered <= most, "%v had %d discovered in %v, but its %d saved pages name only %d", c, r.Discovered, r.Call, r.Saved, most)
		if r.State == "paused" && r.Reason == "max_frontier" && a.growing && j.current(r.Call) {
			j.check(34, r.Discovered == most, "%v is paused with %d discovered in %v, but its %d saved pages name %d", c, r.Discovered, r.Call, r.Saved, most)
		}
	}
	for _, hit := range c.hits {
		if seen, saved := a.seen[hit.URL]; saved && !hit.Head {
			j.check(3, hit.T0 < seen || j.late(hit), "%v fetched %v, which was known to be saved at %.3f", c, hit, seen)
		}
	}
}

func (j *judge) judgeComplete(c *life, a *archive) {
	saved, failed := map[string]bool{}, map[string]string{}
	for _, rec := range a.recs {
		if rec.Type == "metadata" && rec.Lease != "" && !isRobots(rec.URL) {
			failed[rec.URL] = rec.Lease
		}
	}
	due := map[string]bool{c.seed(): true}
	for _, page := range a.pages {
		saved[page.URL] = true
		for _, url := range c.links(page.URL) {
			due[url] = true
		}
	}
	end := c.end
	j.check(32, end.Saved == int64(len(a.pages)), "%v finished with %d saved, and its archive has %d", c, end.Saved, len(a.pages))
	if most, _ := strconv.ParseInt(end.Fields["pages"], 10, 64); most > 0 {
		exact := end.Saved == most
		j.check(33, exact && (end.Reason == "max_pages" || end.Discovered == end.Saved+end.Failed) || end.Saved < most && end.Reason == "",
			"%v has a max_pages of %d, and finished for %q with %d", c, most, end.Reason, end.Saved)
		if exact {
			return
		}
	}
	j.check(32, end.Discovered == end.Saved+end.Failed, "%v finished with %d discovered, %d saved and %d failed", c, end.Discovered, end.Saved, end.Failed)
	if len(c.writes["exclude"]) == 1 {
		j.check(2, end.Discovered == int64(len(due)), "%v finished with %d discovered, but its pages name %d", c, end.Discovered, len(due))
		j.check(32, end.Failed == int64(len(failed)), "%v finished with %d failed, and has a record of %d", c, end.Failed, len(failed))
	}
	for url := range due {
		why, givenUp := failed[url]
		if !c.excludedLater(url) && j.check(2, saved[url] || givenUp, "%v finished without %s, which a saved page names", c, url) && !strings.Contains(url, "/secret") {
			j.check(16, saved[url], "%v gave up %s (%s), which its site serves", c, url, why)
		}
	}
}

func (j *judge) judgeSealed(c *life, a *archive) {
	var listing *Call
	files := map[string]*Call{}
	for _, call := range c.calls {
		if call.Op == "wasapi" && call.ok() {
			listing = call
		} else if call.Op == "sealed" && call.ok() {
			files[call.Path] = call
			j.check(47, call.Got == call.Want, "%v: %s has the SHA-1 and size %s, and is listed with %s", c, call.Path, call.Got, call.Want)
		}
	}
	if listing == nil || !listing.Last || c.doomed != never || listing.T0 < c.endedAt+35 {
		return
	}
	balance := map[string]int{}
	for _, rec := range a.recs {
		balance[rec.Hash]++
	}
	for _, file := range listing.Files {
		if !j.check(47, files[file.Path] != nil, "%v: %s is listed, but cannot be downloaded", c, file.Name) {
			return
		}
		for _, rec := range j.records(files[file.Path]) {
			balance[rec.Hash]--
		}
	}
	maps.DeleteFunc(balance, func(_ string, n int) bool { return n == 0 })
	j.check(47, len(balance) == 0, "%v had ended by %.1f, but in %v its %d files and its WARC differ in %d records of %d", c, c.endedAt, listing, len(listing.Files), len(balance), len(a.recs))
}
