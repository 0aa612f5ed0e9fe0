package browser

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxCores is what a jail in a cgroup may use at once.
const maxCores = 2

// DivideCgroup returns a cgroup in which each jail can have one of its own, for Config.Cgroup, or says why there is none.
// This process must have a cgroup of version 2 to itself, and may write to it, as under systemd's Delegate=yes.
func DivideCgroup() (folder string, err error) {
	path, unified := strings.CutPrefix(strings.TrimSpace(read("/proc/self", "cgroup")), "0::")
	if !unified {
		return "", errors.New("the machine does not have cgroups of version 2 alone")
	}
	own := cgroup(filepath.Join("/sys/fs/cgroup", path))
	if pid := strconv.Itoa(os.Getpid()); strings.TrimSpace(read(string(own), "cgroup.procs")) != pid {
		return "", fmt.Errorf("%s has other processes too", own)
	}
	// A cgroup that bounds its children may have no process of its own.
	leaf, err := own.child("renderer")
	if err == nil {
		err = leaf.set("cgroup.procs", os.Getpid())
	}
	if err == nil {
		err = own.set("cgroup.subtree_control", "+cpu +memory +pids")
	}
	if err != nil {
		return "", err
	}
	return string(own), nil
}

// A cgroup is the folder of one, or empty for none.
type cgroup string

// newCgroup makes one for a jail, unless there is no parent.
func newCgroup(parent cgroup, memoryBytes int64) (cgroup, error) {
	if parent == "" {
		return "", nil
	}
	g, err := parent.child("jail")
	if err != nil {
		return "", err
	}
	const period = 100_000      // microseconds
	g.set("memory.swap.max", 0) // A kernel without swap lacks it.
	err = errors.Join(
		g.set("memory.max", memoryBytes+memoryBytes/4), // The slack lets the render stop the page first, and say why.
		g.set("memory.oom.group", 1),
		g.set("pids.max", maxThreads),
		g.set("cpu.max", fmt.Sprint(maxCores*period, period)),
	)
	if err != nil {
		g.remove()
		return "", err
	}
	return g, nil
}

func (g cgroup) child(kind string) (cgroup, error) {
	folder, err := os.MkdirTemp(string(g), kind+"-")
	return cgroup(folder), err
}

func (g cgroup) set(name string, value any) error {
	return os.WriteFile(filepath.Join(string(g), name), fmt.Append(nil, value), 0)
}

// bear has a process begin in the cgroup. The caller calls done once it has.
func (g cgroup) bear(attributes *unix.SysProcAttr) (done func()) {
	if g == "" {
		return func() {}
	}
	attributes.UseCgroupFD, attributes.CgroupFD = true, open(unix.AT_FDCWD, string(g))
	return func() { unix.Close(attributes.CgroupFD) }
}

// memoryBytes is what the kernel cannot take back from the cgroup, whether or not any process has mapped it.
func (g cgroup) memoryBytes() (sum int64) {
	if g == "" {
		return 0
	}
	for line := range strings.Lines(read(string(g), "memory.stat")) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); name == "anon" || name == "shmem" {
			bytes, _ := strconv.ParseInt(value, 10, 64)
			sum += bytes
		}
	}
	return sum
}

func (g cgroup) remove() { unix.Rmdir(string(g)) }
