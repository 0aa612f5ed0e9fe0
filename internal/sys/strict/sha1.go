package strict

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync/atomic"
)

// From RFC 5246.
const (
	recordAlert     = 21
	recordHandshake = 22

	clientHello       = 1
	serverKeyExchange = 12

	hashSHA1 = 2
)

// A watchedConn fails a read that brings a server's signature with SHA-1. Package tls does not tell which
// hash a server chose. But only TLS 1.2 has that choice, and its handshake is not encrypted.
type watchedConn struct {
	net.Conn
	greeted  atomic.Bool // Our hello has left. A proxy's conversation may go before it.
	done     bool
	records  []byte // the part of one that has arrived
	messages []byte // likewise. Package tls bounds them.
}

func (c *watchedConn) Write(p []byte) (int, error) {
	if len(p) > 5 && p[0] == recordHandshake && int(binary.BigEndian.Uint16(p[3:])) == len(p)-5 && p[5] == clientHello {
		c.greeted.Store(true)
	}
	return c.Conn.Write(p)
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.done || !c.greeted.Load() {
		return n, err
	}
	c.addRecords(p[:n])
	for len(c.messages) >= 4 {
		end := 4 + int(binary.BigEndian.Uint32(c.messages)&0xffffff)
		if len(c.messages) < end {
			break
		}
		if c.messages[0] == serverKeyExchange && usesSHA1(c.messages[4:end]) {
			c.Close()
			return 0, fmt.Errorf("%w: the server signs with SHA-1", ErrWeak)
		}
		c.messages = c.messages[end:]
	}
	if c.done {
		c.records, c.messages = nil, nil
	}
	return n, err
}

// addRecords collects the handshake's messages, until a record of another kind shows that all else is encrypted.
func (c *watchedConn) addRecords(p []byte) {
	for c.records = append(c.records, p...); len(c.records) >= 5; {
		kind, end := c.records[0], 5+int(binary.BigEndian.Uint16(c.records[3:]))
		if c.done = kind != recordHandshake && kind != recordAlert; c.done || len(c.records) < end {
			return
		}
		if kind == recordHandshake {
			c.messages = append(c.messages, c.records[5:end]...)
		}
		c.records = c.records[end:]
	}
}

// usesSHA1 reads a key exchange: three bytes for the curve, the length of a point, the point, and then the hash.
func usesSHA1(exchange []byte) bool {
	return len(exchange) > 4 && len(exchange) > 4+int(exchange[3]) && exchange[4+int(exchange[3])] == hashSHA1
}
