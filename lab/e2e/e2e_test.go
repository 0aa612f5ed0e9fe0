package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"io"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nlnwa/gowarc/v3"

	"github.com/harborlight/fairshare/lab"
	"github.com/harborlight/fairshare/lab/audit"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/sites"
	"github.com/harborlight/fairshare/lab/web"
)

func need(t *testing.T, present bool, what string) {
	t.Helper()
	if !present && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "1" {
		t.Fatal("needs " + what)
	} else if !present {
		t.Skip("needs " + what)
	}
}

// long leaves a test to CI, so that `go test ./...` takes a few minutes even on two cores.
func long(t *testing.T) {
	t.Helper()
	if os.Getenv("FAIRSHARE_TEST_LONG") == "" || testing.Short() {
		t.Skip("set FAIRSHARE_TEST_LONG=1")
	}
}

// run fails the test unless the audit passes. It returns the report and the folder of results.
func run(t *testing.T, o lab.Options, workload string, overrides ...string) (*audit.Report, string) {
	t.Helper()
	if o.Binary == "" {
		o.Binary = program(t)
	}
	var err error
	if o.Workload, err = lab.Workload(workload, overrides...); err != nil {
		t.Fatal(err)
	}
	if o.Dir, err = os.MkdirTemp("", "e2e-"+workload+"-"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the record and the logs are in", o.Dir)
		} else {
			os.RemoveAll(o.Dir)
		}
	})
	o.OnEvent = func(at time.Duration, what string) { t.Logf("%5.1fs %s", at.Seconds(), what) }
	report, err := lab.Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	if t.Logf("\n%v", report); !report.Passed() {
		t.FailNow()
	}
	return report, o.Dir
}

func TestEveryKindOfCrawlKeepsThePromises(t *testing.T) {
	report, dir := run(t, lab.Options{Binary: quickProgram(t)}, "smoke")
	saved, err := record.Load(filepath.Join(dir, lab.RecordFile))
	if err != nil {
		t.Fatal(err)
	}
	if again := audit.Judge(saved); again.String() != report.String() {
		t.Errorf("the saved record is judged differently:\n%v", again)
	}
}

func TestNothingIsLostOrDoubledWhileNodesFail(t *testing.T) {
	t.Run("in a folder", func(t *testing.T) {
		t.Parallel()
		run(t, lab.Options{}, "faults")
	})
	t.Run("on S3", func(t *testing.T) {
		t.Parallel()
		store, err := url.Parse(os.Getenv("FAIRSHARE_TEST_S3"))
		need(t, err == nil && store.Host != "", `an S3 store: eval "$(scripts/ceph.sh start)"`)
		store.Host += "-" + strings.ToLower(rand.Text()) // a bucket holds one cluster
		run(t, lab.Options{Store: store.String()}, "faults")
	})
	t.Run("draining workers refetch nothing", func(t *testing.T) {
		t.Parallel()
		long(t)
		run(t, lab.Options{}, "drain")
	})
}

func TestNoRenderIsLostWhileNodesFailAndPagesAttackTheBrowser(t *testing.T) {
	long(t)
	need(t, sites.Chromium() != "", "Chromium")
	t.Parallel()
	run(t, lab.Options{}, "rendering")
}

func TestRealSiteIsArchivedAsWgetSeesIt(t *testing.T) {
	const docs = "/usr/share/doc/python3.11/html"
	_, noDocs := os.Stat(docs)
	_, noWget := exec.LookPath("wget")
	need(t, noDocs == nil && noWget == nil, "python3.11-doc and wget")
	_, dir := run(t, lab.Options{KeepWARCs: true}, "real-html", "folder="+docs, "groups.docs.count=1", "cluster.workers=2", "settle=0s")
	warc := filepath.Join(dir, lab.WARCDir, "docs-0.warc.gz")

	archived, mirrored := payloads(t, warc), mirror(t, docs)
	if len(mirrored) < 500 {
		t.Fatalf("wget found only %d files", len(mirrored))
	}
	for name, want := range mirrored {
		if got := archived[name]; len(got) != 1 || got[0] != want {
			t.Errorf("%s has %d records, or not wget's bytes", name, len(got))
		}
	}
	t.Logf("wget saved %d files, and the archive has %d URLs", len(mirrored), len(archived))

	t.Run("jwarc", func(t *testing.T) {
		jar := os.Getenv("FAIRSHARE_JWARC")
		need(t, jar != "", "FAIRSHARE_JWARC=$(scripts/jwarc.sh)")
		if output, err := exec.Command("java", "-jar", jar, "validate", warc).CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
	})
}

type digest = [sha256.Size]byte

// mirror returns what wget saves of a folder, by path and query.
func mirror(t *testing.T, folder string) map[string]digest {
	server, err := web.Listen("127.0.0.1:0", os.DirFS(folder))
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	dir := t.TempDir()
	wget := exec.Command("wget", "--quiet", "--no-proxy", "-r", "-l", "inf", "-p", "-nH", "-P", dir,
		"--header", "Host: "+web.Site{Name: "wget", Kind: web.Folder}.Domain(), "http://"+server.Address()+"/")
	const someWereMissing = 8
	if output, err := wget.CombinedOutput(); err != nil && wget.ProcessState.ExitCode() != someWereMissing {
		t.Fatalf("wget: %v\n%s", err, output)
	}
	files := map[string]digest{}
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, name))
		files["/"+name] = sha256.Sum256(data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// payloads reads an archive with gowarc, which checks every record's form and digests on the way.
func payloads(t *testing.T, path string) map[string][]digest {
	reader, err := gowarc.NewWarcFileReader(path, 0, gowarc.WithStrictValidation())
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	found := map[string][]digest{}
	for r, err := range reader.Records() {
		if err != nil {
			t.Fatal(err)
		}
		if block, ok := r.WarcRecord.Block().(gowarc.HttpResponseBlock); ok {
			target, _ := url.Parse(r.WarcRecord.WarcHeader().Get(gowarc.WarcTargetURI))
			name, _ := url.PathUnescape(target.RequestURI())
			payload, err := block.PayloadBytes()
			if err != nil {
				t.Fatal(err)
			}
			data, err := io.ReadAll(payload)
			if err != nil {
				t.Fatal(err)
			}
			found[name] = append(found[name], sha256.Sum256(data))
		}
		r.Close()
	}
	return found
}
