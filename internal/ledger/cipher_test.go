package ledger_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func TestOnlyTheClustersSecretDecrypts(t *testing.T) {
	const cluster, secret = "the cluster's secret", "whsec_c2VjcmV0"
	cipher, workers := ledger.Cipher{Secret: cluster}, ledger.Cipher{Secret: rpc.WorkerToken(cluster)}
	kept := cipher.Reencrypt(secret)
	if got, err := workers.Decrypt(kept); err == nil || strings.Contains(kept, "c2VjcmV0") {
		t.Errorf("a worker reads %q in %q", got, kept)
	}
	for _, kept := range []string{kept, secret} { // as this release keeps it, and as older ones did
		if got, err := cipher.Decrypt(kept); got != secret || err != nil {
			t.Errorf("%q gives %q: %v", kept, got, err)
		}
	}
}

func TestAHeaderThatLooksEncryptedIsSentAsItWasGiven(t *testing.T) {
	cipher := ledger.Cipher{Secret: "the cluster's secret"}
	stolen := cipher.Reencrypt("another tenant's")
	stored := cipher.EncryptSpec(crawl.Spec{Headers: crawl.Headers{"X-Key": stolen}})
	if got := cipher.DecryptSpec(cipher.EncryptSpec(stored)).Headers["X-Key"]; got != stolen {
		t.Errorf("the site gets %q", got)
	}
}
