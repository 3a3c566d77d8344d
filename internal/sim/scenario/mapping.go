package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/model"
)

// mapping reads typed fields from one YAML map. A read of an invalid field records a problem and returns the default,
// so that one pass reports every problem with its path.
type mapping struct {
	prefix   string
	unread   map[string]any
	problems *[]error
}

// readMapping calls read on value, then reports the fields that it did not read.
func readMapping[T any](path string, value any, problems *[]error, read func(*mapping) T) T {
	m := &mapping{problems: problems}
	if path != "" {
		m.prefix = path + "."
	}
	fields, isMap := value.(map[string]any)
	if !isMap && value != nil {
		m.reportf("*", "expected a map with string keys")
	}
	m.unread = maps.Clone(fields)
	result := read(m)
	for _, key := range slices.Sorted(maps.Keys(m.unread)) {
		*problems = append(*problems, fmt.Errorf("unknown field %q", m.prefix+key))
	}
	return result
}

func readChild[T any](m *mapping, key string, read func(*mapping) T) T {
	value, _ := m.takeField(key)
	return readMapping(m.prefix+key, value, m.problems, read)
}

func readList[T any](m *mapping, key string, read func(*mapping) T) []T {
	value, _ := m.takeField(key)
	items, isList := value.([]any)
	if !isList && value != nil {
		m.reportf(key, "expected a list")
	}
	var results []T
	for index, item := range items {
		results = append(results, readMapping(fmt.Sprintf("%s%s.%d", m.prefix, key, index), item, m.problems, read))
	}
	return results
}

func (m *mapping) reportf(key, format string, arguments ...any) {
	*m.problems = append(*m.problems, fmt.Errorf("%s%s: %s", m.prefix, key, fmt.Sprintf(format, arguments...)))
}

func (m *mapping) hasField(key string) bool {
	_, found := m.unread[key]
	return found
}

func (m *mapping) takeField(key string) (any, bool) {
	value, found := m.unread[key]
	delete(m.unread, key)
	return value, found
}

func (m *mapping) requireFields(keys ...string) {
	for _, key := range keys {
		if !m.hasField(key) {
			m.reportf(key, "required field is missing")
		}
	}
}

// toNumber returns NaN, which fails every range check, for a value that is not a number.
func toNumber(value any) float64 {
	switch number := value.(type) {
	case int:
		return float64(number)
	case float64:
		return number
	default:
		return math.NaN()
	}
}

func isInRange(number, low, high float64) bool { return number >= low && number <= high }

func (m *mapping) readNumber(key string, defaultValue, low, high float64) float64 {
	value, found := m.takeField(key)
	if number := toNumber(value); isInRange(number, low, high) {
		return number
	}
	if found {
		m.reportf(key, "expected a number from %v to %v, found %#v", low, high, value)
	}
	return defaultValue
}

func (m *mapping) readInteger(key string, defaultValue, low, high int) int {
	value, found := m.takeField(key)
	if number, isFloat := value.(float64); isFloat && number == math.Trunc(number) && math.Abs(number) < 1<<53 {
		value = int(number)
	}
	if integer, isInteger := value.(int); isInteger && integer >= low && integer <= high {
		return integer
	}
	if found {
		m.reportf(key, "expected an integer from %d to %d, found %#v", low, high, value)
	}
	return defaultValue
}

// readBoolean reads a field whose default is false.
func (m *mapping) readBoolean(key string) bool {
	value, found := m.takeField(key)
	boolean, isBoolean := value.(bool)
	if found && !isBoolean {
		m.reportf(key, "expected true or false, found %#v", value)
	}
	return boolean
}

// readIntegerOrAll reads "all" or an integer of at least low, which is also the default.
func (m *mapping) readIntegerOrAll(key string, low int) int {
	if m.unread[key] == "all" {
		m.takeField(key)
		return All
	}
	return m.readInteger(key, low, low, maxCount)
}

// readName reads a required string, with the limits of a trigger name.
func (m *mapping) readName(key string) string {
	m.requireFields(key)
	value, found := m.takeField(key)
	name, _ := value.(string)
	if found && model.ValidateTriggerName(name) != nil {
		m.reportf(key, "expected a string of 1 to %d bytes, found %#v", model.MaxTriggerNameBytes, value)
	}
	return name
}

// readChoice reads one of choices. The first is the default.
func (m *mapping) readChoice(key string, choices ...string) string {
	value, found := m.takeField(key)
	if text, _ := value.(string); slices.Contains(choices, text) {
		return text
	}
	if found {
		m.reportf(key, "expected one of %s, found %#v", strings.Join(choices, ", "), value)
	}
	return choices[0]
}

func (m *mapping) readDistribution(key string, defaultValue, high float64) Distribution {
	value, found := m.takeField(key)
	if distribution, valid := parseDistribution(value, high); valid {
		return distribution
	}
	if found {
		m.reportf(key, "expected a number, {uniform: [low, high]} or {lognormal: [median, sigma, max]} "+
			"with values from 0 to %.0f, found %q", high, fmt.Sprint(value))
	}
	return Distribution{Low: defaultValue, High: defaultValue}
}

func parseDistribution(value any, high float64) (Distribution, bool) {
	fields, isMap := value.(map[string]any)
	if !isMap || len(fields) != 1 {
		number := toNumber(value)
		return Distribution{Low: number, High: number}, isInRange(number, 0, high)
	}
	if numbers := parseParameters(fields["uniform"], high); len(numbers) == 2 {
		return Distribution{Kind: Uniform, Low: numbers[0], High: numbers[1]}, numbers[0] <= numbers[1]
	}
	if numbers := parseParameters(fields["lognormal"], high); len(numbers) == 3 {
		return Distribution{Kind: Lognormal, Median: numbers[0], Sigma: numbers[1], High: numbers[2]}, numbers[0] > 0
	}
	return Distribution{}, false
}

// parseParameters returns nil unless value is a list of numbers from 0 to high.
func parseParameters(value any, high float64) []float64 {
	items, _ := value.([]any)
	numbers := make([]float64, len(items))
	for index, item := range items {
		if numbers[index] = toNumber(item); !isInRange(numbers[index], 0, high) {
			return nil
		}
	}
	return numbers
}
