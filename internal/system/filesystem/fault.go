package filesystem

import "runtime/debug"

// CatchMappingFault runs access, and reports whether a memory fault at an address for which isMapped is true ended it. That happens
// when a mapped file is truncated or unreadable. Other panics continue.
func CatchMappingFault(isMapped func(address uintptr) bool, access func()) (hasFaulted bool) {
	previous := debug.SetPanicOnFault(true)
	defer func() {
		debug.SetPanicOnFault(previous)
		if cause := recover(); cause != nil {
			if fault, ok := cause.(interface{ Addr() uintptr }); !ok || !isMapped(fault.Addr()) {
				panic(cause)
			}
			hasFaulted = true
		}
	}()
	access()
	return false
}
