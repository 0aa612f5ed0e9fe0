package frontier

// This file makes up the stored state of a frontier of any size. Each table is computed when it is read, and so takes no room.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sort"
	"strconv"
	"sync"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// A nation is the hosts of a made-up crawl, the largest first. Seven in ten of their URLs are pending.
type nation struct {
	*web
	hosts int
	seen  float64
	even  bool // or else their sizes follow Zipf's law
}

func (n nation) size(host int) int64 {
	if n.even {
		return max(int64(n.seen)/int64(n.hosts), 2)
	}
	return max(int64(n.seen/(math.Log(float64(n.hosts))+0.58)/float64(host+1)), 2)
}

// linked is how many of a host's seen URLs have names, so that links can lead to them. Its other keys are only filling.
func (n nation) linked(host int) int { return int(min(n.size(host)/4, 32+n.size(host)/1000)) }

// The folder of a URL says what it is.
const (
	seenFolder   = "/seen/"
	queuedFolder = "/queued/"
	newFolder    = "/new/"
)

func appendHost(b []byte, host int) []byte {
	return append(strconv.AppendInt(append(b, "www.h"...), int64(host), 10), ".example"...)
}

func (n nation) appendURL(b []byte, host int, folder string, page uint64) []byte {
	b = append(appendHost(append(b, "https://"...), host), folder...)
	bits := mix(uint64(host)<<32 + page)
	for i := range 6 {
		b = append(append(b, n.words[bits>>(10*i)%4096]...), '-')
	}
	return append(strconv.AppendUint(b, page, 10), ".html"...)
}

func mix(x uint64) uint64 {
	x = (x + 1) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xbf58476d1ce4e5b9
	return x ^ x>>29
}

// A madeUp is the frontier of a nation, with the runs that merges would have left.
type madeUp struct {
	nation
	keying
	ring    []ringHost // by id
	before  []int64    // for each value of the host's bits, how many keys lie before it
	objects map[string]func() []byte
	named   sync.Map // the sorted keys of the large hosts' linked URLs
	scope   []key
}

type ringHost struct {
	id   uint64
	host int
}

const (
	madeUpBlocks   = 512    // in a table of records
	madeUpURLs     = 80_000 // in a table of the queue or of filed links
	madeUpSeenKeys = 8 << 20 / keyBytes
	madeUpChecksum = 0x600d5eed // of every index
	madeUpRank     = crawl.Rank(4)
)

func newMadeUp(n nation) *madeUp {
	m := &madeUp{nation: n, keying: keying{bucketed: *bigBuckets}, ring: make([]ringHost, n.hosts), before: make([]int64, 1<<hostBits+1), objects: map[string]func() []byte{}}
	h := m.newHasher()
	var name []byte
	if !m.bucketed {
		m.before[1] = 2 * int64(n.hosts) // room for the scope in the oldest run
	}
	for host := range m.ring {
		name = appendHost(name[:0], host)
		m.ring[host], m.scope = ringHost{h.hostID(name), host}, append(m.scope, h.scopeFingerprint(name[len("www."):]).ranked(crawl.RankSeed))
		m.before[m.ring[host].id>>(64-hostBits)+1] += n.size(host)
	}
	var sorting sync.WaitGroup
	sorting.Go(func() { slices.SortFunc(m.scope, compareKeys) })
	slices.SortFunc(m.ring, func(a, b ringHost) int { return cmp.Compare(a.id, b.id) })
	sorting.Wait()
	for i := range 1 << hostBits {
		m.before[i+1] += m.before[i]
	}
	return m
}

func compareKeys(a, b key) int { return cmp.Or(cmp.Compare(a.hi, b.hi), cmp.Compare(a.lo, b.lo)) }

func (m *madeUp) keys() int64 { return m.before[1<<hostBits] }

