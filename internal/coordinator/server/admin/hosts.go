package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// leaderRetry is the time between two tries to ask the leader.
const leaderRetry = 50 * time.Millisecond

func (s *Service) addHostRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "list-hosts", Method: http.MethodGet, Path: "/v1/hosts", Access: httpapi.Operator,
		Summary: "List the hosts that have a politeness of their own"}, s.listHosts)
	httpapi.Add(r, httpapi.Route{ID: "set-host", Method: http.MethodPut, Path: "/v1/hosts/{host}", Access: httpapi.Operator,
		Summary: "Set the most that all crawls together may ask of a host"}, s.setHost)
	httpapi.Add(r, httpapi.Route{ID: "update-host", Method: http.MethodPatch, Path: "/v1/hosts/{host}", Access: httpapi.Operator,
		Summary: "Change a host's own politeness. What the body leaves out stays"}, s.updateHost)
	httpapi.Add(r, httpapi.Route{ID: "get-host", Method: http.MethodGet, Path: "/v1/hosts/{host}", Access: httpapi.Operator,
		Summary: "Get a host's own politeness"}, s.getHost)
	httpapi.Add(r, httpapi.Route{ID: "delete-host", Method: http.MethodDelete, Path: "/v1/hosts/{host}", Access: httpapi.Operator,
		Summary: "Leave a host's politeness to the crawls again"}, s.deleteHost)
}

// HostPath names a host.
type HostPath struct {
	Host string `path:"host" maxLength:"253" example:"news.test" doc:"A host, or *.DOMAIN for each host below a domain."`
}

// name spells the host as the gate does, so that a policy for Bücher.test is
// not silently a policy for nothing.
func (p HostPath) name() (string, error) {
	url, err := weburl.Normalize("http://" + p.Host + ":81/") // a port of its own would not parse
	if err != nil || strings.ContainsAny(p.Host, `/\?#@`) {
		return "", httpapi.Invalid("path.host", "expected a host name like example.org, without scheme, port or path")
	}
	if name := gate.HostName(weburl.Host(url)); name != "" {
		return name, nil
	}
	return "", httpapi.Invalid("path.host", "expected a host name like example.org")
}

// canMatch is false for a name, as spelt by HostPath.name, that is meant as a pattern which the gate does not know.
func canMatch(name string) bool {
	if _, err := netip.ParseAddr(strings.Trim(name, "[]")); err == nil {
		return true
	}
	labels := strings.Split(strings.TrimPrefix(name, gate.Wildcard), ".")
	return !slices.ContainsFunc(labels, func(label string) bool {
		return label == "" || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-_") != ""
	})
}

// storedNames returns the names under which a host has a politeness. Earlier releases kept a final dot.
func (s *Service) storedNames(ctx context.Context, consistency ledger.Consistency, host string) ([]string, error) {
	err := s.cfg.Ledger.Sync(ctx, consistency)
	hosts, _ := ledger.View2(s.cfg.Ledger, (*rules.Hosts).List)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(hosts)), func(name string) bool { return gate.HostName(name) != host }), err
}

func (s *Service) listHosts(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.HostList], error) {
	if err := s.cfg.Ledger.Sync(ctx, caller.Consistency); err != nil {
		return nil, err
	}
	hosts, _ := ledger.View2(s.cfg.Ledger, (*rules.Hosts).List)
	list := api.HostList{Hosts: make([]api.HostPolicy, 0, len(hosts))}
	for _, host := range slices.Sorted(maps.Keys(hosts)) {
		list.Hosts = append(list.Hosts, describeHost(host, hosts[host]))
	}
	return httpapi.ReplyWith(list, nil)
}

type setHostInput struct {
	HostPath
	IfNoneMatch string `header:"If-None-Match" enum:"*" doc:"Answer 409, and change nothing, if the host has a politeness already."`
	Body        api.HostRequest
}

func (s *Service) setHost(ctx context.Context, caller httpapi.Caller, in *setHostInput) (*httpapi.Reply[api.HostPolicy], error) {
	host, err := in.name()
	if err != nil {
		return nil, err
	}
	if !canMatch(host) { // Only here, so that one which an earlier release accepted can be deleted.
		return nil, httpapi.Invalid("path.host", "expected a host name like example.org, or *.example.org for each host below that; no other pattern is known")
	}
	record, err := storedHost(in.Body)
	if err != nil {
		return nil, err
	}
	err = s.editHost(ctx, caller, []string{host}, func(old *wire.HostRecord) (*wire.HostRecord, error) {
		if old != nil && in.IfNoneMatch != "" {
			return nil, fmt.Errorf("%w: %s has a politeness already; change that", ledger.ErrConflict, host)
		}
		return record, nil
	})
	return httpapi.ReplyWith(describeHost(host, record), err)
}

