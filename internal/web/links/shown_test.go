package links

import "testing"

func TestAPagesOwnWordsLackItsLinksAndFallbacks(t *testing.T) {
	const page = "<title>Sorry</title><p>Cookies <a href=/>Home</a><noscript>Enable <b>scripts</b></noscript><p>sind n\xf6tig"
	if got, want := OwnWords([]byte(page)), "Sorry Cookies sind nötig"; got != want {
		t.Errorf("the words are %q, want %q", got, want)
	}
}
