package browser

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestAMachineThatCannotContainABrowserIsToldWhy(t *testing.T) {
	const restricted, profile = "proc/sys/kernel/apparmor_restrict_unprivileged_userns", "proc/self/attr/current"
	for _, c := range []struct {
		program, want string
		files         map[string]string
	}{
		{"/usr/bin/chromium", "", map[string]string{restricted: "0\n", "proc/sys/user/max_user_namespaces": "15000\n", "proc/self/status": "Name:\tx\nSeccomp:\t0\n"}},
		{"/snap/bin/chromium", "snap", nil},
		{"/usr/bin/chromium", "AppArmor", map[string]string{restricted: "1\n", profile: "unconfined\n"}},
		{"/usr/bin/chromium", "", map[string]string{restricted: "1\n", profile: "fairshare (unconfined)\n"}},
		{"/usr/bin/chromium", "max_user_namespaces", map[string]string{"proc/sys/user/max_user_namespaces": "0\n"}},
		{"/usr/bin/chromium", "container", map[string]string{"proc/self/status": "Name:\tx\nSeccomp:\t2\n"}},
		{"/usr/bin/chromium", "container", map[string]string{"proc/self/mountinfo": "9 8 0:5 /null /proc/kcore rw - tmpfs tmpfs rw\n"}},
	} {
		root := fstest.MapFS{}
		for name, content := range c.files {
			root[name] = &fstest.MapFile{Data: []byte(content)}
		}
		if got := obstacle(root, c.program); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s with %v: %q, want %q", c.program, c.files, got, c.want)
		}
	}
}
