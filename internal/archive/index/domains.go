package index

// Tables from before format 8 have no totals of domains, so those are made from the totals of their hosts.

import (
	"context"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// domainsAtOnce bounds the memory for that. A table with more domains is read several times.
const domainsAtOnce = 1 << 16

// domainRows is Rows for the kind Domains.
func (r Reader) domainRows(ctx context.Context, root *wire.Ref, from string) Rows {
	return func(yield func([]Row, error) bool) {
		for range Each(r.storedRows(ctx, root, Domains)) { // An error would come again.
			r.storedRows(ctx, root, from)(yield)
			return
		}
		domainsOf(r.storedRows(ctx, root, Hosts), "", from, domainsAtOnce)(yield)
	}
}

// busiestRows is Rows for the kind Busiest. An old table's domains have only its busiest hosts.
func (r Reader) busiestRows(ctx context.Context, root *wire.Ref, from string) Rows {
	return func(yield func([]Row, error) bool) {
		var rows []Row
		for some, err := range r.storedRows(ctx, root, Busiest) {
			if rows = append(rows, some...); err != nil {
				yield(nil, err)
				return
			}
		}
		if hosts := rows[search(rows, Busiest+Hosts):search(rows, Busiest+Types)]; search(rows, Busiest+Domains) == search(rows, Busiest+Hosts) {
			for domains := range domainsOf(From(hosts, Busiest), Busiest, Busiest, domainsAtOnce) {
				rows = sortRows(slices.Concat(rows, domains))
			}
		}
		yield(within(rows, from), nil)
	}
}

// domainsOf adds up the totals of hosts, whose keys have a prefix, and yields those of their domains from a key on.
func domainsOf(hosts Rows, prefix, from string, atOnce int) Rows {
	return func(yield func([]Row, error) bool) {
		for from := from; from != ""; {
			sums, until := Tally{}, "" // the first key that is left for the next pass
			for row, err := range Each(hosts) {
				if err != nil {
					yield(nil, err)
					return
				}
				key := prefix + Domains + crawl.RegisteredDomain(row.Key[len(prefix+Hosts):])
				if key >= from && (until == "" || key < until) {
					sums.add(key, "", DecodeTotal(row.Value))
				}
				if len(sums) == 2*atOnce {
					until = slices.Sorted(maps.Keys(sums))[atOnce]
					maps.DeleteFunc(sums, func(key string, _ *Total) bool { return key >= until })
				}
			}
			if from = until; !yield(sums.rows(), nil) {
				return
			}
		}
	}
}
