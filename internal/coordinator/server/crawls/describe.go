package crawls

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Answer describes the result of a call to the ledger or the catalog.
func (s *Service) Answer(c ledger.Crawl, err error) (api.Crawl, error) {
	if err != nil {
		return api.Crawl{}, err
	}
	return s.describe(c), nil
}

// describe returns a crawl as clients see it.
func (s *Service) describe(c ledger.Crawl) api.Crawl {
	record, position := c.Record, c.Head.Position
	shown := api.Crawl{
		ID: c.ID, Tenant: record.Tenant, Spec: shownSpec(c.Spec), SeedCount: int(c.SeedCount()),
		Schedule: record.Schedule, ScheduledFor: httpapi.OptionalTime(record.Due), Retries: ledger.Ask(s.cfg.Ledger, (*rules.Catalog).Retries, c.ID), Pruned: ledger.Ask(s.cfg.Ledger, (*rules.Catalog).IsPrunedRun, c),
		State: crawl.State(record.State), Reason: httpapi.Optional(record.Reason), QueuePosition: httpapi.Optional(c.QueuePosition),
		CreatedBy: cmp.Or(record.CreatedBy, record.Tenant), CreatedAt: httpapi.TimeOf(record.Created), StartedAt: httpapi.OptionalTime(record.Started), FinishedAt: httpapi.OptionalTime(record.Finished),
		Progress: crawl.Progress{
			Saved: position.GetSaved(), Failed: position.GetFailed(), Discovered: position.GetDiscovered(), Bytes: position.GetArchiveBytes(),
		},
		Files:     importProgress(position.GetImport()),
		Pending:   position.GetDiscovered() - position.GetSaved() - position.GetFailed(),
		SeedSaved: position.GetSaved() > 0 && !position.GetNoSeedSaved(),
		Fixity:    s.fixityOf(c), // before the warnings, which a check leaves before it ends
		Skips:     catalog.Skips(c), Warnings: append(warningsOf(c), s.damageWarning(c)...), Standing: s.cfg.Observer.Standing(c),
	}
	shown.Limits.MaxLinkedFiles, shown.LeftOut = new(c.Spec.Limits.LinkedFiles(c.SeedCount())), leftout.Rows(position.GetLeftOut())
	for _, host := range position.GetOutside() {
		shown.OutsideHosts = append(shown.OutsideHosts, api.OutsideHost{URL: host.Origin + "/", Pages: host.Pages})
	}
	slices.SortStableFunc(shown.OutsideHosts, func(a, b api.OutsideHost) int { return cmp.Compare(b.Pages, a.Pages) })
	shown.Withheld, shown.LimitedBy = c.IsSignedIn() && !ledger.Ask(s.cfg.Ledger, (*rules.Accounts).IsReleased, c.ID), limitedBy(shown)
	return shown
}

// shownSpec has no secrets, and no null for a list.
func shownSpec(spec crawl.Spec) crawl.Spec {
	spec.Scope.Include, spec.Scope.Exclude = httpapi.OrEmpty(spec.Scope.Include), httpapi.OrEmpty(spec.Scope.Exclude)
	spec.Scope.WWW = cmp.Or(spec.Scope.WWW, crawl.WWWApart)
	spec.Scope.LinkedFiles = cmp.Or(spec.Scope.LinkedFiles, crawl.FilesInScope)
	spec.Politeness.EmbedDelayMS = new(spec.Politeness.EmbedDelay().Milliseconds())
	spec.Seeds = slices.Clone(spec.Seeds)
	for i, seed := range spec.Seeds {
		spec.Seeds[i] = crawl.WithoutPassword(seed)
	}
	spec.Posts, spec.Clicks = cmp.Or(spec.Posts, crawl.PostsNone), cmp.Or(spec.Clicks, crawl.ClicksNone)
	spec.Ads = cmp.Or(spec.Ads, crawl.AdsAll)
	spec = spec.Redacted()
	spec.Retry.Ways, spec.Retry.Referers, spec.Retry.Lead, spec.SessionOf = nil, nil, nil, ""
	spec.Retry.Uncut, spec.Retry.Surveyed, spec.Retry.Listed, spec.Retry.Served = false, nil, 0, nil
	spec.VerifyTLS = new(spec.VerifiesTLS())
	spec.KeepAlive = new(spec.KeepsAlive())
	return spec
}

// warningsOf never returns nil.
func warningsOf(c ledger.Crawl) []api.Warning {
	warnings := []api.Warning{}
	for _, w := range catalog.Warnings(c) {
		code := crawl.WarningCode(w.Code)
		shown := api.Warning{Code: code, Count: w.Count, Example: w.Example, Advice: code.AdviceUnder(&c.Spec)}
		if w.Exclude != "" {
			shown.Exclude, shown.Advice = w.Exclude, crawl.TrapAdvice(w.Exclude)
		}
		warnings = append(warnings, shown)
	}
	return warnings
}

// limitedBy answers "why is my crawl not going faster?", and where the user can
// do something about it, says what.
func limitedBy(c api.Crawl) string {
	switch c.State {
	case crawl.Queued:
		return "It is queued: the cluster, or your account, already runs as many crawls as it may."
	case crawl.Suspended:
		return "It was suspended. Resume it to carry on."
	case crawl.Paused:
		if c.Files != nil && c.Files.Problem != "" {
			return "Its WASAPI server has failed it: " + c.Files.Problem + ". Resume it once that is mended. If the password has changed, import the list again with the new one."
		}
		return whyPaused(c.Reason)
	case crawl.Running:
		if c.IsImport() {
			return "The speed at which its files come, and its account's share of a worker's CPU."
		}
		return whyNotFaster(c)
	}
	return ""
}

