package seek

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestIndexFindsWhatTheLibraryFinds(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	text := func(most int) []byte {
		text := make([]byte, r.IntN(most+1))
		for i := range text {
			text[i] = "ab"[r.IntN(2)]
		}
		return text
	}
	for range 20_000 {
		all, head, tail := text(20), string(text(3)), string(text(3))
		if got, want := Index(all, head, tail), bytes.Index(all, []byte(head+tail)); got != want {
			t.Fatalf("%q+%q in %q: at %d, want %d", head, tail, all, got, want)
		}
	}
}
