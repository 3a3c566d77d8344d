package model

import "fmt"

// TraceMemoryError says that one trace needs more memory than a read could reserve. Other traces may be readable.
type TraceMemoryError struct {
	TraceID TraceID
	Cause   error
}

// Error names the trace. `retrace delete` searches the message of a response for that ID.
func (err *TraceMemoryError) Error() string {
	return fmt.Sprintf("trace %s: %v", err.TraceID, err.Cause)
}

func (err *TraceMemoryError) Unwrap() error { return err.Cause }
