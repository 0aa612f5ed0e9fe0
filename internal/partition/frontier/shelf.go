package frontier

// Ten billion URLs lie in 100,000 tables, which no checkpoint could list each second. So the merger puts the tables of a long
// run on shelves. A shelf is an object with the names of its tables' objects, for the garbage collector, and then the tables.
// In its run it stands as one table, whose index is that list. It keeps all its objects until a merge has passed the last.

import (
	"errors"
	"slices"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// shelfTables fit on a shelf. An eighth as many are worth one, once their run is complete.
const shelfTables = 256

func (t table) isShelf() bool { return t.object.shelf != nil }

// unshelve returns the tables on a shelf. None is kept in memory.
func (j *job) unshelve(shelf table) ([]table, error) {
	data, err := j.read(nil, shelf.object, shelf.index)
	if err != nil {
		return nil, err
	}
	d := &decoder{rest: data}
	objects := make(objectList, 0, j.pool.shelfTables)
	tables := objects.readTables(d, true)
	if d.bad || len(d.rest) > 0 || len(tables) == 0 || slices.ContainsFunc(tables, table.isShelf) {
		return nil, j.f.unreadable(shelf.object, errors.New("malformed shelf"))
	}
	return tables, nil
}

// A shelving is some adjacent tables that are due for a shelf.
type shelving struct {
	kind       kind
	run, first int
	tables     []table
}

// dueForShelf needs the lock. It takes only committed tables, so that a commit still names each object once by itself.
func (f *Frontier) dueForShelf(among []kind) (_ shelving, due bool) {
	most := f.cfg.Pool.shelfTables
	for _, k := range among {
		for i, r := range f.trees[k] {
			first := slices.IndexFunc(r.tables, func(t table) bool { return !t.isShelf() })
			if first < 0 {
				continue
			}
			tables := r.tables[first:min(first+most, len(r.tables))]
			enough := len(tables) == most || r.inputs == 0 && len(tables) >= max(most/8, 2)
			if enough && !slices.ContainsFunc(tables, func(t table) bool { return t.isShelf() || !t.object.committed }) {
				return shelving{k, i, first, tables}, true
			}
		}
	}
	return shelving{}, false
}

// shelve stores a shelf and puts it in its tables' place. Only their tree's merger may call it.
func (f *Frontier) shelve(j *job, s shelving, lap uint64) error {
	shelf, data := newShelf(f.cfg.NewName(), s.tables)
	if err := j.upload(shelf.object, data); err != nil {
		return err
	}
	f.locked(func() {
		f.addObject(shelf.object)
		if s.kind.isFiled() && f.filed.passed.lap != lap {
			return
		}
		for _, t := range s.tables {
			t.object.shelved = true
		}
		r := f.trees[s.kind][s.run]
		r.tables = slices.Concat(r.tables[:s.first], []table{shelf}, r.tables[s.first+len(s.tables):])
		f.trees = f.trees.replace(s.kind, s.run, s.run+1, r)
	})
	return nil
}

func newShelf(name string, tables []table) (shelf table, data []byte) {
	shelf = table{object: &object{name: name}, first: tables[0].first, last: tables[len(tables)-1].last}
	var names []string
	for _, t := range tables {
		names = append(names, t.object.name)
		shelf.bytes += t.bytes
		shelf.records += t.records
		shelf.object.shelvedBytes += t.object.size
	}
	data, shelf.object.shelf = pack.ShelveObjects(name, names)
	offset := len(data)
	data = objectNumbers{}.appendTables(data, tables)
	shelf.index, shelf.object.size = extentOf(data, offset), int64(len(data))
	return shelf, data
}

func appendShelf(b []byte, o *object) []byte {
	if b = appendBool(b, o.shelf != nil); o.shelf == nil {
		return b
	}
	b = appendInt(appendInt(appendInt(b, o.shelvedBytes), o.shelf.Ref.Length), o.shelf.Ref.Crc)
	return appendInt(appendInt(b, o.shelf.OldestGeneration), o.shelf.NewestGeneration)
}

func (d *decoder) shelf(o *object) {
	if d.bool() {
		o.shelvedBytes = d.count()
		o.shelf = &wire.Shelf{
			Ref:              &wire.Ref{Object: o.name, Length: d.upTo(o.size), Crc: d.uint32()},
			OldestGeneration: int64(d.uint()), NewestGeneration: int64(d.uint()),
		}
	}
}
