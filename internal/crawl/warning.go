package crawl

// A WarningCode names one way in which an archive can lack what its user expects.
type WarningCode string

// The codes of warnings. Advice says what each means.
const (
	WarnSeedFailed       WarningCode = "seed_failed"
	WarnSeedBlocked      WarningCode = "seed_blocked"
	WarnSeedNofollow     WarningCode = "seed_nofollow"
	WarnSeedLeadsNowhere WarningCode = "seed_leads_nowhere"
	WarnNofollow         WarningCode = "nofollow"
	WarnCookiesForgotten WarningCode = "cookies_forgotten"
	WarnRedirectLoop     WarningCode = "redirect_loop"
	WarnSearchCutShort   WarningCode = "search_cut_short"
	WarnLive             WarningCode = "live_stream"
	WarnProtected        WarningCode = "film_protected"
	WarnNeedsBrowser     WarningCode = "needs_browser"
	WarnNotRendered      WarningCode = "not_rendered"
	WarnRenderIncomplete WarningCode = "render_incomplete"
	WarnNotCaptured      WarningCode = "not_captured"
	WarnConsentWall      WarningCode = "consent_wall"
	WarnClickWithheld    WarningCode = "click_not_followed"
	WarnURLFailed        WarningCode = "url_failed"
	WarnURLBlocked       WarningCode = "url_blocked"
	WarnAddressRefused   WarningCode = "address_refused"
	WarnCertificate      WarningCode = "certificate_invalid"
	WarnTunnelRefused    WarningCode = "tunnel_refused"
	WarnProxyOrSite      WarningCode = "proxy_error"
	WarnSurplusAnswer    WarningCode = "surplus_answer"
	WarnHeadersNotSent   WarningCode = "headers_not_sent"
	WarnSessionNotSent   WarningCode = "session_not_sent"
	WarnSessionEnded     WarningCode = "session_ended"
	WarnTruncated        WarningCode = "truncated"
	WarnEndUnknown       WarningCode = "end_unknown"
	WarnTrapSuspected    WarningCode = "trap_suspected"
	WarnBotFilter        WarningCode = "bot_filter"
	WarnSameAnswer       WarningCode = "same_answer"
	WarnActionSkipped    WarningCode = "action_not_followed"
	WarnSeedInFolder     WarningCode = "seed_moved_to_folder"
	WarnHostGivenUp      WarningCode = "host_given_up"
	WarnEmbedsGivenUp    WarningCode = "embeds_given_up"
	WarnEmbedsLeft       WarningCode = "embeds_not_fetched"
	WarnHostLimit        WarningCode = "host_limit_reached"
	WarnDomainLimit      WarningCode = "domain_limit_reached"
	WarnCrawlLimit       WarningCode = "crawl_limit_reached"
	WarnDepthLimit       WarningCode = "depth_limit_reached"
	WarnFilesLeftOut     WarningCode = "linked_files_left_out"
	WarnFilesLimit       WarningCode = "linked_files_limit_reached"
	WarnFileIsPage       WarningCode = "linked_file_is_page"
	WarnExpired          WarningCode = "link_expired"
	WarnTiles            WarningCode = "tiles_left_out"
	WarnTilesLimit       WarningCode = "tiles_limit_reached"
	WarnScheme           WarningCode = "unsupported_scheme"
	WarnBacklogFull      WarningCode = "backlog_full"
	WarnStillExcluded    WarningCode = "excluded_for_good"
	WarnFileBroken       WarningCode = "file_broken"
	WarnFileInParts      WarningCode = "file_in_parts"
	WarnFileMissing      WarningCode = "file_missing"
	WarnDamaged          WarningCode = "damaged"
)

