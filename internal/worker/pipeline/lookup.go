package pipeline

import (
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/worker/crash"
)

// lookupPatience is how long a crawl puts off asking the gate for a host whose name is being looked up.
const lookupPatience = 200 * time.Millisecond

// LookUp calls found with the address by which a host is known at the gate, or with "" if it has none or that takes too long.
// A lookup that is slow goes on, so that the host's first request can use its answer.
func (p *Pipeline) LookUp(host string, found func(address string)) {
	var once sync.Once
	late := time.AfterFunc(lookupPatience, func() { once.Do(func() { found("") }) })
	go func() {
		defer crash.Recover(p.opts.Sink.Crashed)
		defer late.Stop()
		address := p.shared.cfg.Fetcher.Dialer().Locate(p.ctx, "http://"+host+"/")
		once.Do(func() { found(address) })
	}()
}
