package crawl

import "strings"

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
	WarnSampled          WarningCode = "scripts_sampled"
	WarnRenderIncomplete WarningCode = "render_incomplete"
	WarnNotCaptured      WarningCode = "not_captured"
	WarnConsentWall      WarningCode = "consent_wall"
	WarnClickWithheld    WarningCode = "click_not_followed"
	WarnAdsLeftOut       WarningCode = "ads_left_out"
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
	WarnBacklogGaps      WarningCode = "backlog_incomplete"
	WarnStillExcluded    WarningCode = "excluded_for_good"
	WarnFileBroken       WarningCode = "file_broken"
	WarnFileInParts      WarningCode = "file_in_parts"
	WarnFileUnlisted     WarningCode = "file_unlisted"
	WarnFileMissing      WarningCode = "file_missing"
	WarnDamaged          WarningCode = "damaged"
)

// Advice tells a crawl's user what the warning means, and what to do about it.
func (c WarningCode) Advice() string {
	switch c {
	case WarnSeedFailed:
		return "A seed could not be fetched, answered with an error, or redirected to no page. Open the seed in a browser, and check its spelling. " +
			"If the seed works by now, retry the crawl once the crawl has ended. After a 404 or the like, start a new crawl instead. " +
			"Adding the seed again does not help, because a crawl saves each URL once."
	case WarnSeedBlocked:
		return "The site refused a seed, in robots.txt or with a status such as 403, so the pages behind the seed are missing. " +
			"Ask the site's owner to admit the crawler, and then retry the crawl."
	case WarnSeedNofollow:
		return "These seeds ask crawlers not to follow their links, so the rest of their sites may be missing. " +
			"If the site's owner agrees, crawl again with nofollow set to ignore."
	case WarnSeedLeadsNowhere:
		return "All the links of these seeds lead out of the crawl's scope, so the crawl followed none. " +
			"If the sites have moved, give the new addresses as seeds. You find the candidates in outside_hosts."
	case WarnNofollow:
		return "These pages ask crawlers not to follow their links. A page that no other page links to is therefore missing. " +
			"If the site's owner agrees, crawl again with nofollow set to ignore."
	case WarnCookiesForgotten:
		return "These pages may lack something that the site keeps in a cookie or a session, such as a language, a search or accepted terms. The crawl gives each page a separate session. " +
			"Look at the example in replay. If the page is wrong, crawl again with cookies set to all. " +
			"The crawl also warns if a seed sets over 8 KiB of cookies, or if too many seeds set cookies. In that case, crawl the site with fewer other seeds, or with a session."
	case WarnRedirectLoop:
		return "These URLs redirect through a check of cookies, and the crawl could save only the redirects. " +
			"If a browser shows pages at these URLs, give the URLs as seeds of a new crawl."
	case WarnSearchCutShort:
		return "These files are saved, but the crawl could not search them to the end, so some of their links were not followed. The files are very large, damaged, or encrypted. " +
			"Open the files, and give the missing links as seeds."
	case WarnLive:
		return "These responses are live streams, or did not end, so the crawl saved only a sample of each. " +
			"For a longer sample, or if the response is really a slow file, set fetch_timeout_ms and crawl again. " +
			"If the example is a live playlist, the sample is the segments that the playlist named when it was fetched. No setting gets later segments."
	case WarnProtected:
		return "These films are saved, but will not play in replay. The films are encrypted, and a player needs a licence from the site. " +
			"No setting helps. Ask the films' owner for a copy."
	case WarnNeedsBrowser:
		return "These pages show nothing until their scripts have run, and no browser ran the scripts. The files that the scripts load are missing, so the pages may replay blank. " +
			"Crawl again with render set to auto. The cluster must have a renderer, which needs Chromium."
	case WarnNotRendered:
		return "No browser ran the scripts of these pages, so the files that the scripts load may be missing. " +
			"If the cluster had no renderer, or too few, ask the operator for more and crawl again. If the crawl reached max_pages or was cancelled, crawl again and let the crawl finish."
	case WarnSampled:
		return "No browser ran the scripts of these pages, because the crawl had already run 500 pages, and pages like these had loaded nothing new. " +
			"Most such pages are whole, but one can lack files that only its own scripts load. To run every page, crawl again with render set to all."
	case WarnRenderIncomplete:
		return "The scripts of these pages did not run to their end, so some of the files that they load may be missing. The scripts took too much time or memory, kept asking for more, or needed files that did not come. " +
			"Check the pages in replay. No setting raises the browser's bounds. If a long list was cut short, give the missing items as seeds. If a seed's script leaves for a site that you want, add that site as a seed."
	case WarnNotCaptured:
		return "These pages make requests that the crawl did not send, so the content from the answers is missing. " +
			"If the site's owner says that the site's POSTs are harmless, crawl again with posts set to all. The crawl then sends the POSTs of scripts, and the forms of pagers and of notices about cookies, to the seeds' hosts. " +
			"No setting sends WebSockets or other forms."
	case WarnConsentWall:
		return consentWallAdvice + "If a form or a POST answers the notice, crawl again with posts set to all. " +
			"If the site keeps the answer in a session, also set cookies to all. " + ownConsentAdvice
	case WarnClickWithheld:
		return "Content behind the buttons or other controls of these pages may be missing. Either a control's request might change something at the site, as a vote does, or the page has too many controls to try. " +
			"Try the example's controls in replay. If content is missing and all the controls are harmless, crawl again with clicks set to all. " +
			"No setting makes a signed-in crawl accept a notice about cookies. For such a notice, agree in your own browser, save the browser's session, and crawl again with that session."
	case WarnAdsLeftOut:
		return "These requests to advertising servers were not made, so pages like the example lack their advertising. By default, only the seeds and the first three pages of each site get theirs. " +
			"To save the advertising of every page, crawl again with ads set to all. That crawl takes several times the CPU."
	case WarnURLFailed:
		return "These URLs gave no response, or still gave a server error at the last try, so their content is missing. The crawl log lists the URLs. Retry the crawl later."
	case WarnURLBlocked:
		return "The site refused these URLs, in robots.txt or with a status such as 403, so their content is missing. After a passing ban, retry the crawl later. " +
			"Otherwise ask the site's owner to admit the crawler, and then retry the crawl."
	case WarnAddressRefused:
		return "These URLs were not fetched, because workers refuse loopback and private addresses. " +
			"Ask the operator to start the workers with --allow-net, such as --allow-net 127.0.0.0/8. Then retry the crawl."
	case WarnTunnelRefused:
		return tunnelRefusedAdvice
	case WarnProxyOrSite:
		return proxyOrSiteAdvice
	case WarnSurplusAnswer:
		return surplusAnswerAdvice
	case WarnCertificate:
		return "These URLs were not requested, because the crawl's headers would have gone to a site whose certificate is not valid. " +
			"Ask the operator to name the certificate's authority in the workers' SSL_CERT_FILE, and then retry the crawl. Or, if others may overhear the headers, retry the crawl with verify_tls set to false."
	case WarnHeadersNotSent:
		return "These pages were fetched without the crawl's headers, so they may be saved as a stranger sees them. " +
			"Headers go only to the seeds' host names, and over http only where a seed begins with http://. Crawl again, with a seed for each host name and scheme."
	case WarnSessionNotSent:
		return "The session has cookies or localStorage for the hosts of these URLs, but the crawl held the session back. So the URLs are saved as a stranger sees them. " +
			"A session goes only to the sites of your seeds, and over http only where a seed begins with http://. To archive another host signed in, crawl again with a seed at that host. " +
			"If the example shows a stand-in in place of an id that is no secret, name the id's cookie in session.public."
	case WarnSessionEnded:
		return "These pages may be saved as a stranger sees them. The site answered as if nobody were signed in, or the session's cookies had expired, or the cookies are for another host or scheme. Sign in again, save a new session, and crawl again. " +
			"If the example is at a host without a seed, that host tried to replace a cookie of your session, and the crawl ignored the new cookie. If pages then look signed out, add a seed at that host."
	case WarnTruncated:
		return "Only the beginning of these responses was saved. Each response passed max_body_bytes or fetch_timeout_ms, stalled, or broke off, and the crawl log says which. " +
			"If a response passed a limit, retry the crawl with a higher limit. Otherwise retry the crawl later."
	case WarnEndUnknown:
		return "The end of these responses may be missing. The responses named no length, and came through a proxy, which hides whether a connection broke. A second request brought no more. " +
			"No setting helps. Compare the example in replay with the site."
	case WarnTrapSuspected:
		return "Links that look like a crawler trap were not followed. The example is a page with such links. Either the URLs are too long, keep growing or look like a wiki's pages for editing, " +
			"or similar pages had stopped bringing anything new, as in an empty calendar. If the links lead to real pages, give the links as seeds. Or set skip_traps to false, give the crawl a limit, and crawl again. " +
			"Pages that keep bringing only new pictures get this warning too, but lose no link. Such pages are a gallery, or a trap that draws pictures. If the example is a trap, exclude the trap's URLs."
	case WarnBotFilter:
		return "A bot filter answered these URLs with a test for people, and the archive has the test in place of the pages. The crawler does not try to pass such tests. " +
			"Ask the site's owner to admit the crawler, and then retry the crawl."
	case WarnSameAnswer:
		return "Several URLs got the same answer, so their real pages may be missing. The answer may be a bot filter's test, a form for signing in, or a notice of an error. " +
			"Look at the example in replay. If the site asks for a cookie, a search or accepted terms, crawl again with cookies set to all."
	case WarnActionSkipped:
		return "The crawl did not follow links that seem to sign out or to change something, such as a basket, a consent or the language of later pages. The example is a page with such links. " +
			"If the links are harmless, name them in scope.include and crawl again."
	case WarnSeedInFolder:
		return "These seeds have moved into a folder on another host, which may be a platform with many members. The rest of that host was left out, unless the crawl has a seed list. " +
			"If the whole host is the site, give the host's home page as a seed."
	case WarnHostGivenUp:
		return "These URLs are missing, because their host stayed in trouble. Retry the crawl once the host is back. To wait longer for a host that has answered before, raise host_patience_s."
	case WarnEmbedsGivenUp:
		return "These images, styles or scripts are missing, because their host did not serve them in time. Some pages will look incomplete. Retry the crawl later."
	case WarnEmbedsLeft:
		return "These images, styles or scripts are missing, because the crawl reached max_pages or was cancelled first. Some pages will look incomplete. " +
			"Crawl again with a higher limit. Or limit the crawl with max_bytes or max_pages_per_host, which stop only links."
	case WarnDomainLimit:
		return "These links were left out because their registered domain had reached max_pages_per_domain or max_bytes_per_domain. " +
			"Look at the largest domains in the report. If those domains are not link farms, crawl again with a higher limit."
	case WarnHostLimit:
		return "These links were left out because their host had reached max_pages_per_host or max_bytes_per_host. " +
			"Look at the largest hosts in the report. If those hosts are not traps, crawl again with a higher limit."
	case WarnCrawlLimit:
		return "These links or seeds were left out because the crawl had reached max_bytes or max_seconds. The saved pages have their images, styles and scripts. If you need the rest, crawl again with a higher limit."
	case WarnDepthLimit:
		return "These links were left out because they lie deeper than max_depth. If you need the pages, crawl again with a higher limit, or without a limit."
	case WarnFilesLeftOut:
		return "Pages link to documents, pictures, sounds or films that lie outside the scope, and these files were not fetched. The example is such a file, or a page that links to such files. " +
			"To get the files, crawl again with scope.linked_files set to any_host."
	case WarnFilesLimit:
		return "These files lie outside the scope, and were left out because the crawl had reached max_linked_files. " +
			"The report lists their hosts. If you need the files, crawl again with a higher limit."
	case WarnFileIsPage:
		return "These links seemed to lead to files, but the sites answered with pages, such as previews. Each page is saved without its pictures and its links, so the file may be missing. " +
			"If the file lies behind such a page, give the page as a seed, with max_depth set to 1."
	case WarnExpired:
		return "These files are missing. Their links state a time of expiry, and the sites refused the links. Retry the crawl: a retry fetches the linking pages again, to get fresh links. " +
			"If the fresh links are refused too, no setting helps. The site then does not admit the crawler to these files, or the site's pages name links that have expired already."
	case WarnTiles:
		return "Some pictures lack their largest sizes. These files or pages describe pictures with more tiles than a crawl takes, or are IIIF manifests that are broken or have over 10,000 pictures. " +
			"The pictures of one manifest share 200,000 tiles. To get up to 10,000 tiles for a picture, give the picture's own descriptor, such as its info.json, as a seed. No setting gets more tiles. " +
			"If the example is a tile, or a page whose script computes a picture's size, the crawl could not work out the picture's other tiles. Only giving their URLs as seeds gets those."
	case WarnTilesLimit:
		return "These tiles of large pictures are missing, because the crawl had reached a limit. If the crawl has a limit on bytes or seconds, crawl again with a higher limit. " +
			"A crawl also takes at most 1,000,000 tiles, or 100 times max_linked_files if that number is larger. A crawl or schedule from before format 12 takes no tiles until you set scope.linked_files."
	case WarnScheme:
		return "Pages link to files by ftp or another scheme that the crawler does not speak, so the files are missing. The example is a page with such links, and the report lists the files' hosts. " +
			"No setting fetches these links. If a host offers the same files by https, give the https addresses as seeds."
	case WarnBacklogGaps:
		return "The collection's backlog may lack URLs under these seeds, because a crawl was deleted or moved, or the backlog's file was lost or could not be written. " +
			"This run has searched the earlier runs for such URLs, but the search can miss some. To fill any gap, crawl the seeds once without only_new and without limits. " +
			"Give a page as a seed if the site no longer links to the page."
	case WarnBacklogFull:
		return "The collection's backlog had no room for these unsaved URLs, so the collection's watches will not fetch them. To get the URLs, crawl the seeds once without only_new and without limits."
	case WarnStillExcluded:
		return "These URLs are missing, because a pattern in scope.exclude matched them when their turn came. Lifting the pattern brings back only seeds. Add the URLs that you want as seeds, or crawl again."
	case WarnFileInParts:
		return "The imported records of these URLs hold only a part of each file: a range, or fewer bytes than the headers state. Parts are not joined, and nothing mends these captures. " +
			"Crawl the URLs into the same collection. Links then show the new, whole capture in place of the part."
	case WarnFileBroken:
		return "These files are kept as they came, but could not be indexed to the end, so some of their captures are missing. The import's list of files says where each file is broken. If you have a sound copy of a file, import the copy."
	case WarnFileUnlisted:
		return "The list counts more files than its pages name, also when they are read in other sizes, so files may be missing. " +
			"Delete this import, and import the list by a URL that asks for all its files on one page. If that warns too, ask whoever runs the list's server."
	case WarnFileMissing:
		return "These files are not kept, because they could not be fetched or differ from what their list says. The import's list of files gives the reason for each. Once the cause is mended, import the list again. The new import fetches only the missing files."
	case WarnDamaged:
		return "Some of the crawl's objects in the store are damaged or missing. Ask the operator to restore the objects, and then verify the crawl. " +
			"Until then, a download that needs the objects fails. A download with skip_damaged has all the other pages."
	}
	return ""
}

