package sheet

import (
	"encoding/csv"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// check reads a file as a spreadsheet does that parts cells at semicolons and tabs.
func check(t interface{ Fatalf(string, ...any) }, text string) {
	if back := FromText(AsText(text)); back != text {
		t.Fatalf("%q comes back as %q", text, back)
	}
	var file strings.Builder
	if err := csv.NewWriter(&file).WriteAll([][]string{{AsText(text), "x"}}); err != nil {
		t.Fatalf("%v", err)
	}
	for cell := range strings.FieldsFuncSeq(file.String(), func(c rune) bool { return strings.ContainsRune(";\t\r\n", c) }) {
		if strings.IndexAny(strings.TrimLeft(cell, ` "`), "=+-@＝") == 0 {
			t.Fatalf("%q is written as %q, which has the formula %q", text, file.String(), cell)
		}
	}
}

func TestNoTextBecomesAFormulaAndEachComesBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		check(t, rapid.StringOf(rapid.RuneFrom([]rune("a1;,\t\r\n\"' =+-@＝"))).Draw(t, "text"))
	})
}

func TestOnlyWhatCouldBeAFormulaIsMarked(t *testing.T) {
	for text, want := range map[string]string{"News;=6*7;": "News;'=6*7;", "=1": "'=1", "a=1; b-c": "a=1; b-c", "'tis": "'tis"} {
		if got := AsText(text); got != want {
			t.Errorf("%q becomes %q, not %q", text, got, want)
		}
	}
}

func FuzzAsText(f *testing.F) {
	f.Add("News;\"=6*7\n-1")
	f.Fuzz(func(t *testing.T, text string) { check(t, text) })
}
