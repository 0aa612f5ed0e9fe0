package signin

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/growth"
)

func TestAStandInTakesWorkInProportionToItsSecret(t *testing.T) {
	cost := func(n int) int {
		return growth.Allocated(func() { new(Session).newMaker().standIn(strings.Repeat("A+", n)) })
	}
	if small, large := cost(2000), cost(8000); large > 8*small {
		t.Errorf("%d bytes, and %d for four times the secret", small, large)
	}
}

func TestAReplacerDoesWhatTheLibrarysDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 4))
	draw := func(n int) (text string) {
		for range n {
			text += string("aaab"[random.IntN(4)])
		}
		return text
	}
	for range 500 {
		words := map[string]string{}
		for range random.IntN(30) {
			n := 3 + random.IntN(9)
			words[draw(n)] = strings.ToUpper(draw(random.IntN(12)))
		}
		var pairs []string
		for _, old := range slices.Backward(slices.Sorted(maps.Keys(words))) {
			pairs = append(pairs, old, words[old])
		}
		text := draw(200)
		if got, want := newReplacer(words).Replace(text), strings.NewReplacer(pairs...).Replace(text); got != want {
			t.Fatalf("%v in %s: got %s, want %s", words, text, got, want)
		}
	}
}

func TestHeadersSecretsAreKeptOnceForAllSeeds(t *testing.T) {
	size := func(n int) int64 {
		spec, cookie := &crawl.Spec{}, ""
		for i := range n {
			spec.Seeds = append(spec.Seeds, fmt.Sprintf("https://site%d.test/", i))
			cookie += fmt.Sprintf("session%d=%x; ", i, sha256.Sum256([]byte{byte(i)}))
		}
		spec.Headers = crawl.Headers{"Cookie": cookie}
		s := New(spec, crawl.NewTrust(spec.Scope, spec.Seeds))
		secret := fmt.Sprintf("%x", sha256.Sum256([]byte{0}))
		if reveal := s.standIns().revealAt(spec.Seeds[n-1]); reveal == nil || reveal(s.Hide(secret)) != secret || s.Hide(secret) == secret {
			t.Error("a seed's site does not get the secret for its stand-in")
		}
		if s.standIns().revealAt("https://stranger.test/") != nil {
			t.Error("a stranger gets secrets")
		}
		return s.Prepare()
	}
	if small, large := size(20), size(80); large > 6*small {
		t.Errorf("%d bytes, and %d for four times the seeds and secrets", small, large)
	}
}
