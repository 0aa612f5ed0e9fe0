package novelty

import (
	"math/rand/v2"
	"testing"
)

func TestAWordIsReadAlikeEightBytesAtOnceAndOneByOne(t *testing.T) {
	const alphabet = "aaaaabcdefzzzzmnopqrstAZ`{@09 -.\x80\xe1\xff"
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		text := make([]byte, 1+random.IntN(30))
		for i := range text {
			text[i] = alphabet[random.IntN(len(alphabet))]
		}
		text = text[:1+random.IntN(len(text))] // What lies beyond must not count.
		start := random.IntN(len(text))
		want := start + 1
		for want < len(text) && classes[text[want]]&(lower|wide) != 0 {
			want++
		}
		if hash, end := wordAt(text, start); end != want || hash != hashWord(text[start:want]) {
			t.Fatalf("%q from %d: it ends at %d, with the hash %x", text, start, end, hash)
		}
	}
}
