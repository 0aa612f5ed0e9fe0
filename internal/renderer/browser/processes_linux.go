package browser

// This file looks at a jail's processes through its own /proc. A render asks dozens of times whether any thread
// is running, and opening a file there costs several times as much as reading it. So the files stay open.

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxThreads is several times what Chromium needs. It also bounds the files that are open for one jail.
const maxThreads = 512

// maxNamingLooks last for some seconds of a render.
const maxNamingLooks = 50

// The places of fields in proc_pid_stat(5), counted from the state.
const (
	statUserTime = 11 // The system's time follows, and then both for the children that have ended.
	statThreads  = 17
)

// A census is what is known of a jail's processes. The zero value is empty.
type census struct {
	mu             sync.Mutex
	proc           *os.File
	known          map[string]*process // by their folders
	threads        int
	tooManyThreads bool // some threads are not known, for maxThreads
	lastBusy       *thread
	lostNetwork    bool // see usage.lostNetwork
	buffer         [4096]byte
}

type process struct {
	stat, status, tasks int
	threads             map[string]*thread

	looks     int // at its command, which it changes soon after its start
	isNetwork bool
}

type thread struct {
	stat     int
	looks    int
	isWorker bool // of a page's scripts
}

func open(folder int, name string) int {
	file, err := unix.Openat(folder, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1
	}
	return file
}

// reread returns a file's text, which is valid until the next call, or nothing if its process has ended.
func (c *census) reread(file int) []byte {
	n, _ := unix.Pread(file, c.buffer[:], 0)
	return c.buffer[:max(n, 0)]
}

// afterName returns a stat file from the state on.
func afterName(stat []byte) []byte {
	return bytes.TrimSpace(stat[bytes.LastIndexByte(stat, ')')+1:])
}

// processes returns the folders of the jail's own /proc.
func (j *jail) processes() []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.list()
}

// list finds nothing until the jail's first process has replaced its root, before which
// that path leads to our /proc, with every process of the machine.
func (j *jail) list() (folders []string) {
	if j.proc == nil {
		proc, err := os.Open(fmt.Sprintf("/proc/%d/root/proc", j.first.Process.Pid))
		if err != nil {
			return nil
		}
		ours, err1 := os.Stat("/proc")
		theirs, err2 := proc.Stat()
		if err1 != nil || err2 != nil || os.SameFile(ours, theirs) {
			proc.Close()
			return nil
		}
		j.proc, j.known = proc, map[string]*process{}
	}
	j.proc.Seek(0, io.SeekStart)
	names, _ := j.proc.Readdirnames(-1)
	for _, name := range names {
		if name[0] <= '9' {
			folders = append(folders, j.proc.Name()+"/"+name)
		}
	}
	return folders
}

// recount brings the census up to date. It overlooks a thread that has taken the place of one that has ended.
func (j *jail) recount() {
	folders := j.list()
	for folder := range j.known {
		if !slices.Contains(folders, folder) {
			j.lostNetwork = j.lostNetwork || j.known[folder].isNetwork
			j.forget(folder)
		}
	}
	for _, folder := range folders {
		p := j.known[folder]
		if p == nil {
			if j.tooManyThreads = j.tooManyThreads || j.threads == maxThreads; j.tooManyThreads {
				continue
			}
			p = &process{threads: map[string]*thread{}}
			p.stat, p.status, p.tasks = open(unix.AT_FDCWD, folder+"/stat"), open(unix.AT_FDCWD, folder+"/status"), open(unix.AT_FDCWD, folder+"/task")
			j.known[folder] = p
		}
		if strings.HasSuffix(folder, "/1") { // It only waits.
			continue
		}
		// A folder has two links, and one for each folder in it.
		if tasks := new(unix.Stat_t); unix.Fstat(p.tasks, tasks) == nil && int(tasks.Nlink)-2 != len(p.threads) {
			j.listThreads(folder, p)
		}
	}
}

