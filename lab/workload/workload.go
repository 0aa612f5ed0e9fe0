// Package workload reads the description of a run, and turns it and a seed into a
// plan: every crawl, with its site, its settings and the moment at which it is submitted.
// The files in lab/workloads are the examples, and the types here are the reference.
package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// A Workload describes a run. Times are counted from the start of the load.
type Workload struct {
	Name  string `yaml:"name"`
	About string `yaml:"about"`
	Seed  uint64 `yaml:"seed"`

	// Warmup is left out of shares, starts and stretches. Crawls arrive until Duration. The rest
	// then have Drain to finish, after which the endless ones are cancelled.
	Warmup   time.Duration `yaml:"warmup"`
	Duration time.Duration `yaml:"duration"`
	Drain    time.Duration `yaml:"drain"`
	// Settle is a wait before CPU and the store are measured, so that sealing is paid for.
	Settle time.Duration `yaml:"settle"`

	Cluster Cluster `yaml:"cluster"`
	Store   Store   `yaml:"store"`
	Folder  string  `yaml:"folder"` // what sites of kind "folder" serve
	Tenants Tenants `yaml:"tenants"`
	Watch   Watch   `yaml:"watch"`
	Groups  []Group `yaml:"groups"`
	Faults  []Fault `yaml:"faults"`
	Random  Random  `yaml:"random_faults"`
	Judge   Judge   `yaml:"judge"`
}

// Cluster is what `lab run` starts.
type Cluster struct {
	Coordinators int      `yaml:"coordinators"`
	Workers      int      `yaml:"workers"`
	Racks        int      `yaml:"racks"`
	Slots        int      `yaml:"slots"`
	MemoryMiB    int      `yaml:"memory_mib"`
	Env          []string `yaml:"env"`   // such as GOMAXPROCS=1
	Flags        []string `yaml:"flags"` // for `fairshare up`
}

// Store says what `lab run` puts between the cluster and its store. See package meter.
type Store struct {
	Metered   bool    `yaml:"metered"`    // count requests and bytes
	PerSecond float64 `yaml:"per_second"` // and let only so many requests through
}

// Tenants own the crawls, a few of them most. With none, the operator does.
type Tenants struct {
	Count      int `yaml:"count"`
	MaxRunning int `yaml:"max_running"` // by default, no bound that the run could reach
	MaxQueued  int `yaml:"max_queued"`
}

// Watch says how closely the clients look.
type Watch struct {
	Status     time.Duration `yaml:"status"`     // between polls of each crawl
	Partitions time.Duration `yaml:"partitions"` // between polls of each crawl's holder
	List       time.Duration `yaml:"list"`       // between listings, overall
	Download   time.Duration `yaml:"download"`   // between downloads of running crawls, overall; zero is never
	Sample     float64       `yaml:"sample"`     // the fraction of crawls whose archives are checked
	Dashboards int           `yaml:"dashboards"` // pages that are open
	Exports    int           `yaml:"exports"`    // clients that download WACZ files, indexes and logs of running crawls
}

// A Group is crawls of one sort: Count of them spread from At until Until, or
// PerMinute arriving at random in that time (by default, to the end).
type Group struct {
	Name      string        `yaml:"name"`
	Count     int           `yaml:"count"`
	PerMinute float64       `yaml:"per_minute"`
	At        time.Duration `yaml:"at"`
	Until     time.Duration `yaml:"until"`
	// Background crawls are left out of starts and stretches, and need not finish.
	Background bool `yaml:"background"`
	// Sites, if set, is the size of a pool that the crawls choose from by Zipf's law.
	// Otherwise each has a site of its own.
	Sites int `yaml:"sites"`
	// Pool, if set, names another group, whose sites it crawls. Both must give the same Site.
	Pool string `yaml:"pool"`
	Site Site   `yaml:"site"`

	Weight         Range `yaml:"weight"`
	Connections    Range `yaml:"connections"`
	DelayMS        Range `yaml:"delay_ms"` // zero unless given
	IgnoreRobots   bool  `yaml:"ignore_robots"`
	MaxPages       Range `yaml:"max_pages"`
	MaxFrontier    Range `yaml:"max_frontier"`
	MaxSlots       Range `yaml:"max_slots"`
	FetchTimeoutMS Range `yaml:"fetch_timeout_ms"`
	MaxBodyBytes   Range `yaml:"max_body_bytes"`
	// Exclude is for patterns that cost time. The audit takes it that they match nothing.
	Exclude []string `yaml:"exclude"`

	Actions []Action `yaml:"actions"`
}

