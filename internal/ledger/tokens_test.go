package ledger_test

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestANamedTokenEndsAtOnceEverywhereAndLeavesNoHeir(t *testing.T) {
	for way, end := range map[string]func(*cluster, string){
		"deleted": func(c *cluster, id string) {
			check(c.ledgers[0].Update(c.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error {
				s.Accounts.DeleteToken(tx, "library", id)
				return nil
			}))
		},
		"rotated": func(c *cluster, _ string) { must(c.ledgers[0].RotateToken(c.ctx, ledger.OwnWork, "library")) },
		"revoked": func(c *cluster, _ string) {
			check(c.ledgers[0].Update(c.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error { return s.Accounts.SetToken(tx, "library", nil) }))
		},
		"expired": func(*cluster, string) { time.Sleep(10 * time.Second) },
	} {
		t.Run(way, func(t *testing.T) {
			simulate(t, options{}, func(c *cluster) {
				must(c.ledgers[0].CreateTenant(c.ctx, "library", nil))
				wanted := &wire.TokenRecord{Tenant: "library", ExpiresUnixMs: time.Now().Add(10 * time.Second).UnixMilli()}
				_, secret, err := c.ledgers[0].CreateToken(c.ctx, ledger.OwnWork, wanted, nil, "")
				check(err)
				token := must(c.ledgers[1].Authenticate(c.ctx, ledger.Latest, secret))
				must(c.ledgers[2].Authenticate(c.ctx, ledger.Latest, secret))
				c.clients[1].SetFaults(ledgertest.Faults{WatchDelay: 800 * time.Millisecond})
				c.clients[2].SetFaults(ledgertest.Faults{WatchDelay: 400 * time.Millisecond})
				end(c, token.Id)
				// Two lags in a row can outlast a call, which is then answered neither way.
				wantNoToken := func(what string, call func() (*wire.TokenRecord, error)) {
					_, err := call()
					for began := time.Now(); errors.Is(err, ledger.ErrUnavailable) && time.Since(began) < time.Minute; _, err = call() {
						time.Sleep(time.Millisecond)
					}
					if !errors.Is(err, ledger.ErrNoToken) {
						c.Errorf("%s: %v", what, err)
					}
				}
				wantNoToken("a call that was under way", func() (*wire.TokenRecord, error) {
					heir, _, err := c.ledgers[2].CreateToken(c.ctx, ledger.OwnWork, &wire.TokenRecord{Tenant: "library"}, token, "")
					return heir, err
				})
				wantNoToken("the token", func() (*wire.TokenRecord, error) { return c.ledgers[1].Authenticate(c.ctx, ledger.Latest, secret) })
				wantNoToken("its links", func() (*wire.TokenRecord, error) {
					return ledger.Read(c.ctx, c.ledgers[1], ledger.Latest, func(s *rules.State) (*wire.TokenRecord, error) {
						return s.Accounts.Token("library", token.Id, time.Now())
					})
				})
				if all := must(ledger.Read(c.ctx, c.ledgers[0], ledger.Latest, func(s *rules.State) ([]*wire.TokenRecord, error) { return s.Accounts.Tokens("library"), nil })); slices.ContainsFunc(all, func(t *wire.TokenRecord) bool { return t.Id != token.Id }) {
					c.Errorf("it has an heir: %v", all)
				}
			})
		})
	}
}

func TestTokensAreBoundedWhoeverMakesThemAndExpiredOnesMakeRoom(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		must(c.ledgers[0].CreateTenant(c.ctx, "library", nil))
		create := func(l *ledger.Ledger, expires int64) error {
			_, _, err := l.CreateToken(c.ctx, ledger.OwnWork, &wire.TokenRecord{Tenant: "library", ExpiresUnixMs: expires}, nil, "")
			return err
		}
		check(create(c.ledgers[0], 1))
		var makers sync.WaitGroup
		for _, l := range c.ledgers {
			makers.Go(func() {
				for err := error(nil); !errors.Is(err, ledger.ErrRefused); err = create(l, 0) {
					check(err)
				}
			})
		}
		makers.Wait()
		if all := must(ledger.Read(c.ctx, c.ledgers[0], ledger.Latest, func(s *rules.State) ([]*wire.TokenRecord, error) { return s.Accounts.Tokens("library"), nil })); len(all) != rules.MaxTokens || slices.ContainsFunc(all, func(t *wire.TokenRecord) bool { return t.ExpiresUnixMs != 0 }) {
			c.Errorf("%d tokens, of which the first is %v", len(all), all[0])
		}
	})
}

func TestANewSecretAtTheUpgradeEndsTheOperatorsNamedTokens(t *testing.T) {
	for _, given := range []struct {
		own, old string
		ends     bool
	}{{"", "", false}, {"", "old", true}, {"new", "older\nold", true}, {"short", "short", false}} {
		simulate(t, options{}, func(c *cluster) {
			check(c.ledgers[0].CreateOldToken(c.ctx, "named"))
			client := c.kv.Client(3)
			l := ledger.New(ledger.Config{OperatorToken: given.own, Cipher: ledger.Cipher{Secret: "new", OldSecret: given.old}, Log: slog.New(slog.DiscardHandler)})
			c.clients = append(c.clients, client)
			c.tasks.Go(func() { _ = l.Run(c.ctx, client) })
			time.Sleep(time.Second)
			for range 2 { // without a keyring, and with one
				if _, err := l.Authenticate(c.ctx, ledger.Latest, "named"); errors.Is(err, ledger.ErrNoToken) != given.ends {
					c.Errorf("%+v: the old token gets %v", given, err)
				}
				_, secret, err := l.CreateToken(c.ctx, ledger.OwnWork, &wire.TokenRecord{Tenant: rules.OperatorTenant}, nil, "")
				check(err)
				must(l.Authenticate(c.ctx, ledger.Latest, secret))
			}
		})
	}
}
