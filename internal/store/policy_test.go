package store

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheGuidesPolicyDeniesWorkersTheLedgerWhereverItAllowsThemObjects(t *testing.T) {
	guide, err := os.ReadFile("../../docs/operating.md")
	if err != nil {
		t.Fatal(err)
	}
	const root = "arn:aws:s3:::BUCKET/PREFIX/"
	got := regexp.MustCompile(`arn:aws:s3:::BUCKET/[^"]*`).FindAllString(string(guide), -1)
	if want := root + "* " + root + LedgerPrefix + "* " + root + "ended/* " + root + "catalog/* " + root + "audit/*"; strings.Join(got, " ") != want {
		t.Errorf("the policy names %v", got)
	}
}
