// Package bulkhead divides a worker's CPU and disk among its crawls, so
// that a crawl which takes too much of one delays itself, and hardly any other.
//
// A [Scheduler] runs the work on pages, least served crawl first. A [Disk] bounds the space for
// pages that are too large for memory. A [wait.Poller] keeps all that work from delaying requests.
// Where that is not enough, a [Brake] holds back the tenants that take most of the CPU.
// Slots are divided by package share, and memory by share/memory.
package bulkhead
