package fetch

import (
	"errors"
	"net"
	"strings"
)

// A Cause says how far a failed request got. It is the evidence from which a crawl
// judges a host, and a worker its own way to the web.
type Cause int

const (
	// NoAnswer means that no connection was made: it timed out, was refused, or had
	// no route. The fault may be the site's or our own network's.
	NoAnswer Cause = iota
	// ResolverFailed means that DNS gave no answer, or answered with an error.
	ResolverFailed
	// NoSuchName means that DNS answered that the host has no address.
	NoSuchName
	// BadAnswer means that a connection was made, but no whole response header came of it.
	BadAnswer
	// Dropped is a BadAnswer that the site may not have meant. See ErrDropped.
	Dropped
	// Local means that this machine failed or refused to make the request. See
	// ErrRefused, ErrSpool and OutOfSockets.
	Local
)

// Explain returns an error of Client.Do as a tenant may read it: without the addresses of the worker and its resolver.
func Explain(err error) error {
	text := err.Error()
	if dns, ok := errors.AsType[*net.DNSError](err); ok {
		plain := net.DNSError{Name: dns.Name, Err: dns.Err}
		if i := strings.LastIndex(dns.Err, ": "); i >= 0 { // What goes before describes the socket.
			plain.Err = dns.Err[i+len(": "):]
		}
		text = strings.Replace(text, dns.Error(), plain.Error(), 1)
	} else if op, ok := errors.AsType[*net.OpError](err); ok && op.Source != nil {
		text = strings.Replace(text, op.Source.String()+"->", "", 1)
	}
	return errors.New(text)
}

// CauseOf classifies an error from Client.Do whose context had not ended.
func CauseOf(err error) Cause {
	dns, isDNS := errors.AsType[*net.DNSError](err)
	switch {
	case errors.Is(err, ErrRefused), errors.Is(err, ErrSpool), errors.Is(err, errHeavyWait), OutOfSockets(err):
		return Local
	case isDNS && dns.IsNotFound:
		return NoSuchName
	case isDNS:
		return ResolverFailed
	case errors.Is(err, errConnect):
		return NoAnswer
	case errors.Is(err, ErrDropped):
		return Dropped
	}
	return BadAnswer
}
