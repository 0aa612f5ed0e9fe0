package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/lab/fault"
	"github.com/harborlight/fairshare/lab/meter"
)

// Build compiles the fairshare program into dir, from the module that the working directory is in.
func Build(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "fairshare")
	output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "github.com/harborlight/fairshare/cmd/fairshare").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build fairshare: %w\n%s", err, output)
	}
	return binary, nil
}

// A localCluster is `fairshare up` and its nodes.
type localCluster struct {
	*fault.Cluster
	up                *exec.Cmd
	exited            chan struct{}
	log               *os.File
	dataDir, storeDir string
	meter             *meter.Meter // or nil
}

func startCluster(ctx context.Context, o Options, sites string) (*localCluster, error) {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	c := &localCluster{Cluster: new(fault.Cluster), exited: make(chan struct{}), dataDir: filepath.Join(dir, "cluster")}
	if err := errors.Join(os.MkdirAll(filepath.Join(dir, LogDir), 0o777), os.Mkdir(c.dataDir, 0o777)); err != nil {
		return nil, err
	}
	if o.Store == "" {
		c.storeDir = filepath.Join(c.dataDir, "store")
		o.Store = "file://" + c.storeDir
	}
	shape := o.Workload.Cluster
	if c.log, err = os.OpenFile(filepath.Join(dir, LogDir, "up.log"), os.O_CREATE|os.O_TRUNC|os.O_WRONLY|os.O_APPEND, 0o666); err != nil {
		return nil, err
	}
	if s := o.Workload.Store; s.Metered || s.PerSecond > 0 {
		if c.meter, err = meter.Start(o.Store, s.PerSecond); err != nil {
			return nil, errors.Join(err, c.release())
		}
		o.Store = c.meter.URL()
	}
	c.up = exec.Command(o.Binary, append([]string{
		"up", "--no-restart", "--data", c.dataDir, "--store", o.Store, "--listen", "127.0.0.1:0",
		"--coordinators", strconv.Itoa(shape.Coordinators), "--workers", strconv.Itoa(shape.Workers), "--racks", strconv.Itoa(shape.Racks),
		"--slots", strconv.Itoa(shape.Slots), "--worker-memory", fmt.Sprint(shape.MemoryMiB, "MiB"), "--connect-to", "*.test=" + sites,
	}, shape.Flags...)...)
	c.up.Env, c.up.Stdout, c.up.Stderr = append(os.Environ(), shape.Env...), c.log, c.log
	if err := c.up.Start(); err != nil {
		return nil, errors.Join(err, c.release())
	}
	go func() {
		defer close(c.exited)
		c.up.Wait()
	}()
	if err := c.awaitReady(ctx, shape.Workers); err != nil {
		return nil, errors.Join(fmt.Errorf("start the cluster: %w (the logs are in %s)", err, filepath.Dir(c.log.Name())), c.stop())
	}
	c.Env, c.LogDir = shape.Env, filepath.Dir(c.log.Name())
	return c, nil
}

// awaitReady waits for every worker, so that the run begins with the capacity that it describes.
func (c *localCluster) awaitReady(ctx context.Context, workers int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		if cluster, err := fault.Open(filepath.Join(c.dataDir, "cluster.json")); err == nil {
			if c.Cluster = cluster; liveWorkers(ctx, cluster) >= workers {
				return nil
			}
		}
		select {
		case <-c.exited:
			return fmt.Errorf("fairshare up ended: %v", c.up.ProcessState)
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func liveWorkers(ctx context.Context, c *fault.Cluster) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.API[0]+"/v1/cluster", nil)
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var view struct{ Workers []struct{} }
	json.NewDecoder(response.Body).Decode(&view) // an error document has no workers
	return len(view.Workers)
}

// stop ends every process and removes the cluster's data, all but the logs.
func (c *localCluster) stop() error {
	err := c.Stop()
	c.up.Process.Signal(syscall.SIGTERM)
	select {
	case <-c.exited:
	case <-time.After(30 * time.Second):
		err = errors.Join(err, errors.New("fairshare up ignored SIGTERM"), c.up.Process.Kill())
	}
	logs, _ := filepath.Glob(filepath.Join(c.dataDir, "logs", "*"))
	for _, log := range logs {
		err = errors.Join(err, os.Rename(log, filepath.Join(filepath.Dir(c.log.Name()), filepath.Base(log))))
	}
	return errors.Join(err, c.release())
}

func (c *localCluster) release() (err error) {
	if c.meter != nil {
		err = c.meter.Close()
	}
	return errors.Join(err, c.log.Close(), os.RemoveAll(c.dataDir))
}