// Site gives ranges for the fields of web.Site.
type Site struct {
	Kind             string `yaml:"kind"`
	Pages            Range  `yaml:"pages"`
	Hosts            Range  `yaml:"hosts"`
	Uneven           Range  `yaml:"uneven"`
	KB               Range  `yaml:"kb"`
	Links            Range  `yaml:"links"`
	Fresh            Range  `yaml:"fresh"`
	TLS              Range  `yaml:"tls"`
	LatencyMS        Range  `yaml:"latency_ms"`
	SlowAfterMS      Range  `yaml:"slow_after_ms"`
	SlowMS           Range  `yaml:"slow_ms"`
	Redirects        Range  `yaml:"redirects"`
	Private          Range  `yaml:"private"`
	Images           Range  `yaml:"images"`
	Flaky            Range  `yaml:"flaky"`
	CrawlDelayS      Range  `yaml:"crawl_delay_s"`
	RobotsKB         Range  `yaml:"robots_kb"`
	LimitConnections Range  `yaml:"limit_connections"`
	LimitDelayMS     Range  `yaml:"limit_delay_ms"`
}

// An Action is something that a user does to a crawl, After submitting it.
type Action struct {
	After time.Duration `yaml:"after"`
	Do    string        `yaml:"do"`
	// For Patch; those left out stay as they are.
	Weight      Setting `yaml:"weight"`
	Connections Setting `yaml:"connections"`
	DelayMS     Setting `yaml:"delay_ms"`
	MaxSlots    Setting `yaml:"max_slots"`
}

// A Setting is a number that may be left out. A pointer would not do: gob
// saves a pointer to zero as no pointer, and a delay of zero is a setting.
type Setting struct {
	Given bool
	Value int
}

// UnmarshalYAML reads a Setting.
func (s *Setting) UnmarshalYAML(node *yaml.Node) error {
	s.Given = true
	return node.Decode(&s.Value)
}

// The values of Action.Do.
const (
	Suspend = "suspend"
	Resume  = "resume"
	Cancel  = "cancel"
	Patch   = "patch"
)

// A Fault is done to Target at At, and undone For later; never, if For is zero.
type Fault struct {
	At time.Duration `yaml:"at"`
	Do string        `yaml:"do"`
	// Target is a node's name, or one of: worker, coordinator (Count of them at random), leader,
	// holder (of a running crawl of Group, or of any), rack (all workers in such a holder's rack), all.
	Target string        `yaml:"target"`
	Count  int           `yaml:"count"`
	Group  string        `yaml:"group"`
	For    time.Duration `yaml:"for"`
	Disk   string        `yaml:"disk"` // what becomes of a stopped node's directory
}

// The values of Fault.Do and Fault.Disk.
const (
	Kill     = "kill"     // SIGKILL
	Term     = "term"     // SIGTERM
	Freeze   = "freeze"   // SIGSTOP
	Snapshot = "snapshot" // copy the directory, for a later Rollback

	Wipe     = "wipe"
	Rollback = "rollback"
)

// Random draws faults from Choices, one at a time, with about Gap of calm between them.
type Random struct {
	At      time.Duration `yaml:"at"`
	Until   time.Duration `yaml:"until"`
	Gap     time.Duration `yaml:"gap"`
	Choices []Fault       `yaml:"choices"`
}

