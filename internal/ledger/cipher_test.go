package ledger_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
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

// A leader that died between the two would leave the old bytes for good, since the next finds nothing to encrypt.
func TestTheWriteThatEncryptsASecretAnewAlsoAsksForTheWipe(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		spec := newSpec()
		spec.Headers = crawl.Headers{"Authorization": "hunter2"}
		id := must(c.ledgers[0].Submit(c.ctx, "library", spec, "")).ID
		must(c.term.Reencrypt(c.ctx, ledger.Cipher{Secret: "a new secret"}))
		entries, _, err := c.kv.Client(0).Snapshot(c.ctx)
		revisions := map[string]int64{}
		for _, e := range entries {
			revisions[e.Key] = e.Revision
		}
		if encrypted, wiped := revisions["crawl/"+id], revisions[kv.WipeKey]; err != nil || wiped != encrypted {
			t.Errorf("it was encrypted at revision %d, and the wipe was asked for at %d: %v", encrypted, wiped, err)
		}
	})
}

func TestTheClientSecretOfASignInOutlastsTheClustersSecret(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		l, next := c.ledgers[0], ledger.Cipher{Secret: "a new secret", OldSecret: c.ledgers[0].Cipher().Secret}
		must(l.CreateTenantOnce(c.ctx, ledger.OwnWork, "library", nil, ""))
		if err := l.SetSignIn(c.ctx, ledger.OwnWork, "library", &wire.SignIn{Issuer: "https://login.test"}, "hunter2"); err != nil {
			t.Fatal(err)
		}
		must(c.term.Reencrypt(c.ctx, next))
		kept := must(ledger.Read(c.ctx, l, ledger.Latest, func(s *rules.State) (*wire.SignIn, error) { return s.Accounts.SignIn("library") })).ClientSecret
		if got, err := (ledger.Cipher{Secret: next.Secret}).Decrypt(kept); got != "hunter2" || got == kept {
			t.Errorf("the ledger has %q, which gives %q: %v", kept, got, err)
		}
	})
}
