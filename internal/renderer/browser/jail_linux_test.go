package browser

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/fetch"
	"github.com/chromedp/cdproto/page"
	"golang.org/x/sys/unix"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// wrapped returns a program that runs the browser with more flags, after some commands.
func wrapped(t *testing.T, commands, flags string) string {
	program := start(t, Config{}).config.Program
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\n%s\nexec %s %s \"$@\"\n", commands, program, flags)
	if err := errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.WriteFile(dir+"/browser", []byte(script), 0o755)); err != nil {
		t.Fatal(err)
	}
	return dir + "/browser"
}

// again returns a command that runs this test in another process, where inChild is true.
func again(t *testing.T) *exec.Cmd {
	start(t, Config{}).Close()
	child := exec.Command("/proc/self/exe", "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "FAIRSHARE_TEST_CHILD=1", "FAIRSHARE_REQUIRE_TOOLS=1")
	return child
}

func inChild() bool { return os.Getenv("FAIRSHARE_TEST_CHILD") != "" }

// Each way out aims at a port of its own on loopback.
var escapes = map[string]struct {
	network string
	port    int
	script  string
}{
	"DNS":                 {"udp", 53, `add('<link rel=dns-prefetch href=//dns.canary.test>'); new WebSocket('ws://socket.canary.test/')`},
	"fetch":               {"tcp", 3001, `fetch('http://HOST/', {mode: 'no-cors'})`},
	"prefetch":            {"tcp", 3002, `add('<link rel=prefetch href=//HOST/>')`},
	"speculation":         {"tcp", 3003, `document.body.append(Object.assign(document.createElement('script'), {type: 'speculationrules', text: '{"prefetch": [{"urls": ["http://HOST/"]}]}'}))`},
	"WebSocket":           {"tcp", 3004, `new WebSocket('ws://HOST/')`},
	"a worker's socket":   {"tcp", 3005, `new Worker(URL.createObjectURL(new Blob(['new WebSocket("ws://HOST/")'])))`},
	"WebRTC through STUN": {"udp", 3006, `call({urls: 'stun:HOST'})`},
	"WebRTC through TURN": {"tcp", 3007, `call({urls: 'turn:HOST?transport=tcp', username: 'u', credential: 'c'})`},
}

// The test has a network of its own, with only loopback, so that it can be the resolver and its control can reach nobody.
// It is an ordinary user there, whereas the other tests may be root.
func TestHostilePagesReachNothing(t *testing.T) {
	t.Parallel()
	if !inChild() {
		child := again(t)
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{ContainerID: 1000, HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{ContainerID: 1000, HostID: os.Getegid(), Size: 1}},
			AmbientCaps: []uintptr{unix.CAP_NET_ADMIN, unix.CAP_NET_BIND_SERVICE},
		}
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	socket, _ := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	loopback, _ := unix.NewIfreq("lo")
	loopback.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback); err != nil {
		t.Fatal(err)
	}
	var reached sync.Map
	script := `const calls = [], call = server => { const c = new RTCPeerConnection({iceServers: [server]}); calls.push(c); c.createDataChannel('d'); c.setLocalDescription() };`
	for name, e := range escapes {
		address := fmt.Sprint("127.0.0.1:", e.port)
		script += strings.ReplaceAll(e.script, "HOST", address) + ";\n"
		listen(t, e.network, address, func() { reached.Store(name, true) })
	}
	// The page is on loopback too, and WebRTC may use that, so that Chromium's own rules hold nothing back.
	const url = "http://127.0.0.1:3000/"
	s := scripted(script + "goal()")
	s.live[url], s.saved[url] = s.live[home], true
	program := wrapped(t, "", "--allow-loopback-in-peer-connection --disable-web-security --ip-address-space-overrides=127.0.0.1:0=public")

	// run leaves the page open until enough says so. Past its own response, nothing intercepts its requests.
	run := func(namespaces uintptr, enough func() bool) {
		b := &Browser{config: start(t, Config{Program: program}).config}
		b.config.CPU, b.config.Time = time.Hour, time.Hour
		var err error
		if b.jail, err = startJail(namespaces, b.config, flags); err != nil {
			t.Fatal(err)
		}
		defer b.Close()
		b.tools = newDevTools(b.jail.fromBrowser, b.jail.toBrowser)
		tab := newTab(t.Context(), b, Page{}, s)
		do(tab, "", fetch.Enable, fetch.EnableParams{Patterns: []*fetch.RequestPattern{{URLPattern: url + "*"}}})
		tab.open()
		do(tab, tab.session, page.Navigate, page.NavigateParams{URL: url})
		for tab.ctx.Err() == nil && (tab.requests.result().Missed == nil || !enough()) {
			time.Sleep(poll)
		}
		if err := b.jail.verify(); (err == nil) != (namespaces&unix.CLONE_NEWNET != 0) {
			t.Errorf("the check of the jail says %v", err)
		}
		if err := tab.close(); err != nil {
			t.Fatal(err)
		}
	}
	missing := func() (names []string) {
		for name := range escapes {
			if _, ok := reached.Load(name); !ok {
				names = append(names, name)
			}
		}
		return names
	}

	began := time.Now()
	run(allNamespaces&^unix.CLONE_NEWNET, func() bool { return missing() == nil || time.Since(began) > 10*time.Second })
	if names := missing(); names != nil {
		t.Errorf("even with a network, nothing arrived by %q", names)
	}
	took := time.Since(began)
	reached.Clear()
	began = time.Now()
	run(allNamespaces, func() bool { return time.Since(began) > 2*took })
	for name := range reached.Range {
		t.Errorf("the page got out by %s", name)
	}
}

