package rules

// This file finds the secrets in the ledger, and has them encrypted anew.

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// An Encrypter is a ledger.Cipher.
type Encrypter interface {
	Reencrypt(kept string) string
	EncryptSpec(crawl.Spec) crawl.Spec
}

// A Secret stands for those of one crawl, of one schedule, or of one tenant's webhooks.
type Secret struct {
	kind, name string
	Kept       string // as the ledger has it; empty for headers in the clear
}

// Secrets returns all of them.
func (s *State) Secrets() (all []Secret) {
	for id, schedule := range s.schedules.byID {
		if !bytes.Contains(schedule.Record.Spec, []byte(`"headers":`)) && !bytes.Contains(schedule.Record.Spec, []byte(`"session":`)) { // Every change waits while specs are decoded.
			continue
		}
		if spec, err := schedule.Spec(); err == nil && spec.HasSecrets() {
			all = append(all, Secret{keySchedule, id, spec.Encrypted})
		}
	}
	for id, c := range s.crawls {
		if c.spec.HasSecrets() {
			all = append(all, Secret{keyCrawl, id, c.spec.Encrypted})
		}
	}
	for _, hook := range s.webhooks.byID {
		all = append(all, Secret{keyWebhooks, hook.Tenant, hook.Url}, Secret{keyWebhooks, hook.Tenant, hook.Secret})
	}
	return all
}

// Reencrypt encrypts a secret anew, and the others that have the same key in the ledger.
func (t *Tx) Reencrypt(secret Secret, e Encrypter) {
	if t.writes(secret.kind + secret.name) {
		return
	}
	if !t.writes(ReencryptedKey) {
		t.NoteReencrypted()
	}
	switch secret.kind {
	case keyCrawl:
		if c := t.crawl(secret.name); c != nil { // Its version stays, since nothing changes for its holder.
			t.putRecord(c.id, WithSpec(c.record, e.EncryptSpec(c.spec)))
			t.put(keyHead+c.id, c.head)
		}
	case keySchedule:
		t.reencryptSchedule(t.schedule(secret.name), e)
	case keyWebhooks:
		all := proto.CloneOf(&wire.Webhooks{Webhooks: t.webhooksOf(secret.name)})
		for _, hook := range all.Webhooks {
			hook.Url, hook.Secret = e.Reencrypt(hook.Url), e.Reencrypt(hook.Secret)
		}
		t.put(keyWebhooks+secret.name, all)
	}
}

func (t *Tx) writes(key string) bool {
	return slices.ContainsFunc(t.txn.Then, func(w kv.Write) bool { return w.Key == key })
}

func (t *Tx) reencryptSchedule(s Schedule, e Encrypter) {
	if s.Record == nil {
		return
	}
	spec, _ := s.Spec() // Secrets has decoded it.
	record := proto.CloneOf(s.Record)
	record.Spec = compactJSON(e.EncryptSpec(spec))
	t.put(keySchedule+s.ID, record)
	t.put(keyRuns+s.ID, s.Runs)
}

// WithSpec returns a copy of a crawl's record that has another spec.
func WithSpec(record *wire.CrawlRecord, spec crawl.Spec) *wire.CrawlRecord {
	record = proto.CloneOf(record)
	record.Spec = encodeSpec(spec)
	return record
}

// NoteReencrypted has the old values removed from the coordinators' disks, and from the witness's objects.
func (t *Tx) NoteReencrypted() { t.touch(ReencryptedKey) }
