package browser

import (
	"io/fs"
	"strings"
)

// obstacle names the setting that keeps a browser from being contained on a machine, and what to do. It is empty if it finds none.
// The machine's files are read from root.
func obstacle(root fs.FS, program string) string {
	has := func(name, text string) bool {
		content, _ := fs.ReadFile(root, name)
		return strings.Contains("\n"+string(content), text)
	}
	switch {
	case strings.HasPrefix(program, "/snap/"):
		return "a snap cannot be contained; install Google Chrome's .deb, or Debian's chromium-headless-shell"
	case has("proc/sys/kernel/apparmor_restrict_unprivileged_userns", "\n1\n") && has("proc/self/attr/current", "\nunconfined\n"):
		return "AppArmor denies user namespaces to programs without a profile, as on Ubuntu; load deploy/apparmor/fairshare with apparmor_parser -r"
	case has("proc/sys/kernel/unprivileged_userns_clone", "\n0\n"):
		return "user namespaces are off; run sysctl kernel.unprivileged_userns_clone=1"
	case has("proc/sys/user/max_user_namespaces", "\n0\n"):
		return "user namespaces are off; run sysctl user.max_user_namespaces=15000"
	case has("proc/self/status", "\nSeccomp:\t2\n"), has("proc/self/mountinfo", " /proc/kcore "), has("proc/self/mountinfo", " /proc/sys "):
		return "a container or a unit filters system calls, or masks a part of /proc; docs/browser.md has the settings that a renderer needs"
	}
	return ""
}