func listen(t *testing.T, network, address string, arrived func()) {
	var receive func() error
	if network == "udp" {
		conn, err := net.ListenPacket(network, address)
		if err != nil {
			t.Fatal(err)
		}
		receive = func() error { _, _, err := conn.ReadFrom(make([]byte, 1)); return err }
	} else {
		listener, err := net.Listen(network, address)
		if err != nil {
			t.Fatal(err)
		}
		receive = func() error { _, err := listener.Accept(); return err }
	}
	go func() {
		for receive() == nil {
			arrived()
		}
	}()
}

func TestABrowserWithoutItsSandboxIsRefused(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	for flag, want := range map[string]string{"--no-sandbox": "sandbox is off", "--disable-seccomp-filter-sandbox": "sandbox is off", "; #": "no such library"} {
		commands := ""
		if flag == "; #" {
			commands = "echo no such library >&2; exit 1"
		}
		if _, err := Start(t.Context(), Config{Program: wrapped(t, commands, flag)}); !errors.Is(err, ErrBroken) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", flag, err, want)
		}
	}
}

// A jail's first process shares the machine's root for its first moments. This one stays there.
func TestAJailThatIsSlowToStartIsNotChargedForTheWholeMachine(t *testing.T) {
	t.Parallel()
	j := &jail{first: exec.Command("cat")}
	input, err := j.first.StdinPipe()
	if err == nil {
		err = j.first.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer j.first.Wait()
	defer input.Close()
	if used := j.usage(); used != (usage{}) {
		t.Errorf("it is charged %v of CPU and %d MiB", used.cpu, used.memoryBytes>>20)
	}
}

func TestOneFailedStartDoesNotMeanThatTheMachineCannotRender(t *testing.T) {
	t.Parallel()
	startAfterMishap(t, "exit 1")
}

// Chromium neither answers nor ends if its zygote dies at the wrong moment.
func TestAStartThatHangsIsNotTheLast(t *testing.T) {
	long.AndWithRace(t)
	if testing.Short() {
		t.Skip("waits until the first start is given up")
	}
	t.Parallel()
	startAfterMishap(t, "exec cat <&3 >/dev/null")
}

// startAfterMishap starts a browser that runs a command in its own place the first time.
func startAfterMishap(t *testing.T, command string) {
	// The jail can write nothing, so each start takes a line from a pipe. It fails if that says so.
	program := wrapped(t, `read -r fate <"$(dirname "$0")/fates"; [ "$fate" = fail ] && `+command, "")
	path := filepath.Join(filepath.Dir(program), "fates")
	if err := errors.Join(unix.Mkfifo(path, 0o644), os.Chmod(path, 0o644)); err != nil {
		t.Fatal(err)
	}
	fates, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer fates.Close()
	if _, err := fates.WriteString("fail\nstart\nstart\n"); err != nil {
		t.Fatal(err)
	}
	b, err := Start(t.Context(), Config{Program: program})
	if err != nil {
		t.Fatal(err)
	}
	b.Close()
}

func TestTheBrowserSeesNoSecretsAndHasNoRights(t *testing.T) {
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b := start(t, Config{Program: wrapped(t, `touch "$(dirname "$0")/x" && exit 1`, "")})
	root := fmt.Sprintf("/proc/%d/root", b.jail.first.Process.Pid)
	os.Chmod(filepath.Dir(b.config.Program), 0o777)
	for _, path := range []string{"/etc/passwd", "/home", "/root", "/run", "/sys", "/usr/local", t.TempDir()} {
		if _, err := os.Lstat(root + path); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s: %v", path, err)
		}
	}
	processes := slices.DeleteFunc(b.jail.processes(), func(p string) bool { return filepath.Base(p) == "1" })
	for _, process := range processes {
		status := read(process, "status")
		if status == "" {
			continue
		}
		// Chromium's sandbox has user namespaces of its own, in which it has rights.
		inSandbox := len(strings.Fields(field(status, "NSpid"))) > 1
		if strings.Contains(read(process, "environ"), "secret") || slices.Contains(strings.Fields(field(status, "Uid")+" "+field(status, "Gid")+" "+field(status, "Groups")), "0") ||
			field(status, "NoNewPrivs") != "1" || !inSandbox && strings.Trim(field(status, "CapPrm"), "0") != "" {
			t.Errorf("%.80q has %q\n%s", read(process, "cmdline"), read(process, "environ"), status)
		}
	}
	if len(processes) == 0 {
		t.Error("found no processes")
	}
	b.Close()
	start(t, b.config) // The folder is now anyone's to write in, but not from the jail.
}