func (c *census) listThreads(folder string, p *process) {
	entries, _ := os.ReadDir(folder + "/task")
	for id := range p.threads {
		if !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == id }) {
			c.forgetThread(p, id)
		}
	}
	for _, entry := range entries {
		if p.threads[entry.Name()] != nil {
			continue
		}
		if c.tooManyThreads = c.tooManyThreads || c.threads == maxThreads; !c.tooManyThreads {
			p.threads[entry.Name()], c.threads = &thread{stat: open(p.tasks, entry.Name()+"/stat")}, c.threads+1
		}
	}
}

func (c *census) forgetThread(p *process, id string) {
	unix.Close(p.threads[id].stat)
	p.threads[id].stat, c.threads = -1, c.threads-1
	delete(p.threads, id)
}

func (c *census) forget(folder string) {
	p := c.known[folder]
	for id := range p.threads {
		c.forgetThread(p, id)
	}
	unix.Close(p.stat)
	unix.Close(p.status)
	unix.Close(p.tasks)
	delete(c.known, folder)
}

func (c *census) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for folder := range c.known {
		c.forget(folder)
	}
	c.proc.Close()
}

// look reports whether a thread is running, waits for a core or a disk, or is held by a signal or a debugger.
func (c *census) look(t *thread) (busy, exists bool) {
	stat := c.reread(t.stat)
	t.looks++
	t.isWorker = bytes.Contains(stat, []byte("(DedicatedWorker")) || bytes.Contains(stat, []byte("(SharedWorker")) || bytes.Contains(stat, []byte("(ServiceWorker"))
	state := afterName(stat)
	return len(state) > 0 && strings.IndexByte("RDTt", state[0]) >= 0, len(state) > 0
}

// busy reports whether any thread is busy, or has ended since the last look.
func (j *jail) busy() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.lastBusy != nil {
		if busy, _ := j.look(j.lastBusy); busy {
			return true
		}
	}
	j.recount()
	threads := j.threads
	for _, p := range j.known {
		for id, t := range p.threads {
			if busy, exists := j.look(t); busy {
				j.lastBusy = t
				return true
			} else if !exists {
				j.forgetThread(p, id)
			}
		}
	}
	return j.threads < threads
}

// usage measures the jail.
func (j *jail) usage() (u usage) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.recount()
	u.lostNetwork = j.lostNetwork
	for folder, p := range j.known {
		if p.looks++; p.looks <= maxNamingLooks && !p.isNetwork {
			p.isNetwork = strings.Contains(read(folder, "cmdline"), "network.mojom.NetworkService")
		}
		if stat := bytes.Fields(afterName(j.reread(p.stat))); len(stat) > statThreads {
			u.stopped = u.stopped || string(stat[0]) == "T"
			u.lostNetwork = u.lostNetwork || p.isNetwork && string(stat[0]) == "Z"
			for _, field := range stat[statUserTime:][:4] {
				ticks, _ := strconv.Atoi(string(field))
				u.cpu += time.Duration(ticks) * time.Second / 100
			}
		}
		status := string(j.reread(p.status))
		for _, name := range []string{"RssAnon", "RssShmem"} {
			kibibytes, _ := strconv.ParseInt(strings.TrimSuffix(field(status, name), " kB"), 10, 64)
			u.memoryBytes += kibibytes << 10
		}
	}
	u.memoryBytes = max(u.memoryBytes, j.group.memoryBytes())
	return u
}

// hasManyThreads reports whether the jail has more than maxWorkers of a page's, or more than maxThreads in all.
func (j *jail) hasManyThreads() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.recount()
	workers := 0
	for _, p := range j.known {
		for _, t := range p.threads {
			if t.looks < 3 { // It names itself soon after its start.
				j.look(t)
			}
			if t.isWorker {
				workers++
			}
		}
	}
	return workers > maxWorkers || j.tooManyThreads
}

// read returns a file of a process, or nothing if that has ended.
func read(process, name string) string {
	text, _ := os.ReadFile(process + "/" + name)
	return string(text)
}

func field(status, name string) string {
	_, rest, _ := strings.Cut(status, "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}
