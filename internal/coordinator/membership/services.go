package membership

import "slices"

// maxServicesPerHost bounds the names that accumulate over an agent's restarts. It never drops an announced one.
const maxServicesPerHost = 4096

// MergeServices returns known followed by the announced services that it lacks, in linear time. A restarted agent
// announces only the services that have sent a span since, but its host is still needed by traces of the others. Past
// maxServicesPerHost, the oldest services that are not announced are dropped. It modifies neither argument.
func MergeServices(known, announced []string) []string {
	if len(announced) <= len(known) && slices.Equal(known[:len(announced)], announced) {
		return known
	}
	isAnnounced := make(map[string]bool, len(known))
	for _, service := range known {
		isAnnounced[service] = false
	}
	merged := slices.Clone(known)
	for _, service := range announced {
		if _, isMerged := isAnnounced[service]; !isMerged {
			merged = append(merged, service)
		}
		isAnnounced[service] = true
	}
	excessCount := len(merged) - maxServicesPerHost
	return slices.DeleteFunc(merged, func(service string) bool {
		if excessCount <= 0 || isAnnounced[service] {
			return false
		}
		excessCount--
		return true
	})
}