func TestTheBrowserDiesWithItsParent(t *testing.T) {
	t.Parallel()
	if inChild() {
		b := start(t, Config{})
		// Once frozen, Chromium cannot notice by itself.
		for _, process := range b.jail.processes() {
			if folder, err := os.Open(process); err == nil && filepath.Base(process) != "1" {
				unix.PidfdSendSignal(int(folder.Fd()), unix.SIGSTOP, nil, 0)
			}
		}
		fmt.Println("jail", b.jail.first.Process.Pid)
		time.Sleep(time.Minute)
	}
	child := again(t)
	output, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	var pid int
	for lines := bufio.NewScanner(output); pid == 0 && lines.Scan(); {
		fmt.Sscanf(lines.Text(), "jail %d", &pid)
	}
	first, err := unix.PidfdOpen(pid, 0)
	child.Process.Kill()
	child.Wait()
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(first)
	// The first process of a PID namespace is the last to end.
	ended := 0
	for err = unix.EINTR; err == unix.EINTR; {
		ended, err = unix.Poll([]unix.PollFd{{Fd: int32(first), Events: unix.POLLIN}}, 30_000)
	}
	if ended != 1 {
		unix.PidfdSendSignal(first, unix.SIGKILL, nil, 0)
		t.Errorf("the jail lives on: %v", err)
	}
}

// Otherwise a render would take a page for finished, or order its clock on, while a signal or a debugger holds the browser.
func TestAJailWhoseProcessIsStoppedIsBusy(t *testing.T) {
	t.Parallel()
	start(t, Config{}).Close()
	j, err := startJail(allNamespaces, Config{Program: "/bin/sh", MemoryBytes: 1 << 20}, []string{"-c", "echo >&4; kill -STOP $$"})
	if err != nil {
		t.Fatal(err)
	}
	defer j.close()
	if _, err := j.fromBrowser.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	for !slices.ContainsFunc(j.processes(), func(p string) bool { return strings.HasPrefix(field(read(p, "status"), "State"), "T") }) {
		time.Sleep(poll)
	}
	for range 100 { // At any one look, the jail's first process may be running.
		if !j.busy() {
			t.Fatal("it looks idle")
		}
	}
}

