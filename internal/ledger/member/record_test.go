package member

import (
	"bytes"
	"log/slog"
	"os"
	"testing"
)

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
