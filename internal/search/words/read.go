package words

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/query"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

const (
	// parallelReads bounds those of one search.
	parallelReads = 64

	// What work costs: a lookup, a byte of rows that no cache had, and a step through an entry.
	lookupCost, byteCost, entryCost = 50 * time.Microsecond, 4 * time.Nanosecond, 5 * time.Nanosecond

	// cachedBytes is what an item of the cache takes, apart from its contents.
	cachedBytes = 256
)

// A Table is one with rows that a Builder or Merge has made.
type Table struct {
	// Name is that of no other table in the Cache.
	Name string
	// Docs is how many documents it has.
	Docs int
	// Rows yields the table's rows of one kind, from a key on.
	Rows  func(ctx context.Context, from string) index.Rows
	Cache *lru.Cache
}

// A Payer is a search's budget. It is told what work has cost, as the work goes on, and may make the search wait or end it with an error.
// It is called from several goroutines.
type Payer = func(ctx context.Context, cost time.Duration) error

// Postings are the documents that have each term of a query, in each of some tables. They include hidden ones, so nothing but Matches reads them.
type Postings struct {
	query  *query.Query
	terms  []query.Term // those of All, in order, and then those of None
	tables []Table
	lists  [][]list // by table and term
}

// Read fetches the lists of all words at once, and then the places that decide on phrases.
func Read(ctx context.Context, q *query.Query, tables []Table, pay Payer) (*Postings, error) {
	p := &Postings{query: q, tables: tables, lists: make([][]list, len(tables))}
	for _, group := range q.All {
		p.terms = append(p.terms, group...)
	}
	p.terms = append(p.terms, q.None...)

	words := make([]map[stem]*list, len(tables))
	reads, reading := contain.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for i, t := range tables {
		words[i] = map[stem]*list{}
		for _, term := range p.terms {
			for _, word := range term.Words {
				if s := (stem{word, term.IsPrefix}); words[i][s] == nil {
					l := new(list)
					words[i][s] = l
					reads.Go(func() (err error) {
						*l, err = t.list(reading, s, pay)
						return err
					})
				}
			}
		}
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}

	var phrases []*phrase
	reads, reading = contain.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for i, t := range tables {
		p.lists[i] = make([]list, len(p.terms))
		for j, term := range p.terms {
			if len(term.Words) == 1 {
				p.lists[i][j] = *words[i][stem{term.Words[0], term.IsPrefix}]
				continue
			}
			if reading.Err() != nil {
				break
			}
			ph := &phrase{table: t, words: term.Words, lists: words[i], pay: pay, result: &p.lists[i][j]}
			ph.start(reading, reads)
			phrases = append(phrases, ph)
		}
	}
	if err := cmp.Or(reads.Wait(), ctx.Err()); err != nil { // No phrase is cached whose checks were cut short.
		return nil, err
	}
	for _, ph := range phrases {
		ph.finish()
	}
	return p, nil
}

// A stem is a word, or all that begin with it.
type stem struct {
	word     string
	isPrefix bool
}

type listKey struct {
	table string
	stem
}

// list gives a prefix, in each document, the greatest weight of its words. However many those are, it holds a byte for each document.
func (t Table) list(ctx context.Context, s stem, pay Payer) (list, error) {
	l, known := t.Cache.Get(listKey{t.Name, s}).(list)
	if known {
		return l, pay(ctx, time.Duration(len(l.docs))*entryCost)
	}
	from, greatest := weightRows+s.word+"\x00", []byte(nil)
	if s.isPrefix {
		from, greatest = weightRows+s.word, make([]byte, t.Docs)
	}
	err := t.scan(ctx, from, pay, func(row index.Row) bool {
		if !strings.HasPrefix(row.Key, from) {
			return false
		}
		for e := entriesOf(weightRows, row.Value); e.next() && e.doc < t.Docs; {
			if s.isPrefix {
				greatest[e.doc] = max(greatest[e.doc], e.weight)
			} else {
				l.add(int32(e.doc), e.weight)
			}
		}
		return true
	})
	if err != nil {
		return list{}, err
	}
	for doc, weight := range greatest {
		if weight > 0 {
			l.add(int32(doc), weight)
		}
	}
	t.Cache.Put(listKey{t.Name, s}, l, cachedBytes+l.bytes())
	return l, pay(ctx, time.Duration(len(l.docs))*entryCost+time.Duration(len(greatest)))
}

// scan calls see with the rows from a key on, until that reports false.
func (t Table) scan(ctx context.Context, from string, pay Payer, see func(index.Row) bool) error {
	if err := pay(ctx, lookupCost); err != nil {
		return err
	}
	for rows, err := range t.Rows(ctx, from) {
		if err != nil {
			return err
		}
		bytes, more := 0, true
		for i := 0; i < len(rows) && more; i++ {
			bytes, more = bytes+len(rows[i].Key)+len(rows[i].Value), see(rows[i])
		}
		if err := pay(ctx, time.Duration(bytes)*byteCost); err != nil || !more {
			return err
		}
	}
	return nil
}

// A list is documents in order, each with a weight above zero. Nobody may change one that is complete.
type list struct {
	docs    []int32
	weights []byte
}

func (l *list) add(doc int32, weight byte) {
	l.docs, l.weights = append(l.docs, doc), append(l.weights, weight)
}

func (l list) bytes() int64 { return int64(4*cap(l.docs) + cap(l.weights)) }

// seek returns the first index from at on whose document does not lie before doc. It gallops, so a short list skips through a long one.
func (l list) seek(at int, doc int32) int {
	for at < len(l.docs) && l.docs[at] < doc {
		step := 1
		for at+2*step < len(l.docs) && l.docs[at+2*step] < doc {
			step *= 2
		}
		at += step
	}
	return at
}

func (l list) has(at int, doc int32) bool { return at < len(l.docs) && l.docs[at] == doc }
