package frontier

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/harborlight/fairshare/internal/sys/lru"
)

// errDisk marks a failure to write to the cache.
var errDisk = errors.New("the local disk failed")

const cacheSuffix = ".cached"

// pieceBytes is the least that is read from the store, since a smaller request would cost as much.
const pieceBytes = 32 << 10

// A cache keeps pieces of objects on the local disk, in a sparse file for each object, and evicts the
// least recently used file. Nothing in it is trusted or needed, so nothing is synced.
type cache struct {
	dir string

	mu         sync.Mutex
	limitBytes int64
	usedBytes  int64
	files      lru.Map[cacheKey, *cachedFile]
}

type cacheKey struct {
	owner *Frontier
	name  string
}

type cachedFile struct {
	key  cacheKey
	path string

	// Guarded by the cache's lock.
	has     []bool // for each piece
	bytes   int64
	passing bool // only the lap has used it
}

// A span is a part of an object.
type span struct {
	object      *object
	offset, end int64
}

func (o *object) whole() span        { return span{o, 0, o.size} }
func (o *object) span(e extent) span { return span{o, e.offset, e.offset + e.length} }

// pieces returns the first that s touches, and the one after the last.
func (s span) pieces() (first, end int) {
	return int(s.offset / pieceBytes), int((min(s.end, s.object.size) + pieceBytes - 1) / pieceBytes)
}

func (o *object) piece(n int) span {
	return span{o, int64(n) * pieceBytes, min(int64(n+1)*pieceBytes, o.size)}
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
	return &cache{dir: dir, limitBytes: limitBytes}, err
}

func (f *cachedFile) holds(s span) bool {
	first, end := s.pieces()
	return f != nil && first <= end && end <= len(f.has) && !slices.Contains(f.has[first:end], false)
}

func (c *cache) noteUse(f *cachedFile, j *job) {
	if c.files.Peek(f.key) == f { // or it has been evicted
		c.files.Get(f.key)
	}
	f.passing = f.passing && j == j.f.lapper
}

// find returns a file that has s, or nil. That may be the one which the caller has open, even if it has been evicted.
func (c *cache) find(j *job, s span, open *cachedFile) *cachedFile {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := open
	if !f.holds(s) {
		f = c.files.Peek(cacheKey{j.f, s.object.name})
	}
	if !f.holds(s) {
		return nil
	}
	c.noteUse(f, j)
	return f
}

// lacks appends the pieces of s that are not cached.
func (c *cache) lacks(pieces []span, j *job, s span) []span {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.files.Peek(cacheKey{j.f, s.object.name})
	if f != nil {
		c.noteUse(f, j)
	}
	for n, end := s.pieces(); n < end; n++ {
		if piece := s.object.piece(n); !f.holds(piece) {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// add copies the content of s, which is whole pieces. An error is errDisk unless it came from content.
func (c *cache) add(j *job, s span, content io.Reader) error {
	f := c.reserve(j, s)
	err := c.write(f.path, s, content)
	c.mu.Lock()
	c.usedBytes -= s.end - s.offset
	evicted := c.files.Peek(f.key) != f
	for n, end := s.pieces(); n < end && err == nil && !evicted; n++ {
		if piece := s.object.piece(n); n < len(f.has) && !f.has[n] {
			f.has[n] = true
			f.bytes += piece.end - piece.offset
			c.usedBytes += piece.end - piece.offset
		}
	}
	c.mu.Unlock()
	if evicted {
		os.Remove(f.path)
	} else if err != nil {
		c.remove(f)
	}
	if errors.Is(err, errDisk) {
		c.evict() // The disk may be full of our own files.
	}
	return err
}

func (c *cache) write(path string, s span, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		os.MkdirAll(c.dir, 0o700) // It may have been wiped.
		if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return diskError(err)
		}
	}
	n, err := io.Copy(diskWriter{io.NewOffsetWriter(file, s.offset)}, content)
	if err == nil && n < s.end-s.offset {
		err = io.ErrUnexpectedEOF
	}
	return errors.Join(err, diskError(file.Close()))
}

// reserve makes room for s, and returns its file. It exceeds the limit only if nothing else is left to evict.
func (c *cache) reserve(j *job, s span) *cachedFile {
	key := cacheKey{j.f, s.object.name}
	for ; ; c.evict() {
		c.mu.Lock()
		f := c.files.Peek(key)
		if f == nil {
			_, pieces := s.object.whole().pieces()
			f = &cachedFile{key: key, path: filepath.Join(c.dir, rand.Text()+cacheSuffix), has: make([]bool, pieces), passing: true}
			c.files.Put(key, f)
		}
		c.noteUse(f, j)
		fits := c.usedBytes+s.end-s.offset <= c.limitBytes || c.files.Len() == 1
		if fits {
			c.usedBytes += s.end - s.offset
		}
		c.mu.Unlock()
		if fits {
			return f
		}
	}
}

// evict removes the least recently used file.
func (c *cache) evict() {
	c.mu.Lock()
	_, oldest := c.files.Oldest()
	c.mu.Unlock()
	if oldest != nil {
		c.remove(oldest)
	}
}

func (c *cache) drop(owner *Frontier, o *object) {
	c.mu.Lock()
	f := c.files.Peek(cacheKey{owner, o.name})
	c.mu.Unlock()
	if f != nil {
		c.remove(f)
	}
}

// dropAll removes a frontier's files, or only those that its lap has passed.
func (c *cache) dropAll(owner *Frontier, onlyPassing bool) {
	var own []*cachedFile
	c.mu.Lock()
	for key, f := range c.files.All() {
		if key.owner == owner && (f.passing || !onlyPassing) {
			own = append(own, f)
		}
	}
	c.mu.Unlock()
	for _, f := range own {
		c.remove(f)
	}
}

func (c *cache) remove(f *cachedFile) {
	c.mu.Lock()
	present := c.files.Peek(f.key) == f
	if present {
		c.files.Delete(f.key)
		c.usedBytes -= f.bytes
	}
	c.mu.Unlock()
	if present {
		os.Remove(f.path)
	}
}

func diskError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errDisk, err)
}

// A diskWriter tells the errors of a copy's two ends apart.
type diskWriter struct{ file io.Writer }

func (w diskWriter) Write(b []byte) (int, error) {
	n, err := w.file.Write(b)
	return n, diskError(err)
}
