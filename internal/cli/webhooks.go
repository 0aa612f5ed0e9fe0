package cli

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

func webhookCommand() *cobra.Command {
	var events []string
	create := &cobra.Command{Use: "create URL", Short: "Add a webhook, and print its secret", Args: cobra.ExactArgs(1)}
	create.Flags().StringSliceVar(&events, "event", nil, "post only these `events`: states like finished,paused, or page.changed (default: all states)")
	list := &cobra.Command{Use: "list", Short: "List webhooks, and how their deliveries are going", Args: cobra.NoArgs}
	remove := &cobra.Command{Use: "delete WEBHOOK", Short: "Delete a webhook, and the events that wait for it", Args: cobra.ExactArgs(1)}
	return parent("webhook", "Have changes of your crawls' states, or of pages, posted to a URL",
		withCall(create, func(ctx context.Context, c *client.Client, args []string) (api.Webhook, error) {
			return c.CreateWebhook(ctx, api.WebhookRequest{URL: args[0], Events: events})
		}, func(w io.Writer, hook api.Webhook) {
			row(w, "webhook", hook.ID)
			row(w, "secret", hook.Secret)
			row(w, "Give the secret to the receiver now. It cannot be shown again.")
		}),
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.WebhookList, error) {
			return c.ListWebhooks(ctx)
		}, func(w io.Writer, list api.WebhookList) {
			row(w, "ID", "TENANT", "URL", "EVENTS", "PENDING", "DROPPED", "LAST ERROR")
			for _, hook := range list.Webhooks {
				row(w, hook.ID, hook.Tenant, clip(hook.URL, 50), cmp.Or(strings.Join(hook.Events, ","), "all states"), hook.Pending, hook.Dropped, *cmp.Or(hook.LastError, new("")))
			}
		}),
		removing(remove, (*client.Client).DeleteWebhook, "%s is deleted"))
}
