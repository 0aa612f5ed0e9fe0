//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// The faults behind known bugs. None is used unless --with names it.
var knownFaults = []string{"site-outage", "blind-worker", "old-majority", "third-party", "heavy-tenant", "post-after-delete",
	"wrong-store-at-gateway", "wrong-store", "page-for-store", "bad-bit", "empty-disks", "slow-giant"}

// A lane does one fault after another. Four run side by side: two for workers, one for coordinators, one for the store.
type lane struct {
	*run
	*rand.Rand
}

type fault struct {
	name string
	do   func(l lane, f *Fault)
}

var (
	gateways  = []string{storeIP1, storeIP2}
	allFaults sync.RWMutex // held alone by a fault that touches every node
)

func (l lane) between(low, high float64) float64 { return low + (high-low)*l.Float64() }

func (l lane) worker() *node { return l.workers[l.IntN(len(l.workers))] }

// coordinator is the leader two times in three.
func (l lane) coordinator(f *Fault) *node {
	n, leader := l.coordinators[l.IntN(3)], l.leader()
	if l.IntN(3) > 0 && leader != nil {
		n = leader
	}
	if f.What = n.name; n == leader {
		f.What += " (leader)"
	}
	return n
}

func without(nodes []*node, some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(some, n) })
}

// cut parts two sides for a while: both ways, one way, for the calls that one side makes, or by losing some packets.
func (l lane) cut(f *Fault, a, b []string, seconds float64, manners ...string) {
	if len(manners) == 0 {
		manners = []string{"both ways", "both ways", "outward", "inward", "its calls", "calls to it", "lossy"}
	}
	manner, id := manners[l.IntN(len(manners))], l.numbers.Add(1)
	f.What += ", " + manner
	out := func(kind string) Change { return Change{Kind: kind, Cut: id, From: a, To: b} }
	in := func(kind string) Change { return Change{Kind: kind, Cut: id, From: b, To: a} }
	var rules []string
	for _, c := range map[string][]Change{
		"both ways":   {out("drop"), in("drop")},
		"outward":     {out("drop")},
		"inward":      {in("drop")},
		"its calls":   {out("refuse")},
		"calls to it": {in("refuse")},
		"lossy":       {out("lose"), in("lose")},
	}[manner] {
		l.history.change(c)
		rules = append(rules, packets(c.From, c.To, verdicts[c.Kind]))
	}
	heal := l.filter(rules...)
	sleep(seconds)
	heal()
	l.history.change(Change{Kind: "heal", Cut: id})
}

var verdicts = map[string]string{"drop": "drop", "refuse": "tcp dport 20000-20099 reject with tcp reset", "lose": "numgen random mod 100 < 25 drop"}

func (l lane) freeze(seconds float64, n *node) {
	l.signal(n, syscall.SIGSTOP)
	sleep(seconds)
	l.signal(n, syscall.SIGCONT)
}

func (l lane) killAll(nodes []*node) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Add(1)
		go func() { defer all.Done(); l.stop(n, syscall.SIGKILL) }()
	}
	all.Wait()
}

// swapDisk gives a stopped node its own disk, an empty one, or the copy from before the faults.
func (l lane) swapDisk(f *Fault, n *node, disk string) {
	f.What += fmt.Sprintf(", %s on its %s disk", n.name, disk)
	if disk != "own" {
		os.RemoveAll(n.dir)
	}
	if disk == "old" {
		l.copyDisk(n.dir+".old", n.dir)
	}
}

func (r *run) copyDisk(from, to string) {
	if err := shell(fmt.Sprintf("cp -a --sparse=always '%s' '%s'", from, to)); err != nil {
		r.history.note("no-verdict", "%v", err)
	}
}

func (l lane) anyDisk() string { return []string{"own", "empty", "old"}[l.IntN(3)] }

func (l lane) restart(f *Fault, down float64, disk func() string, nodes ...*node) {
	l.killAll(nodes)
	for _, n := range nodes {
		l.swapDisk(f, n, disk())
	}
	sleep(down)
	for _, i := range l.Perm(len(nodes)) {
		l.start(nodes[i])
	}
}

func ownDisk() string { return "own" }