const consentWallAdvice = "These URLs led only to a notice that asks for consent, and the pages behind the notice are missing. " +
	"Only a browser can accept a notice, so the cluster needs a renderer, and the crawl needs render set to auto and clicks set to safe. "

const ownConsentAdvice = "A crawl that is signed in agrees to nothing. For such a crawl, or if nothing else helps, agree in your own browser, save the browser's session, and crawl again with that session."

const onlyNewAdvice = " When you crawl again, do so once without only_new. Otherwise the new crawl may skip these pages, because the collection has them already."

// AdviceUnder is Advice for a crawl with these settings. It does not recommend what the crawl has already, and says if only_new is in the way.
func (c WarningCode) AdviceUnder(spec *Spec) string {
	advice := c.adviceForPosts(spec)
	if spec.OnlyNew != nil && strings.Contains(strings.ToLower(advice), "crawl again") && !c.isMendedByOnlyNew() {
		advice += onlyNewAdvice
	}
	return advice
}

// isMendedByOnlyNew reports whether a crawl with only_new gets what is missing, once its limit is higher or its scope is wider.
func (c WarningCode) isMendedByOnlyNew() bool {
	return c == WarnCrawlLimit || c == WarnHostLimit || c == WarnDomainLimit || c == WarnDepthLimit || c == WarnEmbedsLeft || c == WarnFilesLeftOut
}

func (c WarningCode) adviceForPosts(spec *Spec) string {
	switch {
	case spec.IsPassive() && (c == WarnNotCaptured || c == WarnConsentWall):
		return c.Advice() + " This crawl's settings are from an earlier release, and send no form or consent at all. So start a new crawl or schedule, and not a retry."
	case c == WarnClickWithheld && spec.IsSignedIn():
		return c.Advice() + " No setting of clicks helps if the control accepts a notice about cookies. " + ownConsentAdvice
	case spec.Posts != PostsAll:
	case c == WarnNotCaptured:
		return "These pages make requests that the crawl did not send, so the content from the answers is missing. If the requests are POSTs to another host of the page's own domain, give a seed at that host. " +
			"No setting sends POSTs that may change a site to another domain. Nor does any send WebSockets, POSTs of over 32 KiB, or other forms than those of pagers and of notices about cookies."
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
	return "URLs like the example keep leading to more of their kind, and crowd out the rest of the crawl. If you do not need such URLs, add this pattern to scope.exclude: " + pattern
}
