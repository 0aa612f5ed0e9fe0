package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	s3keys "github.com/minio/minio-go/v7/pkg/credentials"
)

// TestContractOfFixity harms all sealed objects while they are being read. With FAIRSHARE_TEST_TROUBLE=1
// it does so in more ways, in buckets too, and to what earlier releases have sealed.
func TestContractOfFixity(t *testing.T) {
	t.Parallel()
	binary := program(t)
	clauses := map[string]func(shell){"folders": func(s shell) { allIsRestored(s, binary, s.folderPlace(), s.folderPlace()) }}
	if os.Getenv("FAIRSHARE_TEST_TROUBLE") != "" {
		clauses["buckets"] = func(s shell) { allIsRestored(s, binary, s.bucketPlace(), s.bucketPlace()) }
		for _, old := range earlierReleases() {
			clauses["from "+filepath.Base(old)] = func(s shell) { allIsRestored(s, old, s.folderPlace(), s.folderPlace()) }
		}
	}
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, clauses)
}

// A place is a store as its operator sees it.
type place struct {
	url   string
	names func() []string // under warc/
	read  func(name string) []byte
	write func(name string, data []byte) error // nil deletes
}

func (s shell) folderPlace() place {
	dir := s.TempDir()
	return place{
		url: "file://" + dir,
		names: func() (names []string) {
			for _, path := range objects(dir, "warc") {
				names = append(names, path[len(dir)+1:])
			}
			return names
		},
		read: func(name string) []byte { data, _ := os.ReadFile(filepath.Join(dir, name)); return data },
		write: func(name string, data []byte) error {
			if data == nil {
				return os.Remove(filepath.Join(dir, name))
			}
			return os.WriteFile(filepath.Join(dir, name), data, 0o600)
		},
	}
}

func (s shell) bucketPlace() place {
	u, err := url.Parse(os.Getenv("FAIRSHARE_TEST_S3"))
	need(s.T, err == nil && u.Host != "", "a store, at FAIRSHARE_TEST_S3")
	u.Host, u.Path = u.Host+"-"+strings.ToLower(rand.Text()), ""
	client, err := minio.New(strings.TrimPrefix(u.Query().Get("endpoint"), "http://"), &minio.Options{Creds: s3keys.NewEnvAWS()})
	noError(s.T, err)
	return place{
		url: u.String(),
		names: func() (names []string) {
			for o := range client.ListObjectsIter(s.Context(), u.Host, minio.ListObjectsOptions{Prefix: "warc/", Recursive: true}) {
				names = append(names, o.Key)
			}
			return names
		},
		read: func(name string) (data []byte) {
			if body, err := client.GetObject(s.Context(), u.Host, name, minio.GetObjectOptions{}); err == nil {
				defer body.Close()
				data, _ = io.ReadAll(body)
			}
			return data
		},
		write: func(name string, data []byte) error {
			if data == nil {
				return client.RemoveObject(s.Context(), u.Host, name, minio.RemoveObjectOptions{})
			}
			_, err := client.PutObject(s.Context(), u.Host, name, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{})
			return err
		},
	}
}

// sealed leaves out the notes that readers leave, and make again.
func (p place) sealed() map[string][]byte {
	all, note := map[string][]byte{}, regexp.MustCompile(`\.(checksums|digests|root|index-\w+\.\d+)$|/damaged$`)
	for _, name := range slices.DeleteFunc(p.names(), note.MatchString) {
		all[name] = p.read(name)
	}
	return all
}

func (p place) has(want map[string][]byte) bool {
	for name, data := range want {
		// Nothing says where an extent ends, or a volume without an index, so further bytes may stay there.
		if got := p.read(name); !bytes.HasPrefix(got, data) || len(got) > len(data) && !strings.Contains(name, "/extent-") && !strings.Contains(name, "/volume-") {
			return false
		}
	}
	return true
}

