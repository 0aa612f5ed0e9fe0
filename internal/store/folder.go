package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/sys/aside"
)

const (
	tempDir = ".tmp" // no object's name begins with a dot
	// A temporary file that nobody has written to for this long was left by a crash.
	tempLifetime  = time.Hour
	maxPinnedDirs = 16
	// The folder holds all tenants' pages. Whether a group may read them, or add to them, is decided by the mode of its root.
	dirMode, fileMode = 0o750, 0o640
)

// folder keeps each object in a file. Any number of processes may share one
// folder: they take no locks, and none relies on another's fsync.
//
// The kernel does take locks: one for each directory that changes, and one for the whole file system
// when a file is renamed into another directory. On a busy machine, a lock that all uploads need passes
// on only as fast as its next holder gets a core. So temporary files are spread over directories,
// and are linked into place. Uploads then wait only for those that go into the same directory.
//
// Once it is bound, every call looks for the cluster's claim. A folder without that is unavailable.
type folder struct {
	*aliases
	binding
	root    string
	sync    func(*os.File) error                              // tests watch it, and make it fail
	room    func(path string) (free, total int64, known bool) // likewise
	buffers sync.Pool                                         // of *[copyBytes]byte

	reserving sync.Mutex // held while this process makes the reserve

	mu sync.Mutex
	// temp is a directory of a random name in tempDir, which is made only beside the cluster's claim. So
	// if the volume goes away even during a Put, that cannot succeed in what lies under its mount point.
	temp string
	// pinned holds directories whose whole path this process has synced. They
	// are kept open, so that one removed and made again cannot get the same inode.
	pinned  map[string]*os.File
	sweptAt time.Time
}

func openFolder(root string) *folder {
	f := &folder{root: filepath.Clean(root), sync: (*os.File).Sync, room: aside.Room, pinned: map[string]*os.File{}}
	f.aliases = newAliases(f, false)
	f.buffers.New = func() any { return new([copyBytes]byte) }
	return f
}

// prove returns nil if the folder has the cluster's claim, or is not bound.
func (f *folder) prove() error {
	o := f.owner.Load()
	if o == nil {
		return nil
	}
	_, err := os.Stat(f.path(o.claim))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the folder %s may not be mounted: %w", f.root, errLacks(o.claim))
	} else if err != nil {
		return fmt.Errorf("the store's folder is unavailable: %v", err)
	}
	return nil
}

func (f *folder) claims(ctx context.Context) ([]Object, error) {
	return listClaims(ctx, openFolder(f.root))
}

// prepare makes the folder private. One that the operator has made keeps its mode.
func (f *folder) prepare(context.Context) error {
	err := os.MkdirAll(filepath.Dir(f.root), 0o755)
	if err == nil {
		err = os.MkdirAll(f.root, 0o700)
	}
	if err == nil {
		_, err = f.tempPath()
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("%w: %w", ErrForeign, err) // waiting would not help
	}
	return err
}

// tempPath returns the directory for temporary files. It finds or makes one if there is none, as in a copy of the store.
func (f *folder) tempPath() (string, error) {
	f.mu.Lock()
	temp := f.temp
	f.mu.Unlock()
	if _, err := os.Stat(temp); err == nil {
		return temp, f.prove()
	}
	if err := f.prove(); err != nil {
		return "", err
	}
	entries, _ := os.ReadDir(filepath.Join(f.root, tempDir)) // there is none in a new store
	temp = filepath.Join(f.root, tempDir, rand.Text())
	if i := slices.IndexFunc(entries, fs.DirEntry.IsDir); i >= 0 {
		temp = filepath.Join(f.root, tempDir, entries[i].Name())
	}
	if err := errors.Join(f.makeDirs(temp), f.prove()); err != nil {
		return "", err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.temp = temp
	return temp, nil
}

func (f *folder) path(name string) string { return filepath.Join(f.root, filepath.FromSlash(name)) }

func (f *folder) putExact(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if err := CheckName(name); err != nil {
		return err
	}
	if mayUseReserve(name) {
		return f.putWithReserve(ctx, name, data, size)
	}
	if err := f.keepReserve(ctx, 0); err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	return f.put(ctx, name, data, size)
}

func (f *folder) put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	dir, err := f.tempPath()
	if err != nil {
		return folderError("put", name, err)
	}
	f.sweep(dir, time.Now())
	random := rand.Text()
	temp, path := filepath.Join(dir, random[:1], random), f.path(name)
	err = f.write(ctx, temp, data, size, mustSpare(name, size))
	if err == nil {
		err = f.moveInto(temp, path)
	}
	if err != nil {
		os.Remove(temp) // or a later sweep will
		return folderError("put", name, err)
	}
	return folderError("put", name, errors.Join(f.syncPath(filepath.Dir(path)), f.prove()))
}

