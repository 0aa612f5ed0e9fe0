// Package deploy tests the Compose file and the Helm chart without a container engine. It has their own tools render them, and
// runs each container's command as a process: as the image's user, with its variables and volumes, on a root that it cannot write to.
// All share a network that has only loopback, so each gets an address of its own in place of "any address".
package deploy

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/harborlight/fairshare/internal/sys/long"
)

const (
	secret  = "the-secret-of-a-cluster-in-a-test"
	contact = "https://archive.example/crawler"
	user    = 10001

	patience = 2 * time.Minute

	// programVariable names the program, in a test that has been started again in namespaces of its own.
	programVariable = "FAIRSHARE_TEST_CONTAINED"
)

func need(t *testing.T, tool string) {
	t.Helper()
	_, missing := exec.LookPath(tool)
	if _, noInstaller := exec.LookPath("micromamba"); missing != nil && (os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" || noInstaller != nil) {
		t.Skip("needs " + tool)
	}
}

func output(t *testing.T, env []string, command ...string) string {
	t.Helper()
	cmd, said := exec.Command(command[0], command[1:]...), new(bytes.Buffer)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), said
	printed, err := cmd.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", command, err, printed, said)
	}
	return string(printed)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A container is what a file says of one, and the process that stands for it.
type container struct {
	name, host string // The others reach it by its host, unless that is empty.
	args, env  []string
	volumes    []volume
	probe      []string // a command, in which 127.0.0.1 is the container

	address string
	process *exec.Cmd
}

type volume struct {
	name, path string
	readOnly   bool
}

// An engine runs containers.
type engine struct {
	*testing.T
	dir, program string
	all          []*container
	started      int
}

// newEngine returns nil after it has run the test again, in namespaces of its own.
func newEngine(t *testing.T, tool string) *engine {
	long.Only(t)
	need(t, tool)
	need(t, "chromium-headless-shell")
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	e := &engine{T: t, dir: t.TempDir(), program: os.Getenv(programVariable)}
	if e.program == "" {
		t.Parallel()
		program := os.Getenv("FAIRSHARE_TEST_BUILT")
		if program == "" {
			program = filepath.Join(e.dir, "fairshare")
			output(t, nil, "go", "build", "-o", program, "../cmd/fairshare")
		}
		output(t, []string{programVariable + "=" + program}, "unshare", "--net", "--mount", os.Args[0], "-test.run=^"+t.Name()+"$")
		return nil
	}
	output(t, nil, "ip", "link", "set", "lo", "up")
	check(t, os.Mkdir(filepath.Join(e.dir, "bin"), 0o755))
	output(t, nil, "install", e.program, filepath.Join(e.dir, "bin", "fairshare"))
	e.publishNames()
	output(t, nil, "mount", "--bind", filepath.Join(e.dir, "hosts"), "/etc/hosts")
	t.Cleanup(func() {
		for _, c := range e.all {
			if c.process != nil {
				_ = c.process.Process.Kill() // It may have ended.
				_ = c.process.Wait()
			}
			if log, _ := os.ReadFile(filepath.Join(e.dir, c.name+".log")); t.Failed() {
				t.Logf("%s %q:\n%s", c.name, c.args, log)
			}
		}
	})
	return e
}

func (e *engine) publishNames() {
	hosts := "127.0.0.1 localhost\n"
	for _, c := range e.all {
		if c.host != "" && c.process != nil {
			hosts += c.address + " " + c.host + "\n"
		}
	}
	// The file is mounted, so it cannot be replaced. Nor may it be emptied first: a worker that finds no coordinator in it exits.
	file, err := os.OpenFile(filepath.Join(e.dir, "hosts"), os.O_CREATE|os.O_WRONLY, 0o644)
	check(e.T, err)
	_, err = file.WriteString(hosts)
	check(e.T, cmp.Or(err, file.Truncate(int64(len(hosts))), file.Close()))
}

