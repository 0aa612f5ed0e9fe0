package index

import (
	"errors"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestReplayTellsTheLanguagesOfOneURLApart(t *testing.T) {
	var breach error
	if Named("http://a.test/news script-in-en").ReplayURL() == Named("http://a.test/news script-in-fr").ReplayURL() {
		breach = errors.New("both answers are looked up by one key")
	}
	knownbug.Shows(t, "415", breach)
}
