package member

// This file moves the lead off a slow disk. Every write waits for the leader's sync, but for only
// the faster follower's. Raft does not see to that, since the leader's heartbeats still pass.

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A crawl's start waits for about twelve of the leader's syncs, and should take a quarter of a second at most.
	slowSync = 20 * time.Millisecond
	// The lead goes to a follower that has synced so many times as fast, in two trials in a row.
	// Disks that are slow together, or only for a moment, are not worth a change of leader.
	clearlyFaster = 3
)

// timeSync returns how long a small write takes to reach the disk, in the way that raft's do.
func (m *Member) timeSync() (time.Duration, error) {
	began := time.Now()
	if m.cfg.beforeSync != nil {
		m.cfg.beforeSync()
	}
	f, err := os.OpenFile(m.disk.path(probeFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	_, err = f.Write([]byte{0})
	_ = fileutil.Fdatasync(f) // a disk whose syncs fail stops raft itself
	return time.Since(began), err
}

// shunSlowDisk hands the lead over whenever this member's disk is slow and a follower's is not.
func (m *Member) shunSlowDisk(ctx context.Context, node *raftNode) {
	for wait.Sleep(ctx, watchInterval) {
		followers := slices.DeleteFunc(node.seats(), func(s Seat) bool { return s.Learner || s.ID == node.id.ID })
		if !node.leads() || len(followers) == 0 {
			continue
		}
		if took, _ := m.timeSync(); took < slowSync {
			continue
		}
		if faster := m.fasterAmong(ctx, m.fasterAmong(ctx, followers)); len(faster) > 0 {
			m.cfg.Log.Warn("ledger: handing the lead over, as this coordinator's disk is slow", "to", faster[0].Name)
			// Raft takes no writes until the follower leads, or for an election timeout if it fails to.
			handing, cancel := node.underThisLeader(ctx)
			_ = node.server.MoveLeader(handing, node.id.ID, faster[0].ID) // if this member still leads, it tries again
			cancel()
		}
	}
}

// fasterAmong has the followers sync at the same time as this member, and returns those
// that were clearly faster. Their times include the call, so a poor link counts too.
func (m *Member) fasterAmong(ctx context.Context, followers []Seat) (faster []Seat) {
	if len(followers) == 0 {
		return nil
	}
	began, theirs := time.Now(), make([]time.Duration, len(followers))
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	for i, seat := range followers {
		asking.Go(func() {
			if m.caller.call(ctx, seat.Address, syncPath, statusTimeout, seat.ID, nil) == nil {
				theirs[i] = time.Since(began)
			}
		})
	}
	ours, _ := m.timeSync()
	cancel()
	asking.Wait()
	for i, took := range theirs {
		if ours >= slowSync && took > 0 && took*clearlyFaster < ours {
			faster = append(faster, followers[i])
		}
	}
	return faster
}

// trySync is a follower's part in such a trial. It fails unless this member serves under that identity.
func (m *Member) trySync(id uint64) error {
	if s := m.Status(); !s.Serving || s.ID != id {
		return errors.New("not serving")
	}
	_, err := m.timeSync()
	return err
}
