package public

// A replay link is a collection's address for a while, such as https://archive.example.org/.link/SECRET. Every view
// of a public collection lies below it, also if the collection is private. Nothing is stored, so any coordinator honours it.
//
// Archived scripts never get the secret. It appears only in the address of our own frame, at an origin where no archived
// script runs. The origin that replays the pages has no credential at all, not even a cookie. Its service worker asks the
// frame for each capture (static/frame.js), and the frame asks for nothing but captures, and only while it is open.

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// linkTenant stands in a link's path where a tenant's name would, and its secret stands for the collection's.
	linkTenant = ".link"
	// byOperator stands for the id of the operator's token.
	byOperator = "-"

	// signInLife is the time in which a browser must open the address that signs it in.
	signInLife                = time.Minute
	signInPath, signInCookie  = ".sign-in/", "signed-in"
	relayedPath, relayedBelow = "/.relayed/", ".captures/"
	// relayableField marks the answers that have no secret. The frame hands no other to the service worker. A path alone
	// would not do, since a proxy that decodes paths leads from .captures/..%2f to the link's front page.
	relayableField = "Fairshare-Relayable"
)

var (
	errDeadLink = &problem{status: http.StatusUnauthorized, Title: "This link does not work",
		Detail: "The link is wrong or has expired, or the token that made it has ended. Ask for a new one."}
	errOtherTab = &problem{status: http.StatusNotFound, Title: "Open this page in its own tab",
		Detail: "Pages of a private collection are shown only in the tab in which you opened the collection. Go back to that tab, and follow the link there."}
)

// ReplayLinks makes and checks replay links. A link is signed together with the digest of the token that made it, and with the id of its
// collection. So it ends with that token, and does not open a later collection of the same name.
type ReplayLinks struct {
	Origin        Origin
	Ledger        *ledger.Ledger
	Secret        string // the cluster's
	OperatorToken string // empty: Secret
}

// A claim is what a secret says of itself.
type claim struct {
	tenant, name, tokenID string
	expiry                int64
}

func (c claim) String() string {
	return base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "%s/%s/%s/%d", c.tenant, c.name, c.tokenID, c.expiry))
}

// claimOf reads a secret without checking it. Parts that do not parse yield a claim with another secret.
func claimOf(secret string) claim {
	encoded, _, _ := strings.Cut(secret, ".")
	text, _ := base64.RawURLEncoding.DecodeString(encoded)
	parts := append(strings.SplitN(string(text), "/", 4), "", "", "")
	expiry, _ := strconv.ParseInt(parts[3], 10, 64)
	return claim{parts[0], parts[1], parts[2], expiry}
}

