package mapped

// IsCached is always true on macOS.
func (*File) IsCached(int64) bool { return true }
