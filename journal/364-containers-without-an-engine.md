# 364. Testing an image, a Compose file and a chart without an engine

## The problem
We had no container engine and no Kubernetes. Files that nobody has run are usually wrong.

## The choice
Helm and Compose render their files without an engine, and [a test](../deploy/containers_test.go) runs the rendered commands as processes. CI installs both tools as programs. As a Go module, Helm would bring the Kubernetes libraries into `go.mod`. The two tests take 8 to 13 s each.

Workers and renderers got a small port for health checks, which is off by default. A check that only opens their port for nodes would pass for a worker that never joins.

Liveness asks only whether that port is open. Otherwise an outage of the coordinators would have Kubernetes restart every worker.

## What we guessed wrong
- We took "the worker has a session" for its health. A session outlasts any outage of the coordinators, so the check stayed at 200 for the two minutes that the test waited. It now asks whether the worker may fetch.
- A renderer that has just been heard is not yet known to workers, and the first crawl went without scripts. Its check now waits for the second report.
- The build file copied only `cmd` and `internal`, but `fairshare demo` imports `lab`. Running the build step on just the copied files showed that, and a test now compares them with the imports.

## Checked once
- We ran the build file's steps in a Debian 12 root from `debootstrap`. All three roles then ran in that root, as user 10001, under `tini`, and saved a page that only the browser finds. No seccomp or AppArmor profile was in force.
- `kubernetes-validate --strict` accepts the rendered chart for Kubernetes 1.37.
