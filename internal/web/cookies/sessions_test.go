package cookies

import (
	"errors"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestASwitchInUnknownWordsGoesWithoutTheSeedsSession(t *testing.T) {
	var breach error
	if !MaySwitch("http://a.test/prefs.php?set=2") {
		breach = errors.New("it gets the seed's ids")
	}
	knownbug.Shows(t, "502", breach)
}
