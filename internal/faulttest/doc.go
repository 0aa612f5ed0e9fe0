// Package faulttest holds the seeded fault tests of the whole system. It has no
// code but its tests.
//
// Each seed runs a cluster in one process, on the simulated clock of
// testing/synctest. The workers and coordinators are the real ones, down to the
// HTTP client; only etcd, the object store, the network and the web are stand-ins.
// Users submit, change and download crawls while faults strike, and afterwards
// what they and the sites saw is held against the contract.
//
//	go test ./internal/faulttest                                   # a few dozen seeds
//	FAIRSHARE_SEEDS=1000 go test ./internal/faulttest -timeout 2h  # the full run
//	FAIRSHARE_PARTS=3 go test ./internal/faulttest                 # with every crawl divided into so many parts
//	FAIRSHARE_SPLITS=1 go test ./internal/faulttest                # with partitions that split now and then
//	FAIRSHARE_PLANT=1 go test ./internal/faulttest -run Planted -v -timeout 2h
//	FAIRSHARE_DAYS=21 go test ./internal/faulttest -run Weeks -v -timeout 2h  # memory
//
// A seed fixes the web, the crawls, what users do, and which faults strike whom
// and when. It does not fix the order of goroutines that wake at the same instant,
// nor the nodes' own random choices, such as where a partition goes. So a seed
// that failed may need several runs (-count) to fail again. With -artifacts, a
// failure leaves the log of every node, fault, commit and request.
//
// A simulated clock is shared and a goroutine cannot be stopped, so frozen workers
// and skewed clocks are left to the tests on real processes, in lab/.
package faulttest