// checkpoint describes it. The oldest run of the seen tree has a part of all keys, and there is a filed link for every so many keys.
func (m *madeUp) checkpoint(pool *Pool, oldestPart float64, keysPerFiled int64) []byte {
	var ts trees
	var sizes []int64
	for left, part := m.keys(), oldestPart; left > 100_000; left -= sizes[len(sizes)-1] {
		sizes, part = append(sizes, int64(float64(left)*part)), 0.55
		if left*keyBytes < 2*pool.largeRunBytes() {
			part = 0.25
		}
		ts[seenTree] = append(ts[seenTree], m.seenRun(sizes[len(sizes)-1], len(sizes) == 1))
	}
	if m.bucketed {
		ts[scopeTree] = tree{m.scopeRun()}
	}
	pending := m.queueRuns(&ts)
	ts[hostsTree] = tree{m.hostsRun()}
	for left := m.keys() / keysPerFiled; left > 20_000; left -= left * 4 / 10 {
		ts[evenLapTree] = append(ts[evenLapTree], m.filedRun(left*4/10, sizes[1]))
	}
	for _, t := range ts {
		for i := range t {
			t[i].tables = m.shelved(t[i].tables)
		}
	}
	c := &PendingCommit{
		Checkpoint: true, Discovered: m.keys(), f: newFrontier(Config{Pool: pool}, m.keying),
		snapshot: snapshot{number: 1, pending: pending, spilled: true, trees: &ts},
	}
	return c.compress(c.encode(func() {}), func() {})
}

func (m *madeUp) newName() string {
	n := uint64(len(m.objects))
	return pack.Name(int64(mix(n)%100_000), fmt.Sprintf("%016x", mix(n+1<<40)))
}

func (m *madeUp) shelved(tables []table) (all []table) {
	for part := range slices.Chunk(tables, shelfTables) {
		if len(part) >= shelfTables/8 {
			shelf, data := newShelf(m.newName(), part)
			m.objects[shelf.object.name], part = func() []byte { return data }, []table{shelf}
		}
		all = append(all, part...)
	}
	return all
}

// newTable describes a table before it exists, so its blocks are given room enough, and its index is made to fit its checksum.
func (m *madeUp) newTable(first, last key, records, blocks, bytes int64, fill func(add func(first key, block []byte))) table {
	o := &object{name: m.newName(), size: bytes + blocks*indexEntryBytes}
	m.objects[o.name] = func() []byte {
		var x index
		data := make([]byte, 0, o.size)
		fill(func(first key, block []byte) {
			data = append(data, block...)
			x = x.add(first, extentOf(data, len(data)-len(block)))
		})
		if int64(len(data)) > bytes || int64(x.blocks()) != blocks {
			panic(fmt.Sprintf("a table has %d bytes in %d blocks, and room for %d in %d", len(data), x.blocks(), bytes, blocks))
		}
		forgeChecksum(x, madeUpChecksum)
		return append(data[:bytes], x...)
	}
	return table{o, extent{bytes, blocks * indexEntryBytes, madeUpChecksum}, first, last, bytes, records}
}

// forgeChecksum sets the first four bytes. In an index they are part of the first block's key, which no search looks at.
func forgeChecksum(data []byte, want uint32) {
	forward := crc32.MakeTable(crc32.Castagnoli)
	var back [256]uint32
	for i, v := range forward {
		back[v>>24] = v<<8 ^ uint32(i)
	}
	clear(data[:4])
	state := ^want
	for _, b := range slices.Backward(data) {
		state = state<<8 ^ back[state>>24] ^ uint32(b)
	}
	binary.LittleEndian.PutUint32(data, ^state)
}

// filling returns one of the keys of a run of some size, which follow the hosts' sizes. It needs the bits of an earlier one, or zero.
func (m *madeUp) filling(i, size int64, bits int) (key, int) {
	at := min(float64(i)/float64(size)*float64(m.keys()), float64(m.keys())-0.5)
	if float64(m.before[min(bits+64, 1<<hostBits)]) <= at {
		bits = sort.Search(1<<hostBits, func(b int) bool { return float64(m.before[b+1]) > at })
	}
	for float64(m.before[bits+1]) <= at {
		bits++
	}
	part := (at - float64(m.before[bits])) / float64(m.before[bits+1]-m.before[bits])
	return key{uint64(bits)<<(64-hostBits) | uint64(part*urlMask), mix(uint64(i ^ size<<20))}, bits
}

