package rules

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/kv"
)

// A user's write of a key without alters holds up all of its tenant's downloads, which is safe but needless.
func TestEachKindOfKeySaysWhatAUsersWriteAlters(t *testing.T) {
	writtenByNoUser := []string{
		keyGenerations, keyKeyring, ReencryptedKey, keyLease, keyEnded, keyJury, keyRenderers, keyNote,
		keyCatalog, keyRetired, keyRetiring, keyErasures, keyTable, keySegment, keyUnfit, keyBacklog,
		keyPatrol, keyFindings, keyReplica, keyUsage, keyGauge, keyEarlierUsage, keyAuditLink,
	}
	for prefix, k := range kinds {
		if k.alters == nil && !isBesideAnother(prefix) && !slices.Contains(writtenByNoUser, prefix) {
			t.Errorf("give %s alters, or list it in isBesideAnother or in this test", prefix)
		}
	}
}

func TestAWriteThatSaysNothingHoldsUpEveryAnswer(t *testing.T) {
	altered := NewState(Config{}).alteredBy(kv.Write{Key: "unheard-of/thing"}, "library")
	for _, shown := range []Shown{{}, shownOf("library", Subject{TopicArchives, "crawl"})} {
		if !shown.includes(altered.Subjects) {
			t.Errorf("an answer that shows %v does not wait", shown)
		}
	}
}
