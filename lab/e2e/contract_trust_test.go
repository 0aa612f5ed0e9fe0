package e2e

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// TestContractOfTrust is about whom the cluster lets in, and where it lets crawls go.
func TestContractOfTrust(t *testing.T) {
	t.Parallel()
	d := deploy(t, program(t), t.TempDir(), newInternet(t), "--coordinators", "3", "--workers", "1", "--allow-net", "127.77.0.0/16")
	together(t, d.operator, map[string]func(user){
		"download links": downloadLinks, "rotate and revoke": rotateAndRevoke,
		"any certificate": anyCertificate, "credentials": credentials, "allow-net": allowNet, "the workers' token": workersToken,
	})
}

func selfSigned(t *testing.T, expires time.Time, addresses ...string) tls.Certificate {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	noError(t, err)
	template := &x509.Certificate{NotAfter: expires, IsCA: true, BasicConstraintsValid: true, DNSNames: []string{"somebody.else.test"}}
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		template.IPAddresses = append(template.IPAddresses, net.ParseIP(host))
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	noError(t, err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

func keyPEM(t *testing.T, certificate tls.Certificate) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	noError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// serveAt serves the internet at an address of loopback, over TLS if that is configured.
func (u user) serveAt(ip string, config *tls.Config) (url string) {
	listener, err := net.Listen("tcp", ip+":0")
	noError(u.T, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: u.web}, TLS: config}
	if u.Cleanup(server.Close); config == nil {
		server.Start()
	} else {
		server.StartTLS()
	}
	return server.URL
}

// link returns a download link's path and query.
func (j job) link(query string) string {
	j.Helper()
	return strings.TrimPrefix(j.call(200, "POST", "/v1/crawls/"+j.id+"/download-link"+query, "").text("url"), j.API[0])
}

func downloadLinks(u user) {
	owner := u.tenant("linker", "")
	j, sibling := owner.submit("http://linked.test/", hasty), owner.submit("http://sibling.test/", hasty)
	j.until("finished")
	link, nobody := j.link(""), user{u.T, u.deployment, ""}
	for _, api := range u.API {
		same(u.T, "the archive, by its link at "+api, bytes.Equal(ask(api, "", "GET", link, "").body, j.get("/warc").body), true)
	}
	same(u.T, "a WACZ, by its link", string(nobody.call(200, "GET", j.link("?format=wacz"), "").body[:2]), "PK")
	expires, err := time.Parse(time.RFC3339, j.call(200, "POST", "/v1/crawls/"+j.id+"/download-link", "").text("expires_at"))
	noError(u.T, err)
	same(u.T, "it lasts", time.Until(expires).Round(5*time.Minute), 15*time.Minute)

	_, ticket, _ := strings.Cut(link, "?")
	for _, call := range []string{"GET /v1/crawls/" + sibling.id + "/warc", "GET /v1/crawls", "GET /wasapi/v1/webdata", "GET /v1/me",
		"POST /v1/crawls/" + j.id + "/cancel", "POST /v1/crawls/" + j.id + "/download-link", "DELETE /v1/crawls/" + j.id} {
		method, path, _ := strings.Cut(call, " ")
		nobody.call(401, method, path+"?"+ticket, "")
	}
	for _, made := range []string{"warc", "wacz", "cdxj", "log", "report"} {
		_, ticket, _ := strings.Cut(j.link("?format="+made), "?")
		for _, used := range []string{"warc", "wacz", "cdxj", "log", "report"} {
			status := ask(u.API[0], "", "GET", "/v1/crawls/"+j.id+"/"+used+"?"+ticket, "").status
			same(u.T, "a link for "+made+" opens "+used, status == 200, made == used)
		}
	}
	for i := strings.Index(link, "=") + 1; i < len(link)-1; i++ { // the last may hold padding
		forged := link[:i] + map[bool]string{true: "3", false: "2"}[link[i] == '2'] + link[i+1:]
		same(u.T, "the status of "+forged, ask(u.API[0], "", "GET", forged, "").status, 401)
	}
}

// workersToken takes the token from a running worker, as someone who had broken into it would.
func workersToken(u user) {
	coordinator, worker := u.Nodes[0], u.Nodes[len(u.Nodes)-1]
	run := func(token string, args ...string) (string, error) {
		cmd := exec.Command(worker.Argv[0], args...)
		cmd.Env = environment("FAIRSHARE_TOKEN=" + token)
		out, err := cmd.CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
	token, err := run(u.Token, "token", "worker")
	noError(u.T, err)
	if held, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", worker.PID)); err == nil {
		same(u.T, "the worker has its token", bytes.Contains(held, []byte(token)), true)
		same(u.T, "the worker has the secret", bytes.Contains(held, []byte(u.Token)), false)
	}
	j := u.submit("http://guarded.test/", hasty)
	j.until("finished")

	intruder, paths := user{u.T, u.deployment, token}, u.call(200, "GET", "/openapi.json", "").at("paths").(map[string]any)
	intruder.call(401, "GET", "/metrics", "")
	for path, methods := range paths {
		for method := range methods.(map[string]any) {
			if path != "/healthz" && path != "/openapi.json" && !strings.HasSuffix(path, "/sign-in/attempt") { // These are for anyone.
				intruder.call(401, strings.ToUpper(method), strings.ReplaceAll(path, "{id}", j.id), "")
			}
		}
	}
	address := strings.TrimPrefix(u.API[0], "http://")
	_, err = run(u.Token, "ledger", "status", address)
	noError(u.T, err)
	for _, args := range [][]string{{"ledger", "status", address}, {"ledger", "restore", address}, coordinator.Argv[1:]} {
		out, err := run(token, args...)
		same(u.T, fmt.Sprint(args[:2], " is refused: ", out), err != nil && strings.Contains(out, "workers' token"), true)
	}
}

func rotateAndRevoke(u user) {
	j, finish := u.tenant("fickle", "").lasting("revoked.test")
	everywhere := func(j job, link string, status int) {
		u.Helper()
		for _, api := range u.API {
			same(u.T, "the token at "+api, ask(api, j.token, "GET", "/v1/crawls/"+j.id, "").status, status)
			same(u.T, "its link at "+api, ask(api, "", "GET", link, "").status, status)
		}
	}
	finish()
	running, _ := j.lasting("unrevoked.test")
	for range 5 {
		old, link := j, j.link("")
		everywhere(old, link, 200)
		j.token = u.call(200, "POST", "/v1/tenants/fickle/token", "").text("token")
		everywhere(old, link, 401)
	}
	link := j.link("")
	everywhere(j, link, 200)
	u.call(204, "DELETE", "/v1/tenants/fickle/token", "")
	everywhere(j, link, 401)
	job{u, running.id}.saves(10)
}

// anyCertificate shows one that signs itself, has expired, and is for another name.
func anyCertificate(u user) {
	certificates := []tls.Certificate{selfSigned(u.T, time.Now().Add(-time.Hour))}
	for i, config := range []*tls.Config{
		{MinVersion: tls.VersionTLS13},
		{MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS10},
		{MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11, CipherSuites: []uint16{tls.TLS_RSA_WITH_3DES_EDE_CBC_SHA}},
		{MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_RSA_WITH_AES_128_CBC_SHA}},
		{ClientAuth: tls.RequestClientCert},
	} {
		ip := fmt.Sprint("127.77.1.", i+1)
		config.Certificates = certificates
		u.web.site(ip, routes{"/": linksTo("/a")})
		url := u.serveAt(ip, config)
		defer u.submit(url, hasty).finishes("", url+"/ "+url+"/a", 0)
	}
}

