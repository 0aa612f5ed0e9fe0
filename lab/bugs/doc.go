// Package bugs has an expected failure for each open bug that a script can show.
//
// Each script under scripts/ is named by its bug's number. It drives real processes in namespaces that have only
// loopback, and runs a control of its own. It exits with 1 while the bug shows, with 0 once that is mended, and with 2
// if it cannot tell. A script is deleted when its fix has a test of its own.
package bugs
