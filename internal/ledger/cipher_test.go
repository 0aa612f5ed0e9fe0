package ledger_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func TestOnlyTheClustersSecretDecryptsAWebhooksSecret(t *testing.T) {
	const cluster, secret = "the cluster's secret", "whsec_c2VjcmV0"
	kept := ledger.Cipher(cluster).Encrypt(secret)
	if got, err := ledger.Cipher(rpc.WorkerToken(cluster)).Decrypt(kept); err == nil || strings.Contains(kept, "c2VjcmV0") {
		t.Errorf("a worker reads %q in %q", got, kept)
	}
	for _, kept := range []string{kept, secret} { // as this release keeps it, and as older ones did
		if got, err := ledger.Cipher(cluster).Decrypt(kept); got != secret || err != nil {
			t.Errorf("%q gives %q: %v", kept, got, err)
		}
	}
}
