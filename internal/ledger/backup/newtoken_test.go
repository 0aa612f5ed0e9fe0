package backup_test

import "testing"

// A new crawl is moved off a worker that is silent, or reaches no site, only under its first few tokens.
func TestACrawlThatIsSubmittedAfterARestartBeginsWithTheFirstToken(t *testing.T) {
	simulate(t, func(s *set) {
		s.restart(s.kv.Disk())
		s.awaitService()
		if a := s.follow(s.submit()); a.Head.Token != 1 || a.Inherited {
			t.Errorf("its token is %d; inherited: %v", a.Head.Token, a.Inherited)
		}
	})
}
