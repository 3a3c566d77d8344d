package api

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// ParseSettings is settings.ParseUpdate with the checks that every agent will make.
func ParseSettings(document []byte) (settings.Update, error) {
	return settings.ParseUpdate(document, settings.Validators{
		ValidateRuleFile: func(content []byte) error {
			_, err := rules.Parse(content)
			return err
		},
		ValidateRedaction: func(r settings.Redaction) error {
			_, err := redaction.New(redaction.Config{Keys: r.Keys, Patterns: r.Patterns, CardNumbers: r.CardNumbers})
			return err
		},
	})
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
	update, err := ParseSettings(document)
	if err != nil {
		return newInvalidError("%v", err)
	}
	httpapi.SetAuditObject(request, strings.Join(slices.Sorted(maps.Keys(update)), ","))
	updated, err := e.Membership.UpdateSettings(request.Context(), update)
	if errors.Is(err, membership.ErrInvalidRequest) {
		return newInvalidError("%v", err)
	} else if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, updated)
	}
	return err
}
