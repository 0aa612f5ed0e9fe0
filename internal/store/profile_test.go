package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStoresURLCanNameKeysAndARegionOfItsOwn(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	if err := os.WriteFile(file, []byte("[vault]\naws_access_key_id = theirs\naws_secret_access_key = secret\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_ACCESS_KEY_ID", "ours")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	const url = "s3://bucket?endpoint=http://127.0.0.1:1&region=far&profile="
	located, err := Locate(url + "vault")
	if err != nil {
		t.Fatal(err)
	}
	if keys, _ := located.(*s3).keys.GetWithContext(nil); keys.AccessKeyID != "theirs" || located.(*s3).region != "far" {
		t.Errorf("it has the key %q and the region %q", keys.AccessKeyID, located.(*s3).region)
	}
	if _, err := Locate(url + "other"); err == nil {
		t.Error("a profile that does not exist is accepted")
	}
}
