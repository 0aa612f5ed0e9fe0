//go:build linux

package main

// This script holds a tenant's usage and audit trail against what it has done itself.

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

type used struct {
	Pages int64
	Bytes int64 `json:"new_bytes"`
}

// usage sums all months by collection. Its query asks for a busy tenant's, which only the operator may see.
func (s *scene) usage() map[string]used {
	var list struct {
		Usage []struct {
			used
			Tenant, Collection string
		}
	}
	s.want(200, s.api("GET", "/v1/usage?by=collection&tenant="+libraries[0], nil), 200).decode(&list)
	sums := map[string]used{}
	for _, row := range list.Usage {
		s.check(202, row.Tenant == s.tenant, "its usage has a row of %s", row.Tenant)
		sums[row.Collection] = used{sums[row.Collection].Pages + row.Pages, sums[row.Collection].Bytes + row.Bytes}
	}
	return sums
}

// trail returns the tenant's whole audit trail, oldest first. Each line has a row's method, path and subject.
func (s *scene) trail(secret string) (lines []string) {
	for cursor := ""; ; {
		var list struct {
			Events []struct{ Tenant, Method, Path, Subject string }
			Next   string
		}
		x := s.want(201, s.api("GET", "/v1/audit?limit=20&tenant="+libraries[0]+cursor, nil), 200)
		s.check(201, !bytes.Contains(x.data, []byte(secret)), "%v has a secret", &x.Call)
		x.decode(&list)
		for _, e := range list.Events {
			s.check(202, e.Tenant == s.tenant, "its trail has a row of %s", e.Tenant)
			lines = append(lines, e.Method+" "+e.Path+" "+e.Subject)
		}
		if cursor = "&cursor=" + list.Next; list.Next == "" {
			slices.Reverse(lines)
			return lines
		}
	}
}

// accounts saves pages in one collection, moves them to another and deletes them, before or after their records have left the ledger.
func (s *scene) accounts() {
	secret := fmt.Sprintf("secret-%x", s.Uint64())
	earlier, want := s.trail(secret), used{}
	var due []string
	did := func(method, path, subject string) { due = append(due, method+" "+path+" "+subject) }
	home, homePath := s.newCollection(200, "private")
	did("POST", "/v1/collections", "collections/"+home)
	other, otherPath := s.newCollection(200, "private")
	did("POST", "/v1/collections", "collections/"+other)
	judge := func(after string) {
		got := s.usage()
		s.check(200, got[home] == want && got[other] == used{}, "after %s, %s has saved %+v, and has used %+v; %s has used %+v", after, home, want, got[home], other, got[other])
		lines := s.trail(secret)
		s.must(201, len(lines) >= len(earlier) && slices.Equal(lines[:len(earlier)], earlier), "after %s, the trail's first %d rows have changed; it has %d", after, len(earlier), len(lines))
		rows := slices.Sorted(slices.Values(lines[len(earlier):])) // Coordinators' clocks decide their order.
		s.check(201, slices.Equal(rows, slices.Sorted(slices.Values(due))), "after %s, the trail has the new rows %q, and not %q", after, rows, due)
	}

	site := s.site(chain(30))
	urls := numbered(site+"/p", 30)
	submit := s.request("POST", "/v1/crawls", spec(fields{"collection": home, "name": secret, "headers": fields{passwordHeader: secret}}, urls[0]))
	upload := s.request("POST", "/v1/imports?name="+secret+".warc.gz&collection="+home, foreignWARC("2015-03-01", urls[:7]))
	upload.headers = map[string]string{"Content-Type": "application/octet-stream"}
	var ids []string
	for _, x := range []exchange{submit, upload} {
		id := s.want(200, s.create(x), 201).status().ID
		path, _, _ := strings.Cut(x.Path, "?")
		did("POST", path, "crawls/"+id)
		c := s.await(16, id, "finished")
		s.want(22, s.ask(x), 201)
		ids, want = append(ids, id), used{want.Pages + c.Progress.Saved, want.Bytes + c.Progress.Bytes}
		judge("the end of " + id)
	}
	s.check(200, want.Pages == 37, "30 pages were crawled and 7 imported, and %d were saved", want.Pages)
	s.want(201, s.api("POST", "/v1/collections", fields{"name": home}), 409)

	sleep(pick(s.Rand, 0, s.between(13, 22)))
	s.want(172, s.api("PATCH", "/v1/crawls/"+ids[0], fields{"collection": other}), 200)
	did("PATCH", "/v1/crawls/"+ids[0], "crawls/"+ids[0])
	judge("a move")
	for _, doomed := range [][2]string{
		{"/v1/crawls/" + ids[0], "crawls/" + ids[0]}, {"/v1/imports/" + ids[1], "crawls/" + ids[1]}, {homePath, "collections/" + home}, {otherPath, "collections/" + other},
	} {
		s.remove(29, doomed[0])
		did("DELETE", doomed[0], doomed[1])
		sleep(s.between(0, 8))
		judge("the deletion of " + doomed[0])
	}
}
