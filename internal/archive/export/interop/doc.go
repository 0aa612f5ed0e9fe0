// Package interop holds the tests in which other people's tools judge what a real
// cluster gives out. They skip unless they are told where those tools are:
//
//	FAIRSHARE_JWARC=$(scripts/jwarc.sh) FAIRSHARE_PYTOOLS=$(scripts/pytools.sh) go test ./internal/archive/export/interop
package interop
