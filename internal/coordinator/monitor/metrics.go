package monitor

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue

type emitter func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels)

// Metrics returns a collector of this coordinator's figures. None has a label
// for each crawl, tenant or worker. Workers need no scraping: their figures come
// with the standings.
func (o *Observer) Metrics() prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("fairshare_"+name, help, nil, labels), kind, value)
		}
		for _, metric := range []prometheus.Metric{o.saved, o.failed, o.bytes, o.takeovers, o.regressions, o.startSeconds, o.recoverySeconds} {
			out <- metric
		}
		o.ledgerMetrics(emit)
		o.shareMetrics(emit)
		o.workerMetrics(emit)
		o.rendererMetrics(emit)
	})
}

func (o *Observer) ledgerMetrics(emit emitter) {
	stats := o.ledger.Stats()
	fixityMetrics(emit, stats.Fixity)
	for state, n := range stats.Crawls {
		emit(gauge, "crawls", "Crawls in the ledger, by state.", float64(n), prometheus.Labels{"state": string(state)})
	}
	for reason, n := range stats.Paused {
		emit(gauge, "crawls_paused", "Paused crawls, by reason.", float64(n), prometheus.Labels{"reason": reason})
	}
	emit(gauge, "max_running", "The most crawls that may run.", float64(stats.MaxRunning), nil)
	emit(gauge, "workers", "Workers with a live lease.", float64(stats.Workers), nil)
	emit(gauge, "slots", "The slots of workers that take new work.", float64(stats.Slots), nil)
	emit(gauge, "stray_partitions", "Partitions that wait for a new holder.", float64(stats.Orphans), nil)
	emit(gauge, "ledger_revision", "The revision that this coordinator has reached.", float64(stats.Revision), nil)
	emit(gauge, "ledger_keys", "The keys in the ledger.", float64(stats.Keys), nil)
	emit(gauge, "witness_lag_seconds", "For how long the ledger's copy in the store has been stuck.", stats.BackupLag.Seconds(), nil)
	emit(gauge, "unsealed_bytes", "Committed records that are not yet in WARC files.", float64(stats.Unsealed), nil)
	emit(gauge, "unsealed_spans", "The runs in which those records lie. A crawl that has 50,000 waits.", float64(stats.UnsealedSpans), nil)
	emit(counter, "leases_expired_total", "Leases that this coordinator expired.", float64(stats.Expired), nil)
	emit(counter, "commits_rejected_total", "Commits that this coordinator rejected.", float64(stats.Rejected), nil)
	emit(counter, "crawls_refused_total", "Crawls that this coordinator refused.", float64(stats.Refused), nil)
	for name, lane := range stats.Lanes {
		labels := prometheus.Labels{"lane": name}
		emit(counter, "ledger_batches_total", "Batches sent to etcd.", float64(lane.Batches), labels)
		emit(counter, "ledger_transactions_total", "Transactions in those batches.", float64(lane.Transactions), labels)
		emit(counter, "ledger_conflicts_total", "Transactions that had to be decided again.", float64(lane.Conflicts), labels)
	}
	recovering, longest := o.recovering()
	emit(gauge, "crawls_recovering", "Crawls that lost their worker, and have saved no page since.", float64(recovering), nil)
	emit(gauge, "longest_recovery_seconds", "For how long the first of those has waited.", longest.Seconds(), nil)
}

func fixityMetrics(emit emitter, totals rules.FixityTotals) {
	emit(gauge, "crawls_damaged", "Crawls with objects that are damaged or missing, and have not been restored.", float64(totals.Damaged), nil)
	emit(gauge, "fixity_overdue_seconds", "By how much some sealed file has gone unchecked for longer than --fixity-period.", totals.Overdue.Seconds(), nil)
	const repaired = "Objects that the whole cluster has found damaged, and has written again."
	emit(counter, "objects_repaired_total", repaired, float64(totals.Restored), prometheus.Labels{"in": "store"})
	emit(counter, "objects_repaired_total", repaired, float64(totals.Mended), prometheus.Labels{"in": "replica"})
	var filling float64
	if totals.Filling {
		filling = 1
	}
	emit(gauge, "replica_filling", "1 until the replica has been compared with all ended crawls, since it was named or the coordinators last convened.", filling, nil)
	emit(gauge, "replica_lag_seconds", "For how long the replica has been away, or behind with some crawl, if that is over a few seconds.", totals.Lag.Seconds(), nil)
}

func (o *Observer) shareMetrics(emit emitter) {
	limited := map[string]int{string(crawl.ByShare): 0}
	var leads, demand, share, inUse float64
	if o.leads() {
		leads = 1
	}
	for _, standing := range *o.byCrawl.Load() {
		demand, share, inUse = demand+standing.Demand, share+standing.Share, inUse+standing.InUse
		limited[cmp.Or(standing.Limit, "nothing")]++
	}
	emit(gauge, "leader", "1 if this coordinator leads.", leads, nil)
	emit(gauge, "slots_demanded", "The slots that all crawls could use.", demand, nil)
	emit(gauge, "slots_owed", "The sum of all shares.", share, nil)
	emit(gauge, "slots_in_use", "The slots that are busy.", inUse, nil)
	for limit, n := range limited {
		emit(gauge, "crawls_limited", "Running crawls, by what holds them back.", float64(n), prometheus.Labels{"by": limit})
	}
	emit(gauge, "crawls_short_of_share", "Crawls that wanted more than their share for five minutes, and got less than 90% of it.",
		float64(countShort(o.Balances())), nil)
}

func (o *Observer) workerMetrics(emit emitter) {
	var cpu, mostCPU, mostMemory, failing, cutOff float64
	workers := o.standings.Load().GetWorkers()
	for _, w := range workers {
		cpu, mostCPU, mostMemory = cpu+w.CpuLoad/float64(len(workers)), max(mostCPU, w.CpuLoad), max(mostMemory, w.MemoryLoad)
		if storeFails(w) {
			failing++
		}
		if webFails(w) {
			cutOff++
		}
	}
	emit(gauge, "worker_cpu_mean_ratio", "The part of their cores that workers use.", cpu, nil)
	emit(gauge, "worker_cpu_max_ratio", "The same for the busiest worker.", mostCPU, nil)
	emit(gauge, "worker_frontier_memory_max_ratio", "The part of its memory for crawls' frontiers, pages and state that the fullest worker uses.", mostMemory, nil)
	emit(gauge, "workers_store_failing", "Workers whose uploads are not getting through.", failing, nil)
	emit(gauge, "workers_web_failing", "Workers that reach no site.", cutOff, nil)
}

func (o *Observer) rendererMetrics(emit emitter) {
	var browsers, busy, waiting int
	renderers := o.Renderers()
	for _, r := range renderers {
		browsers, busy, waiting = browsers+r.Browsers, busy+r.Busy, waiting+r.Waiting
	}
	emit(gauge, "renderers", "Renderers that are live.", float64(len(renderers)), nil)
	emit(gauge, "browsers", "The pages that they can render at once.", float64(browsers), nil)
	emit(gauge, "browsers_busy", "The pages that they are rendering.", float64(busy), nil)
	emit(gauge, "renders_waiting", "Pages that wait for a browser, at most 16 of each crawl.", float64(waiting), nil)
}
