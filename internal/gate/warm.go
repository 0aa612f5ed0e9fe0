package gate

// A national crawl has 100,000 hosts at the gate, and speaks of each about once a second. So a host is in no cache when its
// report comes, and the code that settles it would wait for one line of memory after another. This file asks for
// all those lines at once, before they are needed. It decides nothing. See journal/490-the-gate-waits-for-memory.md.

import (
	"iter"
	"unsafe"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	cacheLine = 64
	// warmAtOnce hosts fit in the processor's first cache.
	warmAtOnce = 16
)

// load reads a byte from each cache line of an object, if there is one. No read depends on another, so the processor waits for them together.
func load[T any](object *T) (sum byte) {
	if object == nil {
		return 0
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(object)), unsafe.Sizeof(*object))
	for i := 0; i < len(bytes); i += cacheLine {
		sum += bytes[i]
	}
	return sum + bytes[len(bytes)-1]
}

// warm brings hosts into the cache, with their room and their addresses.
func (g *Gate) warm(hosts ...*host) {
	var sum byte
	for _, h := range hosts {
		sum += load(h)
	}
	for _, h := range hosts {
		if h.location != nil {
			sum += load(h.address) + load(h.tenant) + load(h.awaitedBy)
		}
	}
	g.warmth = sum // or the compiler would drop the reads
}

// warmHosts yields each of the hosts once it is warm.
func (g *Gate) warmHosts(hosts []*host) iter.Seq[*host] {
	return func(yield func(*host) bool) {
		for i, h := range hosts {
			if i%warmAtOnce == 0 {
				g.warm(hosts[i:min(i+warmAtOnce, len(hosts))]...)
			}
			if !yield(h) {
				return
			}
		}
	}
}

// warmReports yields each of a table's reports once its host is warm.
func (g *Gate) warmReports(t *remoteTable, reports []*wire.GateReport) iter.Seq[*wire.GateReport] {
	return func(yield func(*wire.GateReport) bool) {
		for i, r := range reports {
			if i%warmAtOnce == 0 {
				g.warmClaims(t, reports[i:min(i+warmAtOnce, len(reports))])
			}
			if !yield(r) {
				return
			}
		}
	}
}

func (g *Gate) warmClaims(t *remoteTable, reports []*wire.GateReport) {
	var claims [warmAtOnce]*claim
	for i, r := range reports {
		claims[i] = t.claims[r.Host]
	}
	hosts := make([]*host, 0, warmAtOnce)
	for _, c := range claims {
		if c != nil {
			hosts = append(hosts, c.host)
		}
	}
	g.warm(hosts...)
}
