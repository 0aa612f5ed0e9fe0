package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// Ports, counted from a coordinator's API.
const (
	raftPort  = 2
	guardPort = 3
)

// ErrClosed is what Err returns after Close.
var ErrClosed = errors.New("the ledger member was closed")

// Config describes a member. Its addresses are those of the coordinators' APIs.
type Config struct {
	Name, Dir         string
	Listen, Advertise string
	Peers             map[string]string // by name, this member included; empty for a lone one
	// Replaces is the address of the coordinator that had this name before, if it
	// has moved. Without it the others refuse a known name at a new address.
	Replaces string
	Secret   string
	Store    store.Store
	Log      *slog.Logger
	// BackedUp says that a backup will call TriedOpening, for which a restore then waits.
	BackedUp bool
	// TakeOver gives the cluster its replica and its ledger store. It is nil if the cluster has neither.
	TakeOver func(context.Context) error `json:"-"`
	// Restart is RestartProcess if the process is the member's own. If it is nil, a full disk ends the process.
	Restart func() error `json:"-"`
	// Advice is logged if that happens.
	Advice string

	beforeSync func()      // if set, a test makes the disk seem slow with it
	seemsLossy func() bool // likewise for its links
}

// complete checks the configuration and fills in what follows from the rest.
func (c Config) complete() (Config, error) {
	if c.Name == "" || c.Dir == "" || c.Store == nil {
		return c, errors.New("a ledger member needs a name, a directory and a store")
	}
	if _, listed := c.Peers[c.Name]; !listed && len(c.Peers) > 0 {
		return c, fmt.Errorf("--peers does not name this coordinator, %q", c.Name)
	}
	if host, _, _ := net.SplitHostPort(c.Advertise); host == "" || net.ParseIP(host).IsUnspecified() {
		c.Advertise = cmp.Or(c.Peers[c.Name], c.Listen)
	}
	peers := map[string]string{}
	maps.Copy(peers, c.Peers)
	peers[c.Name] = c.Advertise
	c.Peers = peers
	for name, address := range c.Peers {
		if _, err := rpc.OffsetPort(address, guardPort); err != nil {
			return c, fmt.Errorf("coordinator %s: %w", name, err)
		}
	}
	c.Log = cmp.Or(c.Log, slog.Default())
	return c, nil
}

// Member is one coordinator's part of the ledger, across all its raft identities.
type Member struct {
	cfg    Config
	disk   *disk
	caller *caller
	proxy  *proxy
	client *clientv3.Client

	ready chan struct{} // closed when it first may answer
	stop  context.CancelCauseFunc
	done  chan struct{}
	err   error // set before done is closed

	// diskMu is held while the disk changes, and is taken before mu. It guards
	// offered and unchecked, and no session begins or ends without it.
	diskMu    sync.Mutex
	offered   *identity
	unchecked string // the database of this session, if some of its values have no checksums

	// changeMu makes a leader change the membership one step at a time.
	changeMu sync.Mutex

	mu            sync.Mutex
	status        Status // all but what raft knows
	raft          *raftNode
	waiverUntil   time.Time
	waitBegan     time.Time // for its present or next identity
	bootstrapping backup.Bootstrapping
}

