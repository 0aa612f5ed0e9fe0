package member

// Values that an older release wrote have no checksums. But a revision has one value on all disks of an epoch,
// so members compare the database that they are offered with their own, and a majority can outvote the bootstrapper.

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// maxDissent bounds the answer to an offer.
const maxDissent = 100

// dissent names the revisions that two sound trees both have, with different values. Each name includes a digest of the first one's.
func dissent(own, offered string) (differences []string, err error) {
	err = viewValues(own, func(ours *bbolt.Bucket) error {
		return viewValues(offered, func(theirs *bbolt.Bucket) error {
			return ours.ForEach(func(revision, value []byte) error {
				if other := theirs.Get(revision); other != nil && !bytes.Equal(other, value) && len(differences) < maxDissent {
					differences = append(differences, fmt.Sprintf("%x=%08x", revision, crc32.ChecksumIEEE(value)))
				}
				return nil
			})
		})
	})
	return differences, err
}

func viewValues(path string, look func(*bbolt.Bucket) error) error {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		if values := tx.Bucket(schema.Key.Name()); values != nil {
			return look(values)
		}
		return nil
	})
}

// outvoted reports whether a majority of all coordinators agree on some value that the bootstrapper has otherwise.
func outvoted(dissents [][]string, coordinators int) bool {
	votes := map[string]int{}
	for _, difference := range slices.Concat(dissents...) {
		if votes[difference]++; votes[difference] >= majority(coordinators) {
			return true
		}
	}
	return false
}
