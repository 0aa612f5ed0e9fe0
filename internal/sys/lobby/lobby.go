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

// A party is small if it has at most one in so many of the connections.
const smallPartyOneIn = 32

// A Lobby is safe for concurrent use.
type Lobby struct {
	limit   int
	next    *Lobby // whose spare room it may use, or nil
	entries *rate.Limiter

	mu      sync.Mutex
	parties map[string]*list.List // of *conn, oldest first
	conns   map[net.Conn]*list.Element
	entered int64
}

// A conn is a connection in a lobby.
type conn struct {
	socket net.Conn
	party  string
	serial int64
}

// New returns a lobby for at most so many connections, and at most one in so many of the process's files.
func New(most, oneFileIn int) *Lobby {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it cannot fail with these arguments
	limit := int(max(1, min(uint64(most), files.Cur/uint64(oneFileIn))))
	return &Lobby{limit: limit, entries: rate.NewLimiter(entriesPerSecond, entryBurst), parties: map[string]*list.List{}, conns: map[net.Conn]*list.Element{}}
}

// LeadingTo lets a new lobby take up to three times its limit, as far as the one that its connections move on to has
// room to spare. The two together then have no more connections than before. It returns l.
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
	return min(2*l.limit, l.next.limit-len(l.next.conns))
}

// EnterStranger is Enter for a connection that is known only by its address. In a flood it holds up the loop that accepts them.
func (l *Lobby) EnterStranger(socket net.Conn) {
	time.Sleep(l.entries.Reserve().Delay())
	l.Enter(socket, PartyOf(socket))
}

// PartyOf names a stranger by its address. An IPv6 site, which is as easy to get as one IPv4 address, counts as one.
func PartyOf(socket net.Conn) string {
	var from netip.Addr
	if remote, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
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
func (l *Lobby) Enter(socket net.Conn, party string) {
	l.mu.Lock()
	l.removeLocked(socket)
	var ousted net.Conn
	if len(l.conns) >= l.limit+l.borrowable() {
		ousted = l.nextToGoLocked()
		l.removeLocked(ousted)
	}
	if l.parties[party] == nil {
		l.parties[party] = list.New()
	}
	l.entered++
	l.conns[socket] = l.parties[party].PushBack(&conn{socket, party, l.entered})
	l.mu.Unlock()
	if ousted != nil {
		ousted.Close()
	}
}

// Leave stops counting a connection, if it is counted.
func (l *Lobby) Leave(socket net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.removeLocked(socket)
}

func (l *Lobby) removeLocked(socket net.Conn) {
	if element := l.conns[socket]; element != nil {
		party := element.Value.(*conn).party
		if l.parties[party].Remove(element); l.parties[party].Len() == 0 {
			delete(l.parties, party)
		}
		delete(l.conns, socket)
	}
}

// nextToGoLocked counts small parties alike, and so takes the oldest of them all. Otherwise
// a flood with one connection from each address would cost any user with two the older one at once.
func (l *Lobby) nextToGoLocked() net.Conn {
	var chosen *conn
	most, small := 0, len(l.conns)/smallPartyOneIn
	for _, party := range l.parties {
		oldest, size := party.Front().Value.(*conn), max(small, party.Len())
		if size > most || size == most && oldest.serial < chosen.serial {
			chosen, most = oldest, size
		}
	}
	return chosen.socket
}
