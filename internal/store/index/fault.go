package index

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

// readRuns calls read, which uses the mappings of runs. It treats a memory fault in one of them as damage of that file.
func (x *Index) readRuns(runs []*run, read func() error) (err error) {
	var faultIndex int
	isMapped := func(address uintptr) bool {
		faultIndex = slices.IndexFunc(runs, func(r *run) bool { return address-uintptr(unsafe.Pointer(&r.mapping[0])) < uintptr(len(r.mapping)) })
		return faultIndex >= 0
	}
	if filesystem.CatchMappingFault(isMapped, func() { err = read() }) {
		return x.reportCorruption(runs[faultIndex].end-1, fmt.Errorf("%s is truncated or unreadable", runs[faultIndex].path))
	}
	return err
}
