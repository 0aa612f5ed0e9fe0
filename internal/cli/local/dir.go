package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/sys/filelock"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// Info is the content of cluster.json.
type Info struct {
	API    []string `json:"api"`
	Public []string `json:"public"` // where each coordinator serves public links
	Token  string   `json:"token"`
	Nodes  []Node   `json:"nodes"`
}

// Node is one process of a cluster.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Rack string `json:"rack"` // empty for a coordinator
	// PID stays when the process dies, since a script that sent a signal to pid 0
	// would hit its own process group.
	PID     int      `json:"pid"`
	Running bool     `json:"running"`
	Data    string   `json:"data"`
	Log     string   `json:"log"`
	Argv    []string `json:"argv"`
}

func infoPath(dir string) string { return filepath.Join(dir, "cluster.json") }

func nodeDir(dir, name string) string { return filepath.Join(dir, "nodes", name) }

// ReadInfo reads the cluster.json in dir.
func ReadInfo(dir string) (Info, error) {
	var info Info
	err := readJSON(infoPath(dir), &info)
	return info, err
}

// identity is what a directory remembers of its cluster.
type identity struct {
	Token        string `json:"token"`
	Coordinators int    `json:"coordinators"`
	// Secret is the cluster's once a Token has been too short for that. The token then opens only the API.
	Secret string `json:"secret,omitempty"`
	// OldTokens are the secrets that were replaced, latest first. Any may be needed, since a run can end before all is encrypted anew.
	OldTokens []string `json:"old_tokens,omitempty"`
}

// loadIdentity fills in what cfg leaves to the last run, and records the result.
func loadIdentity(cfg *Config) error {
	path := filepath.Join(cfg.Dir, "identity.json")
	var last identity
	if err := readJSON(path, &last); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	cfg.Token = cmp.Or(cfg.Token, last.Token, rand.Text())
	if err := rpc.CheckSecret(cfg.Token); err != nil {
		if cfg.Token == last.Token { // an older release took it
			return fmt.Errorf("the secret in %s is a token that others hold; set FAIRSHARE_TOKEN to a new secret", path)
		}
		return fmt.Errorf("%w; unset it", err)
	}
	cfg.Coordinators = cmp.Or(cfg.Coordinators, last.Coordinators, 1)
	if last.Coordinators != 0 && last.Coordinators != cfg.Coordinators {
		return fmt.Errorf("the cluster in %s has %d coordinators, and that cannot change; leave out --coordinators, or use another directory",
			cfg.Dir, last.Coordinators)
	}
	cfg.secret = last.Secret
	if cfg.secret == "" && len(cfg.Token) < rpc.MinSecretBytes {
		cfg.secret = rand.Text()
	}
	if before := cmp.Or(last.Secret, last.Token); before != "" && before != cmp.Or(cfg.secret, cfg.Token) {
		cfg.Log.Warn("the cluster has a new secret, so download links must be made again")
		last.OldTokens = append([]string{before}, last.OldTokens...)
	}
	cfg.oldSecret = strings.Join(last.OldTokens, "\n")
	err := writeJSON(path, identity{cfg.Token, cfg.Coordinators, cfg.secret, last.OldTokens})
	if err != nil || cfg.secret == "" {
		return err
	}
	return errors.Join(os.WriteFile(secretPath(cfg.Dir, "coordinator"), []byte(cfg.secret), 0o600),
		os.WriteFile(secretPath(cfg.Dir, "worker"), []byte(rpc.WorkerToken(cfg.secret)), 0o600))
}

// secretPath is the --secret-file of the nodes in a role, for a cluster whose secret is not its token.
func secretPath(dir, role string) string {
	if role == "coordinator" {
		return filepath.Join(dir, "secret")
	}
	return filepath.Join(dir, "worker-token")
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON replaces a file in one step, and lets only its owner read it.
func writeJSON(path string, v any) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(f)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	if err := errors.Join(encoder.Encode(v), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

// claimDir keeps other supervisors out of dir. Nodes of an earlier run may still be alive in it.
func claimDir(ctx context.Context, dir string) (*os.File, error) {
	for _, sub := range []string{"nodes", "logs", "run"} {
		if err := os.MkdirAll(filepath.Join(dir, sub), 0o700); err != nil {
			return nil, err
		}
	}
	// Older releases let every local user read the archives, if dir was there before them.
	_ = os.Chmod(filepath.Join(dir, "store"), 0o700) // there may be none, or it may be another user's volume
	lock, err := filelock.Take(ctx, filepath.Join(dir, "run", "lock"), time.Second)
	if errors.Is(err, filelock.ErrHeld) {
		return nil, fmt.Errorf("a cluster already runs in %s; stop it, or use another directory", dir)
	}
	if err != nil {
		return nil, err
	}
	if err := os.Remove(infoPath(dir)); err != nil && !errors.Is(err, os.ErrNotExist) {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

// killLeftovers kills the nodes of a supervisor that was itself killed. A pid alone
// could by now be anyone's; one in a file that is still locked is the node's.
func killLeftovers(ctx context.Context, runDir string, log *slog.Logger) error {
	entries, err := os.ReadDir(runDir)
	if err != nil {
		return err
	}
	var dying []string
	for _, entry := range entries {
		name, ok := strings.CutSuffix(entry.Name(), ".pid")
		if !ok {
			continue
		}
		path := filepath.Join(runDir, entry.Name())
		if f, err := filelock.Take(ctx, path, 0); err == nil {
			f.Close()
			continue
		}
		dying = append(dying, path)
		text, _ := os.ReadFile(path) // without a pid, the wait below fails and says so
		if pid, err := strconv.Atoi(string(text)); err == nil && pid > 1 {
			log.Warn("ending a node that an earlier run left behind", "node", name, "pid", pid)
			_ = syscall.Kill(pid, syscall.SIGKILL) // it may have just died by itself
		}
	}
	for _, path := range dying {
		f, err := filelock.Take(ctx, path, 10*time.Second)
		if err != nil {
			return fmt.Errorf("a node of an earlier run is still alive; end it, and try again: %w", err)
		}
		f.Close()
	}
	return nil
}
