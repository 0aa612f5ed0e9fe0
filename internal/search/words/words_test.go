package words

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/query"
	"github.com/harborlight/fairshare/internal/search/wordbreak"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

type doc struct{ title, text string }

func free(context.Context, time.Duration) error { return nil }
func everything(int, int) Sight                 { return Shown }

func tableOf(t testing.TB, docs int, sources []index.Rows) Table {
	var rows []index.Row
	for _, source := range sources {
		for row, err := range index.Each(source) {
			if err != nil || len(rows) > 0 && row.Key <= rows[len(rows)-1].Key {
				t.Fatalf("the row %q is out of order, or failed: %v", row.Key, err)
			}
			rows = append(rows, row)
		}
	}
	return Table{Docs: docs, Cache: lru.New(1 << 20), Rows: func(_ context.Context, from string) index.Rows { return index.From(rows, from) }}
}

func build(t testing.TB, docs ...doc) Table {
	var b Builder
	for _, d := range docs {
		b.Add(d.title, d.text)
	}
	return tableOf(t, len(docs), b.Rows())
}

func parse(t testing.TB, text string) *query.Query {
	q, err := query.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return q
}

func search(t testing.TB, table Table, text string, sight func(int, int) Sight) []Match {
	p, err := Read(t.Context(), parse(t, text), []Table{table}, free)
	if err != nil {
		t.Fatal(err)
	}
	return p.Matches(sight)[0]
}

func numbers(matches []Match) (docs []int) {
	for _, m := range matches {
		docs = append(docs, m.Doc)
	}
	return docs
}

func randomWords(r *rand.Rand, n int) string {
	words := make([]string, n)
	for i := range words {
		words[i] = fmt.Sprint("w", r.IntN(1+r.IntN(1+r.IntN(200))))
	}
	return strings.Join(words, " ")
}

func randomDocs(r *rand.Rand, n int) []doc {
	docs := make([]doc, n)
	for i := range docs {
		docs[i] = doc{randomWords(r, r.IntN(3)), randomWords(r, r.IntN(1+r.IntN(60)))}
	}
	return docs
}

func randomQuery(r *rand.Rand) string {
	term := func() string {
		return []string{randomWords(r, 1), randomWords(r, 1) + "*", `"` + randomWords(r, 2+r.IntN(2)) + `"`}[r.IntN(3)]
	}
	text := term()
	for range r.IntN(3) {
		text += []string{" ", " OR "}[r.IntN(2)] + term()
	}
	if r.IntN(3) == 0 {
		text += " -" + term()
	}
	return text
}

// spaced prepares documents for scan. Their words must be folded already.
func spaced(docs []doc) (texts []string) {
	for _, d := range docs {
		texts = append(texts, " "+d.title+" | "+d.text+" ")
	}
	return texts
}

func scan(texts []string, q *query.Query) (found []int) {
	for i, text := range texts {
		has := func(t query.Term) bool {
			if t.IsPrefix {
				return strings.Contains(text, " "+t.Words[0])
			}
			return strings.Contains(text, " "+strings.Join(t.Words, " ")+" ")
		}
		if !slices.ContainsFunc(q.None, has) && !slices.ContainsFunc(q.All, func(g []query.Term) bool { return !slices.ContainsFunc(g, has) }) {
			found = append(found, i)
		}
	}
	return found
}

func TestHitsEqualThoseOfAPlainScan(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	docs := randomDocs(r, 3*stripeDocs)
	table := build(t, docs...)
	for range 80 {
		text := randomQuery(r)
		want := scan(spaced(docs), parse(t, text))
		for _, cache := range []string{"cold", "warm"} {
			if got := numbers(search(t, table, text, everything)); !slices.Equal(got, want) {
				t.Fatalf("%s, %s: %d hits, want %d", text, cache, len(got), len(want))
			}
		}
	}
}

func allRows(t Table) (rows []index.Row) {
	for _, kind := range []string{weightRows, placeRows} {
		for row := range index.Each(t.Rows(context.Background(), kind)) {
			rows = append(rows, row)
		}
	}
	return rows
}

func TestAMergeEqualsATableOfTheDocumentsThatItKeeps(t *testing.T) {
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		parts := make([][]doc, 1+r.IntN(5))
		renumbered := make([][]int, len(parts))
		var kept []doc
		for _, d := range randomDocs(r, r.IntN(5000)) {
			i, number := r.IntN(len(parts)), -1
			if r.IntN(4) > 0 {
				number, kept = len(kept), append(kept, d)
			}
			parts[i], renumbered[i] = append(parts[i], d), append(renumbered[i], number)
		}
		var inputs []Input
		for i, part := range parts {
			table := build(t, part...)
			inputs = append(inputs, Input{
				Rows:     func(from string) index.Rows { return table.Rows(t.Context(), from) },
				Renumber: func(doc int) (int, bool) { return renumbered[i][doc], renumbered[i][doc] >= 0 },
			})
		}
		if !slices.Equal(allRows(tableOf(t, len(kept), Merge(inputs))), allRows(build(t, kept...))) {
			t.Errorf("seed %d: the rows differ", seed)
		}
	}
}

func TestHiddenDocumentsChangeNoScore(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 0))
	docs := randomDocs(r, 600)
	with, without := build(t, docs...), build(t, docs[:300]...)
	for range 200 {
		text := randomQuery(r)
		want := search(t, without, text, everything)
		for _, rest := range []Sight{Hidden, Doubtful} {
			got := search(t, with, text, func(_, doc int) Sight { return []Sight{Shown, rest}[doc/300] })
			if rest == Doubtful {
				got = slices.DeleteFunc(got, func(m Match) bool { return m.Doc >= 300 })
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%s finds %v, and without the others %v", text, got, want)
			}
		}
	}
}

