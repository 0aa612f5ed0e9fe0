// Package e2e holds the tests that build the fairshare program and run it as real processes.
//
// All but one need FAIRSHARE_TEST_LONG=1, and -short skips that one too.
// One that needs wget, python3.11-doc, jwarc (FAIRSHARE_JWARC) or
// an S3 store (FAIRSHARE_TEST_S3) is skipped without it, unless FAIRSHARE_REQUIRE_TOOLS=1.
// FAIRSHARE_TEST_OLD lists the earlier releases for the tests of upgrades to start from, as scripts/releases.sh prints them.
// A test that fails keeps its record and its nodes' logs, and says where.
package e2e
