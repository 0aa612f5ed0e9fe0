package store

// An object's name decides which of a bucket's disks hold it, so a request that is repeated under the same name waits for the same disk.
// The objects that crawls wait for therefore have aliases: data/7/a may lie under data/7/a!1, data/7/a!2 and so on.
// Only this package knows of them. Callers name an object as ever, and a listing shows it once, under that name.
//
// The invariant is that a read which begins after a Put has succeeded finds the object, until it is deleted. Either the Put stores
// any one name and only all names together can deny the object, or the Put stores all names and any one can deny it.
// journal/212-no-upload-waits-for-one-disk.md has the argument for each kind.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/sys/lru"
)

const (
	// namesPerObject is for the few objects that are stored under all their names.
	// With one disk of 12 starved, all of such an object's names lie on it for one in 20,000.
	namesPerObject = 4
	// hedgedNames is for the many that need only one. That happens to one in 400 million of those.
	hedgedNames = 8
	aliasMark   = "!" // sorts before all else in a name, so that a listing has an object's names together
	// listedObjects is of how many objects a process remembers that a listing has shown their aliases.
	listedObjects = 1 << 15
)

// A kind says how an object uses its names.
type kind int

const (
	// plain objects have one name. Either no crawl waits for them, or they are often absent, or they are written again.
	plain kind = iota
	// hedged objects are stored under the first name that answers.
	hedged
	// spread objects are hedged ones that are read again and again. So they are stored under all the names that answer.
	spread
	// vetoes are objects whose absence is checked again and again. They are stored under all names, and any one name can deny them.
	vetoes
)

// kindOf is the one place that says which objects have aliases.
func kindOf(name string) kind {
	inLedger := strings.HasPrefix(name, LedgerPrefix) && name != ApartMarker
	switch {
	case strings.Contains(name, aliasMark):
		return plain
	case inLedger && path.Base(name) == "closed", name == noClaim:
		return vetoes
	case inLedger && path.Base(name) == "claim":
		return spread
	case inLedger, isExtent(name), strings.HasPrefix(name, SweptPrefix), strings.HasPrefix(name, SeedsPrefix), name == ProbeName:
		return hedged
	}
	return plain
}

const warcSuffix = ".warc.gz"

func isExtent(name string) bool {
	return strings.Contains(name, ExtentMark) && strings.HasSuffix(name, warcSuffix)
}

// isRelisted reports whether whoever deletes an object lists its folder again and again, and deletes what is left.
func isRelisted(name string) bool {
	return strings.HasPrefix(name, SweptPrefix) || strings.HasPrefix(name, LedgerPrefix) && kindOf(name) == hedged
}

// namesOf returns an object's own name, and then its aliases. Those of a WARC file end like one, for tools that read the bucket.
func namesOf(name string) []string {
	names, suffix := []string{name}, ""
	if kindOf(name) == plain {
		return names
	} else if isExtent(name) {
		suffix = warcSuffix
	}
	count := namesPerObject
	if kindOf(name) == hedged {
		count = hedgedNames
	}
	for i := 1; i < count; i++ {
		names = append(names, fmt.Sprint(name, aliasMark, i, suffix))
	}
	return names
}

// ObjectAt returns the name of the object that lies under a key of a bucket, which may be an alias.
func ObjectAt(key string) string {
	if name, _, marked := strings.Cut(key, aliasMark); marked && slices.Contains(namesOf(name), key) {
		return name
	}
	return key
}

// Replacing returns a context for an upload that replaces damaged bytes. It leaves those under none of the object's names.
func Replacing(ctx context.Context) context.Context {
	return context.WithValue(ctx, replacingKey{}, true)
}

type replacingKey struct{}

// Timed returns a context for an upload that reports how long the store took for the name that it accepted, before Put returns.
// That tells how busy the store is, where the whole call may have waited for one bad disk. An upload that has no choice of names reports nothing.
func Timed(ctx context.Context, report func(took time.Duration)) context.Context {
	return context.WithValue(ctx, timedKey{}, report)
}

type timedKey struct{}

// An exactStore is a Store that takes each name as it is.
type exactStore interface {
	putExact(ctx context.Context, name string, data io.ReaderAt, size int64) error
	getExact(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	listExact(ctx context.Context, prefix, after string) iter.Seq2[Object, error]
	deleteExact(ctx context.Context, name string) error
}

// aliases makes a Store of an exactStore.
type aliases struct {
	exact exactStore
	// A folder's disk does not depend on the name. So a folder makes no aliases, but it may be a copy of a bucket that has some.
	makes bool
	// Markers are polled, and may be read far faster than data. So each has its own idea of what is slow.
	uploads, reads, polls *hedger
	listed                *lru.Cache // the aliases that a listing has shown, by object
}

func newAliases(exact exactStore, makes bool) *aliases {
	a := &aliases{exact: exact, makes: makes, listed: lru.New(listedObjects * 256)}
	if makes {
		a.uploads, a.reads, a.polls = newHedger(), newHedger(), newHedger()
	}
	return a
}

// Put implements Store.
func (a *aliases) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	names, kind := namesOf(name), kindOf(name)
	put := func(ctx context.Context, name string) error { return a.exact.putExact(ctx, name, data, size) }
	switch {
	case ctx.Value(replacingKey{}) != nil:
		if err := put(ctx, name); err != nil {
			return err
		}
		return forAll(ctx, names[1:], a.exact.deleteExact)
	case kind == plain || !a.makes:
		return put(ctx, name)
	case kind == vetoes: // A listing would show the object although some of its names had gone to another store.
		return forAll(context.WithValue(ctx, listedKey{}, nil), names, put)
	case kind == spread:
		return forPrompt(ctx, names, put)
	}
	took, err := race(ctx, a.uploads, contest{names: names, size: size, settles: func(_ string, err error) bool { return isRefusal(err) }},
		func(ctx context.Context, name string) (time.Duration, error) {
			began := time.Now()
			err := put(ctx, name)
			return time.Since(began), err
		})
	if report, ok := ctx.Value(timedKey{}).(func(time.Duration)); ok && err == nil {
		report(took)
	}
	return err
}