// Judge turns figures into verdicts. Wrong answers and breaches of politeness always
// fail a run; these depend on the machine having CPU to spare, or on the sort of run.
type Judge struct {
	Share5m   float64 `yaml:"share_5m"` // the least fraction of its share that a crawl may get
	Share30s  float64 `yaml:"share_30s"`
	Busy      float64 `yaml:"busy"`       // the least fraction of usable slots in use
	Turns     float64 `yaml:"turns"`      // the least fraction of its turns at a shared host
	Memory    bool    `yaml:"memory"`     // no worker's resident memory passes its limit
	NoRefetch bool    `yaml:"no_refetch"` // no page is served twice to a crawl
	Frontier  bool    `yaml:"frontier"`   // even unfinished crawls have discovered all that their pages imply
	Fenced    bool    `yaml:"fenced"`     // a frozen worker was in fact replaced, so that fencing was put to the test
}

// Parse reads a workload. Each override is PATH=YAML, such as cluster.workers=10 or
// groups.small.site.pages=5..50; an item of a list is found by its name or its index.
func Parse(data []byte, overrides ...string) (*Workload, error) {
	var tree map[string]any
	if err := yaml.Unmarshal(data, &tree); err != nil {
		return nil, err
	}
	if tree == nil {
		return nil, errors.New("the workload is empty")
	}
	for _, override := range overrides {
		path, text, _ := strings.Cut(override, "=")
		var value any
		err := yaml.Unmarshal([]byte(text), &value)
		if err = cmp.Or(err, set(tree, strings.Split(path, "."), value)); err != nil {
			return nil, fmt.Errorf("set %s: %w", override, err)
		}
	}
	data, err := yaml.Marshal(tree)
	if err != nil {
		return nil, err
	}
	w := &Workload{
		Seed: 1, Drain: 2 * time.Minute,
		Cluster: Cluster{Coordinators: 1, Workers: 2, Racks: 1, Slots: 64, MemoryMiB: 512},
		Watch:   Watch{Status: 250 * time.Millisecond, Partitions: time.Second, List: time.Second, Sample: 1},
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(w); err != nil {
		return nil, err
	}
	return w, w.check()
}

func set(node any, path []string, value any) error {
	switch node := node.(type) {
	case map[string]any:
		if len(path) == 1 {
			node[path[0]] = value
			return nil
		}
		if node[path[0]] == nil {
			node[path[0]] = map[string]any{}
		}
		return set(node[path[0]], path[1:], value)
	case []any:
		for i, item := range node {
			if fields, ok := item.(map[string]any); ok && len(path) > 1 && (fields["name"] == path[0] || fmt.Sprint(i) == path[0]) {
				return set(item, path[1:], value)
			}
		}
	}
	return fmt.Errorf("nothing is called %q", path[0])
}

func (w *Workload) check() error {
	if w.Duration <= 0 || len(w.Groups) == 0 || min(w.Watch.Status, w.Watch.Partitions, w.Watch.List) <= 0 {
		return errors.New("a workload needs a duration, a group, and intervals to watch at")
	}
	for _, g := range w.Groups {
		for _, a := range g.Actions {
			if a.Do != Suspend && a.Do != Resume && a.Do != Cancel && a.Do != Patch {
				return fmt.Errorf("group %s: no action is called %q", g.Name, a.Do)
			}
		}
	}
	for _, faults := range [][]Fault{w.Faults, w.Random.Choices} {
		for _, f := range faults {
			if f.Do != Kill && f.Do != Term && f.Do != Freeze && f.Do != Snapshot {
				return fmt.Errorf("no fault is called %q", f.Do)
			}
			if f.Disk != "" && (f.Disk != Wipe && f.Disk != Rollback || f.Do != Kill && f.Do != Term) {
				return fmt.Errorf("cannot %s a node and %q its disk", f.Do, f.Disk)
			}
		}
	}
	if len(w.Random.Choices) > 0 && w.Random.Gap <= 0 {
		return errors.New("random faults need a gap")
	}
	return nil
}

// Scale multiplies the numbers of workers, tenants, crawls and shared sites, and the store's limit.
func (w *Workload) Scale(factor float64) {
	scale := func(n *int) { *n = int(math.Ceil(float64(*n) * factor)) }
	scale(&w.Cluster.Workers)
	scale(&w.Tenants.Count)
	w.Store.PerSecond *= factor
	for i := range w.Groups {
		scale(&w.Groups[i].Count)
		scale(&w.Groups[i].Sites)
		w.Groups[i].PerMinute *= factor
	}
}
