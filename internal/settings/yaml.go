package settings

import (
	"io"

	"go.yaml.in/yaml/v3"
)

// WriteYAML writes encoded settings in block style. It keeps their order, and keys that this build does not know.
func WriteYAML(output io.Writer, encoded []byte) error {
	root, err := parseDocument(encoded)
	if err != nil {
		return err
	}
	clearStyles(root)
	encoder := yaml.NewEncoder(output)
	encoder.SetIndent(2)
	if err := encoder.Encode(root); err != nil {
		return err
	}
	return encoder.Close()
}

func clearStyles(node *yaml.Node) {
	node.Style = 0
	for _, child := range node.Content {
		clearStyles(child)
	}
}