// isRefusal reports whether an upload's error would be the same under any name.
func isRefusal(err error) bool {
	_, ofSource := errors.AsType[sourceError](err)
	return ofSource || isFinal(err) || errors.Is(err, ErrFull) || errors.Is(err, ErrForeign)
}

// forAll succeeds if f succeeds for all names.
func forAll(ctx context.Context, names []string, f func(context.Context, string) error) error {
	if len(names) == 1 {
		return f(ctx, names[0])
	}
	var calls errgroup.Group
	for _, name := range names {
		calls.Go(func() error { return f(ctx, name) })
	}
	return calls.Wait()
}

// forPrompt succeeds if f succeeds for any name. It gives the others as long again, or the least patience.
func forPrompt(ctx context.Context, names []string, f func(context.Context, string) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	var rest *time.Timer
	began := time.Now()
	err := forAll(ctx, names, func(ctx context.Context, name string) error {
		err := f(ctx, name)
		if err == nil {
			first.Do(func() { rest = time.AfterFunc(max(time.Since(began), leastPatience), cancel) })
		}
		return err
	})
	if rest == nil {
		return err
	}
	rest.Stop()
	return nil
}

// Get implements Store.
func (a *aliases) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	c := readingOf(name)
	if len(c.names) == 1 || !a.makes && kindOf(name) == vetoes {
		return a.exact.getExact(ctx, name, offset, length)
	}
	h := a.reads
	if c.polled {
		h = a.polls
	}
	body, err := race(ctx, h, c, func(try context.Context, name string) (openBody, error) {
		life, end := context.WithCancelCause(ctx) // The body outlives its try.
		detach := context.AfterFunc(try, func() { end(context.Cause(try)) })
		body, err := a.exact.getExact(life, name, offset, length)
		if !detach() && err == nil {
			body.Close()
			err = try.Err()
		}
		if err != nil {
			end(nil)
		}
		return openBody{body, end}, err
	})
	if err != nil {
		return nil, err
	}
	return body, nil
}

// readingOf says under which names an object is looked for, and which errors end the search.
func readingOf(name string) contest {
	kind := kindOf(name)
	if kind == vetoes {
		return contest{names: namesOf(name), polled: true, settles: func(_ string, err error) bool { return isAbsence(err) || isFinal(err) }}
	}
	return contest{names: namesOf(name), polled: kind == spread, settles: func(_ string, err error) bool {
		return !isAbsence(err) && (isFinal(err) || IsWithheld(err) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrForeign))
	}}
}

func isAbsence(err error) bool { return errors.Is(err, ErrNotFound) || saysAbsent(err) }

// An openBody has a context of its own, which ends when it is closed.
type openBody struct {
	io.ReadCloser
	end context.CancelCauseFunc
}

func (b openBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}

func (b openBody) discard() { b.Close() }

// List implements Store. It yields an object once it has seen all its names, so that a Delete can follow at once.
func (a *aliases) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		var held Object
		var seen []string // of held's aliases
		release := func() bool {
			object := held
			if len(seen) > 0 {
				a.listed.Put(object.Name, seen, 0)
			}
			held, seen = Object{}, nil
			return object.Name <= after || !strings.HasPrefix(object.Name, prefix) || yield(object, nil)
		}
		for key, err := range a.exact.listExact(ctx, prefix, after) {
			name := ObjectAt(key.Name)
			if (err != nil || name != held.Name) && !release() {
				return
			} else if err != nil {
				yield(Object{}, err)
				return
			}
			if held.Name == "" {
				held = Object{name, key.Size}
			}
			if name != key.Name {
				seen = append(seen, key.Name)
			} else if kindOf(name) == plain && !release() {
				return
			}
		}
		release()
	}
}

// Delete implements Store. Most deletions are of objects that are listed again, and have no alias.
// So those cost one request, and an alias that no listing has shown yet goes after the next one, like an upload that lands late.
func (a *aliases) Delete(ctx context.Context, name string) error {
	names := namesOf(name)
	if isRelisted(name) || ctx.Value(relistedKey{}) != nil && isExtent(name) {
		seen, _ := a.listed.Get(name).([]string)
		names = append([]string{name}, seen...)
	}
	err := forAll(ctx, names, a.exact.deleteExact)
	if err == nil {
		a.listed.Delete(name)
	}
	return err
}

type relistedKey struct{}

// DeleteListed has deleteAll delete objects that a listing of a folder has just shown, in its order. It leaves as little
// as Delete does, but an extent costs one request and not one for each name: a second listing shows which have an alias left.
func DeleteListed(ctx context.Context, s Store, folder string, names []string, deleteAll func(context.Context, []string) error) error {
	extents := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isExtent(name) })
	if err := deleteAll(context.WithValue(ctx, relistedKey{}, true), names); err != nil || len(extents) == 0 {
		return err
	}
	var left []string
	for object, err := range s.List(ctx, folder, strings.TrimSuffix(extents[0], warcSuffix)) {
		if err != nil {
			return err
		} else if object.Name > extents[len(extents)-1] {
			break
		}
		if _, doomed := slices.BinarySearch(extents, object.Name); doomed {
			left = append(left, object.Name)
		}
	}
	return deleteAll(ctx, left)
}