// write makes a new file and syncs its content.
func (f *folder) write(ctx context.Context, path string, data io.ReaderAt, size int64, sparing bool) (err error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	file, err := os.OpenFile(path, flags, fileMode)
	if errors.Is(err, fs.ErrNotExist) {
		if err = f.makeDir(filepath.Dir(path)); err == nil || errors.Is(err, fs.ErrExist) {
			file, err = os.OpenFile(path, flags, fileMode)
		}
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	_ = file.Chmod(fileMode) // whatever the umask. A file system that has no modes may refuse.
	if data == (noise{}) && aside.Set(file, size) {
		return f.sync(file)
	}
	buffer := f.buffers.Get().(*[copyBytes]byte)
	defer f.buffers.Put(buffer)
	var to io.Writer = file
	if sparing {
		to = &sparingWriter{f, file, size, size}
	}
	if err := copyRange(ctx, to, data, 0, size, buffer[:]); err != nil {
		return err
	}
	return f.sync(file)
}

// moveInto moves a file, making directories as needed. It may need several
// tries, since Delete removes a directory whenever it is empty.
func (f *folder) moveInto(from, to string) error {
	err := move(from, to)
	for try := 0; try < 100 && errors.Is(err, fs.ErrNotExist); try++ {
		if _, err := os.Lstat(from); err != nil {
			return err // the whole store may have gone, and must not be made again
		}
		err = f.makeDirs(filepath.Dir(to))
		if err == nil || errors.Is(err, fs.ErrExist) {
			err = move(from, to)
		}
	}
	return err
}

// move renames a file only to replace another, or where there are no hard links.
func move(from, to string) error {
	err := os.Link(from, to)
	if err == nil {
		os.Remove(from) // or a later sweep will
	} else if !errors.Is(err, fs.ErrNotExist) {
		err = os.Rename(from, to)
	}
	return err
}

// syncPath makes a directory's entries durable, and the way to it. That it
// exists proves nothing: whoever made it may not have synced its parent yet.
func (f *folder) syncPath(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := f.sync(dir); err != nil || f.isPinned(dir) {
		return errors.Join(err, dir.Close())
	}
	for child := path; child != filepath.Dir(child); child = filepath.Dir(child) {
		// What lies above the store may be unreadable, or a file system without
		// fsync. Then we did not make it either.
		if err := f.syncDir(filepath.Dir(child)); err != nil && len(child) > len(f.root) {
			return errors.Join(err, dir.Close())
		}
	}
	f.pin(dir)
	return nil
}

func (f *folder) syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.sync(dir), dir.Close())
}

func (f *folder) isPinned(dir *os.File) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	pinned, ok := f.pinned[dir.Name()]
	if !ok {
		return false
	}
	then, thenErr := pinned.Stat()
	now, nowErr := dir.Stat()
	return thenErr == nil && nowErr == nil && os.SameFile(then, now)
}

func (f *folder) pin(dir *os.File) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for path, old := range f.pinned {
		if path == dir.Name() || len(f.pinned) >= maxPinnedDirs {
			old.Close()
			delete(f.pinned, path)
		}
	}
	f.pinned[dir.Name()] = dir
}

// sweep removes abandoned temporary files, now and then. Taking one from a
// writer that was merely frozen is safe: its move fails, and so its Put.
func (f *folder) sweep(dir string, now time.Time) {
	f.mu.Lock()
	due := now.Sub(f.sweptAt) >= tempLifetime
	if due {
		f.sweptAt = now
	}
	f.mu.Unlock()
	if !due {
		return
	}
	filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && now.Sub(info.ModTime()) > tempLifetime {
			os.Remove(path)
		}
		return nil // the Put that follows reports what is wrong
	})
}

