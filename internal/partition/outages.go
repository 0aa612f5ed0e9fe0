package partition

// This file keeps the time of our own outages out of max_seconds, embed_wait_s, and the patience with hosts, with the targets of redirects and with the files that renders await.

import (
	"cmp"
	"time"
)

// outages is what the partition last saw of them. The times are zero if all was well.
type outages struct {
	haltedAt time.Time // when the halt began
	anyAt    time.Time // up to when the outage has been taken off the running time

	stalled time.Duration // likewise, of Config.Stalled
	lost    time.Duration // to them all, since expireTargets has last looked
}

func (p *budget) stalled() time.Duration {
	if p.cfg.Stalled == nil {
		return 0
	}
	return p.cfg.Stalled()
}

func (p *budget) halted() bool { return p.cfg.Halted != nil && p.cfg.Halted() }

func (p *budget) webDown() bool { return p.cfg.WebDown != nil && p.cfg.WebDown() }

// inOutage reports whether the crawl's clocks stand still. In a divided crawl they do so in all partitions if one has an outage.
func (p *budget) inOutage() bool { return p.halted() || p.webDown() || p.restIsHalted }

// discountOutages must come before any look at the crawl's running time.
func (p *budget) discountOutages(now time.Time) {
	o := &p.outages
	lost := p.stalled() - o.stalled
	if o.stalled += lost; lost > 0 && o.haltedAt.IsZero() {
		o.haltedAt = now.Add(-lost)
		p.embedWait.waited -= min(lost, p.embedWait.waited+now.Sub(cmp.Or(p.embedWait.since, now)))
	}
	if !o.anyAt.IsZero() {
		lost, o.anyAt = now.Sub(o.anyAt), time.Time{}
	}
	p.limits.began, o.lost = p.limits.began.Add(lost), o.lost+lost
	if lost > 0 {
		p.renders.Excuse(now, lost)
	}
	if p.inOutage() {
		o.anyAt = now
	}
	// While the web is down hosts are still probed, and each failure is excused by itself.
	switch halted := p.halted(); {
	case halted && o.haltedAt.IsZero():
		o.haltedAt = now
	case !halted && !o.haltedAt.IsZero():
		for _, h := range p.queue.hosts {
			h.trouble.Excuse(o.haltedAt, now)
		}
		o.haltedAt = time.Time{}
	}
}
