package novelty

// This file has the two tables in which a Tracker remembers. Each has two generations. What is used moves into the
// young one, and when that is full the old one is forgotten. So a site's menus stay, and its articles' text goes.

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
)

// A markSet has 31 bits of each key. A real page has hundreds of marks, which a map would take too long over.
// Most never come again, so after firstMarks one is committed only when it is seen for the second time.
type markSet struct {
	young, old []uint32 // with linear probing; at most half full
	count      int      // in young
	most       int      // for count
	scatter    uint32   // is odd and random, since sites choose the keys
	log        hashes
	warmth     uint32 // means nothing, but keeps the compiler from dropping the reads of warm
}

const (
	recurs     = 1 // the bit of a slot whose mark is committed
	firstMarks = 4096
)

// find returns the slot that has a mark, or else the empty one where it belongs.
func (m *markSet) find(slots []uint32, mark uint32) *uint32 {
	mask := uint32(len(slots) - 1)
	for i := mark * m.scatter >> bits.LeadingZeros32(mask); ; i = (i + 1) & mask {
		if slot := &slots[i]; *slot&^recurs == mark || *slot == 0 {
			return slot
		}
	}
}

func markOf(key uint64) uint32 { return max(uint32(key)&^recurs, 2) }

func (m *markSet) has(key uint64) bool {
	mark := markOf(key)
	return m.young != nil && *m.find(m.young, mark) != 0 || m.old != nil && *m.find(m.old, mark) != 0
}

// warm brings the slots of a page's text into the processor's cache. No read here waits for another, as those of add do.
func (m *markSet) warm(p *page) {
	for _, slots := range [][]uint32{m.young, m.old} {
		shift, sum := bits.LeadingZeros32(uint32(len(slots)-1)), uint32(0)
		for i := 0; i < p.marks.len() && slots != nil; i++ {
			sum += slots[markOf(p.key(textKey, uint64(p.marks.at(i))))*m.scatter>>shift]
		}
		m.warmth = sum
	}
}

// add reports whether the key is new.
func (m *markSet) add(key uint64) bool {
	if 2*m.count >= len(m.young) {
		m.makeRoom()
	}
	mark := markOf(key)
	slot := m.find(m.young, mark)
	if *slot == 0 {
		if m.count++; m.old != nil {
			*slot = *m.find(m.old, mark)
		}
		if *slot == 0 {
			*slot = mark
			if m.old == nil && m.count <= firstMarks {
				*slot, m.log = mark|recurs, m.log.with(mark)
			}
			return true
		}
	}
	if *slot&recurs == 0 {
		*slot, m.log = mark|recurs, m.log.with(mark)
	}
	return false
}

// keep is add for a mark that is to be committed at once.
func (m *markSet) keep(key uint64) bool {
	defer m.add(key)
	return m.add(key)
}

func (m *markSet) makeRoom() {
	if m.scatter == 0 {
		m.scatter = uint32(maphash.String(maphash.MakeSeed(), "scatter")) | 1
	}
	full := m.young
	if m.count >= m.most {
		m.old, m.young = full, make([]uint32, 2*m.most)
		m.count = 0
		return
	}
	m.young = make([]uint32, max(256, 2*len(full)))
	for _, slot := range full {
		if slot != 0 {
			*m.find(m.young, slot&^recurs) = slot
		}
	}
}

func (m *markSet) bytes() int { return 4*(len(m.young)+len(m.old)) + cap(m.log) }

// take returns the changes since it was last called, or for a checkpoint all that is worth keeping.
func (m *markSet) take(checkpoint bool) []byte {
	log := m.log
	if m.log = nil; !checkpoint {
		return log
	}
	log = log[:0]
	for _, slots := range [][]uint32{m.old, m.young} {
		for _, slot := range slots {
			if slot&recurs != 0 {
				log = log.with(slot)
			}
		}
	}
	return log
}

func (m *markSet) restore(data []byte) {
	for i := range hashes(data).len() {
		key := uint64(hashes(data).at(i))
		m.add(key)
		*m.find(m.young, markOf(key)) |= recurs
	}
}

// notes are short strings under keys.
type notes struct {
	young, old           map[uint64]string
	youngBytes, oldBytes int
	most                 int // for youngBytes
	log                  []byte
}

// noteBytes is what a map needs for each note, beside its text.
const noteBytes = 56

func (n *notes) get(key uint64) (note string, ok bool) {
	if note, ok = n.young[key]; !ok {
		if note, ok = n.old[key]; ok {
			n.put(key, note)
		}
	}
	return note, ok
}

func (n *notes) put(key uint64, note string) {
	if before, ok := n.young[key]; ok && before == note {
		return
	} else if ok {
		n.youngBytes -= noteBytes + len(before)
	}
	if n.young == nil || n.youngBytes >= n.most {
		n.old, n.oldBytes = n.young, n.youngBytes
		n.young, n.youngBytes = map[uint64]string{}, 0
	}
	n.young[key] = note
	n.youngBytes += noteBytes + len(note)
	n.log = appendNote(n.log, key, note)
}

func appendNote(data []byte, key uint64, note string) []byte {
	return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(data, key), uint16(len(note))), note...)
}

func (n *notes) bytes() int { return n.youngBytes + n.oldBytes + cap(n.log) }

func (n *notes) take(checkpoint bool) []byte {
	log := n.log
	if n.log = nil; !checkpoint {
		return log
	}
	log = log[:0]
	for key, note := range n.old {
		if _, ok := n.young[key]; !ok {
			log = appendNote(log, key, note)
		}
	}
	for key, note := range n.young {
		log = appendNote(log, key, note)
	}
	return log
}

func (n *notes) restore(data []byte) {
	const headBytes = 8 + 2
	for len(data) >= headBytes {
		end := min(len(data), headBytes+int(binary.LittleEndian.Uint16(data[8:])))
		n.put(binary.LittleEndian.Uint64(data), string(data[headBytes:end]))
		data = data[end:]
	}
	n.log = nil
}

// scores are notes that are counts. One that is absent is zero.
type scores struct{ notes }

func (s *scores) get(key uint64) int {
	note, _ := s.notes.get(key)
	n, _ := binary.Uvarint([]byte(note))
	return int(n)
}

// put takes a negative count for zero.
func (s *scores) put(key uint64, n int) {
	if n = max(n, 0); n != s.get(key) {
		var buffer [binary.MaxVarintLen64]byte
		s.notes.put(key, string(binary.AppendUvarint(buffer[:0], uint64(n))))
	}
}
