package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/adservers"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// Config is what a Partition needs from its worker. The callbacks must neither
// block nor call the Partition.
type Config struct {
	Store    store.Store
	Pool     *frontier.Pool
	Memory   *memory.Account
	CPU      frontier.Meter // may be nil
	Patterns *crawl.PatternCache
	Agent    *gate.Agent
	NewName  func() string // for a new object

	Wake          func() // Tick or Lend may have something to do
	RequestCommit func() // somebody is waiting for the next commit

	// Logged, unless nil, is told of all the pieces of log that the head may name: those
	// that were loaded, and then with each commit those from before it and after it. A checkpoint has its bytes only once.
	Logged func([]*wire.LogPiece)

	Outages

	// ChargeRecords is told of the records of failures and of borrowers, which stay in memory until they are committed.
	// HasMemory reports whether there is room for more, and otherwise has Wake called once there is. Both may be nil.
	ChargeRecords func(bytes int64)
	HasMemory     func() bool

	// LookUp, unless nil, finds the address of a host of a new crawl, and soon calls found with it, or with "". It must not block.
	LookUp func(host string, found func(address string))
	// ExpectTurn, unless nil, is as in gate.Table.Announce.
	ExpectTurn func(host string, next gate.Announcement)

	// Garbled, unless nil, is told when reads of one object have each brought other bytes.
	Garbled func()

	// LooseMailBytes is zero, but for simulations with little mail: see looseMailBytes.
	LooseMailBytes int64

	// AdServers are the hosts that count as advertising.
	AdServers adservers.List
	// SamplesAtOnce lets a test of sampling do without the pages of rendering.SampleAfter.
	SamplesAtOnce bool
	// Renderers returns the addresses of those that are live. If there is none, it reports
	// whether the cluster may have some all the same. Nil means that it has none.
	Renderers func() (live []string, expected bool)
}

// Outages is what the worker knows of its own trouble.
type Outages struct {
	// Halted reports whether the holder knows that it lacks its lease, the leader, the store, its disk or memory.
	// That time uses up no limit and no patience. Nil means never.
	Halted func() bool
	// Stalled, unless nil, returns for how long the worker has stood still since it started.
	Stalled func() time.Duration
	// WebDown reports whether the holder has reason to think that it, or the whole cluster,
	// reaches no site. Meanwhile failures are not held against URLs or hosts. Nil means never.
	WebDown func() bool
	// WebReachedSince reports whether the holder has proof that it has reached the web since then. If
	// not, it sets out to get some. No host is given up without it. Nil means always.
	WebReachedSince func(then time.Time, host string) bool
}
