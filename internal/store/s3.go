package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/harborlight/fairshare/internal/sys/strict"
)

const (
	// S3 takes at most 5 GiB in one request. Smaller objects go up whole, which
	// leaves no parts behind after a crash.
	maxRequestBytes = 4 << 30
	// A larger upload is repeated if it stalls, but never sent twice at once.
	maxHedgedBytes = 16 << 20
	listPage       = 1000
	openTimeout    = 2 * time.Second
)

// s3 keeps objects in a bucket, which any of several gateways serves.
type s3 struct {
	*aliases
	binding
	bucket, region string
	prefix         string // of all its keys: empty, or ending in a slash
	keys           *credentials.Credentials
	mayLackKeys    bool // its transport was given, and may need none
	unswappable    bool // every gateway proves by its certificate to be Amazon, where a bucket's name is unique
	gateways       *gateways
	reserve        bucketReserve
	proofs         *hedger
	partBytes      int64
	hasVersions    atomic.Bool // some answer has named one
	buffers        sync.Pool   // of *[copyBytes]byte
}

func newTransport() *http.Transport {
	return strict.Transport(&http.Transport{
		Proxy:               environmentsProxy(),
		DialContext:         (&net.Dialer{Timeout: stallAfter}).DialContext, // a dial outlives the try that began it
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	})
}

// OpenS3 is Open for a bucket, through a given transport. It fails for a wrong URL or wrong keys, but not because the store is down.
func OpenS3(ctx context.Context, u *url.URL, transport http.RoundTripper) (Store, error) {
	s, err := newS3(u, transport)
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", u.Redacted(), err)
	}
	s.mayLackKeys = true
	return s, CheckKeys(ctx, s)
}

// CheckKeys fails if a store that Locate has returned refuses this machine's keys, but not because it is down.
func CheckKeys(ctx context.Context, located Store) error {
	s, ok := located.(*s3)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(Hurried(ctx), openTimeout)
	defer cancel()
	// Any call shows whether the keys are right, but only a GET says why it failed. It must not be a listing: see CheckClaim.
	_, err := Read(ctx, s, noClaim)
	if code := errorCode(err); code == minio.InvalidAccessKeyID || code == minio.SignatureDoesNotMatch {
		return fmt.Errorf("store s3://%s: check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY: %w", s.bucket, err)
	} else if code == minio.AccessDenied && !s.mayLackKeys && !hasKeys(s.keys) {
		return fmt.Errorf("store s3://%s: it needs keys; %s", s.bucket, keysAdvice)
	}
	return nil
}

func newS3(u *url.URL, transport http.RoundTripper) (*s3, error) {
	if err := s3utils.CheckValidBucketName(u.Host); err != nil {
		return nil, err
	}
	if strings.HasSuffix(u.Host, "--x-s3") {
		return nil, errors.New("a directory bucket does not list its objects in order; use a general purpose bucket")
	}
	keys, err := keysFor(u)
	if err != nil {
		return nil, err
	}
	s := &s3{bucket: u.Host, keys: keys, partBytes: maxRequestBytes, unswappable: true, proofs: newHedger()}
	s.aliases, s.reserve.looks = newAliases(s, true), newHedger()
	if path := strings.Trim(u.Path, "/"); path != "" {
		if err := CheckName(path); err != nil {
			return nil, err
		}
		s.prefix = path + "/"
	}
	s.buffers.New = func() any { return new([copyBytes]byte) }
	endpoints, err := endpointsOf(u)
	if err != nil {
		return nil, err
	}
	if s.region, err = regionOf(endpoints); err != nil {
		return nil, err
	}
	s.region = cmp.Or(u.Query().Get("region"), s.region)
	var all []*gateway
	for _, e := range endpoints {
		s.unswappable = s.unswappable && e.Scheme == "https" && s3utils.IsAmazonEndpoint(*e)
		gw := new(gateway)
		guarded, direct := s.guardDials(gw, transport)
		for client, way := range map[**minio.Core]marked{&gw.client: {guarded, &gw.marks}, &gw.direct: {direct, &gw.marks}} {
			*client, err = minio.NewCore(e.Host, &minio.Options{
				Creds: keys, Secure: e.Scheme == "https", Region: s.region, Transport: way,
				MaxRetries: 1, // we repeat requests ourselves, elsewhere and on a budget
			})
			if err != nil {
				return nil, err
			}
		}
		all = append(all, gw)
	}
	s.gateways = newGateways(all)
	return s, nil
}

func endpointsOf(u *url.URL) (endpoints []*url.URL, _ error) {
	for _, endpoint := range u.Query()["endpoint"] {
		e, err := url.Parse(endpoint)
		if err != nil || e.Scheme != "http" && e.Scheme != "https" || strings.Trim(e.Path, "/") != "" {
			return nil, fmt.Errorf("endpoint %q: want http://HOST[:PORT] or https://HOST[:PORT]", endpoint)
		}
		endpoints = append(endpoints, e)
	}
	if len(endpoints) == 0 {
		return nil, errors.New("name at least one gateway: s3://BUCKET?endpoint=URL")
	}
	return endpoints, nil
}

