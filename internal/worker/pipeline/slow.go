package pipeline

// A slow page is one that might take long to read, or much memory: it is large, or its
// crawl has patterns or looks its links up. It takes short turns at the CPU, and ends its turn before it waits for anything.
// For each step that needs much memory it first takes a workspace, of which the worker
// has a few for each size of page.

import (
	"cmp"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

const (
	// A page of quickBytes takes a millisecond or two to search and record.
	quickBytes  = 128 << 10
	mediumBytes = 3 << 20
	// A worker has a heavy workspace, and two medium ones, for each memoryPerWorkspace that it has.
	memoryPerWorkspace = 256 << 20

	// While a crawl holds more than maxLinkBytes of links that are not stored yet, its
	// next page waits to be searched. One page can have four times that.
	maxLinkBytes = 4 << 20
	linksPoll    = 20 * time.Millisecond
)

func (p *Pipeline) isSlow(r *response) bool {
	if r.terms.Scope.HasPatterns() || r.terms.Spec.IsRetry() || r.terms.Spec.OnlyNew != nil || p.memory.Used(memory.Links) > maxLinkBytes || r.Size() > quickBytes {
		return true
	}
	if !r.task.Robots && !capture.Searchable(r.Exchange) {
		return false
	}
	content, fits := r.SmallContent()
	return !fits || len(content) > quickBytes || capture.Heavy(r.Exchange)
}

// A sizeClass says how much memory a step of a slow page needs. Each class has workspaces
// of its own, so a page never waits for one that is many times as costly.
type sizeClass int

const (
	small  sizeClass = iota // needs no workspace: it lies in memory already, or is recorded in one turn
	medium                  // up to mediumBytes
	heavy                   // a document of up to links.MaxBytes, and its links
	bulk                    // a larger file, which streams through a compressor
	sizeClasses
)

// newWorkspaces lets one crawl use at most half of each class, so that another always finds one.
// The cheaper classes have one more, which is the one that a tenant must leave to the others.
func newWorkspaces(workerBytes int64, cores int) [sizeClasses]*bulkhead.Scheduler {
	halved := func(width int) *bulkhead.Scheduler {
		return bulkhead.NewPool(width+1, min(max(1, width/2), cores))
	}
	units := int(workerBytes / memoryPerWorkspace)
	return [sizeClasses]*bulkhead.Scheduler{
		medium: halved(int(max(2, 2*workerBytes/memoryPerWorkspace))),
		heavy:  bulkhead.NewPool(max(1, units), 1),
		bulk:   halved(max(2, min(units, cores))),
	}
}

// searchesAtOnce is how many slow pages of one crawl may be searched.
func searchesAtOnce(workerBytes int64, cores int) int {
	return max(1, min(cores, int(workerBytes/memoryPerWorkspace)))
}

// classify returns the size classes of searching a response, and of recording it. A medium search may turn out heavy.
func classify(x *fetch.Exchange) (search, record sizeClass) {
	if x.Size() > mediumBytes {
		record = bulk
	} else if x.Size() > quickBytes {
		record = medium
	}
	switch {
	case !capture.Searchable(x) || !capture.Heavy(x):
		return small, record
	case x.Size() <= mediumBytes:
		return medium, record
	}
	return heavy, record
}

// takeWorkspace waits for the memory that a step of the class needs.
func (p *Pipeline) takeWorkspace(r *response, class sizeClass) *bulkhead.Seat {
	seat := p.shared.workspaces[class].Seat(&p.workspace[class])
	seat.TakeOr(r.cpu.Leave)
	return seat
}

func (p *Pipeline) cpuSeat() *bulkhead.Seat { return p.shared.CPU.Seat(&p.cpu) }

// readSlowly does the work of capture.Page in steps. A step keeps its workspace no longer than
// the size of the page explains, so one crawl's patterns hold up no other crawl's pages.
func (p *Pipeline) readSlowly(r *response, records *recordFile, from capture.Provenance) (found capture.Found, err error) {
	if from.Entry.Path == "" {
		r.cpu.Leave()
		from.Charset = p.retriedCharset(r, from.Entry)
	}
	cpu, scope := r.cpu, r.terms.Scope
	r.Pace(cpu.Yield)
	proceed := func() bool {
		cpu.Yield()
		return p.ctx.Err() == nil
	}
	step := func(class sizeClass, work func()) {
		if class != small {
			defer p.takeWorkspace(r, class).Leave()
		}
		cpu.Take()
		cpu.Yield()
		if err == nil && p.ctx.Err() == nil {
			work()
		}
	}

	var search, record sizeClass
	charge := p.searchInTurn(r, func() crawl.Links {
		step(small, func() { search, record = classify(r.Exchange) })
		find := func() { found, err = capture.Search(r.Exchange, from, scope, proceed) }
		if search == medium {
			step(medium, func() {
				if capture.Streams(r.Exchange) {
					find()
				} else if !r.WithContent(mediumBytes, find) {
					search = heavy
				}
			})
		}
		if search == heavy && !scope.HasPatterns() && !r.terms.Spec.IsRetry() {
			// Its links are as large as the document, so they keep the workspace until they are delivered.
			r.workspace, search = p.takeWorkspace(r, heavy), small
		}
		if search != medium {
			step(search, find)
		}
		if scope.HasPatterns() || r.terms.Spec.IsRetry() {
			cpu.Leave()
		}
		if scope.HasPatterns() && len(found.Links) > 0 {
			p.match(func(m crawl.Matcher, proceed func() bool) {
				found = capture.Sift(found, from.Entry, scope.MatchingWith(m), proceed)
			})
		}
		p.dropRetried(&found, from.Entry, r.terms)
		return found.Links
	})
	defer charge.Release()
	if records == nil { // It has been saved before.
		return found, cmp.Or(err, p.ctx.Err())
	}
	if record == small {
		r.Pace(nil) // without a workspace, any number of pages could wait with a compressor each
	}
	step(record, func() { err = capture.Record(records, r.Exchange, from, &found) })
	return found, cmp.Or(err, p.ctx.Err())
}

// searchInTurn lets the crawl search a slow page on each core, but none while the links of
// earlier pages still fill memory. It returns the charge for the new links.
func (p *Pipeline) searchInTurn(r *response, search func() crawl.Links) *memory.Charge {
	select {
	case p.searching <- struct{}{}:
	default:
		r.cpu.Leave()
		p.searching <- struct{}{}
	}
	defer func() { <-p.searching }()
	for p.memory.Used(memory.Links) > maxLinkBytes && p.ctx.Err() == nil {
		r.cpu.Leave()
		wait.Sleep(p.ctx, linksPoll)
	}
	return p.memory.Charge(memory.Links, int64(len(search())))
}
