package signin

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
)

func TestAnAttemptExpiresAndOnlyItsOwnClusterOpensIt(t *testing.T) {
	sealed := New(Config{Secret: "ours"}).seal(attempt{Tenant: "library", Expires: time.Now().Add(-time.Second)})
	for secret, reason := range map[string]string{"ours": "over 15 minutes ago", "theirs": "has not begun it"} {
		if _, _, err := New(Config{Secret: secret}).open(t.Context(), ledger.Latest, sealed); !errors.Is(err, httpapi.ErrUnauthorized) || !strings.Contains(err.Error(), reason) {
			t.Errorf("with the secret %q: %v", secret, err)
		}
	}
}
