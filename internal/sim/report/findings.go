package report

import "github.com/dalmora-pay/retrace/internal/model"

const maxSamplesPerKind = 4

// Sample is an example of a finding.
type Sample struct {
	TraceID model.TraceID `json:"trace_id"`
	Trigger string        `json:"trigger"`
	AtS     float64       `json:"at_s"`
	Detail  string        `json:"detail,omitempty"`
}

// Finding counts the requests with one kind of violation, incompleteness or refusal.
type Finding struct {
	Count   int64    `json:"count"`
	Samples []Sample `json:"samples"`
}

// Findings is indexed by kind.
type Findings map[string]Finding

// AddRequest counts one request. It calls buildSample only while the kind needs more samples.
func (findings Findings) AddRequest(kind string, buildSample func() Sample) {
	finding := findings[kind]
	if finding.Count++; len(finding.Samples) < maxSamplesPerKind {
		finding.Samples = append(finding.Samples, buildSample())
	}
	findings[kind] = finding
}

// Merge adds the counts and samples of others.
func (findings Findings) Merge(others Findings) {
	for kind, other := range others {
		samples := append(findings[kind].Samples, other.Samples...)
		findings[kind] = Finding{Count: findings[kind].Count + other.Count, Samples: samples[:min(len(samples), maxSamplesPerKind)]}
	}
}

// Reasons explains the requests that are not complete in time.
type Reasons struct {
	Violations     Findings `json:"violations"`
	RefusalReasons Findings `json:"refusal_reasons"`
	// SlowFinishes counts, by status, the traces that finished over 40 s after their latest acceptance.
	SlowFinishes Findings `json:"slow_finishes"`
	// IncompleteReasons counts each reason in the missing list of a trace once. The remaining fields are subsets of it.
	IncompleteReasons      Findings `json:"incomplete_reasons"`
	WholeIncompleteReasons Findings `json:"whole_incomplete_reasons"`
	// WholeGapReasons counts the whole traces that have a gap, by the first entry that is not merely unverified, or else the first.
	WholeGapReasons            Findings `json:"whole_gap_reasons"`
	UnrelatedIncompleteReasons Findings `json:"unrelated_incomplete_reasons"`
	UnaffectedPartialReasons   Findings `json:"unaffected_partial_reasons"`
}

type labeledFindings struct {
	label    string
	findings *Findings
}

func (r *Reasons) listFindings() []labeledFindings {
	return []labeledFindings{
		{"violation", &r.Violations}, {"refused", &r.RefusalReasons}, {"incomplete", &r.IncompleteReasons},
		{"whole but incomplete", &r.WholeIncompleteReasons}, {"whole but with a gap", &r.WholeGapReasons},
		{"unrelated but incomplete", &r.UnrelatedIncompleteReasons},
		{"unaffected but partial", &r.UnaffectedPartialReasons}, {"finished after 40 s as", &r.SlowFinishes},
	}
}

func newReasons() (reasons Reasons) {
	for _, field := range reasons.listFindings() {
		*field.findings = Findings{}
	}
	return reasons
}

func (r *Reasons) mergeReasons(other *Reasons) {
	for index, field := range r.listFindings() {
		field.findings.Merge(*other.listFindings()[index].findings)
	}
}
