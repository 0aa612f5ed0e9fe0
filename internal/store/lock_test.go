package store_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harborlight/fairshare/internal/store"
)

// newLockingBucket makes a bucket in which objects can be locked.
func newLockingBucket(t *testing.T) (*url.URL, *minio.Client) {
	u := s3URL(t)
	endpoint, _ := url.Parse(u.Query().Get("endpoint"))
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https"})
	if err == nil {
		err = client.MakeBucket(t.Context(), u.Host, minio.MakeBucketOptions{ObjectLocking: true})
	}
	if err != nil {
		t.Fatal(err)
	}
	return u, client
}

func TestABucketWithObjectLockTakesUploadsAndDeletions(t *testing.T) {
	u, client := newLockingBucket(t)
	if err := client.SetObjectLockConfig(t.Context(), u.Host, new(minio.Governance), new(uint(1)), new(minio.Days)); err != nil {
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

func TestOnlyTheUnlockedVersionsOfDeletedObjectsAreErased(t *testing.T) {
	u, client := newLockingBucket(t)
	s, ctx := open(t, u.String()), t.Context()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	keyOf := func(name string) string { return path.Join(strings.Trim(u.Path, "/"), "warc", name) }
	for _, name := range []string{"a/alive", "a/alive", "a/free", "a/free", "a/locked", "a/locked", "a/spared", "b/held", "c/elsewhere"} {
		check(store.Write(ctx, s, "warc/"+name, []byte("12345")))
	}
	end := time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	check(client.PutObjectRetention(ctx, u.Host, keyOf("a/locked"), minio.PutObjectRetentionOptions{Mode: new(minio.Governance), RetainUntilDate: &end}))
	check(client.PutObjectLegalHold(ctx, u.Host, keyOf("b/held"), minio.PutObjectLegalHoldOptions{Status: new(minio.LegalHoldEnabled)}))
	for _, name := range []string{"a/free", "a/locked", "a/spared", "b/held", "c/elsewhere"} {
		check(s.Delete(ctx, "warc/"+name))
	}
	for range 2 {
		for folder, want := range map[string]store.Locked{"a": {Versions: 1, Bytes: 5, Until: end}, "b": {Versions: 1, Bytes: 5}} {
			got, err := s.(store.Bucket).EraseDeleted(ctx, "warc/"+folder+"/", func(name string) bool { return name == "warc/a/spared" })
			if got.Until = got.Until.UTC(); got != want || err != nil {
				t.Errorf("the bucket keeps %+v of %s, want %+v: %v", got, folder, want, err)
			}
		}
	}
	var left []string // A delete marker counts too.
	for info := range client.ListObjectsIter(ctx, u.Host, minio.ListObjectsOptions{Prefix: keyOf(""), Recursive: true, WithVersions: true}) {
		check(info.Err)
		left = append(left, path.Base(info.Key))
	}
	if slices.Sort(left); strings.Join(left, " ") != "alive alive elsewhere elsewhere held held locked locked spared spared" {
		t.Errorf("the bucket has versions of %v", left)
	}
	if _, err := store.Read(ctx, s, "warc/a/locked"); err == nil {
		t.Error("the locked object is back")
	}
}

func TestAPlainBucketHasNothingToEraseAndNeverTellsAWrongChecksum(t *testing.T) {
	s, ctx := open(t, s3URL(t).String()), t.Context()
	for _, c := range []struct{ size, partBytes int }{{1000, 1 << 30}, {6 << 20, 5 << 20}} {
		store.SetPartBytes(s, int64(c.partBytes))
		data := content(c.size)
		if err := store.Write(ctx, s, "warc/a/b", data); err != nil {
			t.Fatal(err)
		}
		if locked, err := s.(store.Bucket).EraseDeleted(ctx, "warc/a/", func(string) bool { return false }); locked != (store.Locked{}) || err != nil {
			t.Errorf("the bucket keeps %+v: %v", locked, err)
		}
		got, err := store.Read(ctx, s, "warc/a/b")
		kept, unknown := s.(store.Bucket).KeptSum(ctx, "warc/a/b")
		if want := sha256.Sum256(data); err != nil || unknown != nil || !bytes.Equal(got, data) || kept != nil && !bytes.Equal(kept, want[:]) {
			t.Errorf("%v: the object has %d bytes (%v), and the checksum %x (%v)", c, len(got), err, kept, unknown)
		}
		t.Logf("%v: the bucket tells the checksum %x", c, kept)
	}
}

func TestAListingAmongVersionsHasTheSameObjects(t *testing.T) {
	u, _ := newLockingBucket(t)
	s, writes := open(t, u.String()), store.NewGroup(t.Context())
	var want []store.Object
	for i := range 900 { // Pages end within a key's versions, and one has only deleted keys.
		name, stays := fmt.Sprintf("ended/%04d", i), i%7 == 0 && (i < 100 || i > 850)
		if stays {
			want = append(want, store.Object{Name: name, Size: 2})
		}
		writes.Go(func(ctx context.Context) error {
			err := errors.Join(store.Write(ctx, s, name, []byte("1")), s.Delete(ctx, name))
			if stays || i%3 == 0 {
				err = errors.Join(err, store.Write(ctx, s, name, []byte("12")))
			}
			if !stays {
				err = errors.Join(err, s.Delete(ctx, name))
			}
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		t.Fatal(err)
	}
	for from, after := range []string{"", want[0].Name, want[1].Name + "x"} {
		var got []store.Object
		for object, err := range s.List(store.AmongVersions(t.Context()), "ended/", after) {
			if got = append(got, object); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(got, want[from:]) {
			t.Errorf("after %q it lists %v", after, got)
		}
	}
}
