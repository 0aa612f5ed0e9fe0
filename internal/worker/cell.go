package worker

// A crawl that the ledger suspects of killing workers is tried in a cell: a
// child process of its holder, which is a worker for that one crawl. The cell has a
// lease of its own, and neither lends nor borrows. So its death costs no other crawl
// anything, even where there is only one worker, and no other crawl can have caused it.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/crash"
	"github.com/harborlight/fairshare/internal/worker/session"
	"github.com/harborlight/fairshare/internal/worker/ship"
)

// cellSlots is small, since cells come on top of a worker's slots.
const cellSlots = 4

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
	last = crash.Examine(cfg.Dir)
	if last.Cause != "" {
		cfg.Log.Error("this worker's last process died", "cause", last.Cause, "suspects", last.Suspects)
	}
	return last, crash.Record(ctx, cfg.Dir, cfg.MemoryBytes)
}

// runTrial runs a suspect in a cell until its trial is over, or the worker stops serving.
// It waits for a free cell only for as long as the crawl is wanted here.
func (w *Worker) runTrial(serving, wanted context.Context, s *session.Session, shipper *ship.Shipper, a *wire.Assignment) {
	waiting, stopWaiting := context.WithCancel(wanted)
	defer stopWaiting()
	defer context.AfterFunc(serving, stopWaiting)()
	wait.Sleep(waiting, time.Duration(a.QuarantineMs)*time.Millisecond)
	cells := int64(1)
	if a.QuarantineMs > 0 {
		cells = wire.CellsPerWorker // it may take this worker with it, and so every other cell
	}
	if w.cells.Acquire(waiting, cells) == nil {
		accused := w.tryInCell(serving, s, a)
		w.cells.Release(cells)
		if accused {
			return
		}
	}
	// If a cell did take the partition this is rejected, and the leader finds it a holder.
	commit := &wire.Commit{Crawl: a.Crawl, Token: a.Head.Token, Version: a.Version, Ending: wire.Ending_RELEASE}
	_, _ = shipper.Commit(s.Context(), commit)
}

// tryInCell reports whether it has had the crawl taken from its holder, by accusing it.
func (w *Worker) tryInCell(serving context.Context, s *session.Session, a *wire.Assignment) (accused bool) {
	log, length := s.Log().With("crawl", a.Crawl), time.Duration(a.TrialMs)*time.Millisecond
	log.Warn("running a suspect by itself", "for", length)
	ctx, cancel := context.WithTimeout(serving, length)
	defer cancel()
	killedByUsAt := time.Now().Add(length + drainTimeout)
	evidence, err := w.runCell(ctx, a, s.UniqueName())
	if err == nil || errors.Is(err, ctx.Err()) {
		return false
	}
	unexplained := evidence.Cause == "" && wasKilled(err) && time.Now().Before(killedByUsAt)
	// Whatever killed the cell may be about to kill this worker too, and then proves nothing.
	if evidence.Cause == "" && (!wait.Sleep(serving, failureRest) || !unexplained) {
		log.Warn("a cell has ended, through no fault of its crawl", "error", err)
		return false
	}
	log.Error("a crawl's cell has died", "cause", cmp.Or(evidence.Cause, "it was killed"))
	w.coordinators.Accuse(s.Context(), &wire.AccuseRequest{Crawls: []string{a.Crawl}, Alone: true, Unexplained: unexplained})
	return true
}

func wasKilled(err error) bool {
	exit, ok := errors.AsType[*exec.ExitError](err)
	return ok && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
}

func (w *Worker) runCell(ctx context.Context, a *wire.Assignment, dirName string) (crash.Evidence, error) {
	cfg := w.cfg
	cfg.Name += "/" + a.Crawl
	cfg.Dir = filepath.Join(cellsDir(cfg.Dir), dirName)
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
	err = cmd.Wait()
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
