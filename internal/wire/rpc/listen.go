package rpc

import (
	"errors"
	"fmt"
	"net"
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
		host, err := hostTowards(join)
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
		host, err = hostTowards(join)
		if err != nil {
			listener.Close()
			return nil, "", err
		}
	}
	return listener, net.JoinHostPort(host, fmt.Sprint(bound.Port)), nil
}

// hostTowards returns this machine's address as the coordinators see it.
func hostTowards(coordinators []string) (string, error) {
	err := errors.New("no coordinator was named")
	for _, address := range coordinators {
		var conn net.Conn
		conn, err = net.Dial("udp", address) // it only picks a route
		if err == nil {
			defer conn.Close()
			return conn.LocalAddr().(*net.UDPAddr).IP.String(), nil
		}
	}
	return "", fmt.Errorf("cannot tell this node's address, so give --listen or --advertise: %w", err)
}