func TestATitleARareWordAndAShortTextRankHigher(t *testing.T) {
	table := build(t, doc{"", "flood " + strings.Repeat("and ", 2000)}, doc{"", "flood and"}, doc{"Flood", "and so"}, doc{"", "levee and"})
	for text, want := range map[string][]int{"flood": {2, 1, 0}, "flood OR levee": {3, 2, 1, 0}} {
		matches := search(t, table, text, everything)
		slices.SortStableFunc(matches, func(a, b Match) int { return int(1000 * (b.Score - a.Score)) })
		if got := numbers(matches); !slices.Equal(got, want) {
			t.Errorf("%s ranks %v, want %v", text, got, want)
		}
	}
}

func TestAnyScriptCanBeSearched(t *testing.T) {
	for _, test := range []struct{ text, finds, misses string }{
		{"L'Élection", "ELECTION élection e\u0301lect*", "lection"},
		{"Straße Łódź İstanbul ﬁsh Ｗｉｄｅ", "STRASSE lodz istanbul fish wide", "strase"},
		{"ΟΔΌΣ Ёлка", "οδος елка", "οδο"},
		{"我住在北京市。", "北京 京 北京*", "京北"},
		{"東京のｶﾞｲﾄﾞブックPDF版", "ガイド ブック pdf 東京の", "カイト"},
		{"서울에서 만나요", "서울", "울서"},
		{"ภาษาไทยง่าย", "ไทย ง่าย", "งาย"},
		{"हिन्दी كَتَبَ", "हिन्दी كتب", "हन्द"},
		{"an e-mail", `e-mail mail "an e mail"`, "mail-e"},
	} {
		table := build(t, doc{"", test.text})
		if len(search(t, table, test.finds, everything)) != 1 || len(search(t, table, test.misses, everything)) != 0 {
			t.Errorf("%q has the words %q: it should match %s, and not %s", test.text, wordbreak.Split(test.text), test.finds, test.misses)
		}
	}
}

func TestABudgetOrAFailedReadEndsASearchAndSpoilsNoOther(t *testing.T) {
	docs := randomDocs(rand.New(rand.NewPCG(3, 0)), 2000)
	const text = `"w0 w1 w0" OR "w1 w2" w1*`
	table, want, errOver := build(t, docs...), scan(spaced(docs), parse(t, text)), errors.New("over")
	for allowed := int64(0); ; allowed++ {
		var calls atomic.Int64
		table.Cache = lru.New(1 << 20)
		_, err := Read(t.Context(), parse(t, text), []Table{table}, func(context.Context, time.Duration) error {
			if calls.Add(1) > allowed {
				return errOver
			}
			return nil
		})
		if over := calls.Load() > allowed; over != errors.Is(err, errOver) {
			t.Fatalf("with %d of %d payments, the error is %v", allowed, calls.Load(), err)
		}
		if got := numbers(search(t, table, text, everything)); !slices.Equal(got, want) {
			t.Fatalf("after %d payments, the next search has %d hits, want %d", allowed, len(got), len(want))
		}
		if err == nil {
			break
		}
	}
	broken := Input{Rows: func(string) index.Rows { return func(yield func([]index.Row, error) bool) { yield(nil, errOver) } }}
	for _, source := range Merge([]Input{broken}) {
		for _, err := range source {
			if err != errOver {
				t.Errorf("a merge of a broken table gives %v", err)
			}
		}
	}
}

func marked(passage string, marks [][2]int) (parts []string) {
	for _, m := range marks {
		parts = append(parts, string([]rune(passage)[m[0]:m[1]]))
	}
	return parts
}

func TestASnippetMarksThePassageWithMostTerms(t *testing.T) {
	filler := strings.Repeat("déjà vu ", 100)
	for text, want := range map[string][]string{
		`flood* "river bank" -no`: {"Flöoding", "river\u00a0bank"}, "北京": {"北京"}, "absent": nil, `"the river" river-bank`: {"the river\u00a0bank"},
	} {
		passage, marks := Snippet(parse(t, text), "A flood. "+filler+"\n<b>Flöoding at\nthe river\u00a0bank, no? 在北京市 "+filler)
		if got := marked(passage, marks); !reflect.DeepEqual(got, want) || len(passage) > snippetBytes+2*len(ellipsis) || strings.Contains(passage, "\n") {
			t.Errorf("%s marks %q in %q", text, got, passage)
		}
	}
}

func FuzzATextMatchesIfItsSnippetHasAMark(f *testing.F) {
	f.Add("a a a b", "a a b")
	f.Add(strings.Repeat("東京 é\u0301", 99)+"x", "京 e x")
	f.Fuzz(func(t *testing.T, text, phrase string) {
		q, err := query.Parse(`"` + phrase + `"`)
		if text = strings.ToValidUTF8(text, " "); err != nil || len(q.All)+len(q.None) > 1 {
			return
		}
		passage, marks := Snippet(q, text)
		if hits := search(t, build(t, doc{"", text}), `"`+phrase+`"`, everything); len(hits) > 0 != (len(marked(passage, marks)) > 0) {
			t.Errorf("%d hits, and the marks %v in %q", len(hits), marks, passage)
		}
	})
}