var workerFaults = []fault{
	{"kill-worker", func(l lane, f *Fault) { l.restart(f, l.between(1, 6), l.anyDisk, l.worker()) }},
	{"bounce-worker", func(l lane, f *Fault) { l.restart(f, 0, l.anyDisk, l.worker()) }},
	{"kill-rack", func(l lane, f *Fault) {
		var rack []*node
		for i := l.IntN(3); i < len(l.workers); i += 3 {
			rack = append(rack, l.workers[i])
		}
		l.restart(f, l.between(0, 7), l.anyDisk, rack...)
	}},
	{"drain-worker", func(l lane, f *Fault) {
		n := l.worker()
		f.What = n.name
		l.stop(n, syscall.SIGTERM)
		l.start(n)
	}},
	{"freeze-worker", func(l lane, f *Fault) {
		n := l.worker()
		f.What, f.Late, f.LateFor = n.name, ips(n), 1
		l.freeze(l.between(4.5, 10), n)
	}},
	{"freeze-worker-briefly", func(l lane, f *Fault) { // for about a lease
		n := l.worker()
		f.What, f.Late, f.LateFor = n.name, ips(n), 1
		l.freeze(l.between(2, 4), n)
	}},
	{"cut-worker-from-all", func(l lane, f *Fault) {
		n, seconds := l.worker(), l.between(4.5, 9)
		// TCP sends again what was lost, after a pause that has grown as long as the cut.
		f.What, f.Late, f.LateFor = n.name, ips(n), seconds+2
		l.cut(f, ips(n), slices.Concat(ips(without(l.nodes(), n)...), gateways, []string{siteIP}), seconds, "both ways")
	}},
	{"cut-worker-from-coordinators", func(l lane, f *Fault) {
		n := l.worker()
		f.What = n.name
		l.cut(f, ips(n), ips(l.coordinators...), l.between(2, 10), "both ways", "outward", "inward", "its calls", "lossy")
	}},
	{"cut-worker-from-one-coordinator", func(l lane, f *Fault) {
		n, c := l.worker(), l.coordinator(f)
		f.What = n.name + " from " + f.What
		l.cut(f, ips(n), ips(c), l.between(4, 12))
	}},
	{"cut-worker-from-workers", func(l lane, f *Fault) {
		n := l.worker()
		f.What = n.name
		l.cut(f, ips(n), ips(without(l.workers, n)...), l.between(3, 12))
	}},
	{"cut-worker-from-store", func(l lane, f *Fault) {
		n := l.worker()
		f.What = n.name
		l.cut(f, ips(n), gateways, l.between(4, 16), "both ways", "inward", "its calls")
	}},
}

var coordinatorFaults = []fault{
	{"kill-coordinator", func(l lane, f *Fault) { l.restart(f, l.between(0, 6), ownDisk, l.coordinator(f)) }},
	{"empty-coordinator", func(l lane, f *Fault) { l.loseDisk(f, "empty") }},
	{"old-coordinator", func(l lane, f *Fault) { l.loseDisk(f, "old") }},
	{"freeze-coordinator", func(l lane, f *Fault) { l.freeze(l.between(2, 10), l.coordinator(f)) }},
	{"cut-coordinator-from-peers", func(l lane, f *Fault) { // clients and workers still reach it
		n := l.coordinator(f)
		l.cut(f, ips(n), ips(without(l.coordinators, n)...), l.between(4, 10))
	}},
	{"cut-two-coordinators", func(l lane, f *Fault) { // the third sees both
		n := l.coordinator(f)
		l.cut(f, ips(n), ips(without(l.coordinators, n)[l.IntN(2)]), l.between(4, 10))
	}},
	{"cut-coordinator-from-workers", func(l lane, f *Fault) {
		l.cut(f, ips(l.coordinator(f)), ips(l.workers...), l.between(4, 10), "both ways", "outward", "inward", "calls to it")
	}},
	{"cut-coordinator-from-clients", func(l lane, f *Fault) { // orders arrive late, or their answers are lost
		l.cut(f, ips(l.coordinator(f)), []string{clientIP}, l.between(4, 10), "outward", "inward", "lossy")
	}},
	{"split-cluster", func(l lane, f *Fault) {
		side := []*node{l.coordinator(f)}
		for _, i := range l.Perm(len(l.workers))[:2] {
			side, f.What = append(side, l.workers[i]), f.What+" "+l.workers[i].name
		}
		l.cut(f, ips(side...), ips(without(l.nodes(), side...)...), l.between(5, 10), "both ways", "both ways", "outward", "inward")
	}},
	{"kill-two-coordinators", func(l lane, f *Fault) {
		l.restart(f, l.between(0, 5), ownDisk, without(l.coordinators, l.coordinators[l.IntN(3)])...)
	}},
	{"kill-everything", func(l lane, f *Fault) { l.restart(f, l.between(0, 2), ownDisk, l.nodes()...) }},
}

