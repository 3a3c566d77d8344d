package api

import (
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// auditTraces names the traces whose spans a request reads, after the search that selected them, which may be empty.
func auditTraces(request *http.Request, search string, ids []model.TraceID) {
	object := slices.Grow([]byte(search+" "), len(ids)*(2*len(model.TraceID{})+1))
	for _, id := range ids {
		object = append(hex.AppendEncode(object, id[:]), ',')
	}
	httpapi.SetAuditObject(request, strings.Trim(string(object), " ,"))
}

// describeSearch returns valid search parameters without the values that are span content.
func describeSearch(parameters url.Values) string {
	described := url.Values{}
	for name, values := range parameters {
		for _, value := range values {
			switch {
			case strings.TrimSpace(value) == "":
				continue
			case name == "attribute":
				value, _, _ = strings.Cut(value, "=")
			case name == "q":
				value = describeTraceQL(value)
			case name == "operation":
				value = "omitted"
			}
			described.Add(name, value)
		}
	}
	return described.Encode()
}

// describeTraceQL returns the fields that a valid query tests.
func describeTraceQL(text string) string {
	var names []string
	if parsed, err := traceql.Parse(text); err == nil {
		for field := range parsed.IterateFields() {
			names = append(names, field.String())
		}
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ",")
}
