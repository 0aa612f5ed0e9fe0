package member

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/harborlight/fairshare/internal/wire"
)

// Within DIR/ledger.
const (
	recordFile      = "guard.json"
	certificateFile = "node.crt"
	keyFile         = "node.key"
	probeFile       = "probe"
	roomFile        = "room"
	keptDir         = "kept"
	dataPrefix      = "etcd-"
)

// epoch is one raft group in the life of a cluster.
type epoch struct {
	Cluster string   `json:"cluster"` // the same in all epochs; the store has it too
	Number  uint64   `json:"number"`
	Group   uint64   `json:"group"`  // etcd's cluster ID, by which it ignores other epochs
	Roster  []string `json:"roster"` // every coordinator's name, sorted

	Bootstrapper string `json:"convener,omitempty"`   // if it may call the first election
	Shared       bool   `json:"shared,omitempty"`     // as in DiskStatus; so are all from format 8 on
	Overridden   bool   `json:"overridden,omitempty"` // its quorum began as less than a majority of the roster
	Doubtful     bool   `json:"doubtful,omitempty"`   // it began with one disk lost and another absent, so it may lack the last writes
}

// identity is what a member runs raft as, once.
type identity struct {
	Epoch epoch  `json:"epoch"`
	ID    uint64 `json:"id"`
}

// record is the guard's own durable state. Replacing it is what switches from
// one identity's data to the next one's.
type record struct {
	identity
	// Before is set until a learner has caught up. Its log is then worth less than that of the identity before it, which is zero if there was none.
	Before   *identity `json:"before,omitempty"`
	Promised uint64    `json:"promised"`
	Claimed  bool      `json:"claimed"`
	// Format is the wire.Format that last saved it. No member runs raft before it has saved,
	// so whatever a newer release has written, here or to the store, is behind its number.
	Format int `json:"format"`
	// SameFormat repeats it from format 10 on, so that a wrong bit does not pass for a newer release.
	SameFormat int    `json:"same_format,omitempty"`
	Sum        uint32 `json:"sum,omitempty"` // of all but those; formats before 9 have none
}

func (r record) checksum() uint32 {
	r.Format, r.SameFormat, r.Sum = 0, 0, 0
	data, _ := json.Marshal(r) // it has only texts and numbers
	return crc32.ChecksumIEEE(data)
}

// isDamaged cannot judge the record of a newer release, which may have further fields.
func (r record) isDamaged() bool {
	return r.SameFormat != 0 && r.SameFormat != r.Format || r.Sum != 0 && r.Format <= wire.Format && r.Sum != r.checksum()
}

// lastVoter returns the identity whose log counts at a bootstrap.
func (r record) lastVoter() identity { return *cmp.Or(r.Before, &r.identity) }

// disk is a member's directory. Member.diskMu guards it.
type disk struct {
	dir    string
	lock   *fileutil.LockedFile
	record record
	// keep has the current data moved to keptDir when it is replaced. It is damaged, or has no checksums,
	// so that nothing proves its replacement to be better.
	keep bool
}

func openDisk(parent string, log *slog.Logger) (*disk, error) {
	d := &disk{dir: filepath.Join(parent, "ledger")}
	if err := makeDir(d.dir); err != nil {
		return nil, err
	}
	var err error
	d.lock, err = fileutil.TryLockFile(d.path("lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("is another coordinator using %s? %w", parent, err)
	}
	data, err := os.ReadFile(d.path(recordFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if err == nil && (json.Unmarshal(data, &d.record) != nil || d.record.isDamaged()) {
		log.Error("ledger: the guard's record is damaged, so this disk counts as empty", "file", d.path(recordFile))
		d.record = record{}
	}
	if d.record.Format > wire.Format {
		d.close()
		return nil, fmt.Errorf("%s has data of format %d, and this release knows only up to %d; run the newer release, as this one could lose saved pages",
			parent, d.record.Format, wire.Format)
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *disk) close() { d.lock.Close() }

func (d *disk) path(name string) string { return filepath.Join(d.dir, name) }

// dataDir is where etcd keeps an identity's data.
func (d *disk) dataDir(id uint64) string { return d.path(fmt.Sprintf("%s%016x", dataPrefix, id)) }

// checkRoom fails if the disk could not hold a new identity's log and as much again, which etcd sets aside at once.
func (d *disk) checkRoom() error {
	file, err := os.Create(d.path(roomFile))
	if err == nil {
		err = errors.Join(fileutil.Preallocate(file, 2*wal.SegmentSizeBytes, true), file.Close(), os.Remove(file.Name()))
	}
	if isFull(err) {
		return fmt.Errorf("this coordinator's disk is full: %w", err)
	}
	return nil // The step that follows will report anything else.
}

// save replaces the record, atomically and durably. After an error either may be
// on the disk, so the data of both must be kept.
func (d *disk) save(r record) error {
	r.Format, r.SameFormat, r.Sum = wire.Format, wire.Format, r.checksum()
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	temp := d.path(recordFile + ".new")
	if err := writeFile(temp, strings.NewReader(string(data)), int64(len(data))); err != nil {
		return err
	}
	if err := os.Rename(temp, d.path(recordFile)); err != nil {
		return err
	}
	if err := syncDir(d.dir); err != nil {
		return err
	}
	d.record = r
	return nil
}

// tryOut makes a learner the current identity, but keeps the last voter's data until the learner is adopted.
func (d *disk) tryOut(id identity, claimed bool) error {
	before := d.record.lastVoter()
	if before.Epoch.Cluster != id.Epoch.Cluster || before.Epoch.Number > id.Epoch.Number { // It is no part of the leader's history.
		before = identity{}
	}
	err := d.save(record{identity: id, Before: &before, Promised: max(d.record.Promised, id.Epoch.Number), Claimed: claimed})
	if err == nil {
		d.tidy()
	}
	return err
}

// adopt makes an identity, whose data is durable, the current one.
func (d *disk) adopt(id identity, claimed bool) error {
	old := d.dataDir(d.record.lastVoter().ID)
	if err := d.save(record{identity: id, Promised: max(d.record.Promised, id.Epoch.Number), Claimed: claimed}); err != nil {
		return err
	}
	if _, err := os.Stat(old); err == nil && d.keep && os.RemoveAll(d.path(keptDir)) == nil {
		_ = os.Rename(old, d.path(keptDir)) // it is only for the operator
	}
	d.keep = false
	d.tidy()
	return nil
}

// tidy removes the data of all identities but the current one and the last voter. It must follow a
// successful save. What it fails to remove is harmless, and is tried again later.
func (d *disk) tidy() {
	entries, _ := os.ReadDir(d.dir)
	for _, entry := range entries {
		if path := d.path(entry.Name()); strings.HasPrefix(entry.Name(), dataPrefix) && path != d.dataDir(d.record.ID) && path != d.dataDir(d.record.lastVoter().ID) {
			os.RemoveAll(path)
		}
	}
}

// writeFile writes exactly size bytes and syncs them.
func writeFile(path string, data io.Reader, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, data, size)
	return errors.Join(err, file.Sync(), file.Close())
}

// makeDir is os.MkdirAll that survives a power loss.
func makeDir(path string) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	parent := filepath.Dir(path)
	if err := makeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(parent)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