// restartFollower is too mild for a storm, and is used only if --only names it.
var restartFollower = fault{"restart-follower", func(l lane, f *Fault) {
	l.restart(f, l.between(0, 6), ownDisk, pick(l.Rand, without(l.coordinators, l.leader())...))
}}

// loseDisk takes a coordinator's disk only while the others are known to be voters, since no more is promised.
func (l lane) loseDisk(f *Fault, disk string) {
	n := l.coordinator(f)
	if l.voters() != 3 {
		disk = "own"
	}
	l.restart(f, l.between(0, 4), func() string { return disk }, n)
}

func storeFaults() []fault {
	faults := []fault{
		{"cut-gateway", func(l lane, f *Fault) {
			l.cut(f, gateways[:1], ips(l.nodes()...), l.between(5, 15), "both ways", "outward", "calls to it")
		}},
		{"cut-store", func(l lane, f *Fault) {
			l.cut(f, gateways, ips(l.nodes()...), l.between(4, 12), "both ways", "outward", "calls to it")
		}},
		{"cut-coordinator-from-store", func(l lane, f *Fault) {
			l.cut(f, ips(l.coordinator(f)), gateways, l.between(5, 15), "both ways", "inward")
		}},
	}
	for _, mode := range []string{"errors", "hangs", "slow", "full", "no-writes", "no-reads", "late-writes", "very-late-writes", "loses-answers"} {
		faults = append(faults, fault{"store-" + mode, func(l lane, f *Fault) {
			l.history.change(Change{Kind: "store", Mode: mode})
			l.store.mode.Store(mode)
			sleep(l.between(4, 14))
			l.store.mode.Store("")
			l.history.change(Change{Kind: "store"})
		}})
	}
	return faults
}

var folderFaults = []fault{{"folder-away", func(l lane, f *Fault) {
	folder := l.root + "/store"
	l.history.change(Change{Kind: "store", Mode: "away"})
	defer l.history.change(Change{Kind: "store"})
	os.Rename(folder, folder+".away")
	sleep(l.between(4, 12))
	if err := os.Rename(folder+".away", folder); err != nil {
		l.history.note("no-verdict", "the store's folder cannot be put back: %v", err)
	}
}}}

var switchedFaults = []fault{
	{"site-outage", func(l lane, f *Fault) {
		harm := []int{503, -1}[l.IntN(2)]
		for range 4 {
			p := l.newPlan(l.Rand, "outage", "lib0")
			l.launch(p)
			sleep(1)
			l.web.harm.Store(p.Site, harm)
			defer l.web.harm.Delete(p.Site)
		}
		sleep(25)
	}},
	{"blind-worker", func(l lane, f *Fault) {
		n := l.worker()
		f.What, f.Late, f.LateFor = n.name, ips(n), 2
		l.cut(f, ips(n), []string{siteIP}, 25, "its calls")
	}},
	{"old-majority", func(l lane, f *Fault) { l.restart(f, 1, func() string { return "old" }, l.coordinators...) }},
	{"empty-disks", func(l lane, f *Fault) {
		l.restart(f, 1, func() string { return "empty" }, l.coordinators...)
		for deadline := now() + 60; now() < deadline && !l.healthy(); sleep(0.2) {
			l.command("ledger", "restore", l.apis()[l.IntN(3)], "--take-over")
		}
	}},
	{"bad-bit", func(l lane, f *Fault) {
		l.killAll(l.coordinators)
		n := l.coordinators[0] // whose disk is preferred to equally recent ones
		if f.What = n.name; flipAll(n.dir, "endless") == 0 {
			l.history.note("no-verdict", "the giants' name is not on the disk of %s; teach faults.go its format", n.name)
		}
		l.restart(f, 0, ownDisk, l.coordinators...)
	}},
	{"wrong-store-at-gateway", func(l lane, f *Fault) { l.wrongStore(f, pick(l.Rand, l.gateways...)) }},
	{"wrong-store", func(l lane, f *Fault) {
		l.history.change(Change{Kind: "store", Mode: "away"})
		l.wrongStore(f, l.gateways...)
		l.history.change(Change{Kind: "store"})
	}},
	{"page-for-store", func(l lane, f *Fault) {
		g := pick(l.Rand, l.gateways...)
		for _, status := range []int64{200, 404} {
			g.page.Store(status)
			sleep(l.between(3, 6))
		}
		g.page.Store(0)
	}},
}

