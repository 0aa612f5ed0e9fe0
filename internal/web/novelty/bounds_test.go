package novelty

import (
	"bytes"
	"testing"
)

// In quadratic time this takes hours.
func TestALongListOfNumbersIsSketched(t *testing.T) {
	var s Sketcher
	s.Begin("http://a.test/")
	if s.Text(bytes.Repeat([]byte("7,"), 8<<20)); s.figures.len() == 0 {
		t.Error("it has no figure")
	}
}
