// Package ports finds TCP ports in a row for nodes that have yet to start.
//
// A port that is free now may not be when its node binds it, or binds it again after
// a restart. Three things could take it, and each is kept off in its own way:
//
//   - An outgoing connection. The ports lie below those that systems hand out.
//   - Another user of this package, in any process. A reservation holds the UDP ports
//     of the same numbers, which the system frees however the process ends.
//   - The check itself. A child that is forked while the trial listener is open keeps
//     it until it executes, so a port counts as free only if it then refuses a connection.
package ports

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

// Linux hands out ports from 32,768 by default, and some VM images from 16,384.
// Browsers refuse to connect to some ports, of which the highest is 10,080.
const low, high = 10_081, 16_000

// A Reservation is some ports in a row.
type Reservation struct {
	First int
	held  []net.PacketConn
}

// Reserve finds count ports that are free on host. They are the caller's until Release.
func Reserve(host string, count int) (r *Reservation, err error) {
	for range 100 {
		if r, err = reserveAt(host, low+rand.N(high-low-count), count); err == nil {
			return r, nil
		}
	}
	return nil, fmt.Errorf("found no %d free ports in a row: %w", count, err)
}

func reserveAt(host string, first, count int) (*Reservation, error) {
	r := &Reservation{First: first}
	for port := first; port < first+count; port++ {
		if err := r.add(host, port); err != nil {
			r.Release()
			return nil, err
		}
	}
	return r, nil
}

// Hold keeps Reserve off ports that the caller has chosen, whether or not they are free yet.
// It waits until ctx ends, since a Reserve that merely tries a port has it for a moment.
func Hold(ctx context.Context, first, count int) (*Reservation, error) {
	r := &Reservation{First: first}
	for port := max(first, low); port < first+count && port < high; port++ {
		for err := r.takeToken(port); err != nil; err = r.takeToken(port) {
			if !wait.Sleep(ctx, time.Millisecond) {
				r.Release()
				return nil, err
			}
		}
	}
	return r, nil
}

func (r *Reservation) takeToken(port int) error {
	token, err := net.ListenPacket("udp", address("127.0.0.1", port))
	if err == nil {
		r.held = append(r.held, token)
	}
	return err
}

func (r *Reservation) add(host string, port int) error {
	if err := r.takeToken(port); err != nil {
		return err
	}
	if err := Check(host, port, 1); err != nil {
		return err
	}
	if conn, err := net.DialTimeout("tcp", address(host, port), time.Second); err == nil {
		conn.Close()
		return errors.New("a child process has inherited the port")
	}
	return nil
}

// Release lets others have the ports. It does nothing to a nil Reservation.
func (r *Reservation) Release() {
	if r != nil {
		for _, token := range r.held {
			token.Close()
		}
	}
}

// Check reports whether count ports from first are free at the moment.
func Check(host string, first, count int) error {
	for port := first; port < first+count; port++ {
		listener, err := net.Listen("tcp", address(host, port))
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

func address(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
