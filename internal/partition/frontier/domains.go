package frontier

// What a crawl has saved of a registered domain lies in the hosts tree too, in the record of a host that has no URLs.
// Charging adds to that record without reading it. It is read only for a caller that has a limit to keep.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A Domain keeps the usage of a registered domain in memory, until it is released.
type Domain struct{ record *host }

// domainState is what a host needs if it stands for a domain.
type domainState struct {
	pinned  bool  // by a Domain
	charged Usage // in the epoch of its last edit
}

// Charge adds to the usage of an item's host and domain. The item must be taken, and not yet done.
func (f *Frontier) Charge(item Item, used Usage) {
	f.mu.Lock()
	defer f.mu.Unlock()
	h := f.hosts[item.host]
	h.used = h.used.plus(used)
	f.markEdited(h)

	if h.domainID == 0 {
		h.domainID = f.hasher.domainID(crawl.RegisteredDomain(h.name))
	}
	d := f.host(h.domainID)
	if d.edited != f.epoch {
		d.charged = Usage{}
	}
	d.used, d.charged = d.used.plus(used), d.charged.plus(used)
	f.markEdited(d)
}

// dropFlushedUsage follows a flush. A record that is not whole must not add again what that has taken.
func (h *host) dropFlushedUsage(epoch uint64) {
	switch {
	case h.whole:
	case h.edited > epoch:
		h.used = h.charged
	default:
		h.used = Usage{}
	}
}

// Used returns what has been charged to a host. It knows that only of hosts that are
// in the window, or have URLs taken.
func (f *Frontier) Used(host string) Usage {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[f.hasher.hostID([]byte(host))]; h != nil {
		return h.used
	}
	return Usage{}
}

// OpenDomain begins to find out the usage of a domain that is not open yet.
func (f *Frontier) OpenDomain(name string) Domain {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := f.host(f.hasher.domainID(name))
	d.name, d.pinned = name, true
	if d.whole = d.whole || len(f.trees[hostsTree]) == 0; !d.whole {
		f.window.unreadDomains = append(f.window.unreadDomains, d.id)
		f.afterChange()
	}
	return Domain{d}
}

// ReleaseDomain undoes OpenDomain.
func (f *Frontier) ReleaseDomain(d Domain) {
	f.mu.Lock()
	defer f.mu.Unlock()
	d.record.pinned = false
	f.forget(d.record)
}

// UsedBy returns what has been charged to a domain. It reports false if that is yet to be read: see ReadDomains.
func (f *Frontier) UsedBy(d Domain) (_ Usage, known bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return d.record.used, d.record.whole
}

// ReadDomains names the open domains whose usage has become known since the last call.
func (f *Frontier) ReadDomains() (names []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	names, f.window.readDomains = f.window.readDomains, nil
	return names
}

// readDomains is a step of the loader.
func (f *Frontier) readDomains(j *job) error {
	if err := j.acquire(f.hostsInUse); err != nil {
		return err
	}
	defer f.hostsInUse.Release(1)
	var ids []uint64
	f.locked(func() {
		j.reading, ids = f.trees, slices.Clone(f.window.unreadDomains[:min(len(f.window.unreadDomains), maxStride)])
	})
	slices.Sort(ids)
	records, err := readRecords(j, slices.Compact(slices.Clone(ids)))
	if err != nil {
		return err
	}
	f.locked(func() {
		f.window.unreadDomains = f.window.unreadDomains[len(ids):]
		for _, r := range records {
			d := f.complete(r)
			if d.pinned {
				f.window.readDomains = append(f.window.readDomains, d.name)
			}
			f.forget(d)
		}
	})
	return nil
}
