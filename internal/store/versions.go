package store

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// A Bucket is a Store that knows more of its objects than their bytes. A folder is none.
type Bucket interface {
	// KeptSum returns the SHA-256 that the bucket checked when the object was uploaded, also if the object is cold.
	// It returns nil if the bucket tells of none, as for an upload in parts.
	KeptSum(ctx context.Context, name string) ([]byte, error)

	// EraseDeleted removes what a bucket with versions still has of the deleted objects under a prefix, apart from
	// those that are spared. It returns what the bucket would not let go. It never touches an object that is not deleted.
	EraseDeleted(ctx context.Context, prefix string, spared func(name string) bool) (Locked, error)
}

// Locked is some old versions that a bucket refuses to remove.
type Locked struct {
	Versions, Bytes int64
	// Until is when the last of their locks ends. It is zero if some is held without a date, as by a legal hold or a policy.
	Until time.Time
}

// ErrVersionsHidden means that a bucket does not list its old versions to us. It may have none.
var ErrVersionsHidden = errors.New("the bucket does not list old versions; if it keeps any, allow s3:ListBucketVersions")

func hidesVersions(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == minio.AccessDenied || response.StatusCode == http.StatusNotImplemented
}

// AmongVersions returns a context for a listing of a folder that may have very many deleted keys. A bucket with versions must
// step over those, and may never fill a page in time. Its list of versions counts them, so each page of that comes soon.
func AmongVersions(ctx context.Context) context.Context {
	return context.WithValue(ctx, amongVersionsKey{}, true)
}

type amongVersionsKey struct{}

func (s *s3) noteVersion(id string) {
	if id != "" && id != "null" {
		s.hasVersions.Store(true)
	}
}

// pageOfVersions returns the objects among the next listPage versions. A key's newest version comes first, so the next page can skip its others.
func (s *s3) pageOfVersions(t try, prefix, after string) (p listed, _ error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, MaxKeys: listPage, Recursive: true, WithVersions: true}
	if after != "" {
		options.StartAfter = s.prefix + after
	}
	versions, last := 0, after
	for info := range t.reader().ListObjectsIter(t.ctx, s.bucket, options) {
		name := strings.TrimPrefix(info.Key, s.prefix)
		if t.progress(); info.Err != nil {
			return listed{}, info.Err
		} else if name <= after {
			continue
		}
		if info.IsLatest && !info.IsDeleteMarker && !strings.HasSuffix(name, "/") {
			p.objects = append(p.objects, Object{Name: name, Size: info.Size})
		}
		if versions, last = versions+1, max(last, name); versions == listPage {
			p.next = last
			break
		}
	}
	return p, t.ctx.Err() // The library ends a cancelled listing quietly.
}

// KeptSum implements Bucket.
func (s *s3) KeptSum(ctx context.Context, name string) ([]byte, error) {
	for _, key := range namesOf(name) {
		info, err := call(ctx, s.gateways, 0, proved(s, true, func(t try) (minio.ObjectInfo, error) {
			return t.client.StatObject(t.ctx, s.bucket, s.prefix+key, minio.StatObjectOptions{Checksum: true})
		}))
		if errorCode(err) == minio.NoSuchKey {
			continue
		} else if err != nil && !isFinal(err) {
			return nil, s3Error("describe", name, err)
		}
		if sum, wrong := base64.StdEncoding.DecodeString(info.ChecksumSHA256); wrong == nil && len(sum) == sha256.Size && !strings.Contains(info.ETag, "-") {
			return sum, nil
		}
		break
	}
	return nil, nil
}

// EraseDeleted implements Bucket. An object's delete marker goes last, since without that its newest version would be the object again.
func (s *s3) EraseDeleted(ctx context.Context, prefix string, spared func(name string) bool) (locked Locked, _ error) {
	byKey, err := call(ctx, s.gateways, 0, proved(s, true, func(t try) (map[string][]version, error) { return s.deletedVersions(t, prefix) }))
	if hidesVersions(err) {
		return locked, ErrVersionsHidden
	} else if err != nil {
		return locked, s3Error("list the versions of", prefix, err)
	}
	undated := false
	for key, versions := range byKey {
		if spared(ObjectAt(strings.TrimPrefix(key, s.prefix))) {
			continue
		}
		before := locked.Versions
		for _, markers := range []bool{false, true} {
			for _, v := range versions {
				if v.isMarker != markers || markers && locked.Versions > before {
					continue
				}
				until, refused, err := s.erase(ctx, key, v.id)
				if err != nil {
					return Locked{}, s3Error("erase", key, err)
				} else if refused && !markers {
					locked.Versions, locked.Bytes, undated = locked.Versions+1, locked.Bytes+v.size, undated || until.IsZero()
				}
				if until.After(locked.Until) {
					locked.Until = until
				}
			}
		}
	}
	if undated {
		locked.Until = time.Time{}
	}
	return locked, nil
}

type version struct {
	id       string
	size     int64
	isMarker bool
}

// deletedVersions returns all versions of the keys whose newest is a delete marker.
func (s *s3) deletedVersions(t try, prefix string) (map[string][]version, error) {
	all, deleted := map[string][]version{}, map[string][]version{}
	for info := range t.reader().ListObjectsIter(t.ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, WithVersions: true}) {
		if t.progress(); info.Err != nil {
			return nil, info.Err
		} else if info.VersionID == "" { // A request without an id would delete whatever is newest.
			continue
		}
		if all[info.Key] = append(all[info.Key], version{info.VersionID, info.Size, info.IsDeleteMarker}); info.IsLatest && info.IsDeleteMarker {
			deleted[info.Key] = nil
		}
	}
	for key := range deleted {
		deleted[key] = all[key]
	}
	return deleted, t.ctx.Err() // The library ends a cancelled listing quietly.
}

// erase removes a version. If the bucket refuses, it returns the end of the version's lock, or zero if no date accounts for that.
func (s *s3) erase(ctx context.Context, key, id string) (until time.Time, refused bool, _ error) {
	_, err := call(ctx, s.gateways, 0, proved(s, true, func(t try) (struct{}, error) {
		return struct{}{}, t.client.RemoveObject(t.ctx, s.bucket, key, minio.RemoveObjectOptions{VersionID: id})
	}))
	if code := errorCode(err); err == nil || code == minio.NoSuchKey || code == minio.NoSuchVersion {
		return until, false, nil
	} else if !isFinal(err) {
		return until, false, err
	}
	end, err := call(ctx, s.gateways, 0, proved(s, false, func(t try) (*time.Time, error) {
		_, end, err := t.client.GetObjectRetention(t.ctx, s.bucket, key, id)
		return end, err
	}))
	if err != nil && !isFinal(err) {
		return until, true, fmt.Errorf("read its lock: %w", err)
	} else if end != nil && time.Since(*end) < time.Hour { // The bucket's clock may be behind ours.
		until = *end
	}
	return until, true, nil
}
