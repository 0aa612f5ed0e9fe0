package api

import "time"

// BlockRequest asks that some captures be kept from the public.
type BlockRequest struct {
	URL    string  `json:"url" maxLength:"8192" example:"https://example.org/private/"`
	Match  string  `json:"match,omitempty" enum:"exact,prefix,host,domain" doc:"The default is domain for a url that begins with *., prefix for one that ends with *, and otherwise exact."`
	From   *string `json:"from" required:"false" maxLength:"40" example:"20270131120000" doc:"A timestamp or the start of one, a date, or a time as in RFC 3339. Earlier captures stay public."`
	To     *string `json:"to" required:"false" maxLength:"40" example:"2027" doc:"Later captures stay public, unless they are revisits of a blocked one. So 2027 takes in all of that year."`
	Reason string  `json:"reason" required:"false" maxLength:"1000" doc:"For your own records. Readers are not shown it."`
	Tenant string  `json:"tenant,omitempty" maxLength:"128" doc:"Only the operator may name another than its own."`
}

// A Block keeps captures out of all of a tenant's public collections.
type Block struct {
	ID string `json:"id"`
	BlockRequest
	CreatedAt time.Time `json:"created_at"`
	CreatedBy string    `json:"created_by,omitempty" doc:"The name of the token that made it."`
	// Coverage is nil in a list, since counting reads the collections' indexes.
	*Coverage
}

// Coverage says what a block covers in all of its tenant's collections, private ones too. A list of blocks leaves it out.
type Coverage struct {
	Captures   int      `json:"captures" required:"false" doc:"How many captures it covers now, in all your collections. If that is 0, check the URL and the dates. A list leaves this out."`
	CountedAll bool     `json:"counted_all" required:"false" doc:"False if there were too many to count, or an index could not be read. The block may then cover more."`
	Examples   []string `json:"examples" required:"false" nullable:"false" doc:"Up to five of their URLs. They may differ from url in their spelling, or in a parameter that looks like a session's id."`

	Lookalikes     []string `json:"lookalikes,omitempty" doc:"Up to 20 other URLs at its domain that no block covers, and that may show the same: they have the body or the title of a covered capture, or its URL with more parameters. The likeliest come first."`
	LookalikeCount int      `json:"lookalike_count,omitempty" doc:"How many such URLs were found."`
	MayHaveMore    bool     `json:"may_have_more_lookalikes,omitempty" doc:"Not all captures at its domain could be compared."`
}

// BlockList is all of the caller's blocks, oldest first.
type BlockList struct {
	Blocks []Block `json:"blocks" nullable:"false"`
}
