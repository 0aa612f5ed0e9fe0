package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborlight/fairshare/internal/sys/filelock"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	firstBackoff   = 100 * time.Millisecond
	longestBackoff = 5 * time.Second
	// A node that has lived this long is not in a crash loop.
	steadyAfter = 5 * time.Second
	// A cluster that is starting gives up when a node has died this often in a row.
	maxEarlyDeaths = 3

	rotateLogBytes = 64 << 20
)

var errStopping = errors.New("the cluster is stopping")

// node supervises one process.
type node struct {
	Node     // never changed; describe adds the pid
	cluster  *Cluster
	env      []string
	ownGroup bool
	niceness int // zero for the usual priority
	loop     sync.WaitGroup

	firstFlags []string // orders for its first start, which a restart must not give again

	mu      sync.Mutex
	process *os.Process // the latest
	running bool
}

func (n *node) describe() Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	d := n.Node
	if n.process != nil {
		d.PID, d.Running = n.process.Pid, n.running
	}
	return d
}

// supervise starts the process, and starts it again whenever it dies.
func (n *node) supervise() {
	c := n.cluster
	n.loop.Go(func() {
		for deaths := 1; ; deaths++ {
			began := time.Now()
			err := n.runOnce()
			if wait.Closed(n.cluster.stopped) {
				return
			}
			if time.Since(began) > steadyAfter {
				deaths = 1
			}
			c.cfg.Log.Warn("a node has died", "node", n.Name, "how", err, "restart", !c.cfg.NoRestart, "log", n.Log)
			if c.cfg.NoRestart || deaths == maxEarlyDeaths {
				c.fail(fmt.Errorf("%s %s does not start (%w); the end of %s:\n%s", n.Role, n.Name, err, n.Log, tail(n.Log)))
			}
			if c.cfg.NoRestart {
				return
			}
			select {
			case <-time.After(wait.Backoff(deaths-1, firstBackoff, longestBackoff)):
			case <-c.stopped:
				return
			}
		}
	})
}

// runOnce returns how the process ended, which is never nil.
func (n *node) runOnce() error {
	cmd, err := n.launch()
	if err != nil {
		return err
	}
	n.cluster.changed.Raise()
	err = cmd.Wait()
	n.mu.Lock()
	n.running = false
	n.mu.Unlock()
	n.cluster.changed.Raise()
	if err == nil {
		return errors.New("it stopped by itself")
	}
	return err
}

// launch holds the lock throughout, so that stop either sees the new process or
// has prevented it.
func (n *node) launch() (*exec.Cmd, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if wait.Closed(n.cluster.stopped) {
		return nil, errStopping
	}
	log, err := openLog(n.Log)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	pidFile, err := filelock.Take(context.Background(), filepath.Join(n.cluster.cfg.Dir, "run", n.Name+".pid"), time.Second)
	if err != nil {
		return nil, err
	}
	defer pidFile.Close()
	if err := pidFile.Truncate(0); err != nil {
		return nil, err
	}

	argv := slices.Concat(n.Argv, n.firstFlags)
	n.firstFlags = nil
	if nice, err := exec.LookPath("nice"); err == nil && n.niceness > 0 {
		argv = append([]string{nice, "-n", strconv.Itoa(n.niceness)}, argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env, cmd.Dir = n.env, n.cluster.cfg.Dir
	cmd.Stdout, cmd.Stderr = log, log
	cmd.ExtraFiles = []*os.File{pidFile} // the child keeps the lock for as long as it lives
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: n.ownGroup}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	n.process, n.running = cmd.Process, true
	if _, err := pidFile.WriteString(strconv.Itoa(cmd.Process.Pid)); err != nil {
		n.cluster.cfg.Log.Warn("cannot record a pid", "node", n.Name, "error", err)
	}
	return cmd, nil
}

// stop returns once the process is gone. The cluster must be stopping.
func (n *node) stop(grace time.Duration) {
	n.signal(syscall.SIGTERM)
	n.signal(syscall.SIGCONT) // a frozen process would never hear it
	kill := time.AfterFunc(grace, func() {
		n.cluster.cfg.Log.Warn("killing a node that did not stop", "node", n.Name, "after", grace)
		n.signal(syscall.SIGKILL)
	})
	defer kill.Stop()
	n.loop.Wait()
}

func (n *node) signal(sig os.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running {
		_ = n.process.Signal(sig) // it fails only if the process has just ended
	}
}

// inForeground reports whether Ctrl-C would reach this process's whole group. If
// so the nodes get groups of their own, or coordinators would stop before workers
// had drained. If not they stay in ours, so that a script can end all at once.
func inForeground() bool {
	tty, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer tty.Close()
	group, err := unix.IoctlGetInt(int(tty.Fd()), unix.TIOCGPGRP)
	return err == nil && group == syscall.Getpgrp()
}

// openLog keeps one earlier generation of a log that has grown large.
func openLog(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > rotateLogBytes {
		if err := os.Rename(path, path+".1"); err != nil {
			return nil, err
		}
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// tail returns the last lines of a log, or nothing if it cannot be read.
func tail(path string) []byte {
	const lines, maxBytes = 5, 4096
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	_, _ = f.Seek(-maxBytes, io.SeekEnd) // a shorter file is read from its start
	text, _ := io.ReadAll(io.LimitReader(f, maxBytes))
	all := bytes.Split(bytes.TrimSpace(text), []byte("\n"))
	return bytes.Join(all[max(0, len(all)-lines):], []byte("\n"))
}
