package scenario

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// applyOverride returns document with the field that override names replaced.
func applyOverride(document any, override string) (any, error) {
	path, text, found := strings.Cut(override, "=")
	if !found || path == "" {
		return nil, errors.New("expected PATH=VALUE, such as triggers.1.rate_per_s=118000")
	}
	var value any
	if err := yaml.Unmarshal([]byte(text), &value); err != nil {
		return nil, err
	}
	return setField(document, strings.Split(path, "."), value)
}

// setField creates missing maps along path. A list index equal to the length appends an element.
func setField(node any, path []string, value any) (any, error) {
	if len(path) == 0 {
		return value, nil
	}
	index, indexErr := strconv.Atoi(path[0])
	var err error
	switch container := node.(type) {
	case nil:
		if indexErr == nil {
			return setField([]any{}, path, value)
		}
		return setField(map[string]any{}, path, value)
	case map[string]any:
		container[path[0]], err = setField(container[path[0]], path[1:], value)
		return container, err
	case []any:
		if indexErr != nil || index < 0 || index > len(container) {
			return nil, fmt.Errorf("%q is not an index of a list with %d elements", path[0], len(container))
		}
		if index == len(container) {
			container = append(container, nil)
		}
		container[index], err = setField(container[index], path[1:], value)
		return container, err
	default:
		return nil, fmt.Errorf("the parent of %q is neither a map nor a list", path[0])
	}
}
