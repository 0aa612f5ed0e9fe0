// Package lab puts a real cluster under load, harms it, and judges what happens.
//
// It knows the system as its users and the sites do: by the public contract, through the
// fairshare program. It imports none of the system's code, so that a mistake there cannot
// cancel itself out here. Its parts are
//
//	workload  the description of a run, and the plan drawn from it
//	web       the synthetic sites, and their log
//	load      the users
//	fault     the harm, and the cost of each process
//	meter     the count, and the limit, of requests to the store
//	record    all that was seen
//	audit     the verdict and the figures
//
// Run does everything on one machine. Drive works against a cluster and sites that run elsewhere.
package lab

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/lab/audit"
	"github.com/harborlight/fairshare/lab/fault"
	"github.com/harborlight/fairshare/lab/internal/link"
	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/load"
	"github.com/harborlight/fairshare/lab/meter"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

//go:embed workloads/*/*.yaml
var builtIn embed.FS

// Workloads names the workloads that are built in, each with its folder.
func Workloads() []string {
	names, _ := fs.Glob(builtIn, "workloads/*/*.yaml") // the pattern is valid
	for i, name := range names {
		names[i] = strings.TrimSuffix(strings.TrimPrefix(name, "workloads/"), ".yaml")
	}
	return names
}

// Workload reads a built-in workload, with or without its folder, or else a file. See workload.Parse for the overrides.
func Workload(name string, overrides ...string) (*workload.Workload, error) {
	read, file := os.ReadFile, name
	for _, known := range Workloads() {
		if name == known || name == path.Base(known) {
			read, file = builtIn.ReadFile, "workloads/"+known+".yaml"
		}
	}
	data, err := read(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is neither a file nor one of the workloads that `lab list` shows", name)
	} else if err != nil {
		return nil, err
	}
	w, err := workload.Parse(data, overrides...)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", name, err)
	}
	w.Name = strings.TrimSuffix(filepath.Base(name), ".yaml")
	return w, nil
}

// Options say what to run, and whom to tell. The callbacks may be nil, and are called one at a time.
type Options struct {
	Workload *workload.Workload
	// Dir receives ReportFile, RecordFile, and with KeepWARCs a WARCDir. Run also puts
	// the nodes' LogDir there, and their data while it lasts.
	Dir       string
	KeepWARCs bool
	StorePIDs []int // processes whose CPU counts towards the cost

	// For Run alone.
	Binary string   // the fairshare program
	Store  string   // a URL; by default a folder in Dir
	Web    []string // the sites' servers; by default one in this process

	OnReady    func(api []string, token string) // the cluster is up
	OnProgress func(load.Progress)              // twice a second while crawls run
	OnEvent    func(at time.Duration, what string)
}

// What a run leaves in Options.Dir.
const (
	ReportFile = "report.json"
	RecordFile = "record.gob"
	LogDir     = "logs"
	WARCDir    = "warcs"
)

// A Target is a running cluster and the synthetic web that it crawls.
type Target struct {
	// Cluster needs API and Token. Without Nodes, no fault is made and no cost measured.
	Cluster  *fault.Cluster
	Web      []string     // addresses
	StoreDir string       // if the store is a folder that can be measured
	Meter    *meter.Meter // if there is one before the store
}

// Run starts a synthetic web and a cluster, drives the workload, and stops them again.
// The error is nil if the run could be judged, whatever the verdict.
func Run(ctx context.Context, o Options) (*audit.Report, error) {
	if trip := o.Workload.Cluster.RoundTrip; trip > 0 {
		stop, err := link.Delay(trip / 2)
		if err != nil {
			return nil, err
		}
		defer stop()
	}
	sites, err := startWeb(o)
	if err != nil {
		return nil, err
	}
	defer sites.stop()
	cluster, err := startCluster(ctx, o, sites)
	if err != nil {
		return nil, err
	}
	run, err := Drive(ctx, o, Target{Cluster: cluster.Cluster, Web: sites.addresses, StoreDir: cluster.storeDir, Meter: cluster.meter})
	if err := errors.Join(err, cluster.stop()); err != nil {
		return nil, fmt.Errorf("%w (the logs are in %s)", err, filepath.Join(o.Dir, LogDir))
	}
	return Judge(run, o.Dir)
}

// Judge audits a run, and leaves the report in dir. It takes the widths from the coordinators' logs in dir's LogDir, and from those that are named.
func Judge(run *record.Run, dir string, logs ...string) (*audit.Report, error) {
	own, _ := filepath.Glob(filepath.Join(dir, LogDir, "c*.log")) // a folder with a strange name has none
	for _, name := range slices.Concat(own, logs) {
		file, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(run.ReadWidths(file), file.Close()); err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
	}
	report := audit.Judge(run)
	data, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return nil, err
	}
	return report, os.WriteFile(filepath.Join(dir, ReportFile), append(data, '\n'), 0o666)
}

