package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/collector"
	"github.com/harborlight/fairshare/internal/sys/filelock"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/pdftext"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// Run is a worker process. When ctx ends it hands its partitions over and returns.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.Check(); err != nil {
		return err
	}
	debug.SetMemoryLimit(heapLimit(cfg.MemoryBytes))
	lock, err := claimDir(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	go collector.Pace{PercentOfScanned: 250, MostPercentOfLive: 100}.Keep(life)
	evidence, err := keepEvidence(life, cfg)
	if err != nil {
		cfg.Log.Warn("if this worker dies, it will not know why", "error", err)
	}

	security, err := rpc.NewSecurity(cfg.Secret)
	if err != nil {
		return err
	}
	port, err := rpc.Listen(cfg.Listen, cfg.Advertise, cfg.Join)
	if err != nil {
		return err
	}
	defer port.Close()
	objects, err := store.Open(ctx, cfg.StoreURL)
	if err != nil {
		return err
	}
	fetcher, err := fetch.NewClient(fetch.Config{
		AllowNets: cfg.AllowNets, ConnectTo: cfg.ConnectTo, Resolver: cfg.Resolver, Proxy: cfg.Proxy, ProxyGetsNames: cfg.ProxyGetsNames, SpoolDir: spoolDir(cfg.Dir),
		MaxIdle: min(24*cfg.Slots, int(divisible(cfg.MemoryBytes, cfg.reservedBytes())/memoryPerIdleConn)),
	})
	if err != nil {
		return err
	}
	defer fetcher.Close()
	poller, err := wait.NewPoller()
	if err != nil {
		return err
	}
	defer poller.Close()
	network := rpc.NewPool(security)
	defer network.Close()
	pdfs := pdftext.NewReader(cfg.MemoryBytes / pdfParts)
	defer pdfs.Close()

	server := security.NewServer()
	w, err := New(cfg, Parts{
		Store: objects, MayBeCopy: true, Network: network, Server: server, Fetcher: fetcher, Poller: poller, Nap: napper(poller), Cores: readCores,
		Succession: successionAt(lock), ReservedBytes: cfg.reservedBytes(), PDFs: pdfs,
	})
	if err != nil {
		return err
	}
	if err := w.coordinators.AwaitStore(ctx, objects); err != nil {
		return err
	}
	if err := w.coordinators.AwaitMark(ctx, objects); err != nil {
		return err
	}
	_, _ = store.Read(ctx, w.backgroundStore, store.MarkPrefix+"none") // It only shows sealing how quick the store is without a queue.
	if err := port.Follow(w.coordinators.Advertised()); err != nil {
		return err
	}
	w.cfg.Advertise = port.Address
	w.coordinators.Accuse(ctx, &wire.AccuseRequest{Crawls: evidence.Suspects}) // before it can be given them again
	go server.Serve(port)                                                      // it ends with Stop, and borrowers cope if it ends sooner
	defer server.Stop()
	go makeRoomFor(life, pdfs.Resident, w.resources.Memory, heapLimit(cfg.MemoryBytes))
	go driveBrake(life, w.resources.Brake, cfg.Log)
	w.Serve(life, ctx.Done())
	return nil
}

func spoolDir(dir string) string { return filepath.Join(dir, "spool") }

// claimDir keeps other processes out of dir until the result is closed.
func claimDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := filelock.Take(context.Background(), filepath.Join(dir, "lock"), 5*time.Second)
	if errors.Is(err, filelock.ErrHeld) {
		return nil, fmt.Errorf("another worker is using %s", dir)
	}
	return lock, err
}
