//go:build linux

package main

import (
	"crypto/sha1"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// A run is the cluster, its world and its clients.
type run struct {
	*cluster
	web    *web
	store  *store
	second *store            // the replica
	tokens map[string]string // fixed once the tenants are made

	numbers, sites atomic.Int64
	closing, over  atomic.Bool // no new crawls or orders; no more calls
	living         sync.WaitGroup

	mu      sync.Mutex
	crawls  map[string]*crawl
	recs    map[recKey]int
	lastRec map[string]int
	parsed  map[int]*Rec

	gateways   []*gateway
	hookKeys   sync.Map // tenant to its webhook's key
	scenes     sync.Map // those that are being played
	playing    sync.WaitGroup
	stormBegun atomic.Bool
	calmAgain  atomic.Pointer[float64] // when the storm ended
}

// A crawl is what the clients know of one.
type crawl struct {
	*Plan
	id             string
	ended, deleted atomic.Bool
	latest         atomic.Pointer[View]
}

func newRun(c *cluster) *run {
	r := &run{cluster: c, web: &web{history: c.history}, store: &store{history: c.history, objects: map[string]object{}},
		tokens: map[string]string{"operator": secret}, crawls: map[string]*crawl{}, recs: map[recKey]int{}, lastRec: map[string]int{}, parsed: map[int]*Rec{}}
	r.web.receive, r.second = r.receive, &store{history: c.history, objects: map[string]object{}}
	return r
}

var libraries = []string{"lib0", "lib1", "lib2", "lib3"}

func (r *run) random(stream uint64) lane { return lane{r, rand.New(rand.NewPCG(r.seed, stream))} }

func (r *run) play() error {
	if err := r.startAll(); err != nil {
		return err
	}
	for deadline := now() + 60; len(r.clusterNow().Workers) < r.workerCount || !r.healthy(); sleep(0.3) {
		if now() > deadline {
			return errors.New("the cluster did not come up")
		}
	}
	if err := r.makeTenants(); err != nil {
		return err
	}
	if r.has("webhooks") {
		if err := r.makeWebhooks(); err != nil {
			return err
		}
	}
	r.history.note("phase", "calm")
	r.startScenes()
	first := r.random(10)
	for i := range 5 {
		r.launch(r.newPlan(first.Rand, "endless", "giant"+strconv.Itoa(i)))
	}
	for i := 0; i < 20 && r.has("heavy-tenant"); i++ {
		r.launch(r.newPlan(first.Rand, "endless", "heavy"))
	}
	if r.has("slow-giant") {
		r.launch(r.newPlan(first.Rand, "endless", "slow"))
	}
	for i, client := range []func(lane){lane.submitSmall, lane.submitNarrow, lane.submitLong, lane.list, lane.list, lane.trespass, lane.changeTenant} {
		go client(r.random(uint64(20 + i)))
	}
	sleep(r.calm)
	if r.stormy > 0 {
		r.history.note("phase", "storm")
		r.stormBegun.Store(true)
		go r.random(30).burst(r.stormy)
		r.storm(now() + r.stormy)
	}
	r.history.note("phase", "drain")
	r.closing.Store(true)
	calm := now()
	r.calmAgain.Store(&calm)
	r.drain()
	r.awaitScenes()
	r.history.note("phase", "audit")
	r.audit()
	r.history.note("phase", "end")
	r.over.Store(true)
	return nil
}

type clusterJSON struct {
	Leader  string
	Workers []struct{ Name string }
}

func (r *run) clusterNow() (answer clusterJSON) {
	for _, at := range rand.Perm(3) {
		if r.send(exchange{Call: Call{Op: "cluster", As: "operator", At: at, Path: "/v1/cluster"}, seconds: 1, read: func(x *exchange) {
			x.decode(&answer)
			x.Value = len(answer.Workers)
		}}).ok() {
			break
		}
	}
	return answer
}

func (r *run) leader() *node {
	name := r.clusterNow().Leader
	if i := slices.IndexFunc(r.coordinators, func(n *node) bool { return n.name == name }); i >= 0 {
		return r.coordinators[i]
	}
	return nil
}

func (r *run) healthy() bool {
	return !slices.ContainsFunc([]int{0, 1, 2}, func(at int) bool {
		return !r.send(exchange{Call: Call{Op: "health", At: at, Path: "/healthz"}, bearer: "none", seconds: 1}).ok()
	})
}

func (r *run) makeTenants() error {
	setup := &Setup{Seed: r.seed, Workers: r.workerCount, Slots: r.slots, MaxRunning: maxRunning, MemoryM: memoryM, With: r.with, Tenants: map[string]Limits{},
		CoordinatorIPs: ips(r.coordinators...), WorkerIPs: ips(r.workers...)}
	names, own := append([]string{"giant0", "giant1", "giant2", "giant3", "giant4", "narrow", "heavy", "slow", "changing", stranger}, libraries...), map[string]fields{}
	for _, s := range scripts {
		if r.has(s.name) {
			names, own[s.name] = append(names, s.name), s.limits
		}
	}
	for _, name := range names {
		limits := Limits{Running: 1000, Queued: 1000, TotalWeight: 1000}
		if name == "narrow" {
			limits.Running, limits.Queued = 2, 3
		}
		request := map[string]any{"name": name, "max_running": limits.Running, "max_queued": limits.Queued, "total_weight": limits.TotalWeight}
		if name == "heavy" { // a new tenant as it comes
			request, limits = map[string]any{"name": name}, Limits{TotalWeight: 10}
		}
		maps.Copy(request, own[name])
		var answer struct{ Token string }
		for range 2 { // the second time without the field that older code does not know
			x := r.insist(exchange{Call: Call{Op: "tenant", As: "operator", Method: "POST", Path: "/v1/tenants", Body: body(request)}, seconds: 20}, false)
			if delete(request, "total_weight"); x.ok() && x.decode(&answer) {
				break
			}
		}
		if answer.Token == "" {
			return errors.New("cannot make the tenant " + name)
		}
		r.tokens[name], setup.Tenants[name] = answer.Token, limits
	}
	r.history.add(Event{Setup: setup})
	if !r.insist(exchange{Call: Call{Op: "tenant", As: "operator", Method: "PUT", Path: "/v1/hosts/" + guardedHost,
		Body: body(map[string]int{"connections": 1, "delay_ms": guardedRestMs})}}, false).ok() {
		return errors.New("cannot set a host's politeness")
	}
	return nil
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (r *run) newPlan(random *rand.Rand, kind, tenant string) *Plan {
	p := &Plan{Site: int(r.sites.Add(1)), Kind: kind, Tenant: tenant, Keyed: random.IntN(4) > 0, Pages: 3 + random.IntN(45), Fan: 2 + random.IntN(4), Hosts: 1,
		LatencyMs: pick(random, 5, 30, 80), Rich: true, Cross: true, Weight: pick(random, 1, 1, 2, 5), DelayMs: pick(random, 0, 50, 150, 300), Conns: pick(random, 1, 1, 2, 4),
		MaxDepth: 1000, Include: random.IntN(2) == 0, Exclude: random.IntN(2) == 0}
	switch kind {
	case "narrow":
		p.Pages, p.DelayMs, p.Conns = 5+random.IntN(15), 200, 1
	case "shallow":
		p.Pages, p.Cross, p.MaxDepth = 200, false, 1+random.IntN(2)
	case "capped":
		p.Pages, p.Hosts, p.MaxPages = 2000, pick(random, 1, 12), 1+random.IntN(120)
	case "bounded":
		p.Pages, p.Fan, p.Hosts, p.MaxFrontier = 120, 8, 3, 20
	case "shared":
		p.Pages, p.LatencyMs, p.Rich, p.Shared, p.Conns, p.DelayMs = 3+random.IntN(20), 20, false, "common0.test", 1, 80
		if random.IntN(2) == 0 {
			p.Shared, p.Conns, p.DelayMs = "common1.test", pick(random, 1, 2), pick(random, 60, 200)
			p.RetryAfter = pick(random, 0, 0, 0, 0, 0, 5)
		} else if random.IntN(2) == 0 {
			p.Shared, p.Conns, p.DelayMs = guardedHost, 4, 0
		}
	case "slowed":
		p.Pages, p.Rich, p.Conns, p.CrawlDelay = 8, false, 1, 1
	case "busy":
		p.Pages, p.Conns, p.DelayMs, p.RetryAfter = 30, 2, 150, 5
	case "third-party":
		p.Pages, p.Rich, p.Conns, p.DelayMs, p.ThirdParty = 3, false, 1, 1000, true
	case "outage":
		p.Pages, p.Rich, p.Conns, p.DelayMs, p.Keyed = 100, false, 1, 100, true
	case "ordered": // three clients give it orders at once
		p.Pages, p.Hosts, p.LatencyMs, p.Conns, p.DelayMs, p.Keyed = 500, pick(random, 1, 4), 40, 1, 200, true
		p.Pages = p.Pages * p.Hosts / 2
	case "wide": // owed more than a worker has, so that others must help
		p.Pages, p.Hosts, p.LatencyMs, p.Conns, p.DelayMs, p.Weight, p.Keyed = 1200, 30, 400, 2, pick(random, 0, 100), 6, true
		p.MaxPages = pick(random, 0, 0, 700+random.IntN(300))
	case "endless":
		p.Pages, p.Hosts, p.Rich, p.Cross, p.Conns, p.DelayMs, p.Keyed, p.Include, p.Exclude = endless, 64, false, false, 4, 0, true, false, false
		switch tenant {
		case "giant0":
			p.Weight, p.LatencyMs, p.Fan = 1, 300, 40
		case "giant1":
			p.Weight, p.LatencyMs, p.Fan = 2, 1200, 3
		case "giant2":
			p.Weight, p.LatencyMs, p.Fan = 4, 700, 8
		case "giant3":
			p.Weight, p.LatencyMs, p.Fan, p.MaxSlots = 5, 500, 5, 10
		case "giant4": // its politeness bounds its demand
			p.Weight, p.LatencyMs, p.Fan, p.Hosts, p.Conns, p.DelayMs = 3, 400, 7, 8, 1, 400
		case "slow": // it would keep every slot that it once got
			p.Weight, p.LatencyMs, p.Fan, p.QuickPages = 1, 25_000, 400, 1
		default:
			p.Weight, p.LatencyMs, p.Fan = 10, 800, 5
		}
	}
	p.Keyed = p.Keyed || p.Shared == "" // only a client whose start is not judged may ignore the documents' advice
	return p
}

func (l lane) submitSmall() {
	for embedders := 0; !l.closing.Load(); sleep(l.ExpFloat64() / l.rate) {
		kind := pick(l.Rand, "plain", "plain", "plain", "plain", "plain", "plain", "shallow", "capped", "capped", "bounded", "shared", "shared", "shared", "slowed", "busy")
		l.launch(l.newPlan(l.Rand, kind, pick(l.Rand, libraries...)))
		if embedders++; l.has("third-party") && embedders <= 40 {
			l.launch(l.newPlan(l.Rand, "third-party", pick(l.Rand, libraries...)))
		}
	}
}

func (l lane) submitNarrow() {
	for ; !l.closing.Load(); sleep(l.between(0, 3.5)) {
		l.launch(l.newPlan(l.Rand, "narrow", "narrow"))
	}
}

func (l lane) submitLong() {
	for i := 0; !l.closing.Load(); i++ {
		l.launch(l.newPlan(l.Rand, []string{"ordered", "ordered", "ordered", "ordered", "wide"}[i%5], pick(l.Rand, libraries...)))
		sleep(l.between(4, 10))
	}
}

// burst fills the cluster to its max_running, once, during the faults.
func (l lane) burst(within float64) {
	sleep(l.between(0.1, 0.7) * within)
	for i := 0; i < maxRunning+20 && !l.closing.Load(); i++ {
		p := l.newPlan(l.Rand, "narrow", pick(l.Rand, libraries...))
		p.Kind, p.DelayMs = "burst", 700
		l.launch(p)
		sleep(0.01)
	}
}

// launch submits a crawl, and gives it a client for life.
func (r *run) launch(p *Plan) {
	r.web.plans.Store(p.Site, p)
	r.history.add(Event{Plan: p})
	r.living.Add(1)
	go func() {
		defer r.living.Done()
		l := r.random(uint64(1000 + p.Site))
		x := exchange{Call: Call{Op: "submit", As: p.Tenant, At: l.IntN(3), Method: "POST", Path: "/v1/crawls", Body: body(p.request()), Site: p.Site}, read: readCrawl}
		var answer *exchange
		if p.Keyed {
			x.Key = fmt.Sprintf("crawl-%d", p.Site)
			if l.IntN(4) == 0 { // an impatient client
				go r.send(x)
			}
			answer = r.insist(x, true)
		} else {
			answer = r.send(x)
		}
		if answer.ok() && answer.Crawl != "" {
			c := r.adopt(p, answer.Crawl)
			if p.Keyed && l.IntN(4) == 0 {
				sleep(l.between(0, 40))
				if x.At, x.Replay = l.IntN(3), true; !c.deleted.Load() || r.has("post-after-delete") {
					r.send(x)
				}
			}
		}
	}()
}

// adopt also takes on the crawls that only a list has shown, since the answer to their POST was lost.
func (r *run) adopt(p *Plan, id string) *crawl {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.crawls[id] == nil {
		c := &crawl{Plan: p, id: id}
		r.crawls[id] = c
		r.living.Add(1)
		go func() { defer r.living.Done(); r.random(uint64(100_000 + p.Site)).follow(c) }()
	}
	return r.crawls[id]
}

func (r *run) known() (crawls []*crawl) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.crawls {
		crawls = append(crawls, c)
	}
	return crawls
}

func (c *crawl) call(op, path string) exchange {
	return exchange{Call: Call{Op: op, As: c.Tenant, At: rand.IntN(3), Path: "/v1/crawls/" + c.id + path, Site: c.Site, Crawl: c.id}}
}

func (r *run) get(c *crawl, at int) {
	x := c.call("get", "")
	x.At, x.read, x.seconds = at, readCrawl, 5 // A status may wait 4 s for the store.
	if answer := r.send(x); len(answer.Crawls) > 0 {
		c.latest.Store(&answer.Crawls[0])
		if answer.Crawls[0].ended() {
			c.ended.Store(true)
		}
	} else if answer.Status == 404 {
		c.ended.Store(true)
	}
}

// glance reads at two coordinators, one right after the other, which is where an old answer would show.
func (r *run) glance(c *crawl) {
	at := rand.IntN(3)
	r.get(c, at)
	r.get(c, (at+1+rand.IntN(2))%3)
}

func (l lane) follow(c *crawl) {
	if c.Kind == "ordered" {
		go l.random(uint64(200_000+c.Site)).orderFields(c, "name")
		go l.random(uint64(300_000+c.Site)).orderFields(c, "politeness")
	}
	if c.Kind == "ordered" || c.Pages != endless && c.MaxFrontier == 0 && c.Kind != "third-party" && c.Kind != "outage" && l.IntN(8) == 0 {
		go l.random(uint64(400_000 + c.Site)).orderStates(c)
	}
	if c.MaxPages > 0 && l.IntN(2) == 0 {
		go l.random(uint64(600_000 + c.Site)).moveCap(c)
	}
	if c.Pages == endless {
		go l.random(uint64(500_000 + c.Site)).followGiant(c)
	}
	var busy, raised atomic.Bool
	for ; !c.ended.Load() && !l.over.Load(); sleep(l.between(0.1, 1.2)) {
		l.glance(c)
		if x := c.call("partitions", "/partitions"); c.Pages > 200 || l.IntN(3) == 0 {
			x.read, x.seconds = readParts, 2
			go l.send(x)
		}
		if c.Pages != endless && l.IntN(12) == 0 && busy.CompareAndSwap(false, true) {
			go func() { l.output(c); busy.Store(false) }()
		}
		if v := c.latest.Load(); v != nil && v.Reason == "max_frontier" && c.MaxFrontier > 0 && raised.CompareAndSwap(false, true) {
			l.order(c, "patch", map[string]any{"limits": map[string]any{"max_frontier": 100000}}, map[string]string{"frontier": "100000"})
			l.order(c, "resume", nil, map[string]string{"state": "active"})
		}
	}
	if c.Pages == endless {
		return
	}
	sleep(l.between(0, 4))
	l.glance(c)
	l.fetchWhole(c)
	l.output(c)
	if l.IntN(4) == 0 && !l.closing.Load() { // before or after its record has moved to the store
		sleep(pick(l.Rand, 0, l.between(0, 20), l.between(14, 40)))
		l.remove(c)
	}
}

func (l lane) remove(c *crawl) {
	x := c.call("delete", "")
	x.Method = "DELETE"
	c.deleted.Store(true)
	go l.output(c)
	l.insist(x, false)
	for _, at := range l.Perm(3) {
		l.get(c, at)
	}
	l.output(c)
}

// order repeats one keyed order until it is answered.
func (l lane) order(c *crawl, op string, change any, sets map[string]string) *exchange {
	x := c.call(op, "/"+op)
	x.Method, x.Key, x.Sets, x.read = "POST", fmt.Sprintf("order-%d", l.numbers.Add(1)), sets, readCrawl
	if op == "patch" {
		x.Method, x.Path, x.Body = "PATCH", "/v1/crawls/"+c.id, body(change)
	}
	answer := l.insist(x, l.IntN(2) == 0)
	l.get(c, l.IntN(3))
	return answer
}

// replay sends an answered order again, as the network might.
func (l lane) replay(orders []*exchange) {
	if n := len(orders); n > 1 && l.IntN(3) == 0 {
		old := orders[n-2]
		l.send(exchange{Call: Call{Op: old.Op, Replay: true, Group: old.Group, As: old.As, At: l.IntN(3), Method: old.Method, Path: old.Path,
			Key: old.Key, Body: old.Body, Site: old.Site, Crawl: old.Crawl, Sets: old.Sets}, read: readCrawl})
	}
}

// Each field of a crawl has one client that changes it, so its values come in a known order. The clients race each other.
func (l lane) orderFields(c *crawl, which string) {
	var given []*exchange
	for n := 0; ; n++ {
		if sleep(l.between(2, 8)); c.ended.Load() || l.closing.Load() {
			if which == "politeness" && !c.ended.Load() { // so that the run ends sooner
				l.order(c, "patch", map[string]any{"politeness": map[string]any{"delay_ms": 20, "connections": 4}}, map[string]string{"delay": "20", "conns": "4"})
			}
			return
		}
		weight, delay, conns, slots := 1+l.IntN(4), pick(l.Rand, 50, 200, 600), 1+l.IntN(3), pick(l.Rand, 1, 2, 20)
		name := fmt.Sprintf("name %d", n)
		change, sets := map[string]any{"name": name, "weight": weight}, map[string]string{"name": name, "weight": strconv.Itoa(weight)}
		if which == "politeness" {
			switch patterns := []string{latePattern}; l.IntN(8) {
			case 0:
				if c.Exclude {
					patterns = append(patterns, skipPattern)
				}
				change, sets = map[string]any{"scope": map[string]any{"exclude": patterns}}, map[string]string{"exclude": strings.Join(patterns, " ")}
			case 1, 2:
				change, sets = map[string]any{"limits": map[string]any{"max_slots": slots}}, map[string]string{"slots": strconv.Itoa(slots)}
			default:
				change = map[string]any{"politeness": map[string]any{"delay_ms": delay, "connections": conns}}
				sets = map[string]string{"delay": strconv.Itoa(delay), "conns": strconv.Itoa(conns)}
			}
		}
		answer := l.order(c, "patch", change, sets)
		if !answer.ok() {
			return
		}
		given = append(given, answer)
		l.replay(given)
	}
}

// moveCap puts max_pages just beyond what was last seen saved, and so perhaps below what has been fetched.
func (l lane) moveCap(c *crawl) {
	sleep(l.between(0.5, 6))
	if v := c.latest.Load(); v != nil && !v.ended() {
		pages := int(v.Saved) + 1 + l.IntN(40)
		l.order(c, "patch", map[string]any{"limits": map[string]any{"max_pages": pages}}, map[string]string{"pages": strconv.Itoa(pages)})
	}
}

func (l lane) orderStates(c *crawl) {
	var given []*exchange
	for suspended := false; ; {
		if sleep(pick(l.Rand, 0, l.between(0, 3), l.between(3, 9))); c.ended.Load() || l.closing.Load() && !suspended {
			return
		}
		op := "suspend"
		if suspended != (l.IntN(6) == 0) || l.closing.Load() { // now and then the one that changes nothing
			op = "resume"
		}
		if l.IntN(16) == 0 {
			op = "cancel"
		} else if l.IntN(15) == 0 && suspended { // it has not ended, so this must fail
			x := c.call("delete-early", "")
			x.Method = "DELETE"
			if l.send(x).Status != 409 {
				c.deleted.Store(true) // it may yet arrive
			}
		}
		answer := l.order(c, op, nil, map[string]string{"state": map[string]string{"suspend": "suspended", "resume": "active", "cancel": "cancelled"}[op]})
		if op == "cancel" && answer.ok() && l.IntN(2) == 0 { // while its holder may still be committing
			l.remove(c)
		}
		if !answer.ok() || op == "cancel" {
			return
		}
		given, suspended = append(given, answer), op == "suspend"
		l.replay(given)
		if !suspended {
			sleep(pick(l.Rand, 0, l.between(3, 9), l.between(3, 9)))
		}
	}
}

// followGiant ends an endless crawl in a way that shows its whole frontier: paused at a limit, it must have counted
// every URL, and with all but a thousandth excluded, it must fail the rest and save those.
func (l lane) followGiant(c *crawl) {
	for due := now() + l.between(20, 150); !l.closing.Load(); sleep(1) {
		if now() > due {
			x := c.call("warc", "/warc")
			x.seconds, x.pause, x.read = 90, pick(l.Rand, 0, 25.0), func(x *exchange) { l.readWARC(x, x.data, false) }
			l.send(x)
			due = now() + l.between(100, 200)
		}
	}
	l.order(c, "patch", map[string]any{"limits": map[string]any{"max_frontier": 1}}, map[string]string{"frontier": "1"})
	for v := c.latest.Load(); (v == nil || v.State != "paused") && !c.ended.Load() && !l.over.Load(); v = c.latest.Load() {
		sleep(0.3)
	}
	l.order(c, "patch", map[string]any{"limits": map[string]any{"max_frontier": 1_000_000_000}, "scope": map[string]any{"exclude": []string{allButSample}},
		"politeness": map[string]any{"delay_ms": 0, "connections": 4}},
		map[string]string{"frontier": "1000000000", "exclude": allButSample, "delay": "0", "conns": "4"})
	l.order(c, "resume", nil, map[string]string{"state": "active"})
}

func (r *run) fetchWhole(c *crawl) {
	x := c.call("warc", "/warc")
	x.seconds, x.read = 20, func(x *exchange) { r.readWARC(x, x.data, false) }
	if c.Pages == endless {
		x.seconds = 90
	}
	r.insist(x, false)
}

// output takes one of a crawl's outputs in one of several ways.
func (r *run) output(c *crawl) {
	op := []string{"warc", "warc", "warc", "warc", "wacz", "cdxj", "log", "report"}[rand.IntN(8)]
	x := c.call(op, "/"+op)
	x.seconds, x.read = 15, map[string]func(*exchange){"warc": func(x *exchange) { r.readWARC(x, x.data, false) },
		"wacz": r.readWACZ, "cdxj": readLines, "log": readLines, "report": readReport}[op]
	if op == "warc" && rand.IntN(3) == 0 {
		x.stopAt = 1 + rand.Int64N(20_000)
	}
	first := r.send(x)
	tag := first.header.Get("ETag")
	if first.Status != 200 || tag == "" || len(first.data) < 2 || op == "report" {
		return
	}
	// Meanwhile the crawl grows and its records are sealed, and the next coordinator is another.
	sleep(rand.Float64() * []float64{0, 3, 25}[rand.IntN(3)])
	x.At, x.stopAt, x.Op = (x.At+1+rand.IntN(2))%3, 0, "range"
	if first.Whole {
		from := rand.IntN(len(first.data))
		to := from + rand.IntN(len(first.data)-from)
		x.headers = map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", from, to), "If-Range": tag}
		x.read = func(x *exchange) { x.Want, x.Got = digest(first.data[from:to+1]), digest(x.data) }
	} else if op == "warc" && strconv.Itoa(len(first.data)) != first.header.Get("Content-Length") {
		x.Op, x.headers = "resumed", map[string]string{"Range": fmt.Sprintf("bytes=%d-", len(first.data)), "If-Range": tag}
		x.read = func(x *exchange) {
			if x.Status == 206 {
				r.readWARC(x, slices.Concat(first.data, x.data), false)
			}
		}
	} else {
		return
	}
	x.Text = x.headers["Range"] + " of " + tag
	r.send(x)
}

func (l lane) list() {
	for ; !l.over.Load(); sleep(l.between(0.5, 3)) {
		l.walk(pick(l.Rand, append([]string{"narrow"}, libraries...)...), pick(l.Rand, "", "", "running", "queued", "suspended", "finished", "cancelled"), pick(l.Rand, 7, 40, 1000))
	}
}

// walk follows a list to its end, with each page from any coordinator.
func (r *run) walk(tenant, state string, limit int) bool {
	group, cursor := r.numbers.Add(1), ""
	for range 2000 {
		query := url.Values{"limit": {strconv.Itoa(limit)}}
		for name, value := range map[string]string{"state": state, "cursor": cursor} {
			if value != "" {
				query.Set(name, value)
			}
		}
		var page struct {
			Crawls  []crawlJSON
			Next    string
			Damaged []string
		}
		answer := r.send(exchange{Call: Call{Op: "list", Group: group, As: tenant, At: rand.IntN(3), Path: "/v1/crawls?" + query.Encode()}, read: func(x *exchange) {
			if x.decode(&page) {
				for _, c := range page.Crawls {
					x.Crawls = append(x.Crawls, c.view())
				}
				if x.Last = page.Next == ""; len(page.Damaged) > 0 {
					x.Flaw = "it calls these damaged: " + strings.Join(page.Damaged, " ")
				}
			}
		}})
		for _, v := range answer.Crawls {
			if p, ok := r.web.plans.Load(v.Site); ok {
				r.adopt(p.(*Plan), v.ID)
			}
		}
		if cursor = page.Next; !answer.ok() || answer.Last {
			return answer.Last
		}
	}
	return false
}

// trespass asks for other tenants' crawls, and for what is the operator's.
func (l lane) trespass() {
	for ; !l.closing.Load(); sleep(0.5) {
		if crawls := l.known(); len(crawls) > 0 {
			c := pick(l.Rand, crawls...)
			method, path, _ := strings.Cut(pick(l.Rand, "GET ", "GET /warc", "GET /wacz", "GET /log", "GET /partitions", "POST /cancel", "POST /download-link", "DELETE "), " ")
			x := c.call("trespass", path)
			if x.As, x.Method = pick(l.Rand, libraries...), method; l.IntN(10) == 0 {
				x.Method, x.Path, x.Crawl = "GET", pick(l.Rand, "/v1/cluster", "/v1/tenants", "/metrics"), ""
			}
			if x.As != c.Tenant {
				l.send(x)
			}
		}
	}
}

// changeTenant changes one tenant's limits and token, while others use its latest tokens and links at every coordinator.
func (l lane) changeTenant() {
	type credential struct {
		number      int
		token, link string
	}
	var credentials atomic.Pointer[[]credential]
	credentials.Store(&[]credential{{number: 1, token: l.tokens["changing"]}})
	p := l.newPlan(l.Rand, "plain", "changing")
	l.web.plans.Store(p.Site, p)
	l.history.add(Event{Plan: p})
	own := l.insist(exchange{Call: Call{Op: "own", As: "changing", Method: "POST", Path: "/v1/crawls", Key: "own", Body: body(p.request())}, read: func(x *exchange) {
		readCrawl(x)
		x.Crawls = nil
	}}, false).Crawl
	use := func(c credential) {
		x := exchange{Call: Call{Op: "me", As: "changing", Token: c.number, At: rand.IntN(3), Path: "/v1/me"}, bearer: c.token, seconds: 2, read: func(x *exchange) {
			var me struct {
				Limits struct {
					Queued int `json:"max_queued"`
				}
			}
			x.decode(&me)
			x.Value = me.Limits.Queued
		}}
		if c.link != "" && rand.IntN(3) == 0 {
			x.Op, x.Path, x.bearer, x.read = "use-link", c.link, "none", nil
		}
		l.send(x)
	}
	for range 2 {
		go func() {
			for ; !l.closing.Load(); sleep(0.2 * rand.Float64()) {
				all := *credentials.Load()
				use(all[max(0, len(all)-1-rand.IntN(4)/2*rand.IntN(3))])
			}
		}()
	}
	for n := 2; !l.closing.Load(); n++ {
		sleep(l.between(0.5, 3))
		all := *credentials.Load()
		x := exchange{Call: Call{Op: "rotate", As: "operator", At: l.IntN(3), Method: "POST", Path: "/v1/tenants/changing/token", Value: n}}
		if choice := l.IntN(8); choice == 0 {
			x.Op, x.Method = "revoke", "DELETE"
		} else if choice > 3 {
			x.Op, x.Method, x.Path, x.Value, x.Body = "limit", "PATCH", "/v1/tenants/changing", 1000+n, body(map[string]int{"max_queued": 1000 + n})
		}
		answer := l.send(x)
		use(all[len(all)-1])
		var fresh struct{ Token, URL string }
		if x.Op == "rotate" && answer.ok() && answer.decode(&fresh) {
			l.send(exchange{Call: Call{Op: "make-link", As: "changing", Token: n, At: l.IntN(3), Method: "POST", Path: "/v1/crawls/" + own + "/download-link"},
				bearer: fresh.Token, read: func(x *exchange) { x.decode(&fresh) }})
			all = append(slices.Clone(all), credential{n, fresh.Token, fresh.URL})
			credentials.Store(&all)
		}
	}
}

// drain waits for every crawl to end, for as long as any of them makes progress.
func (r *run) drain() {
	for lastChange, before, deadline := now(), "", now()+420; now() < min(lastChange+90, deadline); sleep(1) {
		var open, work int64
		for _, c := range r.known() {
			if v := c.latest.Load(); !c.ended.Load() {
				if open++; v != nil {
					work += v.Saved + v.Failed
				}
			}
		}
		if state := fmt.Sprint(open, work); state != before {
			before, lastChange = state, now()
		}
		if open == 0 && now() > lastChange+2 {
			return
		}
	}
}

// audit reads everything once more, after sealing and collection have had their time.
func (r *run) audit() {
	timer := now()
	go func() { sleep(240); r.over.Store(true) }()
	r.clusterNow()
	for _, tenant := range append([]string{"narrow"}, libraries...) {
		r.walk(tenant, "", 50)
	}
	sleep(timer + 40 - now())
	var all sync.WaitGroup
	turns := make(chan struct{}, 4)
	for _, c := range r.known() {
		all.Add(1)
		turns <- struct{}{}
		go func() {
			defer func() { <-turns; all.Done() }()
			r.glance(c)
			r.fetchWhole(c)
			if c.ended.Load() && c.Pages != endless && (c.Pages > 200 || c.Site%3 == 0) {
				r.fetchSealed(c)
			}
		}()
	}
	all.Wait()
}

func (r *run) fetchSealed(c *crawl) {
	x := c.call("wasapi", "")
	x.Path, x.read = "/wasapi/v1/webdata?page_size=1000&crawl="+c.id, readFiles
	for _, file := range r.insist(x, false).Files {
		x.Op, x.Path, x.Want, x.seconds = "sealed", file.Path, fmt.Sprint(file.SHA1, " ", file.Size), 20
		x.read = func(x *exchange) {
			x.Got = fmt.Sprintf("%x %d", sha1.Sum(x.data), len(x.data))
			r.readWARC(x, x.data, true)
		}
		r.insist(x, false)
	}
}