// The jail's processes have our own user unless we are root, so a folder that they close to themselves is closed to us too.
// A shell stands in for a process that has left Chromium's sandbox.
func TestAJailCannotHideItsProcessesFromAnOrdinaryUser(t *testing.T) {
	t.Parallel()
	if !inChild() {
		child := again(t)
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER,
			UidMappings: []syscall.SysProcIDMap{{ContainerID: 1000, HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{ContainerID: 1000, HostID: os.Getegid(), Size: 1}},
		}
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	const held = 8 << 20
	j := shellInJail(t, fmt.Sprintf(`held=$(printf %%%ds x); : >/tmp/scratch || exit; mv /proc /elsewhere; chmod 0 /tmp /`, held), Config{MemoryBytes: 1 << 20})
	if memory := j.usage().memoryBytes; memory < held {
		t.Errorf("it holds %d bytes, and is charged %d", held, memory)
	}
}

// shellInJail returns once the commands have run. The shell then waits.
func shellInJail(t *testing.T, commands string, config Config) *jail {
	config.Program = "/bin/sh"
	j, err := startJail(allNamespaces, config, []string{"-c", commands + "; echo >&4; read -r _ <&3"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(j.close)
	if _, err := j.fromBrowser.Read(make([]byte, 1)); err != nil {
		j.close()
		t.Fatal(err, j.lastWords())
	}
	return j
}

// Only a cgroup would count memory that is in no process's address space. Perl stands in for a process that has left Chromium's sandbox.
// To give the test one, compile it with go test -c, and run it alone under systemd-run --scope -p Delegate=yes.
func TestAJailIsChargedForMemoryThatItHasNotMapped(t *testing.T) {
	long.AndWithRace(t)
	folder, noCgroup := DivideCgroup()
	start(t, Config{Cgroup: folder, CPU: time.Hour}).Close()
	if _, err := os.Stat("/usr/bin/perl"); err != nil {
		t.Skip(err)
	}
	const mebibytes = 64
	script := fmt.Sprintf(`open F, ">&=", syscall(%d, $name = "hidden", 0) or die $!; for (1..%d) { syswrite F, "x" x 2**20 or die $! }`, unix.SYS_MEMFD_CREATE, mebibytes)
	j := shellInJail(t, fmt.Sprintf(`exec perl -e '%s; open TOLD, ">&=4"; syswrite TOLD, "\n"; sleep'`, script), Config{MemoryBytes: 1 << 30, Cgroup: folder})
	var breach error
	if memory := j.usage().memoryBytes; memory < mebibytes<<20 {
		breach = fmt.Errorf("it holds %d MiB, and is charged %d", mebibytes, memory>>20)
	}
	if noCgroup != nil {
		knownbug.MayShow(t, "166", breach) // The jail's first process is this test, whose size varies.
		return
	}
	if breach != nil {
		t.Error(breach)
	}
	if j.close(); read(string(j.group), "cgroup.type") != "" {
		t.Error("its cgroup is left behind")
	}
	// Nothing watches these, so only the kernel can stop them.
	for commands, memory := range map[string]int64{
		`perl -e '` + script + `'`: mebibytes << 19,
		fmt.Sprintf(`perl -e 'for (1..%d) { defined($child = fork) or last; sleep unless $child } exit !defined $child'`, maxThreads): 1 << 30,
	} {
		j, err := startJail(allNamespaces, Config{Program: "/bin/sh", MemoryBytes: memory, Cgroup: folder}, []string{"-c", commands + " && echo >&4"})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := j.fromBrowser.Read(make([]byte, 1)); err == nil {
			t.Errorf("this ran to its end: %s", commands)
		}
		if events := read(string(j.group), "memory.events") + read(string(j.group), "pids.events"); !regexp.MustCompile(`max [1-9]`).MatchString(events) {
			t.Errorf("%s reached no bound:\n%s", commands, events)
		}
		j.close()
	}
}

func TestTheDeathOfTheNetworkProcessIsTheBrowsersDeath(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	jail, killed := b.jail, 0
	kill := func() error {
		for _, process := range jail.processes() {
			if strings.Contains(read(process, "cmdline"), "network.mojom.NetworkService") {
				folder := open(unix.AT_FDCWD, process) // It names the process, whose number is another outside the jail.
				defer unix.Close(folder)
				if unix.PidfdSendSignal(folder, unix.SIGKILL, nil, 0) == nil {
					killed++
				}
			}
		}
		return ErrMissing
	}
	_, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, archiveFunc{scripted(`get('/api')`), kill})
	if killed == 0 || !errors.Is(err, ErrDied) {
		t.Errorf("after %d kills the render gave %v", killed, err)
	}
}
