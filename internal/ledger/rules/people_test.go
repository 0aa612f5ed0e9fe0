package rules

import (
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestTheSeedListsOfFormat14StayTheirUploaders(t *testing.T) {
	signIn := func(name, person, subjectName string) *wire.TokenRecord {
		return &wire.TokenRecord{Name: name, BySignIn: true, CreatedBy: MadeBySignIn, Person: person, SubjectName: subjectName}
	}
	old, ada := signIn("ada@example.org", "", ""), signIn("ada@example.org", "1", "ada #01")
	eve := signIn("ada #02", "2", "ada #02")
	for _, list := range []*wire.SeedListRecord{{CreatedBy: "ada@example.org"}, {CreatedBy: "ada #01"}, {CreatedBy: old.Name, Owner: OwnerOf(old)}} {
		if !HasUploaded(ada, list) || HasUploaded(eve, list) {
			t.Errorf("%v is not Ada's alone", list)
		}
	}
	if HasUploaded(old, &wire.SeedListRecord{CreatedBy: ada.Name, Owner: OwnerOf(ada)}) || HasUploaded(old, &wire.SeedListRecord{}) {
		t.Error("a token without a subject has a list that may be another's")
	}
}
