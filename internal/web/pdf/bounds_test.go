package pdf

import (
	"io"
	"strings"
	"testing"
)

func TestTheLibraryIsNotGivenAnObjectThatTakesQuadraticTime(t *testing.T) {
	for text, wantAll := range map[string]bool{
		"<</URI 1" + strings.Repeat("\nstream", 140_000):                    false,
		"<<>>stream\n" + strings.Repeat("x", maxExcerptBytes) + "endstream": true,
	} {
		f := &meteredFile{ReadSeeker: strings.NewReader(text), reader: &reader{proceed: func(int) bool { return true }}}
		if read, err := io.ReadAll(f); (err == nil) != wantAll || !wantAll && len(read) > 32<<10 {
			t.Errorf("it got %d bytes of %.20q: %v", len(read), text, err)
		}
	}
}
