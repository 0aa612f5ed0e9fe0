package partition

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/frontier"
	"github.com/harborlight/fairshare/internal/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	maxOutboxBytes = 32 << 20
	// A shard with fewer URLs commits at once, since its siblings may be waiting for its links.
	hungryURLs = 1000
)

// A shard is one of the partitions of a crawl that is split by the hashes of its
// hosts. This is an experiment: each shard is a crawl of its own in the ledger, named
// "split GROUP INDEX COUNT", with " lend" after that if it may also lend visits.
//
// Links to other shards' hosts are committed with their page, in an outbox. They are
// sent after that commit, and again until the receiver has committed them. Its
// frontier makes repeats harmless.
type shard struct {
	group        string
	index, count int
	lends        bool

	repeats *frontier.Repeats
	split   []crawl.LinksBuilder // scratch, by shard
	open    map[int]*wire.Parcel // for the next cut
	unacked map[*wire.Parcel]int // with their sizes
	bytes   int
	unsent  []*wire.Parcel  // committed
	waiting []chan struct{} // senders of the parcels that the next cut holds
}

func shardOf(spec crawl.Spec) *shard {
	s := &shard{lends: strings.HasSuffix(spec.Name, " lend")}
	if _, err := fmt.Sscanf(spec.Name, "split %s %d %d", &s.group, &s.index, &s.count); err != nil || s.index < 0 || s.index >= s.count || s.count > 1024 {
		return nil
	}
	s.repeats, s.split = frontier.NewRepeats(), make([]crawl.LinksBuilder, s.count)
	s.open, s.unacked = map[int]*wire.Parcel{}, map[*wire.Parcel]int{}
	return s
}

func (s *shard) name(index int) string { return fmt.Sprint(s.group, "/", index) }

func (s *shard) owner(url []byte) int {
	return int(xxh3.Hash(weburl.HostBytes(url)) >> 32 * uint64(s.count) >> 32)
}

// route puts other shards' links into the outbox, and returns this one's.
func (s *shard) route(from crawl.Entry, links crawl.Links) crawl.Links {
	for i := range s.split {
		s.split[i].Reset()
	}
	for url, hop := range links.All() {
		s.split[s.owner(url)].Add(url, hop)
	}
	for i := range s.split {
		if i == s.index || len(s.split[i].Links()) == 0 {
			continue
		}
		if links := s.repeats.Drop(s.split[i].Links()); len(links) > 0 {
			if s.open[i] == nil {
				s.open[i] = &wire.Parcel{Shard: s.name(i)}
			}
			s.open[i].Pages = append(s.open[i].Pages, &wire.PageLinks{Url: from.URL, Path: from.Path, Depth: from.Depth, Seed: from.Seed, Links: links})
		}
	}
	return s.split[s.index].Links()
}

func (s *shard) hold(parcels []*wire.Parcel) {
	for _, parcel := range parcels {
		s.unacked[parcel] = proto.Size(parcel)
		s.bytes += s.unacked[parcel]
	}
}

// cut moves the open parcels into c.
func (s *shard) cut(c *Cut) {
	c.parcels, c.senders, s.waiting = slices.Collect(maps.Values(s.open)), s.waiting, nil
	clear(s.open)
	s.hold(c.parcels)
	if c.outbox = c.parcels; c.keep == 0 {
		c.outbox = slices.Collect(maps.Keys(s.unacked))
	}
}

// Shard names the partition if its crawl is split, and says whether it may lend.
func (p *Partition) Shard() (name string, lends bool) {
	if p.shard == nil {
		return "", true
	}
	return p.shard.name(p.shard.index), p.shard.lends
}

// Outbox returns, once each, the parcels that are committed and must be sent.
func (p *Partition) Outbox() (parcels []*wire.Parcel) {
	if p.shard != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		parcels, p.shard.unsent = p.shard.unsent, nil
	}
	return parcels
}

// Forwarded forgets a parcel that its receiver has committed.
func (p *Partition) Forwarded(parcel *wire.Parcel) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shard.bytes -= p.shard.unacked[parcel]
	delete(p.shard.unacked, parcel)
	p.cfg.Wake()
}

// Receive takes another shard's links. The result is closed once they are committed,
// and is nil if there is no room for them now.
func (p *Partition) Receive(parcel *wire.Parcel) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.frontier.Stats().Throttled != "" {
		return nil
	}
	for _, page := range parcel.Pages {
		p.frontier.Add(crawl.Entry{URL: page.Url, Path: page.Path, Depth: page.Depth, Seed: page.Seed}, page.Links)
	}
	committed := make(chan struct{})
	p.shard.waiting = append(p.shard.waiting, committed)
	p.changes.results++
	p.cfg.Wake()
	return committed
}