// Start returns once this member has caught up and may answer. Until then it
// logs what it is waiting for. The context bounds only that wait.
func Start(ctx context.Context, cfg Config) (*Member, error) {
	cfg, err := cfg.complete()
	if err != nil {
		return nil, err
	}
	security, err := rpc.NewLedgerSecurity(cfg.Secret)
	if err != nil {
		return nil, err
	}
	disk, err := openDisk(cfg.Dir, cfg.Log)
	if err != nil {
		return nil, err
	}
	m := &Member{
		cfg: cfg, disk: disk, caller: newCaller(security), proxy: &proxy{},
		ready: make(chan struct{}), done: make(chan struct{}),
	}
	m.status = Status{Name: cfg.Name, Address: cfg.Advertise, Roster: sortedNames(cfg.Peers)}
	m.publishRecord()
	closePorts, err := m.listen(security)
	if err != nil {
		disk.close()
		return nil, err
	}
	m.client = m.proxy.client()

	life, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	m.stop = stop
	if r := disk.record; r.Claimed { // The store's gateways prove themselves while the members bootstrap, and not afterwards.
		go store.CheckClaim(store.Hurried(life), cfg.Store, r.Epoch.Cluster)
	}
	go func() {
		defer close(m.done)
		m.err = m.run(life)
		cfg.restartIfFull(m.err)
		closePorts()
		m.caller.close()
		m.client.Close()
		m.diskMu.Lock() // a handler may still be at work
		defer m.diskMu.Unlock()
		m.update(func(s *Status) { s.Session = "" })
		disk.close()
	}()
	select {
	case <-m.ready:
		return m, nil
	case <-m.done:
		return nil, m.err
	case <-ctx.Done():
		m.Close()
		return nil, ctx.Err()
	}
}

// run takes one identity after another, until it is closed or cannot go on.
func (m *Member) run(ctx context.Context) error {
	for {
		id, err := m.await(ctx)
		if err != nil {
			return err
		}
		var lost identityLost
		if err := m.serve(ctx, id); !errors.As(err, &lost) {
			return err
		}
		m.cfg.Log.Warn("ledger: stopped this member, which will rejoin", "why", string(lost))
	}
}

// Client returns a client that calls this member without a socket. It has only
// KV and Watcher. While the member rejoins, calls fail with rpctypes.ErrNoLeader
// and watches are closed; revisions carry on afterwards.
func (m *Member) Client() *clientv3.Client { return m.client }

// IsLeader reports whether this member believes that it leads. One that was
// frozen or cut off may be wrong for an election timeout.
func (m *Member) IsLeader() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.status.Serving && m.raft.leads()
}

// Bootstrapping says how this member's epoch began. Its QuorumEnded is zero unless the member saw
// that while it waited for its present identity, and so whenever it has joined as a learner.
func (m *Member) Bootstrapping() backup.Bootstrapping {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bootstrapping
}

// HandOver asks the member of that name to lead in this one's place. It may fail without a word.
func (m *Member) HandOver(ctx context.Context, name string) {
	_ = m.lead(ctx, func(ctx context.Context, node *raftNode, seats []Seat) error {
		var next Seat
		for _, seat := range seats {
			if seat.Name == name && !seat.Learner && seat.Since >= next.Since {
				next = seat
			}
		}
		return node.server.MoveLeader(ctx, node.id.ID, next.ID)
	})
}

// Done is closed when the member has stopped for good.
func (m *Member) Done() <-chan struct{} { return m.done }

// Err says why the member stopped, or is nil while it has not.
func (m *Member) Err() error {
	if wait.Closed(m.done) {
		return m.err
	}
	return nil
}

// Close stops the member. A leader first hands over to another.
func (m *Member) Close() {
	m.stop(ErrClosed)
	<-m.done
}

// Status returns what this member tells the others about itself.
func (m *Member) Status() Status {
	m.mu.Lock()
	s, node := m.status, m.raft
	if time.Now().After(m.waiverUntil) {
		s.Waived, s.Restore = nil, false
	}
	m.mu.Unlock()
	s.Unled, s.Seated = node != nil && !node.hasLeader(), node != nil && node.isSeated()
	if node != nil && node.leads() {
		s.Leads = node.seats()
	}
	return s
}

func (m *Member) update(change func(*Status)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.status)
}

// publishRecord copies the disk's record into the status, and binds the store once that is claimed.
func (m *Member) publishRecord() {
	r := m.disk.record
	if r.Claimed {
		store.Bind(m.cfg.Store, r.Epoch.Cluster, m.cfg.Log)
	}
	m.update(func(s *Status) { s.Promised, s.Cluster, s.Claimed = r.Promised, r.Epoch.Cluster, r.Claimed })
}
