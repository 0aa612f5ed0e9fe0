package member

import (
	"log/slog"
	"testing"
)

// restart returns a waiting member on dir, without ports or goroutines.
func restart(t *testing.T, dir string) *Member {
	var err error
	m := &Member{cfg: Config{Log: slog.Default()}}
	if m.disk, err = openDisk(dir, m.cfg.Log); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.disk.close)
	m.beginSession()
	return m
}

func TestMessagesFromAnOvertakenBootstrapperAreRefused(t *testing.T) {
	dir := t.TempDir()
	m := restart(t, dir)
	session := m.Status().Session
	accepts := func(number uint64) bool {
		return m.promise(offer{Session: session, Identity: identity{epoch{Number: number}, number}}, nil) == nil
	}
	if !accepts(2) || !accepts(4) {
		t.Fatal("it refused rising epochs")
	}
	if accepts(3) || accepts(4) || m.begin(beginRequest{ID: 2}) == nil {
		t.Fatal("it went back on its promise")
	}

	m.disk.close()
	m = restart(t, dir)
	if accepts(5) || m.begin(beginRequest{ID: 4}) == nil {
		t.Fatal("it answered for what it said before a restart")
	}
	if session = m.Status().Session; accepts(4) {
		t.Fatal("a restart made it forget its promise")
	}
	if !accepts(5) || m.begin(beginRequest{ID: 5}) != nil {
		t.Fatal("it refused a bootstrap in good order")
	}
	if accepts(6) || m.begin(beginRequest{ID: 5}) == nil {
		t.Fatal("it took part in a bootstrap while it had an identity")
	}
}
