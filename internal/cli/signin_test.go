package cli_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestLoginPrintsATokenForThePastedAnswer(t *testing.T) {
	t.Parallel()
	providers, connectTo := localtest.StartProviders(t)
	provider, cluster := providers.Add(t, "login"), localtest.StartWith(t, connectTo)
	admin, stranger := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Tenant(t, "library")), newShell(t, "FAIRSHARE_URL="+cluster.URL)
	stranger.run(4, "login", "library")
	admin.write("secret", []byte(provider.ClientSecret+"\n"))
	set := []string{"sign-in", "set", "library", "--issuer", provider.Issuer(), "--client-id", provider.ClientID, "--client-secret-file", "secret", "--role"}
	admin.run(2, append(set, "staff")...)
	admin.run(0, append(set, "cn=staff,dc=example=curator")...)
	admin.prints(`(?s)with a secret.*/sign-in/library.*curator +cn=staff,dc=example`, "sign-in", "show", "library")

	login := stranger.command("login", "library")
	var token bytes.Buffer
	login.Stdout = &token
	typed, _ := login.StdinPipe()
	said, _ := login.StderrPipe()
	if err := login.Start(); err != nil {
		t.Fatal(err)
	}
	provider.Expect("ada", "cn=staff,dc=example")
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if url := strings.TrimSpace(lines.Text()); strings.HasPrefix(url, "http") {
			fmt.Fprintln(typed, providers.Answer(t, url))
			break
		}
	}
	rest, _ := io.ReadAll(said)
	if err := login.Wait(); err != nil {
		t.Fatalf("%v: %s", err, rest)
	}
	ada := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+strings.TrimSpace(token.String()))
	ada.run(0, "collection", "create", "letters")
	admin.run(0, "sign-in", "delete", "library")
	ada.run(3, "list")
}

func TestATenantIsDeletedOnlyWithItsNameRepeated(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	operator := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	tenant := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Tenant(t, "Q&A"))
	operator.run(2, "tenant", "delete", "Q&A")
	operator.run(2, "tenant", "delete", "Q&A", "--confirm", "yes")
	tenant.run(0, "list")
	operator.prints("Q&A is deleted", "tenant", "delete", "Q&A", "--confirm", "Q&A")
	tenant.run(3, "list")
	operator.run(1, "tenant", "create", "Q&A")
}