// Advice tells a crawl's user what the warning means, and what to do about it.
func (c WarningCode) Advice() string {
	switch c {
	case WarnSeedFailed:
		return "A seed could not be fetched, answered with an error, or redirected to no page. Open it in a browser, and check its spelling. " +
			"A crawl saves a URL once, even if you add it again. If the seed works by now, retry the crawl once it has ended, or start a new one if the error was a 404 or the like."
	case WarnSeedBlocked:
		return "The site refused a seed, in its robots.txt or with a status such as 403. Ask its owner to admit the crawler, and then retry the crawl."
	case WarnSeedNofollow:
		return "These seeds ask crawlers not to follow their links, so the rest of their sites may be missing. With the owner's leave, crawl them with nofollow set to ignore."
	case WarnSeedLeadsNowhere:
		return "All the links of these seeds lead out of the crawl's scope. If their sites have moved, give the new addresses as seeds: outside_hosts lists them."
	case WarnNofollow:
		return "These pages ask crawlers not to follow their links, so what only they link to is missing. With the owner's leave, crawl them with nofollow set to ignore."
	case WarnCookiesForgotten:
		return "These pages may lack something that the site keeps in a cookie or a session, such as a language, a search or accepted terms. Each page gets a session of its own. " +
			"Look at the example in replay. If it is wrong, crawl again with cookies set to all. " +
			"The crawl also warns if a seed set over 8 KiB of cookies, or too many seeds set some: crawl that site with fewer other seeds, or with a session."
	case WarnRedirectLoop:
		return "These URLs redirect through a check of cookies, and could be saved only as redirects. If a browser shows pages there, give them as seeds of another crawl."
	case WarnSearchCutShort:
		return "These files are saved, but not all of each could be searched for links: they are very large, damaged, or PDFs that are encrypted. Give what they link to as seeds."
	case WarnLive:
		return "These responses are live streams, or did not end, so only a sample of each was saved. For a longer one, or if one is a slow file after all, set fetch_timeout_ms."
	case WarnProtected:
		return "These films are saved, but they are encrypted for players that get a licence from the site, so they will not play in replay. Ask their owner for a copy."
	case WarnNeedsBrowser:
		return "These pages show nothing until their scripts have run, and no browser ran them. What the scripts would fetch is missing, so the pages may replay blank. " +
			"Crawl them again with render set to auto, on a cluster that has a renderer: that needs Chromium."
	case WarnNotRendered:
		return "No browser ran these pages' scripts, so what those load may be missing. No renderer came, too many pages were waiting for one, or the crawl reached max_pages or was cancelled first. Or they were passed over for being like others that loaded nothing, and a later page like them did load something: crawl again with render set to all."
	case WarnRenderIncomplete:
		return "These pages' scripts could not be run to their end: they took too much time or memory, kept asking for more, or needed files that did not come. Check the pages in replay. " +
			"No setting raises the browser's bounds. If a long list was cut short, give its missing items as seeds. If a seed's script leaves for a site that you want, add that as a seed."
	case WarnNotCaptured:
		return "These pages make requests that were not sent, so what they would show from the answers is missing. " +
			"If the site's owner says that its POSTs are harmless, crawl it again with posts set to all. That sends the POSTs of scripts, and the forms of pagers and of notices about cookies, to the seeds' hosts. " +
			"No setting sends WebSockets or other forms."
	case WarnConsentWall:
		return consentWallAdvice + "If a form or a POST answers the notice, crawl again with posts set to all. " +
			"If the site keeps the answer in a session, also set cookies to all. " + ownConsentAdvice
	case WarnClickWithheld:
		return "These pages have buttons or other controls whose requests were not sent, since they might change something at the site, as a vote does. Or they have too many to try. " +
			"Try the example's controls in replay. If content is missing and they are all harmless, crawl again with clicks set to all."
	case WarnURLFailed:
		return "These URLs gave no response, or still a server error at their last try. The crawl log lists them. Retry the crawl later."
	case WarnURLBlocked:
		return "The site refused these URLs, in its robots.txt or with a status such as 403. If that was a passing ban, retry the crawl later. If they are pictures or data that need the seed's session, crawl again with cookies set to all. Otherwise ask its owner to admit the crawler."
	case WarnAddressRefused:
		return "Workers refuse loopback and private addresses unless they are started with --allow-net, such as --allow-net 127.0.0.0/8."
	case WarnTunnelRefused:
		return tunnelRefusedAdvice
	case WarnProxyOrSite:
		return proxyOrSiteAdvice
	case WarnSurplusAnswer:
		return surplusAnswerAdvice
	case WarnCertificate:
		return "These URLs were not requested, because the crawl's headers would have gone to a site whose certificate is not valid. " +
			"Ask the operator to name its authority in the workers' SSL_CERT_FILE. Or, if the headers may be overheard, retry the crawl with verify_tls set to false."
	case WarnHeadersNotSent:
		return "These pages were fetched without the crawl's headers, so perhaps signed out. Headers go only to the names that the seeds have, and over http only where a seed begins with http://. Give a seed under each name and scheme."
	case WarnSessionNotSent:
		return "The session has cookies or localStorage for these URLs' hosts, which were held back, so they are saved as a stranger sees them. " +
			"A session goes only where your seeds are, and over http only where a seed begins with http://. To archive such a host signed in, give a seed there. " +
			"If the example has a stand-in where the site has an id that is no secret, name that cookie in session.public."
	case WarnSessionEnded:
		return "The site answered these URLs as if nobody were signed in, or the session's cookies had expired or are for another host or scheme, so pages may be saved as a stranger sees them. Sign in again, save a new session, and crawl again. " +
			"If the example is at a host without a seed, that host tried to replace a cookie of your session and was ignored. If pages then look signed out, add a seed at that host."
	case WarnTruncated:
		return "Only the beginning of these responses was saved: they passed max_body_bytes or fetch_timeout_ms, stalled, or broke off. " +
			"The crawl log says which. Raise the limit, or retry the crawl later."
	case WarnEndUnknown:
		return "These responses named no length, and came through a proxy, which hides whether a connection broke. A second request brought no less, but look at the example in replay."
	case WarnTrapSuspected:
		return "Links that look like a crawler trap were not followed. The example is a page that has some. Either their URLs are too long, keep growing or are like a wiki's for editing, " +
			"or pages like it had stopped bringing anything new, as an empty calendar's do. If they are real pages, give them as seeds, or set skip_traps to false and a limit. " +
			"Pages that keep bringing only new pictures get this warning too, but lose no link: they are a gallery, or a trap that draws its pictures. If the example is such a trap, exclude its URLs."
	case WarnBotFilter:
		return "A bot filter answered these URLs with a test for people, and the archive has that in place of the pages. The crawler does not try to pass it. Ask the site's owner to admit the crawler, and then retry the crawl."
	case WarnSameAnswer:
		return "Several URLs got the same answer, which may be a bot filter's, a form for signing in, or a notice of an error. Look at the example in replay. If the site misses a cookie, a search or accepted terms, crawl again with cookies set to all."
	case WarnActionSkipped:
		return "Links that seem to sign out or to change something, such as a basket, a consent or the language of later pages, were not followed. The example is a page that has some. If they are harmless, name them in scope.include."
	case WarnSeedInFolder:
		return "These seeds have moved into a folder on another host, which may be a platform with many members. The crawl keeps to that folder, unless it has a seed list. " +
			"If the whole host is the site, give its home page as a seed."
	case WarnHostGivenUp:
		return "These URLs were given up because their host stayed in trouble. Retry the crawl once that is back. To wait longer for a host that has answered before, raise host_patience_s."
	case WarnEmbedsGivenUp:
		return "These images, styles or scripts were given up because their host did not serve them in time, so some pages will look incomplete. Retry the crawl later."
	case WarnEmbedsLeft:
		return "The crawl reached max_pages or was cancelled before it had fetched these images, styles or scripts, so some pages will look incomplete. " +
			"Crawl again with a higher limit, or with max_bytes or max_pages_per_host, which stop only links."
	case WarnDomainLimit:
		return "These links were left out because their registered domain had reached max_pages_per_domain or max_bytes_per_domain. " +
			"The report's largest domains are the ones concerned. If they are no link farms, crawl them again with a higher limit."
	case WarnHostLimit:
		return "These links were left out because their host had reached max_pages_per_host or max_bytes_per_host. " +
			"The report's largest hosts are the ones concerned. If they are no traps, crawl them again with a higher limit."
	case WarnCrawlLimit:
		return "These links or seeds were left out because the crawl had reached max_bytes or max_seconds. The pages that it saved have their embeds. If you need the rest, crawl again with a higher limit."
	case WarnDepthLimit:
		return "These links were left out because they lie deeper than max_depth. If you need them, crawl again with a higher limit, or with none."
	case WarnFilesLeftOut:
		return "Pages link to documents, pictures, sounds or films that lie outside the scope, and these files were not fetched. The example is a page that has some, or one of the files. " +
			"To get the files, crawl again with scope.linked_files set to any_host."
	case WarnFilesLimit:
		return "These files lie outside the scope, and were left out because the crawl had reached max_linked_files. " +
			"The report lists their hosts. If you need the files, crawl again with a higher limit."
	case WarnFileIsPage:
		return "These links seemed to lead to files, but their sites answered with pages, such as previews. Each page is saved without its pictures and its links. " +
			"If the file lies behind such a page, give the page as a seed, with max_depth set to 1."
	case WarnExpired:
		return "These links state a time at which they expire, and their sites refused them. Retry the crawl, which asks for their pages again to get fresh links. " +
			"If the fresh links are refused too, the site does not admit the crawler to these files, or its pages name links that have expired already."
	case WarnTiles:
		return "These files or pages describe pictures with more tiles than a crawl takes, so the pictures lack their largest sizes. Or they are IIIF manifests that are broken or have over 10,000 pictures. " +
			"The pictures of one manifest share 200,000 tiles. To get up to 10,000 tiles for a picture, give its own descriptor, such as its info.json, as a seed. Nothing gets more than that."
	case WarnTilesLimit:
		return "Pictures that are served in tiles lack these tiles, because the crawl had reached a limit. If it has a limit on bytes or seconds, crawl again with a higher one. " +
			"A crawl also takes at most 1,000,000 tiles, or 100 times max_linked_files if that is more. A crawl or schedule from before format 12 takes no tiles until you set scope.linked_files."
	case WarnScheme:
		return "Pages link to files by ftp or another scheme that the crawler does not speak. The example is a page that has such links, and the report lists their hosts. " +
			"No setting fetches them. If a host offers the same files by https, give those addresses as seeds."
	case WarnBacklogFull:
		return "The collection's backlog had no room for these unsaved URLs, so its watches will not fetch them. To get them, crawl the seeds once without only_new and without limits."
	case WarnStillExcluded:
		return "These URLs came up in the queue while a pattern in scope.exclude matched them, and lifting a pattern brings back only the seeds among such URLs. Add those that you want as seeds, or crawl again."
	case WarnFileInParts:
		return "The imported records of these URLs have only a part of their file: less than their head says, or a range. Parts are not joined, and nothing mends these captures. " +
			"Links show a whole capture in their place if the collection has one, so crawl the URLs into the same collection."
	case WarnFileBroken:
		return "These files are kept as they came, but not all of each could be indexed. The import's list of files says where each is broken. If you have a sound copy, import that."
	case WarnFileMissing:
		return "These files could not be fetched, or differ from what their list says, so they are not kept. The import's list of files says why. Import the list again, which fetches only what is missing."
	case WarnDamaged:
		return "Some of its objects in the store are damaged or missing. Ask the operator to restore them. " +
			"Until then a download that needs them fails, but one with skip_damaged has all the other pages."
	}
	return ""
}

