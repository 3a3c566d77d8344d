package settings

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// The keys of Version. In an Update they say from which settings it was derived.
const (
	clusterIDKey = "cluster_id"
	revisionKey  = "revision"
)

// ErrConflict says that an update is valid, but must not replace the current settings.
var ErrConflict = errors.New("the settings are unchanged")

// PrepareUpdate checks an operator's update against s. It returns the update to commit, which applies to no other
// revision than s, and the settings that it gives.
func (s *Settings) PrepareUpdate(update Update, allowWeakerRedaction bool) (conditional Update, next *Settings, err error) {
	base := s.Version
	for key, field := range map[string]any{clusterIDKey: &base.ClusterID, revisionKey: &base.Revision} {
		if update[key] != nil {
			err = errors.Join(err, json.Unmarshal(update[key], field))
		}
	}
	if err != nil {
		return nil, nil, err
	}
	conditional = maps.Clone(update)
	delete(conditional, clusterIDKey)
	conditional[revisionKey] = strconv.AppendUint(nil, s.Revision, 10)
	if next, err = s.ApplyUpdate(conditional); err != nil || next == s {
		return conditional, next, err
	}
	// The revision of a file from another cluster says nothing about this one.
	if base.ClusterID == s.ClusterID && base.Revision != s.Revision {
		return nil, nil, fmt.Errorf("%w: the file has revision %d, and the cluster has revision %d. Get the settings again and repeat the edit, "+
			"or remove the key revision to make these changes:\n%s", ErrConflict, base.Revision, s.Revision, strings.Join(s.ListChanges(next), "\n"))
	}
	if removed := s.Redaction.listRemoved(next.Redaction); len(removed) > 0 && !allowWeakerRedaction {
		return nil, nil, fmt.Errorf("%w: the update would stop redacting %s. The key redaction is replaced as a whole: repeat what should stay, "+
			"or pass --allow-weaker-redaction (API: ?allow_weaker_redaction=true)", ErrConflict, strings.Join(removed, ", "))
	}
	return conditional, next, nil
}

// Covers reports whether r redacts all that other does.
func (r Redaction) Covers(other Redaction) bool { return len(other.listRemoved(r)) == 0 }

// MergeWith returns r with the keys, patterns and card numbers of other added.
func (r Redaction) MergeWith(other Redaction) Redaction {
	appendAbsent := func(values, added []string) []string {
		return append(slices.Clip(values), slices.DeleteFunc(slices.Clone(added), func(value string) bool { return slices.Contains(values, value) })...)
	}
	return Redaction{appendAbsent(r.Keys, other.Keys), appendAbsent(r.Patterns, other.Patterns), r.CardNumbers || other.CardNumbers}
}

// listRemoved describes what r redacts and next may not.
func (r Redaction) listRemoved(next Redaction) (removed []string) {
	if r.CardNumbers && !next.CardNumbers {
		removed = append(removed, "card numbers")
	}
	var nextKeys []pattern
	for _, key := range next.Keys {
		nextKeys = append(nextKeys, compilePattern(strings.ToLower(key)))
	}
	for _, key := range r.Keys {
		text := []byte(strings.ToLower(key))
		if !slices.ContainsFunc(nextKeys, func(p pattern) bool { return p.matchesText(text) }) {
			removed = append(removed, fmt.Sprintf("the key %q", key))
		}
	}
	for _, expression := range r.Patterns {
		if !slices.Contains(next.Patterns, expression) {
			removed = append(removed, fmt.Sprintf("the pattern %#q", expression))
		}
	}
	return removed
}

// ListChanges returns a line such as `- edge_services: "web"` for each value or list element that only s has, and one
// that starts with + for each that only next has.
func (s *Settings) ListChanges(next *Settings) []string {
	signByLine := map[[2]string]int{}
	for sign, side := range map[int]Settings{-1: *s, 1: *next} {
		side.Version = Version{}
		var decoded any
		decoder := json.NewDecoder(bytes.NewReader(side.Encode()))
		decoder.UseNumber()
		_ = decoder.Decode(&decoded) // The encoding is valid.
		visitValues("", decoded, func(path, value string) { signByLine[[2]string{path, value}] += sign })
	}
	maps.DeleteFunc(signByLine, func(_ [2]string, sign int) bool { return sign == 0 })
	changes := []string{}
	for _, line := range slices.SortedFunc(maps.Keys(signByLine), func(a, b [2]string) int {
		return cmp.Or(cmp.Compare(a[0], b[0]), signByLine[a]-signByLine[b], cmp.Compare(a[1], b[1]))
	}) {
		prefix := "+ "
		if signByLine[line] < 0 {
			prefix = "- "
		}
		changes = append(changes, prefix+line[0]+": "+line[1])
	}
	return changes
}

// visitValues visits the JSON text of each scalar and list element of a decoded object, with its dotted path.
func visitValues(path string, value any, visit func(path, value string)) {
	if object, isObject := value.(map[string]any); isObject {
		for key, child := range object {
			visitValues(strings.TrimPrefix(path+"."+key, "."), child, visit)
		}
		return
	}
	elements, isList := value.([]any)
	if !isList {
		elements = []any{value}
	}
	for _, element := range elements {
		var text strings.Builder
		encoder := json.NewEncoder(&text)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(element) // It was decoded from JSON.
		visit(path, strings.TrimSpace(text.String()))
	}
}
