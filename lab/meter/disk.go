package meter

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"path"
	"sync"
	"time"
)

// starvedWait is how long a request waits for a starved disk.
const starvedWait = 20 * time.Second

// A starvedDisk is one of the disks among which a store divides its objects by a hash of their names.
// While it starves, each request for an object on it waits. So does each listing, since the bucket's index lies on all disks.
type starvedDisk struct {
	disks       uint32
	holds       string
	from, until time.Time

	mu   sync.Mutex
	disk uint32
}

// Starve slows one of so many disks down between two times. It is the disk of the last object before then
// that is asked for and whose name matches the pattern holds, or else the first disk.
func (m *Meter) Starve(disks int, holds string, from, until time.Time) {
	m.starved.Store(&starvedDisk{disks: uint32(disks), holds: holds, from: from, until: until})
}

// await reports false if the client has given up. An upload then does not land.
func (d *starvedDisk) await(r *http.Request) bool {
	if !d.delays(objectOf(r), time.Now()) {
		return true
	}
	select {
	case <-time.After(min(starvedWait, time.Until(d.until))):
		return true
	case <-r.Context().Done():
		return false
	}
}

func (d *starvedDisk) delays(name string, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	sum := sha256.Sum256([]byte(name))
	disk := binary.BigEndian.Uint32(sum[:]) % d.disks
	if now.Before(d.from) {
		if matches, _ := path.Match(d.holds, name); matches && name != "" { // A bad pattern matches nothing.
			d.disk = disk
		}
		return false
	}
	return now.Before(d.until) && (name == "" || disk == d.disk)
}