const consentWallAdvice = "These URLs led only to a notice that asks for consent, and the pages behind the notice are missing. " +
	"Only a browser can accept a notice, so the cluster needs a renderer, and the crawl needs render set to auto and clicks set to safe. "

const ownConsentAdvice = "A crawl that is signed in agrees to nothing. For such a crawl, or if nothing else helps, agree in your own browser, save that session, and crawl with it."

// AdviceUnder is Advice for a crawl with these settings, and so does not recommend what the crawl has already.
func (c WarningCode) AdviceUnder(spec *Spec) string {
	switch {
	case spec.IsPassive() && (c == WarnNotCaptured || c == WarnConsentWall):
		return c.Advice() + " This crawl's settings are from an earlier release, and send no form or consent at all. So start a new crawl or schedule, and not a retry."
	case spec.Posts != PostsAll:
	case c == WarnNotCaptured:
		return "These pages make requests that were not sent, so what they would show from the answers is missing. If they are POSTs to another host, give a seed at that host. " +
			"No setting sends WebSockets, POSTs of over 32 KiB, or other forms than those of pagers and of notices about cookies."
	case c == WarnConsentWall:
		return consentWallAdvice + "If the site keeps the answer in a session, set cookies to all. " + ownConsentAdvice
	}
	return c.Advice()
}

// IsTrap reports whether a trap rule left the link out, rather than a choice of the user's.
func (s Skip) IsTrap() bool {
	return s == SkipKnownTrap || s == SkipLength || s == SkipSegments || s == SkipRepeats || s == SkipHops
}

// TrapAdvice is the advice for WarnTrapSuspected once a pattern of URLs is known to keep growing.
func TrapAdvice(pattern string) string {
	return "URLs like the example keep leading to more of their kind, and crowd out the rest of the crawl. If they are not needed, add this to scope.exclude: " + pattern
}
