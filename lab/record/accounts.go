package record

// Accounts is what a run has seen of usage and of the audit trail. It is empty unless the workload watches them.
type Accounts struct {
	Tenants []string // their names, by number
	Changes []Change // every try of a call that may change something, apart from attacks
	Bills   []Bill   // in order. The last was read when all had ended
	// Trails are the rows that each tenant was shown at the end, by its name. Whole is what the operator was shown of those tenants.
	Trails map[string][]Row
	Whole  []Row
}

// A Change is one try of a call that may change something.
type Change struct {
	Tenant, Who       string // whose thing it changes, and the name of its token
	Method, Path, Key string
	Status            int    // zero if there was no answer
	ID, State         string // of what its answer describes
}

// A Bill is one answer about all tenants' usage, summed over the months.
type Bill struct {
	Call
	ByTenant map[string]Used
}

// Used is what one tenant has used.
type Used struct {
	Pages       int64
	NewBytes    int64   `json:"new_bytes"`
	ByteDays    float64 `json:"stored_byte_days"`
	SlotSeconds float64 `json:"slot_seconds"`
}

// A Row is an event of the audit trail.
type Row struct {
	ID, Tenant, Who, Method, Path, Subject string
	Status                                 int
}
