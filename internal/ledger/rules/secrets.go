package rules

// This file finds the secrets in the ledger, and has them encrypted anew.

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// Secrets finds what the other parts keep encrypted, and encrypts it again when the cluster's secret changes.
// It owns the keyring, which has the keys that sign read tokens, and a digest of the operator's token.
type Secrets struct {
	keyring *wire.Keyring

	// What it needs.
	config    Config
	accounts  *Accounts
	crawls    *Crawls
	schedules *Schedules
	webhooks  *Webhooks
}

func (s *Secrets) init(all *State) {
	*s = Secrets{

		config: all.config, accounts: all.Accounts, crawls: all.Crawls, schedules: all.Schedules, webhooks: all.Webhooks,
	}
}

// The keys that Secrets owns, or what they begin with, and their values.
const (
	keyKeyring     = "keyring/" // wire.Keyring
	ReencryptedKey = kv.WipeKey // after secrets were encrypted anew
)

var secretKinds = []kind{
	{
		prefix: keyKeyring, value: message[wire.Keyring],
		apply: func(s *State, c *change) { s.Secrets.keyring = as[wire.Keyring](c) },
	},
	{prefix: ReencryptedKey},
}

// An Encrypter is a ledger.Cipher.
type Encrypter interface {
	Reencrypt(kept string) string
	EncryptSpec(crawl.Spec) crawl.Spec
}

// A Secret stands for those of one crawl, of one schedule, or of one tenant's webhooks or sign-in.
type Secret struct {
	kind, name string
	Kept       string // as the ledger has it; empty for headers in the clear
}

// List returns all of them.
func (s *Secrets) List() (all []Secret) {
	for id, schedule := range s.schedules.byID {
		if !bytes.Contains(schedule.Record.Spec, []byte(`"headers":`)) && !bytes.Contains(schedule.Record.Spec, []byte(`"session":`)) { // Every change waits while specs are decoded.
			continue
		}
		if spec, err := schedule.Spec(); err == nil && spec.HasSecrets() {
			all = append(all, Secret{keySchedule, id, spec.Encrypted})
		}
	}
	for id, c := range s.crawls.byID {
		if c.spec.HasSecrets() {
			all = append(all, Secret{keyCrawl, id, c.spec.Encrypted})
		}
	}
	for _, hook := range s.webhooks.byID {
		all = append(all, Secret{keyWebhooks, hook.Tenant, hook.Url}, Secret{keyWebhooks, hook.Tenant, hook.Secret})
	}
	for name, tenant := range s.accounts.tenants {
		if secret := tenant.SignIn.GetClientSecret(); secret != "" {
			all = append(all, Secret{keyTenant, name, secret})
		}
	}
	return all
}

// Reencrypt encrypts a secret anew, and the others that have the same key in the ledger.
func (s *Secrets) Reencrypt(t *Tx, secret Secret, e Encrypter) {
	if t.writes(secret.kind + secret.name) {
		return
	}
	if !t.writes(ReencryptedKey) {
		t.NoteReencrypted()
	}
	switch secret.kind {
	case keyCrawl:
		if c := s.crawls.crawl(t, secret.name); c != nil { // Its version stays, since nothing changes for its holder.
			s.crawls.putRecord(t, c.id, WithSpec(c.record, e.EncryptSpec(c.spec)))
			t.put(keyHead+c.id, c.head)
		}
	case keySchedule:
		s.reencryptSchedule(t, s.schedules.schedule(t, secret.name), e)
	case keyTenant:
		if record := proto.CloneOf(s.accounts.tenant(t, secret.name)); record.GetSignIn().GetClientSecret() != "" {
			record.SignIn.ClientSecret = e.Reencrypt(record.SignIn.ClientSecret)
			t.put(keyTenant+secret.name, record)
		}
	case keyWebhooks:
		all := proto.CloneOf(&wire.Webhooks{Webhooks: s.webhooks.webhooksOf(t, secret.name)})
		for _, hook := range all.Webhooks {
			hook.Url, hook.Secret = e.Reencrypt(hook.Url), e.Reencrypt(hook.Secret)
		}
		t.put(keyWebhooks+secret.name, all)
	}
}

func (s *Secrets) reencryptSchedule(t *Tx, schedule Schedule, e Encrypter) {
	if schedule.Record == nil {
		return
	}
	spec, _ := schedule.Spec() // Secrets has decoded it.
	record := proto.CloneOf(schedule.Record)
	record.Spec = compactJSON(e.EncryptSpec(spec))
	t.put(keySchedule+schedule.ID, record)
	t.put(keyRuns+schedule.ID, schedule.Runs)
}

// WithSpec returns a copy of a crawl's record that has another spec.
func WithSpec(record *wire.CrawlRecord, spec crawl.Spec) *wire.CrawlRecord {
	record = proto.CloneOf(record)
	record.Spec = encodeSpec(spec)
	return record
}
