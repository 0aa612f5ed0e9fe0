package rpc

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestSecretMayBeginLikeATenantsToken(t *testing.T) {
	for secret, taken := range map[string]bool{
		"fs_operator": true, "fs_0123456789abcdef0123456789": true, "fs_SECRET": true,
		TenantTokenPrefix + rand.Text(): false, " " + TenantTokenPrefix + rand.Text() + "\n": false,
	} {
		if err := CheckSecret(secret); (err == nil) != taken {
			t.Errorf("%q: %v", secret, err)
		}
	}
}

// Nodes derive all from the secret, so that there is nothing to set up, and any secret is accepted.
func TestAShortSecretCannotBeGuessedOffline(t *testing.T) {
	const secret = "crawl42"
	overheard := func(secret string) string { return security(t, secret).ServerName() }
	for name, view := range map[string]func(string) string{"a worker": WorkerToken, "an eavesdropper": overheard} {
		var breach error
		for i, seen := 0, view(secret); i < 50; i++ {
			if guess := fmt.Sprint("crawl", i); view(guess) == seen {
				breach = fmt.Errorf("%s finds that the secret is %s", name, guess)
			}
		}
		knownbug.Shows(t, "S7 (a short secret)", breach)
	}
}
