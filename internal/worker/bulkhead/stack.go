package bulkhead

// GrowStack gives a new goroutine the stack that the work on a page needs. Growing it later, step by step,
// copies and adjusts every frame each time, which took 2% of a polite worker's CPU.
//
//go:noinline
func GrowStack() {
	var room [10 << 10]byte
	use(room[:])
}

//go:noinline
func use([]byte) {}
