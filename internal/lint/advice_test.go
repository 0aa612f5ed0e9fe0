package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// followsAdvice has a case for each code that names it below.
const followsAdvice = "internal/faulttest TestAUserWhoFollowsAWarningsAdviceGetsThePage"

// adviceTests names, for each warning, a package and a function that provokes the warning, follows the advice and gets the pages.
// Where the advice says that nothing helps, the function only provokes the warning.
var adviceTests = map[string]string{
	"action_not_followed":        followsAdvice,
	"address_refused":            "lab/e2e TestARetryGetsAPrivateAddressOnceTheWorkersAllowIt",
	"ads_left_out":               "internal/renderer TestAdvertisingIsSampledAndTheAdviceGetsAllOfIt",
	"backlog_full":               "internal/faulttest TestACrawlThatOverflowsTheBacklogWarnsAndPushesOutNoWatch",
	"backlog_incomplete":         "internal/faulttest TestARunWarnsOnceIfItsBacklogMayBeIncomplete",
	"bot_filter":                 "internal/coordinator/server TestASavedErrorThatIsAddedAsASeedIsSavedOnceAndARetryGetsIt",
	"certificate_invalid":        "lab/e2e headersNeedACertificate",
	"click_not_followed":         "internal/renderer TestAControlThatMightChangeSomethingIsFollowedOnceTheAdviceIs",
	"consent_wall":               "internal/renderer TestACrawlPassesAWallOrGivesAdviceThatDoes",
	"cookies_forgotten":          "lab/e2e TestEachPageHasASessionOfItsOwnAndTheWarningsAdviceGetsTheRest",
	"crawl_limit_reached":        followsAdvice,
	"damaged":                    "internal/faulttest TestADamagedCrawlIsWholeOnceItsObjectsAreRestored",
	"depth_limit_reached":        followsAdvice,
	"domain_limit_reached":       followsAdvice,
	"embeds_given_up":            followsAdvice,
	"embeds_not_fetched":         "internal/faulttest TestACancelWarnsOfTheEmbedsThatSavedPagesLack",
	"end_unknown":                "lab/e2e hiddenCut", // nothing helps
	"excluded_for_good":          "internal/partition TestLiftingAnExclusionWarnsOfTheQueuedLinksThatAnEarlierFormatHasDropped",
	"file_broken":                "internal/faulttest TestAnotherImportGetsTheFilesThatWereMissingOrBroken",
	"file_in_parts":              "internal/coordinator/public TestAnImportWarnsOfAFileInPartsAndAWholeCaptureTakesItsPlace",
	"file_missing":               "internal/faulttest TestAnotherImportGetsTheFilesThatWereMissingOrBroken",
	"file_unlisted":              "internal/faulttest TestAnImportWarnsOfFilesThatItsListCountsAndDoesNotName",
	"film_protected":             "internal/faulttest TestAProtectedFilmIsWarnedOfAndNoSettingIsAdvised", // nothing helps
	"headers_not_sent":           followsAdvice,
	"host_given_up":              followsAdvice,
	"host_limit_reached":         followsAdvice,
	"link_expired":               "lab/e2e expiredLinks",
	"linked_file_is_page":        "lab/e2e fileThatIsAPage",
	"linked_files_left_out":      "lab/e2e filesInScopeOnly",
	"linked_files_limit_reached": "lab/e2e limitOfLinkedFiles",
	"live_stream":                followsAdvice,
	"needs_browser":              followsAdvice,
	"nofollow":                   followsAdvice,
	"not_captured":               "internal/renderer TestAPagersFormIsSentOnlyOnceTheAdviceIsFollowed",
	"not_rendered":               followsAdvice,
	"scripts_sampled":            "internal/partition TestPagesThatWerePassedOverGetTheirFilesWithRenderSetToAll",
	"proxy_error":                "lab/e2e TestAProxyThatGetsNamesHasNoGatewayErrorSavedAndARetryGetsThePage",
	"redirect_loop":              followsAdvice,
	"render_incomplete":          "internal/renderer TestTheItemsOfAListThatIsCutShortAreSavedAsSeeds",
	"same_answer":                "lab/e2e TestEachPageHasASessionOfItsOwnAndTheWarningsAdviceGetsTheRest",
	"search_cut_short":           followsAdvice,
	"seed_blocked":               followsAdvice,
	"seed_failed":                followsAdvice,
	"seed_leads_nowhere":         followsAdvice,
	"seed_moved_to_folder":       followsAdvice,
	"seed_nofollow":              followsAdvice,
	"session_ended":              followsAdvice,
	"session_not_sent":           followsAdvice,
	"surplus_answer":             "lab/e2e TestASurplusAnswerAfterAStallWarnsAndARetryGetsThePages",
	"tiles_left_out":             "lab/e2e picturesInTiles",
	"tiles_limit_reached":        "lab/e2e tilesBeyondALimit",
	"trap_suspected":             followsAdvice,
	"truncated":                  followsAdvice,
	"tunnel_refused":             "lab/e2e TestARefusedTunnelWarnsAndARetryGetsThePageOnceTheProxyGrantsIt",
	"unsupported_scheme":         "lab/e2e ftpLinks",
	"url_blocked":                followsAdvice,
	"url_failed":                 followsAdvice,
}

// sourceOf joins the files that match a pattern, which begins at the root of the tree.
func sourceOf(t *testing.T, pattern string) string {
	var all strings.Builder
	names, _ := filepath.Glob("../../" + pattern)
	for _, name := range names {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		all.Write(text)
	}
	return all.String()
}

func TestEveryWarningHasATestOfItsAdvice(t *testing.T) {
	var codes []string
	cases := sourceOf(t, "internal/faulttest/advice_test.go")
	for _, constant := range regexp.MustCompile(`(\w+) +WarningCode = "(\w+)"`).FindAllStringSubmatch(sourceOf(t, "internal/crawl/*.go"), -1) {
		name, code := constant[1], constant[2]
		codes = append(codes, code)
		switch pkg, test, listed := strings.Cut(adviceTests[code], " "); {
		case !listed:
			t.Errorf("write a test that follows the advice of %s, and name it in adviceTests", code)
		case !strings.Contains(sourceOf(t, pkg+"/*_test.go"), "\nfunc "+test+"("):
			t.Errorf("%s has no function %s, which is to test the advice of %s", pkg, test, code)
		case adviceTests[code] == followsAdvice && !strings.Contains(cases, "code: crawl."+name+","):
			t.Errorf("%s has no case for %s", test, code)
		}
	}
	for code := range adviceTests {
		if !slices.Contains(codes, code) {
			t.Errorf("no warning has the code %s", code)
		}
	}
}
