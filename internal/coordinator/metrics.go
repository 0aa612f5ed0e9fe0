package coordinator

import "github.com/prometheus/client_golang/prometheus"

// Metrics returns a collector of this coordinator's figures. None has a label
// for each crawl, tenant or worker.
func (c *Coordinator) Metrics() prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("fairshare_"+name, help, nil, labels), kind, value)
		}
		const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue

		stats := c.ledger.Stats()
		for state, n := range stats.Crawls {
			emit(gauge, "crawls", "Crawls in the ledger, by state.", float64(n), prometheus.Labels{"state": string(state)})
		}
		emit(gauge, "max_running", "The most crawls that may run.", float64(stats.MaxRunning), nil)
		emit(gauge, "workers", "Workers with a live lease.", float64(stats.Workers), nil)
		emit(gauge, "slots", "The slots of workers that take new work.", float64(stats.Slots), nil)
		emit(gauge, "stray_partitions", "Partitions that wait for a new holder.", float64(stats.Strays), nil)
		emit(gauge, "ledger_revision", "The revision that this coordinator has reached.", float64(stats.Revision), nil)
		emit(gauge, "ledger_keys", "The keys in the ledger.", float64(stats.Keys), nil)
		emit(gauge, "unsealed_bytes", "Committed records that are not yet in WARC files.", float64(stats.Unsealed), nil)
		emit(counter, "leases_expired_total", "Leases that this coordinator expired.", float64(stats.Expired), nil)
		emit(counter, "commits_rejected_total", "Commits that this coordinator rejected.", float64(stats.Rejected), nil)
		emit(counter, "crawls_refused_total", "Crawls that this coordinator refused.", float64(stats.Refused), nil)
		for name, lane := range stats.Lanes {
			labels := prometheus.Labels{"lane": name}
			emit(counter, "ledger_batches_total", "Batches sent to etcd.", float64(lane.Batches), labels)
			emit(counter, "ledger_transactions_total", "Transactions in those batches.", float64(lane.Transactions), labels)
			emit(counter, "ledger_conflicts_total", "Transactions that had to be decided again.", float64(lane.Conflicts), labels)
		}

		var leads, demand, share, inUse float64
		if c.leader.Load() != nil {
			leads = 1
		}
		for _, standing := range c.standings.Load().GetCrawls() {
			demand, share, inUse = demand+standing.Demand, share+standing.Share, inUse+standing.InUse
		}
		emit(gauge, "leader", "1 if this coordinator leads.", leads, nil)
		emit(gauge, "slots_demanded", "The slots that all crawls could use.", demand, nil)
		emit(gauge, "slots_owed", "The sum of all shares.", share, nil)
		emit(gauge, "slots_in_use", "The slots that are busy.", inUse, nil)
	})
}
