// Package e2e holds the tests that build the fairshare program and run it as real processes.
//
// They are skipped by -short, and the slowest need FAIRSHARE_TEST_LONG=1.
// One that needs wget, python3.11-doc, jwarc (FAIRSHARE_JWARC) or
// an S3 store (FAIRSHARE_TEST_S3) is skipped without it, unless FAIRSHARE_REQUIRE_TOOLS=1.
// FAIRSHARE_TEST_OLD names an earlier fairshare program, for the test of upgrades to start from.
// A test that fails keeps its record and its nodes' logs, and says where.
package e2e
