// Package store keeps large, immutable objects in a folder or in S3.
//
// Every name is written with one content only, so a write may be repeated or
// hedged freely. The store decides nothing: an object matters only once the
// ledger names it.
package store

import (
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
	// If the object is shorter, Get or the reader fails with io.ErrUnexpectedEOF.
	Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)

	// List yields the objects whose names begin with prefix and sort above after,
	// in order of name.
	List(ctx context.Context, prefix, after string) iter.Seq2[Object, error]

	// Delete removes an object. Removing one that is absent is no error.
	Delete(ctx context.Context, name string) error
}

// Object is an entry of a listing.
type Object struct {
	Name string
	Size int64
}
