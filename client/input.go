package client

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// traceIDPatterns is in descending order of certainty. A log line may also hold other IDs of 32 digits.
var traceIDPatterns = []string{
	`(?i)\b[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}\b`,
	`(?i)(?:trace[-_. ]?id|/traces)\W{1,8}([0-9a-f]{32}|[0-9a-f]{16})\b`,
	`(?i)\b([0-9a-f]{32})\b`,
}

// FindTraceID returns the one trace ID in pasted text: an ID, a traceparent header, a URL or a fragment of a log.
func FindTraceID(text string) (TraceID, error) {
	id, parseErr := ParseTraceID(strings.TrimSpace(text))
	if parseErr == nil {
		return id, nil
	}
	for _, pattern := range traceIDPatterns {
		var ids []TraceID
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			if id, err := ParseTraceID(match[1]); err == nil && !slices.Contains(ids, id) {
				if ids = append(ids, id); len(ids) > 1 {
					return TraceID{}, fmt.Errorf("the text has several trace IDs, expected one: %s, %s", ids[0], ids[1])
				}
			}
		}
		if len(ids) == 1 {
			return ids[0], nil
		}
	}
	return TraceID{}, fmt.Errorf("%w, and the text contains no traceparent and no ID of 32 digits", parseErr)
}

// ParseDuration parses a duration that is not negative, such as 250ms, "300 ms" or "1.5 min".
func ParseDuration(text string) (time.Duration, error) {
	text = strings.ReplaceAll(strings.ToLower(strings.Join(strings.Fields(text), " ")), "min", "m")
	// Space between two digits remains, and is an error.
	duration, err := time.ParseDuration(regexp.MustCompile(` ?(\pL+) ?`).ReplaceAllString(text, "$1"))
	if err != nil || duration < 0 {
		return 0, errors.New("expected a duration such as 250ms or 1.5s")
	}
	return duration, nil
}
