// Command fairshare is a web crawler that many institutions share fairly. The
// one program is the coordinator, the worker, and the client of both.
package main

import (
	"os"

	"github.com/harborlight/fairshare/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
