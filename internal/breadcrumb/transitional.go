package breadcrumb

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/model"
)

// String returns the version 1 form.
func (e Exact) String() string {
	return fmt.Sprintf("1:%x:%016x:%016x", e.ParentSpanID, e.CallID, e.Caller)
}

// ParseExact parses the version 1 form.
func ParseExact(value []byte) (Exact, bool) {
	exact, _ := (*Key)(nil).Parse(value)
	return exact, exact != Exact{}
}

// FindHost is Key.FindHost with no key.
func FindHost(traceState []byte) model.HostKey { return (*Key)(nil).FindHost(traceState) }
