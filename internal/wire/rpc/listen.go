package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strings"
)

// A Port is where a worker or a renderer serves other nodes.
type Port struct {
	net.Listener
	Address string // at which they reach it

	listen, advertise string // as they were given
	route             func(address string) (net.IP, error)
}

// Listen opens the port of a node that joins these coordinators. By default that is any port, on the interface that leads to them.
func Listen(address, advertise string, join []string) (*Port, error) {
	p := &Port{listen: address, advertise: advertise, route: routeTo}
	return p, p.open(join)
}

// Follow is for a port that does not serve yet. A node that was told to join 127.0.0.1 learns only from its
// coordinator, by the address that this advertises, whether the cluster has other machines. If so, it leaves loopback.
func (p *Port) Follow(coordinator string) error {
	host, _, _ := net.SplitHostPort(p.Address)
	if p.advertise != "" || !net.ParseIP(host).IsLoopback() {
		return nil
	}
	if _, better, err := hostTowards([]string{coordinator}, p.route); err != nil || net.ParseIP(better).IsLoopback() {
		return nil
	}
	p.Listener.Close()
	return p.open([]string{coordinator})
}

// Close closes whichever listener the port has by then.
func (p *Port) Close() error { return p.Listener.Close() }

func (p *Port) open(join []string) error {
	listener, address, err := listenTowards(p.listen, p.advertise, join, p.route)
	if err == nil {
		p.Listener, p.Address = listener, address
	}
	return err
}

func listenTowards(address, advertise string, join []string, route func(string) (net.IP, error)) (net.Listener, string, error) {
	if address == "" && advertise != "" {
		_, port, err := net.SplitHostPort(advertise)
		if err != nil {
			return nil, "", fmt.Errorf("--advertise: %w", err)
		}
		address = ":" + port
	}
	if address == "" {
		host, _, err := hostTowards(join, route)
		if err != nil {
			return nil, "", err
		}
		address = net.JoinHostPort(host, "0")
	}
	listener, err := net.Listen("tcp", address)
	if err != nil || advertise != "" {
		return listener, advertise, err
	}
	bound := listener.Addr().(*net.TCPAddr)
	host := bound.IP.String()
	if bound.IP.IsUnspecified() {
		_, host, err = hostTowards(join, route)
		if err != nil {
			listener.Close()
			return nil, "", err
		}
	}
	return listener, net.JoinHostPort(host, fmt.Sprint(bound.Port)), nil
}

// hostTowards returns the host at which a node should listen, and the one by which other machines reach that.
//
// The route to a coordinator on this machine may be loopback, since Debian maps a machine's own name
// to 127.0.1.1. If there is no other route, the node goes by that name too, and listens on every interface.
func hostTowards(coordinators []string, route func(address string) (net.IP, error)) (listen, advertise string, err error) {
	err = errors.New("no coordinator was named")
	var loopback, name string
	for _, address := range coordinators {
		ip, noRoute := route(address)
		if noRoute != nil {
			err = noRoute
			continue
		}
		if !ip.IsLoopback() {
			return ip.String(), ip.String(), nil
		}
		loopback = ip.String()
		if host, _, _ := net.SplitHostPort(address); net.ParseIP(host) == nil && !strings.EqualFold(host, "localhost") {
			name = cmp.Or(name, host)
		}
	}
	switch {
	case name != "":
		return "", name, nil
	case loopback != "":
		return loopback, loopback, nil
	}
	return "", "", fmt.Errorf("cannot tell this node's address, so give --listen or --advertise: %w", err)
}

// routeTo returns this machine's address on the way to another.
func routeTo(address string) (net.IP, error) {
	conn, err := net.Dial("udp", address) // it sends nothing
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).IP, nil
}
