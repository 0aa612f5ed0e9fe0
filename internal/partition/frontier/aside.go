package frontier

// minAsideHosts may be set aside however small the budget is, and an eighth as many if the pool is full.
// A larger budget allows a window's worth. There has to be a floor, because a crawl that is crowded gives
// up hosts early, and a neighbour's use of memory must not cost a crawl with a few hosts any page.
const minAsideHosts = 2048

// minHostsInHand are enough to keep a worker's slots busy.
const minHostsInHand = 128

// SetAside takes a host that cannot be fetched from for a while out of the window, so that others
// can use its place, or else brings it back. It returns how many of its URLs can be taken now.
// Like taking, this is volatile.
func (f *Frontier) SetAside(host string, aside bool) (ready int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	h := f.hosts[f.hasher.hostID([]byte(host))]
	if h == nil || !h.whole || h.postponed {
		return 0 // It is outside the window, and has no URL taken.
	}
	defer f.afterChange()
	switch {
	case aside && !h.aside:
		h.aside = true
		if h.active {
			f.deactivate(h)
		}
		f.window.aside++
		f.window.waiting -= h.untaken()
	case !aside && h.aside:
		h.aside = false
		f.window.aside--
		f.window.waiting += h.untaken()
		if h.waits() {
			f.activate(h)
		}
		f.forget(h)
	}
	return len(h.ready)
}

// Queued returns how many of a host's URLs are still to be taken, ready or not. It knows
// only of hosts that are in the window, are set aside, or have URLs taken.
func (f *Frontier) Queued(host string) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[f.hasher.hostID([]byte(host))]; h != nil && !h.postponed {
		return h.untaken()
	}
	return 0
}

// AllReported reports whether Changed has named every host that has URLs, and no more are to come.
func (f *Frontier) AllReported() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	loading := len(f.window.low) > 0 || f.spilled && f.loader.reading != nil
	return !loading && f.window.waiting == 0 && len(f.window.postponed)+len(f.window.changed) == 0 && f.backlog.links == 0 && f.lists.unread() == nil
}

// crowded reports whether the hosts that are set aside, and the URLs that the caller has in hand, leave no room for more.
func (f *Frontier) crowded() bool {
	beyondFloor := f.window.aside >= minAsideHosts || f.window.aside >= minAsideHosts/8 && f.cfg.Memory.Crowded()
	return f.outgrows(f.budget) && beyondFloor
}

func (f *Frontier) outgrows(b budget) bool {
	return f.spilled && (f.window.aside >= b.windowHosts() || f.takenBytes > b.windowBytes())
}

// hasRoom reports whether a spilled frontier may bring another host into its window. A host leaves that
// when its last URL is taken, but the caller keeps it for several turns more, so those count too.
func (f *Frontier) hasRoom() bool {
	limit := f.budget.windowHosts()
	return f.window.hosts < limit && f.window.inHand-f.window.aside < max(limit, minHostsInHand) && !f.crowded()
}
