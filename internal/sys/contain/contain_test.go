package contain

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"
)

func logOf(t *testing.T) *bytes.Buffer {
	before, log := slog.Default(), new(bytes.Buffer)
	t.Cleanup(func() { slog.SetDefault(before) })
	slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))
	return log
}

func stumble() error { panic(io.EOF) }

func TestAPanicIsAnErrorOfItsOwnKindAndIsLoggedWithItsStack(t *testing.T) {
	for name, run := range map[string]func() error{
		"Do": func() error { return Do(stumble) },
		"Group": func() error {
			g, ctx := WithContext(t.Context())
			g.Go(stumble)
			g.Go(func() error { <-ctx.Done(); return ctx.Err() })
			err := g.Wait()
			if context.Cause(ctx) != err {
				t.Errorf("the context ended with %v", context.Cause(ctx))
			}
			return err
		},
		"Flights": func() error { return (<-new(Flights).DoChan("", func() (any, error) { return 1, stumble() })).Err },
	} {
		log := logOf(t)
		if err := run(); !errors.Is(err, ErrPanic) || errors.Is(err, io.EOF) || Rest(err, time.Second) != time.Minute {
			t.Errorf("%s: got %v", name, err)
		}
		if !strings.Contains(log.String(), "level=ERROR") || !strings.Contains(log.String(), "contain.stumble") {
			t.Errorf("%s: the log has %q", name, log)
		}
	}
	if rest := Rest(io.EOF, time.Second); rest != time.Second {
		t.Errorf("another error rests for %v", rest)
	}
}

func TestATaskThatPanicsEnds(t *testing.T) {
	log := logOf(t)
	var tasks Tasks
	tasks.Go(func() { _ = stumble() })
	if tasks.Wait(); !strings.Contains(log.String(), "contain.stumble") {
		t.Errorf("the log has %q", log)
	}
}

func TestAPanicInSharedStateIsNotContained(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it was contained")
		}
	}()
	_ = Do(func() error {
		return Do(func() error {
			defer Never()
			return stumble()
		})
	})
}
