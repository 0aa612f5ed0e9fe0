package frontier

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// errDisk marks a failure to write to the cache.
var errDisk = errors.New("the local disk failed")

const cacheSuffix = ".cached"

// A cache keeps copies of whole objects on the local disk, and evicts the
// least recently opened. Nothing in it is trusted or needed, so nothing is synced.
type cache struct {
	dir string

	mu         sync.Mutex
	limitBytes int64
	usedBytes  int64
	files      map[*object]*list.Element
	byUse      list.List // of cachedFile, the most recent first
}

type cachedFile struct {
	object *object
	path   string
}

func newCache(dir string, limitBytes int64) (*cache, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasSuffix(e.Name(), cacheSuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, e.Name())))
		}
	}
	return &cache{dir: dir, limitBytes: limitBytes, files: map[*object]*list.Element{}}, err
}

// open returns the copy of o, or nil. It stays readable if it is evicted.
func (c *cache) open(o *object) *os.File {
	c.mu.Lock()
	e := c.files[o]
	if e != nil {
		c.byUse.MoveToFront(e)
	}
	c.mu.Unlock()
	if e == nil {
		return nil
	}
	file, err := os.Open(e.Value.(cachedFile).path)
	if err != nil {
		c.drop(o)
		return nil
	}
	return file
}

// add copies the content of o. An error is errDisk unless it came from content.
func (c *cache) add(o *object, content io.Reader) error {
	c.reserve(o.size)
	path, err := c.write(content)
	c.mu.Lock()
	keep := err == nil && c.files[o] == nil
	if keep {
		c.files[o] = c.byUse.PushFront(cachedFile{o, path})
	} else {
		c.usedBytes -= o.size
	}
	c.mu.Unlock()
	if !keep {
		os.Remove(path)
	}
	if errors.Is(err, errDisk) {
		c.evict() // The disk may be full of our own files.
	}
	return err
}

func (c *cache) write(content io.Reader) (path string, err error) {
	os.MkdirAll(c.dir, 0o700) // It may have been wiped. CreateTemp reports a failure.
	file, err := os.CreateTemp(c.dir, "*"+cacheSuffix)
	if err != nil {
		return "", diskError(err)
	}
	_, err = io.Copy(diskWriter{file}, content)
	return file.Name(), errors.Join(err, diskError(file.Close()))
}

// reserve makes room for a file. It exceeds the limit only if nothing is left to evict.
func (c *cache) reserve(bytes int64) {
	for reserved := false; !reserved; {
		c.mu.Lock()
		reserved = c.usedBytes+bytes <= c.limitBytes || len(c.files) == 0
		if reserved {
			c.usedBytes += bytes
		}
		c.mu.Unlock()
		if !reserved {
			c.evict()
		}
	}
}

// evict removes the least recently used file.
func (c *cache) evict() {
	c.mu.Lock()
	e := c.byUse.Back()
	c.mu.Unlock()
	if e != nil {
		c.drop(e.Value.(cachedFile).object)
	}
}

func (c *cache) drop(o *object) {
	c.mu.Lock()
	e := c.files[o]
	if e != nil {
		delete(c.files, o)
		c.byUse.Remove(e)
		c.usedBytes -= o.size
	}
	c.mu.Unlock()
	if e != nil {
		os.Remove(e.Value.(cachedFile).path)
	}
}

func diskError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errDisk, err)
}

// A diskWriter tells the errors of a copy's two ends apart.
type diskWriter struct{ file *os.File }

func (w diskWriter) Write(b []byte) (int, error) {
	n, err := w.file.Write(b)
	return n, diskError(err)
}
