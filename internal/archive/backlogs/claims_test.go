package backlogs

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func link(url, foundIn, savedIn string) *Entry {
	return &Entry{Url: url, Path: "L", FoundIn: foundIn, SavedIn: savedIn}
}

func wantEntries(t *testing.T, what string, list List, want ...*Entry) {
	t.Helper()
	if got := slices.Collect(list.All()); !slices.EqualFunc(got, want, same) {
		t.Errorf("%s: %v, want %v", what, got, want)
	}
}

func TestALeaverReopensItsPagesAndEndsWhatItHasFound(t *testing.T) {
	waiting := &Entry{Url: "waiting", Path: "L", SavedAt: 1}
	list, claims := Reopen(listOf([]*Entry{link("pending", "leaver", ""), link("reopened", "leaver", gone), link("both", "a", ""), waiting}), listOf([]*Entry{
		link("saved", "a", "leaver"), link("skipped", "a", ""), link("found", "leaver", "b"), link("all its own", "leaver", "leaver"),
		link("other", "a", "b"), link("both", "a", "leaver"), link("waiting", "a", "leaver"),
	}), []string{"leaver"})
	wantEntries(t, "the list", list, link("pending", gone, ""), link("both", "a", ""), link("saved", "a", gone), link("skipped", "a", gone), link("waiting", "a", gone))
	wantEntries(t, "the claims", claims, link("other", "a", "b"))
}

func TestClaimsChangeOnlyWithNewsAndDropTheOldest(t *testing.T) {
	claims := listOf([]*Entry{link("x", "a", ""), link("y", "a", "b")})
	if !bytes.Equal(WithClaims(claims, listOf([]*Entry{link("x", "c", ""), link("y", "c", "")})), claims) {
		t.Error("a run that skips the same links again has the claims rewritten")
	}
	wantEntries(t, "after a save", WithClaims(claims, listOf([]*Entry{link("x", "a", "c"), link("x", "a", "c")})), link("y", "a", "b"), link("x", "a", "c"))
	var many List
	for i := range maxClaims - 1 {
		many = many.With(link(fmt.Sprint(i), "c", ""))
	}
	if kept := slices.Collect(WithClaims(claims, many).All()); len(kept) != maxClaims || kept[0].Url != "y" {
		t.Errorf("%d are kept, from %v on", len(kept), kept[0])
	}
}
