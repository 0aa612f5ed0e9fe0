package words

import (
	"iter"
	"math"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// mergedRows are yielded at a time.
const mergedRows = 64

// An Input is a table that is going into another.
type Input struct {
	// Rows yields the table's rows of one kind, from a key on.
	Rows func(from string) index.Rows
	// Renumber gives a document's new number, or drops it. It must keep the documents of this input in order,
	// and give none the number of another input's. It is not called before the merged rows are read.
	Renumber func(doc int) (_ int, keep bool)
}

// Merge returns the last sources for index.Writer.Write. They hold only a few rows of each input at a time.
func Merge(inputs []Input) []index.Rows {
	return []index.Rows{mergeKind(inputs, weightRows), mergeKind(inputs, placeRows)}
}

func mergeKind(inputs []Input, kind string) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		var all, same []*source
		for _, in := range inputs {
			pull, stop := iter.Pull2(in.Rows(kind))
			defer stop()
			s := &source{kind: kind, pull: pull, renumber: in.Renumber}
			s.advance()
			all = append(all, s)
		}
		out := packer{kind: kind}
		for {
			same = same[:0] // the sources at the first word
			for _, s := range all {
				switch {
				case s.err != nil:
					yield(nil, s.err)
					return
				case s.ended:
				case len(same) == 0 || s.word == same[0].word:
					same = append(same, s)
				case s.word < same[0].word:
					same = append(same[:0], s)
				}
			}
			if len(same) == 0 {
				out.endRow()
				yield(out.rows, nil)
				return
			}
			for word := same[0].word; len(same) > 0; {
				if same = moveRun(same, word, &out); len(out.rows) >= mergedRows {
					if !yield(out.rows, nil) {
						return
					}
					out.rows = nil
				}
			}
		}
	}
}

// moveRun moves entries of the source that is furthest behind, until another is. It returns the sources that have more of the word.
func moveRun(sources []*source, word string, out *packer) []*source {
	first, until := 0, math.MaxInt
	for i := 1; i < len(sources); i++ {
		if sources[i].doc < sources[first].doc {
			first, until = i, sources[first].doc
		} else {
			until = min(until, sources[i].doc)
		}
	}
	for s := sources[first]; s.doc <= until && len(out.rows) < mergedRows; {
		out.add(word, s.doc, &s.row)
		if s.advance(); s.ended || s.word != word {
			return slices.Delete(sources, first, first+1)
		}
	}
	return sources
}

// A source is at an entry that the merge keeps, unless it has ended.
type source struct {
	kind     string
	pull     func() ([]index.Row, error, bool)
	renumber func(int) (int, bool)
	rows     []index.Row // that follow
	row      entries

	word  string
	doc   int // its new number
	ended bool
	err   error
}

func (s *source) advance() {
	for keep := false; !keep && !s.ended; {
		switch {
		case s.row.next():
			s.doc, keep = s.renumber(s.row.doc)
		case len(s.rows) > 0:
			s.word, s.row, s.rows = wordIn(s.rows[0].Key), entriesOf(s.kind, s.rows[0].Value), s.rows[1:]
		default:
			var more bool
			s.rows, s.err, more = s.pull()
			s.ended = !more || s.err != nil
		}
	}
}
