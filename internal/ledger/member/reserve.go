package member

// Without coordinators nobody can delete a crawl, and with `up` it is the crawls that fill their disk. So a member keeps room
// for its database to grow into, and a file with enough for a new identity. It gives that up to bootstrap, but not to join others that serve.

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/harborlight/fairshare/internal/sys/aside"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	reserveFile = "reserve"
	// slackBytes is by how much the database can grow on a full disk, and what the reserve leaves free for small files.
	slackBytes   = 8 << 20
	reserveEvery = 5 * time.Second
)

// keepRoom takes what it can get, until ctx ends. What is missing is taken when there is room again.
func (m *Member) keepRoom(ctx context.Context, node *raftNode) {
	for more := true; more; more = wait.Sleep(ctx, reserveEvery) {
		database, err := os.OpenFile(datadir.ToBackendFileName(m.disk.dataDir(node.id.ID)), os.O_WRONLY, 0) // etcd may have replaced it
		if err != nil {
			continue
		}
		aside.Set(database, node.server.Backend().Size()+slackBytes)
		if info, err := database.Stat(); err == nil && m.cfg.Restart != nil { // Otherwise nobody will start it again.
			m.disk.reserve(wal.SegmentSizeBytes + 2*info.Size() + slackBytes)
		}
		database.Close()
	}
}

func (d *disk) reserve(size int64) {
	file, err := os.OpenFile(d.path(reserveFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if free, _, known := aside.Room(d.dir); err == nil && known {
		if size = min(size, aside.Of(info)+free-slackBytes); size > aside.Of(info) {
			aside.Set(file, size)
		}
	}
}

// spendReserve also takes the room that etcd had set aside for the next file of its log, which a crash leaves behind.
func (d *disk) spendReserve() {
	unused, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(d.dataDir(d.record.lastVoter().ID)), "*.tmp")) // An odd path only costs that room.
	for _, path := range append(unused, d.path(reserveFile)) {
		os.Remove(path) // It may be gone already.
	}
}
