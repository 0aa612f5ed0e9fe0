package member

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// AppliedEntries is the length that raft's log has reached.
func (m *Member) AppliedEntries() uint64 { return m.running().server.AppliedIndex() }

// BeforeSync has f called as part of each timed sync.
func (c *Config) BeforeSync(f func()) { c.beforeSync = f }

// RaiseAlarm does what etcd does when a write would pass its quota.
func (m *Member) RaiseAlarm(ctx context.Context) error {
	node := m.running()
	_, err := node.server.Alarm(ctx, &etcdserverpb.AlarmRequest{MemberID: node.id.ID, Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE})
	return err
}

// SeemLossy has all of a member's packets count as lost while f reports true.
func (c *Config) SeemLossy(f func() bool) { c.seemsLossy = f }