func (m *madeUp) seenRun(size int64, oldest bool) (r run) {
	for from := int64(0); from < size; from += madeUpSeenKeys {
		n := min(madeUpSeenKeys, size-from)
		first, _ := m.filling(from, size, 0)
		last, _ := m.filling(from+n, size, 0)
		if first.lo, last = 0, (key{last.hi - 1, math.MaxUint64}); from+n == size {
			last.hi = math.MaxUint64
		}
		const perBlock = seenBlockBytes / keyBytes
		r.tables = append(r.tables, m.newTable(first, last, n, (n+perBlock-1)/perBlock, n*keyBytes, func(add func(key, []byte)) {
			var real []key
			if oldest {
				real = m.linkedKeys(first, last)
			}
			var block []byte
			bits, fillings := 0, n-int64(len(real))
			for i, done := int64(0), int64(0); done < n; done++ {
				k := last
				if i < fillings {
					k, bits = m.filling(from+i*n/fillings, size, bits)
				}
				if len(real) > 0 && !k.less(real[0]) {
					k, real = real[0], real[1:]
				} else {
					i++
				}
				if block = appendKey(block, k); len(block) == seenBlockBytes || done == n-1 {
					add(keyAt(block), block)
					block = block[:0]
				}
			}
		}))
	}
	return r
}

func (m *madeUp) scopeRun() (r run) {
	const perBlock = seenBlockBytes / keyBytes
	for keys := range slices.Chunk(m.scope, madeUpSeenKeys) {
		n := int64(len(keys))
		r.tables = append(r.tables, m.newTable(keys[0], keys[n-1], n, (n+perBlock-1)/perBlock, n*keyBytes, func(add func(key, []byte)) {
			for part := range slices.Chunk(keys, perBlock) {
				var block []byte
				for _, k := range part {
					block = appendKey(block, k)
				}
				add(part[0], block)
			}
		}))
	}
	return r
}

func (m *madeUp) firstHost(id uint64) int {
	return sort.Search(len(m.ring), func(i int) bool { return m.ring[i].id >= id&^urlMask })
}

// linkedKeys returns, in order, those of the scope and of the linked URLs that lie between two keys.
func (m *madeUp) linkedKeys(first, last key) (keys []key) {
	add := func(sorted []key) {
		from, _ := slices.BinarySearchFunc(sorted, first, compareKeys)
		to, _ := slices.BinarySearchFunc(sorted, last, compareKeys)
		keys = append(keys, sorted[from:to]...)
	}
	if !m.bucketed {
		add(m.scope)
	}
	h := m.newHasher()
	var url []byte
	for _, at := range m.ring[m.firstHost(first.hi):] {
		if at.id&^urlMask > last.hi {
			break
		}
		compute := func() (own []key) {
			for page := range m.linked(at.host) {
				url = m.appendURL(url[:0], at.host, seenFolder, uint64(page))
				own = append(own, h.fingerprint(url).ranked(madeUpRank))
			}
			slices.SortFunc(own, compareKeys)
			return own
		}
		if m.linked(at.host) > 256 {
			once, _ := m.named.LoadOrStore(at.host, sync.OnceValue(compute))
			compute = once.(func() []key)
		}
		add(compute())
	}
	slices.SortFunc(keys, compareKeys)
	return keys
}

// recordTable is a table whose records come from next, one by one.
func (m *madeUp) recordTable(first, last key, records, bytesEach int64, start func() (next func(value []byte) (key, []byte))) table {
	blocks := min(madeUpBlocks, (records+127)/128)
	return m.newTable(first, last, records, blocks, records*bytesEach+1024, func(add func(key, []byte)) {
		next := start()
		var plain, stored, value []byte
		for b := range blocks {
			var first, previous, k key
			plain = plain[:0]
			for range records*(b+1)/blocks - records*b/blocks {
				if k, value = next(value[:0]); len(plain) == 0 {
					first = k
				}
				plain, previous = appendKeyed(plain, previous, k, value), k
			}
			stored = appendBlock(stored[:0], plain)
			add(first, stored)
		}
	})
}

func (m *madeUp) pending(host int) int64 { return m.size(host) * 7 / 10 }

func (m *madeUp) entry(url []byte, host int, page uint64) *crawl.Entry {
	return &crawl.Entry{URL: string(url), Via: string(m.appendURL(make([]byte, 0, 128), host, seenFolder, page/8)), Path: "LLLL", Depth: 4, Seed: uint32(host)}
}