// start gives a container a new address, and its name only after it has started.
func (e *engine) start(c *container) {
	if !slices.Contains(e.all, c) {
		e.all = append(e.all, c)
	}
	e.started++
	c.address = fmt.Sprint("127.0.1.", e.started)
	script := fmt.Sprintf("mount --bind %q /usr/local/bin; mount -t tmpfs none /var/lib; ", filepath.Join(e.dir, "bin"))
	for _, v := range slices.Concat(c.volumes, []volume{{c.name + "-tmp", "/tmp", false}}) { // That comes last, since it may hide the others.
		source := filepath.Join(e.dir, "volumes", v.name)
		check(e.T, cmp.Or(os.MkdirAll(source, 0o700), os.Chown(source, user, user)))
		script += fmt.Sprintf("mkdir -p %[2]q; mount --bind -o %[3]s %[1]q %[2]q; ", source, v.path, map[bool]string{true: "ro", false: "rw"}[v.readOnly])
	}
	script += fmt.Sprintf(`mount -o remount,bind,ro /; cd /; exec setpriv --reuid %[1]d --regid %[1]d --clear-groups --bounding-set -all --no-new-privs fairshare "$@"`, user)
	args := []string{"--mount", "sh", "-ec", script, "sh"}
	for _, arg := range c.args {
		args = append(args, strings.Replace(arg, "listen=:", "listen="+c.address+":", 1))
	}
	log, err := os.OpenFile(filepath.Join(e.dir, c.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	check(e.T, err)
	defer log.Close()
	c.process = exec.Command("unshare", args...)
	c.process.Env = append([]string{"PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}, c.env...)
	c.process.Stdout, c.process.Stderr = log, log
	check(e.T, c.process.Start())
	e.publishNames()
}

func (e *engine) stop(c *container) {
	e.Helper()
	check(e.T, cmp.Or(c.process.Process.Signal(syscall.SIGTERM), c.process.Wait()))
	c.process = nil
	e.publishNames()
}

// curlSaysNo is the exit code of curl --fail for an answer with an error's status.
const curlSaysNo = 22

// await waits until the probes of some containers end with a code.
func (e *engine) await(code int, containers ...*container) {
	e.Helper()
	for _, c := range containers {
		args := slices.Clone(c.probe[1:])
		args[len(args)-1] = strings.Replace(args[len(args)-1], "127.0.0.1", c.address, 1)
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			probe := exec.Command(c.probe[0], args...)
			if _ = probe.Run(); probe.ProcessState.ExitCode() == code {
				break
			} else if time.Since(began) > patience {
				e.Fatalf("the probe of %s ends with %v, and never with %d", c.name, probe.ProcessState, code)
			}
		}
	}
}

// as runs a command as the operator, at a coordinator.
func (e *engine) as(coordinator *container, args ...string) string {
	e.Helper()
	return output(e.T, []string{"FAIRSHARE_TOKEN=" + secret, "FAIRSHARE_URL=http://" + coordinator.address + ":7700"}, append([]string{e.program}, args...)...)
}

// crawl saves a page whose link only a browser finds, and returns the crawl's id.
func (e *engine) crawl(coordinator *container) string {
	e.Helper()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.UserAgent(), contact) {
			e.Errorf("the User-Agent is %q", r.UserAgent())
		}
		w.Header().Set("Content-Type", "text/html")
		switch r.URL.Path {
		case "/":
			fmt.Fprint(w, `<body><script>document.body.append(Object.assign(document.createElement("a"), {href: ["/bu", "ilt"].join(""), textContent: "more"}))</script>`)
		case "/built":
			fmt.Fprint(w, "<title>Built</title><p>Only a script links here.")
		default:
			http.NotFound(w, r)
		}
	}))
	defer site.Close()
	for began := time.Now(); time.Since(began) < patience; { // A worker on a busy machine may not have heard of the renderer yet.
		var made struct{ ID string }
		check(e.T, yaml.Unmarshal([]byte(e.as(coordinator, "crawl", site.URL+"/", "--render", "all", "--json", "-o", filepath.Join(e.TempDir(), "a.warc.gz"))), &made))
		if e.hasBuiltPage(coordinator, made.ID) {
			return made.ID
		}
	}
	e.Fatal("no crawl has saved the page that a script links to")
	return ""
}

func (e *engine) hasBuiltPage(coordinator *container, id string) bool {
	e.Helper()
	file := filepath.Join(e.TempDir(), "a.warc.gz")
	e.as(coordinator, "download", id, "-o", file)
	return strings.Contains(output(e.T, nil, "zcat", file), "Only a script links here")
}

