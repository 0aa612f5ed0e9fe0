package store_test

import (
	"bytes"
	"net/url"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harborlight/fairshare/internal/store"
)

func TestABucketWithObjectLockTakesUploadsAndDeletions(t *testing.T) {
	u := s3URL(t)
	endpoint, _ := url.Parse(u.Query().Get("endpoint"))
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https"})
	if err == nil {
		err = client.MakeBucket(t.Context(), u.Host, minio.MakeBucketOptions{ObjectLocking: true})
	}
	if err == nil {
		err = client.SetObjectLockConfig(t.Context(), u.Host, new(minio.Governance), new(uint(1)), new(minio.Days))
	}
	if err != nil {
		t.Fatal(err)
	}
	s, ctx := open(t, u.String()), t.Context()
	for _, c := range []struct{ size, partBytes int }{{0, 1 << 30}, {17 << 20, 1 << 30}, {6 << 20, 5 << 20}} {
		store.SetPartBytes(s, int64(c.partBytes))
		data := content(c.size)
		if err := store.Write(ctx, s, "warc/a", data); err != nil {
			t.Fatalf("%v: %v", c, err)
		}
		if got, err := store.Read(ctx, s, "warc/a"); err != nil || !bytes.Equal(got, data) {
			t.Errorf("%v: got %d bytes, %v", c, len(got), err)
		}
		if err := s.Delete(ctx, "warc/a"); err != nil {
			t.Errorf("%v: %v", c, err)
		} else if size, err := store.ListedSize(ctx, s, "warc/a"); err == nil {
			t.Errorf("%v: it is still listed, with %d bytes", c, size)
		}
	}
}