// regionOf prefers the region in an endpoint of Amazon's to the environment's, since the library makes the host anew from the region.
func regionOf(endpoints []*url.URL) (string, error) {
	var named string
	for _, e := range endpoints {
		region := s3utils.GetRegionFromURL(*e)
		if named = cmp.Or(named, region); region != "" && region != named {
			return "", fmt.Errorf("the endpoints name two regions, %s and %s", named, region)
		}
	}
	return cmp.Or(named, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1"), nil
}

// uploadToNewBucket makes the bucket, as others may be doing at the same moment. Stores differ in
// what they tell the loser of that race, so the upload decides whether the bucket is there, and ours.
func (s *s3) uploadToNewBucket(t try, name string, source *fence, parts []part) error {
	err := t.client.MakeBucket(t.ctx, s.bucket, minio.MakeBucketOptions{Region: s.region})
	if response, _ := errors.AsType[minio.ErrorResponse](err); err != nil && response.StatusCode != http.StatusConflict {
		return err
	}
	if err = s.upload(t, name, source, parts); errorCode(err) == minio.NoSuchBucket {
		return errors.New("the bucket is still being made") // not final, so it is tried again
	}
	return err
}

// part is a range of an object, and its SHA-256. The store checks that and keeps it, and a bucket with Object Lock demands it.
type part struct {
	offset, size int64
	sum          []byte
}

const checksumHeader = "X-Amz-Checksum-Sha256"

func (p part) digest() string   { return hex.EncodeToString(p.sum) }
func (p part) checksum() string { return base64.StdEncoding.EncodeToString(p.sum) }

func (s *s3) put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if err := CheckName(name); err != nil {
		return err
	}
	parts, err := s.digest(ctx, data, size)
	if err != nil {
		return fmt.Errorf("put %s: %w", name, sourceError{err})
	}
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	source := &fence{data: data, abandon: abandon}
	defer source.close()
	_, err = call(ctx, s.gateways, size, proved(s, ctx.Value(listedKey{}) == nil, func(t try) (struct{}, error) {
		err := s.upload(t, name, source, parts)
		if errorCode(err) == minio.NoSuchBucket && s.owner.Load() == nil { // a new cluster is claiming it
			err = s.uploadToNewBucket(t, name, source, parts)
		}
		return struct{}{}, err
	}))
	if cause, ok := context.Cause(ctx).(sourceError); ok && err != nil {
		return fmt.Errorf("put %s: %w", name, cause)
	}
	return s3Error("put", name, err)
}

// digest divides an object into parts, most often one, and hashes each.
func (s *s3) digest(ctx context.Context, data io.ReaderAt, size int64) ([]part, error) {
	buffer := s.buffers.Get().(*[copyBytes]byte)
	defer s.buffers.Put(buffer)
	var parts []part
	for offset := int64(0); offset < size || offset == 0; offset += s.partBytes {
		p := part{offset: offset, size: min(s.partBytes, size-offset)}
		hash := sha256.New()
		if err := copyRange(ctx, hash, data, p.offset, p.size, buffer[:]); err != nil {
			return nil, err
		}
		p.sum = hash.Sum(nil)
		parts = append(parts, p)
	}
	return parts, nil
}

// upload is one try at a whole object. A try in parts shares nothing with
// another, so no part is ever sent twice to one upload.
func (s *s3) upload(t try, name string, data io.ReaderAt, parts []part) (err error) {
	body := func(p part) io.Reader { return progressReader{io.NewSectionReader(data, p.offset, p.size), t.progress} }
	// The option only stops the library from hashing a second time.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	if p := parts[0]; len(parts) == 1 {
		options.UserMetadata = map[string]string{checksumHeader: p.checksum()} // The library sends it as a header of that name.
		stored, err := t.client.PutObject(t.ctx, s.bucket, s.prefix+name, body(p), p.size, "", p.digest(), options)
		s.noteVersion(stored.VersionID)
		return err
	}
	id, err := t.client.NewMultipartUpload(t.ctx, s.bucket, s.prefix+name,
		minio.PutObjectOptions{UserMetadata: map[string]string{"x-amz-checksum-algorithm": "SHA256"}})
	if err != nil {
		return err
	}
	var done []minio.CompletePart
	for i, p := range parts {
		sent, err := t.client.PutObjectPart(t.ctx, s.bucket, s.prefix+name, id, i+1, body(p), p.size,
			minio.PutObjectPartOptions{Sha256Hex: p.digest(), DisableContentSha256: true, CustomHeader: http.Header{checksumHeader: {p.checksum()}}})
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(t.ctx), openTimeout)
			defer cancel()
			_ = t.client.AbortMultipartUpload(ctx, s.bucket, s.prefix+name, id) // or the bucket's lifecycle rule must
			return err
		}
		done = append(done, minio.CompletePart{PartNumber: i + 1, ETag: sent.ETag, ChecksumSHA256: p.checksum()})
	}
	_, err = t.client.CompleteMultipartUpload(t.ctx, s.bucket, s.prefix+name, id, done, options)
	return err
}

