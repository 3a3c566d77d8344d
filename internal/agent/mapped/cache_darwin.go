package mapped

// ReadCached reads nothing on macOS, which cannot tell whether a read would wait.
func (*File) ReadCached([]byte, int64) (count int, mayWait bool) { return 0, false }
