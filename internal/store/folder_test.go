package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/prometheus/procfs"
)

func mustOpenFolder(t *testing.T, root string) *folder {
	f := openFolder(root)
	if err := f.prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	return f
}

// recordSyncs returns the paths that f syncs from now on, within its root.
func recordSyncs(f *folder) *[]string {
	var synced []string
	f.sync = func(file *os.File) error {
		if path, ok := strings.CutPrefix(file.Name(), f.root); ok {
			if strings.Contains(path, tempDir) {
				path = "content"
			}
			synced = append(synced, path)
		}
		return nil
	}
	return &synced
}

func TestPutSyncsTheWholePathEvenIfAnotherProcessMadeIt(t *testing.T) {
	root := t.TempDir()
	f, other := mustOpenFolder(t, root), mustOpenFolder(t, root)
	synced := recordSyncs(f)
	put := func(f *folder, name string, want ...string) {
		t.Helper()
		*synced = nil
		if err := f.Put(t.Context(), name, strings.NewReader("x"), 1); err != nil {
			t.Fatal(err)
		}
		if fmt.Sprint(*synced) != fmt.Sprint(want) {
			t.Errorf("put %s synced %q, want %q", name, *synced, want)
		}
	}
	put(other, "data/1/a")
	put(f, "data/1/b", "content", "/data/1", "/data", "")
	put(f, "data/1/c", "content", "/data/1")

	for _, name := range []string{"a", "b", "c"} {
		other.Delete(t.Context(), "data/1/"+name)
	}
	put(other, "data/1/d") // in a new directory of the old name
	put(f, "data/1/e", "content", "/data/1", "/data", "")
}

func TestAFullDiskIsErrFullAndLeavesNothing(t *testing.T) {
	f := mustOpenFolder(t, t.TempDir())
	f.sync = func(*os.File) error { return &fs.PathError{Op: "sync", Err: syscall.ENOSPC} }
	if err := f.Put(t.Context(), "a", strings.NewReader("x"), 1); !errors.Is(err, ErrFull) {
		t.Errorf("got %v", err)
	}
	if left, _ := filepath.Glob(f.temp + "/*/*"); len(left) > 0 {
		t.Errorf("left: %q", left)
	}
	if _, err := f.Get(t.Context(), "a", 0, -1); !errors.Is(err, ErrNotFound) {
		t.Errorf("the object is there, or %v", err)
	}
}

func TestOnlyAbandonedTemporaryFilesAreSwept(t *testing.T) {
	f := mustOpenFolder(t, t.TempDir())
	live, abandoned := filepath.Join(f.temp, "A", "live"), filepath.Join(f.temp, "A", "abandoned")
	long := time.Now().Add(-2 * tempLifetime)
	if err := errors.Join(os.Mkdir(filepath.Dir(live), 0o700), os.WriteFile(live, nil, 0o600), os.WriteFile(abandoned, nil, 0o600), os.Chtimes(abandoned, long, long),
		f.Put(t.Context(), "a", strings.NewReader("x"), 1)); err != nil {
		t.Fatal(err)
	}
	if left, _ := filepath.Glob(filepath.Join(f.temp, "*", "*")); len(left) != 1 || left[0] != live {
		t.Errorf("left: %q", left)
	}
}

