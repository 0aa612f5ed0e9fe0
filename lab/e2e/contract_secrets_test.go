package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const password, withPassword = "opensesame", `"headers": {"Authorization": "opensesame"}`

func TestContractOfSecrets(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) *installation { return plan(t, binary) }, map[string]func(*installation){
		"certificates": headersNeedACertificate, "at rest": secretsAtRest,
	})
}

func headersNeedACertificate(in *installation) {
	var leaked atomic.Bool
	site := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != password {
			w.WriteHeader(http.StatusForbidden)
		} else if r.Host != "example.com" { // the name in its certificate
			leaked.Store(true)
		}
	}))
	site.Config.ErrorLog = log.New(io.Discard, "", 0)
	site.StartTLS()
	defer site.Close()
	noError(in.T, os.WriteFile(in.path("authority"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate().Raw}), 0o600))
	in.workerFlags = []string{"--connect-to", "*=" + site.Listener.Addr().String()}
	in.open()
	unknown := in.submit("https://example.com/", hasty, withPassword)
	unknown.until("finished").has(in.T, "progress.failed", 1, "warnings.0.code", "certificate_invalid")
	in.signal(workers, syscall.SIGTERM)
	in.env = []string{"SSL_CERT_FILE=" + in.path("authority")}
	in.start(workers)
	unknown.retry("{}").until("finished").has(in.T, "seed_saved", true)

	in.submit("https://example.com/", hasty, withPassword).until("finished").has(in.T, "seed_saved", true, "verify_tls", true)
	in.submit("https://impostor.test/", hasty).until("finished").has(in.T, "progress.saved", 1)
	var refused job
	for _, robots := range []string{"obey", "ignore"} {
		refused = in.submit("https://impostor.test/", withPassword, `"politeness": {"delay_ms": 0, "robots": "`+robots+`"}`)
		refused.until("finished").has(in.T, "progress.failed", 1, "warnings.0.code", "certificate_invalid")
	}
	same(in.T, "the impostor got the password", leaked.Load(), false)

	refused.id = in.call(201, "POST", "/v1/crawls/"+refused.id+"/retry", `{"verify_tls": false}`).text("id")
	refused.until("finished").has(in.T, "seed_saved", true)
}

func (in *installation) filesHave(text string) bool {
	return slices.ContainsFunc(objects(in.dir, ""), func(path string) bool {
		data, _ := os.ReadFile(path) // It may have been deleted meanwhile.
		return bytes.Contains(data, []byte(text))
	})
}

func (in *installation) logs() (all string) {
	for name := range strings.FieldsSeq(everything) {
		all += in.log(name)
	}
	return all
}

// secretsAtRest begins under format 6, if that has been built, and then changes the cluster's secret.
func secretsAtRest(in *installation) {
	reopen := func(env ...string) {
		in.signal(everything, syscall.SIGKILL)
		in.env = env
		in.open()
	}
	seed := in.web.site("members.test", routes{"/": func(w http.ResponseWriter, r *http.Request) {
		same(in.T, "the site got", r.Header.Get("Authorization"), password)
		w.WriteHeader(http.StatusNotImplemented) // so that the crawl can be retried
	}})
	current := in.binary
	in.binary, in.coordinatorFlags = format6Or(in.T, current), []string{"--keep-ended", "1s", "--connect-to", in.web.rule()}
	reopen()
	ended := in.submit(seed, hasty, withPassword)
	eventually(in.T, "its record is in the store", func() bool { return len(objects(in.dir, "store/ended")) > 0 })
	waiter := in.tenant("waiter", `, "max_running": 0`)
	queued := waiter.submit(seed, hasty, withPassword)
	waiter.call(201, "POST", "/v1/schedules", `{"cron": "@yearly", "crawl": {"seeds": ["`+seed+`"], `+withPassword+`}}`)
	waiter.call(201, "POST", "/v1/webhooks", `{"url": "http://me:`+password+`@hooks.test/"}`)

	in.signal(everything, syscall.SIGTERM) // What a crash leaves only in etcd's log is taken over into the next log.
	in.binary = current
	reopen()
	for deadline := time.Now().Add(5 * time.Minute); in.filesHave(password); time.Sleep(time.Second) { // etcd compacts only after half a minute.
		if time.Now().After(deadline) {
			in.Fatal("some file still has the password")
		}
	}

	old := in.token
	in.token = rand.Text()
	reopen()
	in.call(200, "PATCH", "/v1/tenants/waiter", `{"max_running": 1}`)
	queued.until("paused").has(in.T, "reason", "secret_changed")
	reopen("FAIRSHARE_OLD_TOKEN=" + old)
	eventually(in.T, "the old secret is not needed", func() bool { return strings.Contains(in.logs(), "no webhook needs FAIRSHARE_OLD_TOKEN any longer") })
	reopen()
	queued.do("resume")
	queued.until("finished").has(in.T, "progress.saved", 1, "encrypted", "absent")
	retry := job{in.user, in.call(201, "POST", "/v1/crawls/"+ended.id+"/retry", "").text("id")}
	retry.until("finished").has(in.T, "progress.saved", 1)
	eventually(in.T, "the webhook is called", func() bool { return len(in.web.requests("hooks.test", "/")) > 0 })
	same(in.T, "the password is in some file", in.filesHave(password), false)
}
