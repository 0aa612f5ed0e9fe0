package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func loginCommand() *cobra.Command {
	r := &remote{anonymous: true}
	cmd := &cobra.Command{
		Use: "login TENANT", Short: "Sign in with your institution's account, and print a token", Args: cobra.ExactArgs(1),
		Example: "  export FAIRSHARE_TOKEN=$(fairshare login city-library)",
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := r.connect(patience)
			if err != nil {
				return err
			}
			attempt, err := c.BeginSignIn(cmd.Context(), args[0])
			if err != nil {
				return withoutAdvice(err)
			}
			fmt.Fprintf(os.Stderr, "Open this in a browser, on any computer, and sign in:\n\n  %s\n\nThen paste the answer that the page shows: ", printable(attempt.URL))
			answer, err := readLine(cmd.Context(), cmd.InOrStdin())
			if err != nil {
				return err
			}
			token, err := c.FinishSignIn(cmd.Context(), api.SignInAnswer{Attempt: attempt.Attempt, Answer: answer})
			if err != nil {
				return withoutAdvice(err)
			}
			return printResult(r, token, func(w io.Writer, t api.Token) {
				fmt.Fprintf(os.Stderr, "You are %s, with the role %s, until %s. Set FAIRSHARE_TOKEN to your token.\n", printable(t.Name), t.Role, t.ExpiresAt.Local().Format(time.DateTime))
				row(w, t.Token)
			})
		},
	}
	r.addFlags(cmd)
	return cmd
}

// withoutAdvice is for a caller who has no token, whom the usual advice would mislead.
func withoutAdvice(err error) error {
	if client.StatusOf(err) == 0 {
		return err
	}
	return &failure{error: err, code: explain(err).code}
}

// readLine returns the first line without the spaces round it. Ctrl-C ends the wait.
func readLine(ctx context.Context, from io.Reader) (string, error) {
	read := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(from).ReadString('\n') // What came before an error is the line.
		read <- strings.TrimSpace(line)
	}()
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case line := <-read:
		if line == "" {
			return "", usageError("standard input gave no line")
		}
		return line, nil
	}
}

func signInCommand() *cobra.Command {
	show := &cobra.Command{Use: "show TENANT", Short: "Show a tenant's provider", Args: cobra.ExactArgs(1)}
	remove := &cobra.Command{Use: "delete TENANT", Short: "End a tenant's single sign-on, and the tokens of its sign-ins", Args: cobra.ExactArgs(1)}
	return parent("sign-in", "Let people sign in with their institution's account, by OpenID Connect",
		signInSetCommand(),
		withCall(show, func(ctx context.Context, c *client.Client, args []string) (api.SignIn, error) {
			return c.SignIn(ctx, args[0])
		}, showSignIn),
		removing(remove, (*client.Client).DeleteSignIn, "%s has no single sign-on now"))
}

func signInSetCommand() *cobra.Command {
	var request api.SignInRequest
	var roles []string
	var secretFile string
	cmd := &cobra.Command{
		Use: "set TENANT --issuer URL --client-id CLIENT --role GROUP=ROLE...", Args: cobra.ExactArgs(1),
		Short: "Name a tenant's provider. This replaces all its settings, and ends the tokens of earlier sign-ins",
	}
	flags := cmd.Flags()
	flags.StringVar(&request.Issuer, "issuer", "", "the provider's `URL`")
	flags.StringVar(&request.ClientID, "client-id", "", "the `name` under which the provider knows fairshare")
	flags.StringVar(&secretFile, "client-secret-file", "", "read the client's secret from this `file`, or with - from standard input (default: keep the one that this client has)")
	flags.StringArrayVar(&roles, "role", nil, "give a group a role, as `GROUP=ROLE`; repeat it for each group")
	flags.StringVar(&request.GroupsClaim, "groups-claim", "", "the `claim` that lists a person's groups (default groups)")
	flags.StringSliceVar(&request.Scopes, "scopes", nil, "the `scopes` to ask for besides openid (default: those of email, profile and groups that the provider offers)")
	flags.IntVar(&request.TokenHours, "token-hours", 0, "how long the token of a sign-in lasts (default 12)")
	required(cmd, "issuer", "client-id", "role")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (_ api.SignIn, err error) {
		request.Roles = map[string]api.Role{}
		for _, given := range roles {
			at := strings.LastIndexByte(given, '=') // A group's name may be like cn=staff,dc=example.
			if at < 0 {
				return api.SignIn{}, usageError("--role %q is not like staff=curator", given)
			}
			request.Roles[given[:at]] = api.Role(given[at+1:])
		}
		if secretFile != "" {
			if request.ClientSecret, err = readClientSecret(ctx, cmd, secretFile); err != nil {
				return api.SignIn{}, err
			}
		}
		return c.SetSignIn(ctx, args[0], request)
	}, showSignIn)
}

func readClientSecret(ctx context.Context, cmd *cobra.Command, file string) (string, error) {
	if file == "-" {
		return readLine(ctx, cmd.InOrStdin())
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return "", usageError("--client-secret-file: %w", err)
	} else if strings.TrimSpace(string(text)) == "" {
		return "", usageError("--client-secret-file: %s is empty", file)
	}
	return strings.TrimSpace(string(text)), nil
}

func showSignIn(w io.Writer, s api.SignIn) {
	row(w, "issuer", s.Issuer)
	row(w, "client", s.ClientID+map[bool]string{true: ", with a secret", false: ", without a secret"}[s.HasClientSecret])
	row(w, "redirect URI", s.RedirectURI)
	row(w, "scopes", strings.Join(append([]string{"openid"}, s.Scopes...), " "))
	row(w, "groups claim", s.GroupsClaim)
	row(w, "tokens last", plural(s.TokenHours, "hour"))
	for _, group := range slices.Sorted(maps.Keys(s.Roles)) {
		row(w, s.Roles[group], group)
	}
}