// appointments say in which lane each of those comes, and after what part of the storm.
var appointments = map[string]struct {
	lane  uint64
	after float64
}{
	"blind-worker": {1, 0.5}, "bad-bit": {2, 0.2}, "old-majority": {2, 0.5}, "empty-disks": {2, 0.75},
	"wrong-store-at-gateway": {3, 0.1}, "page-for-store": {3, 0.3}, "site-outage": {3, 0.5}, "wrong-store": {3, 0.7},
}

// flipAll changes one bit of every copy of the text in a coordinator's files, but for its write-ahead log, and counts them.
func flipAll(dir, text string) (count int) {
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || strings.HasSuffix(path, ".wal") || strings.HasSuffix(path, ".tmp") {
			return nil
		}
		data, _ := os.ReadFile(path)
		if n := bytes.Count(data, []byte(text)); n > 0 && os.WriteFile(path, bytes.ReplaceAll(data, []byte(text), append([]byte{text[0] ^ 1}, text[1:]...)), 0) == nil {
			count += n
		}
		return nil
	})
	return count
}

func (l lane) inflict(x fault) {
	f := &Fault{Name: x.name}
	// A node that starts without its store's folder rightly refuses to run.
	if x.name == "kill-everything" || appointments[x.name].lane == 2 || x.name == "folder-away" {
		allFaults.Lock()
		defer allFaults.Unlock()
		if x.name != "kill-everything" {
			sleep(5) // for nodes to finish starting, and for the store to witness the ledger as docs/backups.md says
		}
	} else {
		allFaults.RLock()
		defer allFaults.RUnlock()
	}
	f.T0 = now()
	x.do(l, f)
	f.T1, f.What = now(), strings.TrimPrefix(f.What, ", ")
	fmt.Fprintf(os.Stderr, "%7.1f %s for %.1f s: %s\n", f.T0, f.Name, f.T1-f.T0, f.What)
	l.history.add(Event{Fault: f})
}

// storm deals each lane's faults like cards, so that a run has nearly all of them.
func (r *run) storm(until float64) {
	copying := &Fault{Name: "copy-disks", T0: now(), Late: ips(r.workers...), LateFor: 1}
	for _, n := range r.nodes() {
		r.signal(n, syscall.SIGSTOP)
		sleep(0.05)
		r.copyDisk(n.dir, n.dir+".old")
		r.signal(n, syscall.SIGCONT)
	}
	copying.T1 = now()
	r.history.add(Event{Fault: copying})

	var lanes sync.WaitGroup
	deal := func(number uint64, faults []fault, low, high float64) {
		defer lanes.Done()
		l := lane{r, rand.New(rand.NewPCG(r.seed, number))}
		faults = slices.DeleteFunc(slices.Clone(faults), func(x fault) bool { return !r.only.MatchString(x.name) })
		known := slices.DeleteFunc(slices.Clone(switchedFaults), func(x fault) bool {
			return !r.has(x.name) || number != appointments[x.name].lane || r.storeKind == "folder" && strings.Contains(x.name, "store")
		})
		known = sortedBy(known, func(x fault) float64 { return appointments[x.name].after })
		for from, deck := now(), []int(nil); ; deck = deck[1:] {
			if sleep(l.between(low, high)); len(known) > 0 && now() > from+appointments[known[0].name].after*(until-from) {
				l.inflict(known[0])
				known = known[1:]
			}
			if len(deck) == 0 {
				deck = l.Perm(max(1, len(faults)))
			}
			if now() > until && len(known) == 0 {
				return
			} else if len(faults) > 0 {
				l.inflict(faults[deck[0]])
			}
			if number == 2 && !r.awaitCoordinators() {
				return
			}
		}
	}
	lanes.Add(4)
	go deal(1, workerFaults, 1, 6)
	go deal(4, workerFaults[4:], 6, 20) // so that a successor or a borrower fails too; these swap no disks
	if strings.Contains(r.only.String(), restartFollower.name) {
		go deal(2, append(slices.Clone(coordinatorFaults), restartFollower), 4, 10)
	} else {
		go deal(2, coordinatorFaults, 4, 10)
	}
	if r.storeKind == "folder" {
		go deal(3, folderFaults, 20, 40)
	} else {
		go deal(3, storeFaults(), 10, 22)
	}
	lanes.Wait()
}

func (r *run) awaitCoordinators() bool {
	for deadline := now() + 150; now() < deadline; sleep(0.5) {
		if r.healthy() {
			return true
		}
	}
	status, _ := r.command(append([]string{"ledger", "status"}, r.apis()...)...)
	r.history.note("stuck", "the coordinators are not all serving 150 s after their last fault: %s", status)
	return false
}
