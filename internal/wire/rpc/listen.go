package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strings"
)

// Listen opens the port of a node that joins these coordinators, and returns where others reach it.
// By default that is any port, on the interface that leads to them.
func Listen(address, advertise string, join []string) (net.Listener, string, error) {
	if address == "" && advertise != "" {
		_, port, err := net.SplitHostPort(advertise)
		if err != nil {
			return nil, "", fmt.Errorf("--advertise: %w", err)
		}
		address = ":" + port
	}
	if address == "" {
		host, _, err := hostTowards(join, routeTo)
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
		_, host, err = hostTowards(join, routeTo)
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
