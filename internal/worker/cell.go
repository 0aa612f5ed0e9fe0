package worker

// A crawl that has twice been suspected of killing a worker is tried in a cell: a
// child process of its holder, which is a worker for that one crawl. The cell has a
// lease of its own, and neither lends nor borrows. So its death costs no other crawl
// anything, even where there is only one worker, and no other crawl can have caused it.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/crash"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// Cells come on top of a worker's slots and memory, so they are few and narrow.
	// Further suspects wait for one.
	maxCells  = 4
	cellSlots = 4
)

func cellsDir(dir string) string { return filepath.Join(dir, "cells") }

// keepEvidence returns what the last process in the directory left, and starts on
// this one's. A cell's evidence is for its worker to read.
func keepEvidence(ctx context.Context, cfg Config) (last crash.Evidence, err error) {
	if len(cfg.CellCommand) == 0 {
		return last, nil
	}
	if err := os.RemoveAll(cellsDir(cfg.Dir)); err != nil {
		cfg.Log.Warn("cannot remove old cells", "error", err)
	}
	if last = crash.Examine(cfg.Dir); last.Cause != "" {
		cfg.Log.Error("this worker's last process died", "cause", last.Cause, "suspects", last.Suspects)
	}
	return last, crash.Record(ctx, cfg.Dir, cfg.MemoryBytes)
}

// accuse returns once the ledger has heard of a death, or ctx ends.
func (w *Worker) accuse(ctx context.Context, crawls []string, alone bool) {
	if len(crawls) == 0 {
		return
	}
	request := &wire.AccuseRequest{Death: rand.Text(), Crawls: crawls, Alone: alone}
	_ = persist(ctx, nil, func() error {
		return w.coordinators.call(ctx, commitTimeout, func(ctx context.Context, c rpc.LedgerClient) error {
			_, err := c.Accuse(ctx, request)
			return err
		})
	})
}

// isSuspect reports whether an assignment is for a cell rather than for this process.
func (w *Worker) isSuspect(a *wire.Assignment) bool {
	return a.TrialMs > 0 && len(w.cfg.CellCommand) > 0 && w.cfg.Cell == nil
}

// try runs a suspect in a cell until its trial is over, or the worker drains.
func (t *tenure) try(a *wire.Assignment) {
	ctx, cancel := context.WithTimeout(t.serving, time.Duration(a.TrialMs)*time.Millisecond)
	defer cancel()
	log := t.log.With("crawl", a.Crawl)
	select {
	case t.cells <- struct{}{}:
		log.Warn("running a suspect by itself", "for", time.Duration(a.TrialMs)*time.Millisecond)
		evidence, err := t.runCell(ctx, a)
		<-t.cells
		switch {
		case evidence.Cause != "":
			log.Error("pausing a crawl that killed its cell", "cause", evidence.Cause)
			t.accuse(t.ctx, []string{a.Crawl}, true)
			return
		case err == nil:
			return
		}
		log.Warn("a cell has ended, through no fault of its crawl", "error", err)
		wait.Sleep(ctx, failureRest)
	case <-ctx.Done():
	}
	// If a cell did take the partition this is rejected, and the reaper sees to it.
	commit := &wire.Commit{Crawl: a.Crawl, Token: a.Head.Token, Version: a.Version, Ending: wire.Ending_RELEASE}
	_, _ = t.shipper.ship(t.ctx, a.Crawl, 0, func(*pack.Writer) *wire.Commit { return commit })
}

func (t *tenure) runCell(ctx context.Context, a *wire.Assignment) (crash.Evidence, error) {
	cfg := t.cfg
	cfg.Name += "/" + a.Crawl
	cfg.Dir = filepath.Join(cellsDir(cfg.Dir), t.unique())
	cfg.Listen, cfg.Advertise, cfg.Slots = "", "", min(cfg.Slots, cellSlots)
	cfg.Cell = &wire.Cell{Crawl: a.Crawl, Token: a.Head.Token}
	defer os.RemoveAll(cfg.Dir)

	cmd := exec.CommandContext(ctx, cfg.CellCommand[0], cfg.CellCommand[1:]...)
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = drainTimeout
	orders, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return crash.Evidence{}, err
	}
	_ = json.NewEncoder(orders).Encode(cfg) // a cell that does not get them fails
	if err = cmd.Wait(); cmd.ProcessState != nil && cmd.ProcessState.Success() && ctx.Err() == nil {
		return crash.Evidence{}, nil
	}
	return crash.Examine(cfg.Dir), err
}

// RunCell is the process of a cell. Its worker sends the configuration to orders,
// and keeps that open for as long as it lives.
func RunCell(ctx context.Context, orders io.Reader, log *slog.Logger) error {
	var cfg Config
	if err := json.NewDecoder(orders).Decode(&cfg); err != nil {
		return err
	}
	cfg.Log = log.With("node", cfg.Name)
	// Should the two share a limit on memory, Linux is to take this one.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, orders)
		stop()
	}()
	return Run(ctx, cfg)
}
