// Package cli is the command line.
//
// Results go to standard output, as JSON with --json; progress, logs and errors
// go to standard error. Tokens come from the environment or from cluster.json,
// never from arguments, which any user of the machine can read. An error says
// what to do next, and the exit code says what kind of error it was.
package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api/client"
)

const (
	exitFailure     = 1
	exitUsage       = 2
	exitDenied      = 3
	exitNotFound    = 4
	exitTryLater    = 5
	exitIncomplete  = 6
	exitInterrupted = 130
	exitBrokenPipe  = 141
)

const about = `A web crawler that many institutions share fairly.

  fairshare demo                        watch a cluster work, and survive a crash
  fairshare crawl https://example.org/  archive a site; no cluster needed
  fairshare up --data ./cluster         run a cluster on this machine

Environment:
  FAIRSHARE_URL    the coordinators' URLs, separated by commas
  FAIRSHARE_TOKEN  your token. For coordinators and the operator it is the cluster's
                   secret, and for workers and renderers what 'fairshare token worker' prints
  FAIRSHARE_TENANT   for the operator: the tenant for whom to act
  FAIRSHARE_BROWSER  auto, off, or the path of Chromium, unless --browser is given

Exit codes:
  1 failure   2 bad arguments   3 token refused   4 not found
  5 refused or unreachable: try later   6 the crawl did not finish, or saved no seed
  130 interrupted`

// Main runs a command line, and returns its exit code.
func Main(args []string) int {
	if len(args) > 0 && (args[0] == "worker" || args[0] == "coordinator") {
		raiseTimerSlack() // before signals are caught, since it would drop one
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals()...)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	// Ctrl-C also ends whoever reads our pipe, and there is still work to do after it.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	root := newRoot()
	root.SetArgs(args)
	// Cobra finds fault with a command line before it runs this hook.
	parsed := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		parsed = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	f := explain(err)
	if !parsed {
		f = &failure{err, exitUsage, fmt.Sprintf("See '%s --help'.", cmd.CommandPath())}
	}
	if errors.Is(err, syscall.EPIPE) && f.advice == "" { // as in 'fairshare list | head'
		return exitBrokenPipe
	}
	fmt.Fprintf(os.Stderr, "fairshare: %v\n", f.error)
	if f.advice != "" {
		fmt.Fprintln(os.Stderr, f.advice)
	}
	return f.code
}

func stopSignals() []os.Signal {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // listening for it would undo nohup
		signals = append(signals, syscall.SIGHUP)
	}
	return signals
}

func newRoot() *cobra.Command {
	root := &cobra.Command{Use: "fairshare", Long: about, Version: version(), SilenceErrors: true, SilenceUsage: true}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
		}
		root.AddCommand(commands...)
	}
	group("Crawls:", crawlCommand(), listCommand(), statusCommand(), partitionsCommand(), addSeedsCommand(), setCommand(), downloadCommand(), shareCommand(), reportCommand(), pywbCommand(),
		suspendCommand(), resumeCommand(), cancelCommand(), reviewCommand(), retryCommand(), verifyCommand(), deleteCommand(), watchCommand(), scheduleCommand(), webhookCommand(), tokenCommand(),
		loginCommand(), signInCommand(), usageCommand(), auditCommand())
	group("Collections:", collectionCommand(), siteCommand(), searchCommand(), changesCommand(), diffCommand(), saveCommand(), importCommand(), blockCommand(), releaseCommand())
	group("Running a cluster:", demoCommand(), upCommand(),
		withSecret(coordinatorCommand()), withSecret(workerCommand()), withSecret(rendererCommand()), cellCommand())
	group("For its operator:", clusterCommand(), tenantCommand(), hostCommand(), withSecret(ledgerCommand()), replicaCommand(), profileCommand())
	return root
}

// A failure is an error with its exit code, and what the user can do about it.
type failure struct {
	error
	code   int
	advice string
}

func (f *failure) Unwrap() error { return f.error }

func usageError(format string, args ...any) error {
	return &failure{error: fmt.Errorf(format, args...), code: exitUsage}
}

func explain(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	switch {
	case errors.Is(err, context.Canceled) && client.IsUnconfirmed(err):
		return &failure{err, exitInterrupted, "Do not run the command again."}
	case errors.Is(err, context.Canceled):
		return &failure{errors.New("interrupted"), exitInterrupted, ""}
	case client.IsCold(err):
		return &failure{err, exitTryLater, ""}
	case client.IsDamage(err):
		return &failure{err, exitFailure, "Until it is restored, 'fairshare download ID --skip-damaged' gets all the pages that are sound."}
	case client.IsUnconfirmed(err):
		return &failure{err, exitTryLater, "Do not make the change again: it becomes safe by itself once the cluster's store works again. Check then that it still holds, and tell the operator now."}
	case errors.Is(err, client.ErrUnreachable):
		return &failure{err, exitTryLater, "Check FAIRSHARE_URL, or start a cluster with 'fairshare up --data DIR'."}
	}
	switch client.StatusOf(err) {
	case http.StatusBadRequest, http.StatusUnprocessableEntity, http.StatusRequestEntityTooLarge:
		return &failure{err, exitUsage, ""}
	case http.StatusUnauthorized:
		return &failure{err, exitDenied, "Set FAIRSHARE_TOKEN to the token that the cluster's operator gave you."}
	case http.StatusForbidden:
		return &failure{err, exitDenied, "Set FAIRSHARE_TOKEN to a token that has that role. The operator's is the cluster's secret."}
	case http.StatusNotFound:
		return &failure{err, exitNotFound, "'fairshare list', 'fairshare collection list', 'fairshare schedule list', 'fairshare tenant list' and 'fairshare host list' show what there is."}
	case http.StatusTooManyRequests:
		return &failure{err, exitTryLater, "Try again later, or ask the operator to raise your limits."}
	}
	return &failure{err, exitFailure, ""}
}
