//go:build !amd64

package fieldcodec

// usesAssembly says whether encodeShortFields encodes anything.
var usesAssembly = false

// encodeShortFields leaves every field to encodeField.
func (e *Encoder) encodeShortFields(start, _ uint32) uint32 { return start }