// fence keeps abandoned tries away from the caller's data once Put has returned.
type fence struct {
	mu      sync.RWMutex
	data    io.ReaderAt
	abandon context.CancelCauseFunc // the whole call
}

// sourceError is a failure of the caller's data, which is no gateway's fault and worth no further try.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

func (f *fence) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.data == nil {
		return 0, os.ErrClosed
	}
	n, err := f.data.ReadAt(p, offset)
	if n < len(p) {
		if err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
		f.abandon(sourceError{err})
	}
	return n, err
}

func (f *fence) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.data = nil
}

type progressReader struct {
	io.Reader
	progress func()
}

func (r progressReader) Read(p []byte) (int, error) {
	r.progress()
	return r.Reader.Read(p)
}

func (s *s3) listExact(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for after := after; ; {
			from := after // a try may outlive its call
			p, err := call(ctx, s.gateways, 0, proved(s, true, func(t try) (listed, error) { return s.nextPage(t, prefix, from) }))
			if saysAbsent(err) && s.owner.Load() == nil {
				return // nobody has made the bucket yet
			} else if err != nil {
				yield(Object{}, s3Error("list", prefix, err))
				return
			}
			for _, object := range p.objects {
				if !yield(object, nil) {
					return
				}
			}
			if after = p.next; after == "" {
				return
			}
		}
	}
}

// listed is one page of a listing. The next begins after a name, unless that is empty.
type listed struct {
	objects []Object
	next    string
}

func (s *s3) nextPage(t try, prefix, after string) (p listed, err error) {
	if t.ctx.Value(amongVersionsKey{}) != nil && s.hasVersions.Load() {
		if p, err = s.pageOfVersions(t, prefix, after); !hidesVersions(err) {
			return p, err
		}
	}
	objects, err := s.page(t, prefix, after, listPage)
	if len(objects) == listPage {
		return listed{objects, objects[listPage-1].Name}, err
	}
	return listed{objects: objects}, err
}

// page returns limit objects, or fewer if there are no more.
func (s *s3) page(t try, prefix, after string, limit int) ([]Object, error) {
	var objects []Object
	if after != "" {
		after = s.prefix + after
	}
	options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, StartAfter: after, MaxKeys: limit, Recursive: true}
	for info := range t.reader().ListObjectsIter(t.ctx, s.bucket, options) {
		if info.Err != nil {
			return nil, info.Err
		}
		if strings.HasSuffix(info.Key, "/") { // Tools that copy a bucket make such a key for each folder.
			continue
		}
		if objects = append(objects, Object{Name: strings.TrimPrefix(info.Key, s.prefix), Size: info.Size}); len(objects) == limit {
			break
		}
	}
	return objects, t.ctx.Err() // the library ends a cancelled listing quietly
}

func (s *s3) deleteExact(ctx context.Context, name string) error {
	if err := CheckName(name); err != nil {
		return err
	}
	_, err := call(ctx, s.gateways, 0, proved(s, !strings.HasPrefix(name, SweptPrefix), func(t try) (struct{}, error) {
		return struct{}{}, t.client.RemoveObject(t.ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	}))
	if saysAbsent(err) && errorCode(err) == minio.NoSuchKey { // Google's store says so, where Amazon's says that it is done.
		return nil
	}
	return s3Error("delete", name, err)
}

func errorCode(err error) string {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code
}

func isFull(response minio.ErrorResponse) bool {
	switch response.Code {
	case "QuotaExceeded", "InsufficientCapacity", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded":
		return true
	}
	return response.StatusCode == http.StatusInsufficientStorage
}

// isFinal reports whether err is the store's answer, which another try or
// another gateway would only repeat.
func isFinal(err error) bool {
	response, answered := errors.AsType[minio.ErrorResponse](err)
	switch {
	case !answered:
		return err == errShort
	case response.Code == "XAmzContentSHA256Mismatch", response.Code == "XAmzContentChecksumMismatch", response.Code == "BadDigest", response.Code == "RequestTimeout":
		return false // damaged or delayed on its way
	case response.StatusCode == http.StatusRequestTimeout, response.StatusCode == http.StatusTooManyRequests:
		return false
	}
	return response.StatusCode/100 == 4 || isFull(response)
}

// s3Error puts an error in the terms of this package.
func s3Error(op, name string, err error) error {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	switch {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey:
		err = ErrNotFound
	case isFull(response):
		err = fmt.Errorf("%w: %s", ErrFull, response.Code)
	case op == "get" && response.Code != "":
		err = asWithheld(name, err)
	case err == errShort:
		err = io.ErrUnexpectedEOF
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF):
		// A broken connection must not pass for a short object, which is damage.
		err = fmt.Errorf("connection lost: %v", err)
	}
	return fmt.Errorf("%s %s: %w", op, name, err)
}
