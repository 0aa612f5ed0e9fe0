package coordinator

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harborlight/fairshare/internal/coordinator/fixity"
	"github.com/harborlight/fairshare/internal/store"
)

// locateReplica returns nil if there is none. It calls no store, since a replica that is away holds up nothing.
func locateReplica(cfg Config) (*fixity.Replica, error) {
	if cfg.ReplicaURL == "" {
		return nil, nil
	} else if url := strings.TrimRight(cfg.ReplicaURL, "/"); url == strings.TrimRight(cfg.StoreURL, "/") || url == strings.TrimRight(cfg.LedgerStoreURL, "/") {
		return nil, errors.New("--replica must be another bucket, prefix or folder than --store and --ledger-store")
	}
	located, err := store.Locate(cfg.ReplicaURL)
	if err != nil {
		return nil, fmt.Errorf("--replica: %w", err)
	}
	name, _, _ := strings.Cut(cfg.ReplicaURL, "?") // Coordinators may reach it by different gateways.
	return &fixity.Replica{Store: located, Name: strings.TrimRight(name, "/")}, nil
}
