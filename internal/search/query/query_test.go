package query

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func spell(t Term) string {
	if t.IsPrefix {
		return t.Words[0] + "*"
	}
	return `"` + strings.Join(t.Words, " ") + `"`
}

func write(q *Query) string {
	var parts []string
	for _, group := range q.All {
		for i, t := range group {
			if i > 0 {
				parts = append(parts, "OR")
			}
			parts = append(parts, spell(t))
		}
	}
	for _, t := range q.None {
		parts = append(parts, "-"+spell(t))
	}
	return strings.Join(parts, " ")
}

func TestQueriesMeanWhatUsersExpect(t *testing.T) {
	for text, want := range map[string]string{
		`Flood* "River  bank" OR levée -insur* -"a b"`: `flood* "river bank" OR "levee" -insur* -"a b"`,
		`this or that - ORE "OR"`:                      `"this" "or" "that" "ore" "or"`,
		"e-mail\u3000東京* “high water”":                 `"e mail" "東 京" "high water"`,
	} {
		if q, err := Parse(text); err != nil || write(q) != want {
			t.Errorf("%s gives %+v and %v, want %s", text, q, err, want)
		}
	}
}

func TestABadQuerySaysWhatIsWrong(t *testing.T) {
	for text, want := range map[string]string{
		"": "needs a word", "-a": "needs a word", "?!": "needs a word", `"a b`: "closing", "\xff": "UTF-8",
		"OR a": "each side", "a OR": "each side", "a OR OR b": "each side", "a OR -b": "each side", "c -a OR b": "each side",
		"a*": "a star", "*": "a star", "*ing": "a star", "wo*d": "a star", "e-mai*": "a star",
		strings.Repeat("a ", MaxTerms+1): "may have 16", strings.Repeat("京", MaxWords+1): "may have 64", strings.Repeat("a", MaxBytes+1): "may have 1000",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q gives %v, want %q", text, err, want)
		}
	}
}

func checkBounds(t *testing.T, q *Query) {
	terms, words := append(slices.Concat(q.All...), q.None...), 0
	for _, term := range terms {
		if words += len(term.Words); len(term.Words) == 0 || term.IsPrefix && len(term.Words) > 1 || strings.Contains(spell(term), "\x00") {
			t.Errorf("a term is %+v", term)
		}
	}
	if len(q.All) == 0 || len(terms) > MaxTerms || words > MaxWords {
		t.Errorf("the query is %+v", q)
	}
}

func TestAQueryThatIsWrittenOutMeansTheSame(t *testing.T) {
	r, pieces := rand.New(rand.NewPCG(1, 0)), []string{" ", " ", " ", "ab", "É", "京", `"`, "-", "*", " OR ", ".", "\x00"}
	for range 20000 {
		var text string
		for range r.IntN(12) {
			text += pieces[r.IntN(len(pieces))]
		}
		if q, err := Parse(text); err == nil {
			checkBounds(t, q)
			if again, err := Parse(write(q)); !reflect.DeepEqual(q, again) {
				t.Fatalf("%q gives %+v, and then %+v, %v", text, q, again, err)
			}
		}
	}
}

func FuzzAQueryIsBounded(f *testing.F) {
	f.Add(`flood* "river bank" OR levée -東京`)
	f.Fuzz(func(t *testing.T, text string) {
		if q, err := Parse(text); err == nil {
			checkBounds(t, q)
		}
	})
}
