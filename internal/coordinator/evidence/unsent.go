package evidence

// failureKey identifies an error of a connection on one host.
type failureKey struct {
	partIndex int32
	errorHash uint32
}

// exemptUnsentCalls derives linkExempt for the calls with linkMayBeUnsent. A child that is a failed connection proves that
// a call was unsent. Otherwise its own error does, unless a child has connected or that error may be of another destination.
func (s *gapSearch) exemptUnsentCalls() {
	sharedErrors, hasCandidate := s.findSharedErrors(), false
	for index := range s.links {
		if link := &s.links[index]; link.flags&linkMayBeUnsent != 0 {
			errorHash, _ := s.trace.structure.getFailure(link)
			link.flags, hasCandidate = link.flags&^linkExempt, true
			if link.flags&linkPresumedUnsent != 0 && !sharedErrors[failureKey{link.partIndex, errorHash}] {
				link.flags |= linkExempt
			}
		}
	}
	if hasCandidate {
		s.setParentExemptions(linkOpenedConnection, 0)
		s.setParentExemptions(linkFailedConnection, linkExempt)
	}
}

// findSharedErrors returns the errors that spans of one host report for different destinations.
func (s *gapSearch) findSharedErrors() (sharedErrors map[failureKey]bool) {
	var destinations map[failureKey]uint32
	for index := range s.links {
		link := &s.links[index]
		if link.flags&linkHasFailure == 0 {
			continue
		}
		if destinations == nil {
			destinations, sharedErrors = map[failureKey]uint32{}, map[failureKey]bool{}
		}
		errorHash, destinationHash := s.trace.structure.getFailure(link)
		key := failureKey{link.partIndex, errorHash}
		if previous, ok := destinations[key]; ok && previous != destinationHash {
			sharedErrors[key] = true
		}
		destinations[key] = destinationHash
	}
	return sharedErrors
}

// setParentExemptions sets linkExempt to exemption in each call with linkMayBeUnsent that has a child with childFlag.
func (s *gapSearch) setParentExemptions(childFlag, exemption linkFlags) {
	for index := range s.links {
		if link := &s.links[index]; link.flags&childFlag != 0 {
			if parentIndex := s.findLink(link.parent); parentIndex >= 0 && s.links[parentIndex].flags&linkMayBeUnsent != 0 {
				s.links[parentIndex].flags = s.links[parentIndex].flags&^linkExempt | exemption
			}
		}
	}
}
