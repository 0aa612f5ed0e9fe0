package words

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

// stripeDocs bounds the entries that a stripe reads of any word, to some hundreds of KB for ordinary pages.
const stripeDocs = 8 << 10

// A phrase is the search for one in a table. Its *candidates* are the documents that have all of its words.
// They are cut into *stripes*, which are checked side by side. No places are read of the documents between two stripes.
type phrase struct {
	table  Table
	words  []string
	lists  map[stem]*list
	pay    Payer
	result *list

	candidates list // A check sets the weights of those that lack the phrase to zero.
	isKnown    bool // from the cache
}

func (p *phrase) key() listKey { return listKey{p.table.Name, stem{word: strings.Join(p.words, " ")}} }

// start gives each candidate the least weight of the words.
func (p *phrase) start(ctx context.Context, checks *contain.Group) {
	if *p.result, p.isKnown = p.table.Cache.Get(p.key()).(list); p.isKnown {
		return
	}
	var lists []list
	for _, word := range slices.Compact(slices.Sorted(slices.Values(p.words))) {
		lists = append(lists, *p.lists[stem{word: word}])
	}
	slices.SortFunc(lists, func(a, b list) int { return len(a.docs) - len(b.docs) })
	at, began := make([]int, len(lists)), make([]int, len(lists))
	var starts []int // of the stripes
Docs:
	for _, doc := range lists[0].docs {
		weight, isFar := byte(maxWeight), len(starts) == 0
		for i, l := range lists {
			if at[i] = l.seek(at[i], doc); !l.has(at[i], doc) {
				continue Docs
			}
			weight, isFar = min(weight, l.weights[at[i]]), isFar || at[i]-began[i] >= stripeDocs
		}
		if isFar {
			starts = append(starts, len(p.candidates.docs))
			copy(began, at)
		}
		p.candidates.add(doc, weight)
	}
	starts = append(starts, len(p.candidates.docs))
	for i := 1; i < len(starts) && ctx.Err() == nil; i++ {
		stripe := list{p.candidates.docs[starts[i-1]:starts[i]], p.candidates.weights[starts[i-1]:starts[i]]}
		checks.Go(func() error { return p.check(ctx, stripe) })
	}
}

// finish follows the checks, if all have succeeded.
func (p *phrase) finish() {
	if p.isKnown {
		return
	}
	for i, weight := range p.candidates.weights {
		if weight > 0 {
			p.result.add(p.candidates.docs[i], weight)
		}
	}
	p.table.Cache.Put(p.key(), *p.result, cachedBytes+p.result.bytes())
}

// check reads the words' places in step, so it holds a few rows of each word, however long the documents are.
func (p *phrase) check(ctx context.Context, stripe list) error {
	reads, reading := contain.WithContext(ctx)
	streams, last := map[string]*stream{}, int(stripe.docs[len(stripe.docs)-1])
	order := make([]*stream, len(p.words))
	for i, word := range p.words {
		if streams[word] == nil {
			rows := make(chan string, rowsAhead)
			streams[word] = &stream{rows: rows}
			reads.Go(func() error {
				defer close(rows)
				return p.send(reading, rows, word, int(stripe.docs[0]), last)
			})
		}
		order[i] = streams[word]
	}
	places := make([]places, len(order))
	for i, doc := range stripe.docs {
		for j, s := range order {
			places[j].rest, places[j].at = s.gapsOf(int(doc)), -j
		}
		if !align(places) {
			stripe.weights[i] = 0
		}
	}
	for _, s := range streams {
		for range s.rows { // None is left, unless a read has failed.
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return p.pay(ctx, time.Duration(len(stripe.docs)*len(order))*4*entryCost)
}

// rowsAhead of a check may each word's reader be.
const rowsAhead = 32

// send passes on the values of a word's rows of places, between two documents.
func (p *phrase) send(ctx context.Context, to chan<- string, word string, first, last int) error {
	until := rowKey(placeRows, word, last)
	return p.table.scan(ctx, rowKey(placeRows, word, first), p.pay, func(row index.Row) bool {
		if wordIn(row.Key) != word {
			return false
		}
		to <- row.Value
		return row.Key < until
	})
}

// A stream is a place in a word's list of places.
type stream struct {
	rows <-chan string
	row  entries
}

// gapsOf takes documents in order. It returns nothing once a read has failed.
func (s *stream) gapsOf(doc int) string {
	for s.row.gaps == "" || s.row.doc < doc {
		if !s.row.next() {
			value, more := <-s.rows
			if !more {
				return ""
			}
			s.row = entriesOf(placeRows, value)
		}
	}
	return s.row.gaps
}

// places steps through those of a word in one document. It counts from where the phrase would begin.
type places struct {
	rest string
	at   int
}

func (p *places) next() bool {
	if p.rest == "" {
		return false
	}
	gap, rest := cutNumber(p.rest)
	p.at, p.rest = p.at+gap, rest
	return true
}

// align reports whether all words have a place in common.
func align(words []places) bool {
	for i := range words {
		if !words[i].next() {
			return false
		}
	}
	for want, agreed, i := words[0].at, 0, 0; agreed < len(words); i++ {
		if i == len(words) {
			i = 0
		}
		for words[i].at < want {
			if !words[i].next() {
				return false
			}
		}
		if agreed++; words[i].at > want {
			want, agreed = words[i].at, 1
		}
	}
	return true
}