func (k ReplayLinks) mac(parts ...string) string {
	mac := hmac.New(sha256.New, []byte(k.Secret))
	mac.Write([]byte("replay link\x00" + strings.Join(parts, "\x00")))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

func (k ReplayLinks) operatorsDigest() []byte {
	digest := sha256.Sum256([]byte(cmp.Or(k.OperatorToken, k.Secret)))
	return digest[:]
}

// secretOf takes a nil maker for the operator.
func (k ReplayLinks) secretOf(collection *wire.CollectionRecord, maker *wire.TokenRecord, expiry int64) string {
	if maker == nil {
		maker = &wire.TokenRecord{Id: byOperator, Sha256: k.operatorsDigest()}
	}
	c := claim{collection.Tenant, collection.Name, maker.Id, expiry}.String()
	return c + "." + k.mac("secret", c, collection.Id, fmt.Sprintf("%x", maker.Sha256))
}

func (k ReplayLinks) ticketOf(secret string, expiry int64) string {
	return fmt.Sprint(expiry, ".", k.mac("ticket", secret, fmt.Sprint(expiry)))
}

// Make returns a link, and a second address for it that signs a browser in. The maker is nil for the operator.
// Both are empty if the cluster has no public origin.
func (k ReplayLinks) Make(collection *wire.CollectionRecord, maker *wire.TokenRecord, expiry time.Time) (link, signingIn string) {
	secret := k.secretOf(collection, maker, expiry.Unix())
	if link = k.Origin.URL(linkTenant, secret); link == "" {
		return "", ""
	}
	return link, link + "/" + signInPath + k.ticketOf(secret, time.Now().Add(signInLife).Unix())
}

// open returns the collection of a link that is still valid.
func (k ReplayLinks) open(ctx context.Context, consistency ledger.Consistency, secret string) (*wire.CollectionRecord, error) {
	c := claimOf(secret)
	collection, err := ledger.Read(ctx, k.Ledger, consistency, func(s *rules.State) (ledger.Collection, error) { return s.Collections.Get(c.tenant, c.name) })
	var maker *wire.TokenRecord
	if err == nil && c.tokenID != byOperator {
		maker, err = ledger.Read(ctx, k.Ledger, consistency.Synced(), func(s *rules.State) (*wire.TokenRecord, error) {
			return s.Accounts.Token(c.tenant, c.tokenID, time.Now())
		})
	}
	switch {
	case errors.Is(err, ledger.ErrNotFound):
		return nil, errDeadLink
	case err != nil:
		return nil, err
	case !equal(secret, k.secretOf(collection.Record, maker, c.expiry)), time.Now().Unix() >= c.expiry:
		return nil, errDeadLink
	}
	return collection.Record, nil
}

// isSignedIn reports whether a request that has a valid link also has a token of its tenant, or the cookie of a browser that was signed in.
func (k ReplayLinks) isSignedIn(ctx context.Context, consistency ledger.Consistency, in *http.Request, secret string) (bool, error) {
	for _, cookie := range in.CookiesNamed(signInCookie) {
		if equal(cookie.Value, k.mac("cookie", secret)) {
			return true, nil
		}
	}
	scheme, token, _ := strings.Cut(in.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return false, nil
	} else if digest := sha256.Sum256([]byte(token)); hmac.Equal(digest[:], k.operatorsDigest()) {
		return true, nil
	}
	found, err := k.Ledger.Authenticate(ctx, consistency.Synced(), token)
	if errors.Is(err, ledger.ErrNoToken) {
		return false, nil
	}
	return err == nil && found.Tenant == claimOf(secret).tenant, err
}

func equal(given, wanted string) bool { return hmac.Equal([]byte(given), []byte(wanted)) }

// idOf names a link where archived scripts can see the name. Unlike a secret, it has no dot.
func idOf(secret string) string { return labelOf(linkTenant, secret) }

// serveReplayLink answers a request below a replay link.
func (r *request) serveReplayLink(secret, rest string) error {
	if !strings.Contains(secret, ".") {
		return errOtherTab
	}
	c := claimOf(secret)
	r.secret, r.tenant, r.name = secret, c.tenant, c.name
	r.reply.Header().Set("Referrer-Policy", "no-referrer")
	if framing := r.cfg.Origin.framing(idOf(secret)); r.Host == framing.host {
		r.origin = framing
	} else if r.cfg.Origin.isLocal() && r.loaderURL(booth{}) != "" && r.Header.Get("Sec-Fetch-Dest") == "document" {
		r.redirect(http.StatusFound, framing.URL(linkTenant, secret)+"/"+rest)
		return nil
	}
	if rest, ok := strings.CutPrefix(rest, signInPath); ok {
		r.signIn(rest)
		return nil
	}
	if rest, r.forViewer = strings.CutPrefix(rest, relayedBelow); r.forViewer {
		r.reply.Header().Set(relayableField, "true")
	}
	l, err := parseLink(rest)
	if err != nil || r.forViewer && l.view != asServed {
		return errNoSuchPage
	}
	r.wantsData = r.wantsData || l.view.isData()
	return r.serveLink(l)
}

// signIn leads on to the plain link, so that an address which is copied from the browser signs nobody else in.
func (r *request) signIn(ticketAndRest string) {
	ticket, rest, _ := strings.Cut(ticketAndRest, "/")
	digits, _, _ := strings.Cut(ticket, ".")
	if expiry, _ := strconv.ParseInt(digits, 10, 64); time.Now().Unix() < expiry && equal(ticket, r.cfg.Links.ticketOf(r.secret, expiry)) {
		http.SetCookie(r.reply, &http.Cookie{
			Name: signInCookie, Value: r.cfg.Links.mac("cookie", r.secret), Path: r.path(),
			HttpOnly: true, Secure: r.origin.scheme == "https", SameSite: http.SameSiteLaxMode,
		})
	}
	r.redirect(http.StatusFound, r.home()+"/"+rest)
}
