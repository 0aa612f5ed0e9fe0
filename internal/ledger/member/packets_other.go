//go:build !linux

package member

func (raftConn) packets() packets { return packets{} }