func whyPaused(reason *string) string {
	switch *cmp.Or(reason, new("")) {
	case crawl.ReasonMaxFrontier:
		return "More URLs are pending than max_frontier allows. Raise the limit, then resume."
	case crawl.ReasonQuota:
		return "Your archives have reached your max_bytes, or more than an equal part of a store that is nearly full. Delete some crawls, or ask the operator for room, then resume."
	case crawl.ReasonUpload:
		return "Its file is being uploaded. If that has stopped, delete the import and send the file again."
	case crawl.ReasonDamaged:
		return "Its stored state is damaged. Tell the operator, and resume once the store is repaired."
	case crawl.ReasonSecret:
		return "Its headers cannot be decrypted, since the cluster's secret has changed. Resume it once the operator has set FAIRSHARE_OLD_TOKEN."
	case crawl.ReasonCrashed:
		return "It crashed a worker that it had to itself. Tell the operator before you resume."
	}
	return "The system paused it. Resume it to carry on."
}

func whyNotFaster(c api.Crawl) string {
	switch c.Standing.Limit {
	case crawl.ByShare:
		return fmt.Sprintf("Its share of a busy cluster: it could use %.1f slots, and is owed %.1f. A higher weight would get more.",
			c.Standing.Demand, c.Standing.Share)
	case crawl.ByTenant:
		return fmt.Sprintf("Your account's total_weight, which all your crawls share on a busy cluster: it could use %.1f slots, and is owed %.1f. "+
			"A higher weight would only take slots from your other crawls.", c.Standing.Demand, c.Standing.Share)
	case crawl.ByPoliteness:
		return "Politeness: its hosts get their rest between requests, and other crawls get their turn at them."
	case crawl.ByAddress:
		return fmt.Sprintf("It is number %d in the line for its site's address. Many crawls want sites at that address, "+
			"and share its connections. Those grow by one a second while the server keeps up.", c.Standing.Position)
	case crawl.ByHost:
		said := "It waits for a host that fails or does not answer, and asks it again from time to time. Its URLs are kept until host_patience_s is over."
		if c.Standing.WaitingFor != "" {
			said += " It is waiting for " + c.Standing.WaitingFor
		}
		return said
	case crawl.ByRenderer:
		return "It waits for a renderer to run its pages' scripts. If none answers, it finishes once embed_wait_s is over."
	case crawl.ByRecovery:
		return "It lost its worker, and has saved no page since. Another takes over from the last commit, so nothing saved is lost."
	case crawl.ByMaxSlots:
		return "Its own max_slots limit."
	case crawl.ByMaxPages:
		return "Its own max_pages limit: the last pages are on their way."
	case crawl.ByMaxFrontier:
		return "Its own max_frontier limit: it is close to that, and waits for its latest links to be counted."
	case crawl.ByMemory:
		return "It finds pages and links faster than its worker's memory takes them, so it is being slowed."
	case crawl.ByCPU:
		return "Its worker's machine is short of CPU, or its pages or patterns take more than its part of the worker's, so it is being slowed."
	case crawl.ByDisk:
		return "Its worker's disk is short of room, so its large files or its links wait. Nothing is lost."
	case crawl.ByTrial:
		return "Workers have crashed while working on it, so for a while it runs by itself, on a few slots, or waits to."
	case crawl.ByDiskFull:
		return "A worker's disk is full or failing, so large pages cannot be kept. They are tried again until there is room."
	case crawl.ByStoreFull:
		return "The object store is full. Nothing saved is lost, and it carries on once there is room; deleting a crawl makes some."
	case crawl.BySealing:
		if slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == crawl.WarnDamaged }) {
			return "Its pages wait to be copied into WARC files, and some of them are damaged in the store. Tell the operator."
		}
		return "Its pages are saved faster than they can be copied into WARC files, so it waits for that."
	case crawl.ByParts:
		return "It is divided into parts, which find links faster than they can hand them to each other, or cannot reach each other."
	case crawl.ByStore:
		return "The object store is slow, unreachable or full, so it waits for what it has fetched to be saved."
	}
	return "Nothing but the speed of its sites."
}

// damageWarning tells of the gaps that sealing has left, and of the objects in which readers have met damage.
func (s *Service) damageWarning(c ledger.Crawl) []api.Warning {
	gaps := c.Head.Gaps
	w := api.Warning{Code: crawl.WarnDamaged, Count: int64(len(gaps)), Example: "the next try to seal them will name an object", Advice: crawl.WarnDamaged.Advice()}
	if i := pack.NamedGap(gaps); i >= 0 {
		w.Example = gaps[i].Object
	}
	for _, place := range slices.Backward(ledger.Ask(s.cfg.Ledger, (*rules.Checks).Damage, c.ID)) {
		sealedSince := strings.HasPrefix(place.Object, pack.Prefix) && pack.AllSealed(c.Head)
		if !sealedSince && !slices.ContainsFunc(gaps, func(g *wire.Gap) bool { return g.Object == place.Object }) {
			w.Count, w.Example = w.Count+1, place.Object
		}
	}
	if ledger.Ask(s.cfg.Ledger, (*rules.Catalog).IsPrunedRun, c) {
		w.Advice = "keep_days has pruned this run, and some of it is damaged or missing. Ask the operator to restore that. WASAPI has its other files. Deleting the run takes all its pages out of its collection."
	}
	if w.Count == 0 {
		return nil
	}
	return []api.Warning{w}
}

// importProgress is nil for any other crawl.
func importProgress(state *wire.Import) *api.ImportProgress {
	if state == nil {
		return nil
	}
	return &api.ImportProgress{Total: state.Files, Done: state.Taken - int64(len(state.Open)), Known: state.Known, Bytes: state.Bytes, DoneBytes: state.DoneBytes, Problem: state.Problem, SignedIn: state.SignedIn}
}
