package rpc

import (
	"crypto/rand"
	"testing"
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
