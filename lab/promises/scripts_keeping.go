//go:build linux

package main

// These scripts judge that what a library has saved, or has brought along, is kept.

import (
	"bytes"
	"crypto/sha1"
	"encoding/base32"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// verify has a crawl's files checked, and returns it once that is over.
func (s *scene) verify(id string) status {
	x := s.want(183, s.api("POST", "/v1/crawls/"+id+"/verify", nil), 200, 202)
	s.must(183, s.until(func() bool {
		if x.status().Fixity.Verifying {
			x = s.want(21, s.api("GET", "/v1/crawls/"+id, nil), 200)
		}
		return !x.status().Fixity.Verifying
	}), "the check of crawl %s does not end", id)
	return x.status()
}

// replica harms a sealed file in the store, in the replica or in both.
func (s *scene) replica() {
	if s.storeKind == "folder" {
		return
	}
	site := s.site(chain(10))
	id := s.submit(21, spec(nil, site+"/p0"))
	s.finish(16, id, numbered(site+"/p", 10)...)
	_, sound := s.download(id, "")
	key := "warc/" + id + "/" + s.sealed(id)
	file := s.store.content(key)
	isTwice := func() bool {
		return bytes.Equal(s.store.content(key), file) && bytes.Equal(s.second.content(key), file)
	}
	s.must(184, file != nil && s.until(isTwice), "%s does not reach the replica", key)
	s.check(183, len(s.verify(id).Warnings) == 0, "crawl %s is sound, and warns after a check", id)
	sleep(pick(s.Rand, 0, s.between(13, 22))) // before, while or after its record moves to the store

	harmed, where := pick(s.Rand, []*store{s.store}, []*store{s.store}, []*store{s.second}, []*store{s.second, s.store}), s.between(0, 1)
	for _, at := range harmed {
		if s.IntN(2) == 0 {
			at.flip(key, where)
		} else {
			at.set(key, nil)
		}
	}
	if s.IntN(2) == 0 {
		s.wantNoWrongByte(id, key, sound)
	}
	if c := s.verify(id); len(harmed) == 2 {
		s.check(183, c.warnings()["damaged"] > 0, "both copies of %s are harmed, and after a check its crawl warns %v", key, c.warnings())
		s.second.set(key, file)
		s.verify(id)
	}
	s.must(184, s.until(isTwice), "%s has one sound copy, and the other is not restored after a check", key)
	s.check(184, s.until(func() bool { return len(s.api("GET", "/v1/crawls/"+id, nil).status().Warnings) == 0 }), "%s is restored, and its crawl still warns", key)
	_, mended := s.download(id, "")
	s.check(184, bytes.Equal(mended, sound), "crawl %s has other bytes since %s was restored", id, key)
	s.remove(29, "/v1/crawls/"+id)
}

// foreignWARC has a page for each URL, whose text is that URL, as another crawler might have saved it on that day.
func foreignWARC(day string, urls []string) (warc []byte) {
	for _, url := range urls {
		sum, id := sha1.Sum([]byte(url)), sha1.Sum([]byte(day+url))
		block := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s", len(url), url)
		warc = append(warc, gzipped(fmt.Appendf(nil, "WARC/1.0\r\nWARC-Type: response\r\nWARC-Record-ID: <urn:uuid:%x-%x-%x-%x-%x>\r\n"+
			"WARC-Target-URI: %s\r\nWARC-Date: %sT12:00:00Z\r\nWARC-Payload-Digest: sha1:%s\r\n"+
			"Content-Type: application/http; msgtype=response\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n",
			id[:4], id[4:6], id[6:8], id[8:10], id[10:16], url, day, base32.StdEncoding.EncodeToString(sum[:]), len(block), block))...)
	}
	return warc
}

// otherArchive serves the files by WASAPI, as 0.warc.gz and so on, and returns the URL of their list.
func (s *scene) otherArchive(files [][]byte) string {
	return s.site(func(v visit) reply {
		var listed []fields
		for i, file := range files {
			name := fmt.Sprint(i, ".warc.gz")
			if v.path == "/"+name {
				return typed("application/gzip", string(file))
			}
			listed = append(listed, fields{"filename": name, "filetype": "warc", "size": len(file),
				"checksums": fields{"sha1": fmt.Sprintf("%x", sha1.Sum(file))}, "locations": []string{"http://" + hostOf(v.URL) + "/" + name}})
		}
		if !strings.HasPrefix(v.path, "/webdata") {
			return reply{}
		}
		return typed("application/json", string(body(fields{"count": len(files), "next": nil, "files": listed})))
	}) + "/webdata"
}

// imports uploads one file, and has three fetched, of which the second is no archive.
func (s *scene) imports() {
	name, path := s.newCollection(185, "public")
	site := s.site(func(visit) reply { return reply{} })
	urls := numbered(site+"/p", 60)
	uploaded, listed := foreignWARC("2015-03-01", urls[:40]), [][]byte{foreignWARC("2016-03-01", urls[20:40]), []byte(noise(3000)), foreignWARC("2017-03-01", urls[40:])}
	judge := func(after string, parts ...[]string) {
		want := map[string]int{}
		for _, u := range slices.Concat(parts...) {
			want[u]++
		}
		got := captures(s.want(185, s.api("GET", path+allBelow(site), nil), 200))
		s.check(185, maps.Equal(got, want), "after %s, %s has the captures %v", after, name, got)
		page := pick(s.Rand, parts[len(parts)-1]...)
		x := s.ask(s.stranger(name, newest(page)))
		s.check(185, x.Status == 200 && string(x.data) == page, "after %s, %s in %s gives %d: %.80q", after, page, name, x.Status, x.data)
	}
	isKept := func(id string, files ...[]byte) {
		for i, file := range files {
			got := s.want(185, s.api("GET", fmt.Sprint("/v1/imports/", id, "/files/", i), nil), 200)
			s.check(185, bytes.Equal(got.data, file), "file %d of the import %s has other bytes than it came with", i, id)
		}
	}

	upload := s.request("POST", "/v1/imports?name=old.warc.gz&collection="+name, uploaded)
	upload.headers = map[string]string{"Content-Type": "application/octet-stream"}
	first := s.want(185, s.create(upload), 201).status().ID
	c := s.await(185, first, "finished")
	s.check(186, len(c.Warnings) == 0, "the import %s is sound, and warns %v", first, c.warnings())
	again := s.want(22, s.ask(upload), 201).status().ID
	s.check(22, again == first, "one key made the imports %s and %s", first, again)
	judge("an upload", urls[:40])

	second := s.want(185, s.create(s.request("POST", "/v1/imports", fields{"wasapi": s.otherArchive(listed), "collection": name})), 201).status().ID
	sleep(s.between(0, 4))
	s.handOver(second)
	c = s.await(185, second, "finished")
	s.check(186, len(c.Warnings) == 1 && c.Warnings[0].Count == 1 && strings.Contains(c.Warnings[0].Example, "1.warc.gz"), "1.warc.gz is broken, and the import %s warns %v", second, c.Warnings)
	judge("a list", urls[:40], urls[20:])
	sleep(pick(s.Rand, 0, 25.0)) // so that garbage is collected
	isKept(first, uploaded)
	isKept(second, listed...)
	s.remove(185, "/v1/imports/"+first)
	judge("the upload's deletion", urls[20:])
	s.check(185, len(s.web.hitsAt(site+"/")) == 0, "an import has asked %s, which is only in its files", site)
}
