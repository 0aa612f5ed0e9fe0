package partition

// connect gives each part what it needs of the others. It copies pointers, so Open calls it again after each part that it restores.
func (p *Partition) connect() {
	durables := p.durables()
	p.intake.intakeNeeds = intakeNeeds{
		common: &p.common, rendered: p.rendered(),
		backlog: &p.carryover.backlog, changes: &p.commitLog.changes, closed: &p.departure.closed, content: &p.results.content,
		lastID: &p.lender.lastID, limits: &p.budget.limits, redirects: &p.chains.redirects, stopBy: &p.departure.stopBy,
		budget: &p.budget, chains: &p.chains, hosts: &p.hosts, permits: &p.permits, results: &p.results, tally: &p.tally,
	}
	p.carryover.carryoverNeeds = carryoverNeeds{
		common:  &p.common,
		changes: &p.commitLog.changes, closed: &p.departure.closed, history: p.triage.history, handOver: &p.departure.handOver,
		limits: &p.budget.limits, log: p.commitLog.log, queue: &p.hosts.queue, redirects: &p.chains.redirects,
		renders: p.intake.renders, rereads: p.intake.rereads, stopBy: &p.departure.stopBy,
		budget: &p.budget, chains: &p.chains, hosts: &p.hosts, intake: &p.intake, results: &p.results, tally: &p.tally,
	}
	p.hosts.hostsNeeds = hostsNeeds{
		common:  &p.common,
		changes: &p.commitLog.changes, closed: &p.departure.closed, history: p.triage.history, limits: &p.budget.limits,
		local: p.lender.local, redirects: &p.chains.redirects, reserved: &p.lender.reserved, robots: p.permits.robots,
		budget: &p.budget, commitLog: &p.commitLog, permits: &p.permits, tally: &p.tally, triage: &p.triage, intake: &p.intake,
	}
	p.budget.budgetNeeds = budgetNeeds{
		common:  &p.common,
		backlog: &p.carryover.backlog, changes: &p.commitLog.changes, history: p.triage.history, queue: &p.hosts.queue,
		redirects: &p.chains.redirects, renders: p.intake.renders, reserved: &p.lender.reserved, stopBy: &p.departure.stopBy,
		carryover: &p.carryover, chains: &p.chains, hosts: &p.hosts, lender: &p.lender, permits: &p.permits, tally: &p.tally, triage: &p.triage,
	}
	p.permits.permitsNeeds = permitsNeeds{
		common:  &p.common,
		cookies: &p.jars.cookies, files: &p.intake.files, history: p.triage.history, queue: &p.hosts.queue,
		redirects: &p.chains.redirects, rereads: p.intake.rereads,
		budget: &p.budget, chains: &p.chains, hosts: &p.hosts, intake: &p.intake, results: &p.results, tally: &p.tally,
		triage: &p.triage,
	}
	p.lender.lenderNeeds = lenderNeeds{
		common:  &p.common,
		changes: &p.commitLog.changes, closed: &p.departure.closed, content: &p.results.content, embedWait: &p.budget.embedWait,
		exclusions: &p.permits.exclusions, queue: &p.hosts.queue, redirects: &p.chains.redirects, rereads: p.intake.rereads,
		resumed: &p.results.resumed, stopBy: &p.departure.stopBy,
		budget: &p.budget, commitLog: &p.commitLog, departure: &p.departure, hosts: &p.hosts, jars: &p.jars, permits: &p.permits,
		results: &p.results, tally: &p.tally, triage: &p.triage,
	}
	p.jars.jarsNeeds = jarsNeeds{
		common: &p.common,
		queue:  &p.hosts.queue, redirects: &p.chains.redirects,
		tally: &p.tally, triage: &p.triage,
	}
	p.results.resultsNeeds = resultsNeeds{
		common:  &p.common,
		backlog: &p.carryover.backlog, changes: &p.commitLog.changes, history: p.triage.history, limits: &p.budget.limits,
		queue: &p.hosts.queue, redirects: &p.chains.redirects, renders: p.intake.renders, rereads: p.intake.rereads,
		unrecorded: &p.triage.unrecorded,
		budget:     &p.budget, carryover: &p.carryover, chains: &p.chains, hosts: &p.hosts, intake: &p.intake, jars: &p.jars,
		lender: &p.lender, permits: &p.permits, tally: &p.tally, triage: &p.triage,
	}
	p.chains.chainsNeeds = chainsNeeds{
		common:  &p.common,
		changes: &p.commitLog.changes, files: &p.intake.files, lastID: &p.lender.lastID, limits: &p.budget.limits,
		outages: &p.budget.outages, queue: &p.hosts.queue, renders: p.intake.renders,
		rereads: p.intake.rereads, signing: &p.results.signing, stopBy: &p.departure.stopBy,
		budget: &p.budget, hosts: &p.hosts, intake: &p.intake, jars: &p.jars, lender: &p.lender, results: &p.results,
		tally: &p.tally,
	}
	p.triage.triageNeeds = triageNeeds{
		common:  &p.common,
		backlog: &p.carryover.backlog, changes: &p.commitLog.changes, exclusions: &p.permits.exclusions, lastID: &p.lender.lastID,
		queue: &p.hosts.queue, resumed: &p.results.resumed, robots: p.permits.robots, stopBy: &p.departure.stopBy,
		budget: &p.budget, carryover: &p.carryover, hosts: &p.hosts, lender: &p.lender, permits: &p.permits, tally: &p.tally,
	}
	p.tally.tallyNeeds = tallyNeeds{
		common:  &p.common,
		changes: &p.commitLog.changes, cookies: &p.jars.cookies, history: p.triage.history, limits: &p.budget.limits,
		rereads: p.intake.rereads,
		budget:  &p.budget, chains: &p.chains, hosts: &p.hosts, jars: &p.jars, permits: &p.permits,
	}
	p.commitLog.commitLogNeeds = commitLogNeeds{
		common: &p.common, durables: durables,
		closed: &p.departure.closed, exclusions: &p.permits.exclusions, failureBytes: &p.tally.failureBytes, limits: &p.budget.limits, queue: &p.hosts.queue,
		renders: p.intake.renders, robots: p.permits.robots, unrecorded: &p.triage.unrecorded,
		budget: &p.budget, hosts: &p.hosts,
	}
	p.division.divisionNeeds = divisionNeeds{
		common:  &p.common,
		changes: &p.commitLog.changes, closed: &p.departure.closed, commits: &p.departure.commits, handOver: &p.departure.handOver,
		limits: &p.budget.limits, queue: &p.hosts.queue, redirects: &p.chains.redirects, renders: p.intake.renders,
		rereads: p.intake.rereads, reserved: &p.lender.reserved, files: &p.intake.files, stopBy: &p.departure.stopBy,
		budget: &p.budget, carryover: &p.carryover, chains: &p.chains, departure: &p.departure, jars: &p.jars,
		lender: &p.lender, results: &p.results,
	}
	p.departure.departureNeeds = departureNeeds{
		common: &p.common, durables: durables,
		changes: &p.commitLog.changes, limits: &p.budget.limits, loans: p.lender.loans, local: p.lender.local,
		queue: &p.hosts.queue, redirects: &p.chains.redirects,
		budget: &p.budget, carryover: &p.carryover, chains: &p.chains, lender: &p.lender, results: &p.results,
	}
}

// rendered returns what package rendering may use of the partition.
func (p *Partition) rendered() *renderedCrawl {
	return &renderedCrawl{
		common: &p.common, intake: &p.intake, changes: &p.commitLog.changes, embedWait: &p.budget.embedWait, limits: &p.budget.limits,
		queue: &p.hosts.queue, stopBy: &p.departure.stopBy, budget: &p.budget, results: &p.results, tally: &p.tally,
	}
}
