package arena

// windowMarginBytes covers a typical extent with its header.
const windowMarginBytes = 2048

// readWindow is a copy of the spill file's bytes around the last extent that was read. A pin writes its block just before its
// state record and reads them in the reverse order, so one system call serves both.
//
// Its bytes may be older than those in the writeLog. So the log is searched first, and the window ends with each write.
type readWindow struct {
	startOffset int
	byteCount   int
	data        [2 * windowMarginBytes]byte
}

func (w *readWindow) reset() { w.byteCount = 0 }

// findExtent returns the bytes from the start of the extent at unit, or nil if the window lacks that unit.
func (w *readWindow) findExtent(unit int) []byte {
	start := unit*unitBytes - w.startOffset
	if start < 0 || start+unitBytes > w.byteCount {
		return nil
	}
	return w.data[start:w.byteCount]
}

func getWindowOffset(unit int) int { return max(unit*unitBytes-windowMarginBytes, 0) }

// loadCached moves the window to unit without a wait for the disk. It returns false if a read of unit may wait.
func (w *readWindow) loadCached(file File, unit int) bool {
	var mayWait bool
	w.startOffset = getWindowOffset(unit)
	w.byteCount, mayWait = file.ReadCached(w.data[:], int64(w.startOffset))
	return !mayWait || w.findExtent(unit) != nil
}

// load moves the window to unit. It returns the result of findExtent, or zeros if the read fails.
func (w *readWindow) load(file File, unit int) []byte {
	w.startOffset = getWindowOffset(unit)
	w.byteCount, _ = file.ReadAt(w.data[:], int64(w.startOffset)) // The caller verifies the checksum.
	if extent := w.findExtent(unit); extent != nil {
		return extent
	}
	return make([]byte, unitBytes)
}