func (f *folder) getExact(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if err := errors.Join(ctx.Err(), CheckName(name), f.prove()); err != nil {
		return nil, err
	}
	file, err := os.Open(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = cmp.Or(f.prove(), ErrNotFound) // the volume may just have gone
	}
	if err != nil {
		return nil, folderError("get", name, err)
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		err = ErrNotFound
	case offset+max(length, 0) > info.Size():
		err = io.ErrUnexpectedEOF
	default:
		_, err = file.Seek(offset, io.SeekStart)
	}
	if err != nil {
		file.Close()
		return nil, folderError("get", name, err)
	}
	if length < 0 {
		length = info.Size() - offset
	}
	return &exactReader{file, length}, nil
}

func (f *folder) listExact(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		// The directories above the prefix's own may have millions of entries.
		dir := prefix[:strings.LastIndexByte(prefix, '/')+1]
		if CheckName(strings.TrimSuffix(dir, "/")) != nil {
			dir = ""
		}
		f.walk(ctx, dir, prefix, after, yield)
	}
}

// walk lists the directory dir, which is empty or ends in a slash, and reports
// whether to go on.
func (f *folder) walk(ctx context.Context, dir, prefix, after string, yield func(Object, error) bool) bool {
	for last := ""; ; {
		names, more, err := f.readDir(dir, func(name string) bool {
			if strings.HasSuffix(name, "/") {
				matches := strings.HasPrefix(name, prefix) || strings.HasPrefix(prefix, name)
				return name > last && matches && (name >= after || strings.HasPrefix(after, name))
			}
			return name > max(last, after) && strings.HasPrefix(name, prefix)
		}, namesAtOnce)
		if err = errors.Join(err, ctx.Err(), f.prove()); err != nil {
			yield(Object{}, folderError("list", dir, err))
			return false
		}
		if goOn := f.visit(ctx, names, prefix, after, yield); !goOn || !more {
			return goOn
		}
		last = names[len(names)-1]
	}
}

func (f *folder) visit(ctx context.Context, names []string, prefix, after string, yield func(Object, error) bool) bool {
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			if !f.walk(ctx, name, prefix, after, yield) {
				return false
			}
		} else {
			info, err := os.Stat(f.path(name))
			if errors.Is(err, fs.ErrNotExist) {
				if err = f.prove(); err == nil {
					continue // deleted meanwhile
				}
			}
			if err != nil {
				yield(Object{}, folderError("list", name, err))
				return false
			}
			if !yield(Object{Name: name, Size: info.Size()}, nil) {
				return false
			}
		}
	}
	return true
}

// namesAtOnce bounds the memory of a listing, since a directory may have an entry for each crawl.
const namesAtOnce = 200_000

// readDir returns, in order, the first n of the wanted full names in dir. A directory's ends in a slash, so that
// it sorts where its objects do.
func (f *folder) readDir(dir string, wanted func(name string) bool, n int) (names []string, more bool, _ error) {
	file, err := os.Open(f.path(dir))
	if err == nil {
		defer file.Close()
	}
	for beyond := ""; err == nil; {
		var entries []fs.DirEntry
		entries, err = file.ReadDir(1024)
		for _, entry := range entries {
			name := dir + entry.Name()
			if entry.IsDir() {
				name += "/"
			}
			if !strings.HasPrefix(name, ".") && (!more || name < beyond) && wanted(name) {
				names = append(names, name)
			}
		}
		if len(names) > 2*n || err != nil {
			if slices.Sort(names); len(names) > n {
				names, beyond, more = names[:n], names[n], true
			}
		}
	}
	if err == io.EOF || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		err = nil
	}
	return names, more, err
}

// Delete does not sync. What a power loss brings back is garbage still.
func (f *folder) deleteExact(ctx context.Context, name string) error {
	if err := errors.Join(ctx.Err(), CheckName(name), f.prove()); err != nil {
		return err
	}
	path := f.path(name)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTEMPTY) {
		return folderError("delete", name, err)
	}
	for dir := filepath.Dir(path); dir != f.root; dir = filepath.Dir(dir) {
		if syscall.Rmdir(dir) != nil {
			break // not empty
		}
	}
	return nil
}

func folderError(op, name string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%s %s: %w: %w", op, name, ErrFull, err)
	}
	return fmt.Errorf("%s %s: %w", op, name, err)
}
