package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const weakerRedactionParameter = "allow_weaker_redaction"

// updatedSettings is the answer to PUT /api/v1/settings.
type updatedSettings struct {
	*settings.Settings
	Changes []string `json:"changes"`
}

// ParseSettings is settings.ParseUpdate with the checks that every agent will make. A forced recovery can merge redactions
// beyond the limits, so it accepts any subset of the redaction that fetchCurrent returns.
func ParseSettings(document []byte, fetchCurrent func() (*settings.Settings, error)) (settings.Update, error) {
	return settings.ParseUpdate(document, settings.Validators{
		ValidateRuleFile: func(content []byte) error {
			_, err := rules.Parse(content)
			return err
		},
		ValidateRedaction: func(r settings.Redaction) error {
			err := new(redaction.Config(r)).Validate()
			if err == nil {
				return nil
			}
			if current, fetchErr := fetchCurrent(); fetchErr == nil && isSubset(r.Keys, current.Redaction.Keys) && isSubset(r.Patterns, current.Redaction.Patterns) {
				return nil
			}
			return err
		},
	})
}

func isSubset(values, superset []string) bool {
	return len(values) <= len(superset) && !slices.ContainsFunc(values, func(value string) bool { return !slices.Contains(superset, value) })
}

func (e endpoints) getSettings(writer http.ResponseWriter, request *http.Request) error {
	current, err := e.Membership.FetchSettings(request.Context())
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, current)
	}
	return err
}

func (e endpoints) putSettings(writer http.ResponseWriter, request *http.Request) error {
	document, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, settings.MaxBytes))
	if err != nil {
		return newInvalidError("read body of at most %d bytes: %v", settings.MaxBytes, err)
	}
	update, err := ParseSettings(document, func() (*settings.Settings, error) { return e.Membership.FetchSettings(request.Context()) })
	if err != nil {
		return newInvalidError("%v", err)
	}
	isWeakeningAllowed, err := strconv.ParseBool(cmp.Or(request.URL.Query().Get(weakerRedactionParameter), "false"))
	if err != nil {
		return newInvalidError("%s must be true or false", weakerRedactionParameter)
	}
	audited := slices.Sorted(maps.Keys(update))
	if isWeakeningAllowed {
		audited = append(audited, weakerRedactionParameter)
	}
	httpapi.SetAuditObject(request, strings.Join(audited, ","))
	result, err := e.commitSettings(request.Context(), update, isWeakeningAllowed)
	switch {
	case errors.Is(err, settings.ErrConflict):
		return &client.Error{StatusCode: http.StatusConflict, Code: httpapi.CodeConflict, Message: err.Error()}
	case errors.Is(err, membership.ErrInvalidRequest):
		return newInvalidError("%v", err)
	case err == nil:
		httpapi.WriteJSON(writer, http.StatusOK, result)
	}
	return err
}

// commitSettings checks update again whenever another update was committed since the check.
func (e endpoints) commitSettings(ctx context.Context, update settings.Update, isWeakeningAllowed bool) (*updatedSettings, error) {
	current, err := e.Membership.FetchSettings(ctx)
	if err != nil {
		return nil, err
	}
	for {
		conditional, expected, err := current.PrepareUpdate(update, isWeakeningAllowed)
		if err != nil {
			return nil, err
		}
		actual, err := e.Membership.UpdateSettings(ctx, conditional)
		if err != nil {
			return nil, err
		}
		if bytes.Equal(actual.Encode(), expected.Encode()) {
			return &updatedSettings{actual, current.ListChanges(actual)}, nil
		}
		if actual.Revision == current.Revision {
			return nil, errors.New("the update was committed, but this coordinator cannot read the result: check it with 'retrace admin settings get'")
		}
		current = actual
	}
}
