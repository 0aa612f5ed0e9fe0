package public

// Browsers keep pages apart by their origins and by nothing less, and a replayed page runs its scripts. So each
// collection is replayed at a host name of its own, below that of the Origin. At the Origin itself no archived script runs.

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"net"
	"net/url"
	"strings"
)

// An Origin is where readers find the collections. The zero Origin is that of a cluster which serves none.
type Origin struct{ scheme, host string }

// ParseOrigin reads a URL that has no path.
func ParseOrigin(text string) (Origin, error) {
	u, err := url.Parse(strings.ToLower(strings.TrimSuffix(text, "/")))
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.String() != u.Scheme+"://"+u.Host {
		return Origin{}, errors.New("it must be like https://archive.example.org, without a path")
	}
	return Origin{u.Scheme, strings.TrimSuffix(u.Host, map[string]string{"http": ":80", "https": ":443"}[u.Scheme])}, nil
}

func (o Origin) String() string { return o.scheme + "://" + o.host }

// URL returns a collection's public_url, or nothing for the zero Origin.
func (o Origin) URL(tenant, name string) string {
	if o.host == "" {
		return ""
	}
	return o.String() + pathOf(tenant, name)
}

// pathOf escapes all that pywb or a Link header could take for something else.
func pathOf(tenant, name string) string {
	return "/" + strings.ReplaceAll(url.QueryEscape(tenant), "+", "%20") + "/" + url.PathEscape(name)
}

// replaying returns the origin at which a collection's pages run. An address has no names below it, but browsers
// take every name below localhost for their own machine. At any other address nothing can be replayed.
func (o Origin) replaying(tenant, name string) (_ Origin, ok bool) {
	u := url.URL{Host: o.host}
	if o.isLocal() {
		u.Host = strings.TrimSuffix("localhost:"+u.Port(), ":")
		if id, _, isBooth := strings.Cut(name, boothMark); tenant == linkTenant && isBooth { // It must be of its frame's site too.
			u.Host = labelOf(tenant, id) + "." + u.Host
		}
	} else if net.ParseIP(u.Hostname()) != nil {
		return Origin{}, false
	}
	return Origin{o.scheme, labelOf(tenant, name) + "." + u.Host}, true
}

// framing returns the origin at which a browser gets the frame of a replay link. That is the Origin itself, unless that is local.
// Then it must be of the same site as the origin that replays (see needsOwnSite), and yet another, since its address has the secret.
func (o Origin) framing(id string) Origin {
	id, _, _ = strings.Cut(id, boothMark) // All booths have their frames at one origin.
	if replaying, _ := o.replaying(linkTenant, id); o.isLocal() {
		return Origin{o.scheme, "link." + replaying.host}
	}
	return o
}

func (o Origin) isLocal() bool {
	name := (&url.URL{Host: o.host}).Hostname()
	return name == "localhost" || net.ParseIP(name).IsLoopback()
}

func labelOf(tenant, name string) string {
	digest := sha256.Sum256([]byte(tenant + "/" + name))
	return strings.ToLower(base32.StdEncoding.EncodeToString(digest[:20]))
}

// label returns the first part of a host's name.
func label(host string) string {
	first, _, _ := strings.Cut(strings.ToLower(host), ".")
	return first
}

// isReplayingAt reports whether a host is one at which some collection's pages may run.
func (o Origin) isReplayingAt(host string) bool {
	return len(label(host)) == len(labelOf("", "")) && label(host) != label(o.host)
}