// queueRuns gives each run four tenths of the pending URLs that the older ones leave, and returns their number.
func (m *madeUp) queueRuns(ts *trees) (total int64) {
	pending := make([]int64, len(m.ring))
	for i, at := range m.ring {
		pending[i] = m.pending(at.host)
		total += pending[i]
	}
	var base uint64
	for part := 1.0; part > 0; {
		newer, older, first := part*0.6, part, base
		if newer*float64(total) < 20_000 {
			newer = 0
		}
		count := func(i int) int64 {
			shift := float64(m.ring[i].id&0xffff) / 0x10000
			return int64(float64(pending[i])*older+shift) - int64(float64(pending[i])*newer+shift)
		}
		var r run
		for i, skip := 0, int64(0); i < len(m.ring); {
			from, fromSkip, records := i, skip, int64(0)
			var last key
			for ; i < len(m.ring); i, skip = i+1, 0 {
				n := min(count(i)-skip, madeUpURLs-records)
				if records, skip = records+n, skip+n; n > 0 {
					last = key{m.ring[i].id, first + uint64(skip) - 1}
				}
				if records == madeUpURLs {
					break
				}
			}
			if base += uint64(records); records == 0 {
				break
			}
			r.tables = append(r.tables, m.recordTable(key{m.ring[from].id, first + uint64(fromSkip)}, last, records, 145, func() func([]byte) (key, []byte) {
				i, n := from, fromSkip
				var url []byte
				return func(value []byte) (key, []byte) {
					for n >= count(i) {
						i, n = i+1, 0
					}
					k, host := key{m.ring[i].id, first + uint64(n)}, m.ring[i].host
					n, url = n+1, m.appendURL(url[:0], host, queuedFolder, k.lo)
					return k, appendEntry(value, m.entry(url, host, k.lo/4), &crawl.Entry{}, Reason(0))
				}
			}))
		}
		r.below, part = base, newer
		ts[queueTree] = append(ts[queueTree], r)
	}
	return total
}

func (m *madeUp) hostsRun() (r run) {
	for hosts := range slices.Chunk(m.ring, 400_000) {
		r.tables = append(r.tables, m.recordTable(key{hi: hosts[0].id}, key{hi: hosts[len(hosts)-1].id}, int64(len(hosts)), 20, func() func([]byte) (key, []byte) {
			rest := hosts
			return func(value []byte) (key, []byte) {
				at := rest[0]
				saved := m.size(at.host) - m.pending(at.host)
				rest = rest[1:]
				return key{hi: at.id}, appendRecord(value, record{whole: true, count: m.pending(at.host), used: Usage{saved, saved * 50_000}})
			}
		}))
	}
	return r
}

// filedRun has links with the keys of a run of the seen tree, which has some size. One in ten has another key, and is new.
func (m *madeUp) filedRun(links, seenSize int64) (r run) {
	shift := float64(mix(uint64(links))%1000) / 1000
	keyOf := func(i int64, bits int) (key, int) {
		k, bits := m.filling(int64((float64(i)+shift)/float64(links)*float64(seenSize)), seenSize, bits)
		if i%10 == 0 {
			k.lo ^= uint64(links) << 24
		}
		return k, bits
	}
	for from := int64(0); from < links; from += madeUpURLs {
		records := min(madeUpURLs, links-from)
		first, _ := keyOf(from, 0)
		last, _ := keyOf(from+records-1, 0)
		r.tables = append(r.tables, m.recordTable(first, last, records, 160, func() func([]byte) (key, []byte) {
			i, bits, at := from, 0, m.firstHost(first.hi)
			var k key
			var url []byte
			return func(value []byte) (key, []byte) {
				k, bits = keyOf(i, bits)
				for at < len(m.ring)-1 && m.ring[at].id < k.hi&^urlMask {
					at++
				}
				folder := seenFolder
				if i%10 == 0 {
					folder = newFolder
				}
				i, url = i+1, m.appendURL(url[:0], m.ring[at].host, folder, k.lo>>16)
				return k, appendFiled(value, ownLink(toFollow, m.entry(url, int(mix(k.lo)%uint64(m.hosts)), 0)))
			}
		}))
	}
	return r
}
