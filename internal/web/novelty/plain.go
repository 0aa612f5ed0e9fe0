package novelty

// Plain returns a URL without the parameters that are idle at every site.
func Plain(url string) string { return without(url, parameter.isIdleEverywhere) }