// Drive puts the workload's load and faults on a target, and saves and returns the record.
func Drive(ctx context.Context, o Options, target Target) (*record.Run, error) {
	config := load.Config{API: target.Cluster.API, Token: target.Cluster.Token, Workload: o.Workload}
	if o.KeepWARCs {
		config.KeepDir = filepath.Join(o.Dir, WARCDir)
	}
	if err := os.MkdirAll(cmp.Or(config.KeepDir, o.Dir), 0o777); err != nil {
		return nil, err
	}
	if o.OnReady != nil {
		o.OnReady(config.API, config.Token)
	}
	driver, err := load.New(ctx, config)
	if err != nil {
		return nil, err
	}
	s := session{Options: o, Target: target, driver: driver}
	faults, err := s.crawl(ctx)
	if ctx.Err() != nil {
		return nil, cmp.Or(err, context.Cause(ctx))
	}
	usage := target.Cluster.Usage()
	for _, size := range folderFiles(target.StoreDir) {
		usage.StoreBytes += size
	}
	usage.Collected = s.collected
	if target.Meter != nil {
		usage.StoreRequests = target.Meter.Requests(driver.Epoch())
		for _, r := range usage.StoreRequests {
			if r.Kind == record.StoreCollect {
				usage.Collected = append(usage.Collected, r.At)
			}
		}
		target.Meter.Lift() // the downloads are the audit's, not the workload's
	}
	// The downloads may never end, as when the store is full. The record must not be lost with them.
	_, unsaved := s.save(ctx, faults, usage, "the run ended before its archives were downloaded")
	if err := errors.Join(err, unsaved); err != nil {
		return nil, err
	}
	s.announce("download the archives")
	if err := driver.Collect(ctx); err != nil {
		return nil, err
	}
	// Cancelled crawls have two seconds to stop, and the log should show whether they did.
	wait.Sleep(ctx, driver.Record().End+3*time.Second-time.Since(driver.Epoch()))
	return s.save(ctx, faults, usage)
}

// save writes the record as it is now.
func (s *session) save(ctx context.Context, faults []record.Fault, usage record.Usage, surprises ...string) (*record.Run, error) {
	run := s.driver.Record()
	log, err := web.FetchLogs(ctx, s.Target.Web, run.Epoch)
	if err != nil {
		return nil, err
	}
	usage.Deaths = s.Cluster.Usage().Deaths
	run.Log, run.Faults, run.Usage, run.Surprises = *log, faults, usage, slices.Concat(run.Surprises, surprises)
	return run, run.Save(filepath.Join(s.Dir, RecordFile))
}

type session struct {
	Options
	Target
	driver    *load.Driver
	callbacks sync.Mutex
	collected []time.Duration
}

func (s *session) announce(what string) {
	if s.OnEvent != nil {
		s.callbacks.Lock()
		defer s.callbacks.Unlock()
		s.OnEvent(time.Since(s.driver.Epoch()), what)
	}
}

// crawl runs the load and the faults side by side. If either cannot go on, both stop.
func (s *session) crawl(ctx context.Context) (faults []record.Fault, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer stop(nil)
	s.Cluster.StartMeter(s.StorePIDs)
	if d, epoch := s.Workload.Store.Starved, s.driver.Epoch(); d.Disks > 0 && s.Meter != nil {
		s.Meter.Starve(d.Disks, d.Holds, epoch.Add(d.At), epoch.Add(d.Until))
	}
	helpers.Go(func() { s.watch(ctx) })
	if s.Workload.Judge.Collected && s.Meter == nil {
		helpers.Go(func() { s.watchCollection(ctx) })
	}
	calm := make(chan struct{})
	go func() {
		defer close(calm)
		if len(s.Cluster.Nodes) > 0 {
			var err error
			if faults, err = s.Cluster.Inject(ctx, s.Workload.Schedule(), s.Workload.Seed, s.driver, s.announce); err != nil {
				stop(err)
			}
		}
	}()
	if err := s.driver.Crawl(ctx, calm); err != nil {
		stop(err)
	}
	<-calm
	wait.Sleep(ctx, s.Workload.Settle)
	return faults, context.Cause(ctx)
}

func (s *session) watch(ctx context.Context) {
	for wait.Sleep(ctx, 500*time.Millisecond) {
		s.Cluster.Usage()
		if s.OnProgress != nil {
			s.callbacks.Lock()
			s.OnProgress(s.driver.Progress())
			s.callbacks.Unlock()
		}
	}
}

// watchCollection notes when crawls' data vanish from a store that is a folder.
func (s *session) watchCollection(ctx context.Context) {
	var before map[string]int64
	for wait.Sleep(ctx, 2*time.Second) {
		now := folderFiles(s.StoreDir)
		for name := range before {
			if _, stays := now[name]; !stays && record.IsCrawlData(name) {
				s.collected = append(s.collected, time.Since(s.driver.Epoch()))
			}
		}
		before = now
	}
}

// folderFiles returns the size of each file under dir. It passes over those that are deleted meanwhile.
func folderFiles(dir string) map[string]int64 {
	sizes := map[string]int64{}
	filepath.Walk(dir, func(file string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			sizes[strings.TrimPrefix(file, dir+"/")] = info.Size()
		}
		return nil
	})
	return sizes
}
