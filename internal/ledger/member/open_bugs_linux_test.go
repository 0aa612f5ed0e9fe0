package member_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestTwoCoordinatorsOfThreeOutlastARestartOfOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	a, b := c.nodes[0], c.nodes[1]
	c.kill(c.nodes[2])
	c.write(a, 1)
	c.kill(b)
	c.start(b)
	var breach error
	c.eventually("it to serve, or to wait for the third", func() bool {
		if a.status().Unled && strings.Contains(b.status().Waiting, "no answer from c.") {
			breach = errors.New("the ledger waits for the third")
		}
		return breach != nil || b.status().Serving
	})
	knownbug.Shows(t, "H11 (a restart while one coordinator is gone)", breach)
}
