package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/sys/calendar"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func tokenCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the named tokens", Args: cobra.NoArgs}
	remove := &cobra.Command{Use: "delete TOKEN-ID", Aliases: []string{"revoke"}, Short: "End a token and its links. Its crawls and schedules carry on", Args: cobra.ExactArgs(1)}
	return parent("token", "Give people and programs tokens of their own",
		tokenCreateCommand(),
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.TokenList, error) {
			return c.ListTokens(ctx)
		}, func(w io.Writer, list api.TokenList) {
			row(w, "ID", "NAME", "ROLE", "CREATED", "BY", "EXPIRES")
			for _, t := range list.Tokens {
				expires := "never"
				if t.ExpiresAt != nil {
					expires = t.ExpiresAt.Format(time.RFC3339)
				}
				row(w, t.ID, t.Name, t.Role, t.CreatedAt.Format(time.DateOnly), t.CreatedBy, expires)
			}
		}),
		removing(remove, (*client.Client).DeleteToken, "%s is deleted"),
		workerTokenCommand())
}

func tokenCreateCommand() *cobra.Command {
	var request api.TokenRequest
	cmd := &cobra.Command{Use: "create NAME", Aliases: []string{"add"}, Short: "Make a token with a name and a role, and print it", Args: cobra.ExactArgs(1)}
	cmd.Flags().StringVar((*string)(&request.Role), "role", string(api.Reader),
		"its `role`: a reader reads; a curator also makes and changes crawls and schedules; an admin also deletes, publishes, blocks and manages tokens")
	cmd.Flags().Var(optional[time.Time]{&request.ExpiresAt, "when", func(text string) (time.Time, error) { return parseExpiry(text, time.Now()) }},
		"expires", "when it stops working: after 90d or 12h, at the end of 2027-06-30 in UTC, or at a time in RFC 3339 (default: with your own token)")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Token, error) {
		request.Name = args[0]
		return c.CreateToken(ctx, request)
	}, func(w io.Writer, t api.Token) { showCredentials(w, api.Credentials{Name: t.Name, Token: t.Token}) })
}

func parseExpiry(text string, now time.Time) (time.Time, error) {
	if life, err := calendar.ParseDuration(text); err == nil {
		return now.Add(life), nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return day.Add(24*time.Hour - time.Second), nil
	}
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return at, nil
	}
	return now, errors.New("not like 90d, 12h, 2027-06-30 or 2027-06-30T18:00:00Z")
}

func workerTokenCommand() *cobra.Command {
	return withSecret(&cobra.Command{
		Use: "worker", Short: "For the operator: print the token for workers", Args: cobra.NoArgs,
		Long: `Prints the token to give workers as their FAIRSHARE_TOKEN. It lets them join
the cluster and fetch. It opens neither the API nor the ledger, and signs no
download link. It is derived from the secret in FAIRSHARE_TOKEN, so no cluster
has to be running, and it changes when the secret does.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			secret, err := clusterSecret(cmd)
			if err != nil {
				return err
			}
			if err := rpc.CheckSecret(secret); err != nil && !errors.Is(err, rpc.ErrWorkerToken) {
				return usageError("%w", err)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), rpc.WorkerToken(secret))
			return err
		},
	})
}
