package store

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
)

// checkMount refuses a folder on NFS that remembers which files are absent, as it does for up to a minute by
// default. Coordinators that have been replaced learn of that from a new file, and would go on answering.
func checkMount(root string, mounts []*procfs.MountInfo) error {
	for path := root; path != filepath.Dir(path); path = filepath.Dir(path) { // A new store's folder is yet to be made.
		if real, err := filepath.EvalSymlinks(path); err == nil {
			root = filepath.Join(real, root[len(path):])
			break
		}
	}
	var under *procfs.MountInfo
	for _, m := range mounts {
		point := strings.NewReplacer(`\040`, " ", `\134`, `\`).Replace(m.MountPoint)
		if strings.HasPrefix(root+"/", strings.TrimSuffix(point, "/")+"/") && (under == nil || len(m.MountPoint) >= len(under.MountPoint)) {
			under = m
		}
	}
	if under == nil || under.FSType != "nfs" && under.FSType != "nfs4" {
		return nil
	}
	if _, stale := under.SuperOptions["nocto"]; stale || under.SuperOptions["lookupcache"] != "none" {
		return fmt.Errorf("store %s: NFS must be mounted with lookupcache=none and without nocto, or nodes miss each other's files", root)
	}
	return nil
}
