package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const secretFlag = "secret-file"

// withSecret lets a command, and those below it, call clusterSecret.
func withSecret(cmd *cobra.Command) *cobra.Command {
	cmd.PersistentFlags().String(secretFlag, "",
		"read the cluster's secret, or the workers' token, from this `file`; FAIRSHARE_TOKEN is then only the operator's token at the API")
	return cmd
}

func clusterSecret(cmd *cobra.Command) (string, error) {
	secret, source := os.Getenv("FAIRSHARE_TOKEN"), "FAIRSHARE_TOKEN"
	if file := cmd.Flag(secretFlag).Value.String(); file != "" {
		text, err := os.ReadFile(file)
		if err != nil {
			return "", usageError("--%s: %w", secretFlag, err)
		}
		secret, source = strings.TrimSpace(string(text)), "the secret in "+file
	}
	const advice = "Give every coordinator the same long, random secret, such as the output of 'openssl rand -hex 24', and workers that of 'fairshare token worker'."
	switch {
	case secret == "":
		return "", &failure{errors.New(source + " is not set"), exitUsage, advice}
	case len(secret) < rpc.MinSecretBytes:
		return "", &failure{fmt.Errorf("%s has under %d characters, so it could be guessed", source, rpc.MinSecretBytes), exitUsage,
			advice + "\nA cluster that has run with the short one opens whole if its coordinators get that as FAIRSHARE_OLD_TOKEN."}
	}
	return secret, nil
}
