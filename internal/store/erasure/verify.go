package erasure

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

// verification is the result of comparing all fragments of a blob with the checksums of its payloads.
type verification struct {
	fragments    []catalog.Fragment // The files to which the result applies.
	inconsistent fragmentSet
	corruptBytes int64 // Of the payloads that the fragments cannot supply.
}

func (v verification) hasDamage() bool { return v.inconsistent != 0 || v.corruptBytes > 0 }

// verifier holds what this replica has learned as a leader. Releases up to f6c4e16 could rebuild a fragment with wrong
// bytes under valid piece checksums. So a leader verifies every rebuilt blob that lacks catalog.Blob.IsVerified once, without
// waiting for the scrub.
type verifier struct {
	mutex   sync.Mutex
	results map[catalog.BlobID]verification
	// verified holds the result of formatFragments for each blob that was found intact. Options.VerifiedListPath has a copy.
	verified   map[string]bool
	isModified bool
	// reported lists the blobs whose result has changed since the last audit.
	reported []catalog.BlobID
}

// verifierInputs holds the values whose change can give the verifier work.
type verifierInputs struct {
	term         uint64
	rewriteCount int64
}

// formatFragments identifies the files of a blob.
func formatFragments(blob *catalog.Blob) string {
	text := []byte(blob.ID.String())
	for _, stored := range blob.Fragments {
		text = fmt.Appendf(text, ",%x-%x", stored.Version.Generation, stored.Version.Nonce)
	}
	return string(text)
}

// loadVerified ignores an unreadable file, which only repeats the verification.
func (v *verifier) loadVerified(path string) {
	content, _ := os.ReadFile(path)
	v.results, v.verified = make(map[catalog.BlobID]verification), make(map[string]bool)
	for line := range strings.FieldsSeq(string(content)) {
		v.verified[line] = true
	}
}

func (v *verifier) markVerified(blob *catalog.Blob) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if text := formatFragments(blob); !v.verified[text] {
		v.verified[text], v.isModified = true, true
	}
}

// saveVerified writes the entries for the blobs of a current catalog, if one was added.
func (v *verifier) saveVerified(path string, getCatalog func() *catalog.Catalog) error {
	v.mutex.Lock()
	if !v.isModified {
		v.mutex.Unlock()
		return nil
	}
	var content []byte
	current := make(map[string]bool)
	for _, blob := range getCatalog().ClosedBlobs {
		if text := formatFragments(&blob); v.verified[text] {
			current[text], content = true, fmt.Appendln(content, text)
		}
	}
	v.verified, v.isModified = current, false
	v.mutex.Unlock()
	return durable.WriteFile(path, content)
}

func (v *verifier) findResult(blob *catalog.Blob) (verification, bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if result := v.results[blob.ID]; slices.Equal(result.fragments, blob.Fragments) {
		return result, true
	}
	return verification{}, false
}

// awaitsFirstPass reports whether nothing is known yet about the rebuilt fragments of a blob.
func (v *verifier) awaitsFirstPass(blob *catalog.Blob) bool {
	if blob.IsVerified || !hasRebuiltFragment(blob) {
		return false
	}
	if _, hasResult := v.findResult(blob); hasResult {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return !v.verified[formatFragments(blob)]
}

func (v *verifier) removeResults(isExpired func(catalog.BlobID) bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	maps.DeleteFunc(v.results, func(id catalog.BlobID, _ verification) bool { return isExpired(id) })
}

// recordResult keeps only damage, and reports whether some of it is new.
func (v *verifier) recordResult(blob *catalog.Blob, result verification) (hasNewDamage bool) {
	known, _ := v.findResult(blob)
	hasNewDamage = result.inconsistent&^known.inconsistent != 0 || result.corruptBytes > known.corruptBytes
	if !result.hasDamage() && hasRebuiltFragment(blob) && !blob.IsVerified {
		v.markVerified(blob)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if result.hasDamage() {
		v.results[blob.ID] = result
	} else {
		delete(v.results, blob.ID)
	}
	if hasNewDamage {
		v.reported = append(v.reported, blob.ID)
	}
	return hasNewDamage
}

func (v *verifier) takeReportedBlobs() []catalog.BlobID {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	reported := v.reported
	v.reported = nil
	return reported
}

func hasRebuiltFragment(blob *catalog.Blob) bool {
	return slices.ContainsFunc(blob.Fragments, func(stored catalog.Fragment) bool { return stored.Version.Generation > 0 })
}

// loadBlob fetches and decodes a closed blob, and records what that shows. The caller holds maintenanceMutex.
func (s *Shard) loadBlob(ctx context.Context, blob *catalog.Blob, unverified fragmentSet) (*blobContent, error) {
	payloads, err := s.ListPayloads(ctx, blob)
	if err != nil {
		return nil, fmt.Errorf("list the payloads of blob %s: %w", blob.ID, err)
	}
	content := s.fetchBlob(ctx, blob, unverified)
	if content.decodeFiles(payloads); content.failures != nil {
		return content, nil
	}
	result := verification{blob.Fragments, content.inconsistent, content.corrupt.CountBytes()}
	if s.verifier.recordResult(blob, result) {
		s.cluster.Logger.Error("fragments do not match the checksums of their traces", "shard", s.Number, "blob", blob.ID, "unrecoverable_bytes", result.corruptBytes)
	}
	return content, nil
}

// verifyBlob has no effect on a blob that was never rebuilt, or while a member that holds a fragment of it is down.
func (s *Shard) verifyBlob(ctx context.Context, id catalog.BlobID) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	blob, _ := s.GetCatalog().FindBlob(id)
	view := s.cluster.getView()
	isAwaited := func(stored catalog.Fragment) bool { return view.isMember(stored.Node) && !view.nodes[stored.Node].isUp }
	if !hasRebuiltFragment(&blob) || len(view.ring) == 0 || slices.ContainsFunc(blob.Fragments, isAwaited) || s.GetLeadingTerm() == 0 {
		return nil
	}
	release, err := s.cluster.reserveRebuild(ctx, &blob)
	if err != nil {
		return err
	}
	defer release()
	content, err := s.loadBlob(ctx, &blob, 0)
	if err != nil {
		return err
	}
	return content.failures
}

// verifyRebuiltBlobs verifies the blobs that await it for at most maxRepairRoundTime, if this node leads. Calls must not overlap.
func (s *Shard) verifyRebuiltBlobs(ctx context.Context) (firstFailure error) {
	if s.GetLeadingTerm() == 0 {
		return nil
	}
	if inputs := (verifierInputs{s.GetLeadingTerm(), s.GetCatalog().RewriteCount}); inputs != s.verifiedInputs {
		blobs, startTime, isFinished := s.GetCatalog().ClosedBlobs, time.Now(), true
		for _, index := range rand.Perm(len(blobs)) {
			blob := &blobs[index]
			if s.verifier.awaitsFirstPass(blob) && time.Since(startTime) < maxRepairRoundTime {
				firstFailure = cmp.Or(firstFailure, s.verifyBlob(ctx, blob.ID))
			}
			isFinished = isFinished && !s.verifier.awaitsFirstPass(blob)
		}
		if isFinished {
			s.verifiedInputs = inputs
		}
	}
	return cmp.Or(firstFailure, s.verifier.saveVerified(s.VerifiedListPath, s.GetCatalog))
}