// editHost changes a host's politeness, which is stored under some names, and waits until the workers have heard of it.
func (s *Service) editHost(ctx context.Context, caller httpapi.Caller, names []string, edit func(*wire.HostRecord) (*wire.HostRecord, error)) error {
	err := s.cfg.Ledger.EditHost(ctx, caller.Call, names, edit)
	if err != nil || len(names) == 0 || failpoint.On("unawaited-limit") {
		return err
	}
	for !s.workersKnow(ctx, gate.HostName(names[0])) {
		if !wait.Sleep(ctx, leaderRetry) {
			return ledger.ErrUnavailable
		}
	}
	return nil
}

// workersKnow asks the leader, which answers once they do. A worker that is cut off counts until its lease ends, and no ride outlasts that.
func (s *Service) workersKnow(ctx context.Context, host string) bool {
	if leases, _ := ledger.View2(s.cfg.Ledger, (*rules.Workers).Leases); len(leases) == 0 {
		return true
	}
	address, _ := ledger.View2(s.cfg.Ledger, (*rules.Workers).Leader)
	if address == "" {
		return false
	}
	asking, cancel := context.WithTimeout(ctx, timing.AwaitHolderFor) // The leader may have frozen.
	defer cancel()
	reply, err := rpc.NewLeaderClient(s.cfg.Network.Conn(address)).AwaitPolicy(asking, &rpc.AwaitPolicyRequest{Name: host})
	return err == nil && s.borrowersKnow(ctx, reply.Partitions)
}

// borrowersKnow waits until the holders of some partitions say that their borrowers have heard of all recalls.
// Without that word it waits until a borrower that has not heard must have stopped. It is false only if ctx ends.
func (s *Service) borrowersKnow(ctx context.Context, partitions []string) bool {
	stopped := time.Now().Add(timing.BorrowerStopsAfter)
	asking, cancel := context.WithDeadline(ctx, stopped)
	defer cancel()
	var calls contain.Group
	for _, id := range partitions {
		calls.Go(func() error {
			holder := ledger.Ask(s.cfg.Ledger, (*rules.Crawls).Holding, id).Address
			if holder == "" {
				return ledger.ErrUnavailable
			}
			_, err := rpc.NewLenderClient(s.cfg.Network.Conn(holder)).AwaitOrders(asking, &rpc.AwaitOrdersRequest{Crawl: id, Recalls: true})
			return err
		})
	}
	return calls.Wait() == nil || wait.Sleep(ctx, time.Until(stopped))
}

func storedHost(r api.HostRequest) (*wire.HostRecord, error) {
	if r.Connections > gate.MaxConnections && !r.Widen {
		return nil, httpapi.Invalid("body.connections", "no crawl can ask for more than %d, so set widen", gate.MaxConnections)
	}
	return &wire.HostRecord{DelayMs: r.DelayMS, Connections: int64(r.Connections), Widen: r.Widen}, nil
}

type updateHostInput struct {
	HostPath
	Body api.HostPatch
}

func (s *Service) updateHost(ctx context.Context, caller httpapi.Caller, in *updateHostInput) (*httpapi.Reply[api.HostPolicy], error) {
	host, err := in.name()
	if err != nil {
		return nil, err
	}
	names, err := s.storedNames(ctx, caller.Consistency, host)
	if err != nil {
		return nil, err
	}
	err = s.editHost(ctx, caller, names, func(old *wire.HostRecord) (*wire.HostRecord, error) {
		if old == nil {
			return nil, fmt.Errorf("host policy %w", ledger.ErrNotFound)
		}
		policy := api.HostRequest{DelayMS: old.DelayMs, Connections: int(old.Connections), Widen: old.Widen}
		in.Body.ApplyTo(&policy)
		return storedHost(policy)
	})
	if err != nil {
		return nil, err
	}
	return s.getHost(ctx, caller, &in.HostPath)
}

func (s *Service) getHost(ctx context.Context, caller httpapi.Caller, in *HostPath) (*httpapi.Reply[api.HostPolicy], error) {
	host, err := in.name()
	if err != nil {
		return nil, err
	}
	names, err := s.storedNames(ctx, caller.Consistency, host)
	if err != nil {
		return nil, err
	}
	record, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (*wire.HostRecord, error) { return state.Hosts.Get(append(names, host)[0]) })
	return httpapi.ReplyWith(describeHost(host, record), err)
}

func (s *Service) deleteHost(ctx context.Context, caller httpapi.Caller, in *HostPath) (*struct{}, error) {
	host, err := in.name()
	if err != nil {
		return nil, err
	}
	names, err := s.storedNames(ctx, caller.Consistency, host)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("host policy %w", ledger.ErrNotFound)
	}
	return nil, s.editHost(ctx, caller, names, func(*wire.HostRecord) (*wire.HostRecord, error) { return nil, nil })
}

func describeHost(host string, record *wire.HostRecord) api.HostPolicy {
	return api.HostPolicy{Host: host, DelayMS: record.GetDelayMs(), Connections: int(record.GetConnections()), Widen: record.GetWiden()}
}
