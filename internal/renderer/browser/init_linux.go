package browser

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// initName is the name under which this program is a jail's first process.
const initName = "fairshare-browser-jail"

// visible is all that the browser sees of the machine's files, beside the folder of its program.
var visible = []string{
	"/bin", "/lib", "/lib64", "/usr/bin", "/usr/lib", "/usr/lib64", "/usr/share", "/etc/ld.so.cache",
	"/etc/chromium.d", "/etc/fonts", "/var/cache/fontconfig", "/dev/null", "/dev/urandom",
}

// This is an init function so that every program with this package can be a jail's first process, tests too.
// It also keeps to one thread, which is what gives up its rights below.
func init() {
	if len(os.Args) > 2 && os.Args[0] == initName {
		fmt.Fprintln(os.Stderr, runJail(os.Args[1], os.Args[2:]))
		os.Exit(1)
	}
}

// runJail runs the browser, until that or the process that made the jail ends.
func runJail(scratchBytes string, command []string) error {
	go func() {
		io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	if err := replaceRoot(append(visible, filepath.Dir(command[0])), scratchBytes); err != nil {
		return fmt.Errorf("hiding the machine's files: %w", err)
	}
	os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) // If memory runs out, the kernel should end the browser and not a worker.
	if err := errors.Join(
		unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0),
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
		unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}),
	); err != nil {
		return fmt.Errorf("giving up rights: %w", err)
	}
	// Chromium reads commands from file 3, and replies on 4.
	browser, err := syscall.ForkExec(command[0], command, &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2, 3, 4}})
	var status syscall.WaitStatus
	for pid := 0; pid != browser && (err == nil || err == syscall.EINTR); {
		pid, err = syscall.Wait4(-1, &status, 0, nil) // Orphans end up here too.
	}
	if err != nil {
		return fmt.Errorf("running %s: %w", command[0], err)
	}
	return fmt.Errorf("it ended with wait status %#x", status)
}

// replaceRoot moves to a file system in memory, with read-only views of those paths that exist. Only its /tmp can be changed.
// The root is read-only since we measure the jail through it, and the browser, which owns it, could otherwise close it to us.
func replaceRoot(paths []string, sizeBytes string) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	views := make([]*os.File, len(paths)) // They are taken first, since the new root covers /tmp.
	for i, path := range paths {
		view, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
		if err == nil {
			views[i] = os.NewFile(uintptr(view), path)
			err = unix.MountSetattr(view, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY})
		}
		if err != nil && err != unix.ENOENT {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	const root, plain = "/tmp", unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	if err := unix.Mount("tmpfs", root, "tmpfs", plain, "size="+sizeBytes); err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(root+"/tmp", 0o700), unix.Mount("tmpfs", root+"/tmp", "tmpfs", plain, "mode=700,size="+sizeBytes)); err != nil {
		return err
	}
	err := errors.Join(os.Mkdir(root+"/proc", 0o700), unix.Mount("proc", root+"/proc", "proc", plain, ""))
	if err != nil {
		return fmt.Errorf("mounting /proc, which is refused where parts of it are masked: %w", err)
	}
	for _, view := range views {
		if view == nil {
			continue
		}
		// If one of these fails, so does the mount.
		at := root + view.Name()
		if info, err := view.Stat(); err == nil && info.IsDir() {
			os.MkdirAll(at, 0o700)
		} else {
			os.MkdirAll(filepath.Dir(at), 0o700)
			os.WriteFile(at, nil, 0o600)
		}
		if err := unix.MoveMount(int(view.Fd()), "", unix.AT_FDCWD, at, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
			return fmt.Errorf("%s: %w", view.Name(), err)
		}
	}
	if err := unix.MountSetattr(unix.AT_FDCWD, root, 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return err
	}
	return errors.Join(unix.Chdir(root), unix.PivotRoot(".", "."), unix.Unmount(".", unix.MNT_DETACH), unix.Chdir("/"))
}
