package store

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/net/http/httpproxy"

	"github.com/harborlight/fairshare/internal/sys/strict"
)

const keysAdvice = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add role=instance to the store's URL for the role of an EC2 instance"

// keysFor follows Amazon's own order: the environment, the credentials file, and then a role, whose keys are renewed. EKS and ECS name theirs
// in the environment. An instance's must be asked for, since on any other machine its address would lead to a stranger.
func keysFor(u *url.URL) (*credentials.Credentials, error) {
	option := u.Query().Get("role")
	if option != "" && option != "instance" {
		return nil, errors.New(`the only role is "instance"; those of EKS and ECS are found without it`)
	}
	if profile := u.Query().Get("profile"); profile != "" { // A replica may be with another provider than the store.
		keys := credentials.NewFileAWSCredentials("", profile)
		if !hasKeys(keys) {
			return nil, fmt.Errorf("neither AWS_SHARED_CREDENTIALS_FILE nor ~/.aws/credentials has keys for the profile %q", profile)
		}
		return keys, nil
	}
	fixed := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if hasKeys(fixed) {
		return fixed, nil
	}
	transport := strict.Transport(&http.Transport{DialContext: new(net.Dialer).DialContext, DisableKeepAlives: true})
	role := &credentials.IAM{Client: &http.Client{Transport: transport, Timeout: stallAfter}}
	switch instance := os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"); {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		role.Endpoint, transport.Proxy = os.Getenv("AWS_ENDPOINT_URL_STS"), environmentsProxy()
	case cmp.Or(os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != "":
	case cmp.Or(option, instance) != "":
		role.Endpoint = instance
	default:
		return fixed, nil // Some stores need none.
	}
	return credentials.New(role), nil
}

func hasKeys(keys *credentials.Credentials) bool {
	value, err := keys.GetWithContext(nil)
	return err == nil && value.AccessKeyID != ""
}

// environmentsProxy stands for http.ProxyFromEnvironment, which names none in a coordinator.
func environmentsProxy() func(*http.Request) (*url.URL, error) {
	proxy := httpproxy.FromEnvironment().ProxyFunc()
	return func(r *http.Request) (*url.URL, error) { return proxy(r.URL) }
}
