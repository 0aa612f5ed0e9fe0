package cdx

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
)

func capture(at time.Time, offset, status int) Capture {
	line := fmt.Sprintf(`test,a)/ %s {"url": "http://a.test/", "mime": "text/html", "status": "%d", "offset": "%d"}`+"\n", at.Format(index.TimeLayout), status, offset)
	return Capture{Line: line, Time: at, Offset: int64(offset)}
}

// captures are at the edges of the year 2026.
func captures() []Capture {
	return []Capture{capture(StartOf("20251231235959"), 0, 200), capture(StartOf("2026"), 1, 404), capture(StartOf("20261231235959"), 2, 200), capture(StartOf("2027"), 3, 504)}
}

func answer(p Params, all []Capture) (string, error) {
	p.URL, p.Limit = "a.test", cmp.Or(p.Limit, 1000)
	q, err := p.Query()
	if err != nil {
		return "", err
	}
	s := Selection{Query: q}
	for i := 0; i < len(all) && s.Add(all[i]); i++ {
	}
	return string(s.Text()), nil
}

func offsetsIn(text string) (offsets []string) {
	for line := range strings.Lines(text) {
		offsets = append(offsets, fieldsOf(line)["offset"])
	}
	return offsets
}

func TestEachParameterSelectsAsInPywb(t *testing.T) {
	for _, c := range []struct {
		Params
		want string
	}{
		{Params{}, "0123"}, {Params{Limit: 2}, "01"}, {Params{Sort: "closest"}, "0123"},
		{Params{From: "2026"}, "123"}, {Params{To: "2026"}, "012"}, {Params{From: "202612", To: "20261231235959"}, "2"}, {Params{From: "2028"}, ""},
		{Params{From: "2026", Limit: 1}, "1"}, {Params{Sort: "reverse", Limit: 1}, "3"}, {Params{Sort: "reverse", To: "2026"}, "210"},
		{Params{Closest: "2027"}, "3210"}, {Params{Closest: "202601", Limit: 2}, "10"}, {Params{Closest: "9"}, "3210"},
		{Params{Filters: []string{"status:04"}}, "13"}, {Params{Filters: []string{"=status:04"}}, ""}, {Params{Filters: []string{"!=statuscode:200"}}, "13"},
		{Params{Filters: []string{"~status:4|2"}}, "012"}, {Params{Filters: []string{"!~status:2", "mime:html", "504"}}, "3"},
	} {
		if got, err := answer(c.Params, captures()); err != nil || strings.Join(offsetsIn(got), "") != c.want {
			t.Errorf("%+v gives %v, want %s: %v", c.Params, offsetsIn(got), c.want, err)
		}
	}
}

func TestLinesAreFormattedAsInPywb(t *testing.T) {
	for want, p := range map[string]Params{
		`test,a)/ 20251231235959 {"status": "200"}`:                {Fields: "timestamp,status"},
		`{"url": "http://a.test/", "timestamp": "20251231235959"}`: {Fields: "original,timestamp", Output: "json"},
		`{"urlkey": "test,a)/", "timestamp": "20251231235959", "url": "http://a.test/", "mime": "text/html", "status": "200", "offset": "0"}`: {Output: "json"},
	} {
		if got, err := answer(p, captures()[:1]); got != want+"\n" {
			t.Errorf("%+v gives %s%v", p, got, err)
		}
	}
}

func TestAWrongParameterIsNamed(t *testing.T) {
	for _, c := range []struct {
		name string
		Params
	}{
		{"from", Params{From: "2026-01-01"}}, {"to", Params{To: "today"}}, {"closest", Params{Closest: "-1"}}, {"fl", Params{Fields: "url,colour"}},
		{"filter", Params{Filters: []string{"colour:red"}}}, {"filter", Params{Filters: []string{"~url:("}}},
		{"filter", Params{Filters: []string{"~url:(.*a){900}"}}},
	} {
		_, err := answer(c.Params, nil)
		if blamed, ok := errors.AsType[*ParamError](err); !ok || blamed.Name != c.name {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestALimitGivesTheStartOfTheWholeAnswer(t *testing.T) {
	for seed := range uint64(50) {
		random, at := rand.New(rand.NewPCG(seed, 0)), StartOf("2026")
		var all []Capture
		for i := range 200 {
			at = at.Add(time.Duration(random.IntN(4)) * 24 * time.Hour)
			all = append(all, capture(at, i, 200+random.IntN(2)))
		}
		for _, p := range []Params{{From: "202602"}, {Sort: "reverse", Filters: []string{"status:201"}}, {Closest: "202605"}} {
			whole, _ := answer(p, all)
			p.Limit = 1 + random.IntN(40)
			if got, _ := answer(p, all); !slices.Equal(offsetsIn(got), offsetsIn(whole)[:p.Limit]) {
				t.Errorf("seed %d, %+v: %v", seed, p, offsetsIn(got))
			}
		}
	}
}

func FuzzQuery(f *testing.F) {
	f.Add("2026", "20270101000000000", "!~status:2.*", "url,status")
	f.Fuzz(func(t *testing.T, from, closest, filter, fields string) {
		got, _ := answer(Params{From: from, To: closest, Closest: closest, Filters: []string{filter}, Fields: fields, Limit: 2}, captures())
		if strings.Count(got, "\n") > 2 {
			t.Errorf("beyond the limit: %s", got)
		}
	})
}

func TestAPrefixKeepsItsFinalQuestionMark(t *testing.T) {
	for prefix, want := range map[string]string{"a.test/news?*": "test,a)/news?", "a.test/?*": "test,a)/?", "a.test/news?p*": "test,a)/news?p"} {
		q, err := Params{URL: prefix}.Query()
		if from, _ := q.Keys(); err != nil || from[1:] != want {
			t.Errorf("%s begins at %q: %v", prefix, from, err)
		}
	}
}
