package archive

// A site that puts a session's id into its links can have any number of URLs under one key: a crowd. Its rows
// are in the order of their times. So a node reads a table's crowd once, and keeps in which second each URL lies.

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrCommonKey says that a key has too many entries to keep them all in memory. View.Rows yields them.
var ErrCommonKey = errors.New("too many URLs have this key")

// A crowd is the URLs of one key in one table.
type crowd struct {
	seed    maphash.Seed
	members []member // sorted
}

type member struct {
	hash   uint64 // of its URL
	second int64
}

const memberBytes = 16

func (a member) compare(b member) int {
	return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.second, b.second))
}

type crowdKey string

// lookUpInCrowd returns the entries of exactly this name.
func (v *View) lookUpInCrowd(ctx context.Context, wanted *index.Entry) (found []index.Entry, _ error) {
	prefix, name := index.URLPrefix(wanted.ReplayURL()), wanted.Name()
	for _, p := range v.stretches {
		keys := []string{prefix}
		if p.batch == nil {
			c, err := v.crowd(ctx, p.file, prefix)
			if err != nil {
				return nil, err
			}
			keys = c.keys(prefix, name)
		}
		for _, key := range keys {
			for row, err := range index.Each(v.lookup(ctx, p, key)) {
				if err != nil {
					return nil, err
				} else if !strings.HasPrefix(row.Key, key) {
					break
				} else if e := index.Decode(row.Value); e.Name() == name && e.End() <= v.Version {
					found = append(found, index.Decode(strings.Clone(row.Value)))
				}
			}
		}
	}
	return found, nil
}

// keys returns those under which a URL may lie.
func (c *crowd) keys(prefix, name string) (keys []string) {
	hash := maphash.String(c.seed, name)
	i, _ := slices.BinarySearchFunc(c.members, hash, func(m member, hash uint64) int { return cmp.Compare(m.hash, hash) })
	for ; i < len(c.members) && c.members[i].hash == hash; i++ {
		keys = append(keys, prefix+time.Unix(c.members[i].second, 0).UTC().Format(index.TimeLayout))
	}
	return keys
}

// crowd goes on reading after ctx has ended, or a crowd that takes longer than a lookup may would never be known.
func (v *View) crowd(ctx context.Context, file *wire.SealedFile, prefix string) (*crowd, error) {
	key := file.Index.Object + " " + prefix
	done := v.index.crowds.DoChan(key, func() (any, error) {
		if c, ok := v.index.cache.Get(crowdKey(key)).(*crowd); ok {
			return c, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), scanTimeout)
		defer cancel()
		c := &crowd{seed: maphash.MakeSeed()}
		for row, err := range index.Each(v.tableRows(ctx, file, prefix, file)) {
			if err != nil {
				return nil, err
			} else if !strings.HasPrefix(row.Key, prefix) {
				break
			}
			e := index.Decode(row.Value)
			c.members = append(c.members, member{maphash.String(c.seed, e.Name()), e.Time.Unix()})
		}
		slices.SortFunc(c.members, member.compare)
		c.members = slices.Compact(c.members)
		v.index.cache.Put(crowdKey(key), c, int64(len(key)+cap(c.members)*memberBytes))
		return c, nil
	})
	select {
	case result := <-done:
		c, _ := result.Val.(*crowd)
		return c, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
