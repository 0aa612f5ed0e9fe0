package catalog

// The list of all crawls would otherwise be the records themselves, and a crawl whose record
// is missing would leave it without a trace. So each crawl has a mark there, as in its tenant's list.

import (
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
)

// everyonesPrefix begins the names of those marks. The record and its spare are their spares.
func everyonesPrefix(state crawl.State) string { return "ended/everyone/" + string(state) + "/" }

// isMarked reports whether a retired crawl has its mark in the list of all.
func (c Catalog) isMarked(ctx context.Context, id string) (bool, error) {
	for _, state := range endedStates() {
		if _, err := store.Read(ctx, c.Store, everyonesPrefix(state)+keyOf(id)); !errors.Is(err, store.ErrNotFound) {
			return err == nil, err
		}
	}
	return false, nil
}

// listOne is listBoth for objects that have no spares.
func listOne(ctx context.Context, s store.Store, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for object, err := range s.List(ctx, prefix, after) {
			if !yield(object.Name, err) {
				return
			}
		}
	}
}

// MarkOldCrawls adds to the list of all the crawls that older releases have retired. They are known by
// a mark in their tenant's list that has no spare. That is stored last, so a later call passes over them.
func MarkOldCrawls(ctx context.Context, l *ledger.Ledger, s store.Store) error {
	nextSpare, stop := iter.Pull2(s.List(ctx, spareOf(tenantsPrefix), ""))
	defer stop()
	spare, more := store.Object{}, true
	for mark, err := range listOne(ctx, s, tenantsPrefix, "") {
		for err == nil && more && spare.Name < spareOf(mark) {
			spare, err, more = nextSpare()
		}
		if err != nil {
			return err
		}
		if spare.Name != spareOf(mark) {
			if err := markOld(ctx, l, s, mark); err != nil {
				return err
			}
		}
	}
	return nil
}

// markOld takes a mark from a listing of any age. A deleted crawl is either still known as such, or has lost that mark.
// If it is deleted later, the new marks go with the other uploads that were on their way, so they must not take long.
func markOld(ctx context.Context, l *ledger.Ledger, s store.Store, mark string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, rest, _ := strings.Cut(mark[len(tenantsPrefix):], "/")
	state, key, _ := strings.Cut(rest, "/")
	if inverted := strings.Replace(key, "/", "", 1); !IsID(inverted) || l.IsDeleted(invert(inverted)) {
		return nil
	}
	if _, err := store.Read(ctx, s, mark); errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if err := store.Write(ctx, s, everyonesPrefix(crawl.State(state))+key, nil); err != nil {
		return err
	}
	return store.Write(ctx, s, spareOf(mark), nil)
}