func credentials(u user) {
	guarded := func(next http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if name, password, _ := r.BasicAuth(); name == "ann" && password == "p@ss:1" {
				next(w, r)
			} else {
				w.WriteHeader(401)
			}
		}
	}
	const given, seed = "http://ann:p%40ss%3A1@members.test/", "http://members.test/"
	u.web.site("members.test", routes{"/": guarded(linksTo("/in /out")), "/in": guarded(html("")), "/out": redirect("http://outside.test/")})
	u.web.site("outside.test", routes{"/": guarded(html(""))})
	j := u.submit(given+" http://outside.test/", hasty, `"scope": {"kind": "any"}`)
	pages := j.finishes("", seed+" "+seed+"in "+seed+"out http://outside.test/", 0)
	for _, output := range []string{"", "/warc", "/log", "/report"} {
		text := j.get(output).body
		if plain, err := gzip.NewReader(bytes.NewReader(text)); err == nil {
			text, _ = io.ReadAll(plain)
		}
		same(u.T, "the password in "+output, bytes.Contains(text, []byte("ann:")) || bytes.Contains(text, []byte("Basic ")), false)
	}
	u.call(422, "POST", "/v1/seed-lists", given)
	for url, status := range map[string]string{seed + "in": "200", "http://outside.test/": "401"} {
		same(u.T, "the status of "+url, strings.HasPrefix(pages[url].block, "HTTP/1.1 "+status), true)
	}
}

// allowNet names only addresses that lead to loopback, lest a failure send a packet anywhere else.
func allowNet(u user) {
	allowed, beside, local := u.serveAt("127.77.2.1", nil), u.serveAt("127.78.2.1", nil), u.serveAt("127.0.0.1", nil)
	port := local[strings.LastIndex(local, ":"):]
	refused := []string{beside + "/"}
	for i, host := range []string{"0.0.0.0", "[::]", "[::ffff:0.0.0.0]", "[::ffff:127.0.0.1]", "127.77.2.1@127.0.0.1"} {
		refused = append(refused, fmt.Sprintf("http://%s%s/%d", host, port, i))
	}
	u.web.site("127.77.2.1", routes{"/robots.txt": redirect(beside + "/robots.txt")})
	u.submit(allowed, hasty).until("finished")
	j := u.submit(allowed+" "+strings.Join(refused, " "), `"politeness": {"delay_ms": 0, "robots": "ignore"}`)
	j.finishes("", allowed+"/", len(refused))
	same(u.T, "refusals in the log", strings.Count(string(j.get("/log").body), " -5002 "), len(refused))
	for _, host := range []string{"127.78.2.1", "127.0.0.1", "0.0.0.0", "::"} {
		same(u.T, "requests to "+host, len(u.web.requests(host, "")), 0)
	}
}
