package cli_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestANamedTokenFromCreationToDeletion(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	cluster.Tenant(t, "City Library")
	admin := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token, "FAIRSHARE_TENANT=City Library")
	admin.run(2, "token", "create", "Ada", "--expires", "soon")
	token, _ := admin.run(0, "token", "create", "Ada", "--role", "curator", "--expires", "2400-06-30")
	ada := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+token)
	made := ada.crawl("crawl", "--detach", localtest.Seed("a.test", 1))
	if made.Tenant != "City Library" || made.CreatedBy != "Ada" {
		t.Errorf("%s made it for %s", made.CreatedBy, made.Tenant)
	}
	ada.run(3, "delete", made.ID)
	link, _ := ada.run(0, "share", made.ID)
	linkAnswers := func(want int) {
		t.Helper()
		if answer, err := http.Head(strings.TrimSpace(link)); err != nil || answer.StatusCode != want {
			t.Errorf("the link answers %v, %v", answer, err)
		}
	}
	linkAnswers(http.StatusOK)

	list, _ := admin.run(0, "token", "list")
	if !strings.Contains(list, "2400-06-30T23:59:59Z") {
		t.Fatalf("the list is %q", list)
	}
	admin.run(0, "token", "delete", strings.Fields(strings.Split(list, "\n")[1])[0])
	ada.run(3, "list")
	linkAnswers(http.StatusUnauthorized)
}
