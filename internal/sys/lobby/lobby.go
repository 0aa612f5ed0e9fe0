// Package lobby bounds a server's connections, so that nobody can use up its files, its memory or its CPU.
//
// A plain limit would let whoever came first lock all others out. So a full lobby takes the
// newcomer, and closes the oldest connection of the party that has most.
package lobby

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// A party is small if it has at most one in so many of the guests.
const smallPartyOneIn = 32

// A Lobby is safe for concurrent use.
type Lobby struct {
	limit   int
	next    *Lobby // whose spare room it may use, or nil
	entries *rate.Limiter

	mu      sync.Mutex
	parties map[string]*list.List // of *guest, oldest first
	guests  map[net.Conn]*list.Element
	entered int64
}

type guest struct {
	conn   net.Conn
	party  string
	serial int64
}

// New returns a lobby for at most so many connections, and at most one in so many of the process's files.
func New(most, oneFileIn int) *Lobby {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it cannot fail with these arguments
	limit := int(max(1, min(uint64(most), files.Cur/uint64(oneFileIn))))
	return &Lobby{limit: limit, entries: rate.NewLimiter(entriesPerSecond, entryBurst), parties: map[string]*list.List{}, guests: map[net.Conn]*list.Element{}}
}

// LeadingTo lets a new lobby take up to three times its limit, as far as the one that its guests move on to has
// room to spare. The two together then have no more guests than before. It returns l.
func (l *Lobby) LeadingTo(next *Lobby) *Lobby {
	l.next = next
	return l
}

func (l *Lobby) borrowable() int {
	if l.next == nil {
		return 0
	}
	l.next.mu.Lock()
	defer l.next.mu.Unlock()
	return min(2*l.limit, l.next.limit-len(l.next.guests))
}

// EnterStranger is Enter for a connection that is known only by its address. In a flood it holds up the loop that accepts them.
func (l *Lobby) EnterStranger(conn net.Conn) {
	time.Sleep(l.entries.Reserve().Delay())
	l.Enter(conn, PartyOf(conn))
}

// PartyOf names a stranger by its address. An IPv6 site, which is as easy to get as one IPv4 address, counts as one.
func PartyOf(conn net.Conn) string {
	var from netip.Addr
	if remote, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		from = remote.AddrPort().Addr()
	}
	return PartyAt(from)
}

// PartyAt is PartyOf for an address.
func PartyAt(from netip.Addr) string {
	from = from.Unmap()
	network, _ := from.Prefix(min(48, from.BitLen())) // it cannot fail with these arguments
	return network.String()
}

// Enter counts a connection as its party's newest, also if it has entered before. Closing it must not block.
func (l *Lobby) Enter(conn net.Conn, party string) {
	l.mu.Lock()
	l.removeLocked(conn)
	var ousted net.Conn
	if len(l.guests) >= l.limit+l.borrowable() {
		ousted = l.nextToGoLocked()
		l.removeLocked(ousted)
	}
	if l.parties[party] == nil {
		l.parties[party] = list.New()
	}
	l.entered++
	l.guests[conn] = l.parties[party].PushBack(&guest{conn, party, l.entered})
	l.mu.Unlock()
	if ousted != nil {
		ousted.Close()
	}
}

// Leave stops counting a connection, if it is counted.
func (l *Lobby) Leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.removeLocked(conn)
}

func (l *Lobby) removeLocked(conn net.Conn) {
	if element := l.guests[conn]; element != nil {
		party := element.Value.(*guest).party
		if l.parties[party].Remove(element); l.parties[party].Len() == 0 {
			delete(l.parties, party)
		}
		delete(l.guests, conn)
	}
}

// nextToGoLocked counts small parties alike, and so takes the oldest of them all. Otherwise
// a flood with one connection from each address would cost any user with two the older one at once.
func (l *Lobby) nextToGoLocked() net.Conn {
	var chosen *guest
	most, small := 0, len(l.guests)/smallPartyOneIn
	for _, party := range l.parties {
		oldest, size := party.Front().Value.(*guest), max(small, party.Len())
		if size > most || size == most && oldest.serial < chosen.serial {
			chosen, most = oldest, size
		}
	}
	return chosen.conn
}
