package frontier

// An embed needs no scope, so it can be admitted before the lists are read. A later seed may have its URL, and is then
// recorded as that embed. So this is done only for a caller that cannot go on without them.

import "github.com/harborlight/fairshare/internal/crawl"

// HurryEmbeds has embeds pass the unread seeds from now on. It reports whether any are yet to be admitted.
func (f *Frontier) HurryEmbeds() (waiting bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lists.embedsPass = true
	return f.backlog.embeds > 0
}

// blocksAhead returns the next blocks whose embeds are to pass. They have about as many as can be rescued.
func (s *sieve) blocksAhead() (blocks []*block) {
	if !s.lists.embedsPass || s.backlog.embeds == 0 {
		return nil
	}
	s.backlog.endBlock()
	room := min(s.rescue.room-len(s.rescue.items), s.budget.batchLinks())
	for _, b := range s.backlog.blocks {
		if room -= b.embeds; room < 0 && blocks != nil {
			break
		} else if b.embeds > 0 {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// admitEmbeds leaves them in the backlog too, since admitting a link twice changes nothing.
func (s *sieve) admitEmbeds(j *job) error {
	var (
		blocks []*block
		limits budget
		batch  backlog
		one    crawl.LinksBuilder
	)
	if s.locked(func() { blocks, limits = s.blocksAhead(), s.budget }); blocks == nil {
		return nil
	}
	for i, b := range blocks {
		err := s.visit(j, b, func(l link) {
			if l.isEmbed() {
				if one.Reset(); !l.own {
					one.AddLink(l.Link)
				}
				batch.append(l.kind, l.from, one.Links(), 1, limits)
			}
		})
		if err != nil {
			return err
		}
		if batch.memoryBytes > limits.backlogBytes() {
			blocks = blocks[:i+1]
			break
		}
	}
	batch.endBlock()
	s.locked(func() { s.scratchBytes = batch.memoryBytes + int64(batch.links)*probeBytes })
	if err := s.sift(j, batch.blocks, false); err != nil {
		return err
	}
	s.locked(func() {
		for _, b := range blocks {
			s.backlog.embeds, b.embeds = s.backlog.embeds-b.embeds, 0
		}
	})
	defer s.cfg.Wake()
	return s.rescueStep(j)
}
