package migration

import (
	"strings"

	"github.com/dalmora-pay/retrace/internal/revision/manifest/manifestpb"
)

// causesByDetail has the texts by which earlier releases told entries apart.
var causesByDetail = map[string]manifestpb.Cause{
	"no proof that the host lost no span":                                            manifestpb.Cause_CAUSE_UNVERIFIED,
	"the host cannot prove that it had no further span":                              manifestpb.Cause_CAUSE_UNVERIFIED,
	"the request was still active when its status was due; another revision follows": manifestpb.Cause_CAUSE_OVERDUE,
	"a lost segment may have held a revision of this trace":                          manifestpb.Cause_CAUSE_LOST_SEGMENT,
	"a lost segment may have held spans of this trace":                               manifestpb.Cause_CAUSE_LOST_SEGMENT_OR_FRAGMENT,
	"a lost fragment may have held spans of this trace":                              manifestpb.Cause_CAUSE_LOST_FRAGMENT,
	"earlier spans of this trace have expired":                                       manifestpb.Cause_CAUSE_EARLIER_SPANS_EXPIRED,
	"spans of an earlier revision of this trace are, or may be, lost":                manifestpb.Cause_CAUSE_EARLIER_STORAGE_LOSS,
	"the backup lacks lost spans of this trace":                                      manifestpb.Cause_CAUSE_EARLIER_STORAGE_LOSS,
	"the backup was taken while this trace was being collected":                      manifestpb.Cause_CAUSE_UNFINISHED_BACKUP,
	"a restore has not stored the later revisions of this trace":                     manifestpb.Cause_CAUSE_FINISHED_PART,
	"a restore has not stored the end of a collection of this trace":                 manifestpb.Cause_CAUSE_COLLECTING_PART,
}

// convertDetail sets the fields of gap that its text encoded, and keeps the text for users.
func convertDetail(gap *manifestpb.Missing, detail string) {
	detail, gap.IsInherited = strings.CutSuffix(detail, " (from an earlier revision)")
	gap.Cause, gap.ReleasedDetail = causesByDetail[detail], []byte(detail)
}
