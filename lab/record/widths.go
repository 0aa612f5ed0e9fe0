package record

import (
	"bufio"
	"io"
	"regexp"
	"strconv"
	"time"
)

// A WidthChange is the leader's own word that it changed the connections to an address or a host.
// It explains a wait, and never excuses one.
type WidthChange struct {
	At                     time.Duration // by the leader's clock
	Server, Reason, Tenant string
	From, To               int
}

var widthLine = regexp.MustCompile(`time=(\S+) .*msg="width changed".* server=(\S+) from=(\d+) to=(\d+) reason=(\S+)(?: tenant="?([^"\s]*))?`)

// ReadWidths adds the changes in a coordinator's log, and passes over its other lines.
func (r *Run) ReadWidths(log io.Reader) error {
	lines := bufio.NewScanner(log)
	lines.Buffer(nil, 16<<20)
	for lines.Scan() {
		fields := widthLine.FindStringSubmatch(lines.Text())
		if fields == nil {
			continue
		}
		at, err := time.Parse(time.RFC3339, fields[1])
		if err != nil {
			return err
		}
		from, _ := strconv.Atoi(fields[3]) // the pattern has only digits
		to, _ := strconv.Atoi(fields[4])
		if at.After(r.Epoch) {
			r.Widths = append(r.Widths, WidthChange{At: at.Sub(r.Epoch), Server: fields[2], From: from, To: to, Reason: fields[5], Tenant: fields[6]})
		}
	}
	return lines.Err()
}
