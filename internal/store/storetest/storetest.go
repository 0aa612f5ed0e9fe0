// Package storetest is a store in memory, with faults to order. It passes the
// same tests as the real stores, and works inside testing/synctest.
package storetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// ErrInjected is an error for faults that need no particular one.
var ErrInjected = errors.New("injected store fault")

// Op is a method of store.Store.
type Op string

// The operations that a Hook sees.
const (
	Put    Op = "put"
	Get    Op = "get"
	List   Op = "list"
	Delete Op = "delete"
)

// Call describes a call that is about to be made.
type Call struct {
	Op   Op
	Name string // for List, the prefix
	Size int64  // of a Put, or the length asked of a Get
}

// Fault is what happens to a call. The zero value lets it through.
type Fault struct {
	Delay time.Duration // before anything else; the call's context ends it early
	Err   error
	// Lands makes a Put or Delete take effect although it returns Err, as when
	// the acknowledgement is lost.
	Lands bool
}

// Hook chooses each call's fault. It is called concurrently and may block.
type Hook func(Call) Fault

// Stats counts the calls that took effect.
type Stats struct {
	Puts, Gets, Lists, Deletes int
	PutBytes, GetBytes         int64
}

// Store is one client's view of a set of objects in memory.
type Store struct {
	*bucket
	hook Hook // guarded by bucket.mu
}

type bucket struct {
	mu      sync.Mutex
	objects map[string][]byte          // the slices are never modified
	written map[string][]byte          // what was put, whatever Corrupt has done to it since
	within  map[string]map[string]bool // the names of objects, by each folder that they lie below
	stats   Stats

	replaceable string // see LetReplace
}

// New returns an empty store without faults.
func New() *Store {
	return &Store{bucket: &bucket{objects: map[string][]byte{}, written: map[string][]byte{}, within: map[string]map[string]bool{}}}
}

// View returns another client of the same objects, with faults of its own.
func (s *Store) View(hook Hook) *Store { return &Store{bucket: s.bucket, hook: hook} }

// SetHook replaces this view's hook. Nil ends its faults.
func (s *Store) SetHook(hook Hook) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hook = hook
}

// LetReplace lets the names under a prefix be given a second content. It is for a caller to which either is right.
func (s *Store) LetReplace(prefix string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replaceable = prefix
}

// Stats returns the totals of all views.
func (s *Store) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stats
}

// Objects lists every object, without faults or counting.
func (s *Store) Objects() []store.Object {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listLocked("", "")
}

// Corrupt flips a bit in an object, and reports whether it has such a byte.
func (s *Store) Corrupt(name string, offset int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	data := bytes.Clone(s.objects[name])
	if offset >= int64(len(data)) {
		return false
	}
	data[offset] ^= 1
	s.objects[name] = data
	return true
}

// do runs effect under the lock, as far as the call's fault allows.
func (s *Store) do(ctx context.Context, call Call, effect func() error) error {
	if call.Op != List {
		if err := store.CheckName(call.Name); err != nil {
			return err
		}
	}
	s.mu.Lock()
	hook := s.hook
	s.mu.Unlock()
	var fault Fault
	if hook != nil {
		fault = hook(call)
	}
	wait.Sleep(ctx, fault.Delay)
	err := errors.Join(ctx.Err(), fault.Err)
	if err == nil || fault.Lands {
		s.mu.Lock()
		err = errors.Join(err, effect())
		s.mu.Unlock()
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", call.Op, call.Name, err)
	}
	return nil
}

// Put implements store.Store. It panics if the name has other content already:
// the real stores would quietly keep either, and no caller may depend on which.
func (s *Store) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	content := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(data, 0, size), content); err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	return s.do(ctx, Call{Put, name, size}, func() error {
		replaceable := s.replaceable != "" && strings.HasPrefix(name, s.replaceable)
		if old, ok := s.written[name]; ok && !replaceable && !bytes.Equal(old, content) {
			panic(fmt.Sprintf("storetest: %s written with two contents", name))
		}
		s.objects[name], s.written[name] = content, content
		for _, folder := range folders(name) {
			if s.within[folder] == nil {
				s.within[folder] = map[string]bool{}
			}
			s.within[folder][name] = true
		}
		s.stats.Puts++
		s.stats.PutBytes += size
		return nil
	})
}

// Get implements store.Store.
func (s *Store) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var part []byte
	err := s.do(ctx, Call{Get, name, length}, func() error {
		data, ok := s.objects[name]
		if !ok {
			return store.ErrNotFound
		}
		if offset+max(length, 0) > int64(len(data)) {
			return io.ErrUnexpectedEOF
		}
		if part = data[offset:]; length >= 0 {
			part = part[:length]
		}
		s.stats.Gets++
		s.stats.GetBytes += int64(len(part))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(part)), nil
}

// List implements store.Store.
func (s *Store) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		var objects []store.Object
		err := s.do(ctx, Call{Op: List, Name: prefix}, func() error {
			objects = s.listLocked(prefix, after)
			s.stats.Lists++
			return nil
		})
		if err != nil {
			yield(store.Object{}, err)
			return
		}
		for _, object := range objects {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func folders(name string) []string {
	all := []string{""}
	for i, c := range name {
		if c == '/' {
			all = append(all, name[:i+1])
		}
	}
	return all
}

func (s *Store) listLocked(prefix, after string) []store.Object {
	var objects []store.Object
	for name := range s.within[prefix[:strings.LastIndexByte(prefix, '/')+1]] {
		if strings.HasPrefix(name, prefix) && name > after {
			objects = append(objects, store.Object{Name: name, Size: int64(len(s.objects[name]))})
		}
	}
	slices.SortFunc(objects, func(a, b store.Object) int { return strings.Compare(a.Name, b.Name) })
	return objects
}

// Delete implements store.Store.
func (s *Store) Delete(ctx context.Context, name string) error {
	return s.do(ctx, Call{Op: Delete, Name: name}, func() error {
		delete(s.objects, name)
		delete(s.written, name)
		for _, folder := range folders(name) {
			if delete(s.within[folder], name); len(s.within[folder]) == 0 {
				delete(s.within, folder)
			}
		}
		s.stats.Deletes++
		return nil
	})
}
