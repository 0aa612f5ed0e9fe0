// Package model has only tests. They simulate the protocol of a divided crawl, on a web of 64 URLs and with none of the product's code.
//
// Holders crash, or live on after they were replaced. Messages are lost, doubled and reordered. Parts split, max_pages is lowered,
// garbage is collected, and the ledger falls back to its copy in the store. A page has other links at each fetch,
// redirects lead from part to part and in circles, and a redirected seed widens the scope.
//
// The protocol must pass every run, and each variant that lacks one of its rules must fail some. So a rule that is listed
// in model_test.go cannot be spared. The model leaves out rendering, shares and the limits other than max_pages.
package model
