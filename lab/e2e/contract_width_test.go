package e2e

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
)

// TestContractOfWidth is about hosts that many sites embed, and addresses that many hosts share.
func TestContractOfWidth(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"many sites embed a host": manySitesEmbed, "subdomains and links": subdomainsAndLinks,
		"the operator widens": operatorWidens, "one address": oneAddress, "a dead host": manySitesEmbedADeadHost,
	})
}

const (
	briefRest    = 100 * time.Millisecond
	restsBriefly = `"politeness": {"delay_ms": 100}`
)

// embedFonts makes a site whose page has a stylesheet at styles.test, which names some files at fonts.test.
func (web *internet) embedFonts(host string, files int) (seed string) {
	web.site("styles.test", routes{"*": func(w http.ResponseWriter, r *http.Request) {
		respond(200, numbered("a{src:url(http://fonts.test/%d)}", len(r.URL.Path)-1), "Content-Type", "text/css")(w, r)
	}})
	return web.site(host, routes{"/": html(`<link rel="stylesheet" href="http://styles.test/` + strings.Repeat("x", files) + `">`)})
}

func manySitesEmbed(s shell) {
	u := s.up("--workers", "2", "--max-width", "4")
	var jobs []job
	for i := range 12 {
		jobs = append(jobs, u.submit(s.web.embedFonts(fmt.Sprintf("www.site%d.test", i), 2000), restsBriefly))
	}
	connections := func() int { return mostAtOnce(s.web.requests("fonts.test", ""), briefRest) }
	eventually(s.T, "the fonts' host is widened", func() bool { return connections() >= 4 })

	late := u.submit(s.web.embedFonts("late.test", 1), restsBriefly)
	late.finishes("late.test", "/ http://styles.test/x http://fonts.test/1", 0)
	byCrawl := func(host, path string, j job) []hit {
		return slices.DeleteFunc(s.web.requests(host, path), func(h hit) bool { return !strings.HasSuffix(h.agent, j.id) })
	}
	same(s.T, "a later crawl's requests for robots.txt", len(byCrawl("fonts.test", "/robots.txt", late)), 0)
	same(s.T, "one crawl's connections", mostAtOnce(byCrawl("fonts.test", "", jobs[0]), briefRest), 1)
	same(s.T, "all crawls' connections", connections(), 4)
}

// manySitesEmbedADeadHost would take each crawl a turn of its own, and more to probe, if they did not share what they find.
func manySitesEmbedADeadHost(s shell) {
	u := s.up("--workers", "2")
	s.web.site("dead.test", routes{"/robots.txt": raw("")})
	var jobs []job
	for i := range 40 {
		jobs = append(jobs, u.submit(s.web.site(fmt.Sprintf("site%d.test", i), routes{"/": html(`<img src="http://dead.test/logo">`)})))
	}
	for i, j := range jobs {
		j.finishes(fmt.Sprintf("site%d.test", i), "/", 1)
		j.get("").has(s.T, "warnings.0.code", "host_given_up")
	}
	if asked := len(s.web.requests("dead.test", "")); asked >= len(jobs) {
		s.Errorf("the dead host was asked %d times", asked)
	}
}

// subdomainsAndLinks has twelve free subdomains embed a host, and twelve domains link to it.
func subdomainsAndLinks(s shell) {
	u := s.up("--workers", "2")
	s.web.site("victim.test", routes{})
	for i := range 12 {
		u.submit(s.web.site(fmt.Sprintf("s%d.farm.test", i), routes{"/": html(numbered(`<img src="http://victim.test/%d">`, 100))}), restsBriefly)
		u.submit(s.web.site(fmt.Sprintf("site%d.test", i), routes{"/": linksTo(numbered("http://victim.test/%d", 100))}), restsBriefly, `"scope": {"kind": "any"}`)
	}
	eventually(s.T, "every crawl has had some turns", func() bool { return len(s.web.requests("victim.test", "")) > 120 })
	same(s.T, "connections", mostAtOnce(s.web.requests("victim.test", ""), briefRest), 1)
}

func operatorWidens(s shell) {
	u := s.up("--workers", "2")
	isProblem(s.T, u.call(422, "PUT", "/v1/hosts/big.test", `{"delay_ms": 0, "connections": 65}`))
	u.call(200, "PUT", "/v1/hosts/big.test", `{"delay_ms": 0, "connections": 3, "widen": true}`).has(s.T, "widen", true)
	seed := s.web.site("big.test", broad(2000, 0))
	for range 6 {
		u.submit(seed, restsBriefly)
	}
	eventually(s.T, "the host is widened", func() bool { return mostAtOnce(s.web.requests("big.test", ""), briefRest) >= 3 })
	from := len(s.web.requests("big.test", ""))
	eventually(s.T, "time has passed", func() bool { return len(s.web.requests("big.test", "")) > from+60 })
	same(s.T, "connections", mostAtOnce(s.web.requests("big.test", ""), briefRest), 3)
}

// loopbackDNS answers that every name is at 127.0.0.1, and returns its own address.
func loopbackDNS(t *testing.T) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	noError(t, err)
	t.Cleanup(func() { socket.Close() })
	go dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		answer := new(dns.Msg).SetReply(query)
		answer.RecursionAvailable = true
		if q := query.Question[0]; q.Qtype == dns.TypeA {
			answer.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: q.Qtype, Class: q.Qclass}, A: net.IPv4(127, 0, 0, 1)}}
		}
		w.WriteMsg(answer)
	}))
	return socket.LocalAddr().String()
}

// oneAddress crawls thirty sites that DNS puts on one address, and thirty that --connect-to does.
func oneAddress(s shell) {
	u := s.up("--workers", "2", "--max-width", "1", "--resolver", loopbackDNS(s.T), "--allow-net", "127.0.0.0/8")
	_, port, _ := net.SplitHostPort(s.web.Listener.Addr().String())
	crawl := func(suffix string, fields ...string) (hits []hit) {
		var jobs []job
		for i := range 30 {
			host := fmt.Sprint("site", i, suffix)
			s.web.site(host, broad(2, 0))
			jobs = append(jobs, u.submit("http://"+host+":"+port+"/", fields...))
		}
		for i, j := range jobs {
			j.until("finished").has(s.T, "progress.saved", 3)
			hits = append(hits, s.web.requests(fmt.Sprint("site", i, suffix), "")...)
		}
		slices.SortFunc(hits, func(a, b hit) int { return a.start.Compare(b.start) })
		return hits
	}
	same(s.T, "connections to one address", mostAtOnce(crawl(".example", fullRests), time.Second), 8)
	byDefault := crawl(".quick.example")
	same(s.T, "at most 8 connections with short rests", mostAtOnce(byDefault, 30*time.Millisecond) <= 8, true)
	same(s.T, "at most 8 pages in a second", mostAtOnce(withoutRobots(byDefault), time.Second) <= 8, true)
	if exempt := mostAtOnce(crawl(".test", fullRests), time.Second); exempt <= 8 {
		s.Errorf("only %d connections to the address of --connect-to", exempt)
	}
}