// arrives returns what a GET brings before it ends or breaks, unless it is refused for now.
func (u user) arrives(address, byteRange string) []byte {
	request, _ := http.NewRequestWithContext(u.Context(), "GET", address, nil)
	request.Header.Set("Authorization", "Bearer "+u.token)
	if byteRange != "" {
		request.Header.Set("Range", "bytes="+byteRange)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if data, _ := io.ReadAll(response.Body); response.StatusCode < 500 && response.StatusCode != 429 {
		return data
	}
	return nil
}

// sealedInEveryWay makes a crawl of several files, with a page that stays where it was first stored.
func (s shell) sealedInEveryWay(u user, host string, fields ...string) string {
	site := routes{"/": linksTo("/large " + numbered("/%d", 8)), "/large": noise(5 << 20)}
	for i := range int64(9) { // A single record has only gzip's checksum, which another of the same length at its place would pass.
		site[fmt.Sprint("/", i)] = noise(20000 + 100*i + 1000*int64(len(host)))
	}
	j := u.submit(s.web.site(host, site), append(fields, `"politeness": {"delay_ms": 200}`)...)
	j.until("finished")
	eventually(s.T, "all is sealed", func() bool { return len(j.sealed()) == 10 })
	return j.id
}

func allIsRestored(s shell, earlier string, store, replica place) {
	flags := []string{"--workers", "1", "--seal-size", "50KB", "--keep-ended", "1s", "--store", store.url}
	u := deploy(s.T, earlier, s.dir, s.web, flags...).operator(s.T)
	restart := func(more ...string) {
		u.stop(syscall.SIGTERM)
		u = s.up(slices.Concat(flags, []string{"--replica", replica.url}, more)...)
	}
	ids := []string{s.sealedInEveryWay(u, "before.test")}
	restart()
	collection := u.call(201, "POST", "/v1/collections", `{"name": "all", "access": "public"}`).text("public_url")[len(u.Public[0]):]
	ids = append(ids, s.sealedInEveryWay(u, "after.test", `"collection": "all"`))
	run := func(args ...string) ([]byte, error) {
		command := exec.Command(s.binary, append(args, "--cluster", s.dir)...)
		command.Env = environment()
		return command.CombinedOutput()
	}
	brought := filepath.Join(s.TempDir(), "brought.warc.gz")
	noError(s.T, os.WriteFile(brought, u.poll("/v1/crawls/"+ids[0]+"/warc").body, 0o600))
	if said, err := run("import", brought, "--collection", "all"); err != nil {
		s.Fatalf("import: %v: %s", err, said)
	}
	ids = append(ids, u.poll("/v1/crawls").text("crawls.0.id"))
	eventually(s.T, "all crawls have left the ledger, and so are final", func() bool {
		return bytes.Contains(u.poll("/metrics").body, []byte(`fairshare_crawls{state="finished"} 0`))
	})
	var sound map[string][]byte
	eventually(s.T, "the replica has all", func() bool { sound = store.sealed(); return replica.has(sound) })

	type way struct{ path, byteRange string }
	ways := []way{{collection + "/2999id_/http://after.test/large", ""}, {collection + "/2999id_/http://after.test/3", ""}, {collection + "/cdx?url=after.test/*", ""}}
	get := func(w way) []byte {
		if strings.HasPrefix(w.path, collection) {
			return u.arrives(u.Public[0]+w.path, w.byteRange)
		}
		return u.arrives(u.API[0]+w.path, w.byteRange)
	}
	eventually(s.T, "the collection has its crawl", func() bool { return len(get(ways[0])) == 5<<20 })
	for _, id := range ids {
		for _, w := range []way{{"/warc", ""}, {"/warc", "9000-99999"}, {"/wacz", ""}, {"/wacz", "-90000"}, {"/cdxj", ""}, {"/text", ""}} {
			ways = append(ways, way{"/v1/crawls/" + id + w.path, w.byteRange})
		}
	}
	files := u.poll("/wasapi/v1/webdata")
	for i := range files.number("files.#") {
		ways = append(ways, way{files.text(fmt.Sprintf("files.%d.locations.0", i))[len(u.API[0]):], ""})
	}
	right := map[way][]byte{}
	for _, w := range ways {
		eventually(s.T, w.path+" is served", func() bool { right[w] = get(w); return len(right[w]) > 0 && bytes.Equal(right[w], get(w)) })
	}

	all, names := harms(), slices.Sorted(maps.Keys(sound))
	all["one bit"] = func(object, _ []byte) []byte { object[len(object)*2/3] ^= 1; return object }
	all["longer"] = func(object, _ []byte) []byte { return append(object, 0) }
	if os.Getenv("FAIRSHARE_TEST_TROUBLE") == "" {
		all = map[string]harm{"one bit": all["one bit"], "gone": all["gone"]}
	}
	damage := func(p place, h harm) {
		for i, name := range names {
			noError(s.T, p.write(name, h(bytes.Clone(sound[name]), sound[names[(i+3)%len(names)]])))
		}
	}
	verified := func() bool {
		for _, id := range ids {
			if _, err := run("verify", id); err != nil {
				return false
			}
		}
		return store.has(sound) && replica.has(sound)
	}
	for name, h := range all {
		damage(store, h)
		var readers sync.WaitGroup
		for _, w := range ways {
			readers.Go(func() {
				if got := get(w); !bytes.HasPrefix(right[w], got) {
					s.Errorf("%s: %v gave %d bytes, some of them wrong: %.200q", name, w, len(got), got)
				}
			})
		}
		readers.Wait()
		eventually(s.T, name+": the store is restored", verified)
	}
	for _, w := range ways {
		eventually(s.T, w.path+" is as it was", func() bool { return bytes.Equal(get(w), right[w]) })
	}
	s.Logf("%d objects, %d harms, %d ways out", len(names), len(all), len(ways))

	restart("--fixity-period", "2s")
	for _, p := range []place{store, replica} {
		for _, name := range []string{"one bit", "gone"} {
			damage(p, all[name])
			eventually(s.T, name+": the patrol has mended "+p.url, func() bool { return store.has(sound) && replica.has(sound) })
		}
	}
	for _, id := range ids {
		eventually(s.T, "the crawl is said to be checked and sound", func() bool {
			c := u.poll("/v1/crawls/" + id)
			return c.at("fixity.checked_at") != nil && !bytes.Contains(c.body, []byte(`"code":"damaged"`))
		})
		eventually(s.T, "it is deleted", func() bool { return ask(u.API[0], u.token, "DELETE", "/v1/crawls/"+id, "").status == 404 })
	}
	eventually(s.T, "both stores are freed", func() bool { return len(store.sealed())+len(replica.names()) == 0 })
}