func TestPutsSucceedWhileOthersEmptyTheirDirectory(t *testing.T) {
	root := t.TempDir()
	var processes errgroup.Group
	for i := range 4 {
		f := mustOpenFolder(t, root)
		recordSyncs(f) // in place of real ones, to make the race tight
		processes.Go(func() error {
			name := fmt.Sprint("data/1/", i)
			for range 500 {
				if err := errors.Join(f.Put(t.Context(), name, strings.NewReader("x"), 1), f.Delete(t.Context(), name)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := processes.Wait(); err != nil {
		t.Error(err)
	}
}

func TestAnUnmountedFolderTakesNoWritesAndDoesNotPassForLostObjects(t *testing.T) {
	f := mustOpenFolder(t, t.TempDir())
	own(t, f, "ours")
	if err := errors.Join(os.Rename(f.root, f.root+".away"), os.Mkdir(f.root, 0o700)); err != nil {
		t.Fatal(err)
	}
	mustOpenFolder(t, f.root) // as a node does that starts over the bare mount point
	if err := f.Put(t.Context(), "a", strings.NewReader("x"), 1); err == nil {
		t.Error("a put succeeded")
	}
	if _, err := f.Get(t.Context(), "a", 0, -1); err == nil || errors.Is(err, ErrNotFound) {
		t.Errorf("get: %v", err)
	}
	var listErr error
	for _, listErr = range f.List(t.Context(), "", "") {
	}
	if listErr == nil {
		t.Error("it listed as empty")
	}
	if err := errors.Join(os.RemoveAll(f.root), os.Rename(f.root+".away", f.root), f.Put(t.Context(), "a", strings.NewReader("x"), 1)); err != nil {
		t.Errorf("once it is back: %v", err)
	}
}

func TestFolderThatVanishesDuringAPutIsNotMadeAgain(t *testing.T) {
	root := filepath.Join(t.TempDir(), "gone")
	err := openFolder(root).moveInto(filepath.Join(root, "upload"), filepath.Join(root, "data", "object"))
	if _, statErr := os.Stat(root); err == nil || statErr == nil {
		t.Errorf("the move gave %v, and the folder %v", err, statErr)
	}
}

func TestLargeObjectsLeaveRoomForSmallOnes(t *testing.T) {
	const disk, large = 4000 * copyBytes, 4 * copyBytes
	f := mustOpenFolder(t, t.TempDir())
	var free, othersTake int64
	f.room = func(string) (int64, int64, bool) {
		free -= othersTake
		return free, disk, true
	}
	put := func(size int) error {
		return f.Put(t.Context(), "a", strings.NewReader(strings.Repeat("x", size)), int64(size))
	}
	if free = 17 * large; put(large) != nil {
		t.Error("there was room")
	}
	if free = 16 * large; !errors.Is(put(large), ErrFull) || put(large/2) != nil {
		t.Error("only the smaller object should have fitted")
	}
	if free, othersTake = 18*large, large; !errors.Is(put(large), ErrFull) {
		t.Error("it went on writing while others filled the disk")
	}
}

func TestAGroupMayWriteToAFolderOnlyIfItMayToItsRoot(t *testing.T) {
	for mode, want := range map[fs.FileMode]fs.FileMode{0o770: 0o020, 0o750: 0} {
		root := t.TempDir()
		if err := errors.Join(os.Chmod(root, mode), Write(t.Context(), openFolder(root), "data/a/object", nil)); err != nil {
			t.Fatal(err)
		}
		filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() && info.Mode()&0o022 != want {
				t.Errorf("under a root of %v, %s has %v: %v", mode, path, info.Mode(), err)
			}
			return err
		})
	}
}

func TestWhatAGroupMayDoInAFolderDoesNotDependOnTheUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	for _, mode := range []fs.FileMode{0o770 | fs.ModeSetgid, 0o750} {
		root := t.TempDir()
		if err := errors.Join(os.Chmod(root, mode), Write(t.Context(), openFolder(root), "data/a/object", nil)); err != nil {
			t.Fatal(err)
		}
		filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.Mode() != fs.ModeDir|mode && info.Mode() != 0o640 {
				t.Errorf("under a root of %v, %s has %v: %v", mode, path, info.Mode(), err)
			}
			return err
		})
	}
}

func TestNFSIsRefusedIfItRemembersWhatIsAbsent(t *testing.T) {
	mounts := []*procfs.MountInfo{
		{MountPoint: "/", FSType: "ext4"},
		{MountPoint: `/none/a\040share`, FSType: "nfs4"},
		{MountPoint: `/none/a\040share/local`, FSType: "xfs"},
		{MountPoint: "/none/safe", FSType: "nfs", SuperOptions: map[string]string{"lookupcache": "none"}},
		{MountPoint: "/none/lax", FSType: "nfs", SuperOptions: map[string]string{"lookupcache": "none", "nocto": ""}},
	}
	for root, refused := range map[string]bool{
		"/none/a share": true, "/none/a share/store": true, "/none/lax/store": true,
		"/none/a shared": false, "/none/a share/local/store": false, "/none/safe/store": false,
	} {
		if err := checkMount(root, mounts); (err != nil) != refused {
			t.Errorf("%s: %v", root, err)
		}
	}
}

func TestALargeDirectoryIsReadAPartAtATime(t *testing.T) {
	root := t.TempDir()
	f := mustOpenFolder(t, root)
	var want, got []string
	for i := range 3000 {
		want = append(want, fmt.Sprintf("many/%04d", i))
		if err := errors.Join(os.MkdirAll(f.path("many"), 0o700), os.WriteFile(f.path(want[i]), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for last, more := "", true; more; last = got[len(got)-1] {
		names, further, err := f.readDir("many/", func(name string) bool { return name > last }, 400)
		if err != nil || len(names) > 400 {
			t.Fatalf("%d names, %v", len(names), err)
		}
		got, more = append(got, names...), further
	}
	if !slices.Equal(got, want) {
		t.Errorf("it has read %d names of %d", len(got), len(want))
	}
}
