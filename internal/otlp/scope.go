package otlp

// GetScopeName returns the name of the source's instrumentation scope, or nil.
func GetScopeName(source *Source) []byte {
	const nameField = 1
	scope, _ := findChild(source.Scope, groupHeader)
	name, _ := findChild(scope, nameField)
	return name
}