func (e *engine) wantArchive(coordinator *container, id string) {
	e.Helper()
	if !e.hasBuiltPage(coordinator, id) {
		e.Error("the archive has lost a page")
	}
}

func (e *engine) workerToken() string {
	return strings.TrimSpace(output(e.T, []string{"FAIRSHARE_TOKEN=" + secret}, e.program, "token", "worker"))
}

func (e *engine) wantNoSecret(containers ...*container) {
	for _, c := range containers {
		if strings.Contains(fmt.Sprint(c.args, c.env), secret) {
			e.Errorf("%s has the cluster's secret", c.name)
		}
	}
}

func TestTheComposeFileMakesAClusterThatOutlastsARestart(t *testing.T) {
	e := newEngine(t, "docker-compose")
	if e == nil {
		return
	}
	var rendered struct {
		Services map[string]struct {
			Command     []string
			Environment map[string]string
			Healthcheck struct{ Test []string }
			Volumes     []struct {
				Source, Target string
				ReadOnly       bool `yaml:"read_only"`
			}
		}
	}
	variables := []string{"SECRET=" + secret, "WORKER_TOKEN=" + e.workerToken(), "CONTACT=" + contact}
	check(t, yaml.Unmarshal([]byte(output(t, variables, "docker-compose", "-f", "container/compose.yaml", "config")), &rendered))
	dockerfile, err := os.ReadFile("container/Dockerfile")
	check(t, err)
	services := map[string]*container{}
	for name, s := range rendered.Services {
		c := &container{name: name, host: name, args: s.Command, probe: s.Healthcheck.Test[1:]}
		for variable, value := range s.Environment {
			c.env = append(c.env, variable+"="+value)
		}
		for _, v := range s.Volumes {
			if c.volumes = append(c.volumes, volume{v.Source, v.Target, v.ReadOnly}); !regexp.MustCompile(`install -d -o 10001 .* ` + v.Target + `\s`).Match(dockerfile) {
				t.Errorf("the image does not give %s to its user", v.Target)
			}
		}
		services[name] = c
	}
	coordinator, worker, renderer := services["coordinator"], services["worker"], services["renderer"]
	worker.args = append(worker.args, "--allow-net=127.0.0.1/32") // for the site
	e.wantNoSecret(worker, renderer)
	up := func() {
		e.start(coordinator)
		e.await(0, coordinator)
		e.start(worker)
		e.start(renderer)
		e.await(0, worker, renderer)
	}
	up()
	id := e.crawl(coordinator)
	e.stop(coordinator)
	e.await(curlSaysNo, worker, renderer)
	e.stop(worker)
	e.stop(renderer)
	up()
	e.wantArchive(coordinator, id)
}

func helm(settings ...string) []string {
	command := []string{"helm", "template", "archive", "helm/fairshare", "--namespace", "crawls", "--set", "image=fairshare:test,secretName=tokens,contact=" + contact}
	return append(command, "--set", strings.Join(settings, ","))
}

// A workload is a StatefulSet or a Deployment.
type workload struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		Template    struct {
			Spec struct {
				Containers []struct {
					Name string
					Args []string
					Env  []struct {
						Name string
						From struct {
							Field struct {
								FieldPath string `yaml:"fieldPath"`
							} `yaml:"fieldRef"`
							Secret struct{ Key string } `yaml:"secretKeyRef"`
						} `yaml:"valueFrom"`
					}
					Ports []struct {
						Port int `yaml:"containerPort"`
					}
					Readiness struct {
						Get struct{ Path string } `yaml:"httpGet"`
					} `yaml:"readinessProbe"`
					Mounts []struct {
						Name     string
						Path     string `yaml:"mountPath"`
						ReadOnly bool   `yaml:"readOnly"`
					} `yaml:"volumeMounts"`
				}
			}
		}
	}
}

