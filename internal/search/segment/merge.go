package segment

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// dropped stands for the new number of what a merge leaves out.
const dropped = -1

// inputBytes is about what reading one segment's rows takes.
const inputBytes = 2 << 20

// An input is a segment that is going into another.
type input struct {
	Reader
	portions []int   // their new numbers
	versions []int32 // likewise. They are known once the keys have been written
	isCopy   []bool  // by version: an earlier input has it too
}

func (m Maker) merge(ctx context.Context, job *wire.SearchJob) (*wire.Segment, error) {
	var c contents
	var inputs []*input
	var held int64
	for _, in := range job.Merge {
		held += 2*CardBytes(in.Segment.Versions, in.Segment.Captures) + 2*pageBytes*in.Segment.Versions + inputBytes
	}
	m.Hold(held) // The leader bounds it.
	for _, in := range job.Merge {
		next := &input{Reader: Reader{in.Segment, m.Index.Tables(), lru.New(0)}}
		if err := next.open(ctx, in.Dead, &c); err != nil {
			return nil, err
		}
		inputs = append(inputs, next)
	}
	if len(c.portions) == 0 {
		return nil, nil
	}
	each := func(kind string, change func(*input, index.Row) (index.Row, bool)) index.Rows {
		var sources []index.Rows
		for _, in := range inputs {
			sources = append(sources, convert(in.rows(ctx, kind), func(row index.Row) (index.Row, bool) { return change(in, row) }))
		}
		return index.Merge(sources...)
	}
	c.keys = numberVersions(inputs, each(keyRows, func(in *input, row index.Row) (index.Row, bool) {
		return index.Row{Key: row.Key, Value: numbered(slices.Index(inputs, in), row.Value)}, in.versions[numberIn(row.Value)] != dropped
	}))
	c.versions, c.texts = each(versionRows, (*input).once), each(textRows, (*input).once)
	c.captures, c.places = distinct(each(captureRows, (*input).capture)), distinct(each(placeRows, (*input).place))
	c.sources = unitedSources(each(sourceRows, (*input).sources))
	c.words = mergedWords(ctx, inputs)
	return m.write(ctx, job, c)
}

// open adds the portions that still count to some contents, and drops the versions that none of them has.
func (in *input) open(ctx context.Context, dead []int32, into *contents) error {
	portions, err := in.Portions(ctx)
	if err != nil {
		return err
	}
	in.portions = make([]int, len(portions))
	for _, number := range dead {
		in.portions[number] = dropped
	}
	for number, portion := range portions {
		if in.portions[number] != dropped {
			in.portions[number], into.portions = len(into.portions), append(into.portions, portion)
		}
	}
	in.versions, in.isCopy = make([]int32, in.Segment.Versions), make([]bool, in.Segment.Versions)
	if len(dead) == 0 {
		return nil
	}
	cards, err := in.Cards(ctx)
	for version := 0; err == nil && version < len(in.versions); version++ {
		if portions, _ := cards.Captures(version); !slices.ContainsFunc(portions, func(p uint32) bool { return in.portions[p] != dropped }) {
			in.versions[version] = dropped
		}
	}
	in.Cache = lru.New(0)
	return err
}

// numberVersions takes rows of keys whose values begin with the numbers of their inputs.
func numberVersions(inputs []*input, keys index.Rows) index.Rows {
	last, lastKey := -1, ""
	return convert(keys, func(row index.Row) (index.Row, bool) {
		in, old, isNew := inputs[numberIn(row.Value)], numberIn(row.Value[numberBytes:]), row.Key != lastKey
		if isNew {
			last, lastKey = last+1, row.Key
		}
		in.versions[old], in.isCopy[old] = int32(last), !isNew
		return index.Row{Key: row.Key, Value: numbered(last, "")}, isNew
	})
}

// renumber returns the new number of a version whose text and words come from this input.
func (in *input) renumber(version int) (_ int, keep bool) {
	return int(in.versions[version]), in.versions[version] != dropped && !in.isCopy[version]
}

// once converts a row of which a version has one.
func (in *input) once(row index.Row) (index.Row, bool) {
	number, keep := in.renumber(int(index.Number(row.Key)))
	return index.Row{Key: index.NumberKey(row.Key[:1], int64(number)), Value: row.Value}, keep
}

func (in *input) capture(row index.Row) (index.Row, bool) {
	version, portion := in.versions[index.Number(row.Key)], in.portions[numberIn(row.Value)]
	return index.Row{Key: index.NumberKey(captureRows, int64(version)) + row.Key[numberedBytes:], Value: numbered(portion, row.Value[numberBytes:])}, portion != dropped
}

func (in *input) place(row index.Row) (index.Row, bool) {
	portion, version := in.portions[numberIn(row.Value)], in.versions[numberIn(row.Value[numberBytes:])]
	return index.Row{Key: row.Key, Value: numbered(portion, numbered(int(version), ""))}, portion != dropped
}

// distinct keeps the first row of each key. Two portions may overlap, if a crawl has left and come back.
func distinct(rows index.Rows) index.Rows {
	lastKey := ""
	return convert(rows, func(row index.Row) (_ index.Row, isNew bool) {
		isNew, lastKey = row.Key != lastKey, row.Key
		return row, isNew
	})
}
