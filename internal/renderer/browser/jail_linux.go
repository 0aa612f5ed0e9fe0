package browser

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	allNamespaces = unix.CLONE_NEWUSER | unix.CLONE_NEWNET | unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWIPC
	nobody        = 65534
)

// A jail is a set of namespaces, seen from outside. Its network has no interface that is up. Its first process
// is this program again (init_linux.go), and when that ends, the kernel ends all the others.
type jail struct {
	first                  *exec.Cmd
	fromBrowser, toBrowser *os.File
	output                 tail
	group                  cgroup
	census
}

func startJail(namespaces uintptr, config Config, args []string) (*jail, error) {
	program, err := filepath.Abs(config.Program)
	if err == nil {
		program, err = filepath.EvalSymlinks(program)
	}
	if err != nil {
		return nil, err
	}
	uid, gid, root := os.Geteuid(), os.Getegid(), os.Geteuid() == 0
	if root { // Chromium has no sandbox for root, and root owns the files that the jail sees.
		uid, gid = nobody, nobody
	}
	j := &jail{}
	if j.group, err = newCgroup(cgroup(config.Cgroup), config.MemoryBytes); err != nil {
		return nil, err
	}
	j.first = &exec.Cmd{
		Path:   "/proc/self/exe",
		Args:   append([]string{initName, strconv.FormatInt(config.MemoryBytes, 10), program}, args...),
		Env:    []string{"HOME=/tmp", "PATH=/usr/bin:/bin", "LANG=C.UTF-8"},
		Stderr: &j.output,
		SysProcAttr: &syscall.SysProcAttr{
			Cloneflags:                 namespaces,
			Setsid:                     true, // It has no terminal to type into, and gets no Ctrl-C.
			UidMappings:                []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}},
			GidMappings:                []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}},
			GidMappingsEnableSetgroups: root,
			Credential:                 &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid), NoSetGroups: !root},
			AmbientCaps:                []uintptr{unix.CAP_SYS_ADMIN}, // within the jail, for its mounts
		},
	}
	defer j.group.bear(j.first.SysProcAttr)()
	commands, toBrowser, err1 := os.Pipe()
	fromBrowser, replies, err2 := os.Pipe()
	defer commands.Close()
	defer replies.Close()
	j.toBrowser, j.fromBrowser, j.first.ExtraFiles = toBrowser, fromBrowser, []*os.File{commands, replies}
	if err = errors.Join(err1, err2); err == nil {
		_, err = j.first.StdinPipe() // Nothing is written to it. It closes when we die, however we do.
	}
	if err == nil {
		err = j.first.Start()
	}
	if err != nil {
		toBrowser.Close()
		fromBrowser.Close()
		j.group.remove()
		return nil, fmt.Errorf("user %d must be allowed to make user namespaces, which containers often forbid, and to run this program: %w", uid, err)
	}
	return j, nil
}

// verify asks the kernel whether the jail has a network, and whether the processes that run pages are in Chromium's sandbox.
func (j *jail) verify() error {
	ours, err1 := os.Readlink("/proc/self/ns/net")
	theirs, err2 := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", j.first.Process.Pid))
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	if ours == theirs { // A new one has no routes, and the browser has no right to add any.
		return errors.New("it shares our network")
	}
	sandboxed := false
	for _, process := range j.processes() {
		if !strings.Contains(read(process, "cmdline"), "--type=renderer") {
			continue
		}
		// Chromium gives them a PID namespace inside the jail's, and a filter for system calls.
		status := read(process, "status")
		if sandboxed = len(strings.Fields(field(status, "NSpid"))) > 1 && field(status, "Seccomp") == "2"; !sandboxed {
			break
		}
	}
	if !sandboxed {
		return errors.New("its sandbox is off")
	}
	return nil
}

func (j *jail) kill() { j.first.Process.Kill() }

// freeze stops the browser's processes, or lets them go on.
func (j *jail) freeze(frozen bool) {
	signal := unix.SIGCONT
	if frozen {
		signal = unix.SIGSTOP
	}
	for _, folder := range j.processes() {
		if process := open(unix.AT_FDCWD, folder); process >= 0 {
			if !strings.HasSuffix(folder, "/1") { // It only waits.
				_ = unix.PidfdSendSignal(process, signal, nil, 0) // The process may have ended.
			}
			unix.Close(process)
		}
	}
}

// close returns when no process of the jail is left.
func (j *jail) close() {
	j.kill()
	j.first.Wait()
	j.toBrowser.Close()
	j.fromBrowser.Close()
	j.census.close()
	j.group.remove()
}

// lastWords returns the end of what a closed jail printed, to be put after an error.
func (j *jail) lastWords() string {
	return strings.TrimRight("\n"+string(j.output), "\n")
}

// A tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	*t = append(*t, p...)
	*t = (*t)[max(0, len(*t)-1024):]
	return len(p), nil
}
