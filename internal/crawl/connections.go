package crawl

// This file has what a crawl knows of connections and proxies.

// These are in the detail of a URL that failed at the operator's proxy.
const (
	TunnelRefused = "the proxy refuses a tunnel to the site's address"
	ProxyOrSite   = "the proxy or the site answered"
)

// KeepsAlive reports whether a connection may carry more than one request.
func (s *Spec) KeepsAlive() bool { return s.KeepAlive == nil || *s.KeepAlive }

// FailInDoubt marks a saved URL whose response may be another URL's. It is in no count, and a retry asks for the URL again.
const FailInDoubt Skip = "answer_in_doubt"

const (
	tunnelRefusedAdvice = "These URLs are missing, because the cluster's proxy opens no tunnel to their addresses. Ask the operator to allow such tunnels: Squid needs the line \"acl SSL_ports port 80\". " +
		"If the proxy itself refuses inner networks, the operator can start the nodes with --proxy-gets-names instead. Then retry the crawl."
	proxyOrSiteAdvice = "These URLs got an error, such as 407, 502 or 504. The error may come from the site or from the cluster's proxy, so nothing is saved for the URLs. Retry the crawl later. " +
		"If the site's own error is to be saved, the operator must start the nodes without --proxy-gets-names."
	surplusAnswerAdvice = "The site sent more answers than the crawl sent requests, so these URLs may be saved with each other's content. Retry the crawl with keep_alive set to false."
)
