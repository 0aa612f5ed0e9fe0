package links

import (
	"slices"
	"testing"
)

func literalsOf(text string) (all [][2]uint16) {
	literals([]byte(text), func(name, value uint16) { all = append(all, [2]uint16{name, value}) })
	return all
}

func TestScriptsAreGivenTheSameUnlessAValueIsOfAnotherKind(t *testing.T) {
	for _, c := range []struct {
		a, b   string
		isSame bool
	}{
		{`{"id": 17, "title": "A storm"}`, `{"id":4096,"title":"It's \"calm\""}`, true},
		{`show(1.5, '/a/1.json')`, `show(20, '/b/2.json')`, true},
		{`{"n": 0}`, `{"n": 10}`, false},
		{`{"list": [ ]}`, `{"list": [[]]}`, false},
		{`{"on": false}`, `{"on": true}`, false},
		{`show(0, 1)`, `show(1, 0)`, false},
		{`show("text")`, `show("film")`, false},
	} {
		if slices.Equal(literalsOf(c.a), literalsOf(c.b)) != c.isSame {
			t.Errorf("%s and %s are the same: %t", c.a, c.b, !c.isSame)
		}
	}
}

func FuzzLiterals(f *testing.F) {
	for _, text := range []string{`a = "b\`, `{"a": [1.5, null]}`, `'`, `[`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if n := len(literalsOf(text)); n > len(text) {
			t.Errorf("%d values", n)
		}
	})
}