// pod returns the container of one of a workload's pods.
func (w workload) pod(number int, workerToken string) *container {
	spec := w.Spec.Template.Spec.Containers[0]
	c := &container{name: fmt.Sprint(w.Metadata.Name, "-", number), args: slices.Clone(spec.Args)}
	c.probe = []string{"curl", "--fail", "--silent", "--noproxy", "*", fmt.Sprint("http://127.0.0.1:", spec.Ports[0].Port, spec.Readiness.Get.Path)}
	if w.Kind == "StatefulSet" {
		c.host = c.name + "." + w.Spec.ServiceName + ".crawls.svc"
	}
	values := map[string]string{"metadata.name": c.name, "spec.nodeName": fmt.Sprint("node", number), "secret": secret, "worker-token": workerToken}
	for _, variable := range spec.Env {
		value := values[cmp.Or(variable.From.Field.FieldPath, variable.From.Secret.Key)]
		c.env = append(c.env, variable.Name+"="+value)
		for i := range c.args {
			c.args[i] = strings.ReplaceAll(c.args[i], "$("+variable.Name+")", value)
		}
	}
	for _, mount := range spec.Mounts {
		switch mount.Name {
		case "tmp": // Every container gets one.
		case "store":
			c.volumes = append(c.volumes, volume{mount.Name, mount.Path, mount.ReadOnly})
		default:
			c.volumes = append(c.volumes, volume{c.name + "-" + mount.Name, mount.Path, mount.ReadOnly})
		}
	}
	return c
}

func TestTheChartMakesAClusterWhoseCoordinatorsMayMove(t *testing.T) {
	e := newEngine(t, "helm")
	if e == nil {
		return
	}
	manifests := output(t, nil, helm("store=file:///var/lib/fairshare/store", "storeClaim=archives", "coordinator.publicURL=https://archive.example",
		"worker.replicas=2", "worker.args={--allow-net=127.0.0.1/32}")...)
	pods, token := map[string][]*container{}, e.workerToken()
	for manifest := range strings.SplitSeq(manifests, "\n---\n") {
		var w workload
		check(t, yaml.Unmarshal([]byte(manifest), &w))
		for i := range w.Spec.Replicas {
			role := w.Spec.Template.Spec.Containers[0].Name
			pods[role] = append(pods[role], w.pod(i, token))
		}
	}
	coordinators, others := pods["coordinator"], slices.Concat(pods["worker"], pods["renderer"])
	if e.wantNoSecret(others...); len(coordinators) != 3 || len(others) != 3 {
		t.Fatalf("the pods are %v", pods)
	}
	e.start(coordinators[0])
	for _, c := range others {
		e.start(c)
	}
	e.await(curlSaysNo, append(others, coordinators[0])...) // They answer, so none would be restarted while it waits.
	e.start(coordinators[1])
	e.start(coordinators[2])
	e.await(0, slices.Concat(coordinators, others)...)
	first := e.crawl(coordinators[0])

	e.stop(coordinators[2])
	e.start(coordinators[2])
	e.await(0, slices.Concat(coordinators, others)...)
	e.wantArchive(coordinators[2], first)
}

func TestTheChartRefusesValuesThatWouldLoseArchives(t *testing.T) {
	need(t, "helm")
	output(t, nil, helm("store=s3://bucket")...)
	for settings, reason := range map[string]string{
		"store=":                                   "set store",
		"store=file:///var/lib/fairshare/store":    "would end with its pod",
		"store=file:///tmp,storeClaim=archives":    "would end with its pod",
		"store=s3://bucket,coordinator.replicas=2": "1, 3 or 5",
	} {
		command := helm(settings)
		if said, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(said), reason) {
			t.Errorf("%s: %v: %.300s", settings, err, said)
		}
	}
}

func TestTheImagesBuildCopiesAllOfTheProgramsSources(t *testing.T) {
	dockerfile, err := os.ReadFile("container/Dockerfile")
	check(t, err)
	sent, err := os.ReadFile("container/Dockerfile.dockerignore")
	check(t, err)
	const module = "github.com/harborlight/fairshare/"
	folders := map[string]bool{}
	for pkg := range strings.FieldsSeq(output(t, nil, "go", "list", "-deps", "../cmd/fairshare")) {
		if path, isOurs := strings.CutPrefix(pkg, module); isOurs {
			folders[strings.Split(path, "/")[0]] = true
		}
	}
	if !folders["internal"] {
		t.Fatalf("the program's sources are in %v", folders)
	}
	for folder := range folders {
		if !bytes.Contains(dockerfile, fmt.Appendf(nil, "\nCOPY %[1]s %[1]s\n", folder)) || !bytes.Contains(sent, []byte("\n!"+folder+"\n")) {
			t.Errorf("the build lacks %s", folder)
		}
	}
}
