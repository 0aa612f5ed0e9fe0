package store

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
)

func TestOnlyAStoreThatBearsTheClustersIdentityIsItsOwn(t *testing.T) {
	f := mustOpenFolder(t, t.TempDir())
	if err := CheckOwner(t.Context(), f, "ours"); !errors.Is(err, ErrForeign) {
		t.Errorf("an empty store: %v", err)
	}
	if err := errors.Join(f.Put(t.Context(), OwnerPrefix+"ours", strings.NewReader(""), 0), CheckOwner(t.Context(), f, "ours")); err != nil {
		t.Errorf("its own store: %v", err)
	}
	if err := CheckOwner(t.Context(), f, "theirs"); !errors.Is(err, ErrForeign) {
		t.Errorf("another's store: %v", err)
	}
}

func own(t *testing.T, s Store, cluster string) {
	if err := Claim(t.Context(), s, cluster); err != nil {
		t.Fatal(err)
	}
	Bind(s, cluster, slog.New(slog.DiscardHandler))
}
