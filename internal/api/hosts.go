package api

// HostPatch changes a HostPolicy. What it leaves out stays.
type HostPatch struct {
	DelayMS     *int64 `json:"delay_ms,omitzero" minimum:"0" maximum:"86400000"`
	Connections *int   `json:"connections,omitzero" minimum:"1" maximum:"4096" doc:"At most 64 without widen."`
	Widen       *bool  `json:"widen,omitzero"`
}

// ApplyTo sets the fields that were sent.
func (p HostPatch) ApplyTo(policy *HostRequest) {
	overlay(&policy.DelayMS, p.DelayMS)
	overlay(&policy.Connections, p.Connections)
	overlay(&policy.Widen, p.Widen)
}
