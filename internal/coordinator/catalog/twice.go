package catalog

import (
	"context"
	"iter"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/store"
)

// Nothing else says that a retired crawl ever was, so a lost object would silently take it out of a list.
// Each of the catalog's objects therefore has a spare. Those that older releases wrote have none.
const ownPrefix, sparePrefix = "ended/", "ended/spare/"

func spareOf(name string) string { return sparePrefix + strings.TrimPrefix(name, ownPrefix) }

func bothOf(name string) []string { return []string{name, spareOf(name)} }

// eachCopy runs do on some objects and their spares, side by side.
func eachCopy(names []string, do func(name string) error) error {
	var calls errgroup.Group
	for _, name := range names {
		for _, name := range bothOf(name) {
			calls.Go(func() error { return do(name) })
		}
	}
	return calls.Wait()
}

// listBoth yields, in order, the names under a prefix of which either copy is there.
func listBoth(ctx context.Context, s store.Store, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		nextOwn, stopOwn := iter.Pull2(s.List(ctx, prefix, after))
		defer stopOwn()
		nextSpare, stopSpare := iter.Pull2(s.List(ctx, spareOf(prefix), spareOf(after)))
		defer stopSpare()
		var own, spare string // what has been listed and not yet yielded
		for {
			var object store.Object
			var err error
			if own == "" {
				object, err, _ = nextOwn()
				own = object.Name
			}
			if spare == "" && err == nil {
				object, err, _ = nextSpare()
				spare = strings.Replace(object.Name, sparePrefix, ownPrefix, 1)
			}
			name := own
			if own == "" || spare != "" && spare < own {
				name = spare
			}
			if name == "" && err == nil || !yield(name, err) || err != nil {
				return
			}
			if own == name {
				own = ""
			}
			if spare == name {
				spare = ""
			}
		}
	}
}
