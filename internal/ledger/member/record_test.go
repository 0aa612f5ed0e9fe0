package member

import (
	"bytes"
	"log/slog"
	"os"
	"testing"
)

// No bit raises a format of one digit. Once it has two, this test fails until the format has a check of its own.
func TestNoWrongBitInTheGuardsRecordKeepsItsCoordinatorOut(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	d, err := openDisk(dir, log)
	sound := record{identity: identity{Epoch: epoch{Cluster: "ours", Number: 7, Roster: []string{"a", "b"}}, ID: 1}, Promised: 7, Claimed: true}
	if err != nil || d.save(sound) != nil {
		t.Fatal("no record was saved", err)
	}
	d.close()
	data, _ := os.ReadFile(d.path(recordFile))
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if err = os.WriteFile(d.path(recordFile), damaged, 0o600); err == nil {
			d, err = openDisk(dir, log)
		}
		if err != nil {
			t.Fatalf("%s: %v", damaged, err)
		}
		if d.close(); d.record.checksum() != sound.checksum() && d.record.checksum() != (record{}).checksum() {
			t.Errorf("%s passes for %+v", damaged, d.record)
		}
	}
}

func TestAWrongBitInTheGuardsRecordMakesTheDiskCountAsEmpty(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	d, err := openDisk(dir, log)
	if err == nil {
		err = d.save(record{identity: identity{Epoch: epoch{Cluster: "ours"}, ID: 1}, Claimed: true})
	}
	if err != nil {
		t.Fatal(err)
	}
	d.close()
	data, _ := os.ReadFile(d.path(recordFile))
	if err := os.WriteFile(d.path(recordFile), bytes.Replace(data, []byte("ours"), []byte("ourr"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if d, err = openDisk(dir, log); err != nil {
		t.Fatal(err)
	}
	if d.close(); d.record.Claimed {
		t.Errorf("it takes itself for a member of the cluster %q", d.record.Epoch.Cluster)
	}
}
