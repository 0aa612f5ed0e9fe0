// Package store keeps large, immutable objects in a folder or in S3.
//
// Every name is written with one content only, so a write may be repeated or
// hedged freely. The store decides nothing: an object matters only once the
// ledger names it.
package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
)

// Errors that callers act on. Any other error may pass if the call is repeated.
var (
	ErrNotFound = errors.New("no such object")
	ErrFull     = errors.New("the store is full")
)

// Store is safe for concurrent use. Names are slash-separated paths.
type Store interface {
	// Put writes size bytes of data. When it returns nil the object survives a
	// power loss; until then it is either absent or whole. It does not touch
	// data after returning.
	Put(ctx context.Context, name string, data io.ReaderAt, size int64) error

	// Get opens length bytes from offset, or all the rest if length is negative.
	// If the object is shorter, Get or the reader fails with io.ErrUnexpectedEOF. If the store refuses it, Get fails with a *Withheld.
	Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)

	// List yields the objects whose names begin with prefix and sort above after,
	// in order of name.
	List(ctx context.Context, prefix, after string) iter.Seq2[Object, error]

	// Delete removes an object. Removing one that is absent is no error. A power loss may bring it back.
	Delete(ctx context.Context, name string) error
}

// Object is an entry of a listing.
type Object struct {
	Name string
	Size int64
}

// Write is Put for an object that is in memory.
func Write(ctx context.Context, s Store, name string, data []byte) error {
	return s.Put(ctx, name, bytes.NewReader(data), int64(len(data)))
}

// Read returns a whole object, which must be known to be small.
func Read(ctx context.Context, s Store, name string) ([]byte, error) {
	body, err := s.Get(ctx, name, 0, -1)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// Probe writes a byte under a name, and reads it back.
func Probe(ctx context.Context, s Store, name string) error {
	err := Write(ctx, s, name, []byte("?"))
	if err == nil {
		_, err = Read(ctx, s, name)
	}
	return err
}

// Hurried returns a context under which a call that fails is repeated, or given up, without a pause, and a slow one is hedged sooner.
// It is for a caller that the whole cluster waits for, and that paces its own repeats.
func Hurried(ctx context.Context) context.Context { return context.WithValue(ctx, hurriedKey{}, true) }

type hurriedKey struct{}

func isHurried(ctx context.Context) bool { return ctx.Value(hurriedKey{}) != nil }

// ToBeListed returns a context under which an upload may succeed at another store than the cluster's. It saves
// a request for a caller that believes the upload only once a listing has shown it.
func ToBeListed(ctx context.Context) context.Context {
	return context.WithValue(ctx, listedKey{}, true)
}

type listedKey struct{}
