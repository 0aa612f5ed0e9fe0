package member

import (
	"errors"
	"testing"
)

func TestStreamsAreResetOnceAfterACutInEitherDirection(t *testing.T) {
	var link peerLink
	said := func(id uint64, regained int) Status {
		return Status{ID: id, Regained: map[string]int{"self": regained}}
	}
	for _, step := range []struct {
		what            string
		other           Status
		err             error
		regained, stale bool
	}{
		{what: "the first call", other: said(1, 3)},
		{what: "a quiet time", other: said(1, 3)},
		{what: "only the reader's calls were cut", other: said(1, 4), stale: true},
		{what: "the same news again", other: said(1, 4)},
		{what: "this member's calls are cut", err: errors.New("no answer")},
		{what: "they work again", other: said(1, 4), regained: true, stale: true},
		{what: "the other has restarted", other: said(2, 0)},
	} {
		if regained, stale := link.note("self", step.other, step.err); regained != step.regained || stale != step.stale {
			t.Errorf("%s: regained is %t, and stale %t", step.what, regained, stale)
		}
	}
}
