package main

import (
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// inOwnNetwork calls run on a thread whose network has only loopback, so that no two tests meet at a port.
// The store at FAIRSHARE_TEST_S3 answers at its usual address in there.
func inOwnNetwork(run func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // and never unlocked, so that the thread ends with this goroutine
		done <- enterOwnNetwork(run)
	}()
	return <-done
}

func enterOwnNetwork(run func() error) error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("make a network namespace, which needs root: %w", err)
	}
	if _, err := output(exec.Command("ip", "link", "set", "lo", "up")); err != nil {
		return err
	}
	store, err := url.Parse(os.Getenv("FAIRSHARE_TEST_S3"))
	if err != nil {
		return fmt.Errorf("FAIRSHARE_TEST_S3: %w", err)
	}
	for _, endpoint := range store.Query()["endpoint"] {
		at, err := url.Parse(endpoint)
		if err != nil {
			return fmt.Errorf("FAIRSHARE_TEST_S3: %w", err)
		}
		inside, err := net.Listen("tcp", at.Host)
		if err != nil {
			return err
		}
		defer inside.Close()
		go forward(inside, at.Host)
	}
	return run()
}

// forward joins each connection to the same address outside the namespace, which is where other goroutines dial.
func forward(inside net.Listener, address string) {
	for {
		client, err := inside.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			server, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			go func() {
				io.Copy(server, client)
				server.Close()
			}()
			io.Copy(client, server)
		}()
	}
}

// usableCores is asked anew each time, since CI gives a lane the other lane's cores once that has ended.
func usableCores() int {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		panic(err)
	}
	return set.Count()
}
